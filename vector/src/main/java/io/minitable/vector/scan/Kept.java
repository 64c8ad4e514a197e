package io.minitable.vector.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.minitable.core.MinitableException;
import io.minitable.sql.fragment.Drift;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Shape;
import io.minitable.vector.block.ShardView;
import io.minitable.vector.block.Slice;
import io.minitable.vector.heap.Claimant;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The result of an earlier query, which can be brought to another watermark and other {@linkplain Shape parameters} by taking
 * in and out the rows that differ. One query at a time holds its lock.
 */
abstract sealed class Kept<T> permits KeptGroups, KeptRows {
    private final ReentrantLock lock = new ReentrantLock();
    private volatile Shape shape;
    private volatile @Nullable T result;
    private ShardView.@Nullable Mark mark;

    /**
     * What lies between a kept result and a query. The changes are to be applied with the old parameters. Then the crossing
     * rows, which are visible at the new watermark, are to be taken out with the old ones and put in with the new.
     */
    record Move(Fragment from, Fragment to, ShardView.Changes changes, List<Slice> crossing, Drift drift) {}

    Kept(Shape shape) {
        this.shape = shape;
    }

    /** Computes the result from all the rows. */
    abstract T build(Scan scan, Fragment fragment, ShardView view);

    /** Changes the result in place. If this throws, the result is dropped. */
    abstract void refresh(T kept, Scan scan, Move move, ShardView view);

    abstract long sizeBytes(T kept);

    /** False for a result that only says that nothing can be kept. It is left as it is. */
    boolean isUsable(T kept) {
        return true;
    }

    Shape shape() {
        return shape;
    }

    /** It stays true during a refresh. */
    boolean hasResult() {
        T kept = result;
        return kept != null && isUsable(kept);
    }

    /** Waits for a query that is computing the same, which is quicker than doing so too. */
    void lock(Runnable checkpoint) {
        while (!Uninterruptibles.tryLockUninterruptibly(lock, Duration.ofMillis(10))) {
            checkpoint.run();
        }
    }

    boolean tryLock() {
        return lock.tryLock();
    }

    void unlock() {
        lock.unlock();
    }

    /** The result for a query, which it goes on keeping. {@code onScan} is told why, if it has to be built. */
    T get(Scan scan, Shape wanted, ShardView view, Consumer<Rescan.Reason> onScan) {
        T latest;
        try {
            latest = refreshed(scan, wanted, view);
        } catch (Rescan | Unsupported | MinitableException failure) {
            // Some rows are added only to be removed, and must not fail the query. A scan finds any error that is real.
            if (failure instanceof MinitableException error && !error.state().isDataException()) {
                throw failure;
            }
            result = null;
            onScan.accept(failure instanceof Rescan rescan ? rescan.reason() : Rescan.Reason.ERROR);
            latest = build(scan, wanted.fragment(), view);
        }
        mark = view.mark();
        shape = wanted;
        result = latest;
        return latest;
    }

    /** Call it with the lock. */
    boolean isOlderThan(long timestamp) {
        return hasResult() && requireNonNull(mark).scope().at() < timestamp;
    }

    /** Brings the result to a view with the parameters that it has. One that would have to be built is dropped. */
    void keepUp(Scan scan, ShardView view) {
        try {
            mark = Claimant.run(
                    () -> {
                        trim(refreshed(scan, shape, view));
                        return view.mark();
                    },
                    MemoryBudget::exhausted);
        } catch (Rescan | Unsupported | MinitableException _) {
            result = null;
        }
    }

    /** Drops what only a running query needs. */
    void trim(T kept) {}

    private T refreshed(Scan scan, Shape wanted, ShardView view) {
        T kept = result;
        if (kept == null) {
            throw new Rescan(Rescan.Reason.NEW);
        }
        if (!isUsable(kept)) {
            return kept;
        }
        ShardView.Changes changes =
                view.changesSince(requireNonNull(mark)).orElseThrow(() -> new Rescan(Rescan.Reason.HISTORY));
        Drift drift = Drift.between(shape, wanted);
        if (drift == null || !ColumnBounds.headroomOf(view).allows(shape, wanted)) {
            throw new Rescan(Rescan.Reason.PARAMETERS);
        }
        List<Slice> crossing =
                CrossingRows.find(scan, drift.crossings(), List.of(shape.fragment(), wanted.fragment()), view);
        try {
            refresh(kept, scan, new Move(shape.fragment(), wanted.fragment(), changes, crossing, drift), view);
        } catch (RuntimeException | Error halfDone) {
            result = null;
            throw halfDone;
        }
        return kept;
    }

    void forget() {
        result = null;
    }

    /** Call it with the lock. */
    long sizeBytes() {
        T kept = result;
        return kept == null ? 0 : sizeBytes(kept);
    }
}
