package io.minitable.acceptance.dialect;

import java.util.List;
import java.util.Random;

/**
 * Nests of joins, subqueries, groups, windows, limits and set operations over the tables of {@link LargeTablesTest}. Every relation has
 * the integer columns {@code id, lo, hi, kind}, and a few thousand rows at most, so any can be the input of any other.
 */
final class RandomRelations {
    private static final List<String> LARGE = List.of("stays", "closures");
    private static final List<String> SMALL = List.of("wards", "wards", "nobody");

    private final Random random;
    private int aliases;

    RandomRelations(Random random) {
        this.random = random;
    }

    String query() {
        String rows = relation(1 + random.nextInt(3));
        return switch (random.nextInt(6)) {
            case 0 -> "SELECT * FROM (%s) r ORDER BY 1, 2, 3, 4".formatted(rows);
            case 1 ->
                "SELECT count(*) FROM (SELECT * FROM (%s) r WHERE %s LIMIT %d) cut"
                        .formatted(rows, testBySubquery("r"), limit());
            case 2 ->
                "SELECT kind, max(%s), max(%s), count(*) FILTER (WHERE %s < '2024-04-01') FROM (%s) r GROUP BY 1"
                        .formatted(time("r"), time("r"), time("r"), rows);
            default -> digestOf("(" + rows + ")");
        };
    }

    static String digestOf(String rows) {
        return "SELECT count(*), count(lo), count(hi), count(kind), sum(id), sum(id::bigint * lo), sum(id::bigint * hi),"
                + " sum(id::bigint * kind) FROM " + rows + " r";
    }

    /** A write to a table that has the same columns, and the times {@code due} and {@code until}. */
    String write(String table) {
        String rows = relation(1 + random.nextInt(2));
        String byId =
                "SELECT id, min(lo) lo, max(hi) hi, count(kind)::int kind FROM (%s) r WHERE id IS NOT NULL GROUP BY 1"
                        .formatted(rows);
        return switch (random.nextInt(5)) {
            case 0 -> "DELETE FROM %s WHERE id IN (SELECT id FROM (%s) r)".formatted(table, rows);
            case 1 -> "DELETE FROM %s t WHERE %s".formatted(table, testBySubquery("t"));
            case 2 ->
                "UPDATE %s t SET kind = %s, due = %s, until = %s WHERE %s"
                        .formatted(table, subquery("t"), time("t"), time("t"), test("t"));
            case 3 ->
                "UPDATE %s t SET hi = hi + 1, due = %s WHERE id IN (SELECT id FROM (%s) r ORDER BY hi, id LIMIT %d)"
                        .formatted(table, time("t"), byId, limit());
            default ->
                ("INSERT INTO %s AS t SELECT r.*, %s, %s FROM (%s) r"
                                + " ON CONFLICT (id) DO UPDATE SET kind = t.kind + excluded.kind, until = excluded.until")
                        .formatted(table, time("r"), time("r"), byId);
        };
    }

    private String relation(int depth) {
        if (depth == 0) {
            return "SELECT id, lo, hi, kind FROM " + pick(LARGE);
        }
        String t = alias();
        String from = "(%s) %s".formatted(relation(depth - 1), t);
        return switch (random.nextInt(12)) {
            case 0 -> "SELECT * FROM %s WHERE %s %s %s".formatted(from, test(t), pick("AND", "OR"), test(t));
            case 1, 2 -> "SELECT * FROM %s WHERE %s".formatted(from, testBySubquery(t));
            case 3 -> "SELECT id, lo, hi, %s kind FROM %s".formatted(subquery(t), from);
            case 4 ->
                "SELECT min(id) id, lo, max(hi) hi, %s::int kind FROM %s GROUP BY %s"
                        .formatted(aggregate(t), from, pick("lo", "lo, kind", "ROLLUP (lo)", "CUBE (lo, kind)"));
            case 5 -> windowed(t, from);
            case 6 ->
                "SELECT * FROM %s ORDER BY %s LIMIT %d OFFSET %s".formatted(from, order(t), limit(), pick("0", "9"));
            case 7 ->
                "SELECT * FROM %s %s (%s)"
                        .formatted(from, pick("UNION", "EXCEPT", "EXCEPT ALL", "INTERSECT ALL"), relation(depth - 1));
            case 8 -> lateral(t, from);
            default -> joined(t, from);
        };
    }

    private String windowed(String t, String from) {
        String window = pick("row_number()", "rank()", "count(hi)", "min(kind)", "lag(kind)")
                + " OVER (PARTITION BY %s ORDER BY %s)".formatted(pick("lo", "kind"), order(t));
        return "SELECT * FROM (SELECT id, lo, hi, (%s + %s)::int kind FROM %s) %s WHERE %s"
                .formatted(window, pick("0", "1"), from, t, pick("kind <= 2", "kind = 1", test(t)));
    }

    private String lateral(String t, String from) {
        String u = alias();
        return ("SELECT %1$s.id, %1$s.lo, %2$s.hi, %2$s.kind FROM %3$s %4$s JOIN LATERAL"
                        + " (SELECT * FROM %5$s %2$s WHERE %6$s ORDER BY %7$s LIMIT 1) %2$s ON %8$s")
                .formatted(
                        t,
                        u,
                        from,
                        pick("INNER", "LEFT"),
                        pick(LARGE),
                        matching(t, u),
                        order(u),
                        pick("true", test(u)));
    }

    /** One or two joins, whose pairs are grouped again. */
    private String joined(String t, String from) {
        String u = alias();
        String kind = pick("INNER", "LEFT", "LEFT", "RIGHT", "FULL");
        String on = kind.equals("FULL") ? "%s.lo = %s.hi AND %s".formatted(t, u, across(t, u)) : matching(t, u);
        String joins = "%s %s JOIN %s %s ON %s".formatted(from, kind, pick(LARGE), u, on);
        String last = u;
        if (random.nextBoolean()) {
            last = alias();
            String either = pick(t, u);
            joins += " %s JOIN %s %s ON %s"
                    .formatted(
                            pick("INNER", "LEFT"),
                            pick(SMALL),
                            last,
                            pick(either + ".kind = " + last + ".id", across(either, last)));
        }
        return ("SELECT coalesce(%1$s.id, -%2$s.id) id, min(%1$s.lo) lo, max(%2$s.hi) hi, count(%3$s.kind)::int kind"
                        + " FROM %4$s WHERE %5$s GROUP BY 1")
                .formatted(t, u, last, joins, pick("true", "true", u + ".id IS NULL", test(u)));
    }

    /** Matches a row with a few of a large table's. */
    private String matching(String t, String u) {
        String condition = pick(
                        "%1$s.lo = %2$s.lo",
                        "%1$s.hi = %2$s.id",
                        "%2$s.lo BETWEEN %1$s.lo - 3 AND %1$s.lo + 1",
                        "%1$s.lo < %2$s.hi AND %1$s.lo + 4 > %2$s.lo",
                        "(%1$s.id = %2$s.lo OR %1$s.id = %2$s.hi)",
                        "%2$s.lo > %1$s.lo + 1470")
                .formatted(t, u);
        for (int more = random.nextInt(3); more > 0; more--) {
            condition += " AND " + pick(across(t, u), across(t, u), test(u), test(t));
        }
        return condition;
    }

    private String across(String t, String u) {
        return pick(
                        "%1$s.kind <> %2$s.kind",
                        "%1$s.kind < %2$s.kind",
                        "%1$s.kind IS NOT DISTINCT FROM %2$s.kind",
                        "%1$s.kind IS DISTINCT FROM %2$s.kind",
                        "%1$s.kind + %2$s.kind > 9",
                        "(%1$s.kind = 1 OR %2$s.kind IS NULL)")
                .formatted(t, u);
    }

    private String test(String t) {
        return pick(
                        "%s.kind IS NULL",
                        "%s.hi IS NOT NULL",
                        "%s.kind > 3",
                        "-%s.lo < -700",
                        "%s.id %% 3 <> 1",
                        "%s.kind IN (1, 2, 3, 5, 8, 11, NULL)",
                        "%s.kind NOT IN (2, 3, 4, 6, 7, 9)",
                        "CASE WHEN %s.lo > 300 THEN 'a' END IN ('a', 'b')",
                        "coalesce(%s.kind, 4) BETWEEN 2 AND 6",
                        "%s.kind IN (SELECT kind FROM wards)",
                        "date_trunc('day', timestamp '2024-01-01' + %s.lo * interval '1 hour') < '2024-01-30 12:00'")
                .formatted(t);
    }

    private String testBySubquery(String t) {
        String u = alias();
        String small = pick(SMALL);
        return switch (random.nextInt(5)) {
            case 0, 1 ->
                "%s EXISTS (SELECT FROM %s %s WHERE %s)".formatted(pick("", "NOT"), pick(LARGE), u, matching(t, u));
            case 2 ->
                "%s.kind %s (SELECT kind FROM %s %s WHERE %s)"
                        .formatted(t, pick("IN", "NOT IN", "> ALL", "< ANY"), pick(LARGE), u, matching(t, u));
            case 3 ->
                "%s.lo %s (SELECT lo FROM %s %s WHERE %s)"
                        .formatted(t, pick("NOT IN", "> ALL", "> ANY", "<> ALL"), small, u, test(u));
            default -> "%s.kind < %s".formatted(t, pick(subquery(t), "(SELECT max(kind) FROM " + small + ")"));
        };
    }

    private String subquery(String t) {
        String u = alias();
        String rows = "%s %s WHERE %s".formatted(pick(LARGE), u, matching(t, u));
        return random.nextInt(3) > 0
                ? "(SELECT %s::int FROM %s)".formatted(aggregate(u), rows)
                : "(SELECT kind FROM %s ORDER BY %s LIMIT 1)".formatted(rows, order(u));
    }

    private String aggregate(String t) {
        return pick(
                        "count(%s.id)",
                        "max(%s.kind)",
                        "sum(%s.kind %% 5)",
                        "count(DISTINCT %s.kind)",
                        "count(*) FILTER (WHERE %s.kind > 4)")
                .formatted(t);
    }

    /** Some of these intervals compare as equal, and do not add up alike. */
    private String time(String t) {
        return "timestamp '2024-01-01' + %s.id * interval '1 hour' + interval '%s'"
                .formatted(t, pick("30 days", "1 month", "720 hours", "90 days", "3 months"));
    }

    /** Rows that tie in it are the same. */
    private String order(String t) {
        return "%1$s.kind %2$s, %1$s.hi %3$s, %1$s.id, %1$s.lo"
                .formatted(t, pick("ASC", "DESC", "NULLS FIRST"), pick("ASC", "DESC NULLS LAST"));
    }

    private int limit() {
        return pick(List.of(10, 1_200, 2_100));
    }

    private String alias() {
        return "t" + aliases++;
    }

    private String pick(String... choices) {
        return pick(List.of(choices));
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
