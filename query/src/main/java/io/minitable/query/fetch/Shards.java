package io.minitable.query.fetch;

import io.minitable.core.KeyRange;
import io.minitable.planner.Read;
import io.minitable.protocol.Subscription;
import io.minitable.sql.fragment.Broadcast;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.locks.Lock;

/** The shards of the samples, as one attempt at a query reads them. */
public interface Shards {
    long watermark();

    /** The keys of a read that each of its shards has. A shard is known by its place in this list. */
    List<KeyRange> partsOf(Read.Partial read);

    /**
     * Runs a read on some of its shards, and blocks until each has answered in full. The answers are in the order of the shards.
     *
     * @param earlierSides the sides of the joins that the subscriptions' baselines name
     */
    List<Feed> ask(Read.Partial read, NavigableMap<Integer, Subscription> shards, List<Broadcast> earlierSides);

    /** Throws if the query is no longer wanted. */
    default void check() {}

    /** Takes a lock that another query may hold while it fetches the same. */
    default void queueFor(Lock lock) {
        lock.lock();
    }

    /** The plain rows of all the shards. */
    default Feed rowsOf(Read.Partial read) {
        return askAll(read, Subscription.getDefaultInstance());
    }

    /** The answers of all the shards, one after another. */
    default Feed askAll(Read.Partial read, Subscription subscription) {
        NavigableMap<Integer, Subscription> all = new TreeMap<>();
        partsOf(read).forEach(_ -> all.put(all.size(), subscription));
        return Feed.of(ask(read, all, List.of()));
    }
}
