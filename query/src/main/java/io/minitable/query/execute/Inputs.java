package io.minitable.query.execute;

import com.google.common.collect.Iterators;
import io.minitable.core.MinitableException;
import io.minitable.engine.RowBatches;
import io.minitable.protocol.RowBatch;
import io.minitable.query.evaluate.KeyParts;
import io.minitable.query.evaluate.Rows;
import io.minitable.query.fetch.Feed;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;
import io.minitable.sql.emit.DuckDbSql;
import io.minitable.sql.emit.EngineValues;
import io.minitable.sql.type.SqlType;
import io.minitable.vector.page.Page;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The feeds of one run, and the chunks of them that it holds on the heap. Their size is counted in <em>cells</em>: one for
 * each value, and more for long ones.
 */
final class Inputs implements AutoCloseable {
    private static final int BYTES_IN_A_CELL = 32;

    /** What a cell takes on the heap once it is decoded. */
    private static final int HEAP_BYTES_FOR_A_CELL = 48;

    /** A larger run's result may stay behind an idle cursor, and must not crowd out the runs of panels. */
    private static final long PANEL_BYTES = 2 << 20;

    private final Claim claim;
    private final Map<String, Input> inputs = new LinkedHashMap<>();

    /** By a read and a number of keys. */
    private final Map<Map.Entry<String, Integer>, KeyParts> cuts = new ConcurrentHashMap<>();

    private long heldCells;
    private long heldBytes;
    private long heldRows;
    private long claimedBytes;

    private record Input(Queue<Feed.Chunk> held, Feed rest) {
        Feed.@Nullable Chunk take() {
            return held.isEmpty() ? rest.next() : held.remove();
        }
    }

    Inputs(MemoryAccount memory) {
        this.claim = memory.claim(Use.SPARE);
    }

    void add(String name, Feed feed) {
        inputs.put(name, new Input(new ArrayDeque<>(), feed));
    }

    /** Gives a read more rows. */
    void extend(String name, Feed more) {
        Input input = Objects.requireNonNull(inputs.get(name));
        inputs.put(name, new Input(input.held, Feed.of(List.of(input.rest, more))));
        cuts.keySet().removeIf(cut -> cut.getKey().equals(name));
    }

    /** From now on, a feed that meets an error in a value just ends, and is reported. */
    void catchFailures(BiConsumer<String, MinitableException> report) {
        inputs.replaceAll((name, input) -> new Input(
                input.held, input.rest.endingAt(DeferFailures::isOfValue, failure -> report.accept(name, failure))));
    }

    long heldCells() {
        return heldCells;
    }

    /** Reads the feeds to their ends, unless they are too large or the heap has no room. */
    boolean holdAll() {
        return holdUpTo(Long.MAX_VALUE);
    }

    private boolean holdUpTo(long maxRows) {
        for (Input input : inputs.values()) {
            while (true) {
                if (heldRows > maxRows || !makeRoom(0)) {
                    return false;
                }
                Feed.Chunk chunk = input.rest.next();
                if (chunk == null) {
                    break;
                }
                input.held.add(chunk);
                heldRows += chunk.rowCount();
                heldCells += cellsOf(chunk);
                heldBytes += chunk instanceof Feed.Chunk.Encoded(RowBatch batch)
                        ? batch.getSerializedSize() + (long) Integer.BYTES * batch.getRowCount()
                        : chunk instanceof Feed.Chunk.Columnar ? 0 : cellsOf(chunk) * HEAP_BYTES_FOR_A_CELL;
            }
        }
        return true;
    }

    /** Whether there is room for the chunks that are held, and for so many cells that are computed from them. */
    synchronized boolean makeRoom(long computedCells) {
        long bytes = Math.max(claimedBytes, heldBytes + computedCells * HEAP_BYTES_FOR_A_CELL);
        if (!(bytes <= PANEL_BYTES ? claim.tryResize(bytes) : claim.tryResizeLeavingRoom(bytes))) {
            return false;
        }
        claimedBytes = bytes;
        return true;
    }

    private static long cellsOf(Feed.Chunk chunk) {
        return switch (chunk) {
            case Feed.Chunk.Encoded(RowBatch batch) ->
                (long) batch.getRowCount() * Math.max(1, batch.getTypesCount())
                        + batch.getSerializedSize() / BYTES_IN_A_CELL;
            case Feed.Chunk.Columnar(Page page) ->
                (long) page.liveCount() * Math.max(1, page.columns().size());
            case Feed.Chunk.Decoded(List<SqlType> types, var rows) ->
                (long) rows.size() * Math.max(1, types.size())
                        + rows.stream().mapToLong(Rows::heapBytesOf).sum() / BYTES_IN_A_CELL;
        };
    }

    /** The row, if there is one feed and it has one. */
    Optional<RowBatch> loneRow() {
        if (inputs.size() != 1 || !holdUpTo(1)) {
            return Optional.empty();
        }
        return inputs.values().iterator().next().held.stream()
                .filter(chunk -> chunk.rowCount() > 0)
                .findAny()
                .map(Inputs::encoded);
    }

    /** The rows that are held of a read, as {@link ReadRows#parts} gives them. */
    List<Rows> parts(String name, int keyCount) {
        Collection<Feed.Chunk> chunks = Objects.requireNonNull(inputs.get(name)).held;
        int count = KeyParts.countFor(
                chunks.stream().mapToLong(Feed.Chunk::rowCount).sum());
        if (count < 2 || !chunks.stream().allMatch(Feed.Chunk.Encoded.class::isInstance)) {
            return List.of(rowsOf(chunks.iterator()));
        } else if (keyCount == 0) {
            return chunks.stream()
                    .map(chunk -> rowsOf(List.of(chunk).iterator()))
                    .toList();
        }
        KeyParts cut = cuts.computeIfAbsent(
                Map.entry(name, keyCount),
                _ -> new KeyParts(chunks.stream().map(Inputs::encoded).toList(), keyCount, count));
        return IntStream.range(0, count).mapToObj(cut::part).toList();
    }

    /** The rows of a read, once. */
    Rows stream(String name) {
        return rowsOf(chunksOf(Objects.requireNonNull(inputs.get(name))).iterator());
    }

    private static Stream<Feed.Chunk> chunksOf(Input input) {
        return Stream.generate(input::take).takeWhile(Objects::nonNull);
    }

    private static Rows rowsOf(Iterator<Feed.Chunk> chunks) {
        return Rows.of(Iterators.concat(Iterators.transform(chunks, Feed.Chunk::iterator)));
    }

    /** Hands over every chunk of every read. */
    void drainTo(BiConsumer<String, RowBatch> loader) {
        inputs.forEach((name, input) -> chunksOf(input).forEach(chunk -> loader.accept(name, encoded(chunk))));
        release();
    }

    static RowBatch encoded(Feed.Chunk chunk) {
        return switch (chunk) {
            case Feed.Chunk.Encoded(RowBatch batch) -> batch;
            case Feed.Chunk.Columnar columns -> columns.batch();
            case Feed.Chunk.Decoded(List<SqlType> types, var rows) ->
                RowBatches.of(
                        types.stream().map(DuckDbSql::type).toList(),
                        rows.stream().map(row -> toEngine(row, types)).toList());
        };
    }

    private static @Nullable Object[] toEngine(@Nullable Object[] row, List<SqlType> types) {
        @Nullable Object[] converted = new Object[row.length];
        for (int i = 0; i < row.length; i++) {
            converted[i] = EngineValues.toEngine(row[i], types.get(i));
        }
        return converted;
    }

    private synchronized void release() {
        cuts.clear();
        claim.close();
        claimedBytes = 0;
        heldBytes = 0;
    }

    @Override
    public void close() {
        release();
        inputs.values().forEach(input -> input.rest.close());
        inputs.clear();
    }
}
