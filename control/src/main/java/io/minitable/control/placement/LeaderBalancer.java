package io.minitable.control.placement;

import io.minitable.control.placement.Layout.Holder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Evens out leadership, and takes it away from slow, full and draining servers. A leader does the
 * forwarding, and the watermark waits for the slowest one.
 */
public final class LeaderBalancer {
    /** A handover stalls its tablet for a moment, so only a few leave one server in a pass. */
    private static final int BALANCING_HANDOVERS_PER_SERVER = 2;

    /** A server leads a third of its replicas, and a handover costs far less than a move. */
    private static final double TOLERANCE_SHARE = 0.25;

    private final Layout layout;
    private final Map<Long, Double> ledLoad = new HashMap<>();
    private final Map<Long, Integer> handedOver = new HashMap<>();

    /** A decision that {@code toServer} should lead a tablet. */
    public record Handover(long tabletId, long toServer) {}

    public LeaderBalancer(Layout layout) {
        this.layout = layout;
        layout.tablets().forEach(tablet -> shift(tablet.leader(), layout.weight(tablet)));
    }

    public List<Handover> plan() {
        List<Handover> handovers = new ArrayList<>();
        for (Tablet tablet : layout.tablets()) {
            if (tablet.freedom() == Tablet.Freedom.BUSY) {
                continue;
            }
            layout.holdersOf(tablet).stream()
                    .filter(holder -> holder.id() != tablet.leader() && holder.server.takesLeaders())
                    .map(Holder::id)
                    .min(Comparator.comparingDouble(this::load))
                    .filter(lightest -> isWorthwhile(tablet, lightest))
                    .ifPresent(lightest -> handovers.add(handOver(tablet, lightest)));
        }
        return handovers;
    }

    private boolean isWorthwhile(Tablet tablet, long successor) {
        if (!layout.holder(tablet.leader()).server.takesLeaders()) {
            return true;
        }
        double gain = load(tablet.leader()) - layout.weight(tablet) - load(successor);
        // A successor that is light only if its own handover succeeds can wait for the next pass.
        return gain > TOLERANCE_SHARE * layout.tolerance()
                && !handedOver.containsKey(successor)
                && handedOver.getOrDefault(tablet.leader(), 0) < BALANCING_HANDOVERS_PER_SERVER;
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
