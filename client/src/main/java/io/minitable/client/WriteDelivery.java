package io.minitable.client;

import static java.util.Objects.requireNonNull;

import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.Redirect;
import io.minitable.protocol.WriteRequest;
import io.minitable.protocol.WriteResponse;
import io.minitable.rpc.Futures;
import io.minitable.rpc.NoAnswerException;
import io.minitable.rpc.methods.TabletMethods;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Takes one request's writes to their tablet, exactly once. Every attempt has the same sequence number, by which a
 * tablet knows a retry. If the tablet turns out to have split, each child gets its part under that number, since each
 * has inherited the record of whether the whole was applied.
 */
final class WriteDelivery {
    private static final long LOCKED = -Mutation.Refusal.LOCKED_KEY_VALUE;

    private final Servers servers;
    private final Routes routes;
    private final Writer writer;
    private final RequestWindow window;
    private final RequestWindow.Request request;
    private final Runnable onRouted;
    private final Runnable onFinished;
    private long deadlineNanos;
    private int unfinished;
    private int attemptCount;

    /** The time of the last tablet that found an attempt late, or 0. Its clock may be ahead of the one that gave the deadline. */
    private long lateAtMicros;

    /** Falls once a tablet has taken only the first writes of an attempt, since it reads the rows of all that it is sent. */
    private int writesAnAttempt = Integer.MAX_VALUE;

    /**
     * Writes that are believed to share a tablet.
     *
     * @param firstSent the timestamp by which tablets judge whether they would remember an earlier attempt
     * @param inDoubt whether an earlier attempt may have been applied, or may yet be
     */
    private record Part(
            List<PendingWrite> writes,
            long clientId,
            long firstSent,
            boolean inDoubt,
            Attempts<WriteResponse> attempts) {
        Part with(List<PendingWrite> some, Attempts<WriteResponse> theirs) {
            return new Part(some, clientId, firstSent, inDoubt, theirs);
        }

        Key firstKey() {
            return writes.getFirst().write.key();
        }
    }

    WriteDelivery(
            Servers servers,
            Routes routes,
            Writer writer,
            RequestWindow.Request request,
            Runnable onRouted,
            Runnable onFinished) {
        this.onRouted = onRouted;
        this.servers = servers;
        this.routes = routes;
        this.writer = writer;
        this.window = request.window();
        this.request = request;
        this.deadlineNanos = window.time().deadlineNanos(request.writes.getFirst());
        this.unfinished = request.writes.size();
        this.onFinished = onFinished;
    }

    void start() {
        route(new Part(request.writes, window.clientId(), writer.recentTimestamp(), false, newAttempts()));
    }

    private Attempts<WriteResponse> newAttempts() {
        return new Attempts<>(
                servers, routes, Duration.ofNanos(deadlineNanos - servers.loop().nanoTime()));
    }

    private void route(Part given) {
        onRouted.run();
        Part part = withoutParked(given);
        Map<Routes.Route, List<PendingWrite>> byTablet = new LinkedHashMap<>();
        for (PendingWrite write : part.writes) {
            Routes.Route route = routes.find(write.write.key());
            if (route == null) {
                part.attempts.locateThen(write.write.key(), () -> route(part), error -> fail(part, error));
                return;
            }
            if (request.order != WriteRequest.Order.TOGETHER && !byTablet.isEmpty() && !byTablet.containsKey(route)) {
                routeInTurn(part, part.writes.indexOf(write));
                return;
            }
            byTablet.computeIfAbsent(route, _ -> new ArrayList<>()).add(write);
        }
        byTablet.forEach(
                (route, writes) -> send(route, byTablet.size() == 1 ? part : part.with(writes, newAttempts())));
    }

    /** A write that has been parked is no longer this request's to send or to answer. */
    private Part withoutParked(Part part) {
        if (!window.hasParked()) {
            return part;
        }
        Map<Boolean, List<PendingWrite>> byParked =
                part.writes.stream().collect(Collectors.partitioningBy(PendingWrite::isParked));
        finish(part.with(requireNonNull(byParked.get(true)), part.attempts));
        List<PendingWrite> others = requireNonNull(byParked.get(false));
        if (others.size() < part.writes.size()) {
            part.attempts.forgetCopies();
        }
        return part.with(others, part.attempts);
    }

    /** Keeps the order of writes that cannot go together: those from {@code cut} on wait for the ones before them. */
    private void routeInTurn(Part part, int cut) {
        List<PendingWrite> writes = part.writes;
        routeBehind(writes.get(cut - 1), part.with(writes.subList(cut, writes.size()), newAttempts()));
        route(part.with(writes.subList(0, cut), newAttempts()));
    }

    private void routeBehind(PendingWrite before, Part rest) {
        before.onParked(() -> finish(rest));
        before.result.whenComplete((result, failure) -> {
            if (before.isParked()) {
                return;
            }
            if (failure != null) {
                fail(rest, MinitableException.from(failure));
            } else if (WriteChain.stopsAt(request.order, result)) {
                rest.writes.forEach(write -> write.result.complete(result));
                finish(rest);
            } else {
                route(rest);
            }
        });
    }

    /** The writes may be those of many callers. The attempt has their earliest deadline, and leaves out those that have had their last. */
    private void send(Routes.Route route, Part part) {
        long earliest = Long.MAX_VALUE;
        WriteDeadline asked = WriteDeadline.NONE;
        for (PendingWrite write : part.writes) {
            if (!write.deadline.equals(asked)) {
                asked = write.deadline;
                OptionalLong next = asked.next(lateAtMicros);
                if (next.isEmpty()) {
                    leaveOut(asked, part);
                    return;
                }
                earliest = Math.min(earliest, next.getAsLong());
            }
        }
        send(route, part, earliest == Long.MAX_VALUE ? 0 : earliest);
    }

    private void leaveOut(WriteDeadline ended, Part part) {
        Map<Boolean, List<PendingWrite>> byEnded =
                part.writes.stream().collect(Collectors.partitioningBy(write -> write.deadline.equals(ended)));
        List<PendingWrite> others = requireNonNull(byEnded.get(false));
        fail(
                part.with(requireNonNull(byEnded.get(true)), part.attempts),
                SqlState.UNAVAILABLE.error("the write's deadline has passed"));
        if (!others.isEmpty()) {
            route(part.with(others, newAttempts()));
        }
    }

    private void send(Routes.Route route, Part part, long deadlineMicros) {
        WriteRequest.Builder attempt = WriteRequest.newBuilder()
                .setTableId(routes.tableId())
                .setTabletId(route.tablet().getTabletId())
                .setClientId(part.clientId)
                .setFingerprint(request.fingerprint)
                .setSequence(request.sequence)
                .setFinishedBelow(window.finishedBelow())
                .setAttempt(++attemptCount)
                .setAfterTimestamp(writer.latestTimestamp())
                .setFirstSentTimestamp(part.firstSent)
                .setFollowsCatalog(writer.servesSessions())
                .setDeadline(deadlineMicros)
                .setAwaited(part.writes.getFirst().isAwaited)
                .setParksLockedKeys(true)
                .setOrder(request.order);
        window.givenUp().addTo(attempt);
        for (PendingWrite write : part.writes.subList(0, Math.min(writesAnAttempt, part.writes.size()))) {
            attempt.addMutations(write.toMutation());
        }
        NodeRef node = route.target();
        Servers.Server server = servers.at(node.getAddress());
        attempt.setTicket(server.ticket);
        WriteRequest sent = attempt.build();
        part.attempts.ask(route, TabletMethods.WRITE, sent, Attempts.PATIENCE).whenComplete((response, callFailure) -> {
            if (callFailure == null) {
                server.ticket = response.getTicket();
            }
            Throwable failure = routes.outcome(route, callFailure);
            if (failure != null) {
                MinitableException error = MinitableException.from(failure);
                routes.missed(route, node, Redirect.getDefaultInstance(), error);
                if (error.is(SqlState.OVERLOADED)) {
                    window.noteRefused(sent.getSerializedSize());
                }
                retry(
                        new Part(
                                part.writes,
                                part.clientId,
                                part.firstSent,
                                part.inDoubt || leavesDoubt(error),
                                part.attempts),
                        error);
            } else if (response.getTicketExpired()) {
                route(part);
            } else if (response.hasRedirect()) {
                MinitableException error = Attempts.redirected(response.getRedirect());
                routes.missed(route, node, response.getRedirect(), error);
                retry(part, error);
            } else if (response.hasTooOldAt()) {
                restamp(part, response.getTooOldAt());
            } else if (response.getLateAt() != 0) {
                lateAtMicros = response.getLateAt();
                retry(part, SqlState.UNAVAILABLE.error("the write reached it after its deadline"));
            } else if (response.getSequenceTaken()) {
                changeId(part);
            } else if (response.getTooEarly()) {
                awaitTurn(part);
            } else {
                succeed(part, response);
            }
        });
    }

    static boolean leavesDoubt(MinitableException error) {
        return error instanceof NoAnswerException silence
                ? silence.mayHaveArrived()
                : error.is(SqlState.OUTCOME_UNKNOWN) || error.is(SqlState.INTERNAL_ERROR);
    }

    /** A request stamped 0 is never applied, so whatever became of its attempts, there is nothing to doubt. */
    private void restamp(Part part, long tabletTime) {
        writer.saw(tabletTime);
        part.attempts.forgetCopies();
        MinitableException tooOld = SqlState.UNAVAILABLE.error("the retry was too old for the tablet to judge");
        if (part.inDoubt && part.firstSent != 0) {
            fail(part, tooOld);
        } else {
            retry(new Part(part.writes, part.clientId, writer.recentTimestamp(), false, part.attempts), tooOld);
        }
    }

    /**
     * This process was restored with its memory, and its other life went on under the same id. The writes go again under a
     * new one, unless the tablet may have let a later write to their keys pass them, or they may have been applied.
     */
    private void changeId(Part part) {
        window.abandon(part.clientId);
        part.attempts.forgetCopies();
        String cause =
                "the tablet has seen this client's sequence number before, as after a restore from a memory snapshot";
        if ((part.inDoubt && part.firstSent != 0) || request.isFollowed()) {
            fail(part, SqlState.SERIALIZATION_FAILURE.error(cause, "Nothing was written. Try again."));
        } else {
            retry(
                    new Part(part.writes, window.clientId(), part.firstSent, false, part.attempts),
                    SqlState.UNAVAILABLE.error(cause));
        }
    }

    /**
     * Sends writes that came too early again, once those that they follow have succeeded. If one of those fails, or they come
     * too early again, that takes the end of all earlier requests, which may be for a tablet that is down.
     */
    private void awaitTurn(Part part) {
        if (request.oldest.isDone() && window.finishedBelow() < request.sequence) {
            retry(part, SqlState.UNAVAILABLE.error("an earlier write to one of its keys was left in doubt"));
            return;
        }
        var turn = new CompletableFuture<Void>();
        turn.thenRun(() -> route(part));
        request.oldest.thenRun(() -> Futures.complete(turn));
        CompletableFuture<?>[] followed = part.writes.stream()
                .flatMap(write -> write.takeFollowedResult().stream())
                .toArray(CompletableFuture<?>[]::new);
        if (followed.length > 0) {
            CompletableFuture.allOf(followed).thenRunAsync(() -> Futures.complete(turn), servers.loop());
        }
    }

    private void retry(Part part, MinitableException cause) {
        part.attempts.retry(part.firstKey(), cause, () -> route(part), error -> fail(part, error));
    }

    private void succeed(Part part, WriteResponse response) {
        window.noteServed();
        List<Long> results = response.getCommitTimestampsList();
        long latest = 0;
        for (long result : results) {
            latest = Math.max(latest, result);
        }
        if (latest > 0) {
            writer.saw(latest);
        }
        if (results.contains(LOCKED)) {
            window.park(IntStream.range(0, results.size())
                    .filter(i -> results.get(i) == LOCKED)
                    .mapToObj(part.writes::get)
                    .collect(Collectors.toSet()));
        }
        MinitableException refusal = null;
        for (int i = 0; i < results.size(); i++) {
            PendingWrite write = part.writes.get(i);
            if (write.isParked()) {
                if (results.get(i) > 0) {
                    write.result.completeExceptionally(
                            SqlState.INTERNAL_ERROR.error("a write has overtaken one that waits for a lock"));
                }
            } else if (results.get(i) >= 0) {
                write.result.complete(new WriteResult(results.get(i)));
            } else {
                if (refusal == null || request.order == WriteRequest.Order.TOGETHER) {
                    refusal = Refusals.of(results.get(i), write.write.key());
                }
                write.result.completeExceptionally(refusal);
            }
        }
        finish(part.with(part.writes.subList(0, results.size()), part.attempts));
        if (results.size() < part.writes.size()) {
            goOn(part, results.size());
        }
    }

    /** The tablet has answered only for the first writes. It is at work, so the others get their whole time anew. */
    private void goOn(Part part, int answered) {
        writesAnAttempt = 2 * answered;
        deadlineNanos = servers.loop().nanoTime() + writer.timeout().toNanos();
        Part rest = part.with(part.writes.subList(answered, part.writes.size()), newAttempts());
        if (request.order == WriteRequest.Order.TOGETHER) {
            route(rest);
        } else {
            routeBehind(part.writes.get(answered - 1), rest);
        }
    }

    private void fail(Part part, MinitableException cause) {
        MinitableException error = cause;
        request.giveUp(part.clientId);
        if (part.inDoubt && part.firstSent != 0) {
            error = SqlState.OUTCOME_UNKNOWN.error(
                    "the write may or may not have been applied: " + cause.getMessage(), "Read the row to find out.");
        }
        for (PendingWrite write : part.writes) {
            if (!write.isParked()) {
                write.result.completeExceptionally(error);
            }
        }
        finish(part);
    }

    private void finish(Part part) {
        unfinished -= part.writes.size();
        if (unfinished == 0 && !part.writes.isEmpty()) {
            onFinished.run();
        }
    }
}
