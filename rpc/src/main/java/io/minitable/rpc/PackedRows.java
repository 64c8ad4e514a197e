package io.minitable.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.RowValue;
import io.minitable.protocol.SnapshotChunk;
import io.minitable.protocol.StoredRow;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/**
 * The rows of a {@link SnapshotChunk}. They travel as one string of bytes, so a loop passes them on without looking at any,
 * and each is parsed by the thread that gets it from this list.
 */
public final class PackedRows extends AbstractList<StoredRow> implements RandomAccess {
    private final ByteString bytes;
    private final int[] starts;
    private final int[] lengths;

    /** It takes time for each row. */
    public PackedRows(SnapshotChunk chunk) {
        this.bytes = chunk.getRows();
        this.starts = new int[chunk.getRowCount()];
        this.lengths = new int[starts.length];
        CodedInputStream in = bytes.newCodedInput();
        try {
            for (int row = 0; row < starts.length; row++) {
                lengths[row] = in.readUInt32();
                starts[row] = in.getTotalBytesRead();
                in.skipRawBytes(lengths[row]);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Packs rows as they come, so that none has to be kept or fetched from memory again. */
    public static final class Packer {
        private final ByteString.Output bytes = ByteString.newOutput();
        private final CodedOutputStream out = CodedOutputStream.newInstance(bytes);
        private int rowCount;
        private int mostCells;

        public void add(StoredRow row) {
            rowCount++;
            mostCells = Math.max(mostCells, RowValue.cellCount(row.getValue()));
            try {
                out.writeMessageNoTag(row);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        /** A chunk that has only its rows so far. */
        public SnapshotChunk.Builder chunk() {
            try {
                out.flush();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return SnapshotChunk.newBuilder()
                    .setRows(bytes.toByteString())
                    .setRowCount(rowCount)
                    .setMostCells(mostCells);
        }
    }

    /** A chunk that has only these rows so far. */
    public static SnapshotChunk.Builder pack(Iterable<StoredRow> rows) {
        var packer = new Packer();
        rows.forEach(packer::add);
        return packer.chunk();
    }

    /** The rows of some of the chunk's keys. */
    public List<StoredRow> within(KeyRange keys) {
        return stream().filter(row -> keys.contains(Key.from(row.getKey()))).toList();
    }

    @Override
    public StoredRow get(int row) {
        CodedInputStream in =
                bytes.substring(starts[row], starts[row] + lengths[row]).newCodedInput();
        in.enableAliasing(true);
        try {
            return StoredRow.parseFrom(in);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public int size() {
        return starts.length;
    }
}
