package io.minitable.sql.fetch;

import io.minitable.protocol.PartialQuery;
import io.minitable.sql.plan.Narrowing;
import io.minitable.sql.plan.Read;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Function;
import java.util.stream.Stream;

/** Runs the rounds of a {@link Narrowing}, and then the query that it leaves. */
public final class Rounds {
    /** The default of {@code gateway.two_round_rows}. */
    public static final int DEFAULT_FEW_ROWS = 20_000;

    private Rounds() {}

    public static Feed fetch(Read.Partial read, long fewRows, Function<Read.Partial, Feed> shards) {
        Narrowing narrowing = read.narrowing();
        if (narrowing == null) {
            return shards.apply(read);
        }
        Map<PartialQuery, Queue<Feed.Chunk>> answered = new HashMap<>();
        PartialQuery narrowed = narrowing.narrow(read.query(), fewRows, query -> {
            Queue<Feed.Chunk> chunks = new ArrayDeque<>();
            try (Feed feed = shards.apply(read.with(query))) {
                Stream.generate(feed::next).takeWhile(Objects::nonNull).forEach(chunks::add);
            }
            answered.put(query, chunks);
            return new Narrowing.Round(
                    ((Feed.Chunk.Encoded) chunks.element()).batch().getTypesList(),
                    chunks.stream().flatMap(chunk -> chunk.rows().stream()).toList());
        });
        Queue<Feed.Chunk> known = answered.get(narrowed);
        return known == null ? shards.apply(read.with(narrowed)) : known::poll;
    }
}
