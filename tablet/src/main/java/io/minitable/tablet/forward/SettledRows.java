package io.minitable.tablet.forward;

import io.minitable.core.CellSet;
import io.minitable.core.HashBand;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.Lineage;
import io.minitable.tablet.api.Changes;
import io.minitable.tablet.api.LocalTablet;
import io.minitable.tablet.api.TabletView;
import java.util.Optional;

/**
 * One reading of a tablet's rows as of a settled time. The store may have later writes and half a commit, so the rows are wound back
 * through the change log. It is made on the loop and read once, on a worker.
 */
final class SettledRows {
    private final TabletView view;
    private final Lineage lineage;
    private final HashBand hashes;
    private final CellSet unsampled;
    private final long completeFrom;
    private final long settled;

    private SettledRows(LocalTablet tablet, HashBand hashes, CellSet unsampled, long completeFrom) {
        this.unsampled = unsampled;
        this.view = tablet.view();
        this.lineage = tablet.lineage();
        this.hashes = hashes;
        this.completeFrom = completeFrom;
        this.settled = tablet.settled();
    }

    /** Whether the change log reaches back to the settled time. */
    static boolean areAvailable(LocalTablet tablet, HashBand hashes, CellSet unsampled) {
        return tablet.completeFrom(hashes, unsampled).orElse(Long.MAX_VALUE) <= tablet.settled();
    }

    /** The rows with NULL in the unsampled cells. Fails with 57P03 unless they {@link #areAvailable}. */
    static SettledRows of(LocalTablet tablet, HashBand hashes, CellSet unsampled) {
        if (!areAvailable(tablet, hashes, unsampled)) {
            throw unsettled();
        }
        return new SettledRows(
                tablet,
                hashes,
                unsampled,
                tablet.completeFrom(hashes, unsampled).orElseThrow());
    }

    Lineage lineage() {
        return lineage;
    }

    /**
     * A chunk from the start of the keys, as of the wanted time if the log allows, and otherwise the settled one. Fails with 57P03 if too
     * much has changed even since that.
     */
    RowChunk read(KeyRange keys, long wantedAt, int maxBytes, int maxChangeBytes) {
        try (view) {
            RowChunk chunk = RowChunk.read(view, keys, hashes, unsampled, maxBytes);
            Optional<RowChunk> wanted = completeFrom <= wantedAt && wantedAt < settled
                    ? woundBack(chunk, wantedAt, maxChangeBytes)
                    : Optional.empty();
            return wanted.or(() -> woundBack(chunk, settled, maxChangeBytes)).orElseThrow(SettledRows::unsettled);
        }
    }

    private Optional<RowChunk> woundBack(RowChunk chunk, long at, int maxBytes) {
        if (at == view.at()) {
            return Optional.of(chunk);
        }
        Changes since = view.changes(chunk.keys(), hashes, at, maxBytes);
        return since.reach(chunk.keys(), view.at()) ? Optional.of(chunk.undo(since, unsampled)) : Optional.empty();
    }

    private static MinitableException unsettled() {
        return SqlState.UNAVAILABLE.error("the tablet has no settled time at which it can show these sampled rows");
    }
}
