package io.minitable.control.agent;

import static io.minitable.control.agent.Moment.isYoungerThan;

import io.minitable.protocol.CatalogWitnesses;
import io.minitable.protocol.Dismissal;
import io.minitable.protocol.NodeDescription;
import io.minitable.protocol.ReadCatalogResponse;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.methods.ControlMethods;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's assurance that its catalog lacks no change of meaning that has been reported done. It comes from a read of the
 * controllers' catalog or, since writes must do without them, of those of a quorum of tablet servers. The controllers report a
 * change done without this gateway's word only once every quorum has it, and the lease has run out.
 *
 * <p>A server that has restarted without the controllers may be on an old disk, and lack what it had. It counts only beside a whole
 * quorum of others, until one of those has shown that it hides nothing.
 *
 * <p>In a cluster of three zones, one answer has to come from outside the gateway's own. The controllers count on that while the
 * gateway is registered as one that {@code leases_across_zones}. So it keeps the rule from before it says so until they have heard the
 * opposite. Only a server that the controllers have accepted since it started counts as outside, since they know its zone.
 *
 * <p>The controllers stop counting a node that the catalog has dismissed. So such a server has no say, and a replaced gateway no lease.
 */
public final class CatalogLease {
    /** Counted from before the read. */
    public static final Duration LENGTH = Duration.ofSeconds(3);

    private static final Duration RENEWAL_AGE = Duration.ofMillis(500);
    /** By then the controllers are late, and the tablet servers are asked too. */
    private static final Duration WITNESS_AGE = Duration.ofMillis(1_250);

    /** A witness's process that may be on an old disk, and when that was first seen. */
    private record Suspect(long run, long sinceNanos, boolean cleared) {}

    private final Environment environment;
    private final CatalogFollower catalog;
    private CatalogWitnesses witnesses = CatalogWitnesses.getDefaultInstance();
    private final Canvass canvass;
    private final SequencedMap<String, Moment> answered;
    private final Map<String, Long> witnessIds = new HashMap<>();
    private final Map<String, Suspect> suspects = new HashMap<>();
    private final Set<String> outsiders = new HashSet<>();
    private final String zone;
    private boolean needsOutsider;
    private boolean reading;
    private volatile @Nullable Moment start;
    private volatile CompletableFuture<Void> renewal = new CompletableFuture<>();

    CatalogLease(Environment environment, CatalogFollower catalog, String zone) {
        this.zone = zone;
        this.environment = environment;
        this.catalog = catalog;
        this.canvass = new Canvass(environment, ControlMethods.WITNESS_CATALOG, this::hear, this::extendByQuorum);
        this.answered = canvass.answered();
    }

    void keepRenewing() {
        environment.loop().every(Canvass.TICK, this::renew);
        catalog.subscribe(environment.loop(), _ -> renew());
    }

    /** @param registered how the controllers that named them have this gateway registered */
    void setWitnesses(CatalogWitnesses named, NodeDescription registered) {
        witnesses = named;
        needsOutsider = named.getAcrossZones() || registered.getLeasesAcrossZones();
        canvass.setWitnesses(named.getAddressesList());
        suspects.keySet().retainAll(answered.keySet());
        outsiders.retainAll(answered.keySet());
        witnessIds.keySet().retainAll(answered.keySet());
    }

    /** Completes once the lease holds. Any thread may ask. */
    CompletableFuture<Void> held() {
        CompletableFuture<Void> next = renewal;
        return isYoungerThan(start, LENGTH) && mayHold() ? Futures.done() : next;
    }

    private boolean mayHold() {
        return catalog.current().dismissalOf(environment.self().getId()).stream()
                .allMatch(Dismissal::getDrained);
    }

    private boolean isDismissed(long nodeId) {
        return catalog.current().dismissalOf(nodeId).isPresent();
    }

    private void renew() {
        if (catalog.current().version() == 0) {
            return;
        }
        Moment now = Moment.now(environment);
        if (!reading && !isYoungerThan(start, RENEWAL_AGE)) {
            reading = true;
            catalog.refresh().whenComplete((_, failure) -> {
                reading = false;
                if (failure == null) {
                    extend(now);
                }
            });
        }
        if (isYoungerThan(start, WITNESS_AGE)) {
            canvass.rest();
        } else {
            canvass.ask(catalog.request(false));
        }
    }

    private boolean hear(String address, ReadCatalogResponse response) {
        catalog.accept(response);
        witnessIds.put(address, response.getWitnessId());
        noteRun(address, response.getUncheckedRun());
        if (response.getUncheckedRun() == 0 && !response.getWitnessZone().equals(zone)) {
            outsiders.add(address);
        } else {
            outsiders.remove(address);
        }
        return true;
    }

    private void noteRun(String address, long run) {
        Suspect known = suspects.get(address);
        if (run == 0) {
            suspects.remove(address);
        } else if (known == null || known.run != run) {
            suspects.put(address, new Suspect(run, environment.loop().nanoTime(), false));
        }
    }

    private void extendByQuorum() {
        answered.keySet().removeIf(address -> isDismissed(witnessIds.getOrDefault(address, 0L)));
        int quorum = witnesses.getQuorum();
        int withSuspects = Math.clamp(witnesses.getAddressesCount(), quorum, quorum + 1);
        List<String> latest = new ArrayList<>();
        int trusted = 0;
        boolean hasOutsider = false;
        for (String address :
                quorum == 0 ? List.<String>of() : answered.sequencedKeySet().reversed()) {
            latest.add(address);
            Suspect suspect = suspects.get(address);
            trusted += suspect == null || suspect.cleared ? 1 : 0;
            hasOutsider |= outsiders.contains(address);
            if ((trusted >= quorum || latest.size() >= withSuspects) && (hasOutsider || !needsOutsider)) {
                extendBy(latest);
                return;
            }
        }
    }

    private void extendBy(List<String> addresses) {
        Moment from = addresses.stream()
                .map(answered::get)
                .min(Comparator.comparingLong(Moment::nanos))
                .orElseThrow();
        suspects.replaceAll((_, suspect) ->
                from.nanos() - suspect.sinceNanos >= 0 ? new Suspect(suspect.run, suspect.sinceNanos, true) : suspect);
        extend(from);
    }

    private void extend(Moment from) {
        Moment before = start;
        if (isYoungerThan(from, LENGTH) && mayHold() && (before == null || from.nanos() - before.nanos() >= 0)) {
            start = from;
            CompletableFuture<Void> awaited = renewal;
            renewal = new CompletableFuture<>();
            Futures.complete(awaited);
        }
    }
}
