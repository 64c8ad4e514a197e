package io.minitable.vector.scan;

import io.minitable.sql.fragment.Crossing;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.rewrite.Affine;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.vector.block.Block;
import io.minitable.vector.block.Slice;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Finds the visible rows that are in some {@linkplain Crossing crossings}, as one thread sees them. */
final class CrossingRows implements Sink {
    private static final Fragment ALL_ROWS =
            new Fragment(List.of(), List.of(), List.of(), false, List.of(), List.of(), null);

    private final Condition crosses;
    private final List<Slice> found = new ArrayList<>();
    private long sizeBytes;

    /** A stored column, and the period modulo which its values are taken, or 0. */
    private record Axis(Variable column, long period) {}

    private CrossingRows(Compiler compiler, TimeIndexes indexes, List<Crossing> crossings) {
        Map<Axis, ValueSet> stored = new LinkedHashMap<>();
        List<Condition> computed = new ArrayList<>();
        for (Crossing crossing : crossings) {
            Scalar value = crossing.value();
            if (crossing instanceof Crossing.Where) {
                computed.add(compiler.conditions().of(value, true));
                continue;
            }
            if (!ValueSet.canSpan(value)) {
                throw new Rescan(Rescan.Reason.PARAMETERS);
            }
            long period = crossing instanceof Crossing.Periodic periodic ? periodOf(periodic) : 0;
            Affine.Span span = crossing instanceof Crossing.Periodic periodic
                    ? periodic.span()
                    : ((Crossing.Between) crossing).span();
            ValueSet values = period == 0
                    ? ValueSet.of(span, value)
                    : ValueSet.of(span, value).modulo(period);
            if (TimeIndexes.canIndex(value)) {
                stored.merge(new Axis((Variable) value, period), values, ValueSet::union);
                continue;
            }
            Affine rough = Affine.roughly(value);
            Condition near = period == 0 && rough.base() instanceof Variable column && TimeIndexes.canIndex(column)
                    ? indexes.condition(column, 0, ValueSet.of(rough.baseWhere(span), column))
                    : Condition.ALWAYS;
            Expression number =
                    period == 0 ? compiler.number(value) : new Division.Remainder(compiler.number(value), period);
            computed.add(
                    new Condition.All(List.of(near, new Membership(number, Domain.of(value) == Domain.FLOAT, values))));
        }
        stored.forEach((axis, values) -> computed.addFirst(indexes.condition(axis.column, axis.period, values)));
        this.crosses = computed.size() == 1 ? computed.getFirst() : new Condition.Any(computed);
    }

    private static long periodOf(Crossing.Periodic crossing) {
        BigDecimal units =
                crossing.period().movePointRight(crossing.value().type().scale());
        if (Domain.of(crossing.value()) != Domain.INTEGER
                || units.compareTo(BigDecimal.valueOf(Math.clamp(units.longValue(), 1, Long.MAX_VALUE / 4))) != 0) {
            throw new Rescan(Rescan.Reason.PARAMETERS);
        }
        return units.longValue();
    }

    /** Leaves out the blocks that the filters of all the fragments rule out. It gives up if a scan would read fewer rows. */
    static List<Slice> find(
            Scan scan, List<Crossing> crossings, List<Fragment> fragments, Supplier<List<Slice>> among) {
        if (crossings.isEmpty()) {
            return List.of();
        }
        var passes = new Condition.Any(fragments.stream().map(Scan::bounds).toList());
        List<Slice> slices = among.get().stream()
                .filter(slice -> passes.mayKeep(slice.block()))
                .toList();
        List<Slice> found = scan.run(
                        ALL_ROWS,
                        slices,
                        (compiler, _) -> new CrossingRows(compiler, scan.indexes(), crossings),
                        CrossingRows::merge)
                .found;
        if (2 * Scan.maxRows(found) > Scan.maxRows(slices) + Block.MAX_ROWS) {
            throw new Rescan(Rescan.Reason.PARAMETERS);
        }
        return found;
    }

    @Override
    public Condition demand(Block block) {
        return crosses;
    }

    @Override
    public boolean accept(Selection rows) {
        long[] bitmap = rows.frame().detach();
        found.add(new Slice(rows.frame().block(), rows.count(), bitmap::clone));
        sizeBytes += (long) Long.BYTES * bitmap.length;
        return false;
    }

    private void merge(CrossingRows other) {
        found.addAll(other.found);
        sizeBytes += other.sizeBytes;
    }

    @Override
    public long sizeBytes() {
        return sizeBytes;
    }
}
