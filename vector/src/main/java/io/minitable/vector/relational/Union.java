package io.minitable.vector.relational;

import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Column;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Numbers the rows of several relations one after another. Each branch has a range of numbers with room to grow, and all the rows are
 * numbered anew when one outgrows that.
 */
final class Union extends Node {
    private final List<Mask> branches;

    /** Where each branch's range starts and the last one ends, in words of a bitmap. */
    private final int[] starts;

    private Union(List<Mask> branches) {
        super(branches.getFirst().flow, branches);
        this.branches = branches;
        this.starts = Heap.ints(branches.size() + 1);
    }

    static Union of(List<Mask> branches) {
        return branches.getFirst().flow.shared(Union.class, branches, () -> new Union(branches));
    }

    /** All the rows of some relations, each of which has these variables. */
    static View all(List<View> views, List<Variable> variables) {
        if (views.size() == 1) {
            return views.getFirst();
        }
        Union union = of(views.stream().map(View::rows).toList());
        return View.of(
                union.rowsOf(0, views.size()),
                variables,
                variables.stream()
                        .map(variable -> union.column(
                                variable.type(),
                                views.stream()
                                        .map(view -> view.column(variable))
                                        .toList()))
                        .toList());
    }

    @Override
    Changes update() {
        if (IntStream.range(0, branches.size())
                .allMatch(branch -> wordsOf(branch) <= starts[branch + 1] - starts[branch])) {
            return Changes.NONE;
        }
        for (int branch = 0; branch < branches.size(); branch++) {
            starts[branch + 1] = starts[branch] + wordsOf(branch) + wordsOf(branch) / 8;
        }
        return Changes.ALL;
    }

    private int wordsOf(int branch) {
        return Bitmaps.words(branches.get(branch).rows().length());
    }

    /** The rows of the branches from one up to another. */
    Mask rowsOf(int from, int to) {
        return Mask.of(
                List.of(from, to),
                listOf(branches, this),
                () -> renumbered(branch ->
                        branch >= from && branch < to ? branches.get(branch).rows() : new BitSet()));
    }

    private BitSet renumbered(IntFunction<BitSet> rowsByBranch) {
        long[] all = Heap.longs(starts[branches.size()]);
        for (int branch = 0; branch < branches.size(); branch++) {
            long[] words = rowsByBranch.apply(branch).toLongArray();
            System.arraycopy(
                    words, 0, all, starts[branch], Math.min(words.length, starts[branch + 1] - starts[branch]));
        }
        return BitSet.valueOf(all);
    }

    private ColumnNode column(SqlType type, List<ColumnNode> parts) {
        return flow.shared(Joined.class, List.of(this, type, parts), () -> new Joined(this, type, parts));
    }

    private static final class Joined extends ComputedColumn {
        private final Union union;
        private final List<ColumnNode> parts;

        Joined(Union union, SqlType type, List<ColumnNode> parts) {
            super(union.flow, type, listOf(parts, union));
            this.union = union;
            this.parts = parts;
        }

        @Override
        Changes outdated() {
            return changesOf(inputs)
                    .map(_ -> union.renumbered(
                            branch -> changesOf(parts.get(branch)).rows()));
        }

        @Override
        Column compute(int[] rows) {
            var all = new ColumnStore();
            for (int branch = 0, from = 0, to = 0; from < rows.length; branch++, from = to) {
                int first = union.starts[branch] * Long.SIZE;
                while (to < rows.length && rows[to] < union.starts[branch + 1] * Long.SIZE) {
                    to++;
                }
                Column values = parts.get(branch)
                        .at(Arrays.stream(rows, from, to)
                                .map(row -> row - first)
                                .toArray());
                all.set(IntStream.range(from, to).toArray(), rows.length, values.as(type, dictionary()));
            }
            return all.take(IntStream.range(0, rows.length).toArray(), type, dictionary());
        }
    }
}
