package io.minitable.query.execute;

import java.util.random.RandomGenerator;

/** Makes up queries on {@link Crawl} from the operators and functions that the gateway computes in Java. */
record RandomFinalQueries(RandomGenerator random) {
    private static final String ROWS = """
            (SELECT url, lang, ok, bytes - 900 AS i, bytes::bigint * 1000003 AS b, score - 20 AS f, cost - 40 AS n, fetched
             FROM docs WHERE url < 'h11/2' AND url > 'h11') t""";

    private String pick(String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    String query() {
        String from = " FROM " + ROWS + pick("", " WHERE " + condition(2));
        return switch (random.nextInt(6)) {
            case 0 -> "SELECT url, " + number(3) + ", " + condition(2) + from;
            case 1 ->
                "SELECT url, %s AS v%s ORDER BY v %s, url LIMIT 7 OFFSET 2"
                        .formatted(exact(2), from, pick("", "DESC", "NULLS FIRST", "DESC NULLS LAST"));
            case 2 ->
                "SELECT %s, %s, %s%s GROUP BY 1%s"
                        .formatted(
                                pick("lang", "fetched::date", "(" + exact(1) + ")::text", condition(0), "f * 0"),
                                aggregate(),
                                aggregate(),
                                from,
                                pick("", " HAVING count(*) > 1"));
            case 3 -> "SELECT url, " + window() + ", " + window() + from;
            case 4 ->
                "SELECT url, k, c FROM %s %s JOIN (SELECT %s AS k, count(*) c FROM %1$s GROUP BY 1) u ON %s%s"
                        .formatted(
                                ROWS,
                                pick("", "LEFT", "RIGHT", "FULL"),
                                pick("i % 7", "round(n / 10)", "nullif(i % 3, 0)"),
                                pick("k = i % 5", "round(n / 10) = k", "k IS NOT DISTINCT FROM i % 4"),
                                pick("", " AND c > 2", " AND ok"));
            default ->
                "SELECT url, i %% 9 %s (SELECT %s%s), (SELECT %s%3$s), EXISTS (SELECT%3$s) FROM %s"
                        .formatted(pick("IN", "NOT IN"), pick("i % 4", "nullif(i % 5, 1)"), from, aggregate(), ROWS);
        };
    }

    private String aggregate() {
        return pick(
                        "count(*)",
                        "count(DISTINCT " + exact(1) + ")",
                        "sum(" + exact(2) + ")",
                        "avg(" + pick("i", "b", "n", "f") + ")",
                        "min(" + pick(number(1), "lang", "fetched") + ")",
                        "max(" + number(1) + ")",
                        "bool_or(" + condition(0) + ")")
                + pick("", "", " FILTER (WHERE " + condition(0) + ")");
    }

    private String window() {
        String over = " OVER (" + pick("", "PARTITION BY ok", "PARTITION BY lang, ok") + " ORDER BY ";
        String fold = pick("sum(n)", "count(i)", "min(f)", "avg(i)", "sum(b) FILTER (WHERE ok)");
        return pick(
                pick("rank()", "dense_rank()", fold) + over + pick("lang", "i % 3 DESC") + ")",
                fold + over + "lang RANGE BETWEEN CURRENT ROW AND " + pick("CURRENT ROW)", "UNBOUNDED FOLLOWING)"),
                pick("row_number()", "lag(n)", "lead(i, 2)", "lag(n, 3, 0.125)") + over + "url)",
                fold + over + "url ROWS BETWEEN "
                        + pick(
                                "2 PRECEDING AND CURRENT ROW)",
                                "UNBOUNDED PRECEDING AND 1 PRECEDING)",
                                "1 FOLLOWING AND 3 FOLLOWING)"));
    }

    private String exact(int depth) {
        if (depth == 0) {
            return pick("i", "b", "n", "i", "n", "3", "0.25", "-7", "100.0");
        }
        String one = exact(depth - 1);
        String any = number(depth - 1);
        return pick(
                "(" + one + pick(" + ", " - ", " * ") + exact(depth - 1) + ")",
                "(" + one + " % 7)",
                "(i / 7)",
                pick("abs(", "-(") + one + ")",
                pick("floor(", "ceil(", "round(", "trunc(") + one + " / " + pick("4.0", "0.3", "nullif(n, 0)") + ")",
                "round((" + any + ")::numeric, " + random.nextInt(4) + ")",
                "(" + any + ")::" + pick("bigint", "numeric(30, 1)"),
                pick("coalesce(", "nullif(", "least(", "greatest(") + one + ", " + exact(0) + ")",
                "CASE WHEN " + condition(depth - 1) + " THEN " + one + pick(" END", " ELSE " + exact(0) + " END"));
    }

    private String number(int depth) {
        if (depth == 0) {
            return pick("f", "f", exact(0));
        }
        String one = number(depth - 1);
        return pick(
                exact(depth),
                "(" + one + pick(" + ", " - ", " * ") + number(depth - 1) + ")",
                "(" + one + " / nullif(" + number(0) + ", 0))",
                pick("floor(", "ceil(", "round(", "abs(") + one + ")",
                "sqrt(abs(" + one + ")::float8)");
    }

    private String condition(int depth) {
        if (depth == 0) {
            return pick(
                    "ok", "(i > 0)", "(lang IN ('en', 'ja'))", "(i NOT IN (1, NULL))", "(n / 3 * 3 = n)", "(f < 5)");
        }
        String one = condition(depth - 1);
        return "("
                + pick(
                        one + pick(" AND ", " OR ") + condition(depth - 1),
                        "NOT " + one,
                        one + pick(" IS NULL", " IS TRUE", " IS NOT FALSE"),
                        number(depth - 1) + pick(" < ", " <= ", " = ", " <> ", " IS DISTINCT FROM ") + number(0))
                + ")";
    }
}
