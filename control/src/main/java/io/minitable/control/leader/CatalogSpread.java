package io.minitable.control.leader;

import io.minitable.control.agent.CatalogLease;
import io.minitable.control.state.NodeRegistry;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.CatalogWitnesses;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.Dismissal;
import io.minitable.protocol.NodeDescription;
import io.minitable.protocol.NodeRecord;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.protocol.TabletEntry;
import io.minitable.replication.consensus.Members;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Knows when no gateway can begin a statement under an older catalog any more. That is so once each has said that it has the
 * newer one. One that is silent holds a {@link CatalogLease}, which it renews with the controllers or with a quorum of tablet
 * servers. So it is so too once fewer servers than that lack it on their disks, and a lease has had time to run out.
 *
 * <p>A gateway may have registered that it needs an answer from outside its zone too. For that one it is enough that all who lack the
 * change are in its zone. So a zone that is cut off, but runs on, holds no change up for longer than a lease.
 *
 * <p>Until a force of the controllers has spread, those that it left behind may renew leases and give watermarks too. They stop once
 * all but one of themselves have heard of it. Their watermarks also stop once all servers have, and their {@link Mandate} has run out.
 */
final class CatalogSpread {
    /** With room for clocks that run at different rates. */
    private static final long LEASE_NANOS = CatalogLease.LENGTH.toNanos() * 101 / 100;

    private static final long MANDATE_NANOS = Mandate.LENGTH.toNanos() * 101 / 100;

    private final Term term;
    private final NodeTracker nodes;
    /** For versions that are waited for: since when no lease on an older one can have been given. */
    private final NavigableMap<Long, Long> unrenewableSinceNanos = new TreeMap<>();

    private long spreadVersion;
    private OptionalLong noMandateSinceNanos = OptionalLong.empty();

    CatalogSpread(Term term, NodeTracker nodes) {
        this.term = term;
        this.nodes = nodes;
        this.spreadVersion = term.state().spreadVersion();
    }

    /** A drained gateway gets none, since it is taken to be stopped once it is silent. */
    Optional<CatalogWitnesses> witnessesFor(NodeDescription node) {
        if (!node.getRolesList().contains(NodeRole.GATEWAY)
                || isDrained(node.getNode().getId())) {
            return Optional.empty();
        }
        CatalogWitnesses.Builder witnesses = CatalogWitnesses.newBuilder().setQuorum(quorum());
        present(NodeRole.TABLET, id -> !nodes.isReplaced(id))
                .forEach(server -> witnesses.addAddresses(server.getAddress()));
        long zones = term.state().nodes().withRole(NodeRole.TABLET).stream()
                .filter(record -> !record.getReplaced() && !record.getDraining())
                .map(record -> record.getDescription().getZone())
                .filter(zone -> !zone.isEmpty())
                .distinct()
                .count();
        // With fewer zones one has most replicas of some tablets, and its gateways had better go on writing to them.
        return Optional.of(witnesses
                .setAcrossZones(!node.getZone().isEmpty() && zones >= Members.MAX_VOTERS)
                .build());
    }

    /** No write can do with fewer. */
    private int quorum() {
        return term.settings().tabletReplicas() / 2 + 1;
    }

    /** The last version that changed what a name or a role means. A gateway finds out by itself that a table is new. */
    long lastChangeOfMeaning() {
        CatalogState catalog = term.state().catalog().state();
        long version =
                Math.max(catalog.getRemovedVersion(), Math.max(catalog.getViewsVersion(), catalog.getRolesVersion()));
        for (TableDescriptor table : catalog.getTablesList()) {
            version = Math.max(version, table.getAlteredVersion());
        }
        return version;
    }

    /**
     * Whether a node that was replaced or drained can be forgotten once it is gone. It may only be cut off, and hold a lease or
     * renew one. So it is first dismissed in the catalog, and counts until no gateway can go on without that version.
     */
    boolean letGo(NodeRecord record) {
        boolean sharesInLeases = NodeRegistry.hasRole(record, NodeRole.TABLET)
                || (NodeRegistry.hasRole(record, NodeRole.GATEWAY)
                        && (record.getReplaced() || !NodeRegistry.isWrittenOff(record)));
        if (!sharesInLeases || term.state().nodes().hasEnded(record)) {
            return true;
        }
        long nodeId = NodeRegistry.refOf(record).getId();
        Optional<Dismissal> dismissal = term.state().catalog().dismissalOf(nodeId);
        if (dismissal.isEmpty()) {
            var _ = term.log().propose(ControlCommand.newBuilder().setDismissNodeId(nodeId));
            return false;
        }
        long version = dismissal.get().getVersion();
        return hasSpread(version, present(NodeRole.GATEWAY, id -> nodes.catalogVersion(id) < version));
    }

    boolean hasSpread(long version) {
        return hasSpread(version, gatewaysBehind(version));
    }

    /** As {@link #hasSpread}, for those who do not go by the answer to the change, such as a lone gateway's other sessions. */
    boolean isOnEveryGateway(long version) {
        return present(NodeRole.GATEWAY, _ -> true).size() == 1
                ? haveLeasesEnded(version, present(NodeRole.GATEWAY, id -> nodes.catalogVersion(id) < version))
                : hasSpread(version);
    }

    /** Whether those gateways, which lack the version, can begin no statement without it. */
    private boolean haveLeasesEnded(long version, List<NodeRef> behind) {
        if (behind.isEmpty()) {
            return true;
        }
        if (!misledGateways(behind, id -> nodes.savedVersion(id) < version).isEmpty()) {
            unrenewableSinceNanos.remove(version);
            return false;
        }
        long sinceNanos = unrenewableSinceNanos.computeIfAbsent(version, _ -> term.nowNanos());
        return term.nowNanos() - sinceNanos >= LEASE_NANOS + (isForceUnspread() ? MANDATE_NANOS : 0);
    }

    private boolean hasSpread(long version, List<NodeRef> behind) {
        if (version <= spreadVersion) {
            return true;
        }
        if (!haveLeasesEnded(version, behind)) {
            return false;
        }
        spreadVersion = version;
        // The next leader may never hear from those that have confirmed it.
        var _ = term.log().propose(ControlCommand.newBuilder().setRaiseSpreadVersion(version));
        unrenewableSinceNanos.headMap(version, true).clear();
        return true;
    }

    /** Whether no gateway can get a watermark any more from controllers that a force has left behind. */
    boolean hasForceSpread() {
        if (!isForceUnspread() || hasSpread(term.state().forcedVersion())) {
            return true;
        }
        if (noMandateSinceNanos.isEmpty() && !mayGiveAMandate()) {
            noMandateSinceNanos = OptionalLong.of(term.nowNanos());
        }
        return term.nowNanos() - noMandateSinceNanos.orElse(term.nowNanos()) >= MANDATE_NANOS;
    }

    private boolean mayGiveAMandate() {
        long version = term.state().forcedVersion();
        return present(NodeRole.TABLET, _ -> true).isEmpty()
                || Mandate.SERVERS.stream()
                        .anyMatch(role -> !present(role, id -> nodes.savedVersion(id) < version)
                                .isEmpty());
    }

    private boolean isForceUnspread() {
        return spreadVersion < term.state().forcedVersion();
    }

    Optional<String> forceWarning() {
        return strandedBefore(term.state().forcedVersion()).stream()
                .findFirst()
                .map(gateway ->
                        "%s wait for %s, which may be cut off with the controllers from before the force. Bring it back, or stop it and pass it to minitable.drain_node."
                                .formatted(
                                        hasForceSpread() ? "DDL statements" : "Sample reads and DDL",
                                        gateway.getName()));
    }

    /** Names the gateways for whose sake some DDL is refused. */
    Optional<String> silenceWarning() {
        List<NodeRef> misled = misledGateways(id -> !nodes.isUp(id));
        List<String> names = Stream.concat(
                        misled.stream(),
                        nodes.unaccountedGateways().stream().filter(gateway -> !nodes.isReplaced(gateway.getId())))
                .map(NodeRef::getName)
                .distinct()
                .toList();
        return names.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "%s fail while these gateways are down or cut off: %s. Bring each back, or stop it and pass it to minitable.drain_node."
                                .formatted(
                                        misled.isEmpty() ? "Renames and DROP COLUMN" : "Most DDL and restores",
                                        String.join(", ", names)));
    }

    List<NodeRef> gatewaysBehind(long version) {
        return otherGateways(id -> nodes.catalogVersion(id) < version);
    }

    /** The gateways that keep the version from spreading until they, or tablet servers that are down too, come back. */
    List<NodeRef> strandedBefore(long version) {
        return version <= spreadVersion
                ? List.of()
                : misledGateways(id -> nodes.catalogVersion(id) < version && !nodes.isUp(id));
    }

    /**
     * Of the gateways among these nodes, those that the tablet servers among them could keep at work on an old catalog. A drained
     * one counts only if those servers could commit its writes, in case it was drained unheard and still runs.
     */
    List<NodeRef> misledGateways(LongPredicate isAmong) {
        return misledGateways(otherGateways(isAmong), isAmong);
    }

    private List<NodeRef> misledGateways(List<NodeRef> gateways, LongPredicate isAmong) {
        List<NodeRef> servers = gateways.isEmpty() ? List.of() : present(NodeRole.TABLET, isAmong);
        List<NodeRef> undrained =
                gateways.stream().filter(gateway -> !isDrained(gateway.getId())).toList();
        if (!undrained.isEmpty() && mayKeepOldControllers(isAmong)) {
            return undrained;
        }
        if (servers.size() < quorum()) {
            return List.of();
        }
        Set<String> zones =
                servers.stream().map(server -> descriptionOf(server).getZone()).collect(Collectors.toSet());
        return gateways.stream()
                .filter(gateway -> !descriptionOf(gateway).getLeasesAcrossZones()
                        || !zones.equals(Set.of(descriptionOf(gateway).getZone())))
                .filter(gateway -> !isDrained(gateway.getId())
                        || withMajorityAmong(term.directory().tablets(), isAmong)
                                .isPresent())
                .toList();
    }

    private boolean mayKeepOldControllers(LongPredicate isAmong) {
        return isForceUnspread() && present(NodeRole.CONTROLLER, isAmong).size() > Members.MAX_VOTERS / 2;
    }

    private NodeDescription descriptionOf(NodeRef node) {
        return term.state().nodes().node(node.getId()).orElseThrow().getDescription();
    }

    static Optional<TabletDescriptor> withMajorityAmong(Collection<TabletEntry> tablets, LongPredicate isAmong) {
        return tablets.stream()
                .map(TabletEntry::getTablet)
                .filter(tablet -> Members.mayBeMajority(
                        tablet.getVotersList().stream()
                                .filter(voter -> isAmong.test(voter.getId()))
                                .count(),
                        tablet.getVotersCount()))
                .findFirst();
    }

    boolean isDrained(long nodeId) {
        return term.state()
                .nodes()
                .node(nodeId)
                .filter(NodeRegistry::isWrittenOff)
                .isPresent();
    }

    /** The caller of a change reads the catalog itself, so a lone gateway does not count. */
    private List<NodeRef> otherGateways(LongPredicate isAmong) {
        return present(NodeRole.GATEWAY, _ -> true).size() == 1 ? List.of() : present(NodeRole.GATEWAY, isAmong);
    }

    List<NodeRef> present(NodeRole role, LongPredicate isAmong) {
        return term.state().nodes().withRole(role).stream()
                .filter(nodes::mayShareInLeases)
                .filter(record -> role != NodeRole.TABLET || !nodes.isDismissedEverywhere(record))
                .map(NodeTracker::uniqueRefOf)
                .filter(node -> isAmong.test(node.getId()))
                .toList();
    }
}
