package io.minitable.query.execute;

import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes up questions about the hosts of {@link SitesTest}. Each level has the columns {@code host}, {@code day} and {@code x}. */
record RandomSiteQueries(RandomGenerator random) {
    String query() {
        String key = pick("", "", "day", "day, x > 2", "length(host)", "least(x, 3)");
        String figures =
                Stream.generate(this::figure).limit(1 + random.nextInt(3)).collect(Collectors.joining(", "));
        String from = " FROM (" + rows(random.nextInt(3)) + ") t";
        return key.isEmpty()
                ? "SELECT " + figures + from
                : "SELECT " + figures + ", " + key + from + " GROUP BY " + pick(key, key, key, "ROLLUP (" + key + ")")
                        + pick(
                                "",
                                "",
                                " HAVING count(DISTINCT host) > 200",
                                " ORDER BY 1 DESC, " + key + ", count(*) LIMIT 3");
    }

    private String figure() {
        String filter = pick("", "", " FILTER (WHERE day > 1)");
        return pick(
                        "count(*)%s",
                        "count(DISTINCT host)%s",
                        "count(DISTINCT host)%s",
                        "count(DISTINCT day)%s",
                        "count(DISTINCT (host, day))%s",
                        "sum(x)%s",
                        "avg(x)%s::float8",
                        "max(x)%s",
                        "percentile_disc(0.5) WITHIN GROUP (ORDER BY x)%s",
                        "sum(count(DISTINCT host)%s) OVER ()")
                .formatted(filter);
    }

    private String rows(int depth) {
        if (depth == 0) {
            return "SELECT host, day, " + pick("bytes", "nullif(status, 500)") + " x FROM docs"
                    + pick("", " WHERE day < 2", " WHERE lang = 'en'");
        }
        return pick(
                        "SELECT host, day, count(*) x FROM (%s) a GROUP BY 1, 2",
                        "SELECT host, min(day) AS day, sum(x) x FROM (%s) a GROUP BY 1",
                        "SELECT host, max(day) AS day, count(x) x FROM (%s) a GROUP BY 1 HAVING count(*) > 1",
                        "SELECT DISTINCT host, day, 1 x FROM (%s) a ORDER BY day",
                        "SELECT host, day, rank() OVER (PARTITION BY host ORDER BY x) x FROM (%s) a",
                        "SELECT * FROM (%s) a WHERE host IN (SELECT host FROM (%s) b WHERE day = 1)",
                        "SELECT * FROM (%s) a WHERE NOT EXISTS (SELECT FROM (%s) b WHERE b.host = a.host AND b.day = a.day + 1)",
                        "SELECT host, day, (SELECT count(*) FROM (%2$s) b WHERE b.host = a.host) x FROM (%1$s) a",
                        "SELECT host, a.day, b.x FROM (%s) a " + pick("", "LEFT", "RIGHT", "FULL")
                                + " JOIN (SELECT host, max(x) x FROM (%s) c GROUP BY 1) b USING (host)",
                        "SELECT host, kind AS day, x FROM owners JOIN (%s) a USING (host)",
                        "(%s) " + pick("UNION", "UNION ALL", "EXCEPT") + " (%s)",
                        "WITH c AS (SELECT *, row_number() OVER (PARTITION BY host ORDER BY day, x) r FROM (%s) a) SELECT * FROM (SELECT host, day, x FROM c WHERE r = 1 AND host IN (SELECT host FROM c WHERE r = 2)) d")
                .formatted(rows(depth - 1), rows(random.nextInt(depth)));
    }

    private String pick(String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
