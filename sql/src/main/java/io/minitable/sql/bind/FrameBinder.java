package io.minitable.sql.bind;

import io.minitable.core.SqlState;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.function.Typing;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Expression;
import io.minitable.sql.syntax.Frame;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.SortKey;
import io.minitable.types.SqlType;
import io.minitable.types.value.Interval;
import io.minitable.types.value.PgType;
import java.util.List;

/** Binds the frame of a window that has this order. */
record FrameBinder(BindContext context, ExpressionBinder expressions, List<SortKey> order) {
    Frame<Scalar> bind(Frame<Expression> written) {
        Frame<Scalar> frame = written.map(offset -> offset(written.unit(), offset));
        return new Frame<>(frame.unit(), inElapsedTime(frame.start()), inElapsedTime(frame.end()), frame.exclusion());
    }

    /** PostgreSQL measures from a {@code real} in doubles, and from a time of day without passing midnight. */
    List<SortKey> measuredOrder(Frame<Expression> written) {
        if (written.unit() != Frame.Unit.RANGE
                || (written.start().offset() == null && written.end().offset() == null)) {
            return order;
        }
        return SortKey.mapAll(order, key -> switch (key.type().kind()) {
            case FLOAT4 -> context.typing().convert(key, SqlType.DOUBLE);
            case TIME -> context.typing().convert(key, SqlType.INTERVAL);
            default -> key;
        });
    }

    private Scalar offset(Frame.Unit unit, Expression offset) {
        PgType kind = PgType.INT8;
        if (unit == Frame.Unit.RANGE) {
            if (order.size() != 1) {
                throw Failures.windowing("RANGE with an offset requires exactly one ORDER BY column");
            }
            SqlType key = order.getFirst().value().type();
            kind = switch (key.kind()) {
                case INT2, INT4, INT8 -> PgType.INT8;
                case FLOAT4, FLOAT8 -> PgType.FLOAT8;
                case NUMERIC -> PgType.NUMERIC;
                default -> PgType.INTERVAL;
            };
            SqlType given = expressions.bind(offset).type();
            if (key.isInteger() && !given.isInteger() && !given.is(PgType.UNKNOWN)) {
                throw Errors.unsupported("RANGE over a column of type " + key + " with an offset of type " + given);
            }
        }
        Object value = expressions.constant("a window frame", offset, kind).orElse(null);
        if (!context.describing() && (value == null || (value instanceof Number number && number.doubleValue() < 0))) {
            throw new SqlState("22013").error("a window frame's offset must not be NULL or negative");
        }
        if (value instanceof Interval span && order.getFirst().value().type().is(PgType.TIME)) {
            // Days and months move no time of day.
            value = new Interval(0, 0, span.micros());
        }
        return Scalars.constant(value, SqlType.of(kind));
    }

    /** The engine's days all have 24 hours. Where the session's do not, each row gets its own distance to the edge. */
    private Frame.Edge<Scalar> inElapsedTime(Frame.Edge<Scalar> edge) {
        Typing typing = context.typing();
        if (!(edge.offset() instanceof Constant span)
                || !typing.dependsOnClockChanges(span)
                || !order.getFirst().value().type().is(PgType.TIMESTAMPTZ)) {
            return edge;
        }
        Scalar key = order.getFirst().value();
        boolean looksBack = (edge.position() == Frame.Position.PRECEDING)
                != order.getFirst().descending();
        Scalar distance = looksBack
                ? typing.call("-", key, typing.call("-", key, span))
                : typing.call("-", typing.call("+", key, span), key);
        return new Frame.Edge<>(edge.position(), typing.call("coalesce", distance, span));
    }
}
