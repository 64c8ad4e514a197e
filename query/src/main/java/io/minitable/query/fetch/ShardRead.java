package io.minitable.query.fetch;

import static java.util.stream.Collectors.joining;

import io.micrometer.core.instrument.Counter;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.planner.Read;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.PartialQuery;
import io.minitable.protocol.QueryPage;
import io.minitable.protocol.SampleQueryRequest;
import io.minitable.protocol.Subscription;
import io.minitable.query.fetch.SampleFetcher.Unanswered;
import io.minitable.rpc.Messages;
import io.minitable.rpc.NoAnswerException;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.sql.fragment.Broadcast;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gets one shard's answer to a request from whichever replica gives it first. No replica is given up while it is merely slow.
 *
 * <p>The second is asked in two steps. A <i>look-up</i> lets it answer only if that takes no scan, as a difference never does. It is sent
 * when the first is {@linkplain Stragglers late} or silent. The second is asked to scan only beside a first that stays
 * silent, or that is late with a scan that the other shards have finished.
 */
final class ShardRead {
    /** A replica that has ignored a probe for this long gets a look-up beside it, and is asked last for what costs the other no more. */
    private static final Duration SILENT = Duration.ofMillis(10);

    /** After this long it is not just collecting garbage. The other is asked to scan too, and first, until this one answers. */
    private static final Duration AWAY = Duration.ofMillis(50);

    /** From now on that takes no {@linkplain HedgeBudget budget}, since the work is moved and not doubled. */
    private static final Duration GONE = Duration.ofMillis(400);

    /** The other also scans beside one that answers probes but no queries. Never beside a busy one: that would double a burst. */
    private static final Duration STALLED = Duration.ofSeconds(3);

    /** Once the query's patience is used up, this much silence ends it. */
    private static final Duration SILENT_AT_THE_END = Duration.ofMillis(500);

    /** How long a replica may wait to reach the watermark, if another could be asked and if not. */
    private static final long BRIEF_WAIT_MILLIS = 30;

    private static final long LAST_WAIT_MILLIS = 300;

    /** How many times slower than the other a replica may be before requests move: those that need nothing kept, and the rest. */
    private static final double TOLERATED_IF_FREE = 1.25;

    private static final double TOLERATED_IF_KEPT = 2;

    private final Tools tools;
    private final Request request;
    private final Read.Partial read;
    private final SampleView view;
    private final Subscription subscription;
    private final SampleView.Part part;

    private final Deque<NodeRef> untried;
    private final List<RemoteQuery> running = new ArrayList<>();
    private final List<MinitableException> failures = new ArrayList<>();

    /** The early request to the next replica. That one stays untried, and a failure means only no. */
    private @Nullable RemoteQuery lookUp;

    /** The first choice, which should keep the shape, until it has been asked a second time. */
    private @Nullable NodeRef keeper;

    private @Nullable RemoteQuery first;
    private final AtomicBoolean isSettled = new AtomicBoolean();
    private long firstNodeId;

    /** How long the first replica took, or had taken when another answered. */
    private long firstNanos;

    /** Whether the first choice is up and has refused, probably since it was just short of the watermark. */
    private boolean isKeeperBehind;

    private @Nullable MinitableException declined;

    /** The first replica's refusal to scan, which stands unless the look-up finds the result. */
    private @Nullable MinitableException declinedFirst;

    /** What all the reads of a gateway share. */
    record Tools(
            Liveness servers,
            BroadcastSender broadcasts,
            Spools spools,
            HedgeBudget budget,
            Slowness slowness,
            Counter hedges,
            Counter failovers) {}

    /** What all the shards of one request share. The sides are those that its query and its baseline name. */
    record Request(
            Read.Partial read, PartialQuery query, List<Broadcast> sides, SampleView view, Stragglers stragglers) {}

    ShardRead(Tools tools, Request request, Subscription subscription, SampleView.Part part, int rotation) {
        this.tools = tools;
        this.request = request;
        this.read = request.read;
        this.view = request.view;
        this.subscription = subscription;
        this.part = part;
        this.untried = new ArrayDeque<>(inOrderOfPreference(rotation));
        this.keeper = untried.peek();
    }

    /**
     * Queries of one shape go to the same replica, from any gateway, since that one has cached their work. A shape's
     * shards take their servers in turn, so that a popular one does not land on one server. A replica in the gateway's
     * own zone comes first all the same. One that is slow loses requests, and one that is behind or silent comes last.
     */
    private List<NodeRef> inOrderOfPreference(int rotation) {
        List<NodeRef> replicas = new ArrayList<>(part.shard().getReplicasList());
        replicas.sort(Comparator.comparingLong(NodeRef::getId));
        Collections.rotate(replicas, rotation);
        replicas.sort(Comparator.comparing(replica -> !view.reading().isNear(replica.getId())));
        boolean isFree = subscription.getIsSigned() && subscription.hasBaseline();
        if (replicas.size() > 1) {
            double share = tools.slowness.shareToKeep(
                    replicas.get(0).getId(),
                    replicas.get(1).getId(),
                    subscription.getIsSigned() ? TOLERATED_IF_FREE : TOLERATED_IF_KEPT);
            // What has to be built where it goes always moves by the same draw.
            if ((isFree ? ThreadLocalRandom.current() : new SplittableRandom(rotation)).nextDouble() >= share) {
                Collections.swap(replicas, 0, 1);
            }
        }
        Duration tolerated = isFree ? SILENT : AWAY;
        Map<Integer, List<NodeRef>> byDoubt = replicas.stream()
                .collect(Collectors.groupingBy(
                        replica -> isSilentFor(replica, tolerated) ? 2 : isLagging(replica) ? 1 : 0));
        return Stream.of(0, 1, 2)
                .flatMap(doubt -> byDoubt.getOrDefault(doubt, List.of()).stream())
                .toList();
    }

    private boolean isLagging(NodeRef replica) {
        return view.reading().isLagging(read.table().id(), part.shard().getId(), replica.getId());
    }

    private boolean isSilentFor(NodeRef replica, Duration time) {
        return tools.servers.of(replica.getAddress()).isSilentFor(time);
    }

    /** Asks the first replica, and does not block. */
    void start() {
        if (untried.isEmpty()) {
            request.stragglers.interrupt();
            return;
        }
        firstNodeId = untried.element().getId();
        first = askNext();
    }

    /**
     * Looks after the replicas once, without blocking. It is false if the shard needs a thread of its own in {@link #finish}, since a
     * replica has failed or has more pages.
     */
    boolean watch() {
        Optional<RemoteQuery> winner = running.stream().filter(this::isAnswered).findFirst();
        if (winner.isPresent()) {
            if (running.size() > 1) {
                timeFirst();
                running.remove(winner.get());
                stop();
                running.add(winner.get());
            }
            return true;
        } else if (running.isEmpty()
                || running.stream().anyMatch(each -> each.page().isDone())) {
            return false;
        }
        watchReplicas();
        return true;
    }

    /** Whether {@link #finish} would not block. */
    boolean hasAnswer() {
        return running.size() == 1 && isAnswered(running.getFirst());
    }

    private boolean isAnswered(RemoteQuery query) {
        return query.page().state() == Future.State.SUCCESS
                && isComplete(query.page().resultNow());
    }

    private void timeFirst() {
        if (first != null && running.contains(first)) {
            firstNanos = first.page().isCompletedExceptionally() ? 0 : first.nanosTaken();
        }
    }

    private boolean isComplete(QueryPage page) {
        return !page.getMore() && isAnsweredBy(page);
    }

    /** Blocks until some replica has answered in full. */
    Feed finish(Cancellation cancellation) {
        try {
            while (!running.isEmpty() || !untried.isEmpty()) {
                if (running.isEmpty()) {
                    askNext();
                } else if (running.stream().anyMatch(each -> each.page().isDone())) {
                    timeFirst();
                    Feed answer = takeAnswer(cancellation);
                    if (answer != null) {
                        return answer;
                    }
                } else {
                    watchReplicas();
                    boolean _ = cancellation.awaitAny(
                            running.stream().map(RemoteQuery::page).toList(), request.stragglers.checkInterval());
                }
            }
            throw unanswered();
        } finally {
            stop();
        }
    }

    boolean hasBuilt() {
        return first != null
                && first.page().state() == Future.State.SUCCESS
                && first.page().resultNow().getBuilt();
    }

    /** Once all the shards have finished, notes how its first replica compares. Not if that has failed. */
    void noteSlowness() {
        if (firstNanos > 0) {
            request.stragglers
                    .typicalNanos()
                    .ifPresent(typical -> tools.slowness.note(firstNodeId, firstNanos, typical));
        }
    }

    /** Frees the replicas of whatever they still do for it. */
    void stop() {
        running.forEach(RemoteQuery::close);
        running.clear();
    }

    private RemoteQuery askNext() {
        return ask(untried.remove(), view.work().terms().mayBuild());
    }

    private RemoteQuery ask(NodeRef replica, boolean mayBuild) {
        Liveness.Server server = tools.servers.of(replica.getAddress());
        boolean isLastHope = untried.stream().allMatch(other -> !other.equals(replica) && isSilentFor(other, SILENT));
        var message = SampleQueryRequest.newBuilder()
                .setTableId(read.table().id())
                .setRate(String.valueOf(read.rate()))
                .setBy(Messages.of(read.table().by()))
                .setKeys(Messages.of(part.keys()))
                .setWatermark(view.watermark())
                .setColumnCount(read.table().schema().columns().size())
                .setUnsampledCells(part.shard().getUnsampledCells())
                .setQuery(request.query)
                .setSubscription(subscription)
                .setUser(view.requester().user())
                .setSession(view.requester().session())
                .setIsSuspect(mayBuild && view.work().isSuspect().get())
                .setNoBuild(!mayBuild)
                .setBeginWithinMillis(view.work().terms().beginWithin().toMillis())
                .setWaitMillis(isLastHope ? LAST_WAIT_MILLIS : BRIEF_WAIT_MILLIS);
        running.add(new RemoteQuery(
                server,
                id -> tools.broadcasts.ask(
                        server.address(),
                        request.sides,
                        () -> send(message.setQueryId(id).build(), server))));
        boolean isFirst = first == null;
        var _ = running.getLast().page().whenComplete((page, failure) -> {
            if (isFirst && failure == null) {
                request.stragglers.noteAnswer(!page.getRefreshed());
            }
            if (failure != null || !isComplete(page)) {
                request.stragglers.interrupt();
            } else if (!isSettled.getAndSet(true)) {
                request.stragglers.noteSettled();
            }
        });
        return running.getLast();
    }

    private CompletableFuture<QueryPage> send(SampleQueryRequest message, Liveness.Server server) {
        return ShardAnswerEvent.record(
                message,
                view,
                part.shard().getId(),
                server.address(),
                server.ask(message.getQueryId(), QueryMethods.SAMPLE_QUERY, message));
    }

    private void note(MinitableException failure) {
        failures.add(failure);
        if (failure instanceof NoAnswerException lost
                && lost.mayHaveArrived()
                && view.work().terms().mayBuild()) {
            view.work().isSuspect().set(true);
        }
    }

    private boolean isAnsweredBy(QueryPage page) {
        return Messages.range(page.getKeys()).equals(part.keys()) && page.getReadAt() == view.watermark();
    }

    private void watchReplicas() {
        Duration silence =
                Collections.min(running.stream().map(RemoteQuery::silence).toList());
        boolean isSilent = silence.compareTo(SILENT) >= 0;
        // The time for which live replicas have worked, in this round or earlier ones, is no wait for a server.
        boolean isImpatient = System.nanoTime() - view.giveUpNanos()
                > view.work().elapsedNanos() - running.getFirst().silence().toNanos();
        if (isSilent && declinedFirst != null) {
            throw declinedFirst;
        }
        // Asking a replica that is silent too would only double what waits for an overloaded team.
        boolean hasOther = !untried.stream().allMatch(other -> isSilentFor(other, SILENT));
        if (hasOther && isWorthAScan(silence)) {
            tools.hedges.increment();
            askNext();
        } else if (hasOther && lookUp == null && (isSilent || isLate()) && tools.budget.trySpend(isSilent)) {
            tools.hedges.increment();
            boolean mayScan = !isSilent && view.work().terms().mayBuild() && request.stragglers.haveScanned();
            lookUp = ask(untried.element(), mayScan);
        } else if (isSilent && !hasOther && keeper != null && isKeeperBehind) {
            untried.addFirst(keeper);
            keeper = null;
            askNext();
        } else if (silence.compareTo(isImpatient ? SILENT_AT_THE_END : RemoteQuery.SILENCE_LIMIT) > 0) {
            running.forEach(silent -> note(silent.silenceError()));
            throw unanswered();
        } else if (silence.compareTo(AWAY) < 0) {
            view.requireWanted();
        }
    }

    /** The other owner of a partition would have to merge it. */
    private boolean isLate() {
        return !subscription.hasPartition()
                && request.stragglers.isLate(
                        tools.slowness.timesOf(untried.element().getId()));
    }

    private boolean isWorthAScan(Duration silence) {
        return silence.compareTo(GONE) >= 0
                || running.getLast().stall().compareTo(STALLED) >= 0
                || (silence.compareTo(AWAY) >= 0
                        && lookUp != null
                        && !running.contains(lookUp)
                        && tools.budget.trySpend(true));
    }

    private @Nullable Feed takeAnswer(Cancellation cancellation) {
        RemoteQuery answered = running.stream()
                .filter(each -> each.page().isDone())
                .findFirst()
                .orElseThrow();
        running.remove(answered);
        try (answered) {
            QueryPage page = answered.await(cancellation);
            if (!isAnsweredBy(page)) {
                throw SqlState.UNAVAILABLE.error("a replica answered for other keys or another time");
            }
            long sinceNanos = System.nanoTime();
            Supplier<Spools.Spool> pages = () -> answered.collect(tools.spools, Long.MAX_VALUE, cancellation);
            Spools.Spool rows = page.getMore() ? view.work().readOn(pages) : pages.get();
            view.work().add(part.shard().getId(), page.getWorkNanos(), page.getBuilt());
            if (page.getMore()) {
                view.work().add(part.shard().getId(), System.nanoTime() - sinceNanos, false);
            }
            return answered.traced(
                    view.trace(), read, () -> "shard " + part.shard().getId(), rows);
        } catch (MinitableException failure) {
            cancellation.check();
            if (!isRetriable(failure)) {
                throw failure;
            } else if (answered.equals(lookUp)) {
                if (declinedFirst != null) {
                    throw declinedFirst;
                }
                return null;
            } else if (failure.is(QueryMethods.DECLINED) && answered.equals(first) && mayBeKeptByOther()) {
                declinedFirst = failure;
                lookUp = lookUp == null ? ask(untried.element(), false) : lookUp;
                return null;
            } else if (failure.is(QueryMethods.DECLINED)) {
                if (keeper == null || !isKeeperBehind) {
                    throw failure;
                }
                // Waiting for the first replica beats a build.
                untried.add(keeper);
                keeper = null;
                declined = failure;
                return null;
            }
            isKeeperBehind |= answered.equals(first) && !(failure instanceof NoAnswerException);
            tools.failovers.increment();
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

    /** A hedge, or a slow first replica, may have had the result built there. */
    private boolean mayBeKeptByOther() {
        return !view.work().terms().mayBuild()
                && (lookUp == null
                        ? !untried.isEmpty() && !isSilentFor(untried.element(), SILENT)
                        : running.contains(lookUp));
    }

    private static boolean isRetriable(MinitableException failure) {
        return failure.is(QueryMethods.DECLINED)
                || failure.is(SqlState.UNAVAILABLE)
                || failure.is(SqlState.TOO_STALE)
                || failure.is(SqlState.OVERLOADED);
    }

    /** The query's own results may have filled the servers, and would again in another attempt. */
    private void startOverAfterOpenResults(Cancellation cancellation) {
        while (view.work().hasOpenResults()) {
            cancellation.pause(Stragglers.LAST_CHECKS);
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
