package io.minitable.gateway.statement;

import io.minitable.sql.syntax.Statement;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A statement as other sessions and the log may see it, and when it arrived. Its parameters are not kept. */
public record StatementText(String text, long startedMicros, long startedNanos) {
    public static final StatementText NONE = new StatementText("", 0, 0);

    private static final int MAX_CHARACTERS = 4096;

    public static StatementText startingNow(String text) {
        return new StatementText(text, TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()), System.nanoTime());
    }

    /** The start of the text that was parsed to these statements, unless it may hold a password. */
    public static String shown(String sql, List<Statement> statements) {
        for (Statement statement : statements) {
            if (statement instanceof Statement.CreateRole
                    || statement instanceof Statement.AlterRole
                    || statement instanceof Statement.SetRoleSetting) {
                return "<CREATE ROLE or ALTER ROLE>";
            }
        }
        if (sql.length() <= MAX_CHARACTERS) {
            return sql;
        }
        return sql.substring(
                0, Character.isLowSurrogate(sql.charAt(MAX_CHARACTERS)) ? MAX_CHARACTERS - 1 : MAX_CHARACTERS);
    }
}
