package io.minitable.query.fetch;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.planner.Read;
import io.minitable.protocol.PartialQuery;
import io.minitable.protocol.Subscription;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.sql.fragment.Broadcast;
import io.minitable.sql.fragment.FragmentHashes;
import io.minitable.sql.fragment.Fragments;
import io.minitable.sql.fragment.Step;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a partial query on one replica of each shard of a sample. A server that was killed during a scan cannot be told from one
 * that the scan has ended, so the next replica is asked either way, but to run it in its capped worker process.
 */
public final class SampleFetcher {
    private final ShardRead.Tools tools;

    public SampleFetcher(Rpc rpc, Spools spools, MeterRegistry meters) {
        this.tools = new ShardRead.Tools(
                new Liveness(rpc, QueryMethods.SAMPLE_PAGING),
                new BroadcastSender(rpc, meters),
                spools,
                new HedgeBudget(),
                new Slowness(System::nanoTime),
                Counter.builder("minitable.gateway.sample.hedges")
                        .description("Partial queries sent to a second replica because the first was late or silent")
                        .register(meters),
                Counter.builder("minitable.gateway.sample.failovers")
                        .description("Partial queries that a replica refused or failed")
                        .register(meters));
    }

    /** No replica of a shard could answer. A later attempt, with a new watermark and catalog, may do better. */
    public static final class Unanswered extends MinitableException {
        Unanswered(SqlState state, String message, @Nullable String hint) {
            super(state, message, hint);
        }
    }

    /** Blocks until every shard has answered in full. */
    public Feed fetch(Read.Partial read, SampleView view, Cancellation cancellation) {
        return shards(view, cancellation).rowsOf(read);
    }

    public Shards shards(SampleView view, Cancellation cancellation) {
        return new ClusterShards(this, view, cancellation);
    }

    /** See {@link Shards#ask}. */
    List<Feed> ask(
            Read.Partial read,
            Map<Integer, Subscription> subscriptions,
            List<Broadcast> earlierSides,
            SampleView view,
            Cancellation cancellation) {
        List<SampleView.Part> parts = view.partsOf(read);
        PartialQuery query = Fragments.encode(read.fragment());
        List<Broadcast> sides = Stream.concat(
                        read.fragment().joins().stream().map(Step.Join::side), earlierSides.stream())
                .distinct()
                .toList();
        int rotation =
                new SplittableRandom(Objects.hash(String.valueOf(read.rate()), FragmentHashes.family(query))).nextInt();
        var request = new ShardRead.Request(read, query, sides, view, new Stragglers(subscriptions.size()));
        List<ShardRead> reads = subscriptions.entrySet().stream()
                .map(shard -> new ShardRead(
                        tools, request, shard.getValue(), parts.get(shard.getKey()), rotation + shard.getKey()))
                .toList();
        tools.budget().earn(reads.size());
        try {
            reads.forEach(ShardRead::start);
            watch(reads, request.stragglers(), cancellation);
        } catch (RuntimeException failure) {
            reads.forEach(ShardRead::stop);
            throw failure;
        }
        if (reads.size() == 1) {
            return List.of(reads.getFirst().finish(cancellation));
        }
        List<Feed> answers = finishAll(reads, cancellation);
        // A replica that had to scan where others did not is not slow.
        if (reads.stream().map(ShardRead::hasBuilt).distinct().count() == 1) {
            reads.forEach(ShardRead::noteSlowness);
        }
        return answers;
    }

    /** The query's own thread looks after all the shards, hedges included, until each has answered or one needs more than that. */
    private static void watch(List<ShardRead> reads, Stragglers stragglers, Cancellation cancellation) {
        for (boolean isOver = false; !isOver; ) {
            isOver = stragglers.awaitAll(cancellation);
            for (ShardRead read : reads) {
                isOver |= !read.watch();
            }
        }
    }

    /** Mostly a shard has answered in one page by now, and needs no thread. */
    private static List<Feed> finishAll(List<ShardRead> reads, Cancellation cancellation) {
        Iterator<ShardRead> starting = reads.iterator();
        Executor threads = finish -> {
            if (starting.next().hasAnswer()) {
                finish.run();
            } else {
                Thread.startVirtualThread(finish);
            }
        };
        var shards = new FanOut(
                reads.stream()
                        .<Function<Cancellation, Feed>>map(shard -> shard::finish)
                        .toList(),
                reads.size(),
                reads.size(),
                cancellation,
                threads);
        try {
            return shards.takeStarted();
        } catch (RuntimeException failure) {
            shards.close();
            throw failure;
        }
    }
}
