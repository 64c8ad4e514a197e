package io.minitable.query.fetch;

import static java.util.stream.Collectors.joining;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.PartialQuery;
import io.minitable.protocol.QueryPage;
import io.minitable.protocol.SampleQueryRequest;
import io.minitable.protocol.Subscription;
import io.minitable.rpc.Messages;
import io.minitable.rpc.NoAnswerException;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.sql.fragment.FragmentHashes;
import io.minitable.sql.fragment.Fragments;
import io.minitable.sql.plan.Read;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a partial query on one replica of each shard of a sample. A server that was killed during a scan cannot be told from one
 * that the scan has ended, so the next replica is asked either way, but to run it in its capped worker process.
 */
public final class SampleFetcher {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

    /** A replica that has ignored a probe for this long is late, whatever the {@link Pace} of the other shards. */
    private static final Duration SILENT = Duration.ofMillis(100);

    /** A replica that has no core free within this time declines a hedge, so hedges add no work to a server that is overloaded. */
    private static final Duration HEDGE_BEGINS_WITHIN = Duration.ofMillis(10);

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
    private final Hedges hedges = new Hedges();
    private final Counter hedgedLate;
    private final Counter hedgedGone;
    private final Counter failovers;

    public SampleFetcher(Rpc rpc, Spools spools, MeterRegistry meters) {
        this.servers = new Liveness(rpc, QueryMethods.SAMPLE_PAGING);
        this.broadcasts = new BroadcastSender(rpc, meters);
        this.spools = spools;
        this.hedgedLate = hedgeCounter("late", meters);
        this.hedgedGone = hedgeCounter("gone", meters);
        this.failovers = Counter.builder("minitable.gateway.sample.failovers")
                .description("Partial queries that a replica refused or failed")
                .register(meters);
    }

    private static Counter hedgeCounter(String cause, MeterRegistry meters) {
        return Counter.builder("minitable.gateway.sample.hedges")
                .tag("cause", cause)
                .description("Partial queries sent to a second replica because the first was late, or seemed gone")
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
            Read.Partial read, Map<Integer, Subscription> subscriptions, SampleView view, Cancellation cancellation) {
        List<SampleView.Part> parts = view.partsOf(read);
        PartialQuery query = Fragments.encode(read.fragment());
        var round = new Round(
                read,
                query,
                Objects.hash(String.valueOf(read.rate()), FragmentHashes.family(query)),
                parts,
                view,
                new Pace(subscriptions.size()));
        List<ShardRead> reads = subscriptions.entrySet().stream()
                .map(shard -> new ShardRead(round, shard.getKey(), shard.getValue()))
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
                areAnsweredAtOnce(reads, round.pace, cancellation) ? Runnable::run : Thread::startVirtualThread);
        try {
            return shards.takeStarted();
        } catch (RuntimeException failure) {
            shards.close();
            throw failure;
        }
    }

    /** What the requests to some of a read's shards have in common. {@code family} is the same for queries that differ only in constants. */
    private record Round(
            Read.Partial read,
            PartialQuery query,
            int family,
            List<SampleView.Part> parts,
            SampleView view,
            Pace pace) {}

    /**
     * Asks a replica of each shard, and waits a moment. Mostly each then has answered in one page, and needs no thread to
     * watch over it.
     */
    private static boolean areAnsweredAtOnce(List<ShardRead> reads, Pace pace, Cancellation cancellation) {
        var isWhole = new CompletableFuture<Boolean>();
        var unanswered = new AtomicInteger(reads.size());
        var _ = pace.dueNanos()
                .thenAccept(due -> isWhole.completeOnTimeout(false, due - System.nanoTime(), TimeUnit.NANOSECONDS));
        try {
            for (ShardRead read : reads) {
                if (read.untried.isEmpty()) {
                    return false;
                }
                var _ = read.askNext().page().whenComplete((page, failure) -> {
                    if (failure == null) {
                        pace.noteAnswer();
                    }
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
        private final Round round;
        private final Read.Partial read;
        private final Subscription subscription;
        private final SampleView view;
        private final SampleView.Part part;
        private final Hedges.Family family;
        private final List<NodeRef> usualOrder;

        private final Deque<NodeRef> untried;
        private final List<RemoteQuery> running = new ArrayList<>();
        private final List<MinitableException> failures = new ArrayList<>();

        /** The query to a second replica while the first is late. That one stays untried, and a failure means only no. */
        private @Nullable RemoteQuery hedge;

        private boolean mayHedge = true;

        /** The first choice, which should keep the shape, until it has been asked a second time. */
        private @Nullable NodeRef keeper;

        private @Nullable MinitableException declined;

        ShardRead(Round round, int shard, Subscription subscription) {
            this.round = round;
            this.read = round.read;
            this.subscription = subscription;
            this.view = round.view;
            this.part = round.parts.get(shard);
            this.family = new Hedges.Family(part.shard().getId(), round.family);
            this.usualOrder = inUsualOrder(new SplittableRandom(round.family).nextInt() + shard);

            this.untried = new ArrayDeque<>(inOrderOfPreference());
            this.keeper = untried.peek();
        }

        /**
         * Queries of one shape go to the same replica, from any gateway, since that one has cached their work. A shape's
         * shards take their servers in turn, so that a popular one does not land on one server. A replica in the gateway's
         * own zone comes first all the same.
         */
        private List<NodeRef> inUsualOrder(int rotation) {
            List<NodeRef> replicas = new ArrayList<>(part.shard().getReplicasList());
            replicas.sort(Comparator.comparingLong(NodeRef::getId));
            Collections.rotate(replicas, rotation);
            replicas.sort(Comparator.comparing(replica -> !view.reading().isNear(replica.getId())));
            return replicas;
        }

        /** A shape stays where it has moved to, so a server that is often late loses its shapes one by one. */
        private List<NodeRef> inOrderOfPreference() {
            List<NodeRef> replicas = new ArrayList<>(usualOrder);
            hedges.holderOf(subscription.getKnown())
                    .ifPresent(holder -> replicas.sort(Comparator.comparing(
                            replica -> !replica.getAddress().equals(holder))));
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
                                    running.stream().map(RemoteQuery::page).toList(), untilNextCheck())) {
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
            ShardWork.Terms terms = view.work().terms();
            return ask(untried.remove(), terms.mayBuild(), terms.beginWithin());
        }

        private RemoteQuery ask(NodeRef replica, boolean mayBuild, Duration beginWithin) {
            Liveness.Server server = servers.of(replica.getAddress());
            var request = SampleQueryRequest.newBuilder()
                    .setTableId(read.table().id())
                    .setRate(String.valueOf(read.rate()))
                    .setBy(Messages.of(read.table().by()))
                    .setKeys(Messages.of(part.keys()))
                    .setWatermark(view.watermark())
                    .setColumnCount(read.table().schema().columns().size())
                    .setQuery(round.query)
                    .setSubscription(subscription)
                    .setUser(view.requester().user())
                    .setSession(view.requester().session())
                    .setIsSuspect(mayBuild && view.work().isSuspect().get())
                    .setNoBuild(!mayBuild)
                    .setBeginWithinMillis(beginWithin.toMillis())
                    .setWaitMillis(untried.isEmpty() ? LAST_WAIT_MILLIS : BRIEF_WAIT_MILLIS);
            running.add(new RemoteQuery(
                    server,
                    id -> broadcasts.ask(
                            server.address(),
                            read.fragment(),
                            () -> server.ask(
                                    QueryMethods.SAMPLE_QUERY,
                                    request.setQueryId(id).build()))));
            return running.getLast();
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

        private Duration silence() {
            return Collections.min(running.stream().map(RemoteQuery::silence).toList());
        }

        private Duration untilNextCheck() {
            return Duration.ofNanos(Math.min(CHECK_INTERVAL.toNanos(), nanosUntilHedge()));
        }

        /** It is 0 or less once the replica is late by as long as a hedge would take. */
        private long nanosUntilHedge() {
            Optional<Hedges.Scan> scan = hedges.scanOf(family);
            // The gateway cannot tell one shard's counted values from the others', so all would have to send theirs
            // again.
            boolean startsAllOver = subscription.getKnown().getLogLengthsCount() > 0;
            if (!mayHedge || running.size() > 1 || (startsAllOver && scan.isEmpty())) {
                return Long.MAX_VALUE;
            }
            long untilLate = SILENT.minus(silence()).toNanos();
            if (round.pace.dueNanos().isDone()) {
                untilLate = Math.min(untilLate, round.pace.dueNanos().join() - System.nanoTime());
            }
            return untilLate
                    + scan.map(cost -> cost.wallNanos() + (startsAllOver ? round.parts.size() * cost.workNanos() : 0))
                            .orElse(0L);
        }

        /** If the price of a scan is unknown, the other replica answers only from what it keeps, or by a scan that it knows to be light. */
        private void startHedge() {
            mayHedge = false;
            Optional<Hedges.Scan> scan =
                    hedges.scanOf(family).filter(_ -> !view.work().isSuspect().get());
            Optional<NodeRef> other = inOrderOfPreference().stream()
                    .filter(replica ->
                            !replica.getAddress().equals(running.getFirst().address()))
                    .filter(replica -> !isGone(replica))
                    .findFirst();
            if (other.isPresent()
                    && hedges.tryCharge(family, scan.map(Hedges.Scan::workNanos).orElse(0L))) {
                hedgedLate.increment();
                hedge = ask(other.get(), scan.isPresent(), HEDGE_BEGINS_WITHIN);
            }
        }

        private void watchSilence() {
            Duration silence = silence();
            boolean isImpatient = System.nanoTime() - view.giveUpNanos() > 0;
            // Asking a replica that is just as silent would only double what waits for an overloaded team.
            if ((silence.compareTo(GONE) >= 0 || running.getLast().stall().compareTo(STALLED) >= 0)
                    && !untried.stream().allMatch(this::isGone)) {
                hedgedGone.increment();
                askNext();
            } else if (nanosUntilHedge() <= 0) {
                startHedge();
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
                Spools.Spool rows = answered.collect(spools, Long.MAX_VALUE, cancellation);
                if (!answered.equals(hedge)) {
                    hedges.noteAnswer(family, first, answered.wallNanos());
                }
                if (!answered.address().equals(usualOrder.getFirst().getAddress())) {
                    hedges.noteMove(first.getRows().getChanges().getVersion(), answered.address());
                }
                view.work().add(part.shard().getId(), first.getWorkNanos(), first.getBuilt());
                if (first.getMore()) {
                    view.work().add(part.shard().getId(), System.nanoTime() - sinceNanos, false);
                }
                return answered.traced(
                        view.trace(), read, () -> "shard " + part.shard().getId(), rows);
            } catch (MinitableException failure) {
                cancellation.check();
                if (answered.equals(hedge)) {
                    return null;
                } else if (!isRetriable(failure)) {
                    throw failure;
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
                note(failure);
                return null;
            }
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
