package io.minitable.sql.fragment;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.minitable.protocol.RowBatch;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The small side of a join, which every server is given. It is named by its content, so whatever was made of it can be
 * kept under that name for good. In a plan whose sides have not run yet, it has the side's name and no batches.
 *
 * @param batches at least one, so that the types are known
 */
public record Broadcast(String name, List<RowBatch> batches) {
    /** A batch is sent in one message, and is ended at about this size. */
    public static final int BATCH_BYTES = 1 << 20;

    public static Broadcast of(List<RowBatch> batches) {
        Hasher content = Hashing.sha256().newHasher();
        for (RowBatch batch : batches) {
            content.putString(batch.getTypesList().toString(), StandardCharsets.UTF_8)
                    .putInt(batch.getCells().size())
                    .putBytes(batch.getCells().asReadOnlyByteBuffer());
        }
        return new Broadcast("side_" + content.hash(), List.copyOf(batches));
    }

    public int rowCount() {
        return batches.stream().mapToInt(RowBatch::getRowCount).sum();
    }

    public long bytes() {
        return batches.stream().mapToLong(RowBatch::getSerializedSize).sum();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Broadcast broadcast && name.equals(broadcast.name);
    }

    @Override
    public int hashCode() {
        return name.hashCode();
    }

    @Override
    public String toString() {
        return name;
    }
}
