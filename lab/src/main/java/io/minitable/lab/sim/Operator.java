package io.minitable.lab.sim;

import io.minitable.control.ControlClient;
import io.minitable.core.Column;
import io.minitable.core.Key;
import io.minitable.core.Rate;
import io.minitable.core.TableSchema;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.TabletListing;
import io.minitable.protocol.TabletRoute;
import io.minitable.rpc.methods.ForwardMethods;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Gives random commands, and waits for the end of none. Most may be refused or go unanswered. */
final class Operator {
    static final String TABLE = "docs";

    static final String SCRATCH_TABLE = "scratch";
    private static final List<String> RATES = List.of("10%", "30%", "60%", "100%");
    private static final List<List<String>> SAMPLINGS =
            List.of(List.of(), List.of("run"), List.of("run"), List.of("residue"), List.of("residue", "run"));
    private static final int MAX_TABLETS = 9;
    private static final int BANK_TABLETS = 4;

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final ControlClient control;
    private final GivenUpCommands givenUp;
    private final boolean hasSites;
    private final boolean hasBank;
    private final List<CompletableFuture<?>> commands = new ArrayList<>();
    private final Set<String> drained = new TreeSet<>();
    private List<TabletListing> tablets = List.of();

    /** With {@code hasSites}, the table has the {@link Workload#SITE_COLUMNS}. With {@code hasBank}, half the commands are for the accounts. */
    Operator(SimulatedCluster cluster, boolean hasSites, boolean hasBank) {
        this.hasBank = hasBank;
        this.hasSites = hasSites;
        this.cluster = cluster;
        this.random = cluster.world().random();
        this.control = cluster.control();
        this.givenUp = new GivenUpCommands(cluster, control);
    }

    GivenUpCommands givenUp() {
        return givenUp;
    }

    /** Gives one command, and says which. */
    String act() {
        var _ = control.listTablets().thenAccept(listed -> tablets = listed);
        Key key = Key.of(random.nextLong(1, Workload.KEYS));
        Rate rate = Rate.parse(RATES.get(random.nextInt(RATES.size())));
        String table = hasBank && random.nextBoolean() ? Bank.ACCOUNTS : TABLE;
        String[] by = (hasSites && table.equals(TABLE) ? Faults.any(SAMPLINGS, random) : List.<String>of())
                .toArray(String[]::new);
        String sample = rate + " " + List.of(by) + " of " + table;
        return switch (random.nextInt(20)) {
            case 0, 1, 2 ->
                tablets.size() >= MAX_TABLETS + (hasBank ? BANK_TABLETS : 0)
                        ? merge(table, key, false)
                        : give("split " + table + " at " + key, control.splitTablet(table, key));
            case 3, 4, 5 -> move();
            case 6 -> whileCommitsStall(() -> give("create sample " + sample, control.createSample(table, rate, by)));
            case 7, 8 -> give("create sample " + sample, control.createSample(table, rate, by));
            case 9 -> give("drop sample " + sample, control.dropSample(table, rate, by));
            case 10 -> give("split shard at " + key, cluster.samples().splitShard(table, key));
            case 11 ->
                drain(Faults.any(cluster.nodes(random.nextBoolean() ? NodeRole.TABLET : NodeRole.SAMPLE), random)
                        .name());
            case 12 -> give("audit", cluster.samples().audit(table));
            case 13, 14 -> merge(table, key, false);
            case 15 -> mergeWhileSegmentsAreLost(table, key);
            case 16 -> merge(table, key, true);
            case 17, 18 -> givenUp.give();
            default -> changeScratchTable(rate);
        };
    }

    /** Leaves the table's values out of its samples, or has them sampled again. */
    String toggleUnsampled() {
        return cluster.operator()
                .agent()
                .catalog()
                .table(TABLE)
                .map(table -> {
                    Column value = table.schema().columns().get(1);
                    TableSchema after = table.schema().withColumn(1, value.withUnsampled(!value.unsampled()));
                    return give(
                            value.unsampled() ? "sample the values again" : "leave the values out of samples",
                            control.alterTable(table, after, List.of()));
                })
                .orElse("look for the table");
    }

    CompletableFuture<?> split(String table, Key key) {
        CompletableFuture<?> split = control.splitTablet(table, key);
        var _ = give("split", split);
        return split;
    }

    /** Stops repeating the commands that have not ended. */
    void giveUp() {
        commands.forEach(command -> command.cancel(false));
        commands.clear();
    }

    /** Undoes the drains, since one that arrived late may have outlived its undoing, and drained nodes take no replicas. */
    void undrainAll() {
        for (String node : drained) {
            cluster.await(
                    "the end of a drain",
                    () -> cluster.world().await(control.undrainNode(node).handle((_, failure) -> failure == null)));
        }
    }

    private String merge(String name, Key key, boolean ofShards) {
        return cluster.operator()
                .agent()
                .catalog()
                .table(name)
                .map(table -> ofShards
                        ? give("merge shard at " + key, cluster.samples().mergeShard(table, key))
                        : give("merge " + name + " at " + key, control.mergeTablet(table.id(), key)))
                .orElse("look for the table");
    }

    private String move() {
        if (tablets.isEmpty()) {
            return "list tablets";
        }
        TabletRoute route = Faults.any(tablets, random).getRoute();
        String from = Faults.any(route.getReplicasList(), random).getName();
        String to = Faults.any(cluster.nodes(NodeRole.TABLET), random).name();
        return give(
                "move tablet " + route.getTabletId() + " from " + from + " to " + to,
                control.moveTablet(route.getTabletId(), from, to));
    }

    /** Writes from before the new rate's capture then commit only after its backfill could have begun. */
    private String whileCommitsStall(Supplier<String> createSample) {
        World world = cluster.world();
        world.network().hold(packet -> packet.method().name().startsWith("replication.tablet."));
        world.runFor(Duration.ofMillis(200));
        String given = createSample.get() + " while commits stall";
        world.runFor(Duration.ofMillis(400));
        world.network().release();
        return given;
    }

    /** Samples then need changes from before the merge, which only the merged tablet can still give. */
    private String mergeWhileSegmentsAreLost(String table, Key key) {
        World world = cluster.world();
        world.network()
                .hold(packet -> packet.method().equals(ForwardMethods.DELIVER)
                        || packet.method().equals(ForwardMethods.CATCH_UP));
        world.runFor(Duration.ofMillis(300));
        String given = merge(table, key, false) + " while segments are lost";
        world.runFor(Duration.ofMillis(700));
        world.network().loseHeld();
        return given;
    }

    private String drain(String node) {
        drained.add(node);
        CompletableFuture<String> draining = control.drainNode(node);
        cluster.operator().process().schedule(Duration.ofSeconds(random.nextInt(1, 8)), () -> {
            draining.cancel(false);
            give("undrain", control.undrainNode(node));
        });
        return give("drain " + node, draining);
    }

    private String changeScratchTable(Rate rate) {
        if (cluster.operator().agent().catalog().table(SCRATCH_TABLE).isEmpty()) {
            return give(
                    "create a table",
                    control.createTable(SCRATCH_TABLE, Workload.SCHEMA, List.of(), List.of())
                            .thenCompose(_ -> control.createSample(SCRATCH_TABLE, rate)));
        }
        return random.nextBoolean()
                ? give("truncate a table", control.truncateTable(SCRATCH_TABLE))
                : give("drop a table", control.dropTable(SCRATCH_TABLE));
    }

    private String give(String what, CompletableFuture<?> command) {
        commands.add(command);
        var _ = command.whenComplete((_, failure) -> cluster.operator()
                .process()
                .execute(() -> Workload.requireExpected(command.isCancelled() ? null : failure)));
        return what;
    }
}
