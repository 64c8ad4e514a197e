package io.minitable.query.exchange;

import io.minitable.planner.Read;
import io.minitable.protocol.PartitionRequest;
import io.minitable.protocol.Subscription;
import io.minitable.query.fetch.Feed;
import io.minitable.query.fetch.Shards;
import io.minitable.rpc.Messages;
import io.minitable.sql.fragment.Expressions;
import io.minitable.sql.fragment.FragmentHashes;
import io.minitable.sql.fragment.Fragments;
import io.minitable.sql.tree.Scalar;
import io.minitable.vector.page.Page;
import io.minitable.vector.page.PageCodec;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The owners of the partitions of a read, as a gateway asks them.
 *
 * <p>Each partition belongs to the replicas of one shard, and is asked for as that shard's rows are. So an owner has a stand-in, is hedged
 * like any replica, and is out of reach only when the read could not be answered anyway.
 *
 * @param count at most the number of shards
 */
record Owners(Shards shards, Read.Partial read, Scalar by, int count) {
    /**
     * Each owner's pages.
     *
     * @param like has the columns' types, and the dictionaries to which their strings are added
     */
    List<List<Page>> ask(PartitionRequest.Builder wanted, Page like) {
        wanted.setKeys(Messages.of(read.ranges().getFirst()))
                .setBy(Expressions.encode(by))
                .setCount(count)
                .setWrongUntil(shards.wrongUntil(read));
        int shardCount = shards.partsOf(read).size();
        int first = Math.floorMod(
                FragmentHashes.shape(Fragments.encode(Layouts.withoutSides(read.fragment()))), shardCount);
        NavigableMap<Integer, Subscription> requests = new TreeMap<>();
        for (int index = 0; index < count; index++) {
            requests.put(
                    (first + index) % shardCount,
                    Subscription.newBuilder()
                            .setPartition(wanted.setIndex(index))
                            .build());
        }
        List<Feed> answers = shards.ask(read, requests, List.of());
        try {
            return answers.stream().map(answer -> pagesOf(answer, like)).toList();
        } finally {
            answers.forEach(Feed::close);
        }
    }

    private static List<Page> pagesOf(Feed answer, Page like) {
        return Stream.generate(answer::next)
                .takeWhile(Objects::nonNull)
                .flatMap(chunk -> ((Feed.Chunk.Encoded) chunk).batch().getPagesList().stream())
                .map(page -> PageCodec.decode(page, like.columns()::get))
                .toList();
    }
}
