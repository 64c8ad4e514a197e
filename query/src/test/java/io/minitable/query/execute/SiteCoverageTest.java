package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.Rate;
import io.minitable.core.Sampling;
import io.minitable.core.TableSchema;
import io.minitable.estimate.Unsettled;
import io.minitable.sql.sampling.SamplingHash;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * How often the intervals of a sample by site hold the truth, through SQL. Each trial is a crawl of its own, and one group of each query. The
 * truths are computed as the crawls are made, so only the rows that some sample has are stored.
 */
class SiteCoverageTest {
    private static final int TRIALS = Integer.getInteger("sites.trials", 200);
    private static final int BARE_TRIALS = TRIALS / 10;
    private static final int HOSTS = Integer.getInteger("sites.hosts", 1_000);
    private static final int SEED = Integer.getInteger("sites.seed", 1);
    private static final Rate RATE = Rate.parse(System.getProperty("sites.rate", "5%"));
    private static final String PER_HOST = "(SELECT trial, count(*) n, avg(bytes) b FROM docs GROUP BY trial, host) t";
    private static final String OF_FAILING = "docs WHERE host IN (SELECT host FROM docs WHERE failed)";

    /** How many pages a host has. */
    enum Sizes {
        EVEN,
        LOGNORMAL,
        PARETO,
        /** Twenty-five hosts have a third of the pages, and the sample of rows has two or three of each. */
        MIDDLING,
        /** Fifteen hosts have a third of the pages, and the sample of rows has only a few of each. */
        LARGE,
        /** Three hosts have half of the pages, and nothing in the others hints at them. */
        GIANTS;

        int of(int host, SplittableRandom random) {
            return switch (this) {
                case EVEN -> 1 + random.nextInt(5);
                case LOGNORMAL -> 1 + (int) Math.exp(random.nextGaussian(0, 1.5));
                case PARETO -> (int) Math.min(20 * HOSTS, Math.pow(1 - random.nextDouble(), -1 / 1.1));
                case LARGE -> host < 15 ? HOSTS / 10 : 1 + random.nextInt(5);
                case MIDDLING -> host < 25 ? HOSTS / 20 : 1 + random.nextInt(5);
                case GIANTS -> host < 3 ? HOSTS : 1 + random.nextInt(5);
            };
        }
    }

    private record Host(int pages, double bytes, boolean hasFailed) {}

    private record Question(String figure, String from, ToDoubleFunction<List<Host>> truth) {}

    private static final List<Question> QUESTIONS = List.of(
            new Question("count(DISTINCT host)", "docs", List::size),
            new Question(
                    "1.0 * count(DISTINCT host) FILTER (WHERE failed) / count(DISTINCT host)",
                    "docs",
                    hosts -> sum(hosts, Host::hasFailed, _ -> 1) / HOSTS),
            new Question("avg(n)", PER_HOST, hosts -> sum(hosts, _ -> true, Host::pages) / HOSTS),
            new Question("avg(b)", PER_HOST, hosts -> sum(hosts, _ -> true, host -> host.bytes / host.pages) / HOSTS),
            new Question(
                    "percentile_disc(0.9) WITHIN GROUP (ORDER BY n)",
                    PER_HOST,
                    hosts -> hosts.stream().mapToInt(Host::pages).sorted().toArray()[HOSTS * 9 / 10 - 1]),
            new Question("sum(n)", PER_HOST + " WHERE n > 1", hosts -> sum(hosts, host -> host.pages > 1, Host::pages)),
            new Question(
                    "avg(n)",
                    PER_HOST + " WHERE n > 1",
                    hosts -> sum(hosts, host -> host.pages > 1, Host::pages)
                            / sum(hosts, host -> host.pages > 1, _ -> 1)),
            new Question("count(*)", OF_FAILING, hosts -> sum(hosts, Host::hasFailed, Host::pages)),
            new Question(
                    "avg(bytes)",
                    OF_FAILING,
                    hosts -> sum(hosts, Host::hasFailed, Host::bytes) / sum(hosts, Host::hasFailed, Host::pages)));

    private static double sum(List<Host> hosts, Predicate<Host> filter, ToDoubleFunction<Host> value) {
        return hosts.stream().filter(filter).mapToDouble(value).sum();
    }

    static Stream<String> sizes() {
        return Stream.of(
                System.getProperty("sites.sizes", "PARETO,MIDDLING,GIANTS").split(",", -1));
    }

    @ParameterizedTest
    @MethodSource("sizes")
    void intervalsHoldTheTruth(Sizes sizes, @TempDir Path directory) {
        try (var tables = new LocalTables(directory)) {
            List<List<Host>> crawls = load(sizes, TRIALS, tables);
            var softly = new SoftAssertions();
            int allHeld = 0;
            for (Question question : QUESTIONS) {
                int held = 0;
                int open = 0;
                List<Double> errors = new ArrayList<>();
                List<Double> halves = new ArrayList<>();
                for (var row : tables.choosing(
                        "SELECT trial, %1$s, minitable_low(%1$s), minitable_high(%1$s) FROM %2$s GROUP BY 1"
                                .formatted(question.figure, question.from),
                        RATE.toString())) {
                    double truth = question.truth.applyAsDouble(crawls.get((Integer) requireNonNull(row.getFirst())));
                    double low = row.get(2) instanceof Number bound ? bound.doubleValue() : Double.NEGATIVE_INFINITY;
                    double high = row.get(3) instanceof Number bound ? bound.doubleValue() : Double.POSITIVE_INFINITY;
                    held += low <= truth && truth <= high ? 1 : 0;
                    open += Double.isInfinite(high - low) ? 1 : 0;
                    errors.add(Math.abs(((Number) requireNonNull(row.get(1))).doubleValue() / truth - 1));
                    halves.add((high - low) / 2 / truth);
                }
                allHeld += held;
                String line = "COVERAGE %s | %s FROM %s | error %.1f%% | half width %.0f%% | held %.1f%% | open %.0f%%"
                        .formatted(
                                sizes,
                                question.figure,
                                question.from.replace(PER_HOST, "hosts"),
                                100 * median(errors),
                                100 * median(halves),
                                100.0 * held / TRIALS,
                                100.0 * open / TRIALS);
                System.out.println(line);
                softly.assertThat(tables.samplesRead()).as(line).contains("host");
                // One question's trials know its coverage only to within three standard errors.
                softly.assertThat((double) held / TRIALS)
                        .as(line)
                        .isGreaterThanOrEqualTo(Math.min(0.93, 0.95 - 3 * Math.sqrt(0.95 * 0.05 / TRIALS)));
                softly.assertThat(open).as(line).isLessThan(TRIALS * 9 / 10);
            }
            softly.assertThat((double) allHeld / TRIALS / QUESTIONS.size()).isGreaterThanOrEqualTo(0.93);
            softly.assertAll();
        }
    }

    @ParameterizedTest
    @EnumSource
    void aBareTotalIsRefusedOrSeldomFarOff(Sizes sizes, @TempDir Path directory) {
        assertThat(bareTotalsFarOff(sizes, directory)).isLessThanOrEqualTo(BARE_TRIALS / 4);
    }

    @Test
    void aBareTotalThatIsShownIsNeverFarOff(@TempDir Path directory) {
        assertThat(bareTotalsFarOff(Sizes.PARETO, directory))
                .as("totals that are far off")
                .isZero();
    }

    private static long bareTotalsFarOff(Sizes sizes, Path directory) {
        try (var tables = new LocalTables(directory)) {
            List<List<Host>> crawls = load(sizes, BARE_TRIALS, tables);
            List<Double> errors = new ArrayList<>();
            for (int trial = 0; trial < BARE_TRIALS; trial++) {
                String sql =
                        "SELECT sum(n) FROM (SELECT count(*) n FROM docs WHERE trial = %d GROUP BY host) t WHERE n > 1"
                                .formatted(trial);
                try {
                    var total = (Number) requireNonNull(
                            tables.choosing(sql, RATE.toString()).getFirst().getFirst());
                    errors.add(Math.abs(
                            total.doubleValue() / sum(crawls.get(trial), host -> host.pages > 1, Host::pages) - 1));
                } catch (Unsettled refusal) {
                    assertThat(sizes).as("%s", refusal).isNotEqualTo(Sizes.EVEN);
                }
            }
            long farOff = errors.stream().filter(error -> error > 0.5).count();
            System.out.printf(
                    "BARE %s | %d of %d answered | %d over 50%% off%n", sizes, errors.size(), BARE_TRIALS, farOff);
            return farOff;
        }
    }

    private static double median(List<Double> values) {
        return values.stream().sorted().toList().get(values.size() / 2);
    }

    /** Large hosts have larger pages, so that missing them spoils an average too. */
    private static List<List<Host>> load(Sizes sizes, int trials, LocalTables tables) {
        TableSchema schema = TableSchema.of(
                List.of(
                        Column.of("host", ColumnType.BIGINT),
                        Column.of("page", ColumnType.INTEGER),
                        Column.of("trial", ColumnType.INTEGER),
                        Column.of("bytes", ColumnType.INTEGER),
                        Column.of("failed", ColumnType.BOOLEAN)),
                "host",
                "page");
        SamplingHash byHost = SamplingHash.by(Sampling.of(schema, List.of("host")));
        HashBand sampled = RATE.hashes();
        var random = new SplittableRandom(SEED + sizes.name().hashCode());
        List<List<Host>> crawls = new ArrayList<>();
        List<List<@Nullable Object>> rows = new ArrayList<>();
        for (int trial = 0; trial < trials; trial++) {
            crawls.add(new ArrayList<>());
            for (int host = 0; host < HOSTS; host++) {
                long id = random.nextLong();
                int pages = sizes.of(host, random);
                int typical = (500 + random.nextInt(1_000)) * (pages > 100 ? 3 : 1);
                double total = 0;
                boolean hasFailed = false;
                for (int page = 0; page < pages; page++) {
                    int bytes = 1 + random.nextInt(2 * typical);
                    boolean failed = random.nextInt(4) == 0;
                    total += bytes;
                    hasFailed |= failed;
                    List<@Nullable Object> row = Arrays.asList(id, page, trial, bytes, failed);
                    Key key = schema.keyOf(row);
                    if (sampled.contains(key.hash()) || sampled.contains(byHost.of(key))) {
                        rows.add(row);
                    }
                }
                crawls.getLast().add(new Host(pages, total, hasFailed));
            }
        }
        tables.create("docs", schema, true, rows.stream());
        tables.sampleBy("docs", "", "host");
        tables.surveyAt(RATE.toString());
        return crawls;
    }
}
