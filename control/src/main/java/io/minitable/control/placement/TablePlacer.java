package io.minitable.control.placement;

import io.minitable.control.placement.Layout.Holder;
import io.minitable.core.Locality;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Places the tablets of a new table. The servers are dealt into teams, and each team takes a run of neighbouring tablets.
 * So a server's keys lie in one sample shard or two, and it forwards to few sample servers however large the cluster is.
 * Likewise a client that writes a range of keys talks to few servers.
 *
 * <p>Each zone gives every team an equal share of its servers. With three equal zones a team is two servers of each: in a team of
 * seven, the three of one zone would have a third less to do than the others.
 *
 * <p>A table that is small beside the others keeps to as few teams as the balancer will leave it on. Its watermark then waits for few
 * servers, and its sample servers hear from few.
 *
 * <p>Teams are not stored. They become copysets, which later tables and moves prefer.
 */
public final class TablePlacer {
    /** With this size each server has the wanted number of peers. */
    public static final int USUAL_TEAM_SERVERS = ReplicaChooser.WANTED_PEERS + 1;

    private static final Comparator<Rank> BEST_FIRST = Comparator.comparingInt(Rank::overlap)
            .thenComparingInt(Rank::strangers)
            .thenComparing(Rank::loaded)
            .thenComparingInt(rank -> -rank.undealtOnHost())
            .thenComparingDouble(rank -> rank.holder().load);

    private final Layout layout;
    private final ReplicaChooser chooser;
    private final int replicaCount;
    private final List<Holder> everyone;
    private final Map<String, Set<Holder>> undealtByZone = new TreeMap<>();
    private final Map<Locality, Integer> undealtByHost = new HashMap<>();
    private final Map<Long, Integer> firstPlaces = new HashMap<>();
    private final List<List<Long>> placed = new ArrayList<>();

    /** Peers come before light servers, or each table would deal new teams. Among equals, hosts with the most servers left come first, or the last teams would have to share the few hosts that remain. */
    private record Rank(Holder holder, int overlap, boolean loaded, int strangers, int undealtOnHost) {}

    private TablePlacer(Layout layout, int replicaCount) {
        this.layout = layout;
        this.chooser = ReplicaChooser.forNewTablets(layout);
        this.replicaCount = replicaCount;
        this.everyone = layout.holders().stream()
                .filter(holder -> !holder.server.draining())
                .toList();
        for (Holder holder : everyone) {
            if (holder.server.takesReplicas()) {
                undealtByZone
                        .computeIfAbsent(holder.locality().zone(), _ -> new LinkedHashSet<>())
                        .add(holder);
                undealtByHost.merge(holder.locality(), 1, Integer::sum);
            }
        }
    }

    /**
     * The replicas for this many new tablets, in key order, each with the one that should lead it first. A server that
     * is down is used only for want of another, and a tablet gets fewer replicas if there are too few servers.
     *
     * @param teamServers the size of a team, before it is rounded to a multiple of the zones. It is at least the number of replicas.
     */
    public static List<List<Long>> place(Layout layout, int tabletCount, int replicaCount, int teamServers) {
        TablePlacer placer = new TablePlacer(layout, replicaCount);
        placer.placeInTeams(tabletCount, teamServers);
        return placer.withEvenLeaders();
    }

    private void placeInTeams(int tabletCount, int teamServers) {
        List<Set<Holder>> zones = List.copyOf(undealtByZone.values());
        int zoneCount = Math.max(1, zones.size());
        long fromEachZone =
                Math.max(Math.round((double) teamServers / zoneCount), Math.ceilDiv(replicaCount, zoneCount));
        long teamSize = fromEachZone * zoneCount;
        // Every team needs a server in as many zones as a tablet has replicas.
        long possible = zones.stream()
                .map(zone -> (long) zone.size())
                .sorted(Comparator.reverseOrder())
                .limit(replicaCount)
                .reduce(zones.stream().mapToLong(Set::size).sum() / teamSize, Math::min);
        if (possible < 2 || tabletCount < 2) {
            placeUpTo(tabletCount, everyone);
            return;
        }
        long wanted = Math.ceilDiv(tabletCount, Math.max(1, layout.toleratedReplicas() * teamSize / replicaCount));
        long teams = Math.min(possible, wanted);
        List<Long> used = zones.stream()
                .map(zone -> Math.min(zone.size(), wanted * fromEachZone))
                .toList();
        long servers = used.stream().mapToLong(Long::longValue).sum();
        long dealt = 0;
        for (long number = 1; number <= teams; number++) {
            List<Long> shares = new ArrayList<>();
            for (long inZone : used) {
                shares.add(inZone * number / teams - inZone * (number - 1) / teams);
            }
            List<Holder> team = dealTeam(zones, shares);
            dealt += team.size();
            placeUpTo((int) Math.round((double) tabletCount * (double) dealt / (double) servers), team);
        }
    }

    /** The zones take turns. Two servers of one zone share no tablet, so only their common peers show that they were a team before. */
    private List<Holder> dealTeam(List<Set<Holder>> zones, List<Long> shares) {
        List<Holder> team = new ArrayList<>();
        for (long turn = 0; turn < Collections.max(shares); turn++) {
            for (int zone = 0; zone < zones.size(); zone++) {
                if (turn < shares.get(zone)) {
                    team.add(deal(zones.get(zone), team));
                }
            }
        }
        return team;
    }

    private Holder deal(Set<Holder> undealt, List<Holder> team) {
        double heavy = undealt.stream().mapToDouble(holder -> holder.load).min().orElseThrow() + layout.tolerance();
        Holder next = undealt.stream()
                .map(holder -> rank(holder, team, heavy))
                .min(BEST_FIRST)
                .orElseThrow()
                .holder();
        undealt.remove(next);
        undealtByHost.merge(next.locality(), -1, Integer::sum);
        return next;
    }

    private Rank rank(Holder holder, List<Holder> team, double heavy) {
        int strangers = 0;
        for (Holder member : team) {
            strangers += layout.peers(member).contains(holder.id()) ? 0 : 1;
        }
        return new Rank(
                holder,
                holder.overlap(team),
                holder.load > heavy,
                strangers,
                undealtByHost.getOrDefault(holder.locality(), 0));
    }

    private void placeUpTo(int tabletCount, Collection<Holder> team) {
        while (placed.size() < tabletCount) {
            List<Holder> chosen = new ArrayList<>();
            for (int replica = 0; replica < replicaCount; replica++) {
                next(chosen, team).ifPresent(chosen::add);
            }
            placed.add(withLeaderFirst(chosen));
            // They have no ids yet, and no real tablet has a negative one.
            layout.add(Tablet.empty(-placed.size(), placed.getLast()));
        }
    }

    /** Separate zones and hosts matter more than staying in the team. */
    private Optional<Holder> next(List<Holder> chosen, Collection<Holder> team) {
        return chooser.best(chosen, team).map(member -> {
            int shared = member.overlap(chosen);
            return shared == 0 || shared <= layout.leastOverlap(chosen)
                    ? member
                    : chooser.best(chosen, everyone)
                            .filter(outsider -> outsider.overlap(chosen) < shared)
                            .orElse(member);
        });
    }

    private List<Long> withLeaderFirst(List<Holder> chosen) {
        List<Long> ids = new ArrayList<>(chosen.stream().map(Holder::id).toList());
        if (!ids.isEmpty()) {
            putFirst(ids, leastOftenFirst(ids));
        }
        return ids;
    }

    /** The last tablets may lack the server whose turn it is to lead, which would cost a handover later. */
    private List<List<Long>> withEvenLeaders() {
        for (boolean changed = true; changed; ) {
            changed = false;
            for (List<Long> ids : placed) {
                if (!ids.isEmpty() && timesFirst(ids.getFirst()) > timesFirst(leastOftenFirst(ids)) + 1) {
                    long successor = leastOftenFirst(ids);
                    firstPlaces.merge(ids.getFirst(), -1, Integer::sum);
                    putFirst(ids, successor);
                    changed = true;
                }
            }
        }
        return placed;
    }

    private void putFirst(List<Long> ids, long leader) {
        Collections.swap(ids, 0, ids.indexOf(leader));
        firstPlaces.merge(leader, 1, Integer::sum);
    }

    private long leastOftenFirst(List<Long> ids) {
        return Collections.min(ids, Comparator.comparingInt(this::timesFirst));
    }

    /** A server that should not lead, such as a full one, counts as having been first more often than any other. */
    private int timesFirst(long serverId) {
        return firstPlaces.getOrDefault(serverId, 0)
                + (layout.holder(serverId).server.takesLeaders() ? 0 : Integer.MAX_VALUE / 2);
    }
}
