package io.minitable.tablet.tail;

import io.minitable.core.HashBand;
import io.minitable.core.KeyRange;
import io.minitable.protocol.CommitId;
import io.minitable.rpc.Worker;
import io.minitable.tablet.api.ComingChanges;
import io.minitable.tablet.pin.ReadKeys;
import io.minitable.tablet.replica.PartTimes;
import io.minitable.tablet.replica.Replica;
import io.minitable.tablet.state.CommitPart;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Folds the rows of large commits into the tails ahead of their drains, which take seconds. Otherwise no tail would reach such a commit's
 * timestamp until then, and every bound of a sum would wait. The drain then brings the same changes again, which leave a tail as it is.
 *
 * <p>A chunk is read from the rows that are still staged, and folded in its place among the queued changes. Its keys are locked, so it
 * never overtakes a change to them. One chunk is under way at a time, so replies wait little. For use on the loop.
 */
final class CommitPreviews {
    private static final int CHUNK_BYTES = 1 << 20;

    private final Worker folder;
    /** The keys that are still to be shown. Empty once none are. */
    private final Map<Preview, Optional<KeyRange>> unshown = new HashMap<>();

    private boolean isShowing;

    /** The halves of a split share a scan, and each has a part of the commit. */
    private record Preview(FollowedScan scan, Replica replica, CommitId commit) {}

    /** A tablet that is led here, and a scan of it that is complete. */
    record Watched(Replica replica, FollowedScan scan) {}

    CommitPreviews(Worker folder) {
        this.folder = folder;
    }

    /** The parts whose rows the scan may lack though they lie at or below the timestamp. */
    List<CommitPart> missing(Watched watched, long timestamp) {
        return ReadKeys.all().pendingUpTo(watched.replica.tablet().parts(), timestamp).stream()
                .filter(part -> unshownOf(new Preview(watched.scan, watched.replica, part.id()))
                        .isPresent())
                .toList();
    }

    private Optional<KeyRange> unshownOf(Preview preview) {
        return unshown.getOrDefault(preview, Optional.of(KeyRange.ALL));
    }

    void advance(Supplier<List<Watched>> tablets) {
        if (isShowing) {
            return;
        }
        unshown.keySet()
                .removeIf(preview -> preview.scan.isSpoiled
                        || !preview.replica.isServing()
                        || preview.replica.tablet().parts().get(preview.commit) == null);
        for (Watched watched : tablets.get()) {
            for (CommitPart part : missing(watched, Long.MAX_VALUE)) {
                if (part.state() == CommitPart.State.COMMITTED && PartTimes.isShownAhead(part)) {
                    showChunk(new Preview(watched.scan, watched.replica, part.id()), () -> advance(tablets));
                    return;
                }
            }
        }
    }

    private void showChunk(Preview preview, Runnable next) {
        KeyRange keys = unshownOf(preview).orElseThrow();
        ComingChanges changes = preview.replica.comingChanges(preview.commit, keys, HashBand.ALL, CHUNK_BYTES);
        isShowing = true;
        preview.scan.fold();
        folder.run(() -> changes.read().forEach(preview.scan.tail::apply)).whenComplete((_, failure) -> {
            isShowing = false;
            if (failure == null) {
                unshown.put(preview, keys.after(changes.keys()));
            } else {
                preview.scan.spoil();
            }
            next.run();
        });
    }
}
