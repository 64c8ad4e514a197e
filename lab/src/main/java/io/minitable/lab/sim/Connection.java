package io.minitable.lab.sim;

import com.google.protobuf.ByteString;
import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.client.Row;
import io.minitable.client.TableWrite;
import io.minitable.client.Write;
import io.minitable.client.WriteResult;
import io.minitable.control.agent.NodeAgent;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.lab.sim.history.Attempt;
import io.minitable.lab.sim.history.History;
import io.minitable.lab.sim.history.Version;
import io.minitable.protocol.Mutation;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.ClusterClock;
import io.minitable.simulation.VirtualProcess;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A client that lasts for one life of a gateway, and records in the history all that it sends and gets back. */
final class Connection {
    private static final int MAX_IN_FLIGHT = 24;

    final VirtualProcess process;
    final NodeAgent agent;
    final MinitableClient client;

    /** Names the client in the history. */
    final long writer;

    private final History history;
    private final RandomGenerator random;
    private int inFlight;

    /** A write that is in the history, and is about to be sent. */
    record Recorded(Attempt attempt, TableWrite write) {}

    Connection(SimulatedNode gateway, History history, RandomGenerator random) {
        this.process = gateway.process();
        this.agent = gateway.agent();
        this.history = history;
        this.random = random;
        this.writer = history.newWriter();
        this.client = MinitableClient.on(
                process, SimulatedCluster.CONTROLLERS, ClientOptions.DEFAULTS.withTimeout(Duration.ofMinutes(5)));
    }

    /** From now on it hears of catalogs, routes and forces, as the client of a real gateway does. */
    void followTheCluster() {
        agent.onCatalog(process.loop(), client::follow);
        client.followRoutes();
        client.keepOff(agent::shunnedTabletIds);
    }

    boolean isIdle() {
        return inFlight == 0;
    }

    boolean isFull() {
        return inFlight >= MAX_IN_FLIGHT;
    }

    CompletableFuture<Version> get(Catalog.Table table, Key key) {
        long invokedNanos = history.nowNanos();
        CompletableFuture<Version> read = client.table(table).get(key).thenApply(Connection::version);
        track(read, (version, _) -> {
            if (version != null) {
                history.key(table.id(), key).read(history.since(invokedNanos), version);
            }
        });
        return read;
    }

    static Version version(Optional<Row> row) {
        return row.map(Connection::version).orElse(Version.ABSENT);
    }

    static Version version(Row row) {
        return Workload.version(row.key(), row.bytes(), row.commitTimestamp());
    }

    /** @param by a writer whose writes to a key have to keep their order */
    Recorded prepare(long by, Catalog.Table table, Key key, Mutation.Kind kind, long ifTimestamp) {
        Attempt attempt = history.attempt(by, table.id(), key, kind, ifTimestamp);
        ByteString value = switch (kind) {
            case DELETE -> ByteString.EMPTY;
            case UPDATE -> table.schema().encodePatch(Map.of(1, attempt.value()));
            default -> Workload.SCHEMA.encode(List.of(0L, attempt.value()));
        };
        return new Recorded(attempt, new TableWrite(client.table(table), new Write(kind, key, value, ifTimestamp)));
    }

    void write(Catalog.Table table, Key key, Mutation.Kind kind, long ifTimestamp) {
        write(prepare(writer, table, key, kind, ifTimestamp));
    }

    void write(Recorded single) {
        track(
                single.write().table().write(single.write().write()).thenApply(WriteResult::commitTimestamp),
                (timestamp, failure) -> settle(single.attempt(), timestamp, failure));
    }

    /** As a Java program commits: all the writes at once, and none if a condition fails. */
    CompletableFuture<Long> commit(String kind, List<Recorded> writes) {
        List<Attempt> attempts = writes.stream().map(Recorded::attempt).toList();
        history.together(() -> attempts);
        CompletableFuture<Long> commit =
                client.commit(writes.stream().map(Recorded::write).toList());
        track(commit, (timestamp, failure) -> {
            attempts.forEach(attempt -> settle(attempt, timestamp, failure));
            countCommit(kind, failure);
        });
        return commit;
    }

    /** As a gateway commits. It has no place among the client's other writes until they are staged, so give them a writer of their own. */
    CompletableFuture<Long> commitInSteps(String kind, List<Recorded> writes, SlowCommit.Terms terms) {
        var steps = new SlowCommit(
                this, history, random, writes.stream().map(Recorded::write).toList(), terms);
        history.together(() -> IntStream.range(0, writes.size())
                .filter(steps::includes)
                .mapToObj(index -> writes.get(index).attempt())
                .toList());
        CompletableFuture<Long> commit = steps.run();
        track(commit, (timestamp, failure) -> {
            for (int i = 0; i < writes.size(); i++) {
                if (steps.includes(i)) {
                    settle(writes.get(i).attempt(), timestamp, failure);
                } else {
                    writes.get(i).attempt().refused();
                }
            }
            countCommit(kind, failure);
        });
        return commit;
    }

    CompletableFuture<Long> snapshot(List<Catalog.Table> tables) {
        CompletableFuture<Long> read = new Snapshot(process, history, random)
                .read(tables.stream().map(client::table).toList());
        track(read, (_, failure) -> history.count(failure == null ? "snapshots read" : "snapshots failed"));
        return read;
    }

    private void settle(Attempt attempt, @Nullable Long timestamp, @Nullable Throwable failure) {
        if (timestamp != null) {
            history.answered(attempt, timestamp);
        } else if (failure != null && !MinitableException.from(failure).is(SqlState.OUTCOME_UNKNOWN)) {
            attempt.refused();
        }
    }

    private void countCommit(String kind, @Nullable Throwable failure) {
        history.count("commits " + kind + " "
                + (failure == null
                        ? "committed"
                        : MinitableException.from(failure).state().code()));
        ClusterClock.Bounds clock = agent.clock().bounds();
        if (failure == null && clock.lowerMicros() < clock.reachedMicros()) {
            history.count("commits under a stopped clock");
        }
    }

    /** The connection is not idle until the operation has ended. The outcome is given in a task of its own. */
    <T> void track(CompletableFuture<T> operation, BiConsumer<@Nullable T, @Nullable Throwable> outcome) {
        inFlight++;
        var _ = operation.whenComplete((result, failure) -> process.execute(() -> {
            inFlight--;
            Workload.requireExpected(failure);
            outcome.accept(result, failure);
        }));
    }
}
