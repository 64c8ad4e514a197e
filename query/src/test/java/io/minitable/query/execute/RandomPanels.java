package io.minitable.query.execute;

import java.time.Duration;
import java.time.Instant;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes up panels on a {@link LiveTable}. A limit's order has all the keys, so that a panel has only one right answer. */
record RandomPanels(RandomGenerator random) {
    static final String WINDOW = "at >= '{from}' AND at < '{now}'";

    /** A panel as it is asked when so many seconds have passed. */
    static String at(String panel, long seconds) {
        Instant from = LiveTable.START.plusSeconds(3_600 + seconds);
        return panel.replace("{from}", from.toString())
                .replace("{now}", from.plus(Duration.ofHours(30)).toString());
    }

    private String pick(String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    String panel() {
        String from = " FROM clicks WHERE " + pick("true", WINDOW, WINDOW)
                + pick("", "", " AND ok", " AND kind <> 'k1'", " AND bytes > 9000");
        String aggregates =
                Stream.generate(this::aggregate).limit(random.nextInt(1, 4)).collect(Collectors.joining(", "));
        String keys = pick(
                "kind",
                "host",
                "ok, kind",
                "date_trunc('hour', at)",
                "bytes % 300",
                "visitor",
                "score",
                "cost",
                "host, ok",
                "date_trunc('hour', at)::time",
                "date_trunc('hour', at - timestamptz '2026-01-02')",
                "at > timestamptz '{now}' - interval '9 hours'",
                "bytes");
        String groups = "SELECT " + keys + ", " + aggregates + from + " GROUP BY " + keys;
        String rank = pick("count(*)", "sum(cost)", "max(bytes)", "avg(score)", "count(DISTINCT visitor)");
        return switch (random.nextInt(8)) {
            case 0, 1 -> "SELECT " + aggregates + from;

            case 2 -> groups + " ORDER BY " + keys + " LIMIT " + pick("3", "500");
            case 3, 4 ->
                groups + pick("", " HAVING count(*) > 3") + " ORDER BY " + rank + " DESC, " + keys + " LIMIT 4";
            case 5 ->
                "SELECT count(*), max(a), avg(n) FROM (SELECT count(DISTINCT visitor) n, " + aggregate() + " a" + from
                        + " GROUP BY kind) t";
            default -> groups + pick("", "", " HAVING count(*) > 8");
        };
    }

    private String aggregate() {
        String number = pick("bytes", "score", "cost");
        String call = switch (random.nextInt(7)) {
            case 0 -> pick("count(*)", "count(kind)");
            case 1 -> "count(DISTINCT " + pick("host", "visitor", "kind", "at", number) + ")";
            case 2 -> pick("sum(wei", "sum(id * 4000000000000000", "sum(" + number, "avg(" + number) + ")";
            case 3 ->
                pick("min(", "max(")
                        + pick(number, "host", "at", "wei", "at - timestamptz '2026-01-02'", "timestamptz '{now}' - at")
                        + ")";
            case 4, 5 ->
                "percentile_" + pick("cont(", "disc(") + pick("0", "0.25", "0.5", "0.99", "1")
                        + ") WITHIN GROUP (ORDER BY "
                        + pick(
                                "bytes",
                                "score",
                                "bytes % 7",
                                "cost",
                                "at - timestamptz '2026-01-02 05:00'",
                                "timestamptz '{now}' - at",
                                "extract(epoch FROM timestamptz '{now}' - at) / 60",
                                "bytes::bigint * 2000000000000")
                        + pick("", " DESC")
                        + ")";
            default -> pick("stddev(bytes)", "var_pop(score)");
        };
        return random.nextInt(5) == 0
                ? call + " FILTER (WHERE " + pick("NOT ok", "kind = 'k2'", "at < '{now}'") + ")"
                : call;
    }
}
