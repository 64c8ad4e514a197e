package io.minitable.tablet.replica;

import io.minitable.protocol.CheckLeadersRequest;
import io.minitable.protocol.CheckLeadersResponse;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.methods.TabletAdminMethods;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Stands in for {@link LeaderChecks} on a server that has started without the controllers. Each of its leaders is compared with the
 * replicas of all {@link KnownServers} in reach before it serves, and again at times. It is an old copy if one has its keys at a later version.
 */
final class PeerChecks {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** Every server may be asking every other, so rounds are rarer in a large cluster. */
    private static final Duration INTERVAL_PER_SERVER = Duration.ofMillis(200);

    private final Environment environment;
    private final Cluster cluster;
    private final Replicas replicas;
    private final KnownServers servers;
    private final Set<Long> comparedIds = new HashSet<>();

    /** A leader that had only yet to apply a split or a move leaves that version by itself. */
    private final Map<Long, Long> outdatedVersionsById = new HashMap<>();

    /** While answers are awaited, and at first while greetings are. */
    private boolean busy = true;

    PeerChecks(Environment environment, Cluster cluster, Replicas replicas) {
        this.environment = environment;
        this.cluster = cluster;
        this.replicas = replicas;
        this.servers = new KnownServers(environment, cluster, this::teammates, () -> {
            comparedIds.clear();
            askAboutNewLeaders();
        });
    }

    void start() {
        environment
                .rpc()
                .serve(
                        TabletAdminMethods.COMPARE_LEADERS,
                        request -> CompletableFuture.completedFuture(compare(request)));
        replicas.onChange(() -> {
            if (isNeeded()) {
                environment.loop().execute(this::askAboutNewLeaders);
            }
        });
        servers.start();
        environment.loop().schedule(KnownServers.GREETED_AFTER, () -> {
            busy = false;
            repeat();
        });
    }

    private Stream<String> teammates() {
        return replicas.all().stream()
                .filter(Replica::isServing)
                .flatMap(replica -> replica.group().members().getVotersList().stream())
                .map(NodeRef::getAddress);
    }

    boolean allows(Replica replica) {
        if (!isNeeded() || !replica.leading()) {
            return true;
        }
        return comparedIds.contains(replica.id())
                && outdatedVersionsById.getOrDefault(replica.id(), -1L)
                        != replica.descriptor().getVersion();
    }

    private boolean isNeeded() {
        return cluster.catalog().version() == 0;
    }

    private void repeat() {
        if (isNeeded()) {
            ask(replicas.leading());
            environment
                    .loop()
                    .schedule(INTERVAL_PER_SERVER.multipliedBy(servers.others().size() + 1), this::repeat);
        }
    }

    private void askAboutNewLeaders() {
        if (!busy && isNeeded()) {
            ask(replicas.leading().stream()
                    .filter(replica -> !comparedIds.contains(replica.id()))
                    .toList());
        }
    }

    private void ask(List<Replica> leaders) {
        if (busy || leaders.isEmpty()) {
            return;
        }
        busy = true;
        List<TabletDescriptor> tablets =
                leaders.stream().map(Replica::descriptor).toList();
        CheckLeadersRequest request = CheckLeadersRequest.newBuilder()
                .addAllTablets(tablets)
                .setServersDigest(servers.digest())
                .build();
        List<String> asked = servers.others();
        CompletableFuture.allOf(asked.stream()
                        .map(address -> environment
                                .rpc()
                                .call(address, TabletAdminMethods.COMPARE_LEADERS, request, TIMEOUT)
                                .thenAccept(answer -> take(tablets, answer)))
                        .toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> {
                    if (asked.equals(servers.others())) {
                        tablets.forEach(tablet -> comparedIds.add(tablet.getTabletId()));
                    }
                    busy = false;
                    askAboutNewLeaders();
                });
    }

    private void take(List<TabletDescriptor> asked, CheckLeadersResponse answer) {
        asked.stream()
                .filter(tablet -> answer.getSupersededTabletIdsList().contains(tablet.getTabletId()))
                .forEach(tablet -> outdatedVersionsById.put(tablet.getTabletId(), tablet.getVersion()));
        servers.learn(answer.getServers());
    }

    private CheckLeadersResponse compare(CheckLeadersRequest request) {
        CheckLeadersResponse.Builder answer = CheckLeadersResponse.newBuilder();
        if (request.getServersDigest() != servers.digest()) {
            answer.setServers(servers.list());
        }
        return answer.addAllSupersededTabletIds(request.getTabletsList().stream()
                        .filter(theirs -> replicas.serving(theirs.getTableId(), Messages.range(theirs.getKeys()))
                                .anyMatch(own -> own.descriptor().getVersion() > theirs.getVersion()))
                        .map(TabletDescriptor::getTabletId)
                        .toList())
                .build();
    }
}
