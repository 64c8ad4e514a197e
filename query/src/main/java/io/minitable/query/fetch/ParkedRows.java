package io.minitable.query.fetch;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.minitable.core.MinitableException;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rows that an idle reader has decoded already, and that wait for it on the disk. For one thread. It can be used again after it is closed. */
public final class ParkedRows implements Rows, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ParkedRows.class);

    private final Spools spools;
    private final Cancellation cancellation;

    /** Those that the disk has not taken. They follow the others. */
    private final Queue<@Nullable Object[]> unwritten = new ArrayDeque<>(1);

    private Spools.@Nullable Spool spool;

    public ParkedRows(Spools spools, Cancellation cancellation) {
        this.spools = spools;
        this.cancellation = cancellation;
    }

    /** The row stays in memory until {@link #rest}. */
    public void add(@Nullable Object[] row) {
        unwritten.add(row);
    }

    /** Stops counting the row that was read last, and says whether all the others are on the disk now. */
    public boolean rest() {
        if (spool != null) {
            spool.releaseTaken();
        }
        try {
            for (; !unwritten.isEmpty(); unwritten.remove()) {
                var row = unwritten.element();
                spool = spool == null ? spools.new Spool(cancellation) : spool;
                spool.write(encode(row), ParkedRows::decode, Arrays.stream(row).anyMatch(List.class::isInstance));
            }
        } catch (IOException | MinitableException failure) {
            LOG.debug("An idle cursor keeps its rows in memory", failure);
        }
        return unwritten.isEmpty();
    }

    @Override
    public @Nullable Object @Nullable [] next() {
        Feed.Chunk chunk = spool == null ? null : spool.next();
        return chunk == null ? unwritten.poll() : chunk.rows().getFirst();
    }

    /** Values may be in the engine's forms or in SQL's. Only this process reads them back, from a file that has no name. */
    private static BytesValue encode(@Nullable Object[] row) throws IOException {
        ByteString.Output bytes = ByteString.newOutput();
        try (var out = new ObjectOutputStream(bytes)) {
            out.writeObject(row);
        }
        return BytesValue.of(bytes.toByteString());
    }

    private static Feed.Chunk decode(byte[] bytes) throws IOException {
        try (var in =
                new ObjectInputStream(BytesValue.parseFrom(bytes).getValue().newInput())) {
            return new Feed.Chunk.Decoded(List.of(), List.<@Nullable Object[]>of((@Nullable Object[]) in.readObject()));
        } catch (ClassNotFoundException damaged) {
            throw new IOException(damaged);
        }
    }

    @Override
    public void close() {
        unwritten.clear();
        if (spool != null) {
            spool.close();
            spool = null;
        }
    }
}
