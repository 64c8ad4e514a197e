package io.minitable.lab.sim;

import com.google.protobuf.ByteString;
import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.client.Row;
import io.minitable.client.TableWrite;
import io.minitable.client.Write;
import io.minitable.client.WriteResult;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.lab.sim.history.Attempt;
import io.minitable.lab.sim.history.History;
import io.minitable.lab.sim.history.Version;
import io.minitable.protocol.Mutation;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.simulation.VirtualProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One gateway's use of the source: every kind of write, commits, reads and snapshots, on few keys so that they collide. */
final class Writers {
    private static final int MAX_IN_FLIGHT = 24;

    private final SimulatedNode gateway;
    private final History history;
    private final RandomGenerator random;
    private @Nullable Connection connection;

    /** A client, which lasts for one life of the gateway. */
    private static final class Connection {
        final VirtualProcess process;
        final MinitableClient client;
        final long writer;
        int inFlight;

        Connection(VirtualProcess process, long writer) {
            this.writer = writer;
            this.process = process;
            this.client = MinitableClient.on(
                    process, SimulatedCluster.CONTROLLERS, ClientOptions.DEFAULTS.withTimeout(Duration.ofMinutes(5)));
        }
    }

    Writers(SimulatedNode gateway, History history, RandomGenerator random) {
        this.gateway = gateway;
        this.history = history;
        this.random = random;
    }

    boolean isIdle() {
        return connection().inFlight == 0;
    }

    /** Starts a read or a small batch of writes, unless too many are unfinished. */
    void act(Catalog.Table table) {
        if (connection().inFlight >= MAX_IN_FLIGHT) {
            return;
        }
        switch (random.nextInt(12)) {
            case 0, 1, 2 -> {
                var _ = get(table, anyKey());
            }
            case 3 -> scan(table);
            default -> IntStream.rangeClosed(0, random.nextInt(3)).forEach(_ -> write(table, anyKey()));
        }
    }

    CompletableFuture<?> get(Catalog.Table table, Key key) {
        long invokedNanos = history.nowNanos();
        CompletableFuture<Optional<Row>> read = connection().client.table(table).get(key);
        track(read, (row, _) -> {
            if (row != null) {
                history.key(table.id(), key)
                        .read(
                                history.since(invokedNanos),
                                row.map(Writers::version).orElse(Version.ABSENT));
            }
        });
        return read;
    }

    /** Writes a row whatever it holds now. */
    void put(Catalog.Table table, Key key) {
        write(table, key, Mutation.Kind.PUT, 0);
    }

    private void scan(Catalog.Table table) {
        long invokedNanos = history.nowNanos();
        KeyRange keys = new KeyRange(anyKey(), Key.EMPTY);
        track(connection().client.table(table).scanPage(keys, 8), (page, _) -> {
            if (page != null) {
                Map<Key, Version> rows = page.rows().stream().collect(Collectors.toMap(Row::key, Writers::version));
                Workload.keys()
                        .filter(key -> keys.contains(key)
                                && page.rest()
                                        .filter(rest -> rest.contains(key))
                                        .isEmpty())
                        .forEach(key -> history.key(table.id(), key)
                                .read(history.since(invokedNanos), rows.getOrDefault(key, Version.ABSENT)));
            }
        });
    }

    private void write(Catalog.Table table, Key key) {
        Mutation.Kind kind = anyKind();
        write(table, key, kind, anyCondition(table, key, kind));
    }

    private Mutation.Kind anyKind() {
        return Faults.any(
                List.of(
                        Mutation.Kind.PUT,
                        Mutation.Kind.PUT,
                        Mutation.Kind.INSERT,
                        Mutation.Kind.UPDATE,
                        Mutation.Kind.DELETE),
                random);
    }

    private long anyCondition(Catalog.Table table, Key key, Mutation.Kind kind) {
        boolean conditional = kind != Mutation.Kind.INSERT && random.nextInt(4) == 0;
        return conditional ? history.key(table.id(), key).latestTimestamp() : 0;
    }

    private void write(Catalog.Table table, Key key, Mutation.Kind kind, long ifTimestamp) {
        Attempt attempt = history.attempt(connection().writer, table.id(), key, kind, ifTimestamp);
        TableWrite write = encode(table, key, kind, ifTimestamp, attempt);
        track(
                write.table().write(write.write()).thenApply(WriteResult::commitTimestamp),
                (timestamp, failure) -> settle(attempt, timestamp, failure));
    }

    private TableWrite encode(Catalog.Table table, Key key, Mutation.Kind kind, long ifTimestamp, Attempt attempt) {
        ByteString value = switch (kind) {
            case DELETE -> ByteString.EMPTY;
            case UPDATE -> table.schema().encodePatch(Map.of(1, attempt.value()));
            default -> Workload.SCHEMA.encode(List.of(0L, attempt.value()));
        };
        return new TableWrite(connection().client.table(table), new Write(kind, key, value, ifTimestamp));
    }

    private void settle(Attempt attempt, @Nullable Long timestamp, @Nullable Throwable failure) {
        if (timestamp != null) {
            history.answered(attempt, timestamp);
        } else if (failure != null && !MinitableException.from(failure).is(SqlState.OUTCOME_UNKNOWN)) {
            attempt.refused();
        }
    }

    /** Starts a commit to some of these tables, or a snapshot of them all, unless too many operations are unfinished. */
    void actOnAll(List<Catalog.Table> tables) {
        Connection current = connection();
        if (current.inFlight >= MAX_IN_FLIGHT) {
            return;
        }
        if (random.nextInt(4) == 0) {
            var snapshot = new Snapshot(current.process, history, random);
            track(snapshot.read(tables.stream().map(current.client::table).toList()), (_, _) -> {});
        } else {
            commit(tables, current.client.hasAtomicCommits() && random.nextInt(3) == 0);
        }
    }

    private void commit(List<Catalog.Table> tables, boolean isSlow) {
        // A slow one has no place among its client's other writes until it is staged.
        long writer = isSlow ? history.newWriter() : connection().writer;
        List<Attempt> attempts = new ArrayList<>();
        List<TableWrite> writes = new ArrayList<>();
        for (Key key : Stream.generate(this::anyKey)
                .limit(random.nextInt(2, 6))
                .distinct()
                .toList()) {
            Catalog.Table table = Faults.any(tables, random);
            Mutation.Kind kind = random.nextInt(isSlow ? 2 : 4) == 0 ? anyKind() : Mutation.Kind.PUT;
            long ifTimestamp = anyCondition(table, key, kind);
            attempts.add(history.attempt(writer, table.id(), key, kind, ifTimestamp));
            writes.add(encode(table, key, kind, ifTimestamp, attempts.getLast()));
        }
        if (!isSlow) {
            history.together(() -> attempts);
            track(
                    connection().client.commit(writes),
                    (timestamp, failure) -> attempts.forEach(attempt -> settle(attempt, timestamp, failure)));
            return;
        }
        var commit = new SlowCommit(connection().process, random, connection().client, writes);
        history.together(() -> IntStream.range(0, attempts.size())
                .filter(commit::includes)
                .mapToObj(attempts::get)
                .toList());
        track(commit.run(), (timestamp, failure) -> {
            for (int i = 0; i < attempts.size(); i++) {
                if (commit.includes(i)) {
                    settle(attempts.get(i), timestamp, failure);
                } else {
                    attempts.get(i).refused();
                }
            }
        });
    }

    private <T> void track(CompletableFuture<T> operation, BiConsumer<@Nullable T, @Nullable Throwable> outcome) {
        Connection current = connection();
        current.inFlight++;
        var _ = operation.whenComplete((result, failure) -> current.process.execute(() -> {
            current.inFlight--;
            Workload.requireExpected(failure);
            outcome.accept(result, failure);
        }));
    }

    private Connection connection() {
        if (connection == null || !connection.process.equals(gateway.process())) {
            connection = new Connection(gateway.process(), history.newWriter());
        }
        return connection;
    }

    private Key anyKey() {
        return Key.of(
                random.nextLong(random.nextBoolean() ? Workload.KEYS : Workload.KEYS / 8) * 8 % (Workload.KEYS - 1));
    }

    private static Version version(Row row) {
        return Workload.version(row.key(), row.bytes(), row.commitTimestamp());
    }
}
