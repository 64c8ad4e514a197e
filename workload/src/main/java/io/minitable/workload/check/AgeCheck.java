package io.minitable.workload.check;

import io.minitable.workload.check.Verdict.Fault;
import io.minitable.workload.history.Event.Stamp;
import io.minitable.workload.history.Event.Write;
import java.util.Comparator;
import java.util.List;

/**
 * Promises 4 and 5: an age is never understated, and a read past its limit is refused or marked. This trusts no
 * server's clock. If a read does not show a write that was acknowledged some time before it began, then it is at least
 * that old.
 */
final class AgeCheck {
    private AgeCheck() {}

    static void check(ClockedEvents events, Verdict verdict) {
        List<Stamp> reads = events.reads().stream()
                .sorted(Comparator.comparingLong(Stamp::watermark).reversed())
                .toList();
        List<Write> writes = events.writes().stream()
                .sorted(Comparator.comparingLong(Write::timestamp).reversed())
                .toList();
        long firstUnseenEnd = Long.MAX_VALUE;
        int unseen = 0;
        for (Stamp read : reads) {
            for (; unseen < writes.size() && writes.get(unseen).timestamp() > read.watermark(); unseen++) {
                firstUnseenEnd = Math.min(firstUnseenEnd, writes.get(unseen).end());
            }
            long provenMillis = (read.start() - events.marginMicros() - Math.min(firstUnseenEnd, read.start())) / 1_000;
            if (read.ageMillis() < provenMillis) {
                verdict.report(Fault.UNDERSTATED_AGE, "%s was at least %d ms old", read, provenMillis);
            }
            if (!read.stale() && Math.max(read.ageMillis(), provenMillis) > read.maxStalenessMillis()) {
                verdict.report(Fault.UNMARKED_STALE_READ, "%s", read);
            }
        }
    }
}
