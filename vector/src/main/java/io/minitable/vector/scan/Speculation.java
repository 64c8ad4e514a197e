package io.minitable.vector.scan;

import io.minitable.vector.block.Block;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Most types of numerics have more than 18 digits, and few values do. So what involves such a type runs on {@code long}s until a
 * value outgrows one, and from that batch on in a form that takes any. Likewise a Java body gives way to a derived column once it declines a value.
 *
 * @param <T> an expression or a condition
 */
abstract class Speculation<T> {
    private final String reason;
    T current;
    private @Nullable Supplier<T> general;

    private Speculation(String reason, T narrow, Supplier<T> general) {
        this.reason = reason;
        this.current = narrow;
        this.general = general;
    }

    /** Changes to the general form, if that mends the failure. */
    T generalize(Unsupported failure) {
        if (general == null || !failure.reason().equals(reason)) {
            throw failure;
        }
        current = general.get();
        general = null;
        return current;
    }

    static final class OfExpression extends Speculation<Expression> implements Expression {
        private final Expression narrow;

        OfExpression(String reason, Expression narrow, Supplier<Expression> general) {
            super(reason, narrow, general);
            this.narrow = narrow;
        }

        @Override
        public Vector evaluate(Selection batch) {
            try {
                return current.evaluate(batch);
            } catch (Unsupported failure) {
                return generalize(failure).evaluate(batch);
            }
        }

        @Override
        public Expression index() {
            return narrow.index().equals(narrow) ? this : narrow.index();
        }
    }

    static final class OfCondition extends Speculation<Condition> implements Condition {
        OfCondition(Condition narrow, Supplier<Condition> general) {
            super(Limits.OUTGROWN, narrow, general);
        }

        /** The rows that were dropped before a failure were rightly dropped. */
        @Override
        public void keep(Selection rows) {
            try {
                current.keep(rows);
            } catch (Unsupported failure) {
                rows.changed();
                generalize(failure).keep(rows);
            }
        }

        @Override
        public boolean mayKeep(Block block) {
            return current.mayKeep(block);
        }
    }

    /** A value of a wide type for a kernel that takes only {@code long}s. */
    record Narrowed(Expression value) implements Expression {
        @Override
        public Vector evaluate(Selection batch) {
            Vector vector = value.evaluate(batch);
            for (int i = 0; vector.isWide && i < vector.count; i++) {
                if (vector.highs[i] != 0 && !vector.isNull(i)) {
                    throw Limits.WIDE.overflow();
                }
            }
            vector.isWide = false;
            return vector;
        }
    }
}
