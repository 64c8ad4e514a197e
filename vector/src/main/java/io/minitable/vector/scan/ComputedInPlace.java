package io.minitable.vector.scan;

import static java.util.Objects.requireNonNull;

import io.minitable.core.MinitableException;
import io.minitable.sql.tree.Scalar;
import io.minitable.types.SqlType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.ByteValues;
import io.minitable.vector.block.PlainColumn;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Boxing;
import io.minitable.vector.page.Column;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Makes a column of what expressions compute for a frame's rows: numbers that are listed, and intervals, which sinks take as cells. */
final class ComputedInPlace {
    private static final int MAX_FAILED_ROWS = 200;

    private final SqlType type;
    private final Expression expression;
    private final long[] values;
    private final long[] nulls;
    private final @Nullable ByteValues cells;
    private final Map<Integer, MinitableException> failures = new HashMap<>();
    private long[] highs = {};

    private ComputedInPlace(Scalar scalar, int rowCount) {
        this.type = scalar.type();
        this.expression = new Compiler().value(scalar);
        this.cells = Domain.of(type).isNumber() ? null : new ByteValues(rowCount);
        this.values = Heap.longs(cells == null ? rowCount : 0);
        this.nulls = Bitmaps.all(rowCount);
    }

    static Computed of(Scalar scalar, Frame frame, long[] wanted) {
        var column = new ComputedInPlace(scalar, frame.source().rowCount());
        var rows = new Selection();
        var batch = new Selection();
        rows.load(frame, wanted);
        for (int from = 0; from < rows.size; from += batch.size) {
            batch.copy(rows, from, rows.batchEnd(from));
            column.add(batch);
        }
        long[] failed = Bitmaps.none(frame.source().rowCount());
        column.failures.keySet().forEach(row -> Bitmaps.set(failed, row));
        return new Computed(
                column.finish(),
                column.failures.isEmpty()
                        ? null
                        : new Computed.Failures(failed, row -> requireNonNull(column.failures.get(row))));
    }

    /** A batch that fails is taken row by row, since the query may not use the rows that do. */
    private void add(Selection batch) {
        try {
            put(expression.evaluate(batch), batch.rows());
        } catch (MinitableException failure) {
            if (!failure.state().isDataException()) {
                throw failure;
            } else if (failures.size() >= MAX_FAILED_ROWS) {
                // Numbers are made here only to be listed, so all their rows are used.
                throw cells == null ? failure : new Unsupported("many failing values");
            } else if (batch.count() == 1) {
                failures.put(batch.rows()[0], failure);
                return;
            }
            var one = new Selection();
            for (int i = 0; i < batch.count(); i++) {
                long[] mask = Selection.newMask();
                Bitmaps.set(mask, i);
                one.copy(batch);
                one.keep(mask);
                add(one);
            }
        }
    }

    private void put(Vector vector, int[] rows) {
        highs = vector.isWide && highs.length == 0 ? Heap.longs(values.length) : highs;
        for (int i = 0; i < vector.count; i++) {
            if (vector.isNull(i)) {
                continue;
            } else if (cells != null) {
                cells.set(rows[i], Boxing.cellOf(requireNonNull(vector.objects[i])));
                continue;
            } else if (vector.isWide) {
                highs[rows[i]] = vector.highs[i];
            }
            values[rows[i]] = vector.values[i];
            Bitmaps.clear(nulls, rows[i]);
        }
    }

    private BlockColumn finish() {
        return cells != null
                ? PlainColumn.of(cells, false)
                : new Column(type, values.length, values, nulls, highs.length == 0 ? null : highs, null)
                        .toBlockColumn();
    }
}
