package io.minitable.sql.lower;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.syntax.Frame;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.sql.tree.SortKey;
import io.minitable.sql.tree.Variables;
import io.minitable.types.value.Interval;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the edges of a {@code RANGE} frame from moving backwards, as PostgreSQL does. A month before 30 March at 01:00 is
 * earlier than a month before 29 March at 23:00, and a clock change does the same to days. The edge then stays where it
 * was.
 *
 * <pre>
 * RANGE '1 month' PRECEDING  →  RANGE t - max(t - '1 month') OVER (ORDER BY t) PRECEDING
 * </pre>
 */
final class HoldFrameEdges {
    private final Variables variables;
    private final List<Binding> furthestEdges = new ArrayList<>();

    private HoldFrameEdges(Variables variables) {
        this.variables = variables;
    }

    static Relation rewrite(Relation operator, Variables variables) {
        if (!(operator instanceof Windowing windowing)) {
            return operator;
        }
        var edges = new HoldFrameEdges(variables);
        Windowing held = windowing.map(input -> input, window -> edges.held((Window) window));
        return edges.furthestEdges.isEmpty()
                ? operator
                : Widening.hidden(
                        operator, new Windowing(new Windowing(held.input(), edges.furthestEdges), held.windows()));
    }

    private Window held(Window window) {
        Frame<Scalar> frame = window.frame();
        return frame == null || frame.unit() != Frame.Unit.RANGE
                ? window
                : new Window(
                        window.function(),
                        window.partition(),
                        window.order(),
                        new Frame<>(
                                frame.unit(),
                                held(window, frame.start()),
                                held(window, frame.end()),
                                frame.exclusion()));
    }

    private Frame.Edge<Scalar> held(Window window, Frame.Edge<Scalar> edge) {
        Scalar offset = edge.offset();
        if (offset == null || (offset instanceof Constant(Interval span, var _) && span.months() == 0)) {
            return edge;
        }
        SortKey key = window.order().getFirst();
        Scalar time = key.value();
        if (!time.type().is(PgType.TIMESTAMP) && !time.type().is(PgType.TIMESTAMPTZ)) {
            return edge;
        }
        boolean looksBack = (edge.position() == Frame.Position.PRECEDING) != key.descending();
        Scalar own = Scalars.call(looksBack ? "-" : "+", time, offset);
        Binding furthest = variables.bind(
                "edge",
                new Window(
                        Scalars.aggregate(key.descending() ? "min" : "max", own),
                        window.partition(),
                        window.order(),
                        null));
        furthestEdges.add(furthest);
        Scalar distance =
                looksBack ? Scalars.call("-", time, furthest.variable()) : Scalars.call("-", furthest.variable(), time);
        return new Frame.Edge<>(edge.position(), Scalars.call("coalesce", distance, offset));
    }
}
