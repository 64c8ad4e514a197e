package io.minitable.control.leader;

import io.minitable.core.Micros;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.MeasuredDate;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/** Keeps the {@link MeasuredDate} during one leadership. It goes on from the committed one, and nodes add the time since. */
final class DateKeeper {
    private static final int MAX_NAMED = 10;

    /** Longer than from one heartbeat that is answered to the next. */
    private static final Duration TELLING = Duration.ofSeconds(3);

    private static final Duration BETWEEN_TELLINGS = Duration.ofMinutes(1);

    private final Term term;
    private final LongSupplier clockMicros;
    private long startNanos;
    private long startMicros;

    DateKeeper(Term term, LongSupplier clockMicros) {
        this.term = term;
        this.clockMicros = clockMicros;
        set(term.state().measuredDateMicros());
    }

    /** It begins at the clock in a cluster that has none yet. */
    long nowMicros() {
        if (startMicros == 0) {
            set(clockMicros.getAsLong());
        }
        return startMicros + (term.nowNanos() - startNanos) / 1_000;
    }

    void raise(long reachedMicros) {
        if (reachedMicros > nowMicros()) {
            set(reachedMicros);
        }
    }

    void set(long dateMicros) {
        startNanos = term.nowNanos();
        startMicros = dateMicros;
    }

    /** Whether nodes that have followed this leader are to be told: after a change, and at times for their drift. */
    boolean isNews() {
        return (term.nowNanos() - startNanos) % BETWEEN_TELLINGS.toNanos() < TELLING.toNanos();
    }

    /** The tables whose rows outlive their ttl by this machine's date. */
    List<String> heldTables() {
        long unmeasuredMicros =
                Math.min(clockMicros.getAsLong(), term.environment().wallClockMicros()) - nowMicros();
        return term.state().catalog().tables().stream()
                .filter(table -> table.schema().expiry().isPresent())
                .filter(table -> MeasuredDate.doubtedMicros(
                                unmeasuredMicros,
                                MeasuredDate.lifeMicros(
                                        table.descriptor().getSchema().getExpiry()))
                        > 0)
                .map(Catalog.Table::name)
                .toList();
    }

    Optional<String> warning() {
        return Optional.of(heldTables().stream().limit(MAX_NAMED).toList())
                .filter(names -> !names.isEmpty())
                .map(names ->
                        ("The rows of %s expire as if it were %s, since all nodes were stopped or their dates have leapt."
                                        + " If it really is %s, CALL minitable.accept_date().")
                                .formatted(
                                        String.join(", ", names),
                                        shown(nowMicros()),
                                        shown(term.environment().wallClockMicros())));
    }

    static Instant shown(long micros) {
        return Micros.toInstant(micros).truncatedTo(ChronoUnit.SECONDS);
    }
}
