package io.minitable.control.placement;

import io.minitable.control.placement.Layout.Holder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;

/**
 * Evens out leadership, and takes it away from slow, full and draining servers. A leader does the
 * forwarding, and the watermark waits for the slowest one.
 */
public final class LeaderBalancer {
    /** A server that has just started should not get all its leaders at once. So one pass takes from a server only this many, or an eighth of its share. */
    private static final int LEAST_HANDOVERS_PER_SERVER = 2;

    private static final int REPLICAS_FOR_EACH_HANDOVER = 24;

    /** A server leads a third of its replicas, and a handover costs far less than a move. */
    private static final double TOLERANCE_SHARE = 0.25;

    private static final Duration PAUSE_PER_SERVER = Duration.ofMillis(80);
    private static final int MOST_PAUSE_SERVERS = 64;

    private final Layout layout;
    private final Map<Long, Double> ledLoad = new HashMap<>();
    private final Map<Long, Integer> handedOver = new HashMap<>();

    /** A decision that {@code toServer} should lead a tablet. */
    public record Handover(long tabletId, long toServer) {}

    public LeaderBalancer(Layout layout) {
        this.layout = layout;
        layout.tablets().forEach(tablet -> shift(tablet.leader(), layout.weight(tablet)));
    }

    /**
     * Takes the leaders from the servers that should have none. That cannot wait.
     *
     * @param unreadyIds servers that have turned down a handover, and are chosen last
     */
    public List<Handover> evacuate(Set<Long> unreadyIds) {
        return plan(
                Comparator.<Long, Boolean>comparing(unreadyIds::contains).thenComparingDouble(this::load),
                (tablet, _) -> !layout.holder(tablet.leader()).server.takesLeaders());
    }

    /** Evens out the leaders of the other servers. */
    public List<Handover> balance() {
        return plan(Comparator.comparingDouble(this::load), this::isWorthwhile);
    }

    /**
     * The pause between two passes that {@link #balance}. A handover holds up the watermark for a few round trips, and any number of them at
     * the same moment cost no more than one. So a large cluster, which always has some to make, saves them up.
     */
    public static Duration pauseFor(int serverCount) {
        return PAUSE_PER_SERVER.multipliedBy(Math.min(serverCount, MOST_PAUSE_SERVERS));
    }

    private List<Handover> plan(Comparator<Long> bestFirst, BiPredicate<Tablet, Long> isWanted) {
        List<Handover> handovers = new ArrayList<>();
        for (Tablet tablet : layout.tablets()) {
            if (tablet.freedom() == Tablet.Freedom.BUSY) {
                continue;
            }
            layout.holdersOf(tablet).stream()
                    .filter(holder -> holder.id() != tablet.leader() && holder.server.takesLeaders())
                    .map(Holder::id)
                    .min(bestFirst)
                    .filter(best -> isWanted.test(tablet, best))
                    .ifPresent(best -> handovers.add(handOver(tablet, best)));
        }
        return handovers;
    }

    private boolean isWorthwhile(Tablet tablet, long successor) {
        Holder leader = layout.holder(tablet.leader());
        double gain = load(tablet.leader()) - layout.weight(tablet) - load(successor);
        // A successor that is light only if its own handover succeeds can wait for the next pass.
        return leader.server.takesLeaders()
                && gain > TOLERANCE_SHARE * layout.tolerance()
                && !handedOver.containsKey(successor)
                && handedOver.getOrDefault(tablet.leader(), 0)
                        < Math.max(LEAST_HANDOVERS_PER_SERVER, leader.tabletIds.size() / REPLICAS_FOR_EACH_HANDOVER);
    }

    private Handover handOver(Tablet tablet, long successor) {
        shift(tablet.leader(), -layout.weight(tablet));
        shift(successor, layout.weight(tablet));
        handedOver.merge(tablet.leader(), 1, Integer::sum);
        return new Handover(tablet.id(), successor);
    }

    private double load(long serverId) {
        return ledLoad.getOrDefault(serverId, 0.0);
    }

    private void shift(long serverId, double weight) {
        ledLoad.merge(serverId, weight, Double::sum);
    }
}
