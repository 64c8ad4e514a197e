package io.minitable.query.exchange;

import com.google.common.collect.Maps;
import io.minitable.core.KeyRange;
import io.minitable.planner.Read;
import io.minitable.protocol.Subscription;
import io.minitable.query.fetch.Feed;
import io.minitable.query.fetch.Shards;
import io.minitable.sql.fragment.Broadcast;
import io.minitable.sql.fragment.Fragment;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.locks.Lock;

/**
 * Shards that give up early, with 53M03, if all the groups of a fragment are asked for and have more than so many values on one of them.
 * Rounds that ask for only some groups, and differences, have no such limit.
 */
record GuardedShards(Shards shards, Fragment whole, long maxValues) implements Shards {
    @Override
    public List<Feed> ask(Read.Partial read, NavigableMap<Integer, Subscription> asked, List<Broadcast> earlierSides) {
        Fragment fragment = read.fragment();
        boolean wantsAll = fragment.having().isEmpty()
                && Objects.equals(fragment.top(), whole.top())
                && fragment.filter().equals(whole.filter())
                && fragment.steps().equals(whole.steps());
        return shards.ask(
                read, wantsAll ? new TreeMap<>(Maps.transformValues(asked, this::guarded)) : asked, earlierSides);
    }

    private Subscription guarded(Subscription subscription) {
        return subscription.hasBaseline()
                ? subscription
                : subscription.toBuilder().setMaxValues(maxValues).build();
    }

    @Override
    public long watermark() {
        return shards.watermark();
    }

    @Override
    public List<KeyRange> partsOf(Read.Partial read) {
        return shards.partsOf(read);
    }

    @Override
    public void check() {
        shards.check();
    }

    @Override
    public void queueFor(Lock lock) {
        shards.queueFor(lock);
    }
}
