package io.minitable.control.placement;

import io.minitable.core.Locality;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A working copy of where the tablets are. Planners record each decision in it, so that the next
 * decision of the same pass sees the effect.
 */
public final class Layout {
    static final double EMPTY_WEIGHT = 0.2;

    /** Below these means, differences in size or load are noise and only the count matters. */
    private static final double SMALL_BYTES = 64 << 20;

    private static final double SMALL_WRITES_PER_SECOND = 500;
    private static final double TOLERATED_SHARE = 0.1;

    // The two marks on a disk lie at these shares of the way from the mean fullness to a full disk. No move for load
    // passes
    // the first, and moves for disk begin at the second, so neither kind undoes the other. They are at least 41% and
    // 50%.
    private static final double ROOM_MARK = 0.05;
    private static final double CROWDED_MARK = 0.2;
    private static final double LEAST_MEAN_FULLNESS = 0.375;

    private final Map<Long, Holder> holders = new LinkedHashMap<>();
    private final Map<Long, Tablet> tablets = new LinkedHashMap<>();
    private final Map<List<Locality>, Integer> leastOverlaps = new HashMap<>();
    private final double typicalBytes;
    private final double typicalWritesPerSecond;
    private final double meanFullness;
    private double totalWeight;
    private int totalReplicas;

    /** A server with what it holds. */
    static final class Holder {
        final Server server;
        final Set<Long> tabletIds = new LinkedHashSet<>();
        double load;
        long bytes;
        int incoming;
        int outgoing;
        private @Nullable Map<Long, Integer> sharedTablets;

        Holder(Server server) {
            this.server = server;
        }

        long id() {
            return server.id();
        }

        Locality locality() {
            return server.locality();
        }

        /** See {@link Locality#overlap}. */
        int overlap(List<Holder> others) {
            int sum = 0;
            for (Holder other : others) {
                sum += locality().overlap(other.locality());
            }
            return sum;
        }

        int transfers() {
            return incoming + outgoing;
        }

        /** The share of its disk that its tablets would take, with these bytes more. */
        double fullness(long addedBytes) {
            return server.disk().isKnown()
                    ? (double) (bytes + addedBytes) / server.disk().capacityBytes()
                    : 0;
        }

        /** Whether a move that is only for balance may end here. */
        boolean canReceive(int transfersPerServer) {
            return server.takesReplicas() && !server.slow() && transfers() < transfersPerServer;
        }
    }

    public Layout(Collection<Server> servers, Collection<Tablet> placed) {
        servers.forEach(server -> holders.put(server.id(), new Holder(server)));
        double bytes = 0;
        double writesPerSecond = 0;
        for (Tablet tablet : placed) {
            bytes += tablet.bytes();
            writesPerSecond += tablet.writesPerSecond();
        }
        int count = Math.max(1, placed.size());
        typicalBytes = Math.max(SMALL_BYTES, bytes / count);
        typicalWritesPerSecond = Math.max(SMALL_WRITES_PER_SECOND, writesPerSecond / count);
        placed.forEach(this::add);
        meanFullness = Math.clamp(measureFullness(), LEAST_MEAN_FULLNESS, 1);
    }

    private double measureFullness() {
        double bytes = 0;
        double capacityBytes = 1;
        for (Holder holder : holders.values()) {
            if (!holder.server.leaving() && holder.server.disk().isKnown()) {
                bytes += (double) holder.bytes;
                capacityBytes += (double) holder.server.disk().capacityBytes();
            }
        }
        return bytes / capacityBytes;
    }

    /**
     * No server that takes replicas overlaps less with these. It is remembered, since in a cluster of one host or two zones
     * every tablet asks, and all in vain.
     */
    int leastOverlap(List<Holder> kept) {
        return leastOverlaps.computeIfAbsent(
                kept.stream().map(Holder::locality).toList(),
                localities -> holders.values().stream()
                        .filter(holder -> holder.server.takesReplicas())
                        .mapToInt(holder -> holder.locality().overlap(localities))
                        .min()
                        .orElse(Integer.MAX_VALUE));
    }

    boolean hasRoom(Holder holder, long addedBytes) {
        return overMark(holder.fullness(addedBytes), ROOM_MARK) <= 0;
    }

    /** How far a server is from having room for its own mean replica, as a share of its disk. It is 0 if it has room. */
    double shortage(Holder holder) {
        return Math.max(0, overMark(holder.fullness(holder.bytes / Math.max(1, holder.tabletIds.size())), ROOM_MARK));
    }

    boolean isCrowded(Holder holder) {
        return overMark(holder.fullness(0), CROWDED_MARK) > 0;
    }

    /** The difference in fullness between two disks that is not worth a move. */
    double fullnessTolerance() {
        return TOLERATED_SHARE * (1 - meanFullness);
    }

    private double overMark(double fullness, double mark) {
        return fullness - (meanFullness + mark * (1 - meanFullness));
    }

    /** Whether a tablet may be moved just for balance. */
    boolean mayMove(Tablet tablet, int transfersPerServer) {
        return tablet.freedom() == Tablet.Freedom.FREE
                && holder(tablet.leader()).transfers() < transfersPerServer
                && tablet.replicas().stream().allMatch(id -> holder(id).server.up());
    }

    /** A copy of a tablet that is on its way. */
    public record Transfer(long from, long to) {}

    public void count(Transfer transfer) {
        holder(transfer.from()).outgoing++;
        holder(transfer.to()).incoming++;
    }

    public int serverCount() {
        return holders.size();
    }

    public Collection<Tablet> tablets() {
        return tablets.values();
    }

    /** The servers that share a tablet with this one. */
    public Set<Long> peers(long serverId) {
        return peers(holder(serverId));
    }

    /** Worked out on first use, since a pass over a balanced cluster never asks. */
    private Map<Long, Integer> sharedTablets(Holder holder) {
        Map<Long, Integer> shared = holder.sharedTablets;
        if (shared == null) {
            shared = new LinkedHashMap<>();
            holder.sharedTablets = shared;
            for (long tabletId : holder.tabletIds) {
                share(holder, tablet(tabletId), 1);
            }
        }
        return shared;
    }

    Set<Long> peers(Holder holder) {
        return sharedTablets(holder).keySet();
    }

    int sharedTablets(Holder holder, Holder other) {
        return sharedTablets(holder).getOrDefault(other.id(), 0);
    }

    Collection<Holder> holders() {
        return holders.values();
    }

    /** A server that nobody knows of any more counts as gone. */
    Holder holder(long serverId) {
        Holder holder = holders.get(serverId);
        return holder != null
                ? holder
                : new Holder(new Server(
                        serverId,
                        new Locality("", ""),
                        Server.Liveness.GONE,
                        false,
                        false,
                        Server.Room.NONE,
                        Server.Disk.UNKNOWN));
    }

    List<Holder> holdersOf(Tablet tablet) {
        List<Holder> found = new ArrayList<>(tablet.replicas().size());
        tablet.replicas().forEach(serverId -> found.add(holder(serverId)));
        return found;
    }

    /** The tablet's other holders. */
    List<Holder> without(Holder leaving, Tablet tablet) {
        List<Holder> kept = holdersOf(tablet);
        kept.remove(leaving);
        return kept;
    }

    Tablet tablet(long tabletId) {
        return Objects.requireNonNull(tablets.get(tabletId));
    }

    /** What a replica costs its server: 1 for the mean tablet of a busy cluster, 0.2 when empty and idle. */
    double weight(Tablet tablet) {
        return EMPTY_WEIGHT
                + 0.2 * tablet.bytes() / typicalBytes
                + 0.6 * tablet.writesPerSecond() / typicalWritesPerSecond;
    }

    /** The difference in load between two servers that is not worth a move. */
    double tolerance() {
        double meanWeight = totalWeight / Math.max(1, totalReplicas);
        return Math.max(meanWeight / 2, TOLERATED_SHARE * totalWeight / Math.max(1, holders.size()));
    }

    /** How many mean replicas a server can have above the others, and stay within the {@link #tolerance}. */
    long toleratedReplicas() {
        return (long) (TOLERATED_SHARE * totalReplicas / Math.max(1, holders.size()));
    }

    void add(Tablet tablet) {
        tablets.put(tablet.id(), tablet);
        account(tablet, 1);
    }

    /** Records a decision, and counts the copies that it sets off. */
    Move move(Tablet tablet, List<Holder> wanted, Move.Reason reason) {
        List<Long> replicas = wanted.stream().map(Holder::id).toList();
        for (long serverId : replicas) {
            if (!tablet.replicas().contains(serverId)) {
                count(new Transfer(tablet.leader(), serverId));
            }
        }
        account(tablet, -1);
        add(tablet.movedTo(replicas));
        return new Move(tablet.id(), replicas, reason);
    }

    private void account(Tablet tablet, int sign) {
        double weight = sign * weight(tablet);
        for (long serverId : tablet.replicas()) {
            Holder holder = holder(serverId);
            holder.load += weight;
            holder.bytes += sign * tablet.bytes();
            totalWeight += weight;
            totalReplicas += sign;
            if (sign > 0) {
                holder.tabletIds.add(tablet.id());
            } else {
                holder.tabletIds.remove(tablet.id());
            }
            share(holder, tablet, sign);
        }
    }

    private static void share(Holder holder, Tablet tablet, int sign) {
        Map<Long, Integer> shared = holder.sharedTablets;
        if (shared == null) {
            return;
        }
        for (long peer : tablet.replicas()) {
            if (peer != holder.id()) {
                shared.merge(peer, sign, (count, change) -> count + change == 0 ? null : count + change);
            }
        }
    }
}
