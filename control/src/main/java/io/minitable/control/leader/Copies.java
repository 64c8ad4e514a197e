package io.minitable.control.leader;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import io.minitable.control.placement.Server;
import io.minitable.control.shard.ShardPlanner;
import io.minitable.control.state.NodeRegistry;
import io.minitable.control.state.TableTablets;
import io.minitable.protocol.CountCopiesRequest;
import io.minitable.protocol.CountCopiesResponse;
import io.minitable.protocol.CutLink;
import io.minitable.protocol.HeartbeatRequest;
import io.minitable.protocol.NodeRecord;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.ReplicaCondition;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.protocol.TabletEntry;
import io.minitable.protocol.TabletReplicaReport;
import io.minitable.protocol.TabletServerReport;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Tells nodes whether their replicas are rebuilt, and whether they can be done without. An answer only looks up the last
 * count. Counts are made in passing by the leader's rounds, and only while some node asks.
 *
 * <p>A replica is sound only on its node's recent word, and each question says how old that word may be. So a server that was
 * stopped a moment before the question is never counted on, though it stays {@code up} for some seconds. Nor is an {@linkplain UnfitNodes unfit} one, or a
 * replica that is far behind.
 */
final class Copies {
    /** Twice the time between a node's reports. */
    private static final long REPORT_LIFE_NANOS = Duration.ofSeconds(2).toNanos();

    private static final int MAX_REASONS = 3;
    private static final String FORGOTTEN_TABLES = "the forgotten tables in minitable.kept_data";

    private final Term term;
    private final NodeTracker nodes;
    private final TabletTracker tablets;
    private final Rosters rosters;
    private final Belongings belongings;
    private final UnfitNodes unfitNodes;
    private final Map<Long, Long> tabletReportNanos = new HashMap<>();
    private final Map<Long, Long> heartbeatNanos = new HashMap<>();
    private final Map<Long, Long> votingNanos = new HashMap<>();
    private @Nullable Pass last;
    private @Nullable Pass underWay;
    private boolean asked;

    Copies(Term term, NodeTracker nodes, TabletTracker tablets, Rosters rosters) {
        this.term = term;
        this.nodes = nodes;
        this.tablets = tablets;
        this.rosters = rosters;
        this.belongings = new Belongings(term, tablets);
        this.unfitNodes = new UnfitNodes(term, nodes);
    }

    /** One that the tracker passed over leaves it with an older list of replicas, perhaps of the node's former disk. */
    void noteTabletReport(TabletServerReport report) {
        if (tablets.isLastTaken(report)) {
            tabletReportNanos.put(report.getNode().getId(), term.nowNanos());
        }
    }

    void noteHeartbeat(HeartbeatRequest heartbeat) {
        long nodeId = heartbeat.getNode().getNode().getId();
        heartbeatNanos.put(nodeId, term.nowNanos());
        unfitNodes.noteHeartbeat(heartbeat);
        if (heartbeat.getVotes()) {
            votingNanos.put(nodeId, term.nowNanos());
        } else {
            votingNanos.remove(nodeId);
        }
    }

    CountCopiesResponse answer(CountCopiesRequest request) {
        asked = true;
        long maxAgeNanos = TimeUnit.MICROSECONDS.toNanos(request.getMaxAgeMicros());
        NodeRecord node = term.state().nodes().node(request.getNodeId()).orElse(null);
        return node == null || last == null || term.nowNanos() - last.sinceNanos > maxAgeNanos
                ? CountCopiesResponse.getDefaultInstance()
                : answer(last, node, request.getToStop());
    }

    private CountCopiesResponse answer(Pass pass, NodeRecord node, boolean toStop) {
        long nodeId = NodeRegistry.refOf(node).getId();
        List<CopyCount> counts = pass.counts.stream()
                .filter(count -> NodeRegistry.hasRole(node, count.role()))
                .toList();
        if (!counts.stream().allMatch(count -> count.hasHeard(nodeId)) || (toStop && !canJudgeStop(pass, node))) {
            return CountCopiesResponse.getDefaultInstance();
        }
        CountCopiesResponse.Builder answer = CountCopiesResponse.newBuilder().setCounted(true);
        counts.forEach(count -> count.describe(nodeId, answer));
        // Another node may be able to relay, but nobody has tried that.
        answer.addAllDependent(CopyCount.phrase(
                pass.linksByRelay.count(NodeRegistry.refOf(node).getName()), "relayed link"));
        // Nobody repairs forgotten tables, so each disk that is replaced may take a replica for good.
        if (NodeRegistry.hasRole(node, NodeRole.TABLET)
                && term.state().catalog().state().getKeptTablesCount() > 0) {
            answer.addShortOfReplicas(FORGOTTEN_TABLES);
        }
        if (!belongings.forgottenTables(node).isEmpty()) {
            answer.addDependent(FORGOTTEN_TABLES);
        }
        if (toStop && answer.getDependentCount() == 0) {
            letStop(pass, nodeId);
        } else if (toStop) {
            counts.stream()
                    .flatMap(count -> count.unfitPeers(nodeId))
                    .distinct()
                    .limit(MAX_REASONS)
                    .forEach(answer::addUnfitPeers);
        }
        return answer.build();
    }

    /** Until a node has the roster, it may know no other controller than the one that asks. */
    private boolean canJudgeStop(Pass pass, NodeRecord node) {
        return pass.knowsTheUnfit
                && (!NodeRegistry.hasRole(node, NodeRole.CONTROLLER) || rosters.allKnowTheControllers());
    }

    /** A count that relied on the node must not let another stop too. */
    private void letStop(Pass pass, long nodeId) {
        unfitNodes.noteLeaveToStop(nodeId);
        if (!pass.unfit.containsKey(nodeId)) {
            last = null;
        }
        if (underWay != null && !underWay.unfit.containsKey(nodeId)) {
            underWay = null;
        }
    }

    /** This round's count, if one was asked for since the last round began. */
    Optional<Pass> beginPass() {
        long oldestNanos = term.nowNanos() - REPORT_LIFE_NANOS;
        List.of(tabletReportNanos, heartbeatNanos, votingNanos)
                .forEach(heard -> heard.values().removeIf(nanos -> nanos - oldestNanos < 0));
        boolean wanted = asked;
        asked = false;
        underWay = wanted ? new Pass(oldestNanos) : null;
        return Optional.ofNullable(underWay);
    }

    private static int majorityOf(int members) {
        return members / 2 + 1;
    }

    /** By the relay's name. A way to a node that has stopped since is of no use. */
    private Multiset<String> countRelayedLinks() {
        Set<String> up = term.state().nodes().all().stream()
                .map(NodeRegistry::refOf)
                .filter(node -> nodes.isUp(node.getId()))
                .map(NodeRef::getName)
                .collect(Collectors.toSet());
        return nodes.cutLinks().stream()
                .filter(link -> up.contains(link.getTo()))
                .map(CutLink::getRelay)
                .collect(ImmutableMultiset.toImmutableMultiset());
    }

    /** The count of one round. */
    final class Pass {
        /** Nothing that it rests on was said before this. */
        private final long sinceNanos;

        private final boolean knowsTheUnfit = unfitNodes.areKnown();
        private final Map<Long, String> unfit = unfitNodes.list();
        private final Multiset<String> linksByRelay = countRelayedLinks();
        private final CopyCount ofTablets;
        private final List<CopyCount> counts;

        private Pass(long sinceNanos) {
            this.sinceNanos = sinceNanos;
            ofTablets = begin(
                    NodeRole.TABLET,
                    "tablet",
                    tabletReportNanos,
                    term.settings().tabletReplicas(),
                    Copies::majorityOf);
            CopyCount ofShards = begin(NodeRole.SAMPLE, "sample shard", heartbeatNanos, ShardPlanner.REPLICAS, _ -> 1);
            term.state().plugins().forEach(plugin -> plugin.listShards(ofShards::add));
            CopyCount ofLog = begin(
                    NodeRole.CONTROLLER,
                    "group of controllers",
                    heartbeatNanos,
                    Belongings.CONTROLLERS,
                    Copies::majorityOf);
            ofLog.add(term.log().members(), member -> votingNanos.containsKey(member.getId()));
            counts = List.of(ofTablets, ofShards, ofLog);
        }

        private CopyCount begin(
                NodeRole role, String noun, Map<Long, Long> heard, int wanted, IntUnaryOperator quorum) {
            List<Server> reporting = nodes.servers(role).stream()
                    .filter(server -> server.up() && heard.containsKey(server.id()))
                    .toList();
            Set<Long> ids = reporting.stream().map(Server::id).collect(Collectors.toSet());
            int possible = (int)
                    reporting.stream().filter(server -> !server.draining()).count();
            return new CopyCount(role, noun, ids, unfit, wanted, possible, quorum);
        }

        /** A tablet that has not started holds no rows, unless it takes over those of one that was forced. */
        void visit(TableTablets table, TabletEntry entry) {
            TabletDescriptor tablet = entry.getTablet();
            if (!table.isRetired() && (entry.getStarted() || entry.getPredecessorId() != 0)) {
                ofTablets.add(
                        tablet.getVotersList(),
                        hasReplica(tablet, replica -> replica.getCondition() == ReplicaCondition.REPLICA_HEALTHY),
                        hasReplica(tablet, replica -> !replica.getBehind()));
            }
        }

        private Predicate<NodeRef> hasReplica(TabletDescriptor tablet, Predicate<TabletReplicaReport> condition) {
            return voter -> tablets.replica(voter.getId(), tablet.getTabletId())
                    .filter(condition)
                    .isPresent();
        }

        void finish() {
            if (equals(underWay)) {
                last = this;
            }
        }
    }
}
