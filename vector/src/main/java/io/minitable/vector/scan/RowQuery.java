package io.minitable.vector.scan;

import static java.util.Objects.requireNonNull;

import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Step;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.vector.block.Slice;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the rows of a fragment that has no groups. */
record RowQuery(Fragment whole) {
    /** Whether all the rows must be seen before any is known to be wanted. */
    boolean isRanked() {
        Fragment.Top top = whole.top();
        return top != null && !(top.order().isEmpty() && top.partition().isEmpty());
    }

    /** Whether several frames may come from one block. */
    boolean repeatsRows() {
        return !whole.steps().stream().allMatch(Step.Filter.class::isInstance);
    }

    List<Scalar> orderKeys() {
        Fragment.Top top = whole.top();
        return top == null
                ? List.of()
                : top.order().stream().map(key -> meaning(key.value())).toList();
    }

    /** An expression of the results, as one of the rows. */
    private Scalar meaning(Scalar scalar) {
        return Trees.replace(
                scalar,
                part -> part instanceof Variable result ? whole.outputs().get(Columns.resultPosition(result)) : part);
    }

    private Fragment rows() {
        List<Step> steps = new ArrayList<>(whole.steps());
        whole.having().forEach(condition -> steps.add(new Step.Filter(meaning(condition))));
        return new Fragment(whole.filter(), steps, whole.outputs(), false, List.of(), List.of(), null);
    }

    /** Up to so many rows in no order, of those that also meet a condition. A frame can be read until the next is asked for. */
    Iterator<Frame> listed(Scan scan, List<Slice> slices, Condition only, long count) {
        return new Listing(scan, rows(), slices, only, count);
    }

    /**
     * So many of the first rows of each partition.
     *
     * @param worst if not null, rows whose first key comes after this number are not needed
     */
    List<Frame> ranked(Scan scan, List<Slice> slices, long count, @Nullable Long worst) {
        Fragment.Top top = requireNonNull(whole.top());
        var shared = new TopRows.Shared(new Fragment.Top(top.partition(), top.order(), count), this::meaning);
        if (worst != null) {
            shared.endAt(worst);
        }
        List<Slice> inOrder = new ArrayList<>(Scan.largestFirst(slices));
        if (top.partition().isEmpty()) {
            inOrder.sort(Comparator.comparingLong(slice -> shared.bestRank(slice.block())));
        }
        return scan.run(rows(), inOrder, (compiler, rows) -> new TopRows(compiler, shared, rows), TopRows::merge)
                .winners();
    }
}
