package io.minitable.lab.sim.history;

import java.util.Comparator;
import java.util.List;

/**
 * A commit's writes take effect together, at one timestamp. So a read that shows one of them proves all the others, and the checks of each
 * key then demand those of every later read, and of every sample and snapshot at or above that timestamp.
 */
final class WholeCommits {
    private WholeCommits() {}

    /** Call it once all reads have been taken as proof of the writes that they show. */
    static void complete(List<Attempt> commit) {
        commit.stream()
                .filter(write -> write.outcome == Attempt.Outcome.APPLIED)
                .min(Comparator.comparingLong(write -> write.knownNanos))
                .ifPresent(first -> commit.forEach(write -> follow(first, write)));
    }

    private static void follow(Attempt first, Attempt write) {
        if (write.outcome == Attempt.Outcome.UNKNOWN) {
            write.outcome = Attempt.Outcome.APPLIED;
            write.timestamp = first.timestamp;
        }
        if (write.timestamp == first.timestamp) {
            write.knownNanos = Math.min(write.knownNanos, first.knownNanos);
        } else if (!first.key.mayBeLost(first) && !write.key.mayBeLost(write)) {
            throw write.key.violation(write + " is of one commit with " + first + " on " + first.key.name);
        }
    }
}
