package io.minitable.lab.panel;

import static java.util.stream.Collectors.joining;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.KeyRange;
import io.minitable.core.Micros;
import io.minitable.core.Rate;
import io.minitable.core.Settings;
import io.minitable.duckdb.Engine;
import io.minitable.duckdb.EngineSession;
import io.minitable.duckdb.emit.DuckDbSql;
import io.minitable.planner.Origin;
import io.minitable.planner.Plan;
import io.minitable.planner.Read;
import io.minitable.protocol.PartialQuery;
import io.minitable.protocol.RowBatch;
import io.minitable.protocol.Subscription;
import io.minitable.query.fetch.Feed;
import io.minitable.query.fetch.Shards;
import io.minitable.query.gather.Rounds;
import io.minitable.query.gather.StandingResults;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.bind.LoneTable;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.fragment.Broadcast;
import io.minitable.sql.fragment.Fragments;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.rewrite.PushFiltersDown;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;

/** A gateway's steps for a panel on a {@link LoneShard}, apart, so that the shard gets what it would in a cluster. */
final class LoneGateway implements AutoCloseable {
    private static final long MEMORY_BYTES = 256 << 20;

    private final Engine engine;
    private final StandingResults kept = newResults();

    LoneGateway(Path folder) {
        engine = Engine.open(folder, MEMORY_BYTES, 1);
    }

    Plan plan(String sql) {
        var names = new LoneTable(ChurningPages.SCHEMA, Micros.toInstant(ChurningPages.START));
        BoundQuery query = Binder.bindQuery(Parser.parseQuery(sql), names, Parameters.NONE);
        return Plan.of(PushFiltersDown.apply(query.relation()), query.variables(), _ -> new Origin.Sample(Rate.WHOLE));
    }

    StandingResults kept() {
        return kept;
    }

    /** Standing results that a panel has not met yet. */
    static StandingResults newResults() {
        long heapBytes = Runtime.getRuntime().maxMemory();
        return new StandingResults(new MemoryAccount(heapBytes), Settings.defaults(), new SimpleMeterRegistry());
    }

    /** Gives the pages of the shard's answer. */
    interface Shard {
        List<RowBatch> pages(PartialQuery query, Subscription subscription);
    }

    private record OneShard(Shard shard, long watermark) implements Shards {
        @Override
        public List<KeyRange> partsOf(Read.Partial read) {
            return List.of(KeyRange.ALL);
        }

        @Override
        public List<Feed> ask(
                Read.Partial read, NavigableMap<Integer, Subscription> shards, List<Broadcast> earlierSides) {
            return List.of(
                    Feed.of(shard
                            .pages(
                                    Fragments.encode(read.fragment()),
                                    shards.firstEntry().getValue())
                            .stream()
                            .map(page -> Feed.of(new Feed.Chunk.Encoded(page)))
                            .toList()));
        }
    }

    /** Asks the shard, in as many rounds as the plan takes. */
    static Feed fetch(Plan plan, StandingResults results, Shard shard, long watermark) {
        return new Rounds(Rounds.DEFAULT_FEW_ROWS, results, new OneShard(shard, watermark))
                .fetch((Read.Partial) plan.reads().getFirst(), Long.MAX_VALUE);
    }

    /** The answer's rows, with tabs between their values. */
    List<String> finish(Plan plan, Feed fetched) {
        try (fetched;
                EngineSession session = engine.session()) {
            for (Feed.Chunk chunk = fetched.next(); chunk != null; chunk = fetched.next()) {
                session.load(
                        plan.reads().getFirst().name(),
                        chunk instanceof Feed.Chunk.Columnar columns
                                ? columns.batch()
                                : ((Feed.Chunk.Encoded) chunk).batch());
            }
            return session.queryAll(DuckDbSql.query(plan.finalQuery())).stream()
                    .map(row -> Arrays.stream(row).map(String::valueOf).collect(joining("\t")))
                    .toList();
        }
    }

    @Override
    public void close() {
        engine.close();
    }
}
