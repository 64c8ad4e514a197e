package io.minitable.tablet.backup;

import com.google.protobuf.ByteString;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.BackupPart;
import io.minitable.protocol.StoredRow;
import io.minitable.rpc.Messages;
import java.io.Closeable;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The parts that one backup adds to a range. It holds one of them in memory. */
final class NewLayer implements Closeable {
    private static final RandomGenerator IDS = new SecureRandom();

    private final BackupFiles files;
    private final int number;
    private final long partBytes;
    private final Tally tally;
    private final List<BackupPart> parts = new ArrayList<>();
    private final ByteString.Output file = ByteString.newOutput();
    private PartFormat.@Nullable Writer writer;
    private ByteString firstKey = ByteString.EMPTY;
    private ByteString lastKey = ByteString.EMPTY;
    private long rowBytes;

    NewLayer(BackupFiles files, int number, long partBytes, Tally tally) {
        this.files = files;
        this.number = number;
        this.partBytes = partBytes;
        this.tally = tally;
    }

    /** Takes rows and tombstones in key order. */
    void add(StoredRow row) throws IOException {
        if (writer == null) {
            writer = new PartFormat.Writer(file);
            firstKey = row.getKey();
        }
        writer.add(row);
        lastKey = row.getKey();
        rowBytes += row.getKey().size() + row.getValue().size();
        if (rowBytes >= partBytes) {
            endPart();
        }
    }

    /** Stores what was added since the last part, if anything was. */
    void endPart() throws IOException {
        if (writer == null) {
            return;
        }
        close();
        ByteString content = file.toByteString();
        file.reset();
        rowBytes = 0;
        BackupPart part = BackupPart.newBuilder()
                .setId(IDS.nextLong())
                .setBackupId(files.id())
                .setLayer(number)
                .setKeys(Messages.of(
                        new KeyRange(Key.from(firstKey), Key.from(lastKey).successor())))
                .setFileBytes(content.size())
                .setSha256(PartFormat.sha256(content))
                .build();
        files.write(part, content);
        parts.add(part);
        tally.countFile(content.size());
    }

    List<BackupPart> parts() {
        return parts;
    }

    @Override
    public void close() throws IOException {
        if (writer != null) {
            writer.close();
            writer = null;
        }
    }
}
