package io.minitable.workload.check;

import io.minitable.workload.check.Verdict.Fault;
import io.minitable.workload.history.Event.Stamp;
import java.util.Comparator;
import java.util.List;

/** Promise 3, first half: a read that starts after another has returned gets the same watermark or a later one. */
final class WatermarkCheck {
    private WatermarkCheck() {}

    static void check(ClockedEvents events, Verdict verdict) {
        List<Stamp> byStart = events.reads().stream()
                .sorted(Comparator.comparingLong(Stamp::start))
                .toList();
        List<Stamp> byEnd = events.reads().stream()
                .sorted(Comparator.comparingLong(Stamp::end))
                .toList();
        long highest = 0;
        int ended = 0;
        for (Stamp read : byStart) {
            for (; ended < byEnd.size() && byEnd.get(ended).end() + events.marginMicros() < read.start(); ended++) {
                highest = Math.max(highest, byEnd.get(ended).watermark());
            }
            long due = Math.max(read.pinned() ? 0 : highest, read.minWatermark());
            if (read.watermark() < due) {
                verdict.report(Fault.WATERMARK_WENT_BACK, "%s came after the watermark %d", read, due);
            }
        }
    }
}
