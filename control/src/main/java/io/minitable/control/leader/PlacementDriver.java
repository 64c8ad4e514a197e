package io.minitable.control.leader;

import com.google.protobuf.ByteString;
import io.minitable.control.placement.Imbalances;
import io.minitable.control.placement.Layout;
import io.minitable.control.placement.LeaderBalancer;
import io.minitable.control.placement.Move;
import io.minitable.control.placement.ReplicaBalancer;
import io.minitable.control.placement.ReplicaRepairer;
import io.minitable.control.placement.Server;
import io.minitable.control.placement.SplitPolicy;
import io.minitable.control.placement.TablePlacer;
import io.minitable.control.placement.Tablet;
import io.minitable.control.state.TableTablets;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.ReplicaCondition;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.protocol.TabletEntry;
import io.minitable.protocol.TabletReport;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Worker;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Runs the placement planners on a picture of the cluster, and starts what they decide. They run on a worker, since a
 * pass over a large cluster takes longer than the watermark keeper, on the same loop, can wait.
 */
final class PlacementDriver {
    private static final int MAX_SPLITS_PER_PASS = 64;

    private final Term term;
    private final Worker planner;
    private final Survey survey;
    private final NodeTracker nodes;
    private final TabletTracker tablets;
    private final TabletChanges changes;
    private final TabletMerges merges;
    private final SharedWalk<Picture> pictures = new SharedWalk<>(this::takePicture);

    /** Used on the worker, by one pass at a time. */
    private final Imbalances imbalances;

    private long balanceLeadersAtNanos;

    private record Plan(List<Move> moves, List<LeaderBalancer.Handover> handovers) {}

    PlacementDriver(
            Term term,
            Worker planner,
            Survey survey,
            NodeTracker nodes,
            TabletTracker tablets,
            TabletChanges changes,
            TabletMerges merges) {
        this.term = term;
        this.planner = planner;
        this.survey = survey;
        this.nodes = nodes;
        this.tablets = tablets;
        this.changes = changes;
        this.merges = merges;
        this.imbalances = new Imbalances(term.settings()::balancePatience);
        this.balanceLeadersAtNanos = term.nowNanos();
    }

    /** The replicas for new tablets. */
    CompletableFuture<List<List<NodeRef>>> placeNew(int count) {
        int replicas = term.settings().tabletReplicas();
        int teamServers = term.settings().teamServers();
        return pictures.join()
                .thenCompose(picture ->
                        planner.call(() -> TablePlacer.place(picture.layout(), count, replicas, teamServers)))
                .thenApply(placed -> placed.stream().map(nodes::refs).toList());
    }

    private CompletableFuture<Picture> takePicture() {
        Picture picture = new Picture();
        return survey.tablets(picture::add).thenApply(_ -> picture);
    }

    Pass beginPass() {
        return new Pass();
    }

    /** Placement's part in one round. A leader that has not heard from everyone yet decides nothing. */
    final class Pass {
        private final Picture picture = new Picture();
        private final boolean informed = nodes.hasHeardEveryone();
        private int splits;
        private boolean repairs;

        void visit(TableTablets table, TabletEntry entry) {
            if (informed && !table.isRetired()) {
                merges.visit(table, entry.getTablet());
                splitOrSettle(table, entry.getTablet());
                picture.add(table, entry);
            }
        }

        private void splitOrSettle(TableTablets table, TabletDescriptor tablet) {
            TabletStatus status = tablets.status(tablet.getTabletId());
            SplitPolicy policy = term.settings().splits();
            SplitPolicy.Verdict verdict = policy.judge(
                    status.report().getBytes(),
                    status.hotFor(policy, term.nowNanos()),
                    table.tablets().size(),
                    picture.servers.size());
            if (TabletChanges.isHalfMoved(tablet, term.settings()) && changes.isIdle(tablet)) {
                changes.settle(tablet);
            } else if (verdict != SplitPolicy.Verdict.KEEP && splits < MAX_SPLITS_PER_PASS && changes.isIdle(tablet)) {
                splits += split(tablet, status.report(), verdict) ? 1 : 0;
            }
        }

        CompletableFuture<Void> finish() {
            long nowNanos = term.nowNanos();
            return planner.call(() -> plan(picture.layout(), picture.unreadyIds, nowNanos))
                    .thenAccept(plan -> {
                        repairs = plan.moves().stream().anyMatch(move -> move.reason() == Move.Reason.REPAIR);
                        carryOut(plan, picture.placed);
                    });
        }

        /** Whether it set off a repair, after which more are likely to be waiting for their turn. */
        boolean repaired() {
            return repairs;
        }
    }

    /** Filled on the loop, and then only read, on the worker. */
    private final class Picture {
        final List<Server> servers = nodes.servers(NodeRole.TABLET);
        final Set<Long> unreadyIds = changes.unreadyIds();
        final Map<Long, Tablet> placed = new LinkedHashMap<>();
        final List<Layout.Transfer> transferring = new ArrayList<>();

        void add(TableTablets table, TabletEntry entry) {
            if (!table.isRetired()) {
                placed.put(entry.getTablet().getTabletId(), picture(entry.getTablet(), transferring));
            }
        }

        Layout layout() {
            Layout layout = new Layout(servers, placed.values());
            transferring.forEach(layout::count);
            return layout;
        }
    }

    private Plan plan(Layout layout, Set<Long> unreadyIds, long nowNanos) {
        ControlSettings settings = term.settings();
        List<Move> moves = new ArrayList<>(
                new ReplicaRepairer(layout, settings.tabletReplicas(), 2 * settings.movesPerServer()).plan());
        if (!settings.balance()) {
            return new Plan(moves, List.of());
        }
        moves.addAll(
                new ReplicaBalancer(layout, settings.movesPerServer(), imbalances.lasting(layout, nowNanos)).plan());
        var leaders = new LeaderBalancer(layout);
        List<LeaderBalancer.Handover> handovers = new ArrayList<>(leaders.evacuate(unreadyIds));
        if (nowNanos - balanceLeadersAtNanos >= 0) {
            balanceLeadersAtNanos =
                    nowNanos + LeaderBalancer.pauseFor(layout.serverCount()).toNanos();
            handovers.addAll(leaders.balance());
        }
        return new Plan(moves, handovers);
    }

    private void carryOut(Plan plan, Map<Long, Tablet> before) {
        if (survey.isClosed()) {
            return;
        }
        for (Move move : plan.moves()) {
            // A repair cannot wait for a healthy tablet. Any other move can.
            unchanged(move.tabletId(), before)
                    .filter(tablet -> move.reason() == Move.Reason.REPAIR
                            || move.reason() == Move.Reason.DRAIN
                            || tablets.troubles(tablet).isEmpty())
                    .ifPresent(tablet -> changes.move(tablet, move));
        }
        for (LeaderBalancer.Handover handover : plan.handovers()) {
            unchanged(handover.tabletId(), before).ifPresent(tablet -> handOver(tablet, handover.toServer()));
        }
    }

    private void handOver(TabletDescriptor tablet, long successorId) {
        boolean caughtUp = tablets.replica(successorId, tablet.getTabletId())
                .filter(replica -> replica.getCondition() == ReplicaCondition.REPLICA_HEALTHY)
                .isPresent();
        for (NodeRef successor : nodes.refs(caughtUp ? List.of(successorId) : List.of())) {
            tablets.leader(tablet).ifPresent(leader -> changes.handOver(tablet, leader, successor));
        }
    }

    /** The tablet, if nothing has happened to it while the planners ran. */
    private Optional<TabletDescriptor> unchanged(long tabletId, Map<Long, Tablet> before) {
        List<Long> pictured = Objects.requireNonNull(before.get(tabletId)).replicas();
        return term.directory()
                .tablet(tabletId)
                .map(TabletEntry::getTablet)
                .filter(tablet -> changes.isIdle(tablet)
                        && NodeTracker.ids(tablet.getVotersList()).equals(pictured));
    }

    private boolean split(TabletDescriptor tablet, TabletReport report, SplitPolicy.Verdict verdict) {
        boolean bySize = verdict == SplitPolicy.Verdict.BY_SIZE;
        ByteString key = bySize ? report.getSizeSplitKey() : report.getLoadSplitKey();
        KeyRange range = Messages.range(tablet.getKeys());
        boolean inside = range.contains(Key.from(key)) && !range.start().equals(Key.from(key));
        Optional<NodeRef> leader = tablets.leader(tablet).filter(_ -> inside && !tablet.getFrozen());
        leader.ifPresent(
                node -> changes.split(tablet, node, key, bySize ? TabletChanges.Cause.SIZE : TabletChanges.Cause.LOAD));
        return leader.isPresent();
    }

    private Tablet picture(TabletDescriptor tablet, List<Layout.Transfer> transferring) {
        long nowNanos = term.nowNanos();
        TabletStatus status = tablets.status(tablet.getTabletId());
        long leader = tablets.leader(tablet).map(NodeRef::getId).orElse(Tablet.NO_LEADER);
        List<Long> replicas = NodeTracker.ids(tablet.getVotersList());
        Move move = status.move;
        if (move != null) {
            for (long target : move.replicas()) {
                if (!replicas.contains(target)) {
                    transferring.add(new Layout.Transfer(leader, target));
                }
            }
            replicas = move.replicas();
        }
        Tablet.Freedom freedom = status.pinnedUntil.hasPassed(nowNanos) ? Tablet.Freedom.FREE : Tablet.Freedom.PINNED;
        boolean isBusy = leader == Tablet.NO_LEADER || !changes.isIdle(tablet);
        if (!isBusy) {
            status.successorId = Tablet.NO_LEADER;
        }
        return new Tablet(
                tablet.getTabletId(),
                replicas,
                replicas.contains(status.successorId) ? status.successorId : leader,
                status.report().getBytes(),
                status.writesPerSecond(nowNanos),
                isBusy ? Tablet.Freedom.BUSY : freedom);
    }
}
