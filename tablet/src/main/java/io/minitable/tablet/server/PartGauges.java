package io.minitable.tablet.server;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.core.Micros;
import io.minitable.tablet.replica.Replica;
import io.minitable.tablet.replica.Replicas;
import io.minitable.tablet.state.CommitPart;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** Shows what a server has of commits. The figures are taken on the loop, and read by any thread. */
public final class PartGauges {
    private static final int TICKS_BETWEEN = 10;

    private record Figures(int parts, long lockedKeys, long stagedBytes, long untold, long overdueMicros) {}

    private final Replicas replicas;
    private volatile Figures figures = new Figures(0, 0, 0, 0, 0);
    private long ticks;

    public PartGauges(MeterRegistry meters, Replicas replicas) {
        this.replicas = replicas;
        show(meters, "parts", "Parts of commits that the replicas here have", Figures::parts);
        show(meters, "locked.keys", "Keys that those parts have locked", Figures::lockedKeys);
        show(meters, "staged.bytes", "Their keys and rows, which are not yet in place", Figures::stagedBytes);
        show(
                meters,
                "untold.outcomes",
                "Commits decided by a leader here that a part may not know of",
                Figures::untold);
        show(
                meters,
                "overdue.seconds",
                "How far a tablet led here has passed the time of a part that is still held or draining",
                taken -> (double) taken.overdueMicros() / Micros.PER_SECOND);
    }

    private void show(MeterRegistry meters, String name, String description, ToDoubleFunction<Figures> figure) {
        Gauge.builder("minitable.tablet.commit." + name, () -> figure.applyAsDouble(figures))
                .description(description)
                .register(meters);
    }

    public void tick() {
        if (ticks++ % TICKS_BETWEEN != 0) {
            return;
        }
        long untold = 0;
        long overdueMicros = 0;
        for (Replica leader : replicas.leading()) {
            untold += leader.tablet().outcomes().untold().size();
            for (CommitPart part : leader.tablet().parts().all()) {
                overdueMicros = Math.max(overdueMicros, leader.last() - part.earliest());
            }
        }
        List<CommitPart> parts = replicas.parts().toList();
        figures = new Figures(
                parts.size(),
                parts.stream().mapToLong(CommitPart::size).sum(),
                parts.stream().mapToLong(CommitPart::bytes).sum(),
                untold,
                overdueMicros);
    }
}
