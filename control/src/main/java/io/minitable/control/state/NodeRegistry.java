package io.minitable.control.state;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Iterables;
import io.minitable.core.Locality;
import io.minitable.core.SqlState;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.KeptData;
import io.minitable.protocol.NodeDescription;
import io.minitable.protocol.NodeRecord;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.NodeRole;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The nodes that have joined, oldest first. Only one identity at a time holds a name or an address. */
public final class NodeRegistry {
    private final Map<Long, NodeRecord> byId = new LinkedHashMap<>();

    // Both are worked out on first use, and forgotten at any change.
    private final Map<NodeRole, List<NodeRecord>> byRole = new EnumMap<>(NodeRole.class);
    private @Nullable Set<String> zones;

    public Collection<NodeRecord> all() {
        return Collections.unmodifiableCollection(byId.values());
    }

    public Optional<NodeRecord> node(long nodeId) {
        return Optional.ofNullable(byId.get(nodeId));
    }

    public NodeRecord requireNamed(String name) {
        return byId.values().stream()
                .filter(record ->
                        !record.getReplaced() && refOf(record).getName().equals(name))
                .findFirst()
                .orElseThrow(() -> SqlState.UNDEFINED_OBJECT.error(
                        "node \"" + name + "\" does not exist", "minitable.nodes lists the nodes that there are."));
    }

    public List<NodeRecord> withRole(NodeRole role) {
        return byRole.computeIfAbsent(
                role,
                _ -> byId.values().stream()
                        .filter(record -> hasRole(record, role))
                        .toList());
    }

    /** The other identities that hold this node's name or address. */
    public List<NodeRecord> rivalsOf(NodeRef node) {
        return byId.values().stream()
                .filter(record -> !record.getReplaced() && refOf(record).getId() != node.getId())
                .filter(record -> refOf(record).getName().equals(node.getName())
                        || refOf(record).getAddress().equals(node.getAddress()))
                .toList();
    }

    public List<String> addressesOf(NodeRole role) {
        return List.copyOf(localitiesOf(role).keySet());
    }

    /** By address, oldest first. */
    public Map<String, Locality> localitiesOf(NodeRole role) {
        Map<String, Locality> localities = new LinkedHashMap<>();
        withRole(role).forEach(record -> localities.put(refOf(record).getAddress(), localityOf(record)));
        return localities;
    }

    /** Whether the operator has said that the node does not run, or another has taken its address. Silence shows neither. */
    public boolean hasEnded(NodeRecord record) {
        return record.getStopped() || hasLostItsAddress(record);
    }

    public boolean hasLostItsAddress(NodeRecord record) {
        return record.getReplaced()
                && rivalsOf(refOf(record)).stream()
                        .anyMatch(rival ->
                                refOf(rival).getAddress().equals(refOf(record).getAddress()));
    }

    public static NodeRef refOf(NodeRecord record) {
        return record.getDescription().getNode();
    }

    public static Locality localityOf(NodeRecord record) {
        return new Locality(
                record.getDescription().getZone(), record.getDescription().getHost());
    }

    /** The zones that the present nodes name, those that are down or drained included. */
    public Set<String> zones() {
        if (zones == null) {
            zones = byId.values().stream()
                    .filter(record -> !record.getReplaced())
                    .map(record -> record.getDescription().getZone())
                    .filter(zone -> !zone.isEmpty())
                    .collect(ImmutableSortedSet.toImmutableSortedSet(Comparator.naturalOrder()));
        }
        return zones;
    }

    /** Whether the node has any role but controller. */
    public static boolean isServer(NodeDescription node) {
        return node.getRolesList().stream().anyMatch(role -> role != NodeRole.CONTROLLER);
    }

    public static boolean hasRole(NodeRecord record, NodeRole role) {
        return record.getDescription().getRolesList().contains(role);
    }

    /** Whether the operator has said that its gateway does not run, or will not once it is silent. */
    public static boolean isWrittenOff(NodeRecord record) {
        return record.getDraining() || record.getStopped();
    }

    void register(NodeDescription description) {
        rivalsOf(description.getNode()).forEach(rival -> put(rival.toBuilder().setReplaced(true)));
        put(byId.getOrDefault(description.getNode().getId(), NodeRecord.getDefaultInstance()).toBuilder()
                .setDescription(description)
                .setReplaced(false)
                .setStopped(false));
    }

    void setDraining(long nodeId, boolean draining) {
        node(nodeId)
                .ifPresent(record ->
                        put(record.toBuilder().setDraining(draining).setStopped(draining && record.getStopped())));
    }

    void setAbsence(ControlCommand.SetAbsence command) {
        for (long nodeId : command.getNodeIdsList()) {
            node(nodeId)
                    .filter(record -> command.getRequestId() != 0
                            || !record.getAbsence().getAnnounced()
                            || record.getAbsence().getUntilMicros() <= command.getNowMicros())
                    .map(NodeRecord::toBuilder)
                    .ifPresent(record -> put(
                            command.hasAbsence() ? record.setAbsence(command.getAbsence()) : record.clearAbsence()));
        }
    }

    void markStopped(long nodeId) {
        node(nodeId).ifPresent(record -> put(record.toBuilder().setStopped(true)));
    }

    void listSetAside(long nodeId, List<KeptData> files) {
        node(nodeId).ifPresent(record -> put(record.toBuilder().clearSetAside().addAllSetAside(files)));
    }

    void forget(long nodeId) {
        byId.remove(nodeId);
        forgetIndexes();
    }

    void restore(List<NodeRecord> saved) {
        if (Iterables.elementsEqual(saved, byId.values())) {
            return;
        }
        byId.clear();
        forgetIndexes();
        saved.forEach(record -> byId.put(refOf(record).getId(), record));
    }

    private void put(NodeRecord.Builder record) {
        byId.put(record.getDescription().getNode().getId(), record.build());
        forgetIndexes();
    }

    private void forgetIndexes() {
        byRole.clear();
        zones = null;
    }
}
