package io.minitable.lab.sim;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Generation;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.Sample;
import io.minitable.core.Sampling;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.lab.sim.history.Excuses;
import io.minitable.lab.sim.history.History;
import io.minitable.lab.sim.history.Version;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.NodeRole;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.WatermarkReading;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The clients of a simulated cluster: writers and analysts on each gateway, using every table and recording it all. */
public final class Workload {
    /** Each write puts a value of its own, so a row names the write that made it. */
    public static final TableSchema SCHEMA =
            TableSchema.of(List.of(Column.of("id", ColumnType.BIGINT), Column.of("value", ColumnType.BIGINT)), "id");

    /** Columns that a table may gain and be sampled by. The first has runs of keys, and the second scatters its sites. */
    static final List<Column> SITE_COLUMNS = List.of(siteColumn("run", "id / 4"), siteColumn("residue", "id % 11"));

    /** The keys are the numbers below this. */
    public static final int KEYS = 64;

    static final Duration FRESH = Duration.ofSeconds(1);

    private static final Duration LONGEST_SAMPLE_READ = Duration.ofSeconds(4);

    private final SimulatedCluster cluster;
    private final World world;
    private final History history;
    private final List<Client> clients;
    private long runs;
    private boolean hasCommits;
    private @Nullable Bank bank;

    private record Client(SimulatedNode gateway, Writers writers, Analyst analyst) {}

    public Workload(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world();
        History recorded = new History(world::nowNanos);
        this.history = recorded;
        this.clients = cluster.nodes(NodeRole.GATEWAY).stream()
                .map(gateway -> new Client(
                        gateway,
                        new Writers(gateway, recorded, cluster.world().random()),
                        new Analyst(cluster, gateway, recorded)))
                .toList();
    }

    public History history() {
        return history;
    }

    List<SimulatedNode> gateways() {
        return clients.stream().map(Client::gateway).toList();
    }

    Analyst analystAt(SimulatedNode gateway) {
        return clients.stream()
                .filter(client -> client.gateway().equals(gateway))
                .findFirst()
                .orElseThrow()
                .analyst();
    }

    /** Creates a table of even tablets and shards, with samples, and waits until they are ready. */
    public void createTable(String name, int tablets, int shards, String... rates) {
        var _ = world.await(beginTable(name, tablets, shards));
        for (String rate : rates) {
            var _ = world.await(cluster.control().createSample(name, Rate.parse(rate)));
        }
        awaitFresh(name);
    }

    private static Column siteColumn(String name, String sql) {
        return Column.of(name, ColumnType.BIGINT).generatedAs(new Generation(sql, List.of("id")));
    }

    /** Gives a table the {@link #SITE_COLUMNS}. */
    void addSiteColumns(String table) {
        for (Column column : SITE_COLUMNS) {
            var _ = world.await(cluster.control().addColumn(table, column));
        }
    }

    CompletableFuture<String> beginTable(String name, int tablets, int shards) {
        return cluster.control().createTable(name, SCHEMA, bounds(tablets, tablets), bounds(shards, tablets));
    }

    /** From now on the load also has commits over several keys and tables, and snapshots of the source. */
    public void addCommits() {
        hasCommits = true;
    }

    /** From now on the clients hear of catalogs, routes and forces, as those of real gateways do. */
    void followTheCluster() {
        clients.forEach(client -> client.writers().followTheCluster());
    }

    /** Makes the tables of a {@link Bank}, which then gets about half of the commits. */
    void addBank() {
        RandomGenerator random = world.random();
        createTable(Bank.ACCOUNTS, random.nextInt(2, 4), random.nextInt(1, 3), "100%");
        createTable(
                Bank.RESERVES, random.nextInt(1, 3), 1, random.nextInt(4) == 0 ? new String[0] : new String[] {"100%"});
        bank = new Bank(history, random);
        openBooks();
    }

    /** Empties the bank's tables, whose sums a disaster may have broken. */
    private void openBooks() {
        Catalog catalog = cluster.catalog();
        Connection connection = clients.getFirst().writers().connection();
        long timestamp = 0;
        for (Catalog.Table table : catalog.tables()) {
            if (isOfTheBank(table)) {
                keys().forEach(key -> connection.write(table, key, Mutation.Kind.DELETE, 0));
                awaitIdle();
                timestamp = Math.max(timestamp, awaitSnapshot(List.of(table)));
            }
        }
        history.sums().open(catalog.requireTable(Bank.ACCOUNTS).id(), timestamp);
    }

    /** Reads the books once more, and leaves their tables to the other writers. */
    private void closeBooks() {
        var _ = awaitSnapshot(
                cluster.catalog().tables().stream().filter(this::isOfTheBank).toList());
        world.runFor(Duration.ofMillis(1));
        history.sums().close(world.nowNanos());
        bank = null;
    }

    private long awaitSnapshot(List<Catalog.Table> tables) {
        var timestamp = new AtomicLong();
        cluster.await("a snapshot", () -> {
            timestamp.set(world.await(
                    clients.getFirst().writers().connection().snapshot(tables).exceptionally(_ -> 0L)));
            return timestamp.get() != 0;
        });
        return timestamp.get();
    }

    private boolean isOfTheBank(Catalog.Table table) {
        return bank != null && bank.owns(table);
    }

    private List<Catalog.Table> openTables(Catalog catalog) {
        return writableTables(catalog).stream()
                .filter(table -> !isOfTheBank(table))
                .toList();
    }

    private static List<Catalog.Table> writableTables(Catalog catalog) {
        return catalog.tables().stream()
                .filter(table -> !table.isHistory() && !Migrations.owns(table))
                .toList();
    }

    /** Has a gateway reload, truncate or drop the bank's reserves, and says which. */
    String changeReserves() {
        Client client = Faults.any(clients, world.random());
        return bank != null && client.gateway().isRunning()
                ? bank.changeReserves(client.writers().connection())
                : "leave the reserves";
    }

    /** Stops the load, and waits for the changes of definitions that are part of it. */
    void rest() {
        stop();
        if (bank != null) {
            awaitIdle();
        }
        writableTables(cluster.catalog()).forEach(table -> awaitFresh(table.name()));
    }

    /** Starts operations at random instants, until {@link #stop}. */
    public void start(Duration meanInterval) {
        act(++runs, meanInterval.toNanos());
    }

    /** Begins a write to every key. */
    public void putEveryKey(Catalog.Table table) {
        keys().forEach(key -> clients.getFirst().writers().put(table, key));
    }

    public void stop() {
        runs++;
    }

    /**
     * Demands progress of a cluster without faults: every operation ends, every key can be read and written, and every
     * sample comes to show that on all its replicas. Then checks the whole history.
     */
    public void finish() {
        stop();
        awaitIdle();
        if (bank != null) {
            closeBooks();
        }
        for (Catalog.Table table : writableTables(cluster.catalog())) {
            readAll(table);
            long acknowledged = history.acknowledgedWrites();
            putEveryKey(table);
            awaitIdle();
            if (history.acknowledgedWrites() != acknowledged + KEYS) {
                throw new AssertionError("the healed cluster refused writes to " + table.name());
            }
            awaitFresh(table.name());
        }
        check(new Excuses());
    }

    /** Over and over for this time, each gateway has to write every key, to commit if the load has commits, and then read a watermark above its writes. */
    public void requireProgressFor(Duration time, Duration longestOutage, Duration oldestWatermark) {
        awaitIdle();
        long endNanos = world.nowNanos() + time.toNanos();
        while (world.nowNanos() < endNanos) {
            List<Catalog.Table> tables =
                    openTables(clients.getFirst().gateway().agent().catalog());
            long wanted = history.acknowledgedWrites() + (long) KEYS * tables.size() * clients.size();
            clients.forEach(client -> tables.forEach(
                    table -> keys().forEach(key -> client.writers().put(table, key))));
            requireSoon("writes", longestOutage, () -> history.acknowledgedWrites() == wanted);
            if (hasCommits) {
                requireCommits(tables, longestOutage);
            }
            long timestamp = history.latestTimestamp();
            requireSoon(
                    "fresh watermarks",
                    longestOutage,
                    () -> clients.stream()
                            .allMatch(client -> tables.stream()
                                    .filter(table -> !table.samples().isEmpty())
                                    .allMatch(table -> world.await(client.analyst()
                                            .readWatermark(table.id())
                                            .handle((reading, failure) -> failure == null
                                                    && isFresh(reading, table, timestamp, oldestWatermark))))));
            world.runFor(Duration.ofSeconds(1));
        }
    }

    /** They are rivals for the same keys, so they take turns, and each turn has the limit to itself. */
    private void requireCommits(List<Catalog.Table> tables, Duration limit) {
        List<CompletableFuture<Long>> commits = clients.stream()
                .map(client -> client.writers().putAcross(tables))
                .toList();
        for (int turn = 1; turn <= clients.size(); turn++) {
            int ended = turn;
            requireSoon(
                    "commits",
                    limit,
                    () -> clients.stream()
                                    .filter(client -> client.writers().isIdle())
                                    .count()
                            >= ended);
        }
        for (CompletableFuture<Long> commit : commits) {
            if (commit.isCompletedExceptionally()) {
                throw new AssertionError("a commit failed: " + commit.exceptionNow(), commit.exceptionNow());
            }
        }
    }

    void requireSoon(String what, Duration limit, BooleanSupplier condition) {
        long endNanos = world.nowNanos() + limit.toNanos();
        if (!cluster.holdsWithin(limit, condition) || world.nowNanos() > endNanos) {
            throw new AssertionError(what + " did not resume within " + limit + cluster.describe());
        }
    }

    private static boolean isFresh(WatermarkReading reading, Catalog.Table table, long timestamp, Duration oldest) {
        long watermark = reading.watermark(table.id());
        return watermark >= timestamp
                && reading.maxAgeMicros(watermark).orElse(Long.MAX_VALUE) < TimeUnit.MICROSECONDS.convert(oldest);
    }

    /** Checks the history so far. */
    public void check(Excuses excuses) {
        history.check(excuses);
        for (SimulatedNode node : cluster.nodes(NodeRole.CONTROLLER)) {
            if (node.process().isAlive() && world.await(node.controller().hasDraftDrifted())) {
                throw new AssertionError("the draft of " + node.name() + " has a change that no outcome had");
            }
        }
    }

    /** Stops the load, waits for its end, and reads every key of every table. */
    public void readEverything() {
        stop();
        awaitIdle();
        for (Catalog.Table table : writableTables(cluster.catalog())) {
            readAll(table);
        }
    }

    private void readAll(Catalog.Table table) {
        List<CompletableFuture<?>> reads = keys().<CompletableFuture<?>>map(
                        key -> clients.getFirst().writers().get(table, key))
                .toList();
        awaitIdle();
        for (CompletableFuture<?> read : reads) {
            if (read.isCompletedExceptionally()) {
                throw new AssertionError("the healed cluster refused a read of " + table.name(), read.exceptionNow());
            }
        }
    }

    /**
     * For a cluster that has lost writes and is well again. Begins a new history from the rows that the source now has,
     * and reads every sample before anything is written that could hide a difference.
     */
    public void startOver() {
        stop();
        awaitIdle();
        world.runFor(LONGEST_SAMPLE_READ);
        world.network().forgetRequests();
        history.clear();
        history.sums().close(Long.MIN_VALUE);
        readEverything();
        history.inheritRowsRead();
        writableTables(cluster.catalog()).forEach(table -> awaitFresh(table.name()));
        if (bank != null) {
            openBooks();
        }
    }

    /** Waits until all the table's samples are ready, show every acknowledged write, and answer on every replica. */
    public void awaitFresh(String tableName) {
        long timestamp = history.latestTimestamp();
        cluster.await(
                "fresh samples of " + tableName, () -> isFresh(cluster.catalog().requireTable(tableName), timestamp));
    }

    private boolean isFresh(Catalog.Table table, long timestamp) {
        Map<Sampling, Sample> largest = new TreeMap<>();
        table.samples().forEach(sample -> largest.put(sample.by(), sample));
        return largest.values().stream().allMatch(sample -> isFresh(table, sample, timestamp));
    }

    private boolean isFresh(Catalog.Table table, Sample largest, long timestamp) {
        Analyst analyst = clients.getFirst().analyst();
        return world.await(analyst.readWatermark(table.id())
                .thenCompose(reading -> {
                    boolean fresh = reading.isReady(table.id(), largest) && isFresh(reading, table, timestamp, FRESH);
                    return fresh
                            ? analyst.read(table, largest, reading.watermark(table.id()))
                            : CompletableFuture.completedFuture(false);
                })
                .exceptionally(_ -> false));
    }

    private void awaitIdle() {
        cluster.await(
                "every read and write to end",
                () -> clients.stream().allMatch(client -> client.writers().isIdle()));
    }

    private void act(long run, long meanNanos) {
        if (run != runs) {
            return;
        }
        RandomGenerator random = world.random();
        world.schedule(random.nextLong(2 * meanNanos), () -> act(run, meanNanos));
        Client client = clients.get(random.nextInt(clients.size()));
        List<Catalog.Table> tables = writableTables(client.gateway().agent().catalog());
        if (client.gateway().isRunning() && !tables.isEmpty()) {
            Catalog.Table table = tables.get(random.nextInt(tables.size()));
            if (random.nextInt(5) == 0) {
                client.analyst().act(table.id());
            } else if (isOfTheBank(table) || (hasCommits && random.nextInt(4) == 0)) {
                actOnSeveral(client, table);
            } else {
                client.writers().act(table);
            }
        }
    }

    /** Reads or commits this table together with others. */
    private void actOnSeveral(Client client, Catalog.Table table) {
        Connection connection = client.writers().connection();
        if (connection.isFull()) {
            return;
        }
        List<Catalog.Table> tables = writableTables(connection.agent.catalog()).stream()
                .filter(other -> isOfTheBank(other) == isOfTheBank(table))
                .toList();
        int choice = world.random().nextInt(6);
        if (choice == 0) {
            var _ = connection.snapshot(tables);
        } else if (bank == null || !isOfTheBank(table)) {
            client.writers().commit(tables);
        } else if (choice < 3) {
            client.analyst().actOnAll(tables);
        } else if (choice < 5) {
            bank.transfer(connection);
        }
    }

    static Stream<Key> keys() {
        return LongStream.range(0, KEYS).mapToObj(Key::of);
    }

    static Version version(Key key, ByteString value, long timestamp) {
        Version version = versionOrLeftOut(key, value, timestamp);
        if (version.value() == Version.LEFT_OUT) {
            throw new AssertionError("the row of %s at %d was read without its value".formatted(key, timestamp));
        }
        return version;
    }

    /** For a row of a shard that may leave the column of the values out. */
    static Version versionOrLeftOut(Key key, ByteString value, long timestamp) {
        return new Version((Long) requireNonNullElse(SCHEMA.decode(key, value).get(1), Version.LEFT_OUT), timestamp);
    }

    /** Faults cause all sorts of errors, but never an internal one. */
    static void requireExpected(@Nullable Throwable failure) {
        if (failure != null && MinitableException.from(failure).is(SqlState.INTERNAL_ERROR)) {
            throw new AssertionError("a client got an internal error", failure);
        }
    }

    /** With more tablets than keys, the rest of the tablets stay empty. */
    private static List<Key> bounds(int parts, int tablets) {
        return LongStream.range(1, parts)
                .mapToObj(part -> Key.of(part * Math.max(KEYS, tablets) / parts))
                .toList();
    }
}
