package io.minitable.duckdb;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.minitable.protocol.RowBatch;
import io.minitable.types.batch.CellType;
import io.minitable.types.batch.RowBatches;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.duckdb.DuckDBDataChunkWriter;
import org.duckdb.DuckDBTableFunction;
import org.duckdb.DuckDBTableFunctionBindInfo;
import org.duckdb.DuckDBTableFunctionCallInfo;
import org.duckdb.DuckDBTableFunctionInitInfo;

/** The table function through which an engine reads {@link RowScan}s. Its argument is the number of an open one. */
public final class RowScans {
    static final String FUNCTION = "minitable_rows";

    /** A call returns fewer rows than fit if they are this large, which bounds the memory of each thread. */
    private static final int BYTES_A_CALL = 1 << 20;

    private final Map<Long, RowScan> open = new ConcurrentHashMap<>();

    /** Defines the function, which an engine can have only once. */
    public RowScans(Engine engine) {
        engine.defineTableFunction(FUNCTION, new Function());
    }

    public void open(long number, RowScan scan) {
        open.put(number, scan);
    }

    public void close(long number) {
        open.remove(number);
    }

    private final class Function implements DuckDBTableFunction<RowScan, Queue<Supplier<Iterator<RowBatch>>>, Reader> {
        @Override
        public RowScan bind(DuckDBTableFunctionBindInfo info) throws SQLException {
            RowScan scan = requireNonNull(open.get(info.getParameter(0).getLong()));
            for (int i = 0; i < scan.names().size(); i++) {
                try (var type = VectorWriter.carrierOf(scan.types().get(i))) {
                    info.addResultColumn(scan.names().get(i), type);
                }
            }
            return scan;
        }

        @Override
        public Queue<Supplier<Iterator<RowBatch>>> init(DuckDBTableFunctionInitInfo info) {
            RowScan scan = info.getBindData();
            info.setMaxThreads(scan.pieces().size());
            return new ConcurrentLinkedQueue<>(scan.pieces());
        }

        @Override
        public Reader localInit(DuckDBTableFunctionInitInfo info) {
            return new Reader();
        }

        @Override
        public long apply(DuckDBTableFunctionCallInfo call, DuckDBDataChunkWriter chunk) throws IOException {
            RowScan scan = call.getBindData();
            Reader reader = call.getLocalInitData();
            var vectors = new VectorWriter(chunk);
            reader.fill(vectors, CellType.of(scan.types()), call.getInitData());
            return vectors.finish();
        }
    }

    /** One thread's share of a scan: it takes another piece whenever it has used one up. */
    private static final class Reader {
        private Iterator<RowBatch> piece = Collections.emptyIterator();
        private CodedInputStream batch = ByteString.EMPTY.newCodedInput();

        void fill(VectorWriter vectors, CellType[] cells, Queue<Supplier<Iterator<RowBatch>>> unread)
                throws IOException {
            for (int bytes = 0; !vectors.isFull() && bytes < BYTES_A_CALL && findRow(unread); ) {
                int start = batch.getTotalBytesRead();
                RowBatches.copyRow(batch, cells, vectors);
                vectors.endRow();
                bytes += batch.getTotalBytesRead() - start;
            }
        }

        private boolean findRow(Queue<Supplier<Iterator<RowBatch>>> unread) throws IOException {
            while (batch.isAtEnd()) {
                if (!piece.hasNext()) {
                    Supplier<Iterator<RowBatch>> next = unread.poll();
                    if (next == null) {
                        return false;
                    }
                    piece = next.get();
                }
                batch = piece.next().getCells().newCodedInput();
            }
            return true;
        }
    }
}
