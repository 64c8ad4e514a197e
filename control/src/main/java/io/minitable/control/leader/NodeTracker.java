package io.minitable.control.leader;

import com.google.common.primitives.Longs;
import io.minitable.control.placement.Server;
import io.minitable.control.placement.Server.Liveness;
import io.minitable.control.placement.Server.Room;
import io.minitable.control.placement.SlowServers;
import io.minitable.control.state.NodeRegistry;
import io.minitable.core.SqlState;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.ControlResult;
import io.minitable.protocol.CutLink;
import io.minitable.protocol.Dismissal;
import io.minitable.protocol.HeartbeatRequest;
import io.minitable.protocol.KeptData;
import io.minitable.protocol.NodeDescription;
import io.minitable.protocol.NodeRecord;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.TabletServerReport;
import io.minitable.protocol.VersionState;
import io.minitable.rpc.Futures;
import io.minitable.rpc.cluster.Versions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Registers nodes, and judges from their heartbeats and reports which are up, slow or full. */
final class NodeTracker {
    private static final Logger LOG = LoggerFactory.getLogger(NodeTracker.class);
    private static final long SILENCE_NANOS = Duration.ofSeconds(3).toNanos();
    private static final long STALL_NANOS = Duration.ofSeconds(2).toNanos();

    private static final long JUST_HEARD_NANOS = Duration.ofMillis(1_500).toNanos();
    private static final long CUT_OFF_LATENCY_MICROS = 10_000_000;

    private final Term term;
    private final Timekeeper time;
    private final Map<Long, Long> lastHeardNanos = new HashMap<>();
    private final Map<Long, TabletServerReport> vitals = new LinkedHashMap<>();
    private final Map<Long, HeartbeatRequest> heartbeats = new LinkedHashMap<>();
    private final Map<Long, Long> catalogVersions = new HashMap<>();

    private final Set<Long> reportedDown = new HashSet<>();
    private final SlowServers slowServers = new SlowServers();
    private long listeningSinceNanos;
    private long lastTickNanos;

    NodeTracker(Term term, Timekeeper time) {
        this.term = term;
        this.time = time;
        this.listeningSinceNanos = term.nowNanos();
        this.lastTickNanos = listeningSinceNanos;
    }

    boolean isRegisteredAs(NodeDescription description) {
        return term.state()
                .nodes()
                .node(description.getNode().getId())
                .filter(known -> !known.getReplaced()
                        && !known.getStopped()
                        && term
                                .state()
                                .catalog()
                                .dismissalOf(description.getNode().getId())
                                .stream()
                                .allMatch(Dismissal::getDrained)
                        && known.getDescription().equals(description))
                .isPresent();
    }

    /** Fills in what is registered where a heartbeat leaves it out. */
    HeartbeatRequest completed(HeartbeatRequest heartbeat) {
        return withBackupDisks(withBuild(heartbeat));
    }

    /** A server that has just started has yet to look, and may fall silent before it does. */
    private HeartbeatRequest withBackupDisks(HeartbeatRequest heartbeat) {
        return term.state()
                .nodes()
                .node(heartbeat.getNode().getNode().getId())
                .map(record -> record.getDescription().getBackupDisksMap())
                .filter(known -> !known.isEmpty() && heartbeat.getNode().getBackupDisksCount() == 0)
                .map(known -> heartbeat.toBuilder()
                        .setNode(heartbeat.getNode().toBuilder().putAllBackupDisks(known))
                        .build())
                .orElse(heartbeat);
    }

    /** A build that would be refused stays out, so that the node is asked. */
    private HeartbeatRequest withBuild(HeartbeatRequest heartbeat) {
        VersionState version = term.state().catalog().state().getClusterVersion();
        return term.state()
                .nodes()
                .node(heartbeat.getNode().getNode().getId())
                .map(NodeRecord::getDescription)
                .filter(known -> known.hasBuild() && !heartbeat.getNode().hasBuild())
                .map(NodeDescription::getBuild)
                .filter(build ->
                        Versions.refusal(Versions.build(build), version).isEmpty())
                .map(build -> heartbeat.toBuilder()
                        .setNode(heartbeat.getNode().toBuilder().setBuild(build))
                        .build())
                .orElse(heartbeat);
    }

    /** Completes once the node is registered as it describes itself. */
    CompletableFuture<Void> heardFrom(HeartbeatRequest heartbeat) {
        NodeDescription description = heartbeat.getNode();
        heartbeats.put(description.getNode().getId(), heartbeat);
        NodeRef node = description.getNode();
        noteCatalog(
                node.getId(),
                heartbeat.getCatalogVersion(),
                heartbeat.getUnsaved() ? 0 : heartbeat.getRememberedVersion());
        if (isRegisteredAs(description)) {
            term.witnesses().noteHeartbeat(node.getId());
            lastHeardNanos.put(node.getId(), term.nowNanos());
            if (!heartbeat.getYetToLook() && !hasListedFiles(node.getId())) {
                var _ = recordSetAside(node.getId(), heartbeat.getSetAsideList());
            }
            return Futures.done();
        }
        requireFreeName(node);
        term.witnesses().noteHeartbeat(node.getId());
        lastHeardNanos.put(node.getId(), term.nowNanos());
        return term.log()
                .propose(ControlCommand.newBuilder().setRegisterNode(description))
                .thenRun(() -> LOG.info(
                        "Node {} joined at {} as {}", node.getName(), node.getAddress(), description.getRolesList()));
    }

    /** A node never goes back to an older catalog: after a restart it has none until it is given the newest. */
    void noteCatalog(long nodeId, long version, long savedVersion) {
        if (counts(nodeId, version)) {
            catalogVersions.merge(nodeId, version, Math::max);
        }
        if (counts(nodeId, savedVersion)) {
            term.witnesses().noteSaved(nodeId, savedVersion);
        }
    }

    private boolean counts(long nodeId, long version) {
        return term.state().nodes().node(nodeId).isPresent() && term.state().accountsFor(version);
    }

    /** What the node would still know after a restart. */
    long savedVersion(long nodeId) {
        return term.witnesses().savedVersion(nodeId);
    }

    long catalogVersion(long nodeId) {
        return catalogVersions.getOrDefault(nodeId, 0L);
    }

    boolean wasHeardSince(long nodeId, long sinceNanos) {
        return lastHeardNanos.getOrDefault(nodeId, sinceNanos) - sinceNanos > 0;
    }

    private void requireFreeName(NodeRef node) {
        for (NodeRecord record : term.state().nodes().rivalsOf(node)) {
            NodeRef rival = NodeRegistry.refOf(record);
            if (!rival.getAddress().equals(node.getAddress()) && isUp(rival.getId())) {
                throw SqlState.DUPLICATE_OBJECT.error(
                        "the node at " + rival.getAddress() + " is already named \"" + rival.getName() + "\"",
                        "Give every node a name of its own.");
            }
        }
    }

    void noteVitals(TabletServerReport report) {
        vitals.put(
                report.getNode().getId(),
                report.toBuilder()
                        .clearLed()
                        .clearReplicas()
                        .clearDeletedTabletIds()
                        .build());
    }

    void tick() {
        List<SlowServers.Latency> latencies = new ArrayList<>();
        vitals.forEach((id, report) -> {
            if (isUp(id)) {
                latencies.add(new SlowServers.Latency(id, latencyMicros(report)));
            }
        });
        slowServers.observe(latencies, term.nowNanos());
        term.state().nodes().all().forEach(this::logChange);
    }

    /** Failing to reach a sample server counts only if that one is plainly well, so that another leader would reach it. */
    private long latencyMicros(TabletServerReport report) {
        boolean cutOff = report.getUnreachableSampleServerIdsList().stream()
                .map(lastHeardNanos::get)
                .anyMatch(heardNanos -> heardNanos != null && term.nowNanos() - heardNanos < JUST_HEARD_NANOS);
        return cutOff
                ? CUT_OFF_LATENCY_MICROS
                : Longs.max(report.getCommitLatencyMicros(), report.getLoopDelayMicros(), report.getLinkDelayMicros());
    }

    /** If this process itself stood still, the others' silence meanwhile says nothing about them. */
    void checkForStall() {
        long nowNanos = term.nowNanos();
        if (nowNanos - lastTickNanos > STALL_NANOS) {
            listeningSinceNanos = nowNanos;
            lastHeardNanos.clear();
        }
        lastTickNanos = nowNanos;
    }

    private void logChange(NodeRecord record) {
        NodeRef node = NodeRegistry.refOf(record);
        if (isUp(node.getId())) {
            if (reportedDown.remove(node.getId())) {
                LOG.info("Node {} is up again", node.getName());
            }
        } else if (!record.getReplaced() && reportedDown.add(node.getId())) {
            LOG.warn("Node {} is down", node.getName());
        }
    }

    void forget(long nodeId) {
        var _ = term.log().propose(ControlCommand.newBuilder().setForgetNodeId(nodeId));
        lastHeardNanos.remove(nodeId);
        vitals.remove(nodeId);
        heartbeats.remove(nodeId);
        catalogVersions.remove(nodeId);
        term.witnesses().forget(nodeId);
        reportedDown.remove(nodeId);
    }

    /** Whether every node has been heard, or has had the time. Until then all count as up. */
    boolean hasHeardEveryone() {
        return listeningFor().toNanos() > SILENCE_NANOS
                || term.state().nodes().all().stream()
                        .allMatch(record -> record.getReplaced()
                                || lastHeardNanos.containsKey(
                                        NodeRegistry.refOf(record).getId()));
    }

    /** The present nodes that have not said that they use this version of the catalog, or a later one. */
    List<NodeRecord> unawareOf(long catalogVersion) {
        return term.state().nodes().all().stream()
                .filter(record -> !record.getReplaced())
                .filter(record -> catalogVersion(NodeRegistry.refOf(record).getId()) < catalogVersion)
                .toList();
    }

    /** Whether the state has the node's latest list of what it has set aside. */
    private boolean hasListedFiles(long nodeId) {
        HeartbeatRequest last = heartbeats.get(nodeId);
        return last != null
                && !last.getYetToLook()
                && term.state()
                        .nodes()
                        .node(nodeId)
                        .filter(record -> record.getSetAsideList().equals(last.getSetAsideList()))
                        .isPresent();
    }

    /** The list is replicated, since the node may be down when the next leader begins. */
    CompletableFuture<ControlResult> recordSetAside(long nodeId, List<KeptData> files) {
        return term.log()
                .propose(ControlCommand.newBuilder()
                        .setListSetAside(ControlCommand.ListSetAside.newBuilder()
                                .setNodeId(nodeId)
                                .addAllFiles(files)));
    }

    /** The files that the nodes have moved aside, as each last said. */
    List<KeptData> setAside() {
        return term.state().nodes().all().stream()
                .flatMap(record -> record.getSetAsideList().stream()
                        .map(kept -> kept.toBuilder()
                                .addNodes(NodeRegistry.refOf(record).getName())
                                .build()))
                .toList();
    }

    /** The links that the nodes which are up say they are going round. */
    List<CutLink> cutLinks() {
        Map<String, String> names = new HashMap<>();
        term.state().nodes().all().stream()
                .filter(record -> !record.getReplaced())
                .map(NodeRegistry::refOf)
                .forEach(node -> names.put(node.getAddress(), node.getName()));
        List<CutLink> links = new ArrayList<>();
        heartbeats.forEach((id, heartbeat) -> {
            if (isUp(id)) {
                heartbeat
                        .getDetoursMap()
                        .forEach((to, relay) -> links.add(CutLink.newBuilder()
                                .setFrom(heartbeat.getNode().getNode().getName())
                                .setTo(names.getOrDefault(to, to))
                                .setRelay(names.getOrDefault(relay, relay))
                                .build()));
            }
        });
        return links;
    }

    Duration listeningFor() {
        return Duration.ofNanos(term.nowNanos() - listeningSinceNanos);
    }

    /** Unlike {@link #isUp}, it holds for a node whose disk hangs. */
    boolean isHeard(long nodeId) {
        return unheardNanos(nodeId) <= SILENCE_NANOS;
    }

    private long unheardNanos(long nodeId) {
        return term.nowNanos() - lastHeardNanos.getOrDefault(nodeId, listeningSinceNanos);
    }

    /** The gateways that may be at work out of the controllers' reach, for all that the operator has said. */
    List<NodeRef> unaccountedGateways() {
        return term.state().nodes().withRole(NodeRole.GATEWAY).stream()
                .filter(record -> !NodeRegistry.isWrittenOff(record))
                .filter(record -> record.getReplaced()
                        ? mayShareInLeases(record)
                        : !isHeard(NodeRegistry.refOf(record).getId()))
                .map(NodeTracker::uniqueRefOf)
                .toList();
    }

    /** One that was replaced from another address may only be cut off, so it counts until its dismissal has spread. */
    boolean mayShareInLeases(NodeRecord record) {
        return !record.getReplaced() || (!term.state().nodes().hasEnded(record) && !isDismissedEverywhere(record));
    }

    boolean isDismissedEverywhere(NodeRecord record) {
        return term.state()
                .catalog()
                .dismissalOf(NodeRegistry.refOf(record).getId())
                .filter(dismissal -> dismissal.getVersion() <= term.state().spreadVersion())
                .isPresent();
    }

    /** A replaced node goes by its name and its address, since another has the name. */
    static NodeRef uniqueRefOf(NodeRecord record) {
        NodeRef node = NodeRegistry.refOf(record);
        return record.getReplaced()
                ? node.toBuilder()
                        .setName(node.getName() + "@" + node.getAddress())
                        .build()
                : node;
    }

    boolean isReplaced(long nodeId) {
        return term.state().nodes().node(nodeId).filter(NodeRecord::getReplaced).isPresent();
    }

    boolean isUp(long nodeId) {
        return liveness(nodeId) == Liveness.UP;
    }

    Liveness liveness(long nodeId) {
        NodeRecord record = term.state().nodes().node(nodeId).orElse(null);
        if (record == null || record.getReplaced()) {
            return Liveness.GONE;
        }
        long silentNanos = silentNanos(nodeId);
        if (silentNanos <= SILENCE_NANOS) {
            return Liveness.UP;
        }
        return silentNanos <= term.settings().repairAfter().toNanos() || isExcused(record)
                ? Liveness.SILENT
                : Liveness.GONE;
    }

    /** Whether it is gone, or would be without its excuse. */
    boolean isOverdue(long nodeId) {
        return liveness(nodeId) == Liveness.GONE
                || (!isUp(nodeId)
                        && silentNanos(nodeId) > term.settings().repairAfter().toNanos());
    }

    /** A disk that hangs counts as silence. */
    long silentNanos(long nodeId) {
        long hungMicros = Math.max(
                vitals.getOrDefault(nodeId, TabletServerReport.getDefaultInstance())
                        .getHungMicros(),
                heartbeats
                        .getOrDefault(nodeId, HeartbeatRequest.getDefaultInstance())
                        .getHungMicros());
        return Math.max(unheardNanos(nodeId), TimeUnit.MICROSECONDS.toNanos(hungMicros));
    }

    /** Whether repairs wait for the node, as {@link Absences} has decided. A drain overrules that. */
    boolean isExcused(NodeRecord record) {
        return record.hasAbsence()
                && !record.getDraining()
                && record.getAbsence().getUntilMicros() > time.nowMicros();
    }

    /** Whether this leader has heard from it at all. Otherwise it cannot tell since when it has been silent. */
    boolean wasEverHeard(long nodeId) {
        return lastHeardNanos.containsKey(nodeId);
    }

    Server server(NodeRecord record) {
        long id = NodeRegistry.refOf(record).getId();
        TabletServerReport report = vitals.getOrDefault(id, TabletServerReport.getDefaultInstance());
        return new Server(
                id,
                NodeRegistry.localityOf(record),
                liveness(id),
                record.getDraining(),
                slowServers.isSlow(id),
                room(id),
                new Server.Disk(report.getDiskId(), report.getCapacityBytes()));
    }

    /** The lowest id of a group that all these servers would know to be younger than their processes. */
    long firstNewId(List<NodeRef> servers) {
        return servers.stream()
                .map(server -> vitals.getOrDefault(server.getId(), TabletServerReport.getDefaultInstance()))
                .mapToLong(TabletServerReport::getFirstNewId)
                .max()
                .orElse(0);
    }

    Room room(long nodeId) {
        TabletServerReport report = vitals.get(nodeId);
        if (report == null) {
            return Room.AMPLE;
        }
        if (report.getDiskFull()) {
            return Room.NONE;
        }
        return report.getFreeDiskBytes() < term.settings().splits().maxBytes() ? Room.SCARCE : Room.AMPLE;
    }

    /** The present identities with this role. */
    List<Server> servers(NodeRole role) {
        return term.state().nodes().withRole(role).stream()
                .filter(record -> !record.getReplaced())
                .map(this::server)
                .toList();
    }

    /** For a gateway with a zone, the sample servers of that zone. */
    List<Long> sampleServersNear(NodeDescription node) {
        return node.getZone().isEmpty() || !node.getRolesList().contains(NodeRole.GATEWAY)
                ? List.of()
                : term.state().nodes().withRole(NodeRole.SAMPLE).stream()
                        .filter(record -> record.getDescription().getZone().equals(node.getZone()))
                        .map(record -> NodeRegistry.refOf(record).getId())
                        .toList();
    }

    List<NodeRef> refs(List<Long> nodeIds) {
        return nodeIds.stream()
                .flatMap(id -> term.state().nodes().node(id).stream())
                .map(NodeRegistry::refOf)
                .toList();
    }

    static List<Long> ids(List<NodeRef> nodes) {
        return nodes.stream().map(NodeRef::getId).toList();
    }
}
