package io.minitable.sql.function;

import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;

/**
 * The text of a float. PostgreSQL prints the fewest digits that lie strictly nearer to it than to its neighbours, and
 * rounds a tie to even. DuckDB's cast agrees for small doubles, and for small reals that are not ties.
 */
final class FloatText {
    /** For each count of digits, the nearest number and the next, as a whole number and an exponent. */
    private static final String CANDIDATES = "flatten(list_transform(range(17), lambda places: invoke(lambda parts:"
            + " list_transform([0, 1], lambda up: [CAST(replace(parts[1], '.', '') AS BIGINT) + up, CAST(parts[2] AS BIGINT) - places]),"
            + " string_split(printf('%.' || places || 'e', abs(CAST({0} AS DOUBLE))), 'e'))))";

    private static final int NUDGE_DIGITS = 30;

    private FloatText() {}

    static String template(SqlType type) {
        boolean real = type.is(PgType.FLOAT4);
        String tie =
                " WHEN strlen(CAST({0} AS VARCHAR)) > 8 AND CAST(CAST({0} AS VARCHAR) AS DOUBLE) = CAST({0} AS DOUBLE)"
                        + " THEN " + plain("CAST(" + scientific(type) + " AS DOUBLE)");
        return "CASE WHEN isnan({0}) THEN 'NaN' WHEN isinf({0}) THEN replace(CAST({0} AS VARCHAR), 'inf', 'Infinity')"
                + " WHEN abs({0}) >= " + (real ? "1e6" : "1e15") + " THEN " + scientific(type)
                + (real ? tie : "") + " ELSE " + plain("{0}") + " END";
    }

    private static String plain(String value) {
        return "regexp_replace(CAST(" + value + " AS VARCHAR), '\\.0$', '')";
    }

    private static String scientific(SqlType type) {
        String readsBack = "TRY_" + Literals.cast("%s || 'e' || form[2]", type) + " = abs({0})";
        String inside = readsBack.formatted("form[1] || '." + "0".repeat(NUDGE_DIGITS) + "1'") + " AND "
                + readsBack.formatted("(form[1] - 1) || '." + "9".repeat(NUDGE_DIGITS) + "'");
        return "invoke(lambda best: CASE WHEN {0} < 0 THEN '-' ELSE '' END"
                + " || regexp_replace(CAST(best[1] AS VARCHAR), '^(\\d)(\\d)', '\\1.\\2')"
                + " || printf('e%+03d', best[2] + strlen(CAST(best[1] AS VARCHAR)) - 1),"
                + " list_filter(" + CANDIDATES + ", lambda form: " + inside + ")[1])";
    }
}
