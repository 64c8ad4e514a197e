package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Stats;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.testing.KnownBug;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.function.ToDoubleFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs generated queries on many independent samples of tables of several shapes. What each would answer if nothing were
 * refused is computed apart, by scaling its text, and compared with the source. That tells which queries are biased.
 *
 * <p>{@code -Dbias.seed}, {@code -Dbias.queries}, {@code -Dbias.samples} and {@code -Dbias.shapes} choose another run.
 */
class BiasTest {
    private static final long SEED = Long.getLong("bias.seed", 1);
    private static final int QUERIES = Integer.getInteger("bias.queries", 16);
    private static final int SAMPLES = Integer.getInteger("bias.samples", 12);
    private static final String SHAPES = System.getProperty("bias.shapes", "(?!TIED).*");

    private static final double FAR_OFF = 0.3;

    private enum Verdict {
        BIASED,
        /** The sample has no row of a rare group, and the query would be fair if the source had none either. */
        BIASED_BY_UNSAMPLED_GROUPS,
        SAFE_ON_WELL_FILLED_GROUPS,
        SAFE_ON_OTHERS,
        BETWEEN
    }

    private record Run(
            Verdict verdict, boolean isAnswered, boolean isFarOff, boolean isOffTwofold, String description) {}

    /** The mean error of a query's answers and their standard deviation, added up over its rows, as shares of the truth. */
    private record Errors(double bias, double deviation) {
        static Errors of(List<Map<Long, Double>> answers, Map<Long, Double> truth) {
            Set<Long> keys = new HashSet<>(truth.keySet());
            answers.forEach(answer -> keys.addAll(answer.keySet()));
            double bias = 0;
            double deviation = 0;
            for (long key : keys) {
                var values = Stats.of(answers.stream().mapToDouble(answer -> answer.getOrDefault(key, 0.0)));
                bias += Math.abs(values.mean() - truth.getOrDefault(key, 0.0));
                deviation += values.sampleStandardDeviation();
            }
            double size = 1e-9 + truth.values().stream().mapToDouble(Math::abs).sum();
            return new Errors(bias / size, deviation / size);
        }

        boolean isBiased() {
            return bias > 0.1 && bias > deviation;
        }

        boolean isSafe() {
            return (bias < 0.03 || bias < deviation / 2) && deviation < 0.25;
        }
    }

    @Test
    void biasedQueriesAreRefusedAndSafeOnesAreAnswered(@TempDir Path directory) throws Exception {
        List<Run> runs = new ArrayList<>();
        try (var threads = Executors.newFixedThreadPool(4)) {
            var shapes = Stream.of(GroupedRows.Shape.values())
                    .filter(shape -> shape.name().matches(SHAPES))
                    .map(shape -> threads.submit(() ->
                            runsOn(shape, directory.resolve(shape.name()), SEED, queries -> queries.limit(QUERIES))))
                    .toList();
            for (var shape : shapes) {
                runs.addAll(shape.get());
            }
        }
        Map<Verdict, Double> answered = new EnumMap<>(Verdict.class);
        runs.stream()
                .collect(Collectors.groupingBy(Run::verdict, TreeMap::new, Collectors.toList()))
                .forEach((verdict, some) -> {
                    long count = some.stream().filter(Run::isAnswered).count();
                    answered.put(verdict, (double) count / some.size());
                    System.out.printf(
                            "%s: %d of %d answered (%.1f%%), %d far off, %d twofold%n",
                            verdict,
                            count,
                            some.size(),
                            100.0 * count / some.size(),
                            some.stream().filter(Run::isFarOff).count(),
                            some.stream().filter(Run::isOffTwofold).count());
                });
        String mistakes = runs.stream()
                .filter(run -> run.isOffTwofold
                        || run.verdict == (run.isAnswered ? Verdict.BIASED : Verdict.SAFE_ON_WELL_FILLED_GROUPS))
                .collect(Collectors.groupingBy(
                        run -> run.verdict + (run.isOffTwofold ? ", off twofold, " : " ") + run.description,
                        TreeMap::new,
                        Collectors.counting()))
                .entrySet()
                .stream()
                .map(mistake -> mistake.getValue() + " times " + mistake.getKey() + "\n")
                .collect(Collectors.joining());
        System.out.print(mistakes);
        assertThat(answered.get(Verdict.BIASED)).isLessThan(0.04);
        assertThat(answered.get(Verdict.SAFE_ON_WELL_FILLED_GROUPS)).isGreaterThan(0.95);
    }

    @Test
    void aBiasedMedianOfTiedGroupsThatPassesIsNotFarOff(@TempDir Path directory) {
        List<Run> runs = mediansOfTiedGroups(directory);
        assertThat(runs).anyMatch(run -> run.verdict == Verdict.BIASED).noneMatch(Run::isFarOff);
    }

    @Test
    @KnownBug(
            value = "at a fixed rate, the checks miss some bias among groups that tie",
            failsWith = "biased medians that were answered")
    void aBiasedMedianOfTiedGroupsIsRefused(@TempDir Path directory) {
        assertThat(mediansOfTiedGroups(directory))
                .as("biased medians that were answered")
                .noneMatch(run -> run.verdict == Verdict.BIASED && run.isAnswered);
    }

    private static List<Run> mediansOfTiedGroups(Path directory) {
        return runsOn(
                GroupedRows.Shape.TIED_TIERS,
                directory,
                53,
                queries -> queries.limit(40).filter(query -> query.contains("percentile_cont")));
    }

    @Test
    void anAggregateOfTheGroupsUnderABarIsNotOffTwofold(@TempDir Path directory) {
        List<Run> runs = runsOn(
                GroupedRows.Shape.TIED_SHALLOW_ZIPF,
                directory,
                53,
                queries ->
                        queries.limit(40).filter(query -> query.matches(".* n < \\d.*") && !query.contains("LIMIT")));
        assertThat(runs).isNotEmpty().noneMatch(Run::isOffTwofold);
    }

    private static List<Run> runsOn(
            GroupedRows.Shape shape, Path directory, long seed, UnaryOperator<Stream<String>> choice) {
        var random = new SplittableRandom(
                seed * 100 + List.of(GroupedRows.Shape.values()).indexOf(shape));
        GroupedRows table = GroupedRows.of(shape, random);
        List<List<int[]>> samples =
                Stream.generate(() -> table.sample(random)).limit(SAMPLES).toList();
        try (var tables = new LocalTables(directory)) {
            GroupedRows.store(tables, "source", table.rows(), Rate.WHOLE, random);
            GroupedRows.store(
                    tables,
                    "common",
                    table.rows().stream()
                            .filter(row -> !table.isRare(row) || row[0] == 0)
                            .toList(),
                    Rate.WHOLE,
                    random);
            IntStream.range(0, SAMPLES)
                    .forEach(i -> GroupedRows.store(tables, "sample" + i, samples.get(i), table.rate(), random));
            List<Boolean> lacksRareGroups = samples.stream()
                    .map(sample -> sample.stream().noneMatch(table::isRare))
                    .toList();
            return choice.apply(Stream.generate(new NestedQueries(table, random)::next))
                    .flatMap(query -> runsOf(query, shape, table, tables, lacksRareGroups))
                    .toList();
        }
    }

    private static Stream<Run> runsOf(
            String query,
            GroupedRows.Shape shape,
            GroupedRows table,
            LocalTables tables,
            List<Boolean> lacksRareGroups) {
        String scaled = query.replace(
                "#", " * " + Math.round(1 / table.rate().fraction().doubleValue()));
        String plain = query.replace("#", "");
        List<Map<Long, Double>> unchecked = IntStream.range(0, SAMPLES)
                .mapToObj(i -> numbers(tables.unsplit(scaled.replace("@", "sample" + i))))
                .toList();
        Map<Long, Double> truth = numbers(tables.unsplit(plain.replace("@", "source")));
        Errors errors = Errors.of(unchecked, truth);
        boolean isFairWithoutRareGroups = errors.isBiased()
                && lacksRareGroups.contains(true)
                && !Errors.of(unchecked, numbers(tables.unsplit(plain.replace("@", "common"))))
                        .isBiased();
        String description = "%s at %s, bias %.2f, deviation %.2f: %s"
                .formatted(shape, table.rate(), errors.bias, errors.deviation, plain);
        return IntStream.range(0, SAMPLES).mapToObj(i -> {
            Verdict verdict = Verdict.BETWEEN;
            if (errors.isBiased()) {
                verdict = isFairWithoutRareGroups && lacksRareGroups.get(i)
                        ? Verdict.BIASED_BY_UNSAMPLED_GROUPS
                        : Verdict.BIASED;
            } else if (errors.isSafe()) {
                verdict = table.isWellFilled() && !NestedQueries.groupsEvents(query)
                        ? Verdict.SAFE_ON_WELL_FILLED_GROUPS
                        : Verdict.SAFE_ON_OTHERS;
            }
            Optional<Map<Long, Double>> answer = answer(tables, plain.replace("@", "sample" + i), table.rate());
            answer.ifPresent(numbers -> assertThat(Errors.of(List.of(numbers, numbers), unchecked.get(i)).bias)
                    .as("%s", description)
                    .isLessThan(1e-6));
            boolean isFarOff = answer.filter(numbers -> Errors.of(List.of(numbers, numbers), truth).bias > FAR_OFF)
                    .isPresent();
            return new Run(
                    verdict,
                    answer.isPresent(),
                    isFarOff,
                    answer.filter(numbers -> isOffTwofold(numbers, truth)).isPresent(),
                    description);
        });
    }

    /** Whether the sum of the answer's figures is under half of the truth's, or over twice that. */
    private static boolean isOffTwofold(Map<Long, Double> answer, Map<Long, Double> truth) {
        ToDoubleFunction<Map<Long, Double>> size =
                numbers -> numbers.values().stream().mapToDouble(Math::abs).sum();
        return size.applyAsDouble(answer) > 2 * size.applyAsDouble(truth)
                || size.applyAsDouble(truth) > 2 * size.applyAsDouble(answer);
    }

    private static Optional<Map<Long, Double>> answer(LocalTables tables, String sql, Rate rate) {
        try {
            return Optional.of(numbers(tables.run(sql, rate.toString(), 1)));
        } catch (MinitableException refusal) {
            assertThat(refusal.hint()).as("%s: %s", refusal, sql).contains("minitable.sample");
            return Optional.empty();
        }
    }

    private static Map<Long, Double> numbers(List<List<@Nullable Object>> rows) {
        return rows.stream()
                .collect(Collectors.toMap(
                        row -> ((Number) requireNonNull(row.getFirst())).longValue(),
                        row -> row.getLast() instanceof Number value ? value.doubleValue() : 0.0));
    }
}
