package io.minitable.client;

import com.google.protobuf.MessageLite;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.TableSchema;
import io.minitable.protocol.GetRequest;
import io.minitable.protocol.LocateRequest;
import io.minitable.protocol.SweepRequest;
import io.minitable.protocol.SweptPage;
import io.minitable.protocol.TabletRoute;
import io.minitable.protocol.WriteRequest;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.ControllerChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** A client's routes and queues for one table, and the way to them from other threads. */
final class TableSession {
    private static final int ROUTES_A_PAGE = 2_000;

    private final Environment environment;
    private final ControllerChannel controllers;
    private final Admission admission;
    private final Duration timeout;
    private final Routes routes;
    private final WriteQueues queues;
    private final CommitSteps steps;
    private final SendTurns turns;
    private final Servers servers;
    private final Writer writer;

    TableSession(
            long tableId,
            Environment environment,
            ControllerChannel controllers,
            Writer writer,
            SendTurns turns,
            Servers servers,
            Admission admission,
            Duration timeout) {
        this.environment = environment;
        this.controllers = controllers;
        this.admission = admission;
        this.timeout = timeout;
        this.routes = new Routes(tableId, environment.loop(), controllers);
        this.queues = new WriteQueues(servers, routes, writer, turns);
        this.steps = new CommitSteps(servers, routes);
        this.turns = turns;
        this.servers = servers;
        this.writer = writer;
    }

    /** For use on the loop only. */
    CommitSteps steps() {
        return steps;
    }

    /** For use on the loop only. */
    WriteQueues queues() {
        return queues;
    }

    long latestStart() {
        return writer.latestStart();
    }

    boolean isOf(Writer client) {
        return writer.equals(client);
    }

    /** Takes the ids of the tablets that forces have given up. */
    void abandon(List<Long> tabletIds) {
        routes.abandon(tabletIds);
    }

    List<CompletableFuture<WriteResult>> write(List<Write> writes, Giver giver) {
        List<Write> given = List.copyOf(writes);
        return admission.whileOpen(() -> admit(given, giver));
    }

    private List<CompletableFuture<WriteResult>> admit(List<Write> writes, Giver giver) {
        List<CompletableFuture<WriteResult>> results = new ArrayList<>(writes.size());
        List<PendingWrite> admitted = new ArrayList<>(writes.size());
        for (Write write : writes) {
            if (!admission.tryAdmit(write)) {
                // Only writes that are on their way can make room.
                enqueue(admitted);
                admitted = new ArrayList<>();
                try {
                    admission.admit(write, giver.check());
                } catch (RuntimeException reason) {
                    if (results.isEmpty()) {
                        throw reason;
                    }
                    results.addAll(Collections.nCopies(
                            writes.size() - results.size(), CompletableFuture.failedFuture(reason)));
                    return results;
                }
            }
            results.add(track(write, giver, admitted));
        }
        enqueue(admitted);
        return results;
    }

    Optional<CompletableFuture<WriteResult>> tryWrite(Write write, Giver giver) {
        return admission.whileOpen(() -> {
            if (!admission.tryAdmit(write)) {
                return Optional.empty();
            }
            List<PendingWrite> admitted = new ArrayList<>(1);
            CompletableFuture<WriteResult> result = track(write, giver, admitted);
            enqueue(admitted);
            return Optional.of(result);
        });
    }

    private CompletableFuture<WriteResult> track(Write write, Giver giver, List<PendingWrite> admitted) {
        long nowNanos = environment.loop().nanoTime();
        PendingWrite pending = new PendingWrite(write, giver.deadline(), nowNanos + timeout.toNanos(), null);
        Caller caller = giver.caller().get();
        pending.isAwaited = caller.givesPromptly(nowNanos);
        pending.lockPatience = giver.lockPatience();
        admitted.add(pending);
        // The caller gets a future of its own, so that cancelling it cannot free the room of a write still on its way.
        CompletableFuture<WriteResult> result = new CompletableFuture<>();
        pending.result.whenComplete((answer, failure) -> {
            caller.noteAnswer(environment.loop().nanoTime());
            admission.release(write);
            Futures.settle(result, answer, failure == null ? null : new CompletionException(failure));
        });
        return result;
    }

    /** For a table that is given no terms. Each thread is a caller. */
    Giver plainGiver() {
        return new Giver(writer::callingThread, WriteDeadline.NONE, () -> {}, KeyLockedException.NEVER);
    }

    List<CompletableFuture<WriteResult>> writeChain(
            List<Write> writes, WriteDeadline deadline, WriteRequest.Order order, Runnable check) {
        return admission.whileOpen(() -> {
            var chain = new WriteChain(
                    writes, deadline, order, queues, environment.loop(), timeout, admission.admitAll(writes, check));
            environment.loop().execute(() -> queues.add(chain));
            return chain.results();
        });
    }

    private void enqueue(List<PendingWrite> writes) {
        turns.submit(() -> writes.forEach(queues::add));
    }

    <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(TabletCall<Q, R> call) {
        return admission.read(() -> start(call));
    }

    private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> start(TabletCall<Q, R> call) {
        CompletableFuture<R> result = new CompletableFuture<>();
        turns.submit(() -> turns.atNextTurn(
                () -> routes.find(call.key()),
                () -> call.attempt(routes, new Attempts<>(servers, routes, timeout), result)));
        return result;
    }

    CompletableFuture<Map<Key, Row>> read(
            TableSchema schema, List<Key> keys, Table.RowSizes sizes, GetRequest template) {
        return admission.read(() ->
                environment.loop().submit(() -> new RowReads(schema, routes, sizes, template, this::start).read(keys)));
    }

    CompletableFuture<SweptPage> sweep(SweepRequest request, WriteDeadline deadline, Runnable check) {
        return admission.read(() -> environment
                .loop()
                .submit(() -> new SweepDelivery(servers, routes, writer, deadline, check, request).start()));
    }

    CompletableFuture<Optional<String>> knownLeader(KeyRange keys) {
        return admission.read(() -> CompletableFuture.supplyAsync(
                () -> Optional.ofNullable(routes.find(keys.start()))
                        .filter(_ -> routes.tabletAround(keys) != null)
                        .map(route -> route.target().getAddress()),
                environment.loop()));
    }

    CompletableFuture<List<KeyRange>> knownPieces(KeyRange keys) {
        return admission.read(() -> CompletableFuture.supplyAsync(
                () -> routes.pieces(keys).stream()
                        .sorted(Comparator.comparing(KeyRange::start))
                        .toList(),
                environment.loop()));
    }

    CompletableFuture<List<TabletRoute>> tablets(KeyRange keys) {
        return admission.read(() -> collectTablets(keys, new ArrayList<>()));
    }

    private CompletableFuture<List<TabletRoute>> collectTablets(KeyRange keys, List<TabletRoute> found) {
        LocateRequest request = LocateRequest.newBuilder()
                .setTableId(routes.tableId())
                .setStartKey(keys.start().toByteString())
                .setMaxRoutes(ROUTES_A_PAGE)
                .build();
        return controllers.locate(request, timeout).thenCompose(response -> {
            Optional<KeyRange> rest = Optional.empty();
            for (TabletRoute route : response.getRoutesList()) {
                KeyRange range = Messages.range(route.getKeys());
                if (range.overlaps(keys)) {
                    found.add(route);
                    rest = keys.after(range);
                }
            }
            return rest.map(more -> collectTablets(more, found))
                    .orElseGet(() -> CompletableFuture.completedFuture(found));
        });
    }
}
