package io.minitable.vector.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import io.minitable.sql.compute.Bodies;
import io.minitable.sql.function.ArrayFunctions;
import io.minitable.sql.function.FinalFunction;
import io.minitable.sql.function.JavaBody;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.types.numeric.Recipes;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.Dictionary;
import io.minitable.vector.block.Memory;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Boxing;
import io.minitable.vector.page.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Computes expressions over the columns of pages, in this process and with the kernels that scan blocks. It has buffers, so one thread
 * uses it at a time. It fails with PostgreSQL's SQLSTATE, or with {@link Unsupported} for a value that only DuckDB can take.
 */
public final class Projection {
    /** What the distinct texts of one result may take. */
    private static final int MAX_RESULT_BYTES = 96 << 20;

    private final PageBatch batch = new PageBatch();
    private final Compiler compiler = new Compiler(batch);
    private final List<Scalar> scalars = new ArrayList<>();
    private final List<Expression> expressions = new ArrayList<>();

    /** The columns of a page. */
    @FunctionalInterface
    public interface Inputs {
        /** A variable, a subquery, or a call that has no Java body. It is asked for each once, and only when a row needs it. */
        Column column(Scalar scalar);

        /** Is called before each batch of rows. */
        default void throwIfCancelled() {}
    }

    private Projection() {}

    /** A call that returns a set gives the array of its rows. */
    public static Projection of(List<? extends Scalar> scalars) {
        var projection = new Projection();
        for (Scalar scalar : scalars) {
            Scalar value = scalar instanceof Call call && ArrayFunctions.returnsSet(call)
                    ? new Call(call.function(), call.arguments(), call.type().array())
                    : FinalFunction.expanded(scalar);
            projection.scalars.add(value);
            projection.expressions.add(projection.compiler.value(value));
        }
        return projection;
    }

    /** Whether it can be computed from its variables and subqueries alone. */
    public static boolean isComputable(Scalar expression) {

        Scalar scalar = FinalFunction.expanded(expression);
        List<Scalar> operands = scalar.children();
        if (!(scalar instanceof Variable || scalar instanceof Subquery || Compiler.isLazy(scalar))) {
            JavaBody body = Bodies.of(scalar);
            if (body == null) {
                return false;
            }
            operands = body.operandsOf(scalar);
        }
        return operands.stream().allMatch(Projection::isComputable);
    }

    /** A column for each expression, with a row for each that the bitmap has. */
    public List<Column> evaluate(Inputs inputs, long[] rows) {
        int rowCount = Bitmaps.count(rows);
        @Nullable Output[] outputs = new Output[scalars.size()];
        Arrays.setAll(
                outputs,
                i -> scalars.get(i) instanceof Variable
                        ? null
                        : new Output(scalars.get(i).type(), rowCount));
        batch.forEach(inputs, rows, start -> {
            for (int i = 0; i < outputs.length; i++) {
                Output output = outputs[i];
                if (output != null) {
                    output.put(start, expressions.get(i).evaluate(batch.rows));
                }
            }
        });
        Supplier<int[]> listed = Suppliers.memoize(() -> Bitmaps.rows(rows));
        List<Column> columns = new ArrayList<>();
        for (int i = 0; i < outputs.length; i++) {
            Output output = outputs[i];
            Column column = output != null ? output.finish() : inputs.column(scalars.get(i));
            columns.add(column.rowCount() == rowCount ? column : column.take(listed.get(), rowCount));
        }
        return columns;
    }

    /** The memory of the values that are left in its buffers. */
    public long heldBytes() {
        return compiler.heldBytes();
    }

    /** About the memory of its buffers, once it has met a full batch. */
    public long sizeBytes() {
        return compiler.sizeBytes();
    }

    /** A column in the making. */
    private static final class Output {
        private final SqlType type;
        private final long[] values;
        private final @Nullable Dictionary dictionary;
        private long @Nullable [] nulls;
        private long @Nullable [] highs;

        Output(SqlType type, int rowCount) {
            this.type = type;
            this.values = Heap.longs(rowCount);
            this.dictionary = Domain.of(type).isNumber() ? null : new Dictionary(Memory.HEAP);
        }

        void put(int start, Vector vector) {
            if (dictionary != null) {
                encode(vector, dictionary);
            }
            vector.replaceNulls(0);
            System.arraycopy(vector.values, 0, values, start, vector.count);
            if (vector.isWide) {
                highs = highs == null ? Heap.longs(values.length) : highs;
                System.arraycopy(vector.highs, 0, highs, start, vector.count);
            }
            for (int i = 0; vector.hasNulls && i < Selection.MASK_WORDS; i++) {
                for (long word = vector.nulls[i]; word != 0; word &= word - 1) {
                    nulls = nulls == null ? Bitmaps.none(values.length) : nulls;
                    Bitmaps.set(nulls, start + i * Long.SIZE + Long.numberOfTrailingZeros(word));
                }
            }
        }

        private static void encode(Vector vector, Dictionary dictionary) {
            for (int i = 0; i < vector.count; i++) {
                if (!vector.isNull(i)) {
                    Object value = requireNonNull(vector.objects[i]);
                    byte[] cell = Boxing.cellOf(value instanceof Recipes.Worked ? value.toString() : value);
                    vector.values[i] = dictionary.add(cell, 0, cell.length);
                }
            }
            if (dictionary.sizeBytes() > MAX_RESULT_BYTES) {
                throw new Unsupported("long results");
            }
        }

        Column finish() {
            return new Column(type, values.length, values, nulls, highs, dictionary);
        }
    }
}
