package io.minitable.cli.load;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import io.minitable.duckdb.EngineSession;
import io.minitable.sql.function.Sql;
import java.io.IOException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A column of a Parquet file, and how its values become PostgreSQL's text.
 *
 * @param type as DuckDB names it
 * @param decimalDigits the most that any decimal in it has
 * @param isInt96 whether any timestamp in it is stored in that old form
 * @param hasTwinFields whether DuckDB has renamed a field in it, which it does if two names differ only by case
 */
record ParquetColumn(
        String name,
        String type,
        long decimalDigits,
        boolean isInt96,
        boolean hasTwinFields,
        Value.Kind kind,
        boolean isNested) {
    /** DuckDB reads a wider decimal as a double. */
    private static final int MAX_DECIMAL_DIGITS = 38;

    private static final Pattern NESTED = Pattern.compile("(?s).*]|(STRUCT|MAP|VARIANT).*");
    private static final Pattern NUMBER = Pattern.compile("U?(TINY|SMALL|BIG|HUGE)?INT(EGER)?|FLOAT|DOUBLE|DECIMAL.*");
    private static final Pattern INSTANT = Pattern.compile("TIMESTAMP.*(TZ|TIME ZONE).*");
    private static final Pattern HOLDS_BYTES = Pattern.compile("\\bBLOB[,)\\[]");

    /** The file is given as an SQL literal. */
    static List<ParquetColumn> describe(EngineSession session, String file) {
        Iterator<@Nullable Object[]> schema = session.queryAll(
                        "SELECT CAST(coalesce(num_children, 0) AS BIGINT), CAST(coalesce(precision, 0) AS BIGINT)"
                                + ", coalesce(type = 'INT96', false), name FROM parquet_schema(" + file + ") OFFSET 1")
                .iterator();
        Set<String> names = new HashSet<>();
        List<ParquetColumn> columns = new ArrayList<>();
        for (@Nullable Object[] described : session.queryAll("DESCRIBE FROM read_parquet(" + file + ")")) {
            String type = (String) requireNonNull(described[1]);
            boolean nested = NESTED.matcher(type).matches();
            List<@Nullable Object[]> fields = nextColumn(schema);
            String name = (String) requireNonNull(fields.getFirst()[3]);
            if (!names.add(Ascii.toLowerCase(name))) {
                throw RowSource.badFile(
                        "column " + name, "another column has its name, but for case", "Rename one of them.");
            }
            columns.add(new ParquetColumn(
                    (String) requireNonNull(described[0]),
                    type,
                    fields.stream()
                            .mapToLong(field -> (Long) requireNonNull(field[1]))
                            .max()
                            .orElseThrow(),
                    fields.stream().anyMatch(field -> Boolean.TRUE.equals(field[2])),
                    hasTwins(fields.iterator(), new HashSet<>()),
                    kindOf(withoutList(type)),
                    nested));
        }
        return columns;
    }

    /** Takes one field from the schema, which lists the fields inside each right after it. */
    private static List<@Nullable Object[]> nextColumn(Iterator<@Nullable Object[]> schema) {
        List<@Nullable Object[]> fields = new ArrayList<>();
        for (long left = 1; left > 0; left--) {
            fields.add(schema.next());
            left += (Long) requireNonNull(fields.getLast()[0]);
        }
        return fields;
    }

    /** Takes the next field with those inside it, and the names of the fields beside it so far. */
    private static boolean hasTwins(Iterator<@Nullable Object[]> fields, Set<String> beside) {
        @Nullable Object[] field = fields.next();
        Set<String> inside = new HashSet<>();
        return !beside.add(Ascii.toLowerCase((String) requireNonNull(field[3])))
                || LongStream.range(0, (Long) requireNonNull(field[0])).anyMatch(_ -> hasTwins(fields, inside));
    }

    boolean holdsTimes() {
        return type.contains("DATE") || type.contains("TIMESTAMP");
    }

    private static Value.Kind kindOf(String type) {
        if (NUMBER.matcher(type).matches()) {
            return Value.Kind.NUMBER;
        }
        return INSTANT.matcher(type).matches() ? Value.Kind.INSTANT : Value.Kind.TEXT;
    }

    /** DuckDB SQL for the text that the column at this position is given. */
    String textSql(Target target, int position) {
        int targetType = target.types().get(position);
        String column = Sql.identifier(name);
        if (decimalDigits > MAX_DECIMAL_DIGITS) {
            throw unreadable("decimals of " + decimalDigits + " digits, and only " + MAX_DECIMAL_DIGITS
                    + " can be read exactly");
        }
        if (hasTwinFields) {
            throw unreadable("fields whose names differ only by case");
        }
        if (!isNested) {
            return scalarTextSql(column, type, targetType);
        }
        String element = withoutList(type);
        int targetElement = target.elementType(position);
        boolean fillsArray =
                targetType == Types.ARRAY && !NESTED.matcher(element).matches();
        if (HOLDS_BYTES.matcher(type).find() && !(fillsArray && targetElement == Types.BINARY)) {
            throw unreadable("bytes inside a nested value, which JSON cannot hold");
        }
        // An array's elements are spelled as they would be alone: ["0044-03-15 BC"], where DuckDB's JSON has "(BC)".
        String nested = fillsArray
                ? "list_transform(" + column + ", lambda item: " + scalarTextSql("item", element, targetElement) + ")"
                : column;
        return "CAST(to_json(" + nested + ") AS VARCHAR)";
    }

    /** The type of a list's elements, and any other type as it is. */
    private static String withoutList(String type) {
        return type.endsWith("[]") ? type.substring(0, type.length() - 2) : type;
    }

    private static String scalarTextSql(String value, String type, int targetType) {
        if (type.equals("BLOB")) {
            // Some writers do not mark text as text, or a UUID as a UUID.
            String text = "CASE WHEN " + value + " IS NOT NULL THEN coalesce(try(decode(" + value + ")), chr(0)) END";
            return switch (targetType) {
                case Types.BINARY -> "'\\x' || hex(" + value + ")";
                case Types.OTHER ->
                    "CASE WHEN octet_length(" + value + ") = 16 THEN hex(" + value + ") ELSE " + text + " END";
                default -> text;
            };
        }
        if (type.equals("FLOAT") && (targetType == Types.INTEGER || targetType == Types.BIGINT)) {
            // Its own text has only the digits that tell it from other floats.
            return "CAST(CAST(" + value + " AS DOUBLE) AS VARCHAR)";
        }
        String text = "CAST(" + value + " AS VARCHAR)";
        return type.matches("DATE|TIMESTAMP.*") ? "regexp_replace(" + text + ", ' \\(BC\\)(.*)', '\\1 BC')" : text;
    }

    Value value(@Nullable String text) throws IOException {
        return new Value(isNested && text != null ? NestedJson.valid(text) : text, kind);
    }

    private RuntimeException unreadable(String content) {
        return RowSource.badFile("column " + name, "it holds " + content, "Save them as strings.");
    }
}
