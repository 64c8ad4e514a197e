package io.minitable.tablet.backup;

import com.google.protobuf.ByteString;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.BackupPart;
import io.minitable.protocol.BackupRange;
import io.minitable.protocol.BackupTask;
import io.minitable.protocol.BackupTaskResult;
import io.minitable.rpc.Messages;
import io.minitable.tablet.api.RowCursor;
import io.minitable.tablet.api.StoredRow;
import io.minitable.tablet.storage.StoreException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Backs up one pinned tablet. It walks the tablet's rows beside those that the base has for the same keys, and writes only the
 * differences. A full backup is the case of an empty base.
 *
 * <p>Rows are compared by their bytes, and never by their age. So an increment is exact whatever lies between it and its
 * base: a forced tablet that went back in time, or a restore that brought old rows in.
 */
final class RangeWriter {
    /** A range whose layers would take more to read is written whole. That bounds a reader's memory, and a chain's depth. */
    private static final long MAX_BYTES_TO_READ = 128L << 20;

    private final Chain chain;
    private final BackupTask.WriteRange request;
    private final KeyRange keys;
    private final Supplier<RowCursor> tablet;
    private final Tally tally;
    private final long partBytes;

    RangeWriter(Chain chain, BackupTask.WriteRange request, Supplier<RowCursor> tablet, Tally tally) {
        this.chain = chain;
        this.request = request;
        this.keys = Messages.range(request.getRange().getKeys());
        this.tablet = tablet;
        this.tally = tally;
        // On a small heap, two writers still fit in their lane.
        this.partBytes = Math.min(request.getPartBytes(), tally.memory().laneBytes() / 4);
    }

    static BackupTaskResult.Builder resultOf(BackupRange index) {
        return BackupTaskResult.newBuilder()
                .setRange(index.toBuilder().clearParts())
                .setRows(index.getRows())
                .setFileBytes(index.getNewFileBytes())
                .addAllUsedBackupIds(index.getPartsList().stream()
                        .map(BackupPart::getBackupId)
                        .distinct()
                        .toList());
    }

    BackupTaskResult.Builder write() throws IOException {
        try {
            return writeOver(baseParts());
        } catch (MinitableException failure) {
            if (!failure.is(SqlState.DATA_CORRUPTED) || request.getBaseRangesCount() == 0) {
                throw failure;
            }
            return writeOver(List.of())
                    .setNotice("a tablet was copied whole, since its base could not be used: " + failure.getMessage());
        }
    }

    private List<BackupPart> baseParts() throws IOException {
        List<BackupPart> parts = new ArrayList<>();
        for (BackupRange range : request.getBaseRangesList()) {
            parts.addAll(
                    LayeredRows.within(keys, chain.backup(request.getBaseId()).partsOf(range)));
        }
        // A restore holds the new layer too, and the rows that it is sending.
        long furtherBytes = bytesToWrite() + LayeredRows.LAYER_OVERHEAD_BYTES + PartLoader.MAX_HELD_BYTES;
        long maxBytes = Math.min(MAX_BYTES_TO_READ, tally.memory().maxBytes() - furtherBytes);
        return LayeredRows.bytesToRead(parts) > maxBytes ? List.of() : parts;
    }

    /** A part that does not compress, and the copy that is read back or the buffer's spare room. */
    private long bytesToWrite() {
        return 2 * partBytes;
    }

    private BackupTaskResult.Builder writeOver(List<BackupPart> baseParts) throws IOException {
        int layer =
                baseParts.stream().mapToInt(part -> part.getLayer() + 1).max().orElse(0);
        tally.memory().obtain(LayeredRows.bytesToRead(baseParts) + bytesToWrite());
        try (RowCursor rows = tablet.get();
                var base = new LayeredRows(baseParts, this::readBase);
                var added = new NewLayer(chain.own(), layer, partBytes, tally)) {
            var differences = new Differences(base, added);
            BackupRange.Builder range = scan(rows, differences, added);
            baseParts.stream().filter(differences.stillNeeded::contains).forEach(range::addParts);
            range.addAllParts(added.parts()).setNewFileBytes(bytesOf(added.parts()));
            return resultOf(chain.own()
                    .writeIndex(
                            range.setFileBytes(bytesOf(range.getPartsList())).build()));
        } catch (StoreException failure) {
            // Another replica has the same rows.
            throw SqlState.UNAVAILABLE.error("a replica could not be read: " + failure.getMessage());
        }
    }

    private ByteString readBase(BackupPart part) {
        tally.endStep();
        return chain.backup(part.getBackupId()).read(part);
    }

    /** A part ends at each cut, however few rows have changed, so that a reader of one share fetches little of the others. */
    private BackupRange.Builder scan(RowCursor rows, Differences differences, NewLayer added) throws IOException {
        var checksum = new RowsChecksum();
        List<ByteString> cuts = new ArrayList<>();
        long bytesSinceCut = 0;
        for (StoredRow row = rows.next(); row != null; row = rows.next()) {
            if (bytesSinceCut >= partBytes) {
                added.endPart();
                cuts.add(row.key().toByteString());
                bytesSinceCut = 0;
            }
            differences.add(row);
            checksum.add(row.key().bytes(), row.value(), row.commitTimestamp());
            int bytes = row.key().bytes().length + row.value().length;
            bytesSinceCut += bytes;
            tally.countRow(bytes);
        }
        differences.deleteBefore(null);
        added.endPart();
        tally.endStep();
        BackupRange.Builder range =
                request.getRange().toBuilder().setRows(checksum.rows()).setRowsChecksum(checksum.value());
        int stride = Math.ceilDiv(cuts.size() + 1, request.getMaxCuts() + 1);
        for (int i = stride - 1; i < cuts.size(); i += stride) {
            range.addCuts(cuts.get(i));
        }
        return range;
    }

    private static long bytesOf(List<BackupPart> parts) {
        return parts.stream().mapToLong(BackupPart::getFileBytes).sum();
    }

    /** Takes the tablet's rows in key order, and adds to the new layer what the base lacks, has otherwise, or has too many. */
    private static final class Differences {
        private final LayeredRows base;
        private final NewLayer added;

        /** The base's parts that still decide some key. The new layer hides all that the others have. */
        private final Set<BackupPart> stillNeeded = new HashSet<>();

        private LayeredRows.@Nullable Version old;

        Differences(LayeredRows base, NewLayer added) throws IOException {
            this.base = base;
            this.added = added;
            this.old = base.next();
        }

        void add(StoredRow row) throws IOException {
            deleteBefore(row.key());
            var current = row.toMessage();
            if (old != null && old.row().equals(current)) {
                stillNeeded.add(old.part());
            } else {
                added.add(current);
            }
            if (old != null && old.key().equals(row.key())) {
                old = base.next();
            }
        }

        /** The tablet lacks the base's next keys, up to this one or, with null, to the end. */
        void deleteBefore(@Nullable Key key) throws IOException {
            while (old != null && (key == null || old.key().compareTo(key) < 0)) {
                if (PartFormat.isTombstone(old.row())) {
                    stillNeeded.add(old.part());
                } else {
                    added.add(PartFormat.tombstoneOf(old.row()));
                }
                old = base.next();
            }
        }
    }
}
