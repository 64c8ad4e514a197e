package io.minitable.gateway.write;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.minitable.core.MinitableException;
import io.minitable.gateway.statement.SpoolSpace;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Changes that are all added first and then taken in batches, in order unless they are interleaved. Beyond one batch, or a small one while memory is short, they wait on disk. */
final class Spool implements Batches, AutoCloseable {
    static final int BATCH_ROWS = 4096;

    static final int BATCH_BYTES = 2 << 20;
    private static final int BUFFER_BYTES = 64 << 10;

    /** Where a batch lies in the file. */
    private record Spilled(long position, int changes) {}

    private final SpoolSpace space;
    private final Claim claim;
    private final int batchBytes;
    private final Deque<Spilled> spilled = new ArrayDeque<>();
    private List<Change> newest = new ArrayList<>();
    private int newestBytes;
    private long newestHeapBytes;
    private long largestHeapBytes;
    private long count;
    private long reservedBytes;
    private @Nullable FileChannel file;

    Spool(SpoolSpace space, MemoryAccount memory) {
        this(space, memory, BATCH_BYTES);
    }

    Spool(SpoolSpace space, MemoryAccount memory, int batchBytes) {
        this.space = space;
        this.claim = memory.claim(Use.SPARE);
        this.batchBytes = batchBytes;
    }

    static Spool of(StatementContext context) {
        return new Spool(context.session().quota().spool(), context.services().memory());
    }

    void add(Change change) {
        if (newest.size() == BATCH_ROWS || newestBytes >= batchBytes) {
            spill();
        }
        newest.add(change);
        newestBytes += change.sizeBytes();
        newestHeapBytes += change.heapBytes();
        largestHeapBytes = Math.max(largestHeapBytes, newestHeapBytes);
        count++;
        if (!claim.tryResize(newestHeapBytes)) {
            spill();
        }
    }

    /** How many changes were added. */
    long count() {
        return count;
    }

    @Override
    public long heapBytes(int batches) {
        return largestHeapBytes * Math.min(batches, spilled.size() + (newest.isEmpty() ? 0 : 1));
    }

    /** Shows each batch, and keeps them all. */
    void peekBatches(Consumer<List<Change>> viewer) {
        spilled.forEach(place -> viewer.accept(readBatch(place)));
        viewer.accept(newest);
    }

    /** The batches from the first on, which the spool keeps. */
    Batches reader() {
        Iterator<Spilled> places = spilled.iterator();
        Iterator<List<Change>> last = List.of(newest).iterator();
        return new Batches() {
            @Override
            public List<Change> takeBatch() {
                return places.hasNext() ? readBatch(places.next()) : Iterators.getNext(last, List.of());
            }

            @Override
            public long heapBytes(int batches) {
                return Spool.this.heapBytes(batches);
            }
        };
    }

    /**
     * Makes the batches come in turn from a few evenly spaced places. Changes in key order would otherwise keep one tablet
     * busy at a time. Only for changes of distinct keys, whose order nobody relies on.
     */
    void interleave() {
        List<Spilled> inOrder = List.copyOf(spilled);
        int stride = Math.ceilDiv(inOrder.size(), Sender.BATCHES_IN_FLIGHT);
        spilled.clear();
        for (int first = 0; first < stride; first++) {
            for (int i = first; i < inOrder.size(); i += stride) {
                spilled.add(inOrder.get(i));
            }
        }
    }

    boolean isEmpty() {
        return spilled.isEmpty() && newest.isEmpty();
    }

    @Override
    public List<Change> takeBatch() {
        if (!spilled.isEmpty()) {
            return readBatch(spilled.remove());
        }
        List<Change> batch = newest;
        newest = List.of();
        return batch;
    }

    private void spill() {
        space.reserve(newestBytes);
        reservedBytes += newestBytes;
        try {
            if (file == null) {
                file = space.newFile();
            }
            spilled.add(new Spilled(file.position(file.size()).position(), newest.size()));
            CodedOutputStream out = CodedOutputStream.newInstance(Channels.newOutputStream(file), BUFFER_BYTES);
            for (Change change : newest) {
                change.writeTo(out);
            }
            out.flush();
        } catch (IOException failure) {
            throw diskFailure(failure);
        }
        newest = new ArrayList<>();
        newestBytes = 0;
        newestHeapBytes = 0;
        claim.close();
    }

    private List<Change> readBatch(Spilled place) {
        try {
            CodedInputStream reader = CodedInputStream.newInstance(
                    Channels.newInputStream(requireNonNull(file).position(place.position)), BUFFER_BYTES);
            List<Change> batch = new ArrayList<>(place.changes);
            for (int i = 0; i < place.changes; i++) {
                batch.add(Change.readFrom(reader));
            }
            return batch;
        } catch (IOException failure) {
            throw diskFailure(failure);
        }
    }

    @Override
    public void close() {
        claim.close();
        space.release(reservedBytes);
        reservedBytes = 0;
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException failure) {
            throw diskFailure(failure);
        }
    }

    static MinitableException diskFailure(IOException failure) {
        return MinitableException.ofDisk("the gateway cannot spool the rows to be written", failure);
    }
}
