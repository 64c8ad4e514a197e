package io.minitable.query.execute;

import java.util.SplittableRandom;

/** Writes aggregates over the windows, correlated subqueries and outer joins of {@link Crawl}'s documents. {@code #} marks where TABLESAMPLE goes. */
record RandomWindows(SplittableRandom random) {
    private static final String DAYS = "generate_series(timestamptz '2025-12-31', '2026-01-05', '12 hours') g";

    String query() {
        return random.nextInt(4) == 0 ? overCalendar() : overRows();
    }

    private String pick(String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private String key() {
        return pick("lang", "ok", "bytes / 700", "fetched::date", "left(host, 2)", "round(cost, -1)");
    }

    private String where(String word) {
        return pick("", "", word + " ok", word + " bytes > 600", word + " lang = 'none'");
    }

    private String overRows() {
        return "SELECT %s, count(*), %s FROM (SELECT lang, ok, bytes, score, cost, %s a, %s b FROM docs d # %s) t %s GROUP BY 1"
                .formatted(
                        pick("lang", "ok", "a > b", "bytes > a", "a IS NULL"),
                        pick(
                                "sum(cost)",
                                "max(a)",
                                "avg(b)",
                                "sum(score * a)",
                                "count(DISTINCT lang)",
                                "count(a) FILTER (WHERE cost < b)",
                                "min(bytes)"),
                        ofOtherRows(),
                        ofOtherRows(),
                        where("WHERE"),
                        pick("", "WHERE a > 0.5", "WHERE score < a OR ok", "WHERE ok AND b < 40", "WHERE cost >= b"));
    }

    private String ofOtherRows() {
        String total = pick("count(*)", "count(bytes)", "sum(cost)", "max(bytes)", "sum(score) FILTER (WHERE ok)");
        String any = pick(total, "avg(score)", "avg(bytes)", "avg(cost)", "stddev(score)");
        String partition = pick("", "PARTITION BY " + key(), "PARTITION BY " + key() + ", " + key());
        String order = " ORDER BY " + key() + pick("", " DESC", " NULLS FIRST", ", " + key());
        return pick(
                any + " OVER (" + partition + ")",
                any + " OVER (" + partition + ")",
                total + " OVER (" + partition + order + ")",
                pick("percent_rank()", "cume_dist()") + " OVER (" + partition + order + ")",
                "(SELECT %s FROM docs # WHERE %s %s)"
                        .formatted(
                                pick(any, "count(DISTINCT host)"),
                                pick(
                                        "lang = d.lang",
                                        "lang < d.lang",
                                        "ok = d.ok AND fetched::date <= d.fetched::date"),
                                where("AND")));
    }

    private String overCalendar() {
        String matches = pick(
                        "date_trunc('day', fetched) = g",
                        "fetched >= g AND fetched < g + interval '1 day'",
                        "fetched > g - interval '18 hours' AND fetched <= g",
                        "fetched::date BETWEEN g::date - 1 AND g::date",
                        "date_trunc('hour', fetched) <= g")
                + where(" AND");
        String figure = pick(
                "count(DISTINCT host)",
                "count(DISTINCT lang) FILTER (WHERE fetched >= g)",
                "percentile_cont(0.3) WITHIN GROUP (ORDER BY score)",
                "percentile_disc(0.5) WITHIN GROUP (ORDER BY coalesce(bytes, 7))",
                "stddev(score)",
                "sum(score * extract(day FROM g))");
        return pick(
                "SELECT %s, %s, count(*), max(cost) FROM %s %s JOIN docs # ON %s GROUP BY 1"
                        .formatted(pick("g", "g", "g::date", "ok"), figure, DAYS, pick("", "LEFT"), matches),
                "SELECT g, (SELECT %s FROM docs # WHERE %s) FROM %s".formatted(figure, matches, DAYS));
    }
}
