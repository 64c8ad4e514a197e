package io.minitable.client;

import io.minitable.core.Gate;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.CommitState;
import io.minitable.protocol.LockedKey;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.Redirect;
import io.minitable.protocol.Stage;
import io.minitable.protocol.WriteRequest;
import io.minitable.protocol.WriteResponse;
import io.minitable.rpc.Backoff;
import io.minitable.rpc.methods.TabletMethods;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes one batch of a commit's writes to their tablets, to be staged. Staging may be repeated, so it needs none of the queues and
 * sequence numbers of single writes.
 *
 * <p>Of two commits that want a key, the older waits and the younger gives up its locks. So no two wait for each other, and the oldest
 * never starts again. An {@link OpenCommit} has another {@link Patience}. On the loop only.
 */
final class StageDelivery {
    private static final Duration LONGEST_LOCK_PAUSE = Duration.ofMillis(20);

    /** A larger request for locks waits with one contested key alone, since it is sent again and again meanwhile. */
    private static final int MOST_KEYS_WAITING = 64;

    private final Coordinator coordinator;
    private final StagedParts parts;
    private final Stage stage;
    private final List<TableWrite> writes;
    private final Listener listener;
    private final long startNanos;
    private final List<StageResult> results;
    private final CompletableFuture<List<StageResult>> done = new CompletableFuture<>();
    /** Those that have met a lock, by their first write. */
    private final Set<Integer> waiting = new HashSet<>();

    private Patience patience = Patience.BY_AGE;
    private int unanswered;
    private int attemptCount;
    private long lateAtMicros;
    private boolean isInDoubt;

    /** Hears of each tablet's answer. */
    interface Listener {
        void hear(long tableId, CommitState state);
    }

    /**
     * Writes to one table that are believed to share a tablet.
     *
     * @param indexes into the batch
     * @param lockWait once it has met a lock
     */
    private record Request(
            Table table,
            List<Integer> indexes,
            Attempts<WriteResponse> attempts,
            @Nullable Backoff lockWait) {}

    StageDelivery(Coordinator coordinator, StagedParts parts, Stage stage, List<TableWrite> writes, Listener listener) {
        this.coordinator = coordinator;
        this.parts = parts;
        this.stage = stage;
        this.writes = writes;
        this.listener = listener;
        this.startNanos = coordinator.loop().nanoTime();
        this.results = new ArrayList<>(Collections.nCopies(writes.size(), StageResult.MISSED));
        this.unanswered = writes.size();
    }

    /** As the other {@code start}. Cancelling the result ends its waits. */
    CompletableFuture<List<StageResult>> start(Patience given) {
        patience = given;
        return start();
    }

    /** Gives a result for each write. A stage that also holds fails unless each tablet takes all its writes in one request. */
    CompletableFuture<List<StageResult>> start() {
        done.whenComplete((_, _) -> waiting.forEach(first -> parts.waitFor(waiterOf(first), List.of())));
        Map<Long, List<Integer>> byTable = new LinkedHashMap<>();
        for (int i = 0; i < writes.size(); i++) {
            byTable.computeIfAbsent(writes.get(i).table().id(), _ -> new ArrayList<>())
                    .add(i);
        }
        byTable.values()
                .forEach(indexes ->
                        route(newRequest(writes.get(indexes.getFirst()).table(), indexes, null)));
        countAnswers(0);
        return done;
    }

    /** Whether some request got no answer, so that a tablet may have taken it, or may yet. */
    boolean isInDoubt() {
        return isInDoubt;
    }

    private Request newRequest(Table table, List<Integer> indexes, @Nullable Backoff lockWait) {
        return new Request(
                table,
                indexes,
                new Attempts<>(coordinator.servers(), table.session().steps().routes(), coordinator.timeout()),
                lockWait);
    }

    private Object waiterOf(int firstIndex) {
        return Map.entry(this, firstIndex);
    }

    private Write write(int index) {
        return writes.get(index).write();
    }

    private void route(Request request) {
        MinitableException givenUp = parts.failure();
        if (givenUp != null) {
            done.completeExceptionally(givenUp);
        }
        if (done.isDone()) {
            return;
        }
        Routes routes = request.table.session().steps().routes();
        Map<Routes.Route, List<Integer>> byTablet = new LinkedHashMap<>();
        for (int index : request.indexes) {
            Routes.Route route = routes.find(write(index).key());
            if (route == null) {
                request.attempts.locateThen(write(index).key(), () -> route(request), done::completeExceptionally);
                return;
            }
            byTablet.computeIfAbsent(route, _ -> new ArrayList<>()).add(index);
        }
        if (stage.getWhole() && byTablet.size() > 1) {
            done.completeExceptionally(SqlState.SERIALIZATION_FAILURE.error("the commit's tablet has split"));
            return;
        }
        byTablet.forEach((route, indexes) -> {
            for (List<Integer> some : inRequests(indexes)) {
                boolean isSame = some.size() == request.indexes.size();
                send(route, isSame ? request : newRequest(request.table, some, request.lockWait));
            }
        });
    }

    private List<List<Integer>> inRequests(List<Integer> indexes) {
        if (stage.hasHold()) {
            return List.of(indexes);
        }
        List<List<Integer>> requests = new ArrayList<>();
        int from = 0;
        int bytes = 0;
        for (int to = 1; to <= indexes.size(); to++) {
            bytes += write(indexes.get(to - 1)).bytes();
            if (to == indexes.size() || WriteQueues.isFull(to - from, bytes)) {
                requests.add(indexes.subList(from, to));
                from = to;
                bytes = 0;
            }
        }
        return requests;
    }

    private void send(Routes.Route route, Request request) {
        OptionalLong deadline = request.table.deadline().next(lateAtMicros);
        if (deadline.isEmpty()) {
            done.completeExceptionally(SqlState.UNAVAILABLE.error("the commit's deadline has passed"));
            return;
        }
        Routes routes = request.table.session().steps().routes();
        NodeRef node = route.target();
        Servers.Server server = coordinator.servers().at(node.getAddress());
        WriteRequest.Builder message = message(request)
                .setTabletId(route.tablet().getTabletId())
                .setDeadline(deadline.getAsLong() == Long.MAX_VALUE ? 0 : deadline.getAsLong());
        if (stage.getWhole()) {
            // With these, no copy of a request that the server has turned away can commit.
            message.setClientId(parts.id.getHigh())
                    .setFingerprint(parts.id.getLow())
                    .setAttempt(++attemptCount)
                    .setTicket(server.ticket);
        }
        request.attempts
                .ask(route, TabletMethods.WRITE, message.build(), Attempts.PATIENCE)
                .handle((response, callFailure) -> {
                    if (callFailure == null && stage.getWhole()) {
                        server.ticket = response.getTicket();
                    }
                    Throwable failure = routes.outcome(route, callFailure);
                    if (failure != null) {
                        MinitableException error = MinitableException.from(failure);
                        isInDoubt |= WriteDelivery.leavesDoubt(error);
                        routes.missed(route, node, Redirect.getDefaultInstance(), error);
                        // A part that has lapsed takes no more rows while it is being discarded.
                        retry(
                                request,
                                error.is(SqlState.SERIALIZATION_FAILURE) ? RestartCommitException.lostRows() : error);
                    } else if (response.hasRedirect()) {
                        MinitableException error = Attempts.redirected(response.getRedirect());
                        routes.missed(route, node, response.getRedirect(), error);
                        retry(request, error);
                    } else {
                        take(route, request, response);
                    }
                    return true;
                })
                .exceptionally(done::completeExceptionally);
    }

    private WriteRequest.Builder message(Request request) {
        Writer writer = coordinator.writer();
        WriteRequest.Builder message = WriteRequest.newBuilder()
                .setTableId(request.table.id())
                .setStage(stage.toBuilder()
                        // A first refusal comes at once, and tells whom it waits for.
                        .setWaitsFor(
                                patience == Patience.FOR_ALL && request.lockWait == null
                                        ? Stage.Rivals.DECIDED
                                        : waitsFor())
                        .setHasLocksInTable(Gate.TRANSACTION_LOCKS.isOpenAt(writer.clusterVersion())
                                && parts.hasLocksIn(request.table.id())))
                .setAfterTimestamp(writer.latestTimestamp())
                .setFirstSentTimestamp(Math.max(1, writer.latestTimestamp()))
                .setFollowsCatalog(writer.servesSessions())
                .setParksLockedKeys(true)
                .setAwaited(stage.hasHold());
        List<Write> some = request.indexes.stream()
                .limit(request.lockWait != null && waitsWithOneKey(request) ? 1 : Long.MAX_VALUE)
                .map(this::write)
                .toList();
        request.table.session().queues().nameGivenUp(Write.span(some), message);
        for (Write write : some) {
            message.addMutations(write.toMutation().setPosition(message.getMutationsCount()));
        }
        return message;
    }

    private boolean waitsWithOneKey(Request request) {
        return patience == Patience.FOR_ALL && request.indexes.size() > MOST_KEYS_WAITING;
    }

    private void noteWait(int first, List<LockedKey> locks) {
        if (!done.isDone() && (!locks.isEmpty() || waiting.contains(first))) {
            waiting.add(first);
            parts.waitFor(
                    waiterOf(first),
                    locks.stream()
                            .filter(lock -> !lock.getDecided())
                            .map(LockedKey::getCommit)
                            .toList());
        }
    }

    private void take(Routes.Route route, Request request, WriteResponse response) {
        noteWait(request.indexes.getFirst(), response.getLockedKeysList());
        if (response.hasStaged()) {
            coordinator.writer().saw(response.getStaged().getTime());
            listener.hear(request.table.id(), response.getStaged());
        }
        if (response.getTicketExpired()) {
            route(request);
        } else if (response.getLateAt() != 0) {
            lateAtMicros = response.getLateAt();
            retry(request, SqlState.UNAVAILABLE.error("the write reached it after its deadline"));
        } else if (stage.getWhole()) {
            done.complete(results);
        } else if (response.getLockedKeysCount() > 0) {
            meetLocks(request, response.getLockedKeysList());
        } else if (response.getCommitTimestampsCount() == 0) {
            done.completeExceptionally(RestartCommitException.lostRows());
        } else {
            takeResults(route, request, response);
        }
    }

    private void takeResults(Routes.Route route, Request request, WriteResponse response) {
        List<Long> answers = response.getCommitTimestampsList();
        List<Integer> answered = request.indexes.subList(0, answers.size());
        parts.add(
                request.table,
                route.tablet().getTabletId(),
                answered.stream().map(this::write).toList(),
                answers,
                response.getStaged());
        for (int i = 0; i < answers.size(); i++) {
            long answer = answers.get(i);
            if (answer != 0) {
                int index = answered.get(i);
                results.set(
                        index,
                        answer > 0
                                ? StageResult.STAGED
                                : new StageResult(
                                        false, Refusals.of(answer, write(index).key())));
            }
        }
        if (stage.hasHold() && response.getStaged().getHeldAt() == 0) {
            done.completeExceptionally(SqlState.SERIALIZATION_FAILURE.error("a part was not held with its stage"));
        } else if (answers.size() < request.indexes.size()) {
            route(newRequest(request.table, request.indexes.subList(answers.size(), request.indexes.size()), null));
        }
        countAnswers(answers.size());
    }

    private void countAnswers(int count) {
        unanswered -= count;
        if (unanswered == 0) {
            done.complete(results);
        }
    }

    /** Parts that are held must not wait for long, whoever is older. */
    private Stage.Rivals waitsFor() {
        if (stage.hasHold() || patience == Patience.FOR_DECIDED) {
            return Stage.Rivals.DECIDED;
        }
        return patience == Patience.BY_AGE && parts.mayHaveOtherLocks() ? Stage.Rivals.YOUNGER : Stage.Rivals.ANY;
    }

    private boolean mayWaitFor(LockedKey lock) {
        return lock.getDecided()
                || waitsFor() == Stage.Rivals.ANY
                || (waitsFor() == Stage.Rivals.YOUNGER && !isOlder(lock));
    }

    private void meetLocks(Request request, List<LockedKey> locks) {
        for (LockedKey lock : locks) {
            if (!isBeingDiscarded(lock) && !mayWaitFor(lock)) {
                done.completeExceptionally(
                        RestartCommitException.olderRival(writes.get(request.indexes.get(lock.getIndex()))));
                return;
            }
        }
        if (locks.stream().allMatch(this::isBeingDiscarded)) {
            coordinator
                    .loop()
                    .schedule(
                            LONGEST_LOCK_PAUSE,
                            () -> route(newRequest(request.table, request.indexes, request.lockWait)));
            return;
        }
        Key contested = write(request.indexes.get(locks.getFirst().getIndex())).key();
        if (coordinator.loop().nanoTime() - startNanos > parts.lockPatience().toNanos()
                && !locks.stream().allMatch(LockedKey::getDecided)) {
            done.completeExceptionally(new KeyLockedException(contested));
            return;
        }
        Backoff wait =
                request.lockWait == null ? new Backoff(coordinator.loop(), coordinator.timeout()) : request.lockWait;
        List<Integer> indexes = new ArrayList<>(request.indexes);
        if (waitsWithOneKey(request)) {
            noteWait(indexes.getFirst(), List.of());
            Collections.swap(indexes, 0, locks.getFirst().getIndex());
            noteWait(indexes.getFirst(), locks.subList(0, 1));
        }
        if (!wait.retry(() -> route(newRequest(request.table, indexes, wait)), LONGEST_LOCK_PAUSE)) {
            done.completeExceptionally(Refusals.lockedTooLong(contested));
        }
    }

    /** Whether the lock is left of an earlier attempt. Discarding that takes as long as it has rows, and ends if the tablet goes on answering. */
    private boolean isBeingDiscarded(LockedKey lock) {
        return (lock.getDecided() || patience != Patience.BY_AGE)
                && lock.getCommit().getHigh() == parts.id.getHigh();
    }

    /** The attempts of one commit share the high half of their ids, so one waits for what is left of the last. */
    private boolean isOlder(LockedKey lock) {
        CommitId rival = lock.getCommit();
        return lock.getBeganAt() == stage.getBeganAt()
                ? rival.getHigh() < parts.id.getHigh()
                : lock.getBeganAt() < stage.getBeganAt();
    }

    private void retry(Request request, MinitableException cause) {
        request.attempts.retry(
                write(request.indexes.getFirst()).key(), cause, () -> route(request), done::completeExceptionally);
    }
}
