package io.minitable.duckdb;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.minitable.core.SqlState;
import io.minitable.protocol.EngineVector;
import io.minitable.protocol.VectorExpression;
import io.minitable.types.batch.CellType;
import io.minitable.types.batch.JavaValues;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkWriter;
import org.duckdb.DuckDBLogicalType;
import org.duckdb.DuckDBTableFunction;
import org.duckdb.DuckDBTableFunctionBindInfo;
import org.duckdb.DuckDBTableFunctionCallInfo;
import org.duckdb.DuckDBTableFunctionInitInfo;
import org.duckdb.DuckDBWritableVector;

/**
 * Computes expressions over vectors. A statement reads them through a table function whose argument is its session's
 * number, so it can be kept and run on other vectors of the same types. That saves parsing; DuckDB binds it at every run.
 */
public final class VectorScans {
    private static final String FUNCTION = "minitable_vectors";

    private final Map<Long, Run> bySession = new ConcurrentHashMap<>();
    private final KeptPlans plans;
    private final long maxResultBytes;

    /** Defines the function, which an engine can have only once. */
    public VectorScans(Engine engine, long maxResultBytes) {
        this.plans = engine.plans();
        this.maxResultBytes = maxResultBytes;
        engine.defineTableFunction(FUNCTION, new Function());
    }

    /** The bytes of one of an {@link EngineVector}'s values. */
    public static int widthOf(String type) {
        return switch (CellType.of(type)) {
            case BOOLEAN -> 1;
            case SMALLINT -> 2;
            case INTEGER, FLOAT, DATE, VARCHAR -> 4;
            case BIGINT, DOUBLE, TIMESTAMP -> 8;
            case DECIMAL -> widthOfDecimal(JavaValues.precisionOf(type));
            default -> throw new IllegalArgumentException("No vector has the type " + type);
        };
    }

    private static int widthOfDecimal(int digits) {
        return digits <= 4 ? 2 : digits <= 9 ? 4 : digits <= 18 ? 8 : 16;
    }

    public KeptPlans plans() {
        return plans;
    }

    public Run open(VectorExpression expression) {
        return new Run(expression);
    }

    private record Input(String type, BitSet nulls, MemorySegment values, MemorySegment text) {
        void fill(DuckDBWritableVector vector, int from, int count) {
            MemorySegment memory = VectorMemory.of(vector);
            if (type.equals("VARCHAR")) {
                int start = from == 0 ? 0 : values.getAtIndex(JAVA_INT_UNALIGNED, from - 1);
                for (int row = 0; row < count; row++) {
                    int end = values.getAtIndex(JAVA_INT_UNALIGNED, from + row);
                    VectorMemory.setString(memory, row, text, start, end - start);
                    start = end;
                }
            } else {
                long width = widthOf(type);
                MemorySegment.copy(values, from * width, memory, 0, count * width);
            }
            VectorMemory.clearNulls(vector);
            for (int row = nulls.nextSetBit(from); row >= 0 && row < from + count; row = nulls.nextSetBit(row + 1)) {
                vector.setNull(row - from);
            }
        }
    }

    /** One expression with its inputs, whose memory it holds until the thread that opened it closes it. */
    public final class Run implements AutoCloseable {
        private final VectorExpression expression;
        private final Arena arena = Arena.ofConfined();
        private final List<Input> inputs;

        private Run(VectorExpression expression) {
            this.expression = expression;
            this.inputs = expression.getInputsList().stream()
                    .map(input -> new Input(
                            input.getType(),
                            BitSet.valueOf(input.getNulls().asReadOnlyByteBuffer()),
                            MemorySegment.ofBuffer(input.getValues().asReadOnlyByteBuffer()),
                            outsideHeap(input.getText())))
                    .toList();
        }

        /** The engine's threads read it too, so it is not tied to the arena's thread. */
        @SuppressWarnings("restricted")
        private MemorySegment outsideHeap(ByteString text) {
            MemorySegment copy = arena.allocate(text.size());
            text.copyTo(copy.asByteBuffer());
            return copy.reinterpret(Arena.global(), null);
        }

        /** The name under which its plan is kept. */
        public String plan() {
            return inputs.stream().map(Input::type).toList() + expression.getSql();
        }

        EngineVector in(EngineSession session) {
            String sql = "SELECT " + expression.getSql() + " FROM " + FUNCTION + "(" + session.number + ")";
            bySession.put(session.number, this);
            try {
                var result = new VectorResult(expression.getRowCount(), maxResultBytes);
                session.readChunks(sql, chunk -> result.add(chunk.vector(0)));
                if (!result.isComplete()) {
                    raiseFailure(session, sql);
                }
                return result.finish();
            } finally {
                bySession.remove(session.number);
            }
        }

        /** Only a cursor tells why the rows ended early. */
        private static void raiseFailure(EngineSession session, String sql) {
            try (ResultCursor rows = session.queryPrepared(sql, List.of())) {
                while (!rows.exhausted()) {
                    var _ = rows.next();
                }
            }
            throw SqlState.OUT_OF_MEMORY.error("a query failed for a passing reason, most likely memory", "Try again.");
        }

        @Override
        public void close() {
            arena.close();
        }
    }

    private static final class Position {
        final Run run;
        int row;

        Position(Run run) {
            this.run = run;
        }
    }

    private final class Function implements DuckDBTableFunction<Long, Position, Object> {
        @Override
        public Long bind(DuckDBTableFunctionBindInfo info) throws SQLException {
            long session = info.getParameter(0).getLong();
            List<Input> inputs = requireNonNull(bySession.get(session)).inputs;
            for (int i = 0; i < inputs.size(); i++) {
                String name = inputs.get(i).type;
                try (var type = name.equals("TIMESTAMP")
                        ? DuckDBLogicalType.of(DuckDBColumnType.TIMESTAMP)
                        : VectorWriter.carrierOf(name)) {
                    info.addResultColumn("p" + i, type);
                }
            }
            return session;
        }

        @Override
        public Position init(DuckDBTableFunctionInitInfo info) {
            Long session = info.getBindData();
            info.setMaxThreads(1);
            return new Position(requireNonNull(bySession.get(session)));
        }

        @Override
        public long apply(DuckDBTableFunctionCallInfo call, DuckDBDataChunkWriter chunk) {
            Position next = call.getInitData();
            int count = (int) Math.min(chunk.capacity(), next.run.expression.getRowCount() - next.row);
            for (int i = 0; count > 0 && i < next.run.inputs.size(); i++) {
                next.run.inputs.get(i).fill(chunk.vector(i), next.row, count);
            }
            next.row += count;
            return count;
        }
    }
}
