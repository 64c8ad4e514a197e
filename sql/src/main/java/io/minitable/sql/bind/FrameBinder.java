package io.minitable.sql.bind;

import io.minitable.core.SqlState;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.function.Typing;
import io.minitable.sql.syntax.Expression;
import io.minitable.sql.syntax.Frame;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.SortKey;
import io.minitable.sql.type.Coercions;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.PgType;
import java.util.List;

/** Binds the frame of a window that has this order. */
record FrameBinder(BindContext context, ExpressionBinder expressions, List<SortKey> order) {
    Frame<Scalar> bind(Frame<Expression> written) {
        Frame<Scalar> frame = written.map(offset -> offset(written.unit(), offset));
        return new Frame<>(frame.unit(), inElapsedTime(frame.start()), inElapsedTime(frame.end()), frame.exclusion());
    }

    private Scalar offset(Frame.Unit unit, Expression offset) {
        PgType kind = PgType.INT8;
        if (unit == Frame.Unit.RANGE) {
            if (order.size() != 1) {
                throw Failures.windowing("RANGE with an offset requires exactly one ORDER BY column");
            }
            SqlType key = order.getFirst().value().type();
            kind = key.isInteger()
                    ? PgType.INT8
                    : Coercions.category(key.kind()) == Coercions.Category.NUMBER ? key.kind() : PgType.INTERVAL;
        }
        Object value = expressions.constant("a window frame", offset, kind).orElse(null);
        if (!context.describing() && (value == null || (value instanceof Number number && number.doubleValue() < 0))) {
            throw new SqlState("22013").error("a window frame's offset must not be NULL or negative");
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
