package io.minitable.lab.sim;

import io.minitable.protocol.Delivery;
import io.minitable.protocol.IdleSegments;
import io.minitable.protocol.Segment;
import io.minitable.simulation.VirtualNetwork;
import io.minitable.simulation.VirtualNetwork.Packet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Remembers the lists of segments that are sent, so that a fault can aim at a segment whether it goes by itself or in a list. */
final class Deliveries {
    private final Map<Long, List<Segment>> lists = new HashMap<>();

    Deliveries(VirtualNetwork network) {
        network.tap(packet -> {
            if (packet.message() instanceof Delivery delivery
                    && delivery.getIdle().getListCount() > 0) {
                lists.put(delivery.getIdle().getId(), delivery.getIdle().getListList());
            }
        });
    }

    /** A listed segment is shown with its keys and its changes, but not its times. */
    boolean carries(Packet packet, Predicate<Segment> wanted) {
        if (!(packet.message() instanceof Delivery delivery)) {
            return false;
        }
        IdleSegments idle = delivery.getIdle();
        List<Segment> segments = new ArrayList<>(lists.getOrDefault(idle.getId(), List.of()));
        idle.getStepsList()
                .forEach(step -> segments.add(segments.get(step.getPosition()).toBuilder()
                        .addAllBands(step.getBandsList())
                        .build()));
        idle.getExceptList().reversed().forEach(position -> segments.remove((int) position));
        segments.addAll(delivery.getSegmentsList());
        return segments.stream().anyMatch(wanted);
    }
}
