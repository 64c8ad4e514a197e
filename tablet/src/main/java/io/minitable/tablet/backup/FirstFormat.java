package io.minitable.tablet.backup;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.protobuf.ByteString;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.BackupManifest;
import io.minitable.protocol.BackupPart;
import io.minitable.protocol.BackupRange;
import io.minitable.protocol.BackupTable;
import io.minitable.protocol.KeySpan;
import io.minitable.rpc.Messages;
import java.util.List;

/** Format 1 has no ranges, indexes or layers. Its manifest lists each table's parts, and where its tablets started. */
final class FirstFormat {
    private FirstFormat() {}

    /** The manifest with a range for each tablet. One of a later format stays as it is. */
    static BackupManifest withRanges(BackupManifest manifest) {
        BackupManifest.Builder changed = manifest.toBuilder();
        changed.getTablesBuilderList().forEach(table -> addRanges(table, manifest.getId()));
        return changed.build();
    }

    private static void addRanges(BackupTable.Builder table, long backupId) {
        PeekingIterator<BackupPart> parts =
                Iterators.peekingIterator(table.getPartsList().iterator());
        List<ByteString> starts = table.getTabletStartKeysList();
        for (int i = 0; i < starts.size(); i++) {
            var keys = new KeyRange(
                    Key.from(starts.get(i)), i + 1 < starts.size() ? Key.from(starts.get(i + 1)) : Key.EMPTY);
            BackupRange.Builder range = table.addRangesBuilder().setKeys(Messages.of(keys));
            while (startsIn(keys, parts)) {
                BackupPart part = parts.next();
                KeySpan.Builder span = range.getKeys().toBuilder().setStart(part.getFirstKey());
                if (startsIn(keys, parts)) {
                    span.setEnd(parts.peek().getFirstKey());
                    range.addCuts(span.getEnd());
                }
                range.addParts(part.toBuilder().setBackupId(backupId).setKeys(span))
                        .setRows(range.getRows() + part.getRows())
                        .setFileBytes(range.getFileBytes() + part.getFileBytes());
            }
        }
        table.clearParts().clearTabletStartKeys();
    }

    private static boolean startsIn(KeyRange keys, PeekingIterator<BackupPart> parts) {
        return parts.hasNext() && keys.contains(Key.from(parts.peek().getFirstKey()));
    }
}
