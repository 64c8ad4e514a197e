package io.minitable.sample.replica;

import io.minitable.protocol.IdleSegments;
import io.minitable.protocol.Segment;
import io.minitable.rpc.Loop;
import io.minitable.rpc.history.Lineages;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The lists of idle segments that tablet servers have sent, for as long as they go on using them. */
final class IdleLists {
    private static final Duration LIFETIME = Duration.ofSeconds(2);

    private Map<Long, List<Segment>> recent = new HashMap<>();
    private Map<Long, List<Segment>> older = new HashMap<>();

    IdleLists(Loop loop) {
        loop.every(LIFETIME, () -> {
            older = recent;
            recent = new HashMap<>();
        });
    }

    /** Gives the taker the segments that a message stands for. Says whether the list is known, and it took them all. */
    boolean expand(IdleSegments idle, Predicate<Segment> taker) {
        List<Segment> list = idle.getListCount() > 0
                ? idle.getListList()
                : recent.getOrDefault(idle.getId(), older.get(idle.getId()));
        if (list == null) {
            return false;
        }
        recent.put(idle.getId(), list);
        boolean tookAll = true;
        for (int position = 0, excepted = 0; position < list.size(); position++) {
            if (excepted < idle.getExceptCount() && idle.getExcept(excepted) == position) {
                excepted++;
            } else {
                Segment listed = list.get(position);
                tookAll &= taker.test(listed.toBuilder()
                        .setFrom(idle.getFrom())
                        .setTo(idle.getTo())
                        .setLineage(Lineages.idleUntil(listed.getLineage(), idle.getTo()))
                        .build());
            }
        }
        return tookAll;
    }
}
