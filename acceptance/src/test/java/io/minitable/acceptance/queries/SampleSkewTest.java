package io.minitable.acceptance.queries;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import io.minitable.workload.crawl.Crawl;
import io.minitable.workload.history.Coverage;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.math3.distribution.BinomialDistribution;
import org.apache.commons.math3.distribution.ChiSquaredDistribution;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

/** Keys with a pattern are sampled as if by the toss of a coin. The hash is fixed, so these tests involve no chance. */
class SampleSkewTest {
    private static final int ROWS = 60_000;
    private static final int ROWS_IN_RANGE = 1_000;
    private static final int MADE_UP_URLS = 200_000;

    /** How often a fair coin would fail one check. */
    private static final double FALSE_ALARM = 0.001;

    private static final TestCluster cluster = TestCluster.shared();

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            ids;          bigint;      n
            microseconds; timestamptz; timestamptz '2026-01-01' + n * interval '1 microsecond'
            seconds;      timestamptz; timestamptz '2026-01-01' + n * interval '1 second'
            hours;        timestamp;   timestamp '2020-01-01' + n * interval '1 hour'
            """)
    void evenlySpacedKeysAreSampledEvenly(String name, String type, String key) throws SQLException {
        String table = "skew_" + name;
        cluster.execute(
                "CREATE TABLE %s (id %s PRIMARY KEY, place int)".formatted(table, type),
                "INSERT INTO %s SELECT %s, n FROM generate_series(0, %d) n".formatted(table, key, ROWS - 1));
        cluster.createSamples(table, "10%");
        assertBinomial(table, "place / " + ROWS_IN_RANGE);
        assertBinomial(table, "place % 60");
    }

    @Test
    void urlsFallIntoTheSamplesThatTheHashSaysAndEvenlyByHostAndByKeyRange() throws SQLException, IOException {
        List<String> urls = urls();
        String rows = IntStream.range(0, urls.size())
                .mapToObj(place -> urls.get(place).replace("\\", "\\\\") + "\t" + place + "\n")
                .collect(Collectors.joining());
        cluster.execute("CREATE TABLE skew_urls (url text PRIMARY KEY, place int)");
        // One sample gets its rows as they are written, and the other by a backfill.
        cluster.createSamples("skew_urls", "0.1%");
        try (Connection connection = cluster.connect()) {
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY skew_urls FROM STDIN", new StringReader(rows));
        }
        cluster.createSamples("skew_urls", "10%");

        for (String percent : List.of("1", "0.1")) {
            assertThat(cluster.query("SELECT url FROM skew_urls TABLESAMPLE BERNOULLI (" + percent + ")"))
                    .map(List::getFirst)
                    .containsExactlyInAnyOrderElementsOf(urls.stream()
                            .filter(Coverage.sample(percent, false))
                            .toList());
        }
        assertBinomial("skew_urls", "split_part(url, '/', 3)");
        assertBinomial("skew_urls", "place / " + ROWS_IN_RANGE);
    }

    /** Those of twenty made-up hosts, unless {@code -Dskew.urls} names a file of sorted URLs, one to a line. */
    private static List<String> urls() throws IOException {
        String file = System.getProperty("skew.urls");
        if (file != null) {
            return Files.readAllLines(Path.of(file));
        }
        Crawl crawl = new Crawl(1, 1_000);
        return IntStream.range(0, MADE_UP_URLS)
                .mapToObj(number -> "https://" + crawl.site(number).url())
                .sorted()
                .toList();
    }

    /** No group's count is far out, and together they vary neither more nor less than chance would have it. */
    private static void assertBinomial(String table, String group) throws SQLException {
        Map<String, Integer> source = countsBy(group, table);
        for (int percent : new int[] {10, 1}) {
            Map<String, Integer> sample = countsBy(group, table + " TABLESAMPLE BERNOULLI (" + percent + ")");
            double tail = FALSE_ALARM / 2 / source.size();
            double chiSquared = 0;
            for (Map.Entry<String, Integer> rows : source.entrySet()) {
                var fair = new BinomialDistribution(null, rows.getValue(), percent / 100.0);
                int sampled = sample.getOrDefault(rows.getKey(), 0);
                assertThat(sampled)
                        .as("%s = %s at %d%%", group, rows.getKey(), percent)
                        .isBetween(
                                fair.inverseCumulativeProbability(tail), fair.inverseCumulativeProbability(1 - tail));
                chiSquared += Math.pow(sampled - fair.getNumericalMean(), 2) / fair.getNumericalVariance();
            }
            assertThat(new ChiSquaredDistribution(source.size()).cumulativeProbability(chiSquared))
                    .as("the spread by %s at %d%%", group, percent)
                    .isBetween(FALSE_ALARM / 2, 1 - FALSE_ALARM / 2);
        }
    }

    private static Map<String, Integer> countsBy(String group, String from) throws SQLException {
        return cluster.query("SELECT " + group + ", count(*) FROM " + from + " GROUP BY 1").stream()
                .collect(Collectors.toMap(List::getFirst, row -> Integer.valueOf(row.getLast())));
    }
}
