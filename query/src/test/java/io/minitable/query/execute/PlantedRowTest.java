package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.TableSchema;
import io.minitable.estimate.Unsettled;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Generates tests of a table in which one row is unlike all the others, and is not sampled. Each answer must be the source's, or be
 * refused. {@code -Dqueries=} runs more of them, and {@code -Dseed=} others.
 */
class PlantedRowTest {
    private static final String RATE = "20%";
    private static final int ROWS = 3_000;
    private static final LocalDateTime START = LocalDateTime.of(2026, 1, 1, 0, 0);

    /** Values that lie between certain ends, or of which nothing is known. Any bar for them is fair. */
    private static final List<String> EXTREMES = List.of(
            "max(ms)",
            "min(balance)",
            "min(ms)",
            "max(status)",
            "max(-balance)",
            "max(ms - 2 * balance)",
            "max(ms % 1000)",
            "max(ms) FILTER (WHERE id % 3 = 0 OR failed)",
            "coalesce(max(ms) FILTER (WHERE failed), 0)",
            "max(CASE WHEN failed THEN 3 ELSE 1 END)",
            "min(abs(ms - 4990))",
            "bool_or(failed)::int",
            "bit_or(status)",
            "length(max(note))",
            "max(length(note))",
            "(max(at)::date - date '2026-01-01')",
            "extract(month FROM max(at))",
            "extract(dow FROM max(at))",
            "extract(day FROM max(at) - min(at))",
            "to_char(max(at), 'YYYYMM')::int",
            "percentile_disc(1) WITHIN GROUP (ORDER BY ms)",
            "percentile_cont(0.99999) WITHIN GROUP (ORDER BY ms)",
            "percentile_disc(0.0001) WITHIN GROUP (ORDER BY ms DESC)",
            "(array_agg(ms ORDER BY ms DESC))[1]",
            "(SELECT ms FROM events ORDER BY ms DESC LIMIT 1)",
            "(SELECT status FROM events ORDER BY at DESC LIMIT 1)",
            "(SELECT max(m) FROM (SELECT max(ms) m FROM events GROUP BY part) p)",
            "(SELECT status FROM events GROUP BY 1 ORDER BY 1 DESC LIMIT 1)",
            "(SELECT DISTINCT first_value(ms) OVER (ORDER BY ms DESC) FROM events)",
            "(EXISTS (SELECT FROM events WHERE ms > 1000))::int");

    /** Estimates that only the planted row moves. A bar close to them is a matter of sampling error, unless they tie with it. */
    private static final List<String> STEADY = List.of(
            "count(*) FILTER (WHERE failed)",
            "(count(*) - count(*) FILTER (WHERE status = 200))",
            "sum(CASE WHEN failed THEN ms ELSE 0 END)",
            "avg(status)",
            "(sum(status) / count(*)::float8)",
            "avg(failed::int)",
            "stddev(status)",
            "(sum(status) - sum(least(status, 200)))");

    /** Only a bar that is far from these is fair. */
    private static final List<String> NOISY = List.of("count(*)", "avg(ms)", "sum(ms)", "count(DISTINCT id)");

    private static final List<String> FUNCTIONS = List.of(
            "(# + 7)",
            "(100 - #)",
            "(# * -2.5)",
            "(# / 100)",
            "abs(# - 300)",
            "round(#::numeric, 1)",
            "floor(# / 7.0)",
            "(#::bigint % 7)",
            "(#::bigint & 6)",
            "sqrt(abs(#::float8))",
            "ln(1 + abs(#::float8))",
            "power(#::float8 - 100, 2)",
            "sin(#::float8)",
            "greatest(#, 250)",
            "least(#, 1000)",
            "sign(# - 250)",
            "width_bucket(#::float8, 0, 1000, 4)",
            "length(#::bigint::text)",
            "coalesce(nullif(#, 0), -1)",
            "CASE WHEN # > 250 THEN 1 ELSE 2 END");

    private static final List<String> OPERATORS =
            List.of("(# + @)", "(# - @)", "(#::float8 * @)", "(#::float8 / (1 + abs(@)))", "greatest(#, @)");

    private static final List<String> TESTS = List.of(
            "# < @", "# <= @", "# > @", "# >= @", "@ > #", "NOT # < @", "# = @", "# <> @", "# BETWEEN -1e30 AND @");

    /** {@code #} is the value, and {@code @} a test of its column {@code v}, or else of the value itself. */
    private static final List<String> QUERIES = List.of(
            "SELECT @ FROM events",
            "SELECT part, CASE WHEN @ THEN 'alert' ELSE 'fine' END FROM events GROUP BY 1",
            "SELECT 'alert' FROM events HAVING @",
            "SELECT part, (@)::int FROM (SELECT part, # v FROM events GROUP BY 1) t",
            "SELECT n FROM generate_series(1, 2) n, (SELECT # v FROM events) t WHERE @",
            "SELECT @ FROM (SELECT (SELECT (#)::float8 FROM events) v) t",
            "SELECT @ FROM (SELECT # v FROM events UNION ALL SELECT # FROM events GROUP BY part) t",
            "SELECT count(*) FILTER (WHERE @) FROM (SELECT # v FROM events GROUP BY part) t");

    @AutoClose
    private static LocalTables tables;

    @BeforeAll
    static void load(@TempDir Path directory) {
        int planted = IntStream.range(0, ROWS)
                .filter(id -> !Rate.parse(RATE).hashes().contains(Key.of(id).hash()))
                .findFirst()
                .orElseThrow();
        var schema = TableSchema.of(
                List.of(
                        Column.of("id", ColumnType.INTEGER),
                        Column.of("part", ColumnType.INTEGER),
                        Column.of("status", ColumnType.INTEGER),
                        Column.of("ms", ColumnType.INTEGER),
                        Column.of("balance", ColumnType.INTEGER),
                        Column.of("at", ColumnType.TIMESTAMP),
                        Column.of("note", ColumnType.TEXT),
                        Column.of("failed", ColumnType.BOOLEAN)),
                "id");
        tables = new LocalTables(directory);
        tables.create(
                "events",
                schema,
                true,
                IntStream.range(0, ROWS)
                        .mapToObj(id -> id == planted
                                ? Arrays.asList(id, id % 2, 503, 5_000, -900, START.plusDays(45), "timed out", true)
                                : Arrays.asList(
                                        id,
                                        id % 2,
                                        200,
                                        100 + id % 97,
                                        id % 53,
                                        START.plusMinutes(7L * id),
                                        "ok",
                                        false)));
    }

    @Test
    void eachAnswerIsTheSourcesOrIsRefused() {
        int queries = Integer.getInteger("queries", 100);
        List<String> wrong = new ArrayList<>();
        int answered = 0;
        for (int i = 0; i < queries; i++) {
            String sql = query(new SplittableRandom(Integer.getInteger("seed", 0) + i));
            Optional<List<String>> answer = unlessRefused(sql, RATE);
            answered += answer.isPresent() ? 1 : 0;
            if (answer.isPresent() && !answer.equals(unlessRefused(sql, null))) {
                wrong.add(sql);
            }
        }
        assertThat(wrong).isEmpty();
        assertThat(answered).as("answered of %d", queries).isGreaterThan(queries * 3 / 10);
    }

    private static String query(RandomGenerator random) {
        List<String> family = any(List.of(EXTREMES, EXTREMES, STEADY, NOISY), random);
        String value = any(family, random);
        if (random.nextInt(3) == 0) {
            value = any(OPERATORS, random).replace("#", value).replace("@", any(EXTREMES, random));
        }
        for (int i = family.equals(NOISY) ? 0 : random.nextInt(3); i > 0; i--) {
            value = any(FUNCTIONS, random).replace("#", value);
        }
        String form = any(QUERIES, random);
        // A value of subqueries alone would make the query a listing of rows.
        value = value.contains("SELECT") ? "(" + value + " + 0 * min(part - part))" : value;
        String bar = BigDecimal.valueOf(any(barsFor(value, family), random)).toPlainString();
        String test = any(TESTS, random).replace("@", "(" + bar + ")").replace("#", form.contains("#") ? "v" : value);
        return form.replace("#", value).replace("@", test);
    }

    /** Far below and above the value, and where that is fair, at what the sample or the source shows, or between the two. */
    private static List<Double> barsFor(String value, List<String> family) {
        List<Double> source = valuesOf(value, null);
        List<Double> sample = valuesOf(value, RATE);
        DoubleSummaryStatistics all = Stream.concat(source.stream(), sample.stream())
                .mapToDouble(Math::abs)
                .summaryStatistics();
        List<Double> bars = new ArrayList<>(List.of(3 * all.getMax() + 10_000, -3 * all.getMax() - 10_000));
        if (!family.equals(NOISY) && !sample.isEmpty()) {
            bars.addAll(List.of(sample.getFirst(), sample.getLast()));
        }
        if (family.equals(EXTREMES) && !sample.isEmpty()) {
            bars.addAll(List.of(source.getFirst(), (source.getFirst() + sample.getFirst()) / 2));
        }
        return bars;
    }

    /** For the table, and then for each part. There are none if the sample cannot even show them. */
    private static List<Double> valuesOf(String value, @Nullable String rate) {
        try {
            return tables
                    .run(
                            "SELECT (%s)::float8 FROM events GROUP BY ROLLUP (part) ORDER BY part NULLS FIRST"
                                    .formatted(value),
                            rate,
                            1)
                    .stream()
                    .map(row -> (Double) requireNonNull(row.getFirst()))
                    .toList();
        } catch (Unsettled _) {
            return List.of();
        }
    }

    private static Optional<List<String>> unlessRefused(String sql, @Nullable String rate) {
        try {
            return Optional.of(tables.run(sql, rate, 1).stream()
                    .map(String::valueOf)
                    .sorted()
                    .toList());
        } catch (Unsettled _) {
            return Optional.empty();
        } catch (MinitableException failure) {
            throw new AssertionError(sql, failure);
        }
    }

    private static <T> T any(List<T> choices, RandomGenerator random) {
        return choices.get(random.nextInt(choices.size()));
    }
}
