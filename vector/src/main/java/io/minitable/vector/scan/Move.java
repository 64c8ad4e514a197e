package io.minitable.vector.scan;

import io.minitable.sql.fragment.Drift;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Shape;
import io.minitable.vector.block.ShardView;
import io.minitable.vector.block.Slice;
import java.util.List;
import java.util.function.Supplier;

/**
 * What lies between two versions of a result, each of which is a watermark and {@linkplain Shape parameters}: the rows that have been
 * written, and the <i>crossing</i> rows, which may count differently under the new parameters.
 */
record Move(Fragment from, Fragment to, ShardView.Changes changes, List<Slice> crossing, Drift drift) {
    /** Looks for crossing rows among the candidates. It throws {@link Rescan} if most rows may count differently. */
    static Move between(
            Scan scan,
            Shape from,
            Shape to,
            ShardView view,
            ShardView.Changes changes,
            Supplier<List<Slice>> candidates) {
        Drift drift = Drift.between(from, to);
        if (drift == null || !ColumnBounds.headroomOf(view).allows(from, to)) {
            throw new Rescan(Rescan.Reason.PARAMETERS);
        }
        List<Slice> crossing =
                CrossingRows.find(scan, drift.crossings(), List.of(from.fragment(), to.fragment()), candidates);
        return new Move(from.fragment(), to.fragment(), changes, crossing, drift);
    }

    /** Whether an aggregate's argument grows in every row, as an age does. */
    boolean shifts() {
        return drift.shifts().stream().flatMap(List::stream).anyMatch(shift -> shift.signum() != 0);
    }

    /** The layout for the new parameters. It throws {@link Rescan} unless that has the same states. */
    GroupLayout layoutAfter(GroupLayout before) {
        GroupLayout after = from.equals(to) ? before : new GroupLayout(to);
        // Two aggregates share a state while their parameters happen to be equal.
        if (!after.results().equals(before.results())) {
            throw new Rescan(Rescan.Reason.PARAMETERS);
        }
        return after;
    }
}
