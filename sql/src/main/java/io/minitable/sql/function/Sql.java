package io.minitable.sql.function;

import io.minitable.core.Micros;
import io.minitable.types.batch.CellType;
import io.minitable.types.batch.JavaValues;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;

/** Quotes names and constants for DuckDB. */
public final class Sql {
    private Sql() {}

    /** A quoted name. */
    public static String identifier(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    /** A text constant. */
    public static String text(String value) {
        return "'" + value.replace("'", "''") + "'";
    }

    /** A BLOB constant. */
    public static String bytes(byte[] value) {
        return "'" + JavaValues.escapeBytes(value) + "'::BLOB";
    }

    /** A constant of a list type, as one text, which is planned far faster than one constant for each element. */
    public static String list(String type, List<?> elements) {
        return "CAST(" + text((String) JavaValues.toRaw(type, CellType.LIST, elements)) + " AS " + type + ")";
    }

    /** A TIMESTAMP constant. */
    public static String timestamp(long micros) {
        LocalDateTime time = LocalDateTime.ofInstant(Micros.toInstant(micros), ZoneOffset.UTC);
        return time.getYear() >= 1 && time.getYear() <= 9999
                ? "TIMESTAMP '" + DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time) + "'"
                : "make_timestamp(CAST(" + micros + " AS BIGINT))";
    }

    /** The characters of a statement that are outside text constants. What it costs to plan grows with them. */
    public static int codeLength(String sql) {
        int length = 0;
        boolean inText = false;
        for (int i = 0; i < sql.length(); i++) {
            inText ^= sql.charAt(i) == '\'';
            length += inText || sql.charAt(i) == '\'' ? 0 : 1;
        }
        return length;
    }
}
