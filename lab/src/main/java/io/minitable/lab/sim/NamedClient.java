package io.minitable.lab.sim;

import io.minitable.core.Key;
import io.minitable.core.Rate;
import io.minitable.core.Sample;
import io.minitable.lab.sim.history.History;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.rpc.Futures;
import io.minitable.rpc.cluster.Catalog;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One gateway's statements on the names of the {@link Migrations}. Each binds its names as a real one does, may stall, and then goes on. */
final class NamedClient {
    private static final int KEYS_APART = 8;

    private final SimulatedNode gateway;
    private final Analyst analyst;
    private final History history;
    private final RandomGenerator random;
    private @Nullable Connection connection;

    /** A name in one catalog. */
    private record Bound(
            String name, Catalog.Table table, @Nullable ViewDescriptor view) {
        static Bound of(String name, Catalog catalog) {
            ViewDescriptor view = catalog.views().named(name).orElse(null);
            return new Bound(
                    name,
                    catalog.requireTable(
                            view == null ? name : view.getSources(0).getName()),
                    view);
        }

        long start() {
            return Math.max(table.startMicros(), view == null ? 0 : view.getStartMicros());
        }

        boolean holdsIn(Catalog catalog) {
            return !catalog.hasEnded(table) && (view == null || !catalog.hasEnded(view));
        }
    }

    NamedClient(SimulatedNode gateway, Analyst analyst, History history, RandomGenerator random) {
        this.gateway = gateway;
        this.analyst = analyst;
        this.history = history;
        this.random = random;
    }

    /** Records a write to any of a few keys, under the name that the table has here. */
    static Connection.Recorded put(
            Connection connection, Catalog.Table table, History history, RandomGenerator random) {
        Key key = Key.of(KEYS_APART * random.nextLong(Workload.KEYS / KEYS_APART));
        Connection.Recorded put = connection.prepare(history.newWriter(), table, key, Mutation.Kind.PUT, 0);
        history.replay().noteWrite(table.name(), key, put.attempt());
        return put;
    }

    boolean isIdle() {
        return connection == null || !connection.process.isAlive() || connection.isIdle();
    }

    /** Starts a statement. */
    void act() {
        if (!gateway.isRunning()) {
            return;
        }
        if (connection == null || !connection.process.equals(gateway.process())) {
            connection = new Connection(gateway, history, random);
        }
        Connection current = connection;
        Catalog catalog = current.agent.catalog();
        if (current.isFull() || !current.agent.catalogVouchedFor().isDone() || !catalog.hasRelation(Migrations.VIEW)) {
            return;
        }
        Bound table = Bound.of(
                Faults.any(
                        Migrations.NAMES.stream().filter(catalog::hasRelation).toList(), random),
                catalog);
        Bound log = Bound.of(Migrations.LOG, catalog);
        Bound read = random.nextBoolean() ? table : Bound.of(Migrations.VIEW, catalog);
        long beganNanos = history.nowNanos();
        int choice = random.nextInt(5);
        if (choice == 0) {
            // A sample server that dies never answers.
            var _ = readSample(current, read, beganNanos);
            return;
        }
        current.track(
                switch (choice) {
                    case 1 ->
                        awaitStart(current, table)
                                .thenRun(() -> current.write(put(current, table.table, history, random)));
                    case 2 -> awaitStart(current, table).thenCompose(_ -> commit(current, List.of(table, log)));
                    default ->
                        awaitStart(current, read).thenCompose(_ -> readSource(current, List.of(read, log), beganNanos));
                },
                (_, _) -> {});
    }

    /** Waits for the name's start, and now and then for longer. */
    private CompletableFuture<Void> awaitStart(Connection current, Bound name) {
        Duration stall = Duration.ofMillis(random.nextInt(4) == 0 ? random.nextInt(600) : 0);
        return current.client
                .awaitStart(name.start(), current.agent.clock())
                .thenCompose(_ -> current.process.after(stall));
    }

    private CompletableFuture<Void> commit(Connection current, List<Bound> tables) {
        return current.commitInSteps(
                        "by name",
                        tables.stream()
                                .map(name -> put(current, name.table, history, random))
                                .toList(),
                        SlowCommit.Terms.ALL_OR_NONE)
                .thenRun(() -> {});
    }

    private CompletableFuture<Void> readSource(Connection current, List<Bound> names, long beganNanos) {
        return current.snapshot(names.stream().map(Bound::table).toList())
                .thenCompose(at -> answer(current, names, at, beganNanos));
    }

    /** At the watermark, or at a recent write's timestamp as with {@code read_at}. */
    private CompletableFuture<Void> readSample(Connection current, Bound name, long beganNanos) {
        return analyst.readWatermark(name.table.id()).thenCompose(reading -> {
            long watermark = reading.watermark(name.table.id());
            long at = random.nextBoolean()
                    ? watermark
                    : Math.min(watermark, history.recentTimestamp(random).orElse(0L));
            return at < name.start() || !name.holdsIn(reading.catalog())
                    ? Futures.done()
                    : analyst.read(name.table, Sample.ofRows(Rate.WHOLE), at)
                            .thenComposeAsync(_ -> answer(current, List.of(name), at, beganNanos), current.process);
        });
    }

    /** A statement whose names have ended meanwhile gives no answer, and starts over. */
    private CompletableFuture<Void> answer(Connection current, List<Bound> names, long at, long beganNanos) {
        return current.agent.catalogVouchedFor().thenRun(() -> {
            if (names.stream().allMatch(name -> name.holdsIn(current.agent.catalog()))) {
                names.forEach(name -> history.replay().noteUse(name.name, name.table.id(), at, beganNanos));
            } else {
                history.count("reads of names that had ended");
            }
        });
    }
}
