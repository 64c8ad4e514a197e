package io.minitable.sample.refresh;

import io.minitable.protocol.TimeWindow;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The totals of the rows in a window, and apart, by their time, those of the rows that may yet enter or leave it. Moving
 * the window touches only the times that its bounds pass.
 */
final class WindowTotals {
    private static final int EDGE_BYTES = 200;

    private final GroupTotals within = new GroupTotals();
    private final NavigableMap<Long, GroupTotals> edges = new TreeMap<>();
    private long edgeBytes;
    private TimeWindow window;

    WindowTotals(TimeWindow window) {
        this.window = window;
    }

    static boolean contains(TimeWindow window, long time) {
        return (!window.hasFromMicros() || time >= window.getFromMicros())
                && (!window.hasToMicros() || time < window.getToMicros());
    }

    /** Adds totals or takes them away, at a time, or at none for rows that are in every window within reach. */
    void add(List<@Nullable Object> group, @Nullable Long time, Number[] totals, boolean takeAway) {
        if (time == null || contains(window, time)) {
            within.add(group, totals, takeAway);
        }
        if (time != null) {
            GroupTotals edge = edges.computeIfAbsent(time, _ -> new GroupTotals());
            edgeBytes += edge.add(group, totals, takeAway);
            if (edge.groups().isEmpty()) {
                edges.remove(time);
            }
        }
    }

    /** Moves one bound and then the other, to a window that is within reach. */
    void moveTo(TimeWindow target) {
        if (target.hasFromMicros()) {
            move(
                    window.toBuilder().setFromMicros(target.getFromMicros()),
                    window.getFromMicros(),
                    target.getFromMicros());
        }
        if (target.hasToMicros()) {
            move(window.toBuilder().setToMicros(target.getToMicros()), window.getToMicros(), target.getToMicros());
        }
    }

    private void move(TimeWindow.Builder moved, long oldBound, long newBound) {
        TimeWindow before = window;
        window = moved.build();
        edges.subMap(Math.min(oldBound, newBound), Math.max(oldBound, newBound)).forEach((time, edge) -> {
            if (contains(before, time) != contains(window, time)) {
                within.addAll(edge, contains(before, time));
            }
        });
    }

    /** Forgets the times that no window within this reach, which covers the present one, can pass. */
    void narrowTo(Reach reach) {
        if (window.hasFromMicros()) {
            forget(edges.headMap(reach.outer().getFromMicros()));
        }
        TimeWindow inner = reach.inner();
        long from = inner.hasFromMicros() ? inner.getFromMicros() : Long.MIN_VALUE;
        if (inner.hasToMicros() && from < inner.getToMicros()) {
            forget(edges.subMap(from, inner.getToMicros()));
        }
    }

    private void forget(SortedMap<Long, GroupTotals> times) {
        edgeBytes -= times.values().stream().mapToLong(GroupTotals::bytes).sum();
        times.clear();
    }

    GroupTotals within() {
        return within;
    }

    long bytes() {
        return within.bytes() + edgeBytes + (long) EDGE_BYTES * edges.size();
    }
}
