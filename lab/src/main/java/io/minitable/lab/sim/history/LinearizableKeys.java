package io.minitable.lab.sim.history;

import java.util.List;
import java.util.function.Predicate;

/**
 * Each key is one register, whose writes take effect in the order of their commit timestamps. So no acknowledged write
 * is lost or applied twice, and no read is stale.
 */
final class LinearizableKeys {
    private final KeyHistory key;
    private final List<Attempt> applied;

    private LinearizableKeys(KeyHistory key) {
        this.key = key;
        this.applied = key.applied();
    }

    static void check(KeyHistory key) {
        LinearizableKeys check = new LinearizableKeys(key);
        check.writes();
        key.reads.forEach(read -> check.read(read.interval(), read.version()::equals, read));
        key.attempts.stream()
                .filter(attempt -> attempt.outcome == Attempt.Outcome.CONDITION_FAILED)
                .forEach(attempt -> check.read(
                        new Interval(attempt.invokedNanos, attempt.knownNanos),
                        row -> !attempt.appliesTo(row),
                        attempt));
    }

    private void writes() {
        for (int place = 0; place < applied.size(); place++) {
            Attempt write = applied.get(place);
            if (!leaves(place - 1, write.knownNanos, write::appliesTo)
                    && !key.unknownWriteExplains(write.knownNanos, write::appliesTo)) {
                throw key.violation("the row before did not meet the condition of " + write);
            }
        }
        long latestInvokedNanos = Long.MIN_VALUE;
        long latestTimestamp = 0;
        for (Attempt write : key.kept()) {
            if (write.knownNanos < latestInvokedNanos || write.timestamp == latestTimestamp) {
                throw key.violation("timestamps are out of order at " + write);
            }
            latestInvokedNanos = Math.max(latestInvokedNanos, write.invokedNanos);
            latestTimestamp = write.timestamp;
        }
    }

    /** Some row that the key had during the interval has to pass the test. */
    private void read(Interval interval, Predicate<Version> test, Object what) {
        int place = applied.size() - 1;
        while (place >= 0
                && (applied.get(place).knownNanos >= interval.invokedNanos() || key.mayBeLost(applied.get(place)))) {
            place--;
        }
        if (leaves(place, interval.answeredNanos(), test)) {
            return;
        }
        for (Attempt write : applied.subList(place + 1, applied.size())) {
            boolean hasBegun = write.invokedNanos <= interval.answeredNanos();
            if (hasBegun && test.test(write.result())) {
                return;
            } else if (!hasBegun && !key.isOfALaterHistory(write, interval.answeredNanos())) {
                break;
            }
        }
        if (!key.unknownWriteExplains(interval.answeredNanos(), test)) {
            throw key.violation("no row at the time explains " + what);
        }
    }

    private boolean leaves(int place, long byNanos, Predicate<Version> test) {
        return key.rowsAfter(applied.subList(0, place + 1), byNanos).stream().anyMatch(test);
    }
}
