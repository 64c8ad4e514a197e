package io.minitable.vector.scan;

import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.vector.heap.Heap;
import java.math.RoundingMode;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Computes a dear expression once for each combination of its inputs' <i>cells</i>, and looks the other rows up. A cell is an input
 * divided by its {@link Grain}, so {@code to_char(ts, 'Mon')} is computed once for each day, and {@code ln(millis)} for each integer.
 */
final class Tabulated implements Expression {
    private static final int MAX_CELLS = 1 << 17;

    /** A refresh has too few rows to repay a table. */
    private static final int ROWS_WITHOUT_TABLE = 2 * Selection.BATCH_ROWS;

    private final Expression value;
    private final Supplier<Expression> otherwise;
    private final Vector out = new Vector();
    private @Nullable Supplier<List<Expression>> cells;
    private @Nullable Table table;
    private Expression direct;
    private long rowCount;

    private Tabulated(Supplier<List<Expression>> cells, Expression value, Supplier<Expression> otherwise) {
        this.cells = cells;
        this.value = value;
        this.direct = value;
        this.otherwise = otherwise;
    }

    /**
     * Null unless it depends only on whole numbers and times.
     *
     * @param value computes the scalar as one {@code long} for each row
     * @param otherwise takes over once the cells prove too many
     */
    static @Nullable Tabulated of(Scalar scalar, Compiler compiler, Expression value, Supplier<Expression> otherwise) {
        Map<Scalar, Variable> inputs = new LinkedHashMap<>();
        Scalar rest = withInputsBelow(scalar, false, inputs);
        if (rest == null || inputs.isEmpty()) {
            return null;
        }
        Supplier<List<Expression>> cells = () -> inputs.entrySet().stream()
                .map(input -> Domain.of(input.getKey()) == Domain.FLOAT
                        ? compiler.number(input.getKey()).index()
                        : cellsOf(compiler.number(input.getKey()), Grain.of(rest, input.getValue())))
                .toList();
        var tabulated = new Tabulated(cells, value, otherwise);
        compiler.countMemory(tabulated::sizeBytes);
        return tabulated;
    }

    /**
     * The scalar with a variable for each input, or null if it cannot be. Floats and texts have no cells, so the smallest whole number or
     * time that is made of them is an input, unless a choice may keep some rows from it: {@code ts AT TIME ZONE city.zone}.
     */
    private static @Nullable Scalar withInputs(Scalar scalar, boolean isGuarded, Map<Scalar, Variable> inputs) {
        Scalar rest = scalar instanceof Variable ? null : withInputsBelow(scalar, isGuarded, inputs);
        if (rest == null && isWhole(scalar) && (!isGuarded || scalar instanceof Variable)) {
            return inputs.computeIfAbsent(scalar, _ -> new Variable(inputs.size(), "input", scalar.type()));
        }
        return rest;
    }

    private static boolean isWhole(Scalar scalar) {
        return Domain.of(scalar) == Domain.FLOAT
                ? scalar instanceof Call call && FloatArithmetic.Unary.ROUNDINGS.contains(call.name())
                : Domain.of(scalar) == Domain.INTEGER && !Limits.isWide(scalar.type());
    }

    private static @Nullable Scalar withInputsBelow(Scalar scalar, boolean isGuarded, Map<Scalar, Variable> inputs) {
        Map<Scalar, Variable> more = new LinkedHashMap<>(inputs);
        Queue<Scalar> operands = new ArrayDeque<>();
        for (Scalar operand : scalar.children()) {
            Scalar rest = withInputs(operand, isGuarded || Compiler.isLazy(scalar), more);
            if (rest == null) {
                return null;
            }
            operands.add(rest);
        }
        inputs.putAll(more);
        return scalar.map(_ -> operands.remove());
    }

    /** Times from before their zone kept to quarter hours get a cell that no index has room for. */
    private static Expression cellsOf(Expression input, Grain grain) {
        Expression cells = grain.modern() == 1 ? input : new Division(input, grain.modern(), RoundingMode.FLOOR);
        long firstModern = Math.ceilDiv(grain.modernFrom(), grain.modern());
        return batch -> {
            Vector vector = cells.evaluate(batch);
            return vector.liesWithin(firstModern, Long.MAX_VALUE) ? vector : vector.fill(Long.MAX_VALUE);
        };
    }

    @Override
    public Vector evaluate(Selection batch) {
        rowCount += batch.count();
        if (cells != null && rowCount > ROWS_WITHOUT_TABLE) {
            table = new Table(cells.get());
            cells = null;
        }
        Table current = table;
        if (current != null) {
            // A failure may be caught, and would leave it half filled.
            table = null;
            if (current.lookUp(batch)) {
                table = current;
                return out;
            }
            direct = otherwise.get();
        }
        return direct.evaluate(batch);
    }

    private long sizeBytes() {
        return table == null ? 0 : table.index.sizeBytes() + (long) Long.BYTES * table.results.length;
    }

    private final class Table {
        private final GroupIndex index;
        private final Updates entries = new Updates();
        private final BitSet nulls = new BitSet();
        private long[] results = {};
        private int size;
        private long min = Long.MAX_VALUE;
        private long max = Long.MIN_VALUE;

        Table(List<Expression> numbers) {
            this.index = new GroupIndex(numbers, MAX_CELLS, this::compute);
        }

        private void compute(Selection rows, int[] numbers) {
            Vector vector = value.evaluate(rows);
            vector.replaceNullsByAValue();
            results = Heap.ensureCapacity(results, size + vector.count, size);
            for (int i = 0; i < vector.count; i++) {
                nulls.set(size, vector.isNull(i));
                results[size] = vector.isNull(i) && size > 0 ? results[0] : vector.values[i];
                min = Math.min(min, results[size]);
                max = Math.max(max, results[size]);
                numbers[i] = size++;
            }
        }

        boolean lookUp(Selection batch) {
            if (!index.assign(batch, entries)) {
                return false;
            }
            int[] numbers = entries.groups();
            long[] known = results;
            long[] values = out.reset(batch.count()).bounded(min, max).values;
            for (int i = 0, count = out.count; i < count; i++) {
                values[i] = known[numbers[i]];
            }
            for (int i = 0; !nulls.isEmpty() && i < out.count; i++) {
                if (nulls.get(numbers[i])) {
                    out.setNull(i);
                }
            }
            return true;
        }
    }
}
