package io.minitable.replication.group;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Collection;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;

/** What a host exports about its replicas. */
final class HostMeters {
    private final Map<Event, Counter> counters = new EnumMap<>(Event.class);
    private final Collection<? extends Replica<?>> replicas;
    private volatile long damaged;

    HostMeters(MeterRegistry registry, String name, Collection<? extends Replica<?>> replicas) {
        this.replicas = replicas;
        for (Event event : Event.values()) {
            counters.put(
                    event,
                    Counter.builder("minitable.replication.events")
                            .description("What has happened to the replicas on this node")
                            .tags("host", name, "event", event.name().toLowerCase(Locale.ROOT))
                            .register(registry));
        }
        Gauge.builder("minitable.replication.replicas", replicas::size)
                .description("Replicas on this node")
                .tag("host", name)
                .register(registry);
        Gauge.builder("minitable.replication.damaged.replicas", () -> damaged)
                .description("Replicas whose log lacks entries that it had")
                .tag("host", name)
                .register(registry);
    }

    void count(Event event) {
        requireNonNull(counters.get(event)).increment();
    }

    /** Measures on the loop what no other thread may look at. */
    void refresh() {
        damaged = replicas.stream()
                .filter(replica -> replica.log().damage().exists())
                .count();
    }
}
