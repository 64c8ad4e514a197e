package io.minitable.planner;

import static java.util.Objects.requireNonNull;

import io.minitable.estimate.Probe;
import io.minitable.estimate.Variant;
import io.minitable.sql.fragment.Broadcast;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.batch.RowBatches;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a read whose side has other rows in each {@link Variant} into a read for each variant's own rows. A shard matches a row with
 * one of the side's many times faster than with several, a half scans only its half, and most halves are never asked for.
 */
public final class Layers {
    /** A larger side mostly has the same rows in all variants, and is not worth a copy. */
    private static final int MAX_ROWS = 10_000;

    private Layers() {}

    /** Some of a read's rows. No variant before the first has any of them. */
    public record Layer(Variant first, Read.Partial read) {}

    /** The layers in the order of the variants, or none if the read is better left whole. Its sides are still unbound. */
    public static List<Layer> of(Read.Partial read, List<Side> sides, Function<String, Broadcast> rowsOf) {
        List<Side> varying = read.fragment().joins().stream()
                .flatMap(join -> sides.stream()
                        .filter(side -> side.name().equals(join.side().name())
                                && !side.variants().isEmpty()))
                .toList();
        if (varying.size() != 1 || read.gathering() != null) {
            return List.of();
        }
        Side side = varying.getFirst();
        Side.OnShards use = requireNonNull(side.onShards());
        Broadcast all = rowsOf.apply(side.name());
        if (use.isPadded() || all.rowCount() > MAX_ROWS) {
            return List.of();
        }
        List<@Nullable Object[]> rows = all.batches().stream()
                .flatMap(batch -> RowBatches.rows(batch).stream())
                .toList();
        if (rows.stream()
                        .map(row -> GroupKeys.of(row, use.keyCount()))
                        .distinct()
                        .count()
                == rows.size()) {
            return List.of();
        }
        Map<Variant, List<@Nullable Object[]>> byFirst = new EnumMap<>(Variant.class);
        for (var row : rows) {
            byFirst.computeIfAbsent(
                            variantsOf(row, use).min(Comparator.naturalOrder()).orElseThrow(), _ -> new ArrayList<>())
                    .add(row);
        }
        byFirst.putIfAbsent(Variant.WHOLE, List.of());
        List<Layer> layers = new ArrayList<>();
        for (Variant first : byFirst.keySet()) {
            List<@Nullable Object[]> own = requireNonNull(byFirst.get(first));
            Broadcast few =
                    Broadcast.of(List.of(RowBatches.of(all.batches().getFirst().getTypesList(), own)));
            Fragment bound =
                    BindSides.apply(read.fragment(), name -> name.equals(side.name()) ? few : rowsOf.apply(name));
            layers.add(new Layer(
                    first,
                    read.with(inParts(
                            bound,
                            own.stream()
                                    .flatMap(row -> variantsOf(row, use))
                                    .distinct()
                                    .toList()))));
        }
        return layers;
    }

    private static Stream<Variant> variantsOf(@Nullable Object[] row, Side.OnShards use) {
        int excluded = (Integer) requireNonNull(row[row.length - 1]);
        return use.variants().stream().filter(variant -> (excluded & variant.bit()) == 0);
    }

    /** The fragment without the hash parts that none of the variants has. */
    private static Fragment inParts(Fragment fragment, List<Variant> variants) {
        Scalar part = Reads.hashPart(Probe.PARTS);
        List<Scalar> operands = new ArrayList<>(List.of(part));
        LongStream.range(0, Probe.PARTS)
                .filter(number -> variants.stream().anyMatch(variant -> variant.includes(number)))
                .forEach(number -> operands.add(new Constant(number, SqlType.BIGINT)));
        return operands.size() > Probe.PARTS
                        || operands.size() == 1
                        || !fragment.outputs().contains(part)
                ? fragment
                : fragment.withFilter(
                        Trees.append(fragment.filter(), new Scalar.Call("in", operands, SqlType.BOOLEAN)));
    }
}
