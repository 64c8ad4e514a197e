package io.minitable.gateway.write;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.minitable.client.Write;
import io.minitable.core.Key;
import io.minitable.gateway.statement.SpoolSpace;
import io.minitable.rpc.memory.MemoryAccount;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one table that a transaction has locked, and what it has written to them, in order, with an index by key. Each entry has the
 * one write that the key's changes have come to. So the last entry of a key is all that a read or a commit needs, and cutting the log off
 * goes back to a savepoint. It spills to the spool. For one thread.
 *
 * <pre>
 * step                     net
 * lock 7                   none
 * INSERT 7 (n = 1)         INSERT 7 (n = 1)
 * UPDATE 7 SET n = 2       INSERT 7 (n = 2)
 * DELETE 7                 CHECK that 7 has no row
 * </pre>
 */
final class HeldLog implements AutoCloseable {
    private static final long NONE = -1;

    /**
     * @param version the commit timestamp of the stored row when the key was locked, 0 if it had none, or {@link #UNLOCKED}
     * @param net does what all the key's changes so far would in turn. Null if there are none
     */
    record Entry(Key key, long version, @Nullable Write net) {
        /** For a key that no rival can want. */
        static final long UNLOCKED = -1;
    }

    private record Link(Entry entry, long previous) {}

    private final RecordFile records;

    /** The position of each key's last entry. */
    private final SeenKeys index;

    private long keys;
    private int largestHeapBytes;

    HeldLog(SpoolSpace space, MemoryAccount memory) {
        this.records = new RecordFile(space, memory);
        this.index = SeenKeys.withValues(memory, space);
    }

    /** The position of the next entry, and the bytes of those before it. */
    long length() {
        return records.length();
    }

    boolean has(Key key) {
        return index.get(key, NONE) != NONE;
    }

    void append(Entry entry) {
        Key key = entry.key();
        long previous = index.get(key, NONE);
        if (previous == NONE) {
            // The index must not run out of room once the record is there.
            index.put(key, NONE);
        }
        Change change = entry.net() == null ? Change.check(key) : Change.of(entry.net());
        byte[] bytes = new byte[change.sizeBytes() + 32];
        CodedOutputStream out = CodedOutputStream.newInstance(bytes);
        try {
            out.writeSInt64NoTag(previous);
            out.writeSInt64NoTag(entry.version());
            out.writeBoolNoTag(entry.net() != null);
            change.writeTo(out);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        long position = length();
        records.append(Arrays.copyOf(bytes, out.getTotalBytesWritten()));
        index.put(key, position);
        keys += previous == NONE ? 1 : 0;
        largestHeapBytes = Math.max(largestHeapBytes, change.heapBytes());
    }

    private Link read(long position) {
        CodedInputStream in = CodedInputStream.newInstance(records.read(position));
        try {
            long previous = in.readSInt64();
            long version = in.readSInt64();
            boolean hasNet = in.readBool();
            Write write = Change.readFrom(in).write();
            return new Link(new Entry(write.key(), version, hasNet ? write : null), previous);
        } catch (IOException failure) {
            throw Spool.diskFailure(failure);
        }
    }

    Optional<Entry> last(Key key) {
        long position = index.get(key, NONE);
        return position == NONE ? Optional.empty() : Optional.of(read(position).entry());
    }

    /** Drops the entries from this position on. */
    void truncate(long start) {
        for (long position = start; position < length(); position = records.after(position)) {
            Link link = read(position);
            if (link.previous() < start) {
                index.put(link.entry().key(), link.previous());
                keys -= link.previous() == NONE ? 1 : 0;
            }
        }
        records.truncate(start);
    }

    /** What the view makes of each key's last entry, if anything, in the order of those. Entries that are added later are left out. */
    Batches latest(Function<Entry, Optional<Write>> view) {
        long end = length();
        return new Batches() {
            private long position;

            @Override
            public List<Change> takeBatch() {
                List<Change> batch = new ArrayList<>();
                for (int bytes = 0;
                        position < end && batch.size() < Spool.BATCH_ROWS && bytes < Spool.BATCH_BYTES;
                        position = records.after(position)) {
                    Entry entry = read(position).entry();
                    Optional<Write> write =
                            index.get(entry.key(), NONE) == position ? view.apply(entry) : Optional.empty();
                    if (write.isPresent()) {
                        batch.add(Change.of(write.get()));
                        bytes += batch.getLast().sizeBytes();
                    }
                }
                return batch;
            }

            @Override
            public long heapBytes(int batches) {
                long fullBatch =
                        (long) Spool.BATCH_BYTES + Spool.BATCH_ROWS * Change.HEAP_OVERHEAD_BYTES + largestHeapBytes;
                return Math.min(batches * fullBatch, end + keys * Change.HEAP_OVERHEAD_BYTES);
            }
        };
    }

    @Override
    public void close() {
        index.close();
        records.close();
    }
}
