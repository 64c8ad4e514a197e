package io.minitable.query.fetch;

import io.minitable.core.SqlState;
import io.minitable.protocol.PinLease;
import io.minitable.protocol.PinnedTablets;
import io.minitable.protocol.TabletRoute;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.methods.TabletMethods;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/** Renews this gateway's pins on the servers that hold them, until they are released or too old. Any thread may use it. */
final class Leases {
    private static final int RENEWALS_A_LEASE = 10;

    private final Rpc rpc;
    private final Set<Lease> live = ConcurrentHashMap.newKeySet();

    Leases(Environment environment) {
        this.rpc = environment.rpc();
        Duration interval = TabletMethods.LEASE_TIME.dividedBy(RENEWALS_A_LEASE);
        environment.loop().execute(() -> environment.loop().every(interval, () -> live.forEach(Lease::renew)));
    }

    Lease open(Duration lifetime) {
        // A gateway that was restored with its memory repeats its random numbers, but not at the same nanosecond.
        Lease lease = new Lease(ThreadLocalRandom.current().nextLong() ^ System.nanoTime(), lifetime, false);
        live.add(lease);
        return lease;
    }

    Lease takeOver(PinnedTablets pins, Duration lifetime) {
        Lease lease = new Lease(pins.getPinId(), lifetime, true);
        pins.getTabletsList().forEach(lease::add);
        live.add(lease);
        lease.renew();
        return lease;
    }

    /** One pin's id, and the servers that may hold some of it. */
    final class Lease {
        private final long startNanos = System.nanoTime();
        private final long id;
        private final Duration lifetime;
        private final boolean holdsDrains;
        private final Set<String> servers = ConcurrentHashMap.newKeySet();

        private Lease(long id, Duration lifetime, boolean holdsDrains) {
            this.id = id;
            this.lifetime = lifetime;
            this.holdsDrains = holdsDrains;
        }

        long id() {
            return id;
        }

        void add(TabletRoute tablet) {
            tablet.getReplicasList().forEach(replica -> servers.add(replica.getAddress()));
        }

        void requireUnexpired() {
            if (isExpired()) {
                throw SqlState.SERIALIZATION_FAILURE.error(
                        "the snapshot of the source was kept for longer than its limit of " + lifetime.toSeconds()
                                + " s",
                        "Start the query or the transaction again, or raise gateway.snapshot_lifetime.");
            }
        }

        private boolean isExpired() {
            return System.nanoTime() - startNanos > lifetime.toNanos();
        }

        private void renew() {
            if (isExpired()) {
                release();
            } else {
                tell(PinLease.newBuilder().setHoldsDrains(holdsDrains));
            }
        }

        void stopRenewing() {
            live.remove(this);
        }

        void release() {
            if (live.remove(this)) {
                tell(PinLease.newBuilder().setReleased(true));
            }
        }

        private void tell(PinLease.Builder news) {
            PinLease message = news.setPinId(id).build();
            servers.forEach(server -> rpc.send(server, TabletMethods.PIN_LEASE, message));
        }
    }
}
