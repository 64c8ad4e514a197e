package io.minitable.vector.relational;

import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.page.Column;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/** The rows that a relation has. Its changes are those that came or left, whatever became of their values. */
abstract class Mask extends Node {
    private BitSet rows = new BitSet();

    Mask(Dataflow flow, List<? extends Node> inputs) {
        super(flow, inputs);
    }

    /** One that is found anew whenever an input changes. With the inputs, the name determines it. */
    static Mask of(Object name, List<? extends Node> inputs, Supplier<BitSet> finder) {
        Dataflow flow = inputs.getFirst().flow;
        return flow.shared(Mask.class, List.of(name, inputs), () -> new Mask(flow, inputs) {
            @Override
            BitSet find() {
                return finder.get();
            }
        });
    }

    /** All the rows that a node maps. */
    static Mask allOf(Node mapper, RowMap sources) {
        return of("all", List.of(mapper), () -> RowSets.first(sources.size()));
    }

    /** Those of its rows at which a boolean column is true. */
    final Mask where(ColumnNode condition) {
        return flow.shared(Passing.class, List.of(this, condition), () -> new Passing(this, condition));
    }

    /** All its rows, once a column has been computed for each. */
    final Mask after(ColumnNode column) {
        Mask input = this;
        return flow.shared(Mask.class, List.of(input, column), () -> new Mask(flow, List.of(input, column)) {
            @Override
            BitSet find() {
                Column _ = column.at(RowSets.list(changesOf(inputs).among(input.rows())));
                return input.rows();
            }
        });
    }

    /** Nobody changes the set. */
    final BitSet rows() {
        return rows;
    }

    /** The rows now. Until it returns, {@link #rows} gives the earlier ones. */
    abstract BitSet find();

    @Override
    final Changes update() {
        BitSet before = rows;
        rows = find();
        return new Changes(RowSets.differing(before, rows));
    }

    @Override
    long sizeBytes() {
        return RowSets.sizeBytes(rows);
    }

    private static final class Passing extends Mask {
        private final Mask input;
        private final ColumnNode condition;

        Passing(Mask input, ColumnNode condition) {
            super(input.flow, List.of(input, condition));
            this.input = input;
            this.condition = condition;
        }

        @Override
        BitSet find() {
            BitSet doubtful = changesOf(inputs).among(input.rows());
            BitSet passing = RowSets.both(rows(), input.rows());
            passing.andNot(doubtful);
            int[] tested = RowSets.list(doubtful);
            Column truths = condition.at(tested);
            long[] passed = Bitmaps.none(doubtful.length());
            for (int i = 0; i < tested.length; i++) {
                passed[tested[i] >>> 6] |= (truths.isNull(i) ? 0 : truths.values()[i]) << tested[i];
            }
            passing.or(BitSet.valueOf(passed));
            return passing;
        }
    }
}
