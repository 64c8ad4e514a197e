package io.minitable.lab.panel;

import static java.util.stream.Collectors.joining;

import io.minitable.core.Micros;
import io.minitable.core.Rate;
import io.minitable.engine.Engine;
import io.minitable.engine.EngineSession;
import io.minitable.protocol.PartialQuery;
import io.minitable.protocol.RowBatch;
import io.minitable.query.fetch.Feed;
import io.minitable.query.gather.Rounds;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.bind.LoneTable;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.emit.DuckDbSql;
import io.minitable.sql.fragment.Fragments;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.plan.Origin;
import io.minitable.sql.plan.Plan;
import io.minitable.sql.plan.Read;
import io.minitable.sql.rewrite.PushFiltersDown;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/** A gateway's steps for a panel on a {@link LoneShard}, apart, so that the shard gets what it would in a cluster. */
final class LoneGateway implements AutoCloseable {
    private static final long MEMORY_BYTES = 256 << 20;

    private final Engine engine;

    LoneGateway(Path folder) {
        engine = Engine.open(folder, MEMORY_BYTES, 1);
    }

    Plan plan(String sql) {
        var names = new LoneTable(ChurningPages.SCHEMA, Micros.toInstant(ChurningPages.START));
        BoundQuery query = Binder.bindQuery(Parser.parseQuery(sql), names, Parameters.NONE);
        return Plan.of(PushFiltersDown.apply(query.relation()), query.variables(), _ -> new Origin.Sample(Rate.WHOLE));
    }

    /** Asks the shard, in as many rounds as the plan takes. */
    static RowBatch fetch(Plan plan, Function<PartialQuery, RowBatch> shard) {
        var rounds = new Rounds(
                Rounds.DEFAULT_FEW_ROWS,
                new MemoryAccount(Runtime.getRuntime().maxMemory()),
                round -> Feed.of(new Feed.Chunk.Encoded(shard.apply(Fragments.encode(round.fragment())))));
        try (Feed feed = rounds.fetch((Read.Partial) plan.reads().getFirst(), Long.MAX_VALUE)) {
            return ((Feed.Chunk.Encoded) Objects.requireNonNull(feed.next())).batch();
        }
    }

    /** The answer's rows, with tabs between their values. */
    List<String> finish(Plan plan, RowBatch fetched) {
        try (EngineSession session = engine.session()) {
            session.load(plan.reads().getFirst().name(), fetched);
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
