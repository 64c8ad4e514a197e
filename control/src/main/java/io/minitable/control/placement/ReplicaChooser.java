package io.minitable.control.placement;

import io.minitable.control.placement.Layout.Holder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Picks the server for one more replica: in another zone and on another host, with room on its disk, lightly loaded, and in a copyset with the
 * tablet's other replicas.
 *
 * <p>Copysets are not stored. They emerge from a preference: a server meets strangers until it has
 * {@link #WANTED_PEERS}, and after that stays among those it knows. So a change of membership moves
 * no tablet that it does not have to. Among equals it picks the peer that shares the fewest tablets, so that all of a
 * lost server's peers have copies to give.
 */
final class ReplicaChooser {
    /** Three copysets a server: a failure's load spreads over six others. */
    static final int WANTED_PEERS = 6;

    private static final Comparator<Rank> BEST_FIRST = Comparator.comparing(Rank::silent)
            .thenComparingInt(Rank::overlap)
            .thenComparingDouble(Rank::shortage)
            .thenComparing(Rank::shunned)
            .thenComparing(Rank::loaded)
            .thenComparingInt(Rank::copysetCost)
            .thenComparingLong(rank -> Math.round(rank.holder().load / Layout.EMPTY_WEIGHT))
            .thenComparingInt(Rank::sharedTablets);

    private final Layout layout;
    private final boolean shunsSlowServers;

    private record Rank(
            Holder holder,
            boolean silent,
            int overlap,
            double shortage,
            boolean shunned,
            boolean loaded,
            int copysetCost,
            int sharedTablets) {}

    /** For replicas that have to be copied, which would burden a slow server further. */
    ReplicaChooser(Layout layout) {
        this(layout, true);
    }

    private ReplicaChooser(Layout layout, boolean shunsSlowServers) {
        this.layout = layout;
        this.shunsSlowServers = shunsSlowServers;
    }

    /** For empty replicas. A server is slow for minutes, and the share that it missed would have to be copied to it afterwards. */
    static ReplicaChooser forNewTablets(Layout layout) {
        return new ReplicaChooser(layout, false);
    }

    private boolean isShunned(Holder holder) {
        return shunsSlowServers && holder.server.slow();
    }

    /** The best of the candidates to hold a tablet together with {@code kept}. */
    Optional<Holder> best(List<Holder> kept, Collection<Holder> eligible) {
        List<Holder> candidates = new ArrayList<>();
        double lightest = Double.MAX_VALUE;
        for (Holder holder : eligible) {
            if (!kept.contains(holder)) {
                candidates.add(holder);
                lightest = holder.server.takesReplicas() && !isShunned(holder) && layout.shortage(holder) == 0
                        ? Math.min(lightest, holder.load)
                        : lightest;
            }
        }
        double heavy = lightest + layout.tolerance();
        return candidates.stream()
                .map(holder -> new Rank(
                        holder,
                        !holder.server.takesReplicas(),
                        holder.overlap(kept),
                        layout.shortage(holder),
                        isShunned(holder),
                        holder.load > heavy,
                        copysetCost(holder, kept),
                        sharedTablets(holder, kept)))
                .min(BEST_FIRST)
                .map(Rank::holder);
    }

    private int sharedTablets(Holder candidate, List<Holder> kept) {
        int shared = 0;
        for (Holder other : kept) {
            shared += layout.sharedTablets(other, candidate);
        }
        return shared;
    }

    /** Lowest for a pairing that brings both servers nearer to the wanted number of peers. */
    int copysetCost(Holder candidate, List<Holder> kept) {
        int cost = 0;
        for (Holder other : kept) {
            Set<Long> peers = layout.peers(other);
            boolean wantsPeers = peers.size() < WANTED_PEERS;
            if (peers.contains(candidate.id())) {
                cost += wantsPeers ? 1 : 0;
            } else {
                cost += wantsPeers && layout.peers(candidate).size() < WANTED_PEERS ? 0 : 2;
            }
        }
        return cost;
    }
}
