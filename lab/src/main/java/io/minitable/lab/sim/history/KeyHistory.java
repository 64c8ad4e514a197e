package io.minitable.lab.sim.history;

import io.minitable.protocol.Mutation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The writes and source reads of one key of one table. */
public final class KeyHistory {
    final String name;
    final List<Attempt> attempts = new ArrayList<>();
    final List<Read> reads = new ArrayList<>();

    record Read(Interval interval, Version version) {}

    KeyHistory(String name) {
        this.name = name;
    }

    public void read(Interval interval, Version version) {
        reads.add(new Read(interval, version));
    }

    /** The highest commit timestamp that was acknowledged, or 0. */
    public long latestTimestamp() {
        return attempts.stream().mapToLong(attempt -> attempt.timestamp).max().orElse(0);
    }

    void inheritRowRead() {
        if (!reads.isEmpty() && reads.getFirst().version.exists()) {
            attempts.add(
                    new Attempt(0, Mutation.Kind.PUT, reads.getFirst().version.value(), 0, Long.MIN_VALUE));
        }
    }

    /** Takes a read as proof that a write was applied, which has to agree with all else that is known of that write. */
    void witness(Version version, long seenNanos) {
        if (!version.exists()) {
            return;
        }
        Attempt write = attempts.stream()
                .filter(attempt -> attempt.value() == version.value())
                .findAny()
                .orElseThrow(() -> violation(version + " was read, but never written"));
        if (write.outcome == Attempt.Outcome.UNKNOWN) {
            write.outcome = Attempt.Outcome.APPLIED;
            write.timestamp = version.timestamp();
        }
        if (write.outcome != Attempt.Outcome.APPLIED || write.timestamp != version.timestamp()) {
            throw violation(version + " was read, but its write was " + write);
        }
        write.knownNanos = Math.min(write.knownNanos, seenNanos);
    }

    /** The writes that are known to have been applied, by timestamp. */
    List<Attempt> applied() {
        return attempts.stream()
                .filter(attempt -> attempt.outcome == Attempt.Outcome.APPLIED)
                .sorted(Comparator.comparingLong(attempt -> attempt.timestamp))
                .toList();
    }

    /** Whether a write that no client heard of again, invoked by some time, may have left a row that passes the test. */
    boolean unknownWriteExplains(long byNanos, Predicate<Version> test) {
        return attempts.stream()
                .anyMatch(attempt -> attempt.outcome == Attempt.Outcome.UNKNOWN
                        && attempt.invokedNanos <= byNanos
                        && test.test(attempt.result()));
    }

    BrokenPromise violation(String what) {
        return new BrokenPromise(name + ": " + what
                + attempts.stream().map(attempt -> "\n  " + attempt).collect(Collectors.joining()));
    }
}
