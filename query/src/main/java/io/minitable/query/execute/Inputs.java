package io.minitable.query.execute;

import io.minitable.core.MinitableException;
import io.minitable.duckdb.emit.DuckDbSql;
import io.minitable.protocol.RowBatch;
import io.minitable.query.fetch.Feed;
import io.minitable.query.fetch.Rows;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;
import io.minitable.sql.compute.EngineValues;
import io.minitable.sql.rewrite.Trees;
import io.minitable.types.SqlType;
import io.minitable.types.batch.RowBatches;
import io.minitable.vector.page.Page;
import io.minitable.vector.page.PageBuilder;
import io.minitable.vector.scan.Unsupported;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BiConsumer;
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

    private final Map<String, List<Page>> pages = new HashMap<>();

    private long heldBytes;
    private long heldRows;
    private long computedBytes;
    private long claimedBytes;

    private record Input(Queue<Feed.Chunk> held, Feed rest) {
        Feed.@Nullable Chunk take() {
            return held.isEmpty() ? rest.next() : held.remove();
        }

        List<Page> keptPages() {
            return held.stream()
                    .filter(Input::isKept)
                    .map(chunk -> ((Feed.Chunk.Columnar) chunk).page())
                    .toList();
        }

        List<Feed.Chunk> otherChunks() {
            return held.stream().filter(chunk -> !isKept(chunk)).toList();
        }

        private static boolean isKept(Feed.Chunk chunk) {
            return chunk instanceof Feed.Chunk.Columnar(Page page) && page.history() != null;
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
        pages.remove(name);
    }

    /** From now on, a feed that meets an error in a value just ends, and is reported. */
    void catchFailures(BiConsumer<String, MinitableException> report) {
        inputs.replaceAll((name, input) -> new Input(
                input.held, input.rest.endingAt(DeferFailures::isOfValue, failure -> report.accept(name, failure))));
    }

    /** Reads the feeds to their ends, unless they are too large or the heap has no room. */
    boolean holdAll() {
        return holdUpTo(Long.MAX_VALUE);
    }

    private boolean holdUpTo(long maxRows) {
        for (Input input : inputs.values()) {
            while (true) {
                if (heldRows > maxRows || !makeRoom(computedBytes)) {
                    return false;
                }
                Feed.Chunk chunk = input.rest.next();
                if (chunk == null) {
                    break;
                }
                input.held.add(chunk);
                heldRows += chunk.rowCount();
                heldBytes += chunk instanceof Feed.Chunk.Encoded(RowBatch batch)
                        ? batch.getSerializedSize() + (long) Integer.BYTES * batch.getRowCount()
                        : chunk instanceof Feed.Chunk.Columnar ? 0 : cellsOf(chunk) * HEAP_BYTES_FOR_A_CELL;
            }
        }
        return true;
    }

    /** Whether there is room for the chunks that are held, and for so many bytes that are computed from them. */
    boolean makeRoom(long computedBytes) {
        long bytes = heldBytes + computedBytes;
        if (bytes <= claimedBytes && bytes >= claimedBytes - PANEL_BYTES) {
            this.computedBytes = computedBytes;
            return true;
        }
        if (!(bytes <= PANEL_BYTES ? claim.tryResize(bytes) : claim.tryResizeLeavingRoom(bytes))) {
            return false;
        }
        claimedBytes = bytes;
        this.computedBytes = computedBytes;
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

    /** Whether Java can read rows of these types. An array comes as DuckDB's text for it. */
    static boolean canDecode(List<SqlType> types) {
        return types.stream().noneMatch(type -> type.kind().isArray());
    }

    /** The rows that are held of a read: each page that has a history, and then one of all the other rows. */
    List<Page> pages(String name, List<SqlType> types) {
        Input input = inputs.get(name);
        if (input == null || !canDecode(types)) {
            throw new Unsupported(input == null ? "operator" : "type");
        }
        return pages.computeIfAbsent(name, _ -> {
            List<Page> kept = input.keptPages();
            List<Feed.Chunk> others = input.otherChunks();
            if (others.isEmpty() && !kept.isEmpty()) {
                return kept;
            } else if (others.size() == 1 && others.getFirst() instanceof Feed.Chunk.Columnar(Page page)) {
                return Trees.append(kept, page);
            }
            int rowCount = others.stream().mapToInt(Feed.Chunk::rowCount).sum();
            heldBytes += others.stream().mapToLong(Inputs::pageBytesOf).sum();
            if (!makeRoom(computedBytes)) {
                throw new Unsupported("memory");
            }
            var page = new PageBuilder(types, rowCount);
            for (Feed.Chunk chunk : others) {
                if (chunk instanceof Feed.Chunk.Encoded(RowBatch batch)) {
                    page.add(batch);
                } else {
                    chunk.iterator().forEachRemaining(page::add);
                }
            }
            return Trees.append(kept, page.finish());
        });
    }

    /** About what a chunk's rows take in a page. */
    private static long pageBytesOf(Feed.Chunk chunk) {
        return 2L * Long.BYTES * cellsOf(chunk)
                + (chunk instanceof Feed.Chunk.Encoded(RowBatch batch) ? batch.getSerializedSize() : 0);
    }

    /** What must be the same for a dataflow to go on from an earlier run's {@link #pages} to these. */
    Object layout() {
        List<Object> layout = new ArrayList<>();
        inputs.forEach((name, input) -> {
            layout.add(name);
            input.keptPages()
                    .forEach(page ->
                            layout.add(Objects.requireNonNull(page.history()).lineage()));
            layout.add(input.otherChunks().isEmpty());
        });
        return layout;
    }

    /** How many rows the pages with a history have. */
    long keptRows() {
        return inputs.values().stream()
                .flatMap(input -> input.keptPages().stream())
                .mapToLong(Page::rowCount)
                .sum();
    }

    /** The chunks of a read, once. */
    Feed feed(String name) {
        return Objects.requireNonNull(inputs.get(name))::take;
    }

    private static Stream<Feed.Chunk> chunksOf(Input input) {
        return Stream.generate(input::take).takeWhile(Objects::nonNull);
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

    private void release() {
        pages.clear();
        claim.close();
        claimedBytes = 0;
        computedBytes = 0;
        heldBytes = 0;
    }

    @Override
    public void close() {
        release();
        inputs.values().forEach(input -> input.rest.close());
        inputs.clear();
    }
}
