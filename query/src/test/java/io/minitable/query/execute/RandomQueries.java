package io.minitable.query.execute;

import static java.util.stream.Collectors.joining;

import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Makes up queries on {@link Crawl} from the parts that the planner treats differently. */
record RandomQueries(RandomGenerator random) {
    private String pick(String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private String some(int most, String separator, Supplier<String> part) {
        return Stream.generate(part)
                .limit(random.nextInt(1, most + 1))
                .distinct()
                .collect(joining(separator));
    }

    /** {@code #} marks where TABLESAMPLE goes. Rows that a limit keeps are ordered by all their columns. */
    String query() {
        String from =
                " FROM " + source(2) + (random.nextBoolean() ? "" : " WHERE " + some(3, " AND ", this::condition));
        if (random.nextInt(5) == 0) {
            return "SELECT url, bytes, lang" + from + " ORDER BY " + pick("1, 2, 3", "1 DESC, 2, 3", "2 DESC, 1, 3")
                    + limit();
        }
        String aggregates = some(3, ", ", this::aggregate);
        if (random.nextInt(4) == 0) {
            return "SELECT " + aggregates + from;
        }
        String key = pick("lang", "ok", "host", "bytes", "bytes % 300", "date_trunc('day', fetched)", "cost", "score");
        if (random.nextInt(5) == 0) {
            return "SELECT %s, %s%s GROUP BY ROLLUP (%1$s)".formatted(key, aggregates, from);
        }
        return "SELECT %s, %s, %s%s GROUP BY 1%s ORDER BY %s%s"
                .formatted(
                        key,
                        pick("count(*)", "sum(bytes)", "sum(cost - 50)", "sum(bytes) FILTER (WHERE ok)"),
                        aggregates,
                        from,
                        pick("", "", " HAVING count(*) > 2"),
                        pick("1", "2 DESC, 1", "2 DESC NULLS LAST, 1 DESC", "2, 1"),
                        limit());
    }

    private String limit() {
        return pick("", " LIMIT 1", " LIMIT 12", " LIMIT 4 OFFSET 3");
    }

    private String source(int depth) {
        if (depth == 0) {
            return "docs #";
        }
        String name = "t" + depth;
        String inner = source(depth - 1);
        return switch (random.nextInt(8)) {
            case 0 -> "(SELECT * FROM %s WHERE %s) %s".formatted(inner, condition(), name);
            case 1 -> "(SELECT * FROM %s ORDER BY url, bytes LIMIT 900) %s".formatted(inner, name);
            case 2 ->
                "(SELECT url, host, lang, bytes - 700 AS bytes, -score AS score, cost, fetched, ok FROM %s) %s"
                        .formatted(inner, name);
            case 3 ->
                "(SELECT url, host, lang, bytes, score, cost, fetched, ok FROM %s %s JOIN (SELECT url u, rank FROM ranks #) r ON url = u AND %s) %s"
                        .formatted(
                                inner,
                                pick("", "LEFT", "RIGHT", "FULL"),
                                pick("true", "rank < 500", "u > 'h2'", condition()),
                                name);
            case 4 ->
                "(SELECT * FROM %s UNION ALL SELECT * FROM docs # WHERE %s) %s".formatted(inner, condition(), name);
            default -> inner;
        };
    }

    private String condition() {
        String comparison = pick("<", "<=", ">", ">=", "=", "<>");
        return switch (random.nextInt(8)) {
            case 0 -> "url " + comparison + " 'h" + random.nextInt(1, 40) + pick("'", "/'", "/5'");
            case 1 -> "url LIKE 'h" + random.nextInt(1, 5) + pick("%'", "/%'", "_/%'", "%1'");
            case 2 -> "fetched " + comparison + " now() - interval '" + random.nextInt(80) + " hours'";
            case 3 -> random.nextInt(3_000) + " " + comparison + " bytes";
            case 4 -> pick("ok", "NOT ok", "bytes IS NULL", "lang IS NOT NULL", "url IS NULL");
            case 5 -> "lang " + pick("IN", "NOT IN") + pick(" ('en', 'ja')", " (SELECT code FROM langs)");
            case 6 -> "(" + condition() + " OR " + condition() + ")";
            default -> "score " + comparison + " " + random.nextInt(-10, 64);
        };
    }

    private String aggregate() {
        String number = pick("bytes", "score", "cost");
        String call = switch (random.nextInt(6)) {
            case 0 -> pick("count(*)", "count(lang)", "count(DISTINCT host)", "count(DISTINCT bytes)");
            case 1 -> pick("sum(", "avg(") + number + ")";
            case 2 -> pick("min(", "max(") + pick(number, "url", "fetched") + ")";
            case 3 ->
                "percentile_" + pick("cont(", "disc(") + pick("0", "0.25", "0.5", "0.875", "1")
                        + ") WITHIN GROUP (ORDER BY " + number + ")";
            case 4 -> pick("stddev(", "var_pop(", "covar_pop(bytes, ", "sum(DISTINCT ") + number + ")";
            default -> pick("count(*)", "bool_or(ok)");
        };
        return random.nextInt(4) == 0 ? call + " FILTER (WHERE " + condition() + ")" : call;
    }
}
