package io.minitable.query.execute;

import com.google.common.base.Splitter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * Makes up panels over {@link AwkwardPages}, from a grammar. In its texts {@code <name>} is any form of that rule, and
 * {@code <name1>} is one form throughout the panel. {@code @n} and {@code @t} are a number and a time that move at each refresh.
 */
final class AwkwardPanels {
    private static final Pattern RULE = Pattern.compile("<([a-z]+)(\\d?)>");
    private static final Pattern MOVING = Pattern.compile("@([nt])");

    private static final Map<String, String> RULES = Map.ofEntries(
            Map.entry("column", "lang | host | status | ok | d | job | tz"),
            Map.entry("site", "host | sect"),
            Map.entry("unit", "minute | hour | hour | day | week | month"),
            Map.entry("op", "< | <= | > | >="),
            Map.entry("order", "ASC | DESC | DESC NULLS LAST"),
            Map.entry("key", """
                    <column> | <column> | <column> | tags | tags[1] | bytes / 500 | job % 7 | floor(score / 25) | score > @n | ts::date
                    | date_trunc('<unit>', ts) | date_trunc('<unit>', ts, tz) | extract(hour FROM ts) | to_char(ts, 'MM-DD HH24')
                    | floor(extract(epoch FROM @t - ts) / 3600) | @t - ts > interval '1 hour' | round(@n - cost, -1)"""),
            Map.entry("number", """
                    bytes | cost | score | job | job - 1800000000000000000 | 100 - score | least(100 - score, @n) | greatest(@n - score, 0)
                    | least(score - @n, 5) | least(@n - score, 90) | abs(score - @n) | least(cost, @n) | coalesce(score, @n) | nullif(score, 'NaN') + @n
                    | CASE WHEN score <op> @n THEN bytes ELSE 0 END | extract(epoch FROM @t - ts) | cardinality(tags) | floor(@n - score)"""),
            Map.entry("test", """
                    true | ok | lang <> 'l1' | status >= 400 | score <op> @n | @n - score <op> 40 | cost * 4 <op> @n | ts <op> @t
                    | ts AT TIME ZONE 'America/New_York' <op> @t AT TIME ZONE 'America/New_York' | date_trunc('<unit>', ts) <op> @t
                    | @t - ts <op> interval '20 minutes' | ts + interval '1 day' <op> @t + interval '24 hours' | ts::date = @t::date
                    | job <op> 1800000000000000021 | 't1' = ANY (tags) | sect IS NULL | lang IN (SELECT code FROM langs)"""),
            Map.entry("figure", """
                    count(*) | count(*) FILTER (WHERE <test>) | sum(<number>) | sum(<number>) | avg(<number>) | min(<number>) | max(<number>)
                    | count(DISTINCT <key>) | count(DISTINCT <number>) | count(DISTINCT <site>) | max(ts) | min(@t - ts) | bool_or(<test>)
                    | percentile_disc(0.99) WITHIN GROUP (ORDER BY <number>) | round(<spread>(bytes / 60.0), 1) | round(<spread>(cost), 2)
                    | minitable_low(<total>) | round(minitable_high(<total>)::numeric, 1) | round(100.0 * count(*) FILTER (WHERE <test>) / nullif(count(*), 0), 1)
                    | percentile_cont(0.5) WITHIN GROUP (ORDER BY bytes) | count(DISTINCT <column>) FILTER (WHERE <test>) | min(<site>)"""),
            Map.entry(
                    "total",
                    "count(*) | sum(bytes) | avg(cost) | count(DISTINCT <column>) | count(DISTINCT sect) | sum(cost) / nullif(count(*), 0)"),
            Map.entry("join", "JOIN | LEFT JOIN | RIGHT JOIN | FULL JOIN"),
            Map.entry("clamp", "least | least | greatest"),
            Map.entry(
                    "line", "100 - score | 150 - 2 * score | @n - score | score - @n | bytes / 8 - score | @n - cost"),
            Map.entry("spread", "stddev | stddev_pop | variance | avg"),
            Map.entry("groups", """
                    SELECT <column1> v, count(*) n FROM pages GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3
                    | SELECT <column1> v, sum(bytes) n FROM pages WHERE <test> GROUP BY 1 ORDER BY 2 <order>, 1 LIMIT 10
                    | SELECT <column1> v, count(*) n FROM pages GROUP BY 1 HAVING count(*) > 60
                    | SELECT <column1> v, max(bytes) n FROM pages GROUP BY 1 HAVING avg(bytes) > 975
                    | SELECT <column1> v, bytes n FROM pages ORDER BY ts DESC, url LIMIT 1"""),
            Map.entry("sets", """
                    ROLLUP (a, b) | CUBE (a, b) | a, ROLLUP (a, b) | ROLLUP (a), ROLLUP (b, a) | GROUPING SETS ((a, b), (b, a), (), ())"""),
            Map.entry(
                    "day",
                    "d | date '2026-04-11' - d | d + 3 | date_trunc('<unit>', d) | d + interval '1 month' | extract(epoch FROM d)::int / 86400"),
            Map.entry("days", """
                    d >= '2026-01-03' AND d < '2026-02-02' | d > '2026-01-01' AND d < '9999-12-31'
                    | date '2026-04-11' - d <= 90 AND d >= '2026-01-01' | date '2026-04-11' - d > 70 AND d >= '2026-01-05'"""),
            Map.entry("time", "ts | ts AT TIME ZONE 'America/New_York' | ts + interval '1 day'"),
            Map.entry("counted", """
                    <day>) FROM pages WHERE <days>
                    | <day>) FROM pages WHERE <days>
                    | date_trunc('<unit>', <time>)) FROM pages WHERE ts >= '2026-11-01 05:50Z' AND ts < '2026-11-01 06:50Z'
                    | job) FROM pages WHERE job >= 1800000000000000000 AND job < 1800000000000000030
                    | floor((50 - score) / 10)) FROM pages WHERE 50 - score >= 1 AND score > 0
                    | bytes * 1000 / 100000) FROM pages WHERE bytes > -1 AND bytes <= 2147483647
                    | floor(extract(epoch FROM timestamp '2027-01-31' - d) / 86400)) FROM pages WHERE timestamp '2027-01-31' - d < '380 days' AND timestamp '2027-01-31' - d > '1 year'
                    | p.lang) FROM pages p LEFT JOIN LATERAL (SELECT url FROM pages WHERE p.lang = 'l1' AND status = 200) z ON z.url = p.url
                    | coalesce(z.lang, 'l0')) FROM pages p LEFT JOIN (SELECT url, lang FROM pages WHERE coalesce(lang, 'l0') IN ('l1', 'l2')) z USING (url)"""),
            Map.entry("setop", "UNION | UNION ALL | EXCEPT | INTERSECT"),
            Map.entry("compared", "url | host | sect | host, status | sect, url"),
            Map.entry("absent", """
                    <site1> NOT IN (SELECT <site1> FROM pages WHERE bytes < 0)
                    | sect <> ALL (SELECT sect FROM pages WHERE bytes < 50 AND <test>)
                    | (sect IN (SELECT sect FROM pages WHERE bytes < 50)) IS FALSE
                    | (sect, status) NOT IN (SELECT sect, status FROM pages WHERE bytes < 50)
                    | NOT EXISTS (SELECT FROM pages q WHERE q.<site1> = p.<site1> AND q.bytes < 0)"""));

    /** What a panel is about. */
    enum Kind {
        GROUPS("""
                SELECT <figure>, <figure> FROM pages WHERE <test>
                | SELECT <key>, <figure>, <figure> FROM pages WHERE <test> GROUP BY 1
                | SELECT <key>, <figure> FROM pages WHERE <test> AND <test> GROUP BY 1 ORDER BY 2 <order>, 1 LIMIT 4
                | SELECT k, n, rank() OVER (ORDER BY n <order>), lag(n) OVER (ORDER BY k) FROM (SELECT <key> k, <figure> n FROM pages GROUP BY 1) t
                | SELECT k, count(*), max(n), sum(n) FROM (SELECT <site>, <key> k, sum(<number>) n FROM pages WHERE <test> GROUP BY 1, 2) t GROUP BY 1"""),
        MOVING_CONSTANTS(
                "SELECT sum(<number>) FROM pages | SELECT status, sum(<number1>), count(DISTINCT <number1>) FROM pages WHERE <test> GROUP BY 1"),
        CLAMPS("""
                SELECT sum(<clamp>(<line>, @n)) FROM pages WHERE abs(score) <> 'Infinity'
                | SELECT status, sum(least(<clamp>(<line>, 5), @n)), <figure> FROM pages WHERE abs(score) <> 'Infinity' GROUP BY 1
                | SELECT count(DISTINCT <clamp1>(<line1>, @n)), min(<clamp1>(<line1>, 20)), count(nullif(<line>, @n)) FROM pages
                | SELECT <clamp>(<line>, @n) <op> 50, floor(<clamp>(<line>, 70) / 30), count(*) FROM pages GROUP BY 1, 2"""),
        CLOCKS("""
                SELECT date_trunc('<unit>', ts, tz), <figure> FROM pages GROUP BY 1
                | SELECT date_trunc('<unit>', <time>), count(*) FROM pages WHERE <time> <op> @t GROUP BY 1
                | SELECT extract(hour FROM age(@t, ts)), max(<time>), percentile_cont(0.3) WITHIN GROUP (ORDER BY (extract(epoch FROM @t - ts) / 60)::int) FROM pages GROUP BY 1"""),
        OWN_GROUPS("""
                SELECT v, count(*), <figure> FROM pages LEFT JOIN (<groups>) g ON v = <column1> GROUP BY 1
                | SELECT count(*), count(v), count(n), <figure> FROM (<groups>) g RIGHT JOIN pages ON v IS NOT DISTINCT FROM <column1>
                | SELECT <key>, <figure> FROM pages LEFT JOIN (<groups>) g ON v = <column1> AND <test> WHERE v IS NULL GROUP BY 1
                | SELECT g.v, count(h.v), count(*) FROM pages LEFT JOIN (<groups>) g ON g.v = <column1> LEFT JOIN (<groups>) h ON h.v = g.v GROUP BY 1
                | SELECT n, <figure> FROM pages JOIN (<groups>) g ON v = <column1> GROUP BY 1
                | SELECT <column1> IN (SELECT v FROM (<groups>) g), <figure> FROM pages GROUP BY 1"""),
        JOINS("""
                SELECT family, <figure>, count(code) FROM pages <join> langs ON lang = code AND <test> GROUP BY 1
                | SELECT code, (SELECT <figure> FROM pages WHERE lang = code AND <test>) FROM langs
                | SELECT g.v, h.v, g.n - h.n FROM (<groups>) g <join> (<groups>) h ON g.v = h.v
                | WITH g AS (<groups>) SELECT v, <figure>, (SELECT sum(n) FROM g) FROM pages <join> g ON v = <column1> GROUP BY ROLLUP (1)
                | SELECT url, v FROM pages LEFT JOIN (<groups>) g ON v = <column1> ORDER BY n <order>, <number>, url LIMIT 7
                | SELECT <key>, <figure> FROM pages WHERE <number1> <op> (SELECT percentile_disc(0.7) WITHIN GROUP (ORDER BY <number1>) FROM pages) GROUP BY 1
                | SELECT <key>, <figure> FROM pages WHERE ts > (SELECT max(ts) FROM pages WHERE <test>) - interval '1 hour' GROUP BY 1
                | SELECT m IS NULL, <figure> FROM pages <join> (SELECT <site1> s, max(<number>) m FROM pages WHERE <test> GROUP BY 1) g ON s = <site1> GROUP BY 1
                | SELECT g, count(url), <figure> FROM generate_series(@t, timestamptz '2026-03-08 09:00Z', '30 minutes') g LEFT JOIN pages ON ts >= g AND ts < g + interval '30 minutes' GROUP BY 1
                | SELECT <key>, <figure> FROM (SELECT * FROM pages WHERE <test> UNION ALL SELECT * FROM pages WHERE <test>) t GROUP BY 1"""),
        DISTINCT_COUNTS("SELECT count(DISTINCT <counted>"),
        GROUPING_SETS("""
                SELECT a, b, count(*), count(DISTINCT <site>) FROM (SELECT *, <key> a, <column> b FROM pages) t GROUP BY <sets>
                | SELECT a, b, grouping(a, b), <figure>, <figure> FROM (SELECT *, <key> a, status b FROM pages WHERE <test>) t GROUP BY <sets>"""),
        ARRAYS("""
                SELECT url, tags FROM (SELECT *, rank() OVER (PARTITION BY <key> ORDER BY <number> <order>) r FROM pages) t WHERE r <= 2
                | SELECT url, tags FROM pages WHERE <test> ORDER BY <number> <order> FETCH FIRST 5 ROWS WITH TIES
                | SELECT DISTINCT ON (<column1>) <column1>, tags FROM pages ORDER BY <column1>, <number> <order>, url
                | SELECT tags, <figure>, count(*) FROM pages GROUP BY 1
                | SELECT tag, <figure> FROM pages, unnest(tags) tag WHERE <test> GROUP BY 1"""),
        SET_OPERATIONS("""
                SELECT count(*) FROM (SELECT <compared1> FROM pages WHERE <test> <setop> SELECT <compared1> FROM pages WHERE <test>) t"""),
        ABSENCES("SELECT url FROM pages p WHERE <absent>");

        private final String forms;

        Kind(String forms) {
            this.forms = forms;
        }
    }

    /** @param seed from which its moving constants start */
    record Panel(String text, long seed) {
        /** The query at a refresh. Each moves the numbers by 3/8 and the times by 50 seconds. */
        String at(int refresh) {
            var random = new SplittableRandom(seed);
            return MOVING.matcher(text)
                    .replaceAll(constant -> constant.group(1).equals("n")
                            ? Double.toString(random.nextInt(60, 98) + 1 / 128.0 + refresh * 3 / 8.0)
                            : "timestamptz '%s'"
                                    .formatted(AwkwardPages.CLOCK_CHANGES
                                            .get(random.nextInt(2))
                                            .plusSeconds(1_800L * random.nextInt(-2, 3) - 70 + 50L * refresh)));
        }
    }

    private final RandomGenerator random;
    private final Map<String, String> chosen = new HashMap<>();

    private AwkwardPanels(RandomGenerator random) {
        this.random = random;
    }

    static Panel next(Kind kind, RandomGenerator random) {
        return new Panel(new AwkwardPanels(random).oneOf(kind.forms), random.nextLong());
    }

    private String oneOf(String forms) {
        List<String> all = Splitter.on('|').trimResults().splitToList(forms);
        return RULE.matcher(all.get(random.nextInt(all.size()))).replaceAll(rule -> {
            String form = oneOf(RULES.get(rule.group(1)));
            return rule.group(2).isEmpty() ? form : chosen.computeIfAbsent(rule.group(), _ -> form);
        });
    }
}
