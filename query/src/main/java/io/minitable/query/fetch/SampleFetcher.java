package io.minitable.query.fetch;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.planner.Read;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.PartialQuery;
import io.minitable.protocol.QueryPage;
import io.minitable.protocol.SampleQueryRequest;
import io.minitable.protocol.Subscription;
import io.minitable.rpc.Messages;
import io.minitable.rpc.NoAnswerException;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.sql.fragment.Broadcast;
import io.minitable.sql.fragment.FragmentHashes;
import io.minitable.sql.fragment.Fragments;
import io.minitable.sql.fragment.Step;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a partial query on one replica of each shard of a sample. A server that was killed during a scan cannot be told from one
 * that the scan has ended, so the next replica is asked either way, but to run it in its capped worker process.
 */
public final class SampleFetcher {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

    /** Once a replica has ignored a probe for this long, another may answer from what it keeps. */
    private static final Duration SILENT = Duration.ofMillis(100);

    /** After this long it is not just collecting garbage. The other is asked to scan too, and first, until this one answers. */
    private static final Duration GONE = Duration.ofMillis(400);

    /** So is it beside one that answers probes but no queries. Never beside a busy one: that would double a burst. */
    private static final Duration STALLED = Duration.ofSeconds(3);

    /** Once the query's patience is used up, this much silence ends it. */
    private static final Duration SILENT_AT_THE_END = Duration.ofMillis(500);

    /** How long a replica may wait to reach the watermark, if another could be asked and if not. */
    private static final long BRIEF_WAIT_MILLIS = 30;

    private static final long LAST_WAIT_MILLIS = 300;

    private final Liveness servers;
    private final BroadcastSender broadcasts;
    private final Spools spools;
    private final Counter hedges;
    private final Counter failovers;

    public SampleFetcher(Rpc rpc, Spools spools, MeterRegistry meters) {
        this.servers = new Liveness(rpc, QueryMethods.SAMPLE_PAGING);
        this.broadcasts = new BroadcastSender(rpc, meters);
        this.spools = spools;
        this.hedges = Counter.builder("minitable.gateway.sample.hedges")
                .description("Partial queries sent to a second replica because the first was silent or stalled")
                .register(meters);
        this.failovers = Counter.builder("minitable.gateway.sample.failovers")
                .description("Partial queries that a replica refused or failed")
                .register(meters);
    }

    /** No replica of a shard could answer. A later attempt, with a new watermark and catalog, may do better. */
    public static final class Unanswered extends MinitableException {
        Unanswered(SqlState state, String message, @Nullable String hint) {
            super(state, message, hint);
        }
    }

    private static boolean isRetriable(MinitableException failure) {
        return failure.is(QueryMethods.DECLINED)
                || failure.is(SqlState.UNAVAILABLE)
                || failure.is(SqlState.TOO_STALE)
                || failure.is(SqlState.OVERLOADED);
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
        List<ShardRead> reads = subscriptions.keySet().stream()
                .map(i -> new ShardRead(
                        read, query, sides, requireNonNull(subscriptions.get(i)), view, parts.get(i), rotation + i))
                .toList();
        if (reads.size() == 1) {
            return List.of(reads.getFirst().run(cancellation));
        }
        var shards = new FanOut(
                reads.stream()
                        .<Function<Cancellation, Feed>>map(shard -> shard::run)
                        .toList(),
                reads.size(),
                reads.size(),
                cancellation,
                areAnsweredAtOnce(reads, cancellation) ? Runnable::run : Thread::startVirtualThread);
        try {
            return shards.takeStarted();
        } catch (RuntimeException failure) {
            shards.close();
            throw failure;
        }
    }

    /**
     * Asks a replica of each shard, and waits a moment. Mostly each then has answered in one page, and needs no thread to
     * watch over it.
     */
    private static boolean areAnsweredAtOnce(List<ShardRead> reads, Cancellation cancellation) {
        var isWhole = new CompletableFuture<Boolean>();
        var unanswered = new AtomicInteger(reads.size());
        try {
            for (ShardRead read : reads) {
                if (read.untried.isEmpty()) {
                    return false;
                }
                var _ = read.askNext().page().whenComplete((page, failure) -> {
                    if (failure != null || page.getMore() || !read.isAnsweredBy(page)) {
                        isWhole.complete(false);
                    } else if (unanswered.decrementAndGet() == 0) {
                        isWhole.complete(true);
                    }
                });
            }
            return cancellation.await(isWhole.completeOnTimeout(false, CHECK_INTERVAL.toNanos(), TimeUnit.NANOSECONDS));
        } catch (RuntimeException failure) {
            reads.forEach(read -> read.running.forEach(RemoteQuery::close));
            throw failure;
        }
    }

    /** Asks one shard's replicas in turn, without giving up those that are merely slow. */
    private final class ShardRead {
        private final Read.Partial read;
        private final PartialQuery query;
        private final List<Broadcast> sides;
        private final Subscription subscription;
        private final SampleView view;
        private final SampleView.Part part;

        private final Deque<NodeRef> untried;
        private final List<RemoteQuery> running = new ArrayList<>();
        private final List<MinitableException> failures = new ArrayList<>();

        /** The question to the next replica whether it keeps the result. That one stays untried, and a failure means only no. */
        private @Nullable RemoteQuery lookUp;

        /** The first choice, which should keep the shape, until it has been asked a second time. */
        private @Nullable NodeRef keeper;

        private @Nullable MinitableException declined;

        ShardRead(
                Read.Partial read,
                PartialQuery query,
                List<Broadcast> sides,
                Subscription subscription,
                SampleView view,
                SampleView.Part part,
                int rotation) {
            this.read = read;
            this.query = query;
            this.sides = sides;
            this.subscription = subscription;
            this.view = view;
            this.part = part;

            this.untried = new ArrayDeque<>(inOrderOfPreference(rotation));
            this.keeper = untried.peek();
        }

        /**
         * Queries of one shape go to the same replica, from any gateway, since that one has cached their work. A shape's
         * shards take their servers in turn, so that a popular one does not land on one server. A replica in the gateway's
         * own zone comes first all the same.
         */
        private List<NodeRef> inOrderOfPreference(int rotation) {
            List<NodeRef> replicas = new ArrayList<>(part.shard().getReplicasList());
            replicas.sort(Comparator.comparingLong(NodeRef::getId));
            Collections.rotate(replicas, rotation);
            replicas.sort(Comparator.comparing(replica -> !view.reading().isNear(replica.getId())));
            Map<Boolean, List<NodeRef>> doubtful = replicas.stream()
                    .collect(Collectors.partitioningBy(replica -> isGone(replica)
                            || view.reading()
                                    .isLagging(read.table().id(), part.shard().getId(), replica.getId())));
            return Stream.of(false, true)
                    .flatMap(isDoubtful -> doubtful.getOrDefault(isDoubtful, List.of()).stream())
                    .toList();
        }

        private boolean isGone(NodeRef replica) {
            return servers.of(replica.getAddress()).isSilentFor(GONE);
        }

        Feed run(Cancellation cancellation) {
            try {
                if (!running.isEmpty() && !running.getFirst().page().isDone()) {
                    watchSilence();
                }
                while (!running.isEmpty() || !untried.isEmpty()) {
                    if (running.isEmpty()) {
                        askNext();
                    } else if (!running.getFirst().page().isDone()
                            && !cancellation.awaitAny(
                                    running.stream().map(RemoteQuery::page).toList(), CHECK_INTERVAL)) {
                        watchSilence();
                    } else {
                        Feed answer = takeAnswer(cancellation);
                        if (answer != null) {
                            return answer;
                        }
                    }
                }
                throw unanswered();
            } finally {
                running.forEach(RemoteQuery::close);
            }
        }

        private RemoteQuery askNext() {
            return ask(untried.remove(), view.work().terms().mayBuild());
        }

        private RemoteQuery ask(NodeRef replica, boolean mayBuild) {
            Liveness.Server server = servers.of(replica.getAddress());
            var request = SampleQueryRequest.newBuilder()
                    .setTableId(read.table().id())
                    .setRate(String.valueOf(read.rate()))
                    .setBy(Messages.of(read.table().by()))
                    .setKeys(Messages.of(part.keys()))
                    .setWatermark(view.watermark())
                    .setColumnCount(read.table().schema().columns().size())
                    .setQuery(query)
                    .setSubscription(subscription)
                    .setUser(view.requester().user())
                    .setSession(view.requester().session())
                    .setIsSuspect(mayBuild && view.work().isSuspect().get())
                    .setNoBuild(!mayBuild)
                    .setBeginWithinMillis(view.work().terms().beginWithin().toMillis())
                    .setWaitMillis(untried.isEmpty() ? LAST_WAIT_MILLIS : BRIEF_WAIT_MILLIS);
            running.add(new RemoteQuery(
                    server,
                    id -> broadcasts.ask(
                            server.address(),
                            sides,
                            () -> send(request.setQueryId(id).build(), server))));
            return running.getLast();
        }

        private CompletableFuture<QueryPage> send(SampleQueryRequest request, Liveness.Server server) {
            return ShardAnswerEvent.record(
                    request,
                    view,
                    part.shard().getId(),
                    server.address(),
                    server.ask(QueryMethods.SAMPLE_QUERY, request));
        }

        private void note(MinitableException failure) {
            failures.add(failure);
            if (failure instanceof NoAnswerException lost
                    && lost.mayHaveArrived()
                    && view.work().terms().mayBuild()) {
                view.work().isSuspect().set(true);
            }
        }

        private boolean isAnsweredBy(QueryPage first) {
            return Messages.range(first.getKeys()).equals(part.keys()) && first.getReadAt() == view.watermark();
        }

        private void watchSilence() {
            Duration silence =
                    Collections.min(running.stream().map(RemoteQuery::silence).toList());
            // The time for which live replicas have worked, in this round or earlier ones, is no wait for a server.
            boolean isImpatient = System.nanoTime() - view.giveUpNanos()
                    > view.work().elapsedNanos() - running.getFirst().silence().toNanos();
            // Asking a replica that is just as silent would only double what waits for an overloaded team.
            boolean hasOther = !untried.stream().allMatch(this::isGone);
            if (hasOther
                    && (silence.compareTo(GONE) >= 0
                            || running.getLast().stall().compareTo(STALLED) >= 0)) {
                hedges.increment();
                askNext();
            } else if (hasOther && lookUp == null && silence.compareTo(SILENT) >= 0) {
                hedges.increment();
                lookUp = ask(untried.element(), false);
            } else if (silence.compareTo(isImpatient ? SILENT_AT_THE_END : RemoteQuery.SILENCE_LIMIT) > 0) {
                running.forEach(silent -> note(silent.silenceError()));
                throw unanswered();
            } else if (silence.compareTo(SILENT) < 0) {
                view.requireWanted();
            }
        }

        private @Nullable Feed takeAnswer(Cancellation cancellation) {
            RemoteQuery answered = running.stream()
                    .filter(each -> each.page().isDone())
                    .findFirst()
                    .orElseThrow();
            running.remove(answered);
            try (answered) {
                QueryPage first = answered.await(cancellation);
                if (!isAnsweredBy(first)) {
                    throw SqlState.UNAVAILABLE.error("a replica answered for other keys or another time");
                }
                long sinceNanos = System.nanoTime();
                Supplier<Spools.Spool> pages = () -> answered.collect(spools, Long.MAX_VALUE, cancellation);
                Spools.Spool rows = first.getMore() ? view.work().readOn(pages) : pages.get();
                view.work().add(part.shard().getId(), first.getWorkNanos(), first.getBuilt());
                if (first.getMore()) {
                    view.work().add(part.shard().getId(), System.nanoTime() - sinceNanos, false);
                }
                return answered.traced(
                        view.trace(), read, () -> "shard " + part.shard().getId(), rows);
            } catch (MinitableException failure) {
                cancellation.check();
                if (!isRetriable(failure)) {
                    throw failure;
                } else if (answered.equals(lookUp)) {
                    return null;
                } else if (failure.is(QueryMethods.DECLINED)) {
                    if (keeper == null || failures.isEmpty() || failures.getFirst() instanceof NoAnswerException) {
                        throw failure;
                    }
                    // The first replica is up, and was probably just short of the watermark. Waiting for it beats a
                    // build.
                    untried.add(keeper);
                    keeper = null;
                    declined = failure;
                    return null;
                }
                failovers.increment();
                if (failure.is(SqlState.OVERLOADED)
                        && running.isEmpty()
                        && untried.isEmpty()
                        && view.work().hasOpenResults()) {
                    startOverAfterOpenResults(cancellation);
                } else {
                    note(failure);
                }
                return null;
            }
        }

        /** The query's own results may have filled the servers, and would again in another attempt. */
        private void startOverAfterOpenResults(Cancellation cancellation) {
            while (view.work().hasOpenResults()) {
                cancellation.pause(CHECK_INTERVAL);
            }
            untried.addAll(part.shard().getReplicasList());
        }

        /** The replicas' common complaint if they have one, such as that the watermark is too old. */
        private MinitableException unanswered() {
            if (declined != null) {
                return declined;
            }
            if (!failures.isEmpty()
                    && !failures.getFirst().is(SqlState.UNAVAILABLE)
                    && failures.stream()
                            .allMatch(failure -> failure.is(failures.getFirst().state()))) {
                return new Unanswered(
                        failures.getFirst().state(),
                        failures.getFirst().getMessage(),
                        failures.getFirst().hint());
            }
            return new Unanswered(
                    SqlState.UNAVAILABLE,
                    "the sample of \"%s\" cannot be reached for the keys %s: %s"
                            .formatted(
                                    read.table().name(),
                                    part.keys(),
                                    failures.stream()
                                            .map(MinitableException::getMessage)
                                            .collect(joining("; "))),
                    "Check the sample servers in minitable.nodes, or SET minitable.sample = 'off'.");
        }
    }
}
