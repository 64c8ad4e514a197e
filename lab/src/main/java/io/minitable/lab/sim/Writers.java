package io.minitable.lab.sim;

import io.minitable.client.Row;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.lab.sim.history.History;
import io.minitable.lab.sim.history.Version;
import io.minitable.protocol.Mutation;
import io.minitable.rpc.cluster.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One gateway's use of the source: every kind of write, commits and reads, on few keys so that they collide. */
final class Writers {
    private static final List<Mutation.Kind> KINDS = List.of(
            Mutation.Kind.PUT, Mutation.Kind.PUT, Mutation.Kind.INSERT, Mutation.Kind.UPDATE, Mutation.Kind.DELETE);

    private final SimulatedNode gateway;
    private final History history;
    private final RandomGenerator random;
    private @Nullable Connection connection;
    private boolean followsTheCluster;

    Writers(SimulatedNode gateway, History history, RandomGenerator random) {
        this.gateway = gateway;
        this.history = history;
        this.random = random;
    }

    /** The clients of the gateway's later lives do so too. */
    void followTheCluster() {
        connection().followTheCluster();
        followsTheCluster = true;
    }

    boolean isIdle() {
        return connection().isIdle();
    }

    /** Starts a read or a small batch of writes, unless too many are unfinished. */
    void act(Catalog.Table table) {
        if (connection().isFull()) {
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
        return connection().get(table, key);
    }

    /** Writes a row whatever it holds now. */
    void put(Catalog.Table table, Key key) {
        connection().write(table, key, Mutation.Kind.PUT, 0);
    }

    /** Commits every eighth row of each table, whatever they hold now. */
    CompletableFuture<Long> putAcross(List<Catalog.Table> tables) {
        Connection current = connection();
        List<Connection.Recorded> writes = new ArrayList<>();
        for (Catalog.Table table : tables) {
            for (long id = 0; id < Workload.KEYS; id += 8) {
                writes.add(current.prepare(current.writer, table, Key.of(id), Mutation.Kind.PUT, 0));
            }
        }
        return current.commit("list", writes);
    }

    private void scan(Catalog.Table table) {
        long invokedNanos = history.nowNanos();
        KeyRange keys = new KeyRange(anyKey(), Key.EMPTY);
        connection().track(connection().client.table(table).scanPage(keys, 8), (page, _) -> {
            if (page != null) {
                Map<Key, Version> rows = page.rows().stream().collect(Collectors.toMap(Row::key, Connection::version));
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
        Mutation.Kind kind = Faults.any(KINDS, random);
        connection().write(table, key, kind, anyCondition(table, key, kind));
    }

    private long anyCondition(Catalog.Table table, Key key, Mutation.Kind kind) {
        boolean conditional = kind != Mutation.Kind.INSERT && random.nextInt(4) == 0;
        return conditional ? history.key(table.id(), key).latestTimestamp() : 0;
    }

    /** Starts a commit to some of these tables. One in eight has dozens of rows. */
    void commit(List<Catalog.Table> tables) {
        Connection current = connection();
        boolean isInSteps = random.nextInt(3) == 0;
        long writer = isInSteps ? history.newWriter() : current.writer;
        int size = random.nextInt(8) == 0 ? random.nextInt(2 * Workload.KEYS) + 1 : random.nextInt(2, 6);
        List<Connection.Recorded> writes = new ArrayList<>();
        for (Key key : Stream.generate(this::anyKey).limit(size).distinct().toList()) {
            Catalog.Table table = Faults.any(tables, random);
            // A list fails as a whole if a condition does, so it has few.
            boolean isPlain = random.nextInt(isInSteps ? 2 : size) > 0;
            Mutation.Kind kind = isPlain ? Mutation.Kind.PUT : Faults.any(KINDS, random);
            writes.add(current.prepare(writer, table, key, kind, isPlain ? 0 : anyCondition(table, key, kind)));
        }
        var _ = isInSteps
                ? current.commitInSteps("steps", writes, SlowCommit.Terms.SKIPPING_MISSES)
                : current.commit("list", writes);
    }

    /** That of the gateway's present life. */
    Connection connection() {
        if (connection == null || !connection.process.equals(gateway.process())) {
            connection = new Connection(gateway, history, random);
            if (followsTheCluster) {
                connection.followTheCluster();
            }
        }
        return connection;
    }

    private Key anyKey() {
        return Key.of(
                random.nextLong(random.nextBoolean() ? Workload.KEYS : Workload.KEYS / 8) * 8 % (Workload.KEYS - 1));
    }
}
