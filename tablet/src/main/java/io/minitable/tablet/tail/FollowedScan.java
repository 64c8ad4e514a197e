package io.minitable.tablet.tail;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.minitable.core.KeyRange;
import io.minitable.rpc.Worker;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.tail.QueuedChanges.Backlog;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A tail that is kept current as a tablet's watcher, and after a split as that of both halves. It starts empty, and is filled a {@link Piece}
 * at a time, so a split, a merge or a flood of writes undoes one piece at most. It is right for the watched keys that are not {@link #missing}.
 * For use on the loop, but for the tail.
 */
final class FollowedScan implements Consumer<List<Change>> {
    final long nonce;
    final MissingKeys missing = new MissingKeys();

    /** Belongs to the folder. */
    final TabletTail tail;

    /** Encloses all the keys that it has had rows of. */
    KeyRange range;

    /** The last change before its last piece came. It knows nothing of earlier moments. */
    long since;

    /** The scan that this one replaces. It is followed too, until the watermarks have had time to pass {@link #since}. */
    @Nullable
    FollowedScan previous;

    /** When its last piece came. */
    long filledAtNanos;

    /** It has missed changes, or is no longer wanted. */
    boolean isSpoiled;

    /** It is right, but a new scan would tell more. */
    boolean isWorn;

    /** It has been whole, and lacks only what a merge has brought since. */
    boolean isExtended;

    private final Folding folding;
    private QueuedChanges queued;
    private @Nullable Step step;

    /**
     * What a table's scans share.
     *
     * @param folder has one thread
     * @param ofTails a scan whose changes overflow this is spoiled
     * @param ofPieces a piece whose changes overflow this is made again
     */
    record Folding(Worker folder, Backlog ofTails, Backlog ofPieces) {}

    /** The tail of some keys, as it was at any moment after it was asked for. */
    record Piece(KeyRange keys, TabletTail tail) {}

    /** What has happened to the keys of a piece since it was asked for. */
    private static final class Step {
        final KeyRange keys;
        final QueuedChanges changes;
        final List<KeyRange> absorbed = new ArrayList<>();

        /** False once the piece has come, or too many changes. */
        boolean isQueueing = true;

        Step(KeyRange keys, Backlog backlog) {
            this.keys = keys;
            this.changes = new QueuedChanges(backlog);
        }

        void accept(List<Change> all) {
            List<Change> own =
                    all.stream().filter(change -> keys.contains(change.key())).toList();
            if (!own.isEmpty() && !changes.add(own)) {
                isQueueing = false;
                changes.clear();
            }
        }
    }

    FollowedScan(long nonce, KeyRange range, TabletTail tail, Folding folding) {
        this.nonce = nonce;
        this.range = range;
        this.tail = tail;
        this.folding = folding;
        this.queued = new QueuedChanges(folding.ofTails);
    }

    /** This one and then those that it replaces, as far as they are not spoiled. */
    Stream<FollowedScan> withPrevious() {
        return Stream.concat(
                Stream.of(this).filter(_ -> !isSpoiled), previous == null ? Stream.empty() : previous.withPrevious());
    }

    boolean has(KeyRange keys) {
        return !missing.hasAny(keys);
    }

    boolean awaitsPiece() {
        return step != null;
    }

    @Override
    public void accept(List<Change> changes) {
        if (previous != null) {
            previous.accept(changes);
        }
        if (isSpoiled || changes.isEmpty()) {
            return;
        }
        if (!queued.add(changes)) {
            spoil();
        } else if (step != null && step.isQueueing) {
            step.accept(changes);
        }
    }

    void spoil() {
        isSpoiled = true;
        queued.clear();
    }

    /** Notes that a tablet has got these keys in a merge. Any rows that the tail has of them are from before a split, and outdated. */
    void absorb(KeyRange keys) {
        missing.add(keys);
        if (step != null) {
            step.absorbed.add(keys);
        }
        if (range.overlaps(keys)) {
            var _ = folding.folder.run(tail::loosenLimits);
        }
        range = keys.endsAfter(range) ? new KeyRange(range.start(), keys.end()) : range;
    }

    /**
     * Has a piece made of these keys or their first part, brings it up to date, and adds it. It gives false if none was added.
     *
     * @param unchangedSince the time of their tablet's last change
     * @param maker is handed an empty tail with this one's thresholds
     */
    CompletableFuture<Boolean> fill(
            KeyRange keys, long unchangedSince, Function<TabletTail, CompletableFuture<Optional<Piece>>> maker) {
        checkState(step == null, "one piece is made at a time");
        var begun = new Step(keys, folding.ofPieces);
        step = begun;
        return folding.folder
                .call(tail::emptied)
                .thenCompose(maker)
                .thenCompose(piece -> piece.isPresent() && begun.isQueueing && !isSpoiled
                        ? add(piece.get(), begun, unchangedSince)
                        : completedFuture(false))
                .whenComplete((_, failure) -> {
                    step = null;
                    begun.changes.clear();
                    if (failure != null) {
                        spoil();
                    }
                });
    }

    private CompletableFuture<Boolean> add(Piece piece, Step done, long unchangedSince) {
        done.isQueueing = false;
        fold();
        return folding.folder
                .call(() -> {
                    done.changes.applyTo(piece.tail);
                    tail.replace(piece.keys, piece.tail);
                    return piece.tail.latestChange();
                })
                .thenApply(latestChange -> {
                    since = Math.max(since, Math.max(unchangedSince, latestChange));
                    missing.remove(piece.keys);
                    done.absorbed.forEach(missing::add);
                    return true;
                });
    }

    /** Has the folder apply the queued changes to the tail, before anything that it is given later. */
    void fold() {
        if (queued.isEmpty()) {
            return;
        }
        QueuedChanges taken = queued;
        queued = new QueuedChanges(folding.ofTails);
        folding.folder
                .call(() -> {
                    taken.applyTo(tail);
                    return tail.isDepleted();
                })
                .whenComplete((isDepleted, failure) -> {
                    taken.clear();
                    if (failure == null) {
                        isWorn |= isDepleted;
                    } else {
                        spoil();
                    }
                });
    }
}
