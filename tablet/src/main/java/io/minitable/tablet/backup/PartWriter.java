package io.minitable.tablet.backup;

import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Counter;
import io.minitable.core.HashBand;
import io.minitable.core.LiveSettings;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.protocol.BackupPart;
import io.minitable.protocol.BackupTask;
import io.minitable.protocol.BackupTaskResult;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Messages;
import io.minitable.tablet.api.RowCursor;
import io.minitable.tablet.api.StoredRow;
import io.minitable.tablet.api.TabletView;
import io.minitable.tablet.storage.StoreException;
import java.io.IOException;

/** Writes parts from pinned tablets, all of them together at the node's pace. Any worker may use it. */
final class PartWriter {
    private static final int PACE_STEP_BYTES = 32 << 10;

    private final Settings settings;
    private final RateLimiter pace;
    private final Counter bytesRead;

    PartWriter(Environment environment) {
        settings = environment.settings();
        pace = RateLimiter.create(settings.get(LiveSettings.BACKUP_PACE).doubleValue());
        bytesRead = Counter.builder("minitable.backup.read.bytes")
                .description("Rows that this node has read for backups")
                .register(environment.meters());
    }

    BackupTaskResult.Builder write(
            BackupFiles files, long partId, BackupTask.WritePart request, TabletView view, Cancellation cancellation)
            throws IOException {
        BackupTaskResult.Builder result = BackupTaskResult.newBuilder();
        BackupPart.Builder part = BackupPart.newBuilder().setId(partId);
        ByteString.Output file = ByteString.newOutput();
        try (RowCursor rows = view.rows(Messages.range(request.getKeys()), HashBand.ALL);
                var writer = new PartFormat.Writer(file)) {
            long pacedBytes = 0;
            for (StoredRow row = rows.next(); row != null; row = rows.next()) {
                if (part.getRowBytes() >= request.getRowBytes()) {
                    result.setResumeKey(row.key().toByteString());
                    break;
                }
                add(row, writer, part);
                if (part.getRowBytes() - pacedBytes >= PACE_STEP_BYTES) {
                    keepPace(part.getRowBytes() - pacedBytes, cancellation);
                    pacedBytes = part.getRowBytes();
                }
            }
            keepPace(part.getRowBytes() - pacedBytes, cancellation);
        } catch (StoreException failure) {
            // Another replica has the same rows.
            throw SqlState.UNAVAILABLE.error("a replica could not be read: " + failure.getMessage());
        }
        if (part.getRows() > 0) {
            ByteString content = file.toByteString();
            result.setPart(part.setFileBytes(content.size()).setSha256(PartFormat.sha256(content)));
            files.write(result.getPart(), content);
        }
        return result;
    }

    private static void add(StoredRow row, PartFormat.Writer writer, BackupPart.Builder part) throws IOException {
        if (part.getRows() == 0) {
            part.setFirstKey(row.key().toByteString());
        }
        writer.add(row.toMessage());
        part.setRows(part.getRows() + 1)
                .setRowBytes(part.getRowBytes() + row.key().bytes().length + row.value().length);
    }

    private void keepPace(long bytes, Cancellation cancellation) {
        if (bytes > 0) {
            bytesRead.increment((double) bytes);
            pace.setRate(settings.get(LiveSettings.BACKUP_PACE).doubleValue());
            pace.acquire(Math.toIntExact(bytes));
        }
        cancellation.check();
    }
}
