package io.minitable.tablet.tail;

import io.minitable.core.KeyRange;
import io.minitable.rpc.Worker;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.api.StoredRow;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One scan of a tablet, or a copy of one, kept current as that tablet's watcher. It is valid for the watched keys of each tablet that
 * still has it as its watcher, which after a split are both halves. For use on the loop, but for the tail.
 */
final class FollowedScan implements Consumer<List<Change>> {
    /** What a change takes on the heap beside its key and rows. */
    private static final int CHANGE_BYTES = 128;

    final long nonce;
    final KeyRange range;

    /** Belongs to the scanning thread until {@link #isScanned}, and then to the folding one. */
    final TabletTail tail;

    /** The last change before the scan or the copy. It knows nothing of earlier moments. */
    long since;

    /** The scan that this one replaces. It is followed too, until the watermarks have had time to pass {@link #since}. */
    @Nullable
    FollowedScan previous;

    boolean isScanned;
    long scannedAtNanos;

    /** It has missed changes, or is no longer wanted. */
    boolean isSpoiled;

    /** It is right, but a new scan would tell more. */
    boolean isWorn;

    private final Backlog allQueued;
    private List<List<Change>> queued = new ArrayList<>();
    private long queuedBytes;

    /** Counts the changes of one table that have yet to be folded in. */
    static final class Backlog {
        /** A tablet whose changes pile up beyond this is scanned again instead. */
        private static final long MAX_BYTES = 128L << 20;

        private long bytes;

        boolean isEmpty() {
            return bytes == 0;
        }
    }

    FollowedScan(long nonce, KeyRange range, TabletTail tail, long since, Backlog allQueued) {
        this.nonce = nonce;
        this.range = range;
        this.tail = tail;
        this.since = since;
        this.allQueued = allQueued;
    }

    /** This one and then the one that it replaces, as far as they are not spoiled. */
    Stream<FollowedScan> withPrevious() {
        return (previous == null ? Stream.of(this) : Stream.of(this, previous)).filter(scan -> !scan.isSpoiled);
    }

    @Override
    public void accept(List<Change> changes) {
        if (previous != null) {
            previous.accept(changes);
        }
        if (allQueued.bytes > Backlog.MAX_BYTES) {
            spoil();
        } else if (!isSpoiled && !changes.isEmpty()) {
            long bytes = bytesOf(changes);
            queued.add(changes);
            queuedBytes += bytes;
            allQueued.bytes += bytes;
        }
    }

    private static long bytesOf(List<Change> changes) {
        long bytes = 0;
        for (Change change : changes) {
            bytes += CHANGE_BYTES + change.key().bytes().length + bytesOf(change.before()) + bytesOf(change.after());
        }
        return bytes;
    }

    private static int bytesOf(@Nullable StoredRow row) {
        return row == null ? 0 : row.value().length;
    }

    void spoil() {
        isSpoiled = true;
        allQueued.bytes -= queuedBytes;
        queued = new ArrayList<>();
        queuedBytes = 0;
    }

    /** Has the folder apply the queued changes to the tail, before anything that it is given later. */
    void fold(Worker folder) {
        if (!isScanned || queued.isEmpty()) {
            return;
        }
        List<List<Change>> taken = queued;
        long bytes = queuedBytes;
        queued = new ArrayList<>();
        queuedBytes = 0;
        folder.call(() -> {
                    taken.forEach(changes -> changes.forEach(tail::apply));
                    return tail.isDepleted();
                })
                .whenComplete((isDepleted, failure) -> {
                    allQueued.bytes -= bytes;
                    if (failure == null) {
                        isWorn |= isDepleted;
                    } else {
                        spoil();
                    }
                });
    }
}
