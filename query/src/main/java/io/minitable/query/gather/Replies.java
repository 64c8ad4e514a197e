package io.minitable.query.gather;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import io.minitable.core.KeyRange;
import io.minitable.planner.Read;
import io.minitable.protocol.GroupChanges;
import io.minitable.protocol.Subscription;
import io.minitable.query.fetch.Feed;
import io.minitable.query.fetch.Shards;
import io.minitable.sql.fragment.Broadcast;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The shards' answers to one read, of which only the first chunk has been looked at. */
final class Replies implements AutoCloseable {
    private final Read.Partial read;
    private final Shards shards;
    private final NavigableMap<Integer, Reply> replies = new TreeMap<>();

    /** It is whole if it has everything, and not only changes. */
    record Reply(boolean isRows, boolean isWhole, long digest, long baselineDigest, Feed chunks) {}

    Replies(Read.Partial read, Shards shards) {
        this.read = read;
        this.shards = shards;
    }

    /** Asks some shards, perhaps again. */
    void ask(IntStream numbers, IntFunction<Subscription> subscriptions, List<Broadcast> earlierSides) {
        NavigableMap<Integer, Subscription> asked = new TreeMap<>();
        numbers.forEach(shard -> asked.put(shard, subscriptions.apply(shard)));
        if (asked.isEmpty()) {
            return;
        }
        asked.keySet().stream()
                .map(replies::remove)
                .filter(Objects::nonNull)
                .forEach(earlier -> earlier.chunks.close());
        List<Feed> feeds = shards.ask(read, asked, earlierSides);
        try {
            Iterator<Integer> senders = asked.keySet().iterator();
            for (Feed feed : feeds) {
                var first = (Feed.Chunk.Encoded) requireNonNull(feed.next());
                boolean isRows = !first.batch().hasChanges();
                GroupChanges header = first.batch().getChanges();
                replies.put(
                        senders.next(),
                        new Reply(
                                isRows,
                                isRows || header.getIsWhole(),
                                header.getDigest(),
                                header.getBaselineDigest(),
                                feed.givingBack(first)));
            }
        } catch (RuntimeException failure) {
            feeds.forEach(Feed::close);
            throw failure;
        }
    }

    Reply of(int shard) {
        return requireNonNull(replies.get(shard));
    }

    ImmutableMap<KeyRange, Long> digestsOf(List<KeyRange> parts) {
        return IntStream.range(0, parts.size())
                .boxed()
                .collect(ImmutableMap.toImmutableMap(
                        parts::get, shard -> of(shard).digest()));
    }

    boolean has(Predicate<Reply> test) {
        return replies.values().stream().anyMatch(test);
    }

    IntStream shardsWhose(Predicate<Reply> test) {
        return IntStream.range(0, replies.size()).filter(shard -> test.test(of(shard)));
    }

    /** All the chunks, shard after shard. They are then the caller's to close. */
    Feed handOver() {
        Feed all = Feed.of(replies.values().stream().map(Reply::chunks).toList());
        replies.clear();
        return all;
    }

    @Override
    public void close() {
        handOver().close();
    }
}
