package io.minitable.gateway.admin;

import io.minitable.gateway.statement.StatementContext;
import io.minitable.protocol.AlterSettings;
import io.minitable.protocol.SqlRole;
import io.minitable.sql.syntax.Statement;
import java.util.Locale;

/** {@code ALTER SYSTEM}. The controllers judge the name and the value. */
final class SystemSettings {
    private SystemSettings() {}

    static void alter(Statement.AlterSystem alter, StatementContext context) {
        AlterSettings.Builder change = AlterSettings.newBuilder();
        if (alter.name() == null) {
            change.setResetAll(true);
        } else if (alter.value() == null) {
            change.addReset(alter.name().toLowerCase(Locale.ROOT));
        } else {
            change.putSet(alter.name().toLowerCase(Locale.ROOT), alter.value());
        }
        context.awaitChange(new Roles(context).controllers(SqlRole.Kind.ADMIN).alterSettings(change.build()));
    }
}
