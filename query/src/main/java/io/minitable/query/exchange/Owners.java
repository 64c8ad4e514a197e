package io.minitable.query.exchange;

import io.minitable.planner.Read;
import io.minitable.protocol.PartitionRequest;
import io.minitable.protocol.ReducedRows;
import io.minitable.protocol.Reduction;
import io.minitable.protocol.Subscription;
import io.minitable.query.fetch.Feed;
import io.minitable.query.fetch.Shards;
import io.minitable.rpc.Messages;
import io.minitable.sql.fragment.Expressions;
import io.minitable.sql.fragment.FragmentHashes;
import io.minitable.sql.fragment.Fragments;
import io.minitable.sql.tree.Scalar;
import io.minitable.types.SqlType;
import io.minitable.vector.page.Page;
import java.util.Collections;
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
 * @param read its gathering, if it has one, is of summaries alone
 * @param count of the partitions, which the shards take in turn
 */
record Owners(Shards shards, Read.Partial read, List<Scalar> by, int count) {
    /** What the reductions give on each partition. */
    List<ReducedRows> ask(List<Reduction> reductions) {
        PartitionRequest wanted = SummaryMessages.encode(read.gathering())
                .setKeys(Messages.of(read.ranges().getFirst()))
                .addAllBy(by.stream().map(Expressions::encode).toList())
                .setCount(count)
                .addAllReductions(reductions)
                .build();
        int shardCount = shards.partsOf(read).size();
        int first = Math.floorMod(
                FragmentHashes.shape(Fragments.encode(Layouts.withoutSides(read.fragment()))), shardCount);
        NavigableMap<Integer, Subscription> requests = new TreeMap<>();
        for (int owner = 0; owner < Math.min(count, shardCount); owner++) {
            PartitionRequest.Builder request = wanted.toBuilder();
            for (int index = owner; index < count; index += shardCount) {
                request.addIndexes(index);
            }
            requests.put(
                    (first + owner) % shardCount,
                    Subscription.newBuilder().setPartition(request).build());
        }
        try (Feed answers = Feed.of(shards.ask(read, requests, List.of()))) {
            return Stream.generate(answers::next)
                    .takeWhile(Objects::nonNull)
                    .flatMap(chunk -> ((Feed.Chunk.Encoded) chunk).batch().getReducedList().stream())
                    .toList();
        }
    }

    /** It has the types of an answer's columns, and the dictionaries to which their strings are added when they are decoded. */
    static Page emptyPage(List<SqlType> types) {
        return Page.of(types, 0, Collections.emptyIterator());
    }
}
