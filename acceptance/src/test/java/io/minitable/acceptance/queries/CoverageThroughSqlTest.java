package io.minitable.acceptance.queries;

import static java.lang.Math.exp;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/**
 * Compares estimates and their bounds with the source's answers, and prints the rows of the table in docs/accuracy.md.
 * Each group of rows is one trial.
 */
class CoverageThroughSqlTest {
    private static final int GROUPS = Integer.getInteger("coverage.groups", 500);
    private static final int GROUP_ROWS = Integer.getInteger("coverage.rows", 600);
    private static final List<String> RATES =
            List.of(System.getProperty("coverage.rates", "4%,50%").split(",", -1));
    private static final long SEED = Long.getLong("coverage.seed", 1);
    private static final TestCluster cluster = TestCluster.shared();

    /**
     * A distinct count's interval must span the tables that a sample cannot tell apart, and these lie inside it. A ratio or a
     * difference of a few rows adds up what its two sides allow for skewness.
     */
    private static final Pattern MAY_HOLD_ALWAYS = Pattern.compile("DISTINCT|\\) [/-] [a-z]");

    /** A side that is open is infinite. */
    private record Trial(double truth, double estimate, double low, double high) {}

    @BeforeAll
    static void load() throws SQLException, IOException {
        cluster.execute("""
                CREATE TABLE trials (trial int, id bigint, score float8, bytes bigint, links int, gain float8, host int,
                    visitor int, paid float8, reach float8, jackpot float8, PRIMARY KEY (trial, id))""");
        var random = new SplittableRandom(SEED);
        var rare = new SplittableRandom(-SEED);
        try (Connection connection = cluster.connect()) {
            for (int first = 0; first < GROUPS; first += 20) {
                String rows = IntStream.range(first * GROUP_ROWS, Math.min(first + 20, GROUPS) * GROUP_ROWS)
                        .mapToObj(row -> row(row / GROUP_ROWS, random, rare))
                        .collect(joining());
                connection
                        .unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyIn("COPY trials FROM STDIN CSV", new StringReader(rows));
            }
        }
        cluster.createSamples("trials", RATES.getLast());
    }

    private static String row(int trial, RandomGenerator random, RandomGenerator rare) {
        double score = Math.sqrt(random.nextDouble());
        long bytes = (long) exp(random.nextGaussian(9, 1.7));
        int links = (int) Math.min(1e9, 3 * Math.expm1(random.nextExponential() / 1.45));
        double gain = 2 + random.nextGaussian() * exp(random.nextGaussian(0, 0.7));
        int host = (int) Math.pow(GROUP_ROWS, random.nextDouble());
        int visitor = random.nextInt(GROUP_ROWS / 5);
        double paid = random.nextExponential() * (random.nextInt(500) == 0 ? 100 : 1);
        double reach = exp(random.nextExponential() / 1.1);
        double jackpot = rare.nextDouble() * (rare.nextInt(5_000) == 0 ? 2_000 : 1);
        return List.of(trial, random.nextLong(), score, bytes, links, gain, host, visitor, paid, reach, jackpot)
                .stream()
                .map(String::valueOf)
                .collect(joining(",", "", "\n"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "count(*)",
                "count(*) FILTER (WHERE score < 0.3)",
                "sum(score)",
                "sum(gain)",
                "sum(bytes)",
                "sum(links)",
                "sum(paid)",
                "sum(reach)",
                "sum(jackpot)",
                "sum(paid * score)",
                "avg(score)",
                "avg(gain)",
                "avg(bytes)",
                "avg(links)",
                "avg(paid)",
                "avg(reach)",
                "avg(jackpot)",
                "sum(bytes) / 1e9",
                "100.0 * count(*) FILTER (WHERE score < 0.7) / count(*)",
                "1.0 * count(*) FILTER (WHERE score > 0.2) / count(*)",
                "sum(score) / count(*)",
                "sum(jackpot) / nullif(sum(score), 0)",
                "1.0 * sum(bytes) / nullif(sum(links), 0)",
                "sum(bytes) FILTER (WHERE score < 0.7) / sum(bytes)",
                "sum(gain) - 2 * sum(score)",
                "avg(gain) FILTER (WHERE score < 0.7) - avg(gain) + 1",
                "count(*) / sum(count(*)) OVER (PARTITION BY trial / 2)",
                "percentile_cont(0.5) WITHIN GROUP (ORDER BY bytes)",
                "percentile_cont(0.95) WITHIN GROUP (ORDER BY bytes)",
                "count(DISTINCT host)",
                "count(DISTINCT visitor)"
            })
    void boundsHoldTheSourcesAnswer(String aggregate) throws SQLException {
        String sql = "SELECT trial, %1$s, minitable_low(%1$s), minitable_high(%1$s) FROM trials GROUP BY 1 ORDER BY 1"
                .formatted(aggregate);
        List<List<Trial>> cells = new ArrayList<>();
        try (Analyst analyst = new Analyst(cluster, 0, "SET minitable.max_staleness = '1h'")) {
            List<List<String>> truths = analyst.run(sql);
            for (String rate : RATES) {
                analyst.run("SET minitable.sample = '" + rate + "'");
                cells.add(
                        analyst.run(sql).stream().map(row -> trial(row, truths)).toList());
            }
        }
        System.out.println(cells.stream()
                .map(CoverageThroughSqlTest::describe)
                .collect(joining(" | ", "| `" + aggregate + "` | ", " |")));
        for (int i = 0; i < cells.size(); i++) {
            // The mean of the fewest links is mostly open above, and its low bound trusts no large row.
            boolean mayHoldAlways =
                    MAY_HOLD_ALWAYS.matcher(aggregate).find() || (i == 0 && aggregate.equals("avg(links)"));
            assertThat(coverage(cells.get(i)))
                    .as(RATES.get(i))
                    .isBetween(0.93 - chance(0.93), mayHoldAlways ? 1 : 0.99 + chance(0.99));
        }
    }

    /** Two standard errors of a share of so many trials. */
    private static double chance(double share) {
        return 2 * Math.sqrt(share * (1 - share) / GROUPS);
    }

    @Test
    void everyGatewayGivesTheSameBoundsAtOneWatermarkAndSaysWhatTheyRestOn() throws SQLException {
        String sql = "SELECT trial, minitable_high(sum(paid))::real FROM trials WHERE trial < 20 GROUP BY 1 ORDER BY 1";
        try (Analyst first = onSmallestSample(0);
                Analyst second = onSmallestSample(1)) {
            assertThat(first.run(sql)).isEqualTo(second.run(sql)).isEqualTo(first.run(sql));
            assertThat(first.notices()).anyMatch(notice -> notice.contains("share of the outliers"));
            assertThat(first.run("EXPLAIN " + sql))
                    .contains(List.of("Survey of outliers in sample " + RATES.getLast() + " of trials"));
        }
    }

    @Test
    void anExpressionThatFailsOnOtherRowsIsBoundedOnTheSideOfZeroAlone() throws SQLException {
        try (Analyst analyst = onSmallestSample(0)) {
            assertThat(
                            analyst.run(
                                    "SELECT minitable_low(sum(100 / visitor)), minitable_high(sum(100 / visitor)) FROM trials WHERE visitor + trial > trial"))
                    .singleElement()
                    .matches(row -> Double.parseDouble(row.getFirst()) > 0 && row.getLast() == null);
            assertThat(analyst.notices()).anyMatch(notice -> notice.contains("may have outliers"));
        }
    }

    private static Analyst onSmallestSample(int gateway) throws SQLException {
        var analyst = new Analyst(cluster, gateway, "SET minitable.max_staleness = '1h'");
        analyst.run("SET minitable.sample = '" + RATES.getFirst() + "'");
        return analyst;
    }

    private static Trial trial(List<String> row, List<List<String>> truths) {
        return new Trial(
                Double.parseDouble(truths.get(Integer.parseInt(row.getFirst())).get(1)),
                row.get(1) == null ? Double.NaN : Double.parseDouble(row.get(1)),
                row.get(2) == null ? Double.NEGATIVE_INFINITY : Double.parseDouble(row.get(2)),
                row.get(3) == null ? Double.POSITIVE_INFINITY : Double.parseDouble(row.get(3)));
    }

    private static double coverage(List<Trial> trials) {
        return share(trials, trial -> trial.low <= trial.truth && trial.truth <= trial.high);
    }

    private static double share(List<Trial> trials, Predicate<Trial> test) {
        return (double) trials.stream().filter(test).count() / trials.size();
    }

    private static String describe(List<Trial> trials) {
        double[] errors = trials.stream()
                .mapToDouble(trial -> Math.abs(trial.estimate / trial.truth - 1))
                .sorted()
                .toArray();
        double open = share(trials, trial -> Double.isInfinite(trial.high - trial.low));
        return String.format(Locale.ROOT, "±%.1f%%, %.1f%%", 100 * errors[errors.length / 2], 100 * coverage(trials))
                + (open < 0.005 ? "" : String.format(Locale.ROOT, " (%.0f%% open)", 100 * open));
    }
}
