package io.minitable.gateway.write;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.minitable.core.Key;
import io.minitable.gateway.statement.SpoolSpace;
import io.minitable.rpc.memory.MemoryAccount;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * What a transaction's statements have done to the rows of one table, in order, with an index by key. The entries of a key form a chain,
 * and each carries the one write that the chain has come to. So the last entry of a key is all that a read or a commit needs, and
 * cutting the log off goes back to a savepoint. It spills to the spool. For one thread.
 *
 * <pre>
 * change                   net
 * INSERT 7 (n = 1)         INSERT 7 (n = 1)
 * UPDATE 7 SET n = 2       INSERT 7 (n = 2)
 * DELETE 7                 CHECK that 7 has no row
 * </pre>
 */
final class HeldLog implements AutoCloseable {
    private static final long NONE = -1;
    private static final List<Effect> EFFECTS = List.of(Effect.values());

    /** What a statement's change did to its row. */
    enum Effect {
        /** It added the row, and must fail if the key has one. */
        ADDED,
        APPLIED,
        /** The statement looked at the row, and left it alone. */
        UNAPPLIED
    }

    /**
     * One step of a key's chain.
     *
     * @param statement rises with the order of the statements
     * @param net does what all the key's applied changes up to here would in turn
     */
    record Entry(int statement, Effect effect, Change change, Change net) {
        boolean isApplied() {
            return effect != Effect.UNAPPLIED;
        }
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

    /** How many have an entry. */
    long keys() {
        return keys;
    }

    boolean has(Key key) {
        return index.get(key, NONE) != NONE;
    }

    @SuppressWarnings("ReferenceEquality") // It only saves storing one change twice.
    void append(Entry entry) {
        Key key = entry.change().key();
        long previous = index.get(key, NONE);
        if (previous == NONE) {
            // The index must not run out of room once the record is there.
            index.put(key, NONE);
        }
        boolean hasOwnNet = entry.net() != entry.change();
        byte[] bytes =
                new byte[entry.change().sizeBytes() + (hasOwnNet ? entry.net().sizeBytes() : 0) + 32];
        CodedOutputStream out = CodedOutputStream.newInstance(bytes);
        try {
            out.writeSInt64NoTag(previous);
            out.writeInt32NoTag(entry.statement());
            out.writeInt32NoTag(EFFECTS.indexOf(entry.effect()));
            entry.change().writeTo(out);
            if (hasOwnNet) {
                entry.net().writeTo(out);
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        long position = length();
        records.append(Arrays.copyOf(bytes, out.getTotalBytesWritten()));
        index.put(key, position);
        keys += previous == NONE ? 1 : 0;
        largestHeapBytes = Math.max(largestHeapBytes, entry.net().heapBytes());
    }

    private Link read(long position) {
        CodedInputStream in = CodedInputStream.newInstance(records.read(position));
        try {
            long previous = in.readSInt64();
            int statement = in.readInt32();
            Effect effect = EFFECTS.get(in.readInt32());
            Change change = Change.readFrom(in);
            return new Link(
                    new Entry(statement, effect, change, in.isAtEnd() ? change : Change.readFrom(in)), previous);
        } catch (IOException failure) {
            throw Spool.diskFailure(failure);
        }
    }

    Optional<Entry> last(Key key) {
        long position = index.get(key, NONE);
        return position == NONE ? Optional.empty() : Optional.of(read(position).entry());
    }

    /** The first entry of a key that has one. */
    Entry first(Key key) {
        Link link = read(index.get(key, NONE));
        while (link.previous() != NONE) {
            link = read(link.previous());
        }
        return link.entry();
    }

    /** The key's entries, from the first. */
    List<Entry> chain(Key key) {
        List<Entry> entries = new ArrayList<>();
        for (long position = index.get(key, NONE); position != NONE; ) {
            Link link = read(position);
            entries.add(link.entry());
            position = link.previous();
        }
        return entries.reversed();
    }

    /** Ends the key's chain, so that a new one can take its place. The log can no longer be truncated to before this. */
    void forget(Key key) {
        keys -= has(key) ? 1 : 0;
        index.put(key, NONE);
    }

    /** Drops the entries from this position on. */
    void truncate(long start) {
        for (long position = start; position < length(); position = records.after(position)) {
            Link link = read(position);
            if (link.previous() < start) {
                index.put(link.entry().change().key(), link.previous());
                keys -= link.previous() == NONE ? 1 : 0;
            }
        }
        records.truncate(start);
    }

    /** Shows the entries from this position on that were applied, or are the last of their keys. */
    void forEachFrom(long start, Consumer<Entry> viewer) {
        for (long position = start; position < length(); position = records.after(position)) {
            Entry entry = read(position).entry();
            if (entry.isApplied() || index.get(entry.change().key(), NONE) == position) {
                viewer.accept(entry);
            }
        }
    }

    /** The net change of each key that passes the test, in the order of the keys' last entries. Entries that are added later are left out. */
    Batches nets(Predicate<Change> test) {
        long end = length();
        return new Batches() {
            private long position;

            @Override
            public List<Change> takeBatch() {
                List<Change> batch = new ArrayList<>();
                for (int bytes = 0;
                        position < end && batch.size() < Spool.BATCH_ROWS && bytes < Spool.BATCH_BYTES;
                        position = records.after(position)) {
                    Change net = read(position).entry().net();
                    if (index.get(net.key(), NONE) == position && test.test(net)) {
                        batch.add(net);
                        bytes += net.sizeBytes();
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
