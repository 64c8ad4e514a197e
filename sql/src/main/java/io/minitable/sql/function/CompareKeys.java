package io.minitable.sql.function;

import io.minitable.sql.tree.Scalar;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What stands for a value in a comparison, where the text that holds it says too much: the padding of a {@code char(n)} does
 * not count, and in {@code jsonb} 1.0 equals 1. The same goes for the elements of arrays.
 */
public final class CompareKeys {
    private static final Pattern KEY = Pattern.compile("key\\((item|\\{([0-9])\\})\\)");

    private CompareKeys() {}

    public static boolean areNeeded(SqlType type) {
        PgType kind = type.kind().isArray() ? type.kind().element() : type.kind();
        return kind == PgType.BPCHAR || kind == PgType.JSONB;
    }

    /** Whether DuckDB has values of this type that are equal and yet differ: 0 and -0, or a month and 30 days. */
    public static boolean hasUnlikeEquals(SqlType type) {
        PgType kind = type.kind().isArray() ? type.kind().element() : type.kind();
        return kind == PgType.FLOAT4 || kind == PgType.FLOAT8 || kind == PgType.INTERVAL;
    }

    /** The key of a value whose type {@linkplain #areNeeded needs one}. */
    public static Scalar of(Scalar value) {
        return switch (value.type().kind()) {
            case JSONB -> PlanFunction.JSONB_KEY.call(SqlType.TEXT, value);
            case BPCHAR -> new Scalar.Cast(value, SqlType.TEXT);
            default -> PlanFunction.ELEMENT_KEYS.call(SqlType.TEXT.array(), value);
        };
    }

    /** The SQL of the key of a value of any type. */
    static String sql(String value, SqlType type) {
        if (!areNeeded(type)) {
            return value;
        }
        return switch (type.kind()) {
            case JSONB -> JavaFunction.JSONB_KEY.sql(value);
            case BPCHAR -> "rtrim(" + value + ", ' ')";
            default -> "list_transform(" + value + ", lambda keyed: " + sql("keyed", type.element()) + ")";
        };
    }

    /** Fills a template in which <code>key({0})</code> is the key of an argument, and {@code key(item)} that of an element of the first. */
    static String fill(Invocation call, String template) {
        SqlType first = call.argument(0).type();
        SqlType element = first.kind().isArray() ? first.element() : first;
        return call.fill(KEY.matcher(template)
                .replaceAll(key -> Matcher.quoteReplacement(sql(
                        key.group(1),
                        key.group(2) == null
                                ? element
                                : call.argument(Integer.parseInt(key.group(2))).type()))));
    }
}
