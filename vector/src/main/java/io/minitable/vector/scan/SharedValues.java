package io.minitable.vector.scan;

import io.minitable.sql.tree.Scalar;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;

/**
 * Has equal parts of the expressions over blocks computed once for a batch, as {@code x} is in {@code sum(x), sum(x * x), count(x)}.
 * Each use keeps its own kernel, for the batches that it alone sees. A part's values are copied only while another use takes them.
 */
final class SharedValues {
    private final Map<Scalar, Part> parts = new HashMap<>();
    private final Map<Scalar, Part> columns = new HashMap<>();

    /** A kernel that gives one {@code long} for each row. Constants and columns keep their classes, since other kernels look for them. */
    Expression share(Scalar scalar, Expression kernel) {
        if (kernel instanceof Expression.Fixed || kernel instanceof ColumnValues || kernel instanceof Use) {
            return kernel;
        }
        return use(parts, scalar, kernel);
    }

    /** The numbers of a stored or derived column. */
    ColumnValues column(Scalar scalar) {
        return new ColumnValues(scalar, reader -> use(columns, scalar, reader));
    }

    private static Use use(Map<Scalar, Part> known, Scalar scalar, Expression kernel) {
        Part part = known.computeIfAbsent(scalar, _ -> new Part());
        part.uses++;
        return new Use(kernel, part);
    }

    static Expression kernelOf(Expression expression) {
        return expression instanceof Use use ? use.kernel : expression;
    }

    private record Use(Expression kernel, Part part) implements Expression {
        @Override
        public Vector evaluate(Selection batch) {
            return part.uses == 1 ? kernel.evaluate(batch) : part.evaluate(kernel, batch);
        }

        @Override
        public Expression index() {
            return kernel.index();
        }
    }

    private static final class Part {
        private final Selection rows = new Selection();
        private final Vector known = new Vector();

        /** What each use was last given, which is its to change. */
        private final IdentityHashMap<Expression, Vector> copies = new IdentityHashMap<>(2);

        private int uses;

        /** Whether {@link #known} has the values of {@link #rows}. */
        private boolean isKnown;

        private boolean wereAskedAgain;

        Vector evaluate(Expression kernel, Selection batch) {
            boolean isRepeat = rows.isSameAs(batch);
            boolean isWorthKeeping = isRepeat || wereAskedAgain;
            wereAskedAgain = isRepeat;
            if (isRepeat && isKnown) {
                return copies.computeIfAbsent(kernel, _ -> new Vector()).copy(known, known.nulls, known.count);
            }
            Vector values = kernel.evaluate(batch);
            rows.copy(batch);
            isKnown = isWorthKeeping;
            if (isKnown) {
                known.copy(values, values.nulls, values.count);
            }
            return values;
        }
    }
}
