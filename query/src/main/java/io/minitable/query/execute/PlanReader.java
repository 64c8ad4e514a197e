package io.minitable.query.execute;

import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.core.KeyRange;
import io.minitable.core.Rate;
import io.minitable.core.Settings;
import io.minitable.planner.JoinedPlan;
import io.minitable.planner.Read;
import io.minitable.query.fetch.Cancellation;
import io.minitable.query.fetch.Feed;
import io.minitable.query.fetch.SourceReader;
import io.minitable.sql.fragment.Broadcast;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.tree.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/** Fetches the reads of a plan, after computing the sides that they join. A gateway has one. */
final class PlanReader {
    /** Every write that stays raises the latest commit timestamp, and deletes alone lower the count. */
    private static final Fragment VERSION = new Fragment(
            List.of(),
            List.of(),
            List.of(),
            true,
            List.of(
                    new PartialAggregate(PartialAggregate.Function.COUNT, List.of(), null),
                    new PartialAggregate(PartialAggregate.Function.MAX, List.of(Columns.COMMIT_TIMESTAMP), null),
                    // A forced tablet may have gone back to older versions.
                    new PartialAggregate(PartialAggregate.Function.SUM, List.of(Columns.COMMIT_TIMESTAMP), null)),
            List.of(),
            null);

    private final Engines engines;
    private final KeptSides kept;
    private final long maxSideBytes;

    PlanReader(Engines engines, Settings settings, MeterRegistry meters) {
        long memoryBytes =
                settings.bytes("gateway.join_memory", Runtime.getRuntime().maxMemory() / 4);
        this.engines = engines;
        this.kept = new KeptSides(memoryBytes, meters);
        this.maxSideBytes = memoryBytes / 2;
    }

    /** Gives the execution the feeds of the plan's last stage. */
    void feed(
            Execution execution,
            JoinedPlan plan,
            PreparedQuery query,
            SourceReader.Reading source,
            Function<Read, Feed> fetcher,
            Cancellation cancellation) {
        var versions = new Versions(source, fetcher);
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

    private record Versions(SourceReader.Reading source, Function<Read, Feed> fetcher) implements KeptSides.Versions {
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
            List<Object> shards = new ArrayList<>();
            try (Feed feed = fetcher.apply(new Read.Partial(
                    "version", table, Rate.WHOLE, List.of(KeyRange.ALL), VERSION, Read.Enough.ALL, null))) {
                for (Feed.Chunk chunk = feed.next(); chunk != null; chunk = feed.next()) {
                    chunk.rows().forEach(row -> shards.add(Arrays.asList(row)));
                }
            }
            return shards;
        }
    }
}
