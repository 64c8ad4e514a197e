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
    private List<Excuses.Excuse> excuses = List.of();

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
            attempts.add(new Attempt(
                    this, 0, Mutation.Kind.PUT, reads.getFirst().version.value(), 0, Long.MIN_VALUE));
        }
    }

    void excuse(List<Excuses.Excuse> given) {
        excuses = given;
    }

    /** Whether later operations need not find this applied write. */
    boolean mayBeLost(Attempt write) {
        return mayBeLost(write, write.timestamp);
    }

    private boolean mayBeLost(Attempt write, long timestamp) {
        return excuses.stream().anyMatch(excuse -> excuse.covers(timestamp, write.invokedNanos, write.knownNanos));
    }

    /** Takes a read as proof that a write was applied, which has to agree with all else that is known of that write. */
    void witness(Version version, long seenNanos) {
        if (!version.exists() || version.value() == Version.LEFT_OUT) {
            return;
        }
        Attempt write = attempts.stream()
                .filter(attempt -> attempt.value() == version.value())
                .max(Comparator.comparing(attempt -> attempt.timestamp == version.timestamp()))
                .orElseThrow(() -> violation(version + " was read, but never written"));
        if (write.outcome != Attempt.Outcome.UNKNOWN && write.timestamp != version.timestamp()) {
            write = repetitionOf(write, version);
        }
        write.outcome = Attempt.Outcome.APPLIED;
        write.timestamp = version.timestamp();
        write.knownNanos = Math.min(write.knownNanos, seenNanos);
    }

    /** Whether a row without its value may be that of a write whose timestamp nobody has learnt. Only a value could name that write. */
    boolean mayBeUntraced(Version version, SampleRead read) {
        return version.value() == Version.LEFT_OUT
                && version.timestamp() <= read.at()
                && applied().stream().noneMatch(write -> write.timestamp == version.timestamp())
                && (unknownWriteExplains(read.answeredNanos(), Version::exists)
                        || attempts.stream()
                                .anyMatch(write -> write.result().exists() && mayBeLost(write, version.timestamp())));
    }

    /** A write whose first outcome was lost, with the record of it, has a second when its client sends it again. */
    private Attempt repetitionOf(Attempt write, Version version) {
        if (write.outcome == Attempt.Outcome.REFUSED
                || !mayBeLost(write, version.timestamp())
                || (write.outcome == Attempt.Outcome.APPLIED && !mayBeLost(write))) {
            throw violation(version + " was read, but its write was " + write);
        }
        Attempt again =
                new Attempt(this, write.writer, write.kind, write.value(), write.ifTimestamp, write.invokedNanos);
        attempts.add(again);
        return again;
    }

    /**
     * The rows that an operation which had ended by some time may find after the first writes of {@link #applied}: that of the last,
     * and earlier ones if it is lost.
     */
    List<Version> rowsAfter(List<Attempt> writes, long byNanos) {
        List<Version> rows = new ArrayList<>();
        for (Attempt write : writes.reversed()) {
            if (!isOfALaterHistory(write, byNanos)) {
                rows.add(write.result());
                if (!mayBeLost(write)) {
                    return rows;
                }
            }
        }
        rows.add(Version.ABSENT);
        return rows;
    }

    /** The clock may go back with the writes, so that the timestamps of a lost history lie among those of the next. */
    boolean isOfALaterHistory(Attempt write, long thanNanos) {
        return write.invokedNanos > thanNanos
                && excuses.stream().anyMatch(excuse -> thanNanos <= excuse.invokedByNanos());
    }

    /** Those of {@link #applied} that nothing excuses. */
    List<Attempt> kept() {
        return applied().stream().filter(write -> !mayBeLost(write)).toList();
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
                + excuses.stream().map(excuse -> "\n  " + excuse).collect(Collectors.joining())
                + attempts.stream().map(attempt -> "\n  " + attempt).collect(Collectors.joining()));
    }
}
