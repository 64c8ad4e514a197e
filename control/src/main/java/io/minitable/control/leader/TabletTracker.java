package io.minitable.control.leader;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.minitable.control.placement.Tablet;
import io.minitable.control.state.TableTablets;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.KeySpan;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.ReplicaCondition;
import io.minitable.protocol.RouteNews;
import io.minitable.protocol.RouteNewsPosition;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.protocol.TabletEntry;
import io.minitable.protocol.TabletReplicaReport;
import io.minitable.protocol.TabletReport;
import io.minitable.protocol.TabletRoute;
import io.minitable.protocol.TabletServerReport;
import io.minitable.protocol.TabletServerReportResponse;
import io.minitable.replication.consensus.Members;
import io.minitable.rpc.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes the tablet servers' reports: who leads each tablet and who holds what. New descriptors go to the directory. */
final class TabletTracker {
    private static final int MAX_DESCRIPTORS_PER_COMMAND = 500;

    /** A leader reports a split or a move within moments, so one that is behind for this long has not been through it. */
    private static final Duration MAX_BEHIND = Duration.ofSeconds(3);

    private final Term term;
    private final ChangedRoutes changedRoutes;
    private final NodeTracker nodes;
    private final Map<Long, TabletStatus> statuses = new HashMap<>();
    private final Map<Long, Inventory> inventories = new LinkedHashMap<>();
    private final Map<Long, TabletDescriptor> unrecorded = new LinkedHashMap<>();

    /** By table: a server's id, once for each replica that it has reported. */
    private final Map<Long, Multiset<Long>> holders = new HashMap<>();

    private final Set<Long> owingFullReports = new HashSet<>();
    private Runnable recordingListener = () -> {};
    private boolean recording;

    /** The replicas on one server. */
    record Inventory(NodeRef node, long bootId, long sequence, Map<Long, TabletReplicaReport> replicas) {}

    TabletTracker(Term term, NodeTracker nodes) {
        this.changedRoutes = new ChangedRoutes(term.environment().random().nextLong() | 1);
        this.term = term;
        this.nodes = nodes;
    }

    TabletServerReportResponse accept(TabletServerReport report) {
        long nodeId = report.getNode().getId();
        Inventory inventory = inventories.get(nodeId);
        boolean known = inventory != null && inventory.bootId() == report.getBootId();
        long lastSequence = inventory != null && known ? inventory.sequence() : 0;
        if (known && report.getSequence() <= lastSequence) {
            return TabletServerReportResponse.getDefaultInstance();
        }
        boolean follows = known && report.getSequence() == lastSequence + 1;
        // A node that has not registered may belong to another cluster, whose ids mean something else.
        if (term.state().nodes().node(nodeId).isEmpty() || !(follows || report.getFull())) {
            return TabletServerReportResponse.newBuilder().setWantFull(true).build();
        }
        if (inventory == null || report.getFull()) {
            forget(nodeId);
            inventory =
                    new Inventory(report.getNode(), report.getBootId(), report.getSequence(), new LinkedHashMap<>());
        } else {
            inventory = new Inventory(report.getNode(), report.getBootId(), report.getSequence(), inventory.replicas());
        }
        inventories.put(nodeId, inventory);
        for (long tabletId : report.getDeletedTabletIdsList()) {
            uncount(nodeId, inventory.replicas().remove(tabletId));
            noLongerLedBy(nodeId, tabletId);
        }
        for (TabletReplicaReport replica : report.getReplicasList()) {
            holders.computeIfAbsent(replica.getTableId(), _ -> HashMultiset.create())
                    .add(nodeId);
            uncount(nodeId, inventory.replicas().put(replica.getTabletId(), replica));
        }
        for (TabletReport led : report.getLedList()) {
            if (status(led.getTablet().getTabletId()).accept(nodeId, led, term.nowNanos())) {
                note(led.getTablet());
            }
        }
        nodes.noteVitals(report);
        record();
        return TabletServerReportResponse.newBuilder()
                .setWantFull(owingFullReports.contains(nodeId))
                .build();
    }

    /** For when the directory would now take reports that it passed over, which no server repeats by itself. */
    void askForFullReports() {
        owingFullReports.addAll(inventories.keySet());
    }

    void forget(long nodeId) {
        owingFullReports.remove(nodeId);
        Inventory inventory = inventories.remove(nodeId);
        if (inventory != null) {
            inventory.replicas().forEach((tabletId, replica) -> {
                uncount(nodeId, replica);
                noLongerLedBy(nodeId, tabletId);
            });
        }
    }

    private void uncount(long nodeId, @Nullable TabletReplicaReport replica) {
        if (replica != null) {
            holders.computeIfPresent(replica.getTableId(), (_, servers) -> {
                servers.remove(nodeId);
                return servers.isEmpty() ? null : servers;
            });
        }
    }

    /** The tables of which some server has reported a replica, in no order. */
    Set<Long> heldTableIds() {
        return holders.keySet();
    }

    /** The servers that have reported a replica of the table, in no order. */
    Set<Long> holdersOf(long tableId) {
        return holders.getOrDefault(tableId, HashMultiset.create()).elementSet();
    }

    boolean holds(long nodeId, long tableId) {
        return holders.containsKey(tableId) && holders.get(tableId).contains(nodeId);
    }

    private void noLongerLedBy(long nodeId, long tabletId) {
        status(tabletId).noLongerLedBy(nodeId).ifPresent(owingFullReports::add);
    }

    /** Takes a committed descriptor from a leader's answer to a command. */
    void learn(TabletDescriptor tablet) {
        note(tablet);
        record();
    }

    private void note(TabletDescriptor tablet) {
        if (term.directory().isNews(tablet) || term.state().isStray(tablet)) {
            unrecorded.merge(
                    tablet.getTabletId(), tablet, (old, now) -> now.getVersion() < old.getVersion() ? old : now);
        }
    }

    /** The listener runs whenever the directory has taken new descriptors. */
    void afterRecording(Runnable listener) {
        recordingListener = listener;
    }

    /** One command is in flight at a time, and the next takes all that has gathered meanwhile. */
    void record() {
        if (recording || unrecorded.isEmpty()) {
            return;
        }
        recording = true;
        List<TabletDescriptor> batch =
                unrecorded.values().stream().limit(MAX_DESCRIPTORS_PER_COMMAND).toList();
        term.log()
                .propose(ControlCommand.newBuilder()
                        .setRecordTablets(
                                ControlCommand.RecordTablets.newBuilder().addAllTablets(batch)))
                .whenComplete((_, failure) -> {
                    recording = false;
                    if (failure == null) {
                        batch.forEach(tablet -> unrecorded.remove(tablet.getTabletId(), tablet));
                        batch.forEach(changedRoutes::add);
                        record();
                        recordingListener.run();
                    }
                });
    }

    /** Forgets the tablets that the directory lacks. A round gives each listed one a status, so as a rule the counts agree. */
    CompletableFuture<Void> prune(Survey survey) {
        if (statuses.size() == term.directory().tablets().size()) {
            return Futures.done();
        }
        return survey.each(statuses.keySet(), _ -> 1, id -> {
            if (term.directory().tablet(id).isEmpty() && !unrecorded.containsKey(id)) {
                statuses.remove(id);
            }
        });
    }

    TabletStatus status(long tabletId) {
        return statuses.computeIfAbsent(tabletId, _ -> new TabletStatus());
    }

    /** The last report of each of the table's tablets that has had a leader in this term. */
    List<TabletReport> reportsOf(long tableId) {
        return statuses.values().stream()
                .map(TabletStatus::report)
                .filter(report -> report.getTablet().getTableId() == tableId)
                .toList();
    }

    /** Whether the directory is behind the tablet's last report. */
    boolean isChanging(long tabletId) {
        return unrecorded.containsKey(tabletId);
    }

    Collection<Inventory> inventories() {
        return inventories.values();
    }

    boolean isLastTaken(TabletServerReport report) {
        Inventory inventory = inventories.get(report.getNode().getId());
        return inventory != null
                && inventory.bootId() == report.getBootId()
                && inventory.sequence() == report.getSequence();
    }

    boolean hasReported(long nodeId) {
        return inventories.containsKey(nodeId);
    }

    Optional<TabletReplicaReport> replica(long nodeId, long tabletId) {
        return Optional.ofNullable(inventories.get(nodeId))
                .map(inventory -> inventory.replicas().get(tabletId));
    }

    Collection<TabletReplicaReport> replicasIfUp(long nodeId) {
        Inventory inventory = inventories.get(nodeId);
        return inventory != null && nodes.isUp(nodeId) ? inventory.replicas().values() : List.of();
    }

    /** Controllers that forgot a force list the tablet that it gave up, until its successor reports or it is forced again. */
    boolean isGivenUp(TabletDescriptor tablet) {
        return term.directory()
                .table(tablet.getTableId())
                .filter(table -> table.hasAbandoned(tablet.getTabletId()))
                .isPresent();
    }

    /** Whether a server that is up has its rows, as a member or not. */
    boolean isHeld(long tabletId) {
        return inventories.keySet().stream()
                .anyMatch(nodeId -> nodes.isUp(nodeId)
                        && replica(nodeId, tabletId)
                                .filter(replica -> replica.getTableId() != 0)
                                .isPresent());
    }

    /** Whether its leader knows nothing of a split or a move that the directory has recorded. Only a force mends that. */
    boolean hasGoneBack(TabletDescriptor tablet) {
        return status(tablet.getTabletId())
                        .behindFor(isBehind(tablet), term.nowNanos())
                        .compareTo(MAX_BEHIND)
                > 0;
    }

    /** Whether its leader's last report lacks a split or a move that the directory has recorded. */
    boolean isBehind(TabletDescriptor tablet) {
        TabletStatus status = status(tablet.getTabletId());
        TabletDescriptor reported = status.report().getTablet();
        return nodes.isUp(status.reporterId())
                && (reported.getVersion() < tablet.getVersion()
                        || term.directory()
                                .table(tablet.getTableId())
                                .filter(table -> !(table.isTiled() && isListedWithItsKeys(reported)))
                                .filter(table -> !table.coveredBy(reported).isEmpty())
                                .isPresent());
    }

    private boolean isListedWithItsKeys(TabletDescriptor reported) {
        return term.directory()
                .tablet(reported.getTabletId())
                .filter(listed -> listed.getTablet().getKeys().equals(reported.getKeys()))
                .isPresent();
    }

    /**
     * The last leader to report, unless it or most voters are silent, it has since said that it knows no leader, or it
     * {@link #hasGoneBack}.
     */
    Optional<NodeRef> leader(TabletDescriptor tablet) {
        long nodeId = status(tablet.getTabletId()).reporterId();
        int votersUp = 0;
        NodeRef reporter = null;
        for (NodeRef voter : tablet.getVotersList()) {
            if (nodes.isUp(voter.getId())) {
                votersUp++;
                reporter = voter.getId() == nodeId ? voter : reporter;
            }
        }
        boolean leads = !hasGoneBack(tablet)
                && !isGivenUp(tablet)
                && Members.mayBeMajority(votersUp, tablet.getVotersCount())
                && replica(nodeId, tablet.getTabletId())
                        .filter(replica -> replica.getCondition() == ReplicaCondition.REPLICA_HEALTHY)
                        .isPresent();
        return Optional.ofNullable(leads ? reporter : null);
    }

    /** Whether it has no leader, or one that {@link #isBehind}. */
    boolean mayNeedForce(TabletDescriptor tablet) {
        return isBehind(tablet) || leader(tablet).isEmpty();
    }

    /** The members that are down or not caught up, each with the reason. */
    List<String> troubles(TabletDescriptor tablet) {
        List<String> troubles = new ArrayList<>();
        if (hasGoneBack(tablet)) {
            troubles.add("it has gone back in time, to before a split or a move, and has to be forced");
        }
        if (isGivenUp(tablet)) {
            troubles.add(
                    "a force that the controllers had forgotten gave it up, and no server in reach leads its successor");
        }
        for (NodeRef voter : tablet.getVotersList()) {
            Optional<TabletReplicaReport> replica = replica(voter.getId(), tablet.getTabletId());
            if (!nodes.isUp(voter.getId())) {
                troubles.add(voter.getName() + " is down, or has lost its disk, or that disk hangs or cannot be read");
            } else if (replica.isEmpty()) {
                troubles.add(voter.getName() + " has reported no replica");
            } else if (replica.get().getCondition() != ReplicaCondition.REPLICA_HEALTHY) {
                troubles.add(voter.getName() + ": " + replica.get().getDetail());
            }
        }
        return troubles;
    }

    RouteNews routeNewsAfter(RouteNewsPosition heard) {
        RouteNews.Builder news = changedRoutes.after(
                heard,
                tabletId -> term.directory()
                        .tablet(tabletId)
                        .filter(TabletEntry::getStarted)
                        .map(TabletEntry::getTablet)
                        .flatMap(tablet ->
                                term.directory().table(tablet.getTableId()).map(table -> route(table, tablet))));
        news.getRoutesList().stream()
                .map(TabletRoute::getTableId)
                .distinct()
                .flatMap(tableId -> term.directory().table(tableId).stream())
                .forEach(table -> news.addAllAbandonedTabletIds(table.abandonedIds()));
        return news.build();
    }

    TabletRoute route(TabletDescriptor tablet) {
        return route(
                tablet, tablet.getKeys(), leader(tablet).map(NodeRef::getId).orElse(Tablet.NO_LEADER));
    }

    /** The same with the keys that the tablet has in its table, where those of two may overlap for a while. */
    TabletRoute route(TableTablets table, TabletDescriptor tablet) {
        TabletRoute route = route(tablet);
        return table.isTiled()
                ? route
                : route.toBuilder().setKeys(table.rangeOf(tablet)).build();
    }

    /** A route that names the last leader to report, if that is up. Leaving out the other checks of {@link #leader} saves most of the work. */
    TabletRoute likelyRoute(TabletDescriptor tablet, KeySpan keys) {
        long nodeId = status(tablet.getTabletId()).reporterId();
        return route(tablet, keys, nodes.isUp(nodeId) ? nodeId : Tablet.NO_LEADER);
    }

    private static TabletRoute route(TabletDescriptor tablet, KeySpan keys, long leaderId) {
        return TabletRoute.newBuilder()
                .setTabletId(tablet.getTabletId())
                .setTableId(tablet.getTableId())
                .setKeys(keys)
                .setEpoch(tablet.getVersion())
                .addAllReplicas(tablet.getVotersList())
                .setLeaderId(leaderId)
                .build();
    }
}
