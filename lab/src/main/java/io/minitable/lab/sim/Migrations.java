package io.minitable.lab.sim;

import io.minitable.control.ControlClient;
import io.minitable.lab.sim.history.History;
import io.minitable.lab.sim.history.NamedState;
import io.minitable.lab.sim.history.Replay;
import io.minitable.protocol.BlockChange;
import io.minitable.protocol.CatalogChange;
import io.minitable.protocol.CreateView;
import io.minitable.protocol.Rename;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.rpc.Futures;
import io.minitable.rpc.cluster.Catalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Truncates, renames and swaps two tables, and points a view now at one and now at the other, with and without rows in a log. Each change
 * begins as soon as the catalog shows the last, so often before that one's timestamp. {@link NamedClient}s use the names meanwhile.
 */
final class Migrations {
    private static final String PREFIX = "named_";
    static final String LOG = PREFIX + "log";
    static final String VIEW = PREFIX + "view";

    /** One of them is always free. */
    static final List<String> NAMES = List.of(PREFIX + "a", PREFIX + "b", PREFIX + "c");

    private static final Duration TICK = Duration.ofMillis(15);
    private static final Duration LONGEST_LAG = Duration.ofMinutes(2);

    private final SimulatedCluster cluster;
    private final History history;
    private final RandomGenerator random;
    private final ControlClient control;
    private final Connection connection;
    private final List<NamedClient> clients;
    private final BooleanSupplier mustRest;
    private @Nullable Open open;
    private boolean isStopped;
    private long viewsMade;

    /** @param settled completes once the operator's catalog would show the change, if it was made */
    private record Open(Replay.Change change, Catalog before, CompletableFuture<?> settled) {}

    /** Makes the tables and the view, and starts. No change begins while the condition holds. */
    Migrations(SimulatedCluster cluster, Workload workload, BooleanSupplier mustRest) {
        this.mustRest = mustRest;
        this.cluster = cluster;
        this.history = workload.history();
        this.random = cluster.world().random();
        this.control = cluster.control();
        this.connection = new Connection(cluster.operator(), history, random);
        this.clients = workload.gateways().stream()
                .map(gateway -> new NamedClient(gateway, workload.analystAt(gateway), history, random))
                .toList();
        List<String> tables = List.of(LOG, NAMES.get(0), NAMES.get(1));
        tables.forEach(table -> workload.createTable(table, 2, 1, "100%"));
        var _ = cluster.world().await(control.change(viewOf(NAMES.getFirst())));
        history.replay()
                .noteChange(
                        state -> {
                            tables.forEach(state::create);
                            state.defineView(VIEW, NAMES.getFirst());
                        },
                        List.of(),
                        false)
                .madeAt(1);
        tick();
    }

    static boolean owns(Catalog.Table table) {
        return table.name().startsWith(PREFIX);
    }

    /** Begins nothing more, and waits for what has begun. */
    void finish() {
        isStopped = true;
        cluster.await(
                "the migrations to end",
                () -> open == null && connection.isIdle() && clients.stream().allMatch(NamedClient::isIdle));
    }

    private void tick() {
        Catalog catalog = connection.agent.catalog();
        if (open != null && !meanings(catalog).equals(meanings(open.before))) {
            open.change.madeAt(startOfChanges(open.before, catalog));
            history.count("migrations made");
            open = null;
        } else if (open != null && open.settled.isDone()) {
            open = null;
        }
        if (!isStopped) {
            Faults.any(clients, random).act();
            if (open == null && !mustRest.getAsBoolean() && random.nextInt(6) == 0) {
                begin(catalog);
            }
        }
        if (!isStopped || open != null) {
            connection.process.schedule(TICK, this::tick);
        }
    }

    private static List<Long> meanings(Catalog catalog) {
        return Stream.concat(
                        NAMES.stream().map(name -> idOf(catalog, name)),
                        Stream.of(viewIn(catalog).getCreatedMicros()))
                .toList();
    }

    private static long idOf(Catalog catalog, String name) {
        return catalog.table(name).map(Catalog.Table::id).orElse(0L);
    }

    static ViewDescriptor viewIn(Catalog catalog) {
        return catalog.views().named(VIEW).orElseThrow();
    }

    private static long startOfChanges(Catalog before, Catalog after) {
        return NAMES.stream()
                .filter(name -> idOf(before, name) != idOf(after, name))
                .flatMap(name -> after.table(name).stream())
                .mapToLong(Catalog.Table::startMicros)
                .max()
                .orElse(viewIn(after).getStartMicros());
    }

    private void begin(Catalog catalog) {
        List<String> taken =
                new ArrayList<>(NAMES.stream().filter(catalog::hasRelation).toList());
        String one = taken.remove(random.nextInt(2));
        String other = taken.getFirst();
        String free = NAMES.stream()
                .filter(name -> !catalog.hasRelation(name))
                .findFirst()
                .orElseThrow();
        // Rows in a table that the block renames have to outlast its own fence.
        List<String> written = random.nextBoolean() ? List.of() : List.of(LOG, other);
        switch (random.nextInt(4)) {
            case 0 ->
                begin(
                        catalog,
                        List.of(CatalogChange.newBuilder().setTruncateTable(one)),
                        written,
                        state -> state.truncate(one));
            case 1 -> begin(catalog, List.of(rename(one, free)), written, state -> state.rename(one, free));
            case 2 ->
                begin(catalog, List.of(rename(one, free), rename(other, one), rename(free, other)), written, state -> {
                    state.rename(one, free);
                    state.rename(other, one);
                    state.rename(free, other);
                });
            default -> begin(catalog, List.of(viewOf(one)), written, state -> state.defineView(VIEW, one));
        }
    }

    private static CatalogChange.Builder rename(String name, String newName) {
        return CatalogChange.newBuilder()
                .setRename(Rename.newBuilder().setName(name).setNewName(newName));
    }

    private CatalogChange.Builder viewOf(String table) {
        ViewDescriptor.Builder view = ViewDescriptor.newBuilder().setName(VIEW).setCreatedMicros(++viewsMade);
        view.addSourcesBuilder().setName(table).addColumns("id").addColumns("value");
        return CatalogChange.newBuilder()
                .setCreateView(CreateView.newBuilder().setView(view).setReplace(true));
    }

    private void begin(
            Catalog catalog, List<CatalogChange.Builder> steps, List<String> written, Consumer<NamedState> effect) {
        List<Connection.Recorded> rows = written.stream()
                .map(name -> NamedClient.put(connection, catalog.requireTable(name), history, random))
                .toList();
        Replay.Change change = history.replay()
                .noteChange(
                        effect,
                        rows.stream().map(Connection.Recorded::attempt).toList(),
                        rows.isEmpty() && !steps.getFirst().hasRename());
        CompletableFuture<?> done = send(catalog, steps, rows);
        connection.track(done, (_, failure) -> {
            history.count("migrations " + (failure == null ? "done" : "failed"));
            // One that has failed may be made all the same. It then takes full effect once the faults have ended.
            change.returned(history.nowNanos() + (failure == null ? 0 : LONGEST_LAG.toNanos()));
        });
        open = new Open(
                change,
                catalog,
                done.handle((_, failure) -> failure == null).thenCompose(isDone -> isDone ? Futures.done() : settle()));
    }

    private CompletableFuture<?> send(
            Catalog catalog, List<CatalogChange.Builder> steps, List<Connection.Recorded> rows) {
        if (steps.size() == 1 && rows.isEmpty()) {
            return control.change(steps.getFirst());
        }
        BlockChange.Builder block = BlockChange.newBuilder();
        steps.forEach(block::addSteps);
        catalog.table(steps.getFirst().getTruncateTable()).ifPresent(table -> block.addErasedIds(table.id()));
        return rows.isEmpty()
                ? control.changeBlock(block.build())
                : connection
                        .client
                        .awaitStart(catalog.startMicros(), connection.agent.clock())
                        .thenCompose(_ -> connection.commitInSteps(
                                "migration", rows, new SlowCommit.Terms(true, control.homeOf(block.build()))));
    }

    /** Completes once a change that has failed can no longer be made unseen. */
    private CompletableFuture<Void> settle() {
        return connection
                .process
                .after(TICK)
                .thenCompose(_ -> control.outcomes())
                .thenCompose(_ -> connection.agent.refreshCatalog())
                .thenRun(() -> {})
                .exceptionallyCompose(_ -> settle());
    }
}
