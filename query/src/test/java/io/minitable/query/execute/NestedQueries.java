package io.minitable.query.execute;

import java.util.random.RandomGenerator;

/**
 * Makes up queries over the groups of {@link GroupedRows}. Each yields rows of a key and a number. In its text, {@code @}
 * stands for the table, and {@code #} follows each total of the table's rows.
 */
record NestedQueries(GroupedRows table, RandomGenerator random) {
    private static final String COLUMNS = "g, n, b, m, f, r";

    /** Whether the query forms groups of events alone, which are not well filled in any of the tables. */
    static boolean groupsEvents(String query) {
        return query.contains("WHERE e = 1") || query.contains("WHERE r = 1");
    }

    String next() {
        String groups = groups();
        for (int steps = random.nextInt(3); steps > 0; steps--) {
            groups = picked(groups);
        }
        String key = oneOf("0", "0", "g % 2");
        return switch (random.nextInt(10)) {
            case 0 -> "SELECT %s, count(*)# FROM @ WHERE g IN (SELECT g FROM (%s) x) GROUP BY 1".formatted(key, groups);
            case 1 ->
                "SELECT %s, count(*)# FROM @ JOIN (%s) x USING (g) WHERE v > 1.2 * m GROUP BY 1".formatted(key, groups);
            case 2 ->
                "SELECT (k <= %d)::int, sum(n) FROM (SELECT n, row_number() OVER (ORDER BY n DESC, g, b) k FROM (%s) x) y GROUP BY 1"
                        .formatted(rank(), groups);
            default -> "SELECT %s, %s FROM (%s) x GROUP BY 1".formatted(key, summary(), groups);
        };
    }

    private String groups() {
        return "SELECT g, count(*)# n, sum(v)# b, avg(v) m, avg(e) f, sum(r)# r FROM @ "
                + oneOf("", "", "WHERE v > 60 ")
                + "GROUP BY g";
    }

    private String picked(String groups) {
        String all = "SELECT " + COLUMNS + " FROM (" + groups + ") x ";
        return switch (random.nextInt(12)) {
            case 0, 1 -> all + "WHERE n > " + size();
            case 2 -> all + "WHERE n < " + size();
            case 3 -> all + "WHERE b > " + 100 * size();
            case 4 -> all + "WHERE " + oneOf("f > 0.4", "f < 0.4", "m > 120");
            case 5 -> all + "WHERE " + oneOf("r > 0", "f > 0", "n >= 10");
            case 6 -> all + "ORDER BY n DESC, g LIMIT " + rank();
            case 7 ->
                "SELECT %s FROM (SELECT *, row_number() OVER (%s ORDER BY n DESC, g) k FROM (%s) x) y WHERE k %s %d"
                        .formatted(COLUMNS, oneOf("", "PARTITION BY g % 2"), groups, oneOf("<=", ">"), rank());
            case 8 ->
                all + "JOIN (SELECT g FROM @ WHERE " + oneOf("s = 1", "e = 1", "r = 1") + " GROUP BY g) y USING (g)";
            case 9 -> "SELECT " + COLUMNS + " FROM (SELECT *, avg(n) OVER () a FROM (" + groups + ") x) y WHERE n > a";
            case 10 ->
                "SELECT g, top n, b, m, f, r FROM (%s) x JOIN (SELECT g, max(n) top FROM (SELECT g, count(*)# n FROM @ GROUP BY g, s) y GROUP BY g) z USING (g)"
                        .formatted(groups);
            default ->
                "SELECT g / 3 g, sum(n) n, sum(b) b, sum(b) * 1.0 / sum(n) m, sum(f * n) / sum(n) f, sum(r) r FROM (%s) x GROUP BY 1"
                        .formatted(groups);
        };
    }

    private String summary() {
        return oneOf(
                "sum(n)",
                "sum(n)",
                "sum(b)",
                "count(*)",
                "avg(n)",
                "max(n)",
                "min(n)",
                "stddev_pop(n)",
                "percentile_cont(0.5) WITHIN GROUP (ORDER BY n)",
                "avg(m)",
                "max(m)",
                "sum(m * n) / sum(n)");
    }

    /** Within a factor of two of the size of some group, or of some row's group. */
    private long size() {
        int group = random.nextBoolean()
                ? random.nextInt(table.sizes().size())
                : table.rows().get(random.nextInt(table.rows().size()))[0];
        return 2 + Math.round(table.sizes().get(group) * Math.pow(2, random.nextDouble(-1, 1)));
    }

    private int rank() {
        return (int) Math.pow(table.sizes().size() / 2.0, random.nextDouble());
    }

    private String oneOf(String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
