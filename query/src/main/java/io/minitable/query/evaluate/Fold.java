package io.minitable.query.evaluate;

import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.PgType;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A compiled aggregate. */
record Fold(Kind kind, Computation argument, @Nullable Computation filter, boolean isDistinct, SqlType type) {
    enum Kind {
        COUNT,
        SUM,
        AVERAGE,
        MIN,
        MAX,
        ANY
    }

    static Fold compile(Scalar scalar, ScalarCompiler scalars) {
        if (!((scalar instanceof Scalar.Raw raw ? Templates.expand(raw) : scalar) instanceof Aggregate aggregate)) {
            throw new LeftToEngine();
        }
        Kind kind = switch (aggregate.name()) {
            case "count" -> Kind.COUNT;
            case "sum" -> Kind.SUM;
            case "avg" -> Kind.AVERAGE;
            case "min", "bool_and", "every" -> Kind.MIN;
            case "max", "bool_or" -> Kind.MAX;
            case "any_value" -> Kind.ANY;
            default -> throw new LeftToEngine();
        };
        boolean adds = kind == Kind.SUM || kind == Kind.AVERAGE;
        LeftToEngine.unless(aggregate.order().isEmpty()
                && aggregate.arguments().size() <= 1
                && !(adds && (scalar.type().is(PgType.FLOAT4) || scalar.type().is(PgType.INTERVAL))));
        return new Fold(
                kind,
                scalars.compile(
                        aggregate.arguments().isEmpty()
                                ? Scalar.Constant.TRUE
                                : aggregate.arguments().getFirst()),
                aggregate.filter() == null ? null : scalars.compile(aggregate.filter()),
                aggregate.distinct(),
                aggregate.type());
    }

    State start() {
        return new State(this);
    }

    /** What the aggregate knows of the rows of one group or frame so far. */
    static final class State {
        private final Fold fold;
        private final @Nullable Set<@Nullable Object> seen;
        private @Nullable Object total;
        private long count;

        private State(Fold fold) {
            this.fold = fold;
            this.seen = fold.isDistinct ? new HashSet<>() : null;
        }

        void add(@Nullable Object[] row, Budget.Tally tally) {
            Object value = fold.filter == null || fold.filter.holdsIn(row) ? fold.argument.valueIn(row) : null;
            if (value == null) {
                return;
            } else if (seen != null) {
                if (!seen.add(Operands.key(value))) {
                    return;
                }
                tally.hold(2);
            }
            count++;
            include(value);
        }

        /** Takes in other rows of an aggregate that is not distinct. */
        void merge(State other) {
            count += other.count;
            if (other.total != null) {
                include(other.total);
            }
        }

        private void include(Object value) {
            total = switch (fold.kind) {
                case COUNT -> null;
                case SUM, AVERAGE ->
                    total == null && (value instanceof Long || value instanceof BigDecimal)
                            ? value
                            : Arithmetic.add(
                                    total == null ? 0L : total, value instanceof Float real ? (double) real : value);
                case MIN -> total == null || Operands.compare(value, total) < 0 ? value : total;
                case MAX -> total == null || Operands.compare(value, total) > 0 ? value : total;
                case ANY -> total == null ? value : total;
            };
        }

        @Nullable
        Object result() {
            if (fold.kind == Kind.COUNT) {
                return count;
            } else if (total == null) {
                return null;
            } else if (fold.kind != Kind.AVERAGE) {
                return total instanceof Number ? Conversions.engineCast(total, fold.type) : total;
            }
            return total instanceof Double sum
                    ? sum / (double) count
                    : Arithmetic.exact(total)
                            .divide(BigDecimal.valueOf(count), MathContext.DECIMAL128)
                            .doubleValue();
        }
    }
}
