package io.minitable.query.execute;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.KeyRange;
import io.minitable.planner.Read;
import io.minitable.protocol.Subscription;
import io.minitable.query.fetch.Feed;
import io.minitable.query.fetch.Shards;
import io.minitable.query.gather.Rounds;
import io.minitable.query.gather.StandingResults;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.sql.fragment.Broadcast;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.Function;

/** Shards that keep nothing and answer in plain rows, as they do when DuckDB has the query. */
record RowShards(int count, Function<Read.Partial, List<Feed>> answers) implements Shards {
    @Override
    public long watermark() {
        return 1;
    }

    @Override
    public List<KeyRange> partsOf(Read.Partial read) {
        return Collections.nCopies(count, KeyRange.ALL);
    }

    @Override
    public List<Feed> ask(Read.Partial read, NavigableMap<Integer, Subscription> shards, List<Broadcast> earlierSides) {
        return shards.keySet().stream().map(answers.apply(read)::get).toList();
    }

    /** Takes as many rounds as the largest sample would. */
    Feed fetch(Read.Partial read, MemoryAccount memory) {
        return new Rounds(0, new StandingResults(0, memory, new SimpleMeterRegistry()), this)
                .fetch(read, Long.MAX_VALUE);
    }
}
