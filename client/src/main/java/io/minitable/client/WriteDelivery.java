package io.minitable.client;

import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.Redirect;
import io.minitable.protocol.WriteRequest;
import io.minitable.protocol.WriteResponse;
import io.minitable.rpc.NoAnswerException;
import io.minitable.rpc.methods.TabletMethods;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Takes one request's writes to their tablet, exactly once. Every attempt has the same sequence number, by which a
 * tablet knows a retry. If the tablet turns out to have split, each child gets its part under that number, since each
 * has inherited the record of whether the whole was applied.
 */
final class WriteDelivery {
    private final Servers servers;
    private final Routes routes;
    private final Writer writer;
    private final RequestWindow window;
    private final RequestWindow.Request request;
    private final Runnable onFinished;
    private int unfinished;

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

    WriteDelivery(Servers servers, Routes routes, Writer writer, RequestWindow.Request request, Runnable onFinished) {
        this.servers = servers;
        this.routes = routes;
        this.writer = writer;
        this.window = request.window();
        this.request = request;
        this.unfinished = request.writes.size();
        this.onFinished = onFinished;
    }

    void start() {
        route(new Part(request.writes, window.clientId(), writer.recentTimestamp(), false, newAttempts()));
    }

    private Attempts<WriteResponse> newAttempts() {
        long leftNanos =
                request.writes.getFirst().deadlineNanos - servers.loop().nanoTime();
        return new Attempts<>(servers, routes, Duration.ofNanos(leftNanos));
    }

    private void route(Part part) {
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

    /** Keeps the order of writes that cannot go together: those from {@code cut} on wait for the ones before them. */
    private void routeInTurn(Part part, int cut) {
        List<PendingWrite> writes = part.writes;
        Part rest = part.with(writes.subList(cut, writes.size()), newAttempts());
        writes.get(cut - 1).result.whenComplete((result, failure) -> {
            if (failure != null) {
                fail(rest, MinitableException.from(failure));
            } else if (WriteChain.stopsAt(request.order, result)) {
                rest.writes.forEach(write -> write.result.complete(result));
                finish(rest);
            } else {
                route(rest);
            }
        });
        route(part.with(writes.subList(0, cut), newAttempts()));
    }

    private void send(Routes.Route route, Part part) {
        WriteRequest.Builder attempt = WriteRequest.newBuilder()
                .setTableId(routes.tableId())
                .setTabletId(route.tablet().getTabletId())
                .setClientId(part.clientId)
                .setFingerprint(request.fingerprint)
                .setSequence(request.sequence)
                .setFinishedBelow(window.finishedBelow())
                .addAllGivenUp(window.givenUp())
                .setAfterTimestamp(writer.latestTimestamp())
                .setFirstSentTimestamp(part.firstSent)
                .setFollowsCatalog(writer.followsCatalog())
                .setOrder(request.order);
        for (PendingWrite write : part.writes) {
            attempt.addMutations(write.toMutation());
        }
        NodeRef node = route.target();
        part.attempts
                .ask(route, TabletMethods.WRITE, attempt.build(), Attempts.PATIENCE)
                .whenComplete((response, callFailure) -> {
                    Throwable failure = routes.outcome(route, callFailure);
                    if (failure != null) {
                        MinitableException error = MinitableException.from(failure);
                        routes.missed(route, node, Redirect.getDefaultInstance(), error);
                        retry(
                                new Part(
                                        part.writes,
                                        part.clientId,
                                        part.firstSent,
                                        part.inDoubt || leavesDoubt(error),
                                        part.attempts),
                                error);
                    } else if (response.hasRedirect()) {
                        MinitableException error = Attempts.redirected(response.getRedirect());
                        routes.missed(route, node, response.getRedirect(), error);
                        retry(part, error);
                    } else if (response.hasTooOldAt()) {
                        restamp(part, response.getTooOldAt());
                    } else if (response.getSequenceTaken()) {
                        changeId(part);
                    } else if (response.getToDroppedColumnsCount() > 0) {
                        refuse(part, Set.copyOf(response.getToDroppedColumnsList()));
                    } else if (response.getTooEarly()) {
                        request.oldest.thenRun(() -> route(part));
                    } else {
                        succeed(part, response);
                    }
                });
    }

    private static boolean leavesDoubt(MinitableException error) {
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

    /** Fails the writes at these positions, which have values for dropped columns, and sends the others again. */
    private void refuse(Part part, Set<Integer> positions) {
        Map<Boolean, List<PendingWrite>> isStale =
                part.writes.stream().collect(Collectors.partitioningBy(write -> positions.contains(write.position)));
        List<PendingWrite> stale = Objects.requireNonNull(isStale.get(true));
        List<PendingWrite> others = Objects.requireNonNull(isStale.get(false));
        MinitableException error = SqlState.UNDEFINED_COLUMN.error(
                "the write has a value for a column that has been dropped",
                "Open the table again, to see the columns that it has now.");
        if (request.order == WriteRequest.Order.TOGETHER) {
            fail(part.with(stale, part.attempts), error);
            if (!others.isEmpty()) {
                route(part.with(others, newAttempts()));
            }
        } else if (positions.contains(part.writes.getFirst().position)) {
            fail(part, error);
        } else {
            routeInTurn(part, part.writes.indexOf(stale.getFirst()));
        }
    }

    private void retry(Part part, MinitableException cause) {
        part.attempts.retry(part.firstKey(), cause, () -> route(part), error -> fail(part, error));
    }

    private void succeed(Part part, WriteResponse response) {
        for (int i = 0; i < part.writes.size(); i++) {
            if (response.getCommitTimestamps(i) != 0) {
                writer.saw(response.getCommitTimestamps(i));
            }
        }
        for (int i = 0; i < part.writes.size(); i++) {
            part.writes.get(i).result.complete(new WriteResult(response.getCommitTimestamps(i)));
        }
        finish(part);
    }

    private void fail(Part part, MinitableException cause) {
        MinitableException error = cause;
        request.giveUp(part.clientId);
        if (part.inDoubt && part.firstSent != 0) {
            error = SqlState.OUTCOME_UNKNOWN.error(
                    "the write may or may not have been applied: " + cause.getMessage(), "Read the row to find out.");
        }
        for (PendingWrite write : part.writes) {
            write.result.completeExceptionally(error);
        }
        finish(part);
    }

    private void finish(Part part) {
        unfinished -= part.writes.size();
        if (unfinished == 0) {
            onFinished.run();
        }
    }
}
