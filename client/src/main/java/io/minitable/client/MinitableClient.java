package io.minitable.client;

import io.minitable.core.ClusterVersion;
import io.minitable.protocol.AttendResponse;
import io.minitable.protocol.DescribeTableRequest;
import io.minitable.protocol.DescribeTableResponse;
import io.minitable.protocol.LockWaitList;
import io.minitable.protocol.TableDescriptor;
import io.minitable.rpc.ColumnMarks;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.ClusterClock;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.methods.RoutingMethods;
import io.minitable.rpc.net.Address;
import io.minitable.rpc.net.ProcessEnvironment;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * A connection to a cluster. Share one among threads: their writes then share requests. A write that is given after
 * another has finished gets a higher commit timestamp.
 *
 * {@snippet :
 * try (MinitableClient client = MinitableClient.connect(List.of("localhost:7400"))) {
 *     Table docs = client.table("docs");
 *     long committed = docs.put(List.of("com.example/", 200)).join().commitTimestamp();
 * }
 * }
 */
public final class MinitableClient implements AutoCloseable {
    private static final long LONGEST_PAUSE_MICROS = 100_000;

    private final Environment environment;
    private final ClientOptions options;
    private final Runnable onClose;
    private final ControllerChannel controllers;
    private final Optional<Attendance> attendance;
    private final Writer writer;
    private final SendTurns turns;
    private final Servers servers;
    private final Admission admission;
    private final Coordinator coordinator;
    private final Map<Long, TableSession> sessions = new ConcurrentHashMap<>();
    private final RouteFollower routeFollower;

    private MinitableClient(
            Environment environment,
            List<String> controllerAddresses,
            ClientOptions options,
            Optional<String> name,
            Runnable onClose) {
        this.environment = environment;
        this.options = options;
        this.onClose = onClose;
        this.controllers = new ControllerChannel(environment.loop(), environment.rpc(), controllerAddresses);
        this.attendance = name.map(given -> new Attendance(environment, controllerAddresses, given, this::hear));
        this.writer = new Writer(environment, options.timeout());
        this.servers = new Servers(environment);
        this.turns = new SendTurns(environment, servers.congestion);
        this.admission = new Admission(options.maxPendingBytes());
        this.coordinator = new Coordinator(environment, servers, writer, new Lead());
        this.routeFollower = new RouteFollower(environment.loop(), controllers, sessions);
        if (name.isPresent()) {
            routeFollower.begin();
        }
    }

    /** Makes a client of the cluster whose controllers are at these {@code host:port} addresses. */
    public static MinitableClient connect(List<String> controllerAddresses) {
        return connect(controllerAddresses, ClientOptions.DEFAULTS);
    }

    public static MinitableClient connect(List<String> controllerAddresses, ClientOptions options) {
        controllerAddresses.forEach(Address::parse);
        ProcessEnvironment environment = ProcessEnvironment.startClient(Optional.ofNullable(options.certificates()));
        return new MinitableClient(
                environment,
                controllerAddresses,
                options,
                Optional.of(Attendance.nameOfThisProcess()),
                environment::close);
    }

    /** Makes a client that runs on a node's own loop and connections, as a gateway's does. */
    public static MinitableClient on(Environment environment, List<String> controllerAddresses, ClientOptions options) {
        return new MinitableClient(environment, controllerAddresses, options, Optional.empty(), () -> {});
    }

    /** The same, but the controllers know it by this name, as they know a program's. */
    public static MinitableClient named(
            String name, Environment environment, List<String> controllerAddresses, ClientOptions options) {
        return new MinitableClient(environment, controllerAddresses, options, Optional.of(name), () -> {});
    }

    /** Opens the table that has this name now, or fails with 42P01. */
    public Table table(String name) {
        return Futures.await(tableAsync(name));
    }

    public CompletableFuture<Table> tableAsync(String name) {
        return admission.read(() -> describe(name).thenCompose(this::attend)).thenApply(this::open);
    }

    private CompletableFuture<DescribeTableResponse> describe(String name) {
        DescribeTableRequest request =
                DescribeTableRequest.newBuilder().setName(name).build();
        return controllers.call(RoutingMethods.DESCRIBE_TABLE, request, options.timeout());
    }

    private CompletableFuture<DescribeTableResponse> attend(DescribeTableResponse response) {
        return attendance
                .map(own -> own.begin(options.timeout()))
                .orElseGet(Futures::done)
                .thenApply(_ -> response);
    }

    private void hear(AttendResponse news) {
        writer.hear(ClusterVersion.stored(news.getClusterVersion()));
        sessions.values().forEach(session -> session.abandon(news.getAbandonedTabletIdsList()));
        servers.shun(news::getShunnedTabletIdsList);
    }

    private Table open(DescribeTableResponse response) {
        writer.hear(ClusterVersion.stored(response.getClusterVersion()));
        TableDescriptor described = response.getTable();
        var table = new Catalog.Table(
                described,
                Messages.schema(described.getSchema()).withoutDropped().ofTable(described.getId()));
        writer.noteStart(table.startMicros());
        boolean isMarked = described.getAlteredVersion() != 0;
        return new Table(table, session(table), true, isMarked ? ColumnMarks.of(described) : null);
    }

    /** Opens a table from a catalog that the caller already has, which costs next to nothing. Its schema is the given one, and the bytes of its writes are trusted. */
    public Table table(Catalog.Table table) {
        return new Table(table, session(table), false, null);
    }

    private TableSession session(Catalog.Table table) {
        TableSession session = sessions.computeIfAbsent(
                table.id(),
                id -> new TableSession(
                        id, environment, controllers, writer, turns, servers, admission, options.timeout()));
        session.abandon(table.descriptor().getAbandonedTabletIdsList());
        return session;
    }

    /**
     * Applies all the writes at one timestamp, which it gives, or none of them. They may be for any of this client's tables, but for each
     * row only once. It fails with 40001 if the condition of one does not hold. With 40003, all or none were applied.
     *
     * <p>It keeps its order among this client's other writes to the same rows, and like those it blocks while too many are unfinished.
     */
    public CompletableFuture<Long> commit(List<TableWrite> writes) {
        var commit = new ListCommit(coordinator, writes);
        return admission.whileOpen(() -> {
            Runnable release =
                    admission.admitAll(writes.stream().map(TableWrite::write).toList(), () -> {});
            return commit.start(release);
        });
    }

    /** For a gateway. Begins a commit of any size. It costs nothing until it is given writes. */
    public CommitAttempt beginCommit() {
        return new CommitAttempt(coordinator, new CommitHistory());
    }

    /** The same, but it fails with {@link KeyLockedException} soon after an undecided commit has been in its way for so long. */
    public CommitAttempt beginCommit(Duration lockPatience) {
        return new CommitAttempt(coordinator, CommitHistory.waitingAtMost(lockPatience));
    }

    /** For a gateway. Begins a commit that locks its keys as it goes. */
    public OpenCommit openCommit() {
        return new OpenCommit(coordinator);
    }

    /** For a gateway. Its commits that have locks or wait for some. */
    public CompletableFuture<LockWaitList> lockWaits() {
        return coordinator.loop().submit(() -> CompletableFuture.completedFuture(coordinator.lockWaits()));
    }

    /**
     * For a gateway. Takes note of the forces that a new catalog tells of, and lets go of the routes of tables that it no
     * longer has. The caller opens tables anew for each statement, and its writes do not wait for lists.
     */
    public void follow(Catalog catalog) {
        writer.serveSessions();
        writer.hear(catalog.clusterVersion());
        catalog.tables().stream()
                .filter(table -> table.descriptor().getAbandonedTabletIdsCount() > 0)
                .forEach(this::session);
        long newestId =
                catalog.tables().stream().mapToLong(Catalog.Table::id).max().orElse(0);
        // A table with a higher id may be one that this catalog is too old to know.
        sessions.keySet().removeIf(id -> id < newestId && catalog.table(id).isEmpty());
    }

    /**
     * For a gateway. Completes once the start of a table, a column or a view has come, which as a rule is at once. This client's writes then
     * get higher timestamps. A tablet that was given such a time any earlier would make the clock leap.
     */
    public CompletableFuture<Void> awaitStart(long micros, ClusterClock clock) {
        if (micros <= writer.latestStart()) {
            return Futures.done();
        }
        long reached = clock.bounds().reachedMicros();
        if (reached != 0 && reached < micros) {
            // The clock may leap meanwhile.
            Duration ahead = Duration.of(Math.min(micros - reached, LONGEST_PAUSE_MICROS), ChronoUnit.MICROS);
            return environment.loop().after(ahead).thenCompose(_ -> awaitStart(micros, clock));
        }
        writer.noteStart(micros);
        return Futures.done();
    }

    /** For a gateway. No force waits for a drained one, so even its running statements use no tablet unless the condition holds. */
    public void useTabletsOnlyWhile(BooleanSupplier condition) {
        servers.askOnlyWhile(condition);
    }

    /** For a gateway. From now on it hears where tablets move, as a program's client does. */
    public void followRoutes() {
        routeFollower.begin();
    }

    /** For a gateway. It asks none of the tablets that are being forced. */
    public void keepOff(Supplier<List<Long>> tabletIds) {
        servers.shun(tabletIds);
    }

    /** For a gateway. Whoever opens the table from now on has to ask the controllers where its tablets are. */
    public void forgetRoutes(long tableId) {
        sessions.remove(tableId);
    }

    /** Waits for the writes that were given, and for the rest of a list that is being given. Reads that are left fail with 08003. */
    @Override
    public void close() {
        admission.close();
        routeFollower.end();
        attendance.ifPresent(own -> own.end()
                .handle((_, _) -> true)
                .completeOnTimeout(false, Attendance.FAREWELL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .join());
        onClose.run();
    }
}
