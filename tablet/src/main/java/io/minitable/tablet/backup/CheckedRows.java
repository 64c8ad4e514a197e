package io.minitable.tablet.backup;

import io.minitable.protocol.BackupPart;
import io.minitable.protocol.BackupRange;
import io.minitable.protocol.BackupTask;
import io.minitable.protocol.StoredRow;
import io.minitable.rpc.Messages;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows that a backup has for some keys of a range. Any damage fails with XX001. */
final class CheckedRows implements Closeable {
    private final BackupTask.ReadRange request;
    private final Tally tally;
    private final LayeredRows versions;
    private final RowsChecksum checksum = new RowsChecksum();
    private final String location;
    private final int batchesInFlight;

    /** A share of a range has no checksum of its own, beside those of its files. */
    private final boolean isWhole;

    CheckedRows(Chain chain, BackupTask.ReadRange request, Tally tally) throws IOException {
        this.request = request;
        this.tally = tally;
        this.isWhole = request.getKeys().equals(request.getRange().getKeys());
        this.location = chain.own().location();
        List<BackupPart> parts = LayeredRows.within(
                Messages.range(request.getKeys()), chain.own().partsOf(request.getRange()));
        long bytesToRead = LayeredRows.bytesToRead(parts);
        this.batchesInFlight = PartLoader.batchesIn(tally.memory().laneBytes() - bytesToRead);
        long bytesToRestore = bytesToRead + batchesInFlight * PartLoader.HELD_BYTES_A_BATCH;
        // A verification vouches for a restore.
        tally.memory().requireRoomFor(bytesToRestore);
        tally.memory().obtain(request.hasTable() ? bytesToRestore : bytesToRead);
        this.versions = new LayeredRows(parts, part -> {
            tally.countFile(part.getFileBytes());
            return chain.backup(part.getBackupId()).read(part);
        });
    }

    /** For how many a restore has obtained memory. */
    int batchesInFlight() {
        return batchesInFlight;
    }

    /** The next in key order, or null after the last. */
    @Nullable
    StoredRow next() throws IOException {
        for (var version = versions.next(); version != null; version = versions.next()) {
            StoredRow row = version.row();
            if (!PartFormat.isTombstone(row)) {
                if (isWhole) {
                    checksum.add(version.key().bytes(), row.getValue().toByteArray(), row.getCommitTimestamp());
                }
                tally.countRow(row.getKey().size() + row.getValue().size());
                return row;
            }
        }
        tally.endStep();
        BackupRange range = request.getRange();
        if (isWhole
                && (checksum.rows() != range.getRows()
                        || (range.hasRowsChecksum() && checksum.value() != range.getRowsChecksum()))) {
            throw ManifestFormat.damaged(
                    "the parts at %s do not add up to the rows that were backed up".formatted(location));
        }
        return null;
    }

    @Override
    public void close() throws IOException {
        versions.close();
    }

    void skipAll() throws IOException {
        while (next() != null) {
            // Reading is checking.
        }
    }
}
