package io.minitable.vector.scan;

import io.minitable.sql.function.Builtin;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Has equal parts of the expressions over a page compiled once, and computed once for each row. A part in a branch still sees only the
 * rows that reach it: each use computes the rows that no earlier use has.
 */
final class CommonExpressions {
    private final PageBatch batch;
    private final IdentityHashMap<Scalar, Integer> numbers = new IdentityHashMap<>();
    private final Map<Object, Integer> shapes = new HashMap<>();
    private final Map<Integer, Part> parts = new HashMap<>();
    private final long[] mask = Selection.newMask();

    /** The ways in which one scalar is compiled. */
    enum Form {
        NUMBER,
        VALUE,
        WITHOUT_KERNEL
    }

    /** A call or a cast with the numbers of its operands, so that comparing two takes one step however deep they are. */
    private record Shape(@Nullable Builtin function, SqlType type, List<Integer> operands) {}

    CommonExpressions(PageBatch batch) {
        this.batch = batch;
    }

    @SuppressWarnings("EnumOrdinal")
    Expression shared(Scalar scalar, Form form, Function<Scalar, Expression> compiler) {
        int key = numberOf(scalar) << 2 | form.ordinal();
        Part part = parts.get(key);
        if (part == null) {
            Expression compiled = compiler.apply(scalar);
            if (compiled instanceof Expression.Fixed) {
                return compiled;
            }
            part = new Part(compiled);
            parts.put(key, part);
        }
        return new Use(part);
    }

    /** Shares nothing that it has compiled so far from now on. A part must not gain a use while its buffer is in use. */
    void seal() {
        parts.clear();
    }

    private Integer numberOf(Scalar scalar) {
        Integer number = numbers.get(scalar);
        if (number == null) {
            Object shape = scalar;
            if (scalar instanceof Call || scalar instanceof Cast) {
                List<Integer> operands = new ArrayList<>();
                scalar.children().forEach(operand -> operands.add(numberOf(operand)));
                shape = new Shape(scalar instanceof Call call ? call.function() : null, scalar.type(), operands);
            }
            number = shapes.computeIfAbsent(shape, _ -> shapes.size());
            numbers.put(scalar, number);
        }
        return number;
    }

    private final class Part {
        final Expression expression;
        int uses;
        private @Nullable Known known;

        Part(Expression expression) {
            this.expression = expression;
        }

        /** A value for each row of the batch, of which those of these rows are right. */
        Vector including(Selection rows) {
            Known state = known == null ? new Known() : known;
            known = state;
            if (state.batchNumber != batch.number) {
                state.batchNumber = batch.number;
                state.rows.copy(rows);
                state.rows.clear();
                state.values = state.pieced;
            }
            state.missing.copy(rows);
            state.missing.remove(state.rows);
            if (state.missing.count() == batch.rows.count()) {
                state.values = expression.evaluate(rows);
            } else if (state.missing.count() > 0) {
                if (state.rows.count() == 0) {
                    state.values.reset(batch.rows.count()).bounded(Long.MAX_VALUE, Long.MIN_VALUE);
                }
                Vector more = expression.evaluate(state.missing);
                batch.rows.maskOf(state.missing, mask);
                state.values.scatter(mask, more);
            }
            state.rows.add(state.missing);
            return state.values;
        }
    }

    /** What a part with several uses has computed of one batch. */
    private static final class Known {
        final Selection rows = new Selection();
        final Selection missing = new Selection();
        final Vector pieced = new Vector();
        Vector values = pieced;
        long batchNumber;
    }

    private final class Use implements Expression {
        private final Part part;
        private @Nullable Vector out;

        Use(Part part) {
            this.part = part;
            part.uses++;
        }

        @Override
        public Vector evaluate(Selection rows) {
            if (part.uses == 1) {
                return part.expression.evaluate(rows);
            }
            Vector known = part.including(rows);
            batch.rows.maskOf(rows, mask);
            out = out == null ? new Vector() : out;
            return out.copy(known, mask, rows.count());
        }
    }
}
