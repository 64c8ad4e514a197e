package io.minitable.query.execute;

import com.google.common.base.Ticker;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.core.Settings;
import io.minitable.planner.JoinedPlan;
import io.minitable.planner.Read;
import io.minitable.query.fetch.Cancellation;
import io.minitable.query.fetch.Feed;
import io.minitable.query.fetch.SampleVersions;
import io.minitable.query.fetch.Shards;
import io.minitable.query.fetch.SourceReader;
import io.minitable.sql.fragment.Broadcast;
import io.minitable.sql.tree.Table;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Fetches the reads of a plan, after computing the sides that they join. A gateway has one. */
final class PlanReader {
    private final Engines engines;
    private final KeptSides kept;
    private final long maxSideBytes;

    PlanReader(Engines engines, Settings settings, MeterRegistry meters) {
        long memoryBytes =
                settings.bytes("gateway.join_memory", Runtime.getRuntime().maxMemory() / 4);
        this.engines = engines;
        this.kept = new KeptSides(memoryBytes, engines.spools().memory().caches(), meters, Ticker.systemTicker());
        this.maxSideBytes = memoryBytes / 2;
    }

    /** Gives the execution the feeds of the plan's last stage. */
    void feed(
            Execution execution,
            JoinedPlan plan,
            PreparedQuery query,
            SourceReader.Reading source,
            Supplier<Shards> shards,
            Function<Read, Feed> fetcher,
            Cancellation cancellation) {
        var versions = new Versions(source, shards);
        Consumer<Function<Sides, Map<String, Broadcast>>> feeder = dimensions -> {
            try (var reads = new ReadAhead(fetcher, cancellation);
                    var room = new SideRoom(maxSideBytes, engines.spools().memory())) {
                reads.expectUnjoined(plan);
                Function<Map<String, Broadcast>, Sides> sides = known -> new Sides(
                        query, room, known, reads::fetch, reads::expect, work -> engines.start(cancellation, work));
                sides.apply(dimensions.apply(sides.apply(Map.of()))).feed(execution, plan);
            }
        };
        Optional<KeptSides.Guess> guess = kept.guess(plan, versions, cancellation);
        if (guess.isPresent()) {
            if (guess.get().provesRightAfter(rows -> feeder.accept(_ -> rows))) {
                return;
            }
            execution.closeFeeds();
        }
        feeder.accept(sides -> kept.rows(plan, versions, sides::compute, cancellation));
    }

    private record Versions(SourceReader.Reading source, Supplier<Shards> shards) implements KeptSides.Versions {
        @Override
        public boolean isSourceCurrent() {
            return source.isCurrent();
        }

        @Override
        public Object ofSource(Table.Stored table) {
            return source.version(table);
        }

        @Override
        public Object ofSample(Table.Stored table) {
            return SampleVersions.of(table, shards.get());
        }
    }
}
