package io.minitable.vector.relational;

import io.minitable.sql.syntax.Frame;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.vector.scan.Unsupported;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Where the frame of each row starts and ends. Neither ever moves back, and the frame is empty unless its end is after its start. */
record WindowFrame(ToIntFunction<WindowCursor> start, ToIntFunction<WindowCursor> end) {
    static WindowFrame of(@Nullable Frame<Scalar> frame) {
        if (frame == null) {
            return new WindowFrame(at -> at.partitionStart, at -> at.peerEnd);
        } else if (frame.exclusion() != Frame.Exclusion.NO_OTHERS) {
            throw new Unsupported("window");
        }
        return new WindowFrame(edge(frame.unit(), frame.start(), 0), edge(frame.unit(), frame.end(), 1));
    }

    /** Whether the frame of every row is its whole partition. */
    static boolean isWhole(Window window) {
        Frame<Scalar> frame = window.frame();
        return frame == null
                ? window.order().isEmpty()
                : frame.start().position() == Frame.Position.UNBOUNDED_PRECEDING
                        && frame.end().position() == Frame.Position.UNBOUNDED_FOLLOWING
                        && frame.exclusion() == Frame.Exclusion.NO_OTHERS;
    }

    /** The first row of a frame if {@code past} is 0, and the one after its last if it is 1. */
    private static ToIntFunction<WindowCursor> edge(Frame.Unit unit, Frame.Edge<Scalar> edge, int past) {
        return switch (edge.position()) {
            case UNBOUNDED_PRECEDING -> at -> at.partitionStart;
            case UNBOUNDED_FOLLOWING -> at -> at.partitionEnd;
            case CURRENT_ROW ->
                unit == Frame.Unit.ROWS ? at -> at.place + past : at -> past == 0 ? at.peerStart : at.peerEnd;
            case PRECEDING, FOLLOWING -> {
                if (unit != Frame.Unit.ROWS) {
                    throw new Unsupported("window");
                }
                long offset = (edge.position() == Frame.Position.PRECEDING ? -1 : 1) * countOf(edge.offset(), 0);
                yield at -> Math.clamp(at.place + offset + past, at.partitionStart, at.partitionEnd);
            }
        };
    }

    /** A constant number of rows, which is at least so many. */
    static long countOf(@Nullable Scalar count, int least) {
        if (count instanceof Constant(Number rows, var _) && rows.longValue() >= least) {
            return Math.min(rows.longValue(), Integer.MAX_VALUE);
        }
        throw new Unsupported("window");
    }
}
