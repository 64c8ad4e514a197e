package io.minitable.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.minitable.core.Key;
import io.minitable.protocol.AbandonReplicaRequest;
import io.minitable.protocol.CreateTabletRequest;
import io.minitable.protocol.DeleteReplicaRequest;
import io.minitable.protocol.InspectReplicaResponse;
import io.minitable.protocol.KeySpan;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.ReplicaCondition;
import io.minitable.protocol.SettingAsideResponse;
import io.minitable.protocol.SplitTabletRequest;
import io.minitable.protocol.TabletAdminResponse;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.protocol.TabletReplicaReport;
import io.minitable.protocol.TabletReport;
import io.minitable.protocol.TabletServerReport;
import io.minitable.protocol.TransferLeaderRequest;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Method;
import io.minitable.rpc.NotLeaderException;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.methods.TabletAdminMethods;
import io.minitable.simulation.VirtualNetwork;
import io.minitable.simulation.VirtualProcess;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Tablet servers reduced to what the controllers can see of them. They have no rows and no log: a tablet's group is one
 * shared object, which obeys commands at once while a majority of its voters is up and in touch.
 */
final class ModelTablets {
    final Map<Long, Group> groups = new LinkedHashMap<>();
    final Map<Long, Server> servers = new LinkedHashMap<>();
    private final VirtualNetwork network;

    ModelTablets(VirtualNetwork network) {
        this.network = network;
    }

    static final class Group {
        TabletDescriptor tablet;
        long leaderId;
        long term;
        long bytes;
        double writesPerSecond;
        ByteString splitKey = ByteString.EMPTY;

        Group(TabletDescriptor tablet) {
            this.tablet = tablet;
        }
    }

    Server start(VirtualProcess process, Cluster cluster) {
        Server earlier = servers.get(process.self().getId());
        Server server = new Server(process, cluster, earlier == null ? new LinkedHashSet<>() : earlier.replicas);
        servers.put(process.self().getId(), server);
        return server;
    }

    private boolean votes(NodeRef node, Group group) {
        Server server = servers.get(node.getId());
        return server.process.isAlive() && server.replicas.contains(group.tablet.getTabletId());
    }

    private void elect(Group group) {
        List<NodeRef> up = group.tablet.getVotersList().stream()
                .filter(node -> votes(node, group))
                .toList();
        List<Long> voting = up.stream()
                .filter(node -> up.stream()
                                .filter(other -> !network.isCut(node.getAddress(), other.getAddress()))
                                .count()
                        > group.tablet.getVotersCount() / 2)
                .map(NodeRef::getId)
                .toList();
        if (voting.isEmpty()) {
            group.leaderId = 0;
        } else if (!voting.contains(group.leaderId)) {
            group.leaderId = voting.getFirst();
            group.term++;
        }
        if (group.leaderId != 0) {
            group.tablet
                    .getVotersList()
                    .forEach(node -> servers.get(node.getId()).replicas.add(group.tablet.getTabletId()));
        }
    }

    final class Server {
        final VirtualProcess process;
        private final Cluster cluster;
        final Set<Long> replicas;
        final Set<Long> setAside = new LinkedHashSet<>();

        /** The replicas that wait for a snapshot. */
        final Set<Long> empty = new HashSet<>();

        long latencyMicros = 1_000;
        boolean diskFull;
        private final ControllerChannel controllers;
        private final long bootId;
        private Set<MessageLite> reported = Set.of();
        private Set<Long> reportedIds = Set.of();
        private boolean wantFull = true;

        Server(VirtualProcess process, Cluster cluster, Set<Long> replicas) {
            this.process = process;
            this.cluster = cluster;
            this.replicas = replicas;
            this.controllers = new ControllerChannel(process, cluster);
            this.bootId = process.random().nextLong();
            serve(TabletAdminMethods.CREATE, this::create);
            serve(TabletAdminMethods.SPLIT, this::split);
            serve(
                    TabletAdminMethods.SET_REPLICAS,
                    request -> change(
                            led(request.getTabletId()),
                            tablet -> tablet.clearVoters().addAllVoters(request.getVotersList())));
            serve(
                    TabletAdminMethods.SEAL,
                    request -> change(led(request.getTabletId()), tablet -> tablet.setSealed(true)));
            serve(TabletAdminMethods.CONFIRM, request -> led(request.getTabletId()));
            serve(TabletAdminMethods.FENCE, request -> led(request.getTabletId()));
            serve(TabletAdminMethods.TRANSFER_LEADER, this::transfer);
            serve(TabletAdminMethods.DELETE_REPLICA, this::delete);
            serve(TabletAdminMethods.ABANDON, this::abandon);
            process.rpc()
                    .serve(
                            TabletAdminMethods.SETTING_ASIDE,
                            _ -> CompletableFuture.completedFuture(SettingAsideResponse.getDefaultInstance()));
            process.rpc()
                    .serve(
                            TabletAdminMethods.INSPECT,
                            request -> CompletableFuture.completedFuture(InspectReplicaResponse.newBuilder()
                                    .setTablet(groups.get(request.getTabletId()).tablet)
                                    .setHasData(true)
                                    .build()));
            report();
        }

        private <Q extends MessageLite> void serve(Method<Q, TabletAdminResponse> method, Function<Q, Group> handler) {
            process.rpc()
                    .serve(
                            method,
                            request -> CompletableFuture.completedFuture(TabletAdminResponse.newBuilder()
                                    .setTablet(handler.apply(request).tablet)
                                    .build()));
        }

        private Group led(long tabletId) {
            Group group = groups.get(tabletId);
            elect(group);
            if (group.leaderId != process.self().getId()) {
                throw new NotLeaderException(null);
            }
            return group;
        }

        private Group change(Group group, UnaryOperator<TabletDescriptor.Builder> edit) {
            TabletDescriptor changed = edit.apply(group.tablet.toBuilder()).build();
            if (!changed.equals(group.tablet)) {
                group.tablet =
                        changed.toBuilder().setVersion(changed.getVersion() + 1).build();
                changed.getVotersList()
                        .forEach(node -> servers.get(node.getId()).replicas.add(changed.getTabletId()));
            }
            return group;
        }

        private Group create(CreateTabletRequest request) {
            replicas.add(request.getTablet().getTabletId());
            return groups.computeIfAbsent(request.getTablet().getTabletId(), _ -> new Group(request.getTablet()));
        }

        private Group split(SplitTabletRequest request) {
            Group parent = led(request.getTabletId());
            KeySpan whole = parent.tablet.getKeys();
            if (Messages.range(whole).contains(Key.from(request.getKey()))) {
                change(
                        parent,
                        tablet -> tablet.setKeys(whole.toBuilder().setEnd(request.getKey()))
                                .setLastChildId(request.getChildId()));
                parent.bytes /= 2;
                parent.writesPerSecond /= 2;
                Group child = new Group(parent.tablet.toBuilder()
                        .setTabletId(request.getChildId())
                        .setKeys(whole.toBuilder().setStart(request.getKey()))
                        .build());
                assertThat(groups.put(request.getChildId(), child)).isNull();
                child.tablet
                        .getVotersList()
                        .forEach(node -> servers.get(node.getId()).replicas.add(request.getChildId()));
            }
            return parent;
        }

        private Group transfer(TransferLeaderRequest request) {
            Group group = led(request.getTabletId());
            group.leaderId = request.getTo().getId();
            group.term++;
            return group;
        }

        private Group abandon(AbandonReplicaRequest request) {
            if (replicas.remove(request.getTabletId())) {
                if (request.hasSuccessor()) {
                    return create(CreateTabletRequest.newBuilder()
                            .setTablet(request.getSuccessor())
                            .build());
                }
                setAside.add(request.getTabletId());
            }
            return groups.get(request.getTabletId());
        }

        private Group delete(DeleteReplicaRequest request) {
            Group group = groups.get(request.getTabletId());
            if (request.getTableDropped() || !group.tablet.getVotersList().contains(process.self())) {
                replicas.remove(request.getTabletId());
            }
            return group;
        }

        private long sequence;

        private void report() {
            TabletServerReport.Builder report = TabletServerReport.newBuilder()
                    .setSequence(++sequence)
                    .setNode(process.self())
                    .setBootId(bootId)
                    .setFull(wantFull)
                    .setFreeDiskBytes(1L << 40)
                    .setDiskFull(diskFull)
                    .setCommitLatencyMicros(latencyMicros);
            Set<MessageLite> current = new HashSet<>();
            Predicate<MessageLite> isNews = part -> current.add(part) && (wantFull || !reported.contains(part));
            for (long tabletId : replicas) {
                Group group = groups.get(tabletId);
                elect(group);
                Optional.of(replicaReport(group)).filter(isNews).ifPresent(report::addReplicas);
                if (group.leaderId == process.self().getId()) {
                    Optional.of(leaderReport(group)).filter(isNews).ifPresent(report::addLed);
                }
            }
            Set<Long> currentIds = new LinkedHashSet<>(replicas);
            reportedIds.stream().filter(id -> !currentIds.contains(id)).forEach(report::addDeletedTabletIds);
            controllers
                    .call(TabletAdminMethods.REPORT, report.build(), Duration.ofSeconds(2))
                    .whenComplete((answer, failure) -> {
                        wantFull = failure != null || answer.getWantFull();
                        reported = current;
                        reportedIds = currentIds;
                        process.schedule(Duration.ofMillis(wantFull ? 100 : 1_000), this::report);
                    });
        }

        private TabletReplicaReport replicaReport(Group group) {
            return TabletReplicaReport.newBuilder()
                    .setTabletId(group.tablet.getTabletId())
                    .setTableId(empty.contains(group.tablet.getTabletId()) ? 0 : group.tablet.getTableId())
                    .setVersion(empty.contains(group.tablet.getTabletId()) ? 0 : group.tablet.getVersion())
                    .setCondition(
                            group.leaderId == 0
                                    ? ReplicaCondition.REPLICA_LEADERLESS
                                    : ReplicaCondition.REPLICA_HEALTHY)
                    .build();
        }

        private TabletReport leaderReport(Group group) {
            return TabletReport.newBuilder()
                    .setTablet(group.tablet)
                    .setTerm(group.term)
                    .setAlteredVersion(cluster.catalog()
                            .table(group.tablet.getTableId())
                            .map(table -> table.descriptor().getAlteredVersion())
                            .orElse(0L))
                    .setBytes(group.bytes)
                    .setWritesPerSecond(group.writesPerSecond)
                    .setSizeSplitKey(group.splitKey)
                    .setLoadSplitKey(group.splitKey)
                    .build();
        }
    }
}
