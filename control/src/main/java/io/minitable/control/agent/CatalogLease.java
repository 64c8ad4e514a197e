package io.minitable.control.agent;

import io.minitable.protocol.CatalogWitnesses;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.methods.ControlMethods;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's assurance that its catalog lacks no change of meaning that has been reported done. It comes from a read of the
 * controllers' catalog or, since writes must do without them, of those of a quorum of tablet servers. The controllers report a
 * change done without this gateway's word only once every quorum has it, and the lease has run out.
 */
public final class CatalogLease {
    /** Counted from before the read. */
    public static final Duration LENGTH = Duration.ofSeconds(3);

    private static final Duration RENEWAL_AGE = Duration.ofMillis(500);
    /** By then the controllers are late, and the tablet servers are asked too. */
    private static final Duration WITNESS_AGE = Duration.ofMillis(1_250);

    private static final Duration TICK = Duration.ofMillis(250);

    /** The date counts too, because the monotonic clock stands still while a machine sleeps. */
    private record Moment(long nanos, long dateMicros) {}

    private final Environment environment;
    private final CatalogFollower catalog;
    private CatalogWitnesses witnesses = CatalogWitnesses.getDefaultInstance();
    private final Set<String> asked = new HashSet<>();
    /** For each witness, when it was asked the last question that it has answered. The latest answer is last. */
    private final SequencedMap<String, Moment> answered = new LinkedHashMap<>();

    private boolean reading;
    private volatile @Nullable Moment start;
    private volatile CompletableFuture<Void> renewal = new CompletableFuture<>();

    CatalogLease(Environment environment, CatalogFollower catalog) {
        this.environment = environment;
        this.catalog = catalog;
    }

    void keepRenewing() {
        environment.loop().every(TICK, this::renew);
        catalog.subscribe(environment.loop(), _ -> renew());
    }

    void setWitnesses(CatalogWitnesses named) {
        witnesses = named;
        answered.keySet().retainAll(Set.copyOf(named.getAddressesList()));
    }

    /** Completes once the lease holds. Any thread may ask. */
    CompletableFuture<Void> held() {
        CompletableFuture<Void> next = renewal;
        return isYoungerThan(start, LENGTH) ? Futures.done() : next;
    }

    private void renew() {
        if (catalog.current().version() == 0) {
            return;
        }
        Moment now = now();
        if (!reading && !isYoungerThan(start, RENEWAL_AGE)) {
            reading = true;
            catalog.refresh().whenComplete((_, failure) -> {
                reading = false;
                if (failure == null) {
                    extend(now);
                }
            });
        }
        if (!isYoungerThan(start, WITNESS_AGE)) {
            witnesses.getAddressesList().stream().filter(asked::add).forEach(address -> ask(address, now));
        }
    }

    private void ask(String address, Moment now) {
        environment
                .rpc()
                .call(address, ControlMethods.WITNESS_CATALOG, catalog.request(false), LENGTH)
                .thenApply(catalog::accept)
                .whenComplete((_, failure) -> {
                    asked.remove(address);
                    if (failure == null) {
                        answered.putLast(address, now);
                        extendByQuorum();
                    }
                });
    }

    private void extendByQuorum() {
        if (witnesses.getQuorum() > 0 && answered.size() >= witnesses.getQuorum()) {
            answered.sequencedValues().reversed().stream()
                    .limit(witnesses.getQuorum())
                    .min(Comparator.comparingLong(Moment::nanos))
                    .ifPresent(this::extend);
        }
    }

    private void extend(Moment from) {
        Moment before = start;
        if (isYoungerThan(from, LENGTH) && (before == null || from.nanos - before.nanos >= 0)) {
            start = from;
            CompletableFuture<Void> awaited = renewal;
            renewal = new CompletableFuture<>();
            Futures.complete(awaited);
        }
    }

    private Moment now() {
        return new Moment(environment.loop().nanoTime(), environment.wallClockMicros());
    }

    private boolean isYoungerThan(@Nullable Moment moment, Duration age) {
        return moment != null
                && environment.loop().nanoTime() - moment.nanos < age.toNanos()
                && environment.wallClockMicros() - moment.dateMicros < TimeUnit.MICROSECONDS.convert(age);
    }
}
