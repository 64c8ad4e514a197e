package io.minitable.vector.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import io.minitable.core.MinitableException;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Shape;
import io.minitable.vector.block.ShardView;
import io.minitable.vector.heap.Claimant;
import java.time.Duration;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The result of an earlier query, which can be brought to another watermark and other {@linkplain Shape parameters} by taking
 * in and out the rows that differ. One query at a time holds its lock.
 */
abstract sealed class Kept<T> permits KeptGroups, KeptRows {
    private final ReentrantLock lock = new ReentrantLock();
    private final Ticker clock;
    private volatile Lifetime lifetime;
    private volatile Shape shape;
    private volatile @Nullable T result;
    private ShardView.@Nullable Mark mark;

    /** Of the rows at the mark, as they were read then. */
    private long digest;

    Kept(Shape shape, Ticker clock) {
        this.shape = shape;
        this.clock = clock;
        this.lifetime = new Lifetime(clock);
    }

    /** Computes the result from all the rows. */
    abstract T build(Scan scan, Fragment fragment, ShardView view);

    /** Changes the result in place. If this throws, the result is dropped. */
    abstract void refresh(T kept, Scan scan, Move move, ShardView view);

    abstract long sizeBytes(T kept);

    /** It differs if a view's rows at a timestamp are no longer those that were read. Listed rows need none, as they are taken out by key. */
    long digest(Scan scan, ShardView view, long at) {
        return 0;
    }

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
        return kept != null && isUsable(kept) && !lifetime.isOver();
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
        long newDigest = digest(scan, view, view.scope().at());
        try {
            latest = refreshed(scan, wanted, view);
        } catch (Rescan | Unsupported | MinitableException failure) {
            onScan.accept(Rescan.reasonOf(failure));
            result = null;
            lifetime = new Lifetime(clock);
            latest = build(scan, wanted.fragment(), view);
        }
        mark = view.mark();
        digest = newDigest;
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
                        long newDigest = digest(scan, view, view.scope().at());
                        trim(refreshed(scan, shape, view));
                        digest = newDigest;
                        return view.mark();
                    },
                    MemoryBudget::exhausted);
        } catch (Rescan | Unsupported | MinitableException _) {
            result = null;
        }
    }

    boolean wantsRenewal() {
        return hasResult() && lifetime.wantsRenewal();
    }

    /** Builds the result anew without the lock, so that queries go on with the old one. The step that it gives needs the lock, and swaps them. */
    Runnable renewal(Scan scan, ShardView view) {
        var newLifetime = new Lifetime(clock);
        Shape built = shape;
        long newDigest = digest(scan, view, view.scope().at());
        T fresh = Claimant.run(() -> build(scan, built.fragment(), view), MemoryBudget::exhausted);
        trim(fresh);
        return () -> {
            mark = view.mark();
            digest = newDigest;
            shape = built;
            lifetime = newLifetime;
            result = fresh;
        };
    }

    /** Drops what only a running query needs. */
    void trim(T kept) {}

    private T refreshed(Scan scan, Shape wanted, ShardView view) {
        T kept = result;
        if (kept == null) {
            throw new Rescan(Rescan.Reason.NEW);
        }
        if (lifetime.isOver()) {
            throw new Rescan(Rescan.Reason.WORN);
        }
        if (!isUsable(kept)) {
            return kept;
        }
        ShardView.Changes changes =
                view.changesSince(requireNonNull(mark)).orElseThrow(() -> new Rescan(Rescan.Reason.HISTORY));
        if (digest(scan, view, mark.scope().at()) != digest) {
            throw new Rescan(Rescan.Reason.HISTORY);
        }
        Move move = Move.between(scan, shape, wanted, view, changes, view::slices);
        try {
            refresh(kept, scan, move, view);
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
