package io.minitable.control.leader;

import static java.util.stream.Collectors.toSet;

import io.minitable.control.placement.Server;
import io.minitable.control.plugin.Confirmation;
import io.minitable.control.state.ControlState;
import io.minitable.control.state.TableTablets;
import io.minitable.core.SqlState;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.replication.consensus.Members;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Tells whether enough tablet servers have confirmed the controllers' history for one leader to act on it in a way that cannot be undone.
 *
 * <p>Controllers that start from old disks cannot tell so themselves, and only their clock has a break. But each server keeps its last
 * catalog, and gets no heartbeat accepted until the controllers have recalled that. So once most servers have had one accepted since the
 * last break, nothing is forgotten that most had saved.
 */
public final class Witnesses {
    private final ControlState state;

    /** For each node, the last break of the clock before its last heartbeat. */
    private final Map<Long, Long> confirmedBreaks = new HashMap<>();

    private final Map<Long, Long> savedVersions = new HashMap<>();

    public Witnesses(ControlState state) {
        this.state = state;
    }

    void noteHeartbeat(long nodeId) {
        confirmedBreaks.put(nodeId, state.clock().getUnbrokenSinceMicros());
    }

    void noteSaved(long nodeId, long version) {
        savedVersions.merge(nodeId, version, Math::max);
    }

    void forget(long nodeId) {
        confirmedBreaks.remove(nodeId);
        savedVersions.remove(nodeId);
    }

    long savedVersion(long nodeId) {
        return savedVersions.getOrDefault(nodeId, 0L);
    }

    /** Whether each that is up could remind the controllers of this version. */
    public boolean haveSaved(List<Server> tabletServers, long version) {
        return tabletServers.stream().noneMatch(server -> server.up() && savedVersion(server.id()) < version);
    }

    boolean hasConfirmed(long nodeId) {
        return confirmedBreaks.getOrDefault(nodeId, -1L) == state.clock().getUnbrokenSinceMicros();
    }

    boolean haveConfirmed(TabletDescriptor tablet) {
        return Members.mayBeMajority(
                count(NodeTracker.ids(tablet.getVotersList()), this::hasConfirmed), tablet.getVotersCount());
    }

    /** A server that is gone counts against the history until its replicas have been made again. */
    public Confirmation confirmationBy(List<Server> tabletServers) {
        List<Server> servers = tabletServers.stream()
                .filter(server -> !isGone(server) || state.directory().replicasOn(server.id()) > 0)
                .toList();
        List<Server> missing =
                servers.stream().filter(server -> !hasConfirmed(server.id())).toList();
        if (2 * missing.size() >= servers.size()) {
            return Confirmation.TOO_FEW;
        }
        return missing.stream().allMatch(Witnesses::isGone) ? Confirmation.ALL : Confirmation.MOST;
    }

    private static boolean isGone(Server server) {
        return server.liveness() == Server.Liveness.GONE;
    }

    /**
     * Whether enough of the table's servers have confirmed for it to be altered. Fails if too few are up. Cells are stored by position, so
     * a new column must never take a forgotten one's place. Hence half of the servers hear of each, and after a break over half are asked.
     */
    boolean allowAltering(TableTablets table, boolean addsColumn, Predicate<Long> isUp) {
        Set<Long> servers = table.tablets().stream()
                .flatMap(entry -> NodeTracker.ids(entry.getTablet().getVotersList()).stream())
                .collect(toSet());
        int most = state.catalog().mayHaveGoneBackSince(table.id())
                ? servers.size() / 2 + 1
                : Math.ceilDiv(servers.size(), 2);
        int needed = addsColumn ? most : 1;
        if (count(servers, isUp) < needed) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "too many tablet servers of \"" + table.name() + "\" are down",
                    "Alter the table once " + needed + " of its " + servers.size() + " are up.");
        }
        return count(servers, isUp.and(this::hasConfirmed)) >= needed;
    }

    private static long count(Collection<Long> nodeIds, Predicate<Long> which) {
        return nodeIds.stream().filter(which).count();
    }
}
