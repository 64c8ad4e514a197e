package io.minitable.lab.sim.history;

import java.util.HashMap;
import java.util.Map;

/** One client's writes to a key take effect in the order in which they were given, even if none waits for another. */
final class GivenOrder {
    private GivenOrder() {}

    static void check(KeyHistory key) {
        Map<Long, Attempt> latestByWriter = new HashMap<>();
        for (Attempt write : key.attempts) {
            if (write.outcome == Attempt.Outcome.APPLIED && !key.mayBeLost(write)) {
                Attempt before = latestByWriter.put(write.writer, write);
                if (before != null && before.timestamp >= write.timestamp) {
                    throw key.violation(write + " overtook " + before);
                }
            }
        }
    }
}
