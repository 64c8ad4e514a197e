package io.minitable.gateway.write;

import static java.util.Objects.requireNonNull;

import io.minitable.gateway.statement.SpoolSpace;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import org.jspecify.annotations.Nullable;

/**
 * Byte strings that are appended, and read again by their positions. The newest are on the heap, and all others in a file of the spool,
 * which a small transaction never opens. For one thread.
 */
final class RecordFile implements AutoCloseable {
    private static final int MAX_TAIL_BYTES = 1 << 20;
    private static final int WINDOW_BYTES = 16 << 10;

    private final SpoolSpace space;
    private final Claim claim;
    private @Nullable FileChannel file;
    private long fileBytes;

    /** The records from {@link #fileBytes} on, up to its position. */
    private ByteBuffer tail = ByteBuffer.allocate(0);

    /** What was last read from the file, at {@link #windowStart}. */
    private ByteBuffer window = ByteBuffer.allocate(0);

    private long windowStart;

    RecordFile(SpoolSpace space, MemoryAccount memory) {
        this.space = space;
        this.claim = memory.claim(Use.SPARE);
    }

    /** The position of the next record. */
    long length() {
        return fileBytes + tail.position();
    }

    /** If it fails, nothing has been added. */
    void append(byte[] record) {
        int bytes = Integer.BYTES + record.length;
        if (tail.remaining() < bytes && !tryGrowTail(bytes)) {
            spill(tail.duplicate().flip());
            tail.clear();
        }
        if (tail.remaining() >= bytes) {
            tail.putInt(record.length).put(record);
        } else {
            spill(ByteBuffer.allocate(bytes).putInt(record.length).put(record).flip());
        }
    }

    private boolean tryGrowTail(int bytes) {
        int capacity = 2 * (tail.position() + bytes);
        if (capacity > MAX_TAIL_BYTES || !claim.tryResize(capacity)) {
            return false;
        }
        tail = ByteBuffer.allocate(capacity).put(tail.flip());
        return true;
    }

    private void spill(ByteBuffer bytes) {
        space.reserve(bytes.limit());
        try {
            file = file == null ? space.newFile() : file;
            while (bytes.hasRemaining()) {
                file.write(bytes, fileBytes + bytes.position());
            }
        } catch (IOException failure) {
            space.release(bytes.limit());
            throw Spool.diskFailure(failure);
        }
        fileBytes += bytes.limit();
    }

    /** The record at this position, which is valid until the next call. */
    ByteBuffer read(long position) {
        return bytesAt(
                position + Integer.BYTES, bytesAt(position, Integer.BYTES).getInt());
    }

    /** The position of the record behind this one. */
    long after(long position) {
        return position + Integer.BYTES + bytesAt(position, Integer.BYTES).getInt();
    }

    private ByteBuffer bytesAt(long position, int count) {
        if (position >= fileBytes) {
            return tail.slice((int) (position - fileBytes), count);
        }
        if (count > WINDOW_BYTES) {
            return load(position, count);
        }
        if (position < windowStart || position + count > windowStart + window.limit()) {
            window = load(position, (int) Math.min(WINDOW_BYTES, fileBytes - position));
            windowStart = position;
        }
        return window.slice((int) (position - windowStart), count);
    }

    private ByteBuffer load(long position, int count) {
        ByteBuffer bytes = ByteBuffer.allocate(count);
        try {
            while (bytes.hasRemaining()) {
                if (requireNonNull(file).read(bytes, position + bytes.position()) < 0) {
                    throw new EOFException();
                }
            }
        } catch (IOException failure) {
            throw Spool.diskFailure(failure);
        }
        return bytes.flip();
    }

    /** Drops the records from this position on. */
    void truncate(long position) {
        if (position < fileBytes) {
            try {
                requireNonNull(file).truncate(position);
            } catch (IOException failure) {
                throw Spool.diskFailure(failure);
            }
            space.release(fileBytes - position);
            fileBytes = position;
            window.limit(0);
        }
        tail.position((int) (position - fileBytes));
    }

    @Override
    public void close() {
        claim.close();
        space.release(fileBytes);
        fileBytes = 0;
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException failure) {
            throw Spool.diskFailure(failure);
        }
    }
}
