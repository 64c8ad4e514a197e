package io.minitable.sample.refresh;

import static com.google.common.math.LongMath.saturatedAdd;
import static com.google.common.math.LongMath.saturatedSubtract;

import io.minitable.core.Micros;
import io.minitable.protocol.PartialQuery;
import io.minitable.protocol.TimeWindow;

/**
 * The windows that a table of cells can answer: those that start from {@code outer.from} to {@code inner.from}, and end
 * from {@code inner.to} to {@code outer.to}. All of them include the inner window and nothing beyond the outer, so only
 * rows between the two need their exact time. A bound that is open is open in both.
 */
record Reach(TimeWindow outer, TimeWindow inner) {
    /** How far a window may step back, since analysts who share a panel do not arrive in order. */
    private static final long SLACK_MICROS = 2 * Micros.PER_SECOND;

    private static final long MIN_AHEAD_MICROS = 5 * 60 * Micros.PER_SECOND;
    private static final long MAX_AHEAD_MICROS = 40 * 60 * Micros.PER_SECOND;
    private static final int WINDOW_TO_AHEAD = 8;

    /**
     * The reach for a window first seen at {@code now}. Reaching further means fewer scans but more cells.
     *
     * @param spread from 0 to 1, so that panels that began together do not all run out together
     */
    static Reach around(TimeWindow window, long now, double spread) {
        long length = window.hasFromMicros()
                ? saturatedSubtract(window.hasToMicros() ? window.getToMicros() : now, window.getFromMicros())
                : Long.MAX_VALUE;
        long ahead =
                (long) (Math.clamp(length / WINDOW_TO_AHEAD, MIN_AHEAD_MICROS, MAX_AHEAD_MICROS) * (1 - spread / 2));
        return new Reach(shift(window, -SLACK_MICROS, ahead), shift(window, ahead, -SLACK_MICROS));
    }

    private static TimeWindow shift(TimeWindow window, long fromMicros, long toMicros) {
        TimeWindow.Builder shifted = window.toBuilder();
        if (window.hasFromMicros()) {
            shifted.setFromMicros(saturatedAdd(window.getFromMicros(), fromMicros));
        }
        if (window.hasToMicros()) {
            shifted.setToMicros(saturatedAdd(window.getToMicros(), toMicros));
        }
        return shifted.build();
    }

    /** Whether it can answer a window of its shape. Open bounds read as 0 on both sides, and so pass. */
    boolean covers(TimeWindow window) {
        return outer.getFromMicros() <= window.getFromMicros()
                && window.getFromMicros() <= inner.getFromMicros()
                && inner.getToMicros() <= window.getToMicros()
                && window.getToMicros() <= outer.getToMicros();
    }

    /** The query for all the rows within reach. */
    PartialQuery widen(PartialQuery query) {
        return query.hasWindow() ? query.toBuilder().setWindow(outer).build() : query;
    }

    /** This reach without the windows that lie behind one that it covers. */
    Reach movedTo(TimeWindow window) {
        TimeWindow behind = shift(window, -SLACK_MICROS, -SLACK_MICROS);
        return new Reach(
                shift(outer, Math.max(0, behind.getFromMicros() - outer.getFromMicros()), 0),
                shift(inner, 0, Math.max(0, behind.getToMicros() - inner.getToMicros())));
    }
}
