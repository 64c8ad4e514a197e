package io.minitable.query.execute;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.HashBand;
import io.minitable.core.Rate;
import io.minitable.core.TableSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.ToDoubleBiFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A made-up table whose groups have sizes of some shape, and independent samples of it. Its columns are a group {@code g}, a
 * subgroup {@code s}, an amount {@code v}, a common event {@code e} and a rare one {@code r}.
 *
 * @param sizes the number of rows in each group
 */
record GroupedRows(Rate rate, List<Integer> sizes, List<int[]> rows) {
    /** The mean size of a sample. */
    private static final int SAMPLED_ROWS = 4_000;

    private static final TableSchema SCHEMA = TableSchema.of(
            Stream.of("id", "g", "s", "v", "e", "r")
                    .map(name -> Column.of(name, ColumnType.INTEGER))
                    .toList(),
            "id");

    /** How many groups there are, and the relative size of each by its number. */
    enum Shape {
        EVEN_AND_FULL(16, (_, random) -> 1 + random.nextDouble() / 2),
        UNEVEN_AND_FULL(10, (group, _) -> 2.0 + group),
        EVEN_AND_MIDDLING(120, (_, random) -> 1 + random.nextDouble() / 2),
        EVEN_AND_THIN(4_000, (_, _) -> 1),
        ZIPF(3_000, (group, _) -> 1.0 / (group + 1)),
        LOGNORMAL(400, (_, random) -> Math.exp(random.nextGaussian(0, 1.5))),
        RARE_TAIL(300, (group, _) -> group < 8 ? 3_000 : 1),
        STEPS_AND_FULL(18, (group, _) -> 1 + group / 6),
        LOGNORMAL_AND_FULL(12, (_, random) -> Math.exp(random.nextDouble(-0.7, 0.7))),
        GEOMETRIC(80, (group, _) -> Math.pow(0.9, group)),
        TWO_SIZES(500, (group, _) -> group % 25 == 0 ? 40 : 1),
        PARETO(600, (_, random) -> Math.pow(random.nextDouble(0.001, 1), -0.8)),
        FEW_STRAYS(20, (group, _) -> group < 12 ? 1 : 0),
        WEEKS_AND_FULL(21, (group, random) -> (group % 7 < 5 ? 1 : 0.7) * random.nextDouble(0.9, 1.1)),
        GROWING_AND_FULL(14, (group, _) -> Math.pow(1.1, group)),
        EXPONENTIAL(250, (_, random) -> random.nextExponential()),
        STEEP_ZIPF(1_000, (group, _) -> Math.pow(group + 1, -1.6)),
        ONE_GIANT(900, (group, random) -> group == 0 ? 900 : random.nextDouble(2)),
        // No check was tuned to the rest, whose groups nearly tie.
        TIED_BELL(24, (group, _) -> 1 + Math.exp(-Math.pow(group - 12, 2) / 30)),
        TIED_TIERS(21, (group, _) -> group < 3 ? 4 : group < 9 ? 2 : 1),
        TIED_WAVE(24, (group, _) -> 1 + 0.35 * Math.sin(Math.PI * group / 12)),
        TIED_SHALLOW_ZIPF(22, (group, _) -> Math.pow(group + 1, -0.4)),
        TIED_LEVELS(20, (group, _) -> group % 2 == 0 ? 1 : 1.6),
        TIED_UNIFORM(60, (_, random) -> random.nextDouble(0.1, 1));

        private final int groups;

        @SuppressWarnings("ImmutableEnumChecker") // Its lambdas have no state.
        private final ToDoubleBiFunction<Integer, RandomGenerator> weight;

        Shape(int groups, ToDoubleBiFunction<Integer, RandomGenerator> weight) {
            this.groups = groups;
            this.weight = weight;
        }
    }

    static GroupedRows of(Shape shape, RandomGenerator random) {
        Rate rate = Rate.parse(List.of("4%", "5%", "10%").get(random.nextInt(3)));
        double[] weights = IntStream.range(0, shape.groups)
                .mapToDouble(group -> shape.weight.applyAsDouble(group, random))
                .toArray();
        double rowsPerWeight = SAMPLED_ROWS
                / rate.fraction().doubleValue()
                / Arrays.stream(weights).sum();
        List<Integer> sizes = Arrays.stream(weights)
                .mapToObj(weight -> (int) Math.max(1, Math.round(weight * rowsPerWeight)))
                .toList();
        List<int[]> rows = new ArrayList<>();
        for (int group = 0; group < sizes.size(); group++) {
            double level = random.nextDouble(50, 150);
            double failing = random.nextInt(5) == 0 ? 0.7 : 0.1;
            for (int row = 0; row < sizes.get(group); row++) {
                rows.add(new int[] {
                    group,
                    (group + Math.max(0, random.nextInt(-2, 3))) % 3,
                    (int) (level * Math.exp(random.nextGaussian(0, 0.5))),
                    random.nextDouble() < failing ? 1 : 0,
                    random.nextInt(1_000) == 0 ? 1 : 0
                });
            }
        }
        return new GroupedRows(rate, sizes, rows);
    }

    private double expectedInSample(int group) {
        return sizes.get(group) * rate.fraction().doubleValue();
    }

    boolean isWellFilled() {
        return IntStream.range(0, sizes.size()).allMatch(group -> expectedInSample(group) >= 100);
    }

    /** Whether the row's group is more often absent from a sample than not. */
    boolean isRare(int[] row) {
        return expectedInSample(row[0]) < Math.log(2);
    }

    List<int[]> sample(RandomGenerator random) {
        double fraction = rate.fraction().doubleValue();
        return rows.stream().filter(_ -> random.nextDouble() < fraction).toList();
    }

    /** Creates a table of some rows, in no order, under keys that are all in a sample of this rate. */
    static void store(LocalTables tables, String name, List<int[]> some, Rate keysIn, RandomGenerator random) {
        List<int[]> shuffled = new ArrayList<>(some);
        Collections.shuffle(shuffled, random);
        HashBand hashes = keysIn.hashes();
        var keys = IntStream.iterate(0, id -> id + 1)
                .filter(id -> hashes.contains(
                        SCHEMA.keyOf(rowOf(id, shuffled.getFirst())).hash()))
                .iterator();
        tables.create(name, SCHEMA, true, shuffled.stream().map(row -> rowOf(keys.nextInt(), row)));
    }

    private static List<@Nullable Object> rowOf(int id, int[] row) {
        return Arrays.asList(id, row[0], row[1], row[2], row[3], row[4]);
    }
}
