package io.minitable.planner;

import static java.util.Objects.requireNonNull;

import io.minitable.estimate.Probe;
import io.minitable.estimate.Variant;
import io.minitable.sql.fragment.Broadcast;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.types.batch.BatchSeries;
import io.minitable.types.batch.CellCursor;
import io.minitable.types.batch.EncodedRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Cuts a read whose sides have other rows in each {@link Variant} into a read for each set of variants that agree. A shard matches a row
 * with one of a side's many times faster than with several, a half scans only its half, and most halves are never asked for. Within one
 * such read no key tells variants apart, so its distinct counts and percentiles are those of its variants.
 */
public final class Layers {
    private final Read.Partial read;
    private final Function<String, Broadcast> rowsOf;
    private final Map<String, Varying> varying = new HashMap<>();

    /** Some of a read's rows. No variant before the first has any of them. */
    public record Layer(Variant first, Supplier<Read.Partial> read) {}

    /** The rows that a side has in any variant, with the bits of those that lack each. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Varying(Side.OnShards use, EncodedRows rows, int[] excluded) {
        static Varying of(Side.OnShards use, Broadcast all) {
            var rows = new EncodedRows(all.batches());
            return new Varying(
                    use,
                    rows,
                    IntStream.range(0, rows.count())
                            .map(row -> {
                                CellCursor last = rows.cell(row, rows.types().size() - 1);
                                return last.hasValue() ? (int) last.readLong() : 0;
                            })
                            .toArray());
        }

        /** Without the last column. */
        Broadcast in(Variant variant) {
            int columns = rows.types().size() - 1;
            var own = new BatchSeries(rows.types().subList(0, columns), Broadcast.BATCH_BYTES);
            for (int row = 0; row < excluded.length; row++) {
                if ((excluded[row] & variant.bit()) == 0) {
                    rows.copy(row, columns, own.nextRow());
                }
            }
            return Broadcast.of(own.finish());
        }

        boolean isSameIn(Variant one, Variant other) {
            return Arrays.stream(excluded).allMatch(bits -> ((bits & one.bit()) == 0) == ((bits & other.bit()) == 0));
        }
    }

    private Layers(Read.Partial read, List<Side> sides, Function<String, Broadcast> rowsOf) {
        this.read = read;
        this.rowsOf = rowsOf;
        for (Side side : sides) {
            if (!side.variants().isEmpty()
                    && read.fragment().joins().stream()
                            .anyMatch(join -> join.side().name().equals(side.name()))) {
                varying.put(side.name(), Varying.of(requireNonNull(side.onShards()), rowsOf.apply(side.name())));
            }
        }
    }

    /** The layers of a read whose sides are still unbound, in the order of the variants. It has one if it is better left whole. */
    public static List<Layer> of(Read.Partial read, List<Side> sides, Function<String, Broadcast> rowsOf) {
        return new Layers(read, sides, rowsOf).layers();
    }

    private List<Layer> layers() {
        boolean isSummarized = read.gathering() instanceof Gathering.Summarized;
        if (varying.isEmpty()
                || (!isSummarized
                        && varying.values().stream().allMatch(side -> side.rows.areUniqueIn(side.use.keyCount())))) {
            return List.of(new Layer(Variant.WHOLE, () -> read.with(BindSides.apply(read.fragment(), rowsOf))));
        }
        Map<Variant, List<Variant>> byFirst = new EnumMap<>(Variant.class);
        varying.values().stream()
                .flatMap(side -> side.use.variants().stream())
                .distinct()
                .sorted()
                .forEach(variant -> {
                    Variant first = byFirst.keySet().stream()
                            .filter(earlier ->
                                    varying.values().stream().allMatch(side -> side.isSameIn(earlier, variant)))
                            .findFirst()
                            .orElse(variant);
                    byFirst.computeIfAbsent(first, _ -> new ArrayList<>()).add(variant);
                });
        return byFirst.values().stream()
                .map(variants -> new Layer(variants.getFirst(), () -> read.with(inParts(boundFor(variants), variants))))
                .toList();
    }

    /** The column that says which variants lack a row becomes a constant, which rows without a match have too. */
    private Fragment boundFor(List<Variant> variants) {
        Scalar others =
                Scalars.integer(~variants.stream().mapToInt(Variant::bit).sum());
        Map<Variable, Scalar> constants = new HashMap<>();
        Fragment fragment = read.fragment().mapJoins(join -> {
            if (!varying.containsKey(join.side().name())) {
                return join;
            }
            constants.put(join.columns().getLast(), others);
            return join.withColumns(join.columns().subList(0, join.columns().size() - 1));
        });
        return BindSides.apply(
                fragment.map(scalar -> Trees.substitute(scalar, constants)),
                name -> Optional.ofNullable(varying.get(name))
                        .map(side -> side.in(variants.getFirst()))
                        .orElseGet(() -> rowsOf.apply(name)));
    }

    /** The fragment without the hash parts that none of the variants has. */
    private static Fragment inParts(Fragment fragment, List<Variant> variants) {
        Scalar part = Reads.hashPart(Probe.PARTS);
        List<Scalar> operands = new ArrayList<>(List.of(part));
        LongStream.range(0, Probe.PARTS)
                .filter(number -> variants.stream().anyMatch(variant -> variant.includes(number)))
                .forEach(number -> operands.add(new Constant(number, SqlType.BIGINT)));
        return operands.size() > Probe.PARTS || !fragment.outputs().contains(part)
                ? fragment
                : fragment.withFilter(
                        Trees.append(fragment.filter(), new Scalar.Call("in", operands, SqlType.BOOLEAN)));
    }
}
