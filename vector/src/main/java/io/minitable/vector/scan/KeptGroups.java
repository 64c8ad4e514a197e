package io.minitable.vector.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.minitable.core.MinitableException;
import io.minitable.sql.fragment.Fragment;
import io.minitable.vector.block.ShardView;
import io.minitable.vector.block.Slice;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The groups of an earlier query, which can be brought to another watermark and window by adding and removing the rows
 * that differ. One query at a time holds its lock.
 */
final class KeptGroups {
    private final ReentrantLock lock = new ReentrantLock();
    private final TimeIndexes indexes;
    private volatile ValueSet times;
    private volatile @Nullable Groups groups;
    private volatile boolean isRefreshing;
    private ShardView.@Nullable Mark mark;

    KeptGroups(ValueSet times, TimeIndexes indexes) {
        this.indexes = indexes;
        this.times = times;
    }

    ValueSet times() {
        return times;
    }

    /** Also while a query is bringing them up to date. */
    boolean hasGroups() {
        return isRefreshing || groups != null;
    }

    /** Waits for a query that is computing the same, which is quicker than doing so too. */
    void lock(Runnable checkpoint) {
        while (!Uninterruptibles.tryLockUninterruptibly(lock, Duration.ofMillis(10))) {
            checkpoint.run();
        }
    }

    void unlock() {
        isRefreshing = false;
        lock.unlock();
    }

    void keep(Groups latest, ShardView view, Window window) {
        groups = latest;
        mark = view.mark();
        times = window.times();
    }

    /** Gives up its groups, as they are for a view and a window; or null if that cannot be done quickly and exactly. */
    @Nullable
    Groups take(Scan scan, Fragment fragment, ShardView view, Window window) {
        Groups taken = groups;
        isRefreshing = taken != null;
        groups = null;
        if (taken == null || !taken.areReadable()) {
            return null;
        }
        ShardView.Changes changes = view.changesSince(requireNonNull(mark)).orElse(null);
        try {
            return changes != null && update(taken, scan, fragment, view, window, changes) ? taken : null;
        } catch (MinitableException failure) {
            // Some rows are added only to be removed, and must not fail the query. A scan finds any error that is real.
            if (failure.state().code().startsWith("22")) {
                return null;
            }
            throw failure;
        }
    }

    /** The changes are applied within the old window. Then the window's edges are, with the rows of the new watermark. */
    private boolean update(
            Groups taken, Scan scan, Fragment fragment, ShardView view, Window window, ShardView.Changes changes) {
        ValueSet entering = window.times().intersection(times.complement());
        ValueSet leaving = times.intersection(window.times().complement());
        if (changes.added().isEmpty() && changes.removed().isEmpty() && entering.isEmpty() && leaving.isEmpty()) {
            return true;
        }
        List<Slice> visible = entering.isEmpty() && leaving.isEmpty() ? List.of() : view.slices();
        var compiler = new Compiler(true);
        long changedRows = Stream.concat(changes.added().stream(), changes.removed().stream())
                .mapToLong(Slice::maxRows)
                .sum();
        // An index starts empty, and pays only if a group has many of the rows.
        var aggregator = new Aggregator(compiler, taken, changedRows > 8L * taken.size() ? changedRows : 0);
        Scan.Worker<Aggregator> worker = scan.worker(compiler, window.rest(), fragment.steps(), aggregator);
        Condition before = window.condition(times);
        changes.added().forEach(slice -> worker.run(slice, before));
        runEdge(worker, visible, window, entering);
        aggregator.setRemoving(true);
        changes.removed().forEach(slice -> worker.run(slice, before));
        runEdge(worker, visible, window, leaving);
        BitSet doubtful = taken.settle();
        return taken.isWorthKeeping() && (doubtful.isEmpty() || remake(doubtful, aggregator, scan, fragment, view));
    }

    /** Empties some groups and fills them again, if they have few rows. Finding those reads only the filter's and the keys' columns. */
    private static boolean remake(
            BitSet doubtful, Aggregator aggregator, Scan scan, Fragment fragment, ShardView view) {
        Groups groups = aggregator.groups();
        List<ValueSet> keys = groups.keysOfFewRows(doubtful);
        if (keys == null) {
            return false;
        }
        List<Frame> rows = scan.run(
                        fragment,
                        view.slices(),
                        (compiler, _) -> new GroupRows(groups.having(compiler, keys)),
                        GroupRows::merge)
                .frames();
        Scan.Worker<Aggregator> worker = scan.worker(new Compiler(true), List.of(), List.of(), aggregator);
        rows.forEach(worker::run);
        boolean emptied = groups.settle().isEmpty();
        aggregator.setRemoving(false);
        rows.forEach(worker::run);
        return emptied;
    }

    private void runEdge(Scan.Worker<Aggregator> worker, List<Slice> visible, Window window, ValueSet edge) {
        if (!edge.isEmpty()) {
            Condition inside = window.condition(edge);
            for (Slice slice : visible) {
                Slice near = indexes.narrow(slice, requireNonNull(window.column()), edge);
                if (near != null) {
                    worker.run(near, inside);
                }
            }
        }
    }

    /** Call it with the lock. */
    long sizeBytes() {
        return groups == null ? 0 : groups.sizeBytes() + groups.poolBytes();
    }
}
