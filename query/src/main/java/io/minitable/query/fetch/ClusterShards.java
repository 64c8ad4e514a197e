package io.minitable.query.fetch;

import com.google.common.util.concurrent.Uninterruptibles;
import io.minitable.core.KeyRange;
import io.minitable.planner.Read;
import io.minitable.protocol.Subscription;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.sql.fragment.Broadcast;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.locks.Lock;

/** Shards on sample servers. */
record ClusterShards(SampleFetcher fetcher, SampleView view, Cancellation cancellation) implements Shards {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

    /** A light query gives up its turn rather than wait longer for another. */
    private static final Duration LONGEST_REFRESH = Duration.ofMillis(500);

    @Override
    public long watermark() {
        return view.watermark();
    }

    @Override
    public List<KeyRange> partsOf(Read.Partial read) {
        return view.partsOf(read).stream().map(SampleView.Part::keys).toList();
    }

    @Override
    public List<Feed> ask(Read.Partial read, NavigableMap<Integer, Subscription> shards, List<Broadcast> earlierSides) {
        return view.work().await(() -> fetcher.ask(read, shards, earlierSides, view, cancellation));
    }

    @Override
    public void check() {
        cancellation.check();
    }

    @Override
    public void queueFor(Lock lock) {
        long sinceNanos = System.nanoTime();
        while (!Uninterruptibles.tryLockUninterruptibly(lock, CHECK_INTERVAL)) {
            cancellation.check();
            view.requireWanted();
            if (!view.work().terms().mayBuild()
                    && !view.work().isWithinGrace()
                    && view.work().elapsedNanos() > LONGEST_REFRESH.toNanos()) {
                throw QueryMethods.DECLINED.error("another query is building the same groups");
            }
        }
        if (view.work().startsOverAfter(Duration.ofNanos(System.nanoTime() - sinceNanos))) {
            lock.unlock();
            throw new ShardWork.Aged();
        }
    }
}
