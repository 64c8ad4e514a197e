package io.minitable.engine;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.minitable.core.Key;
import io.minitable.core.TableSchema;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkWriter;
import org.duckdb.DuckDBTableFunction;
import org.duckdb.DuckDBTableFunctionBindInfo;
import org.duckdb.DuckDBTableFunctionCallInfo;
import org.duckdb.DuckDBTableFunctionInitInfo;
import org.jspecify.annotations.Nullable;

/** The table function through which an engine reads {@link RowScan}s. Its argument is the number of an open one. */
public final class RowScans {
    private static final String FUNCTION = "minitable_rows";

    /** A call returns fewer rows than fit if they are this large, which bounds the memory of each thread. */
    private static final int BYTES_A_CALL = 1 << 20;

    private final Map<Long, RowScan> open = new ConcurrentHashMap<>();
    private final AtomicLong lastNumber = new AtomicLong();

    /** Defines the function, which an engine can have only once. */
    public RowScans(Engine engine) {
        engine.defineTableFunction(FUNCTION, new Function());
    }

    public RowScan open(RowLayout layout, List<Supplier<RowScan.Piece>> pieces) {
        long number = lastNumber.incrementAndGet();
        String restored = layout.keptFields().stream()
                .flatMap(field -> VectorWriter.restored(field.cell(), field.name()).stream())
                .collect(joining(", "));
        String call = FUNCTION + "(" + number + ")";
        // A subquery adds a third to the time of a small query.
        String relation = restored.isEmpty() ? call : "(SELECT * REPLACE (" + restored + ") FROM " + call + ")";
        var scan = new RowScan(layout, pieces, relation, () -> open.remove(number));
        open.put(number, scan);
        return scan;
    }

    private final class Function implements DuckDBTableFunction<RowScan, Queue<Supplier<RowScan.Piece>>, Reader> {
        @Override
        public RowScan bind(DuckDBTableFunctionBindInfo info) throws SQLException {
            RowScan scan = requireNonNull(open.get(info.getParameter(0).getLong()));
            info.addResultColumn(TableSchema.COMMIT_TIMESTAMP, DuckDBColumnType.BIGINT);
            for (RowLayout.Field field : scan.layout.keptFields()) {
                try (var type =
                        VectorWriter.carrierOf(field.cell(), field.column().type())) {
                    info.addResultColumn(field.name(), type);
                }
            }
            return scan;
        }

        @Override
        public Queue<Supplier<RowScan.Piece>> init(DuckDBTableFunctionInitInfo info) {
            RowScan scan = info.getBindData();
            info.setMaxThreads(scan.pieces.size());
            return new ConcurrentLinkedQueue<>(scan.pieces);
        }

        @Override
        public Reader localInit(DuckDBTableFunctionInitInfo info) {
            return new Reader();
        }

        @Override
        public long apply(DuckDBTableFunctionCallInfo call, DuckDBDataChunkWriter chunk) {
            RowScan scan = call.getBindData();
            Reader reader = call.getLocalInitData();
            var filling = new Filling(scan.layout, new VectorWriter(chunk));
            try {
                reader.fill(filling, call.getInitData());
            } catch (RuntimeException failure) {
                scan.fail(failure);
                throw failure;
            }
            return filling.vectors.finish();
        }
    }

    /** One thread's share of a scan: it takes another piece whenever it has used one up. */
    private static final class Reader {
        private RowScan.@Nullable Piece piece;

        void fill(Filling filling, Queue<Supplier<RowScan.Piece>> unread) {
            while (!filling.isFull()) {
                if (piece == null || !piece.giveNext(filling)) {
                    Supplier<RowScan.Piece> next = unread.poll();
                    piece = next == null ? null : next.get();
                    if (piece == null) {
                        return;
                    }
                }
            }
        }
    }

    /** The rows of one call. */
    private static final class Filling implements RowScan.RowSink {
        private final RowLayout layout;
        private final VectorWriter vectors;
        private int bytes;

        Filling(RowLayout layout, VectorWriter vectors) {
            this.layout = layout;
            this.vectors = vectors;
        }

        boolean isFull() {
            return vectors.isFull() || bytes >= BYTES_A_CALL;
        }

        @Override
        public void add(Key key, long commitTimestamp, byte[] value) {
            layout.writeCells(vectors, key, commitTimestamp, value);
            vectors.endRow();
            bytes += key.bytes().length + value.length;
        }
    }
}
