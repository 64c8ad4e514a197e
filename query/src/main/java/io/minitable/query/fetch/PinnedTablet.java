package io.minitable.query.fetch;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.PinRef;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/** One tablet of a snapshot. It is read from the servers that held it then, whoever leads or holds the tablet now. */
public final class PinnedTablet {
    private static final Duration RETRY_LIMIT = Duration.ofSeconds(30);
    /** A follower that lacks the pin may only be waiting for a new leader to tell it what is committed. */
    private static final Duration CATCH_UP_LIMIT = Duration.ofSeconds(4);

    private static final Duration RETRY_PAUSE = Duration.ofMillis(50);

    private final Leases.Lease lease;
    private final PinRef pin;
    private final List<String> servers;
    private volatile int preferred;

    PinnedTablet(Leases.Lease lease, PinRef pin, List<String> servers) {
        this.lease = lease;
        this.pin = pin;
        this.servers = servers;
    }

    /** What a request names to be answered from the snapshot. */
    public PinRef pin() {
        return pin;
    }

    /** The address that is tried first. */
    String server() {
        return servers.get(preferred);
    }

    /** Has another replica tried first from now on, if this server was. */
    void passOver(String server) {
        int first = preferred;
        preferred = servers.get(first).equals(server) ? (first + 1) % servers.size() : first;
    }

    /** Makes the attempt with one server's address after another. Fails with 40001 if none has the pin any more. */
    public <T> T read(Cancellation cancellation, Function<String, T> attempt) {
        int first = preferred;
        long firstFailureNanos = 0;
        boolean isMissing = false;
        boolean isBusy = false;
        for (int failures = 0; ; ) {
            lease.requireUnexpired();
            int server = (first + failures) % servers.size();
            try {
                T result = attempt.apply(servers.get(server));
                preferred = server;
                return result;
            } catch (MinitableException failure) {
                isMissing |= failure.is(SqlState.SERIALIZATION_FAILURE);
                isBusy |= failure.is(SqlState.OVERLOADED);
                firstFailureNanos = failures == 0 ? System.nanoTime() : firstFailureNanos;
                if (!isWorthAnother(failure)) {
                    throw failure;
                }
                if (++failures % servers.size() == 0) {
                    long waitedNanos = System.nanoTime() - firstFailureNanos;
                    if (isMissing && !isBusy && waitedNanos > CATCH_UP_LIMIT.toNanos()) {
                        throw lost();
                    }
                    if (waitedNanos > RETRY_LIMIT.toNanos()) {
                        throw failure;
                    }
                    isBusy = false;
                    cancellation.pause(RETRY_PAUSE);
                }
            }
        }
    }

    static boolean isWorthAnother(MinitableException failure) {
        return failure.is(SqlState.UNAVAILABLE)
                || failure.is(SqlState.OVERLOADED)
                || failure.is(SqlState.SERIALIZATION_FAILURE);
    }

    private MinitableException lost() {
        return SqlState.SERIALIZATION_FAILURE.error(
                "no server that answers still holds tablet %d as it was at %d"
                        .formatted(pin.getTabletId(), pin.getTimestamp()),
                "A restart drops a server's snapshots. Start the query or the transaction again.");
    }
}
