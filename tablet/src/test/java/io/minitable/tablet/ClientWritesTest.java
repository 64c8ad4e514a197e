package io.minitable.tablet;

import static io.minitable.tablet.Requests.TABLE;
import static io.minitable.tablet.Requests.TABLET;
import static io.minitable.tablet.Requests.key;
import static io.minitable.tablet.Requests.mutation;
import static io.minitable.tablet.Requests.value;
import static io.minitable.tablet.VirtualServers.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.micrometer.core.instrument.Timer;
import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.client.Row;
import io.minitable.client.Table;
import io.minitable.client.Write;
import io.minitable.client.WriteResult;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.KeyRange;
import io.minitable.core.Micros;
import io.minitable.core.MinitableException;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.LocateResponse;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.TabletRoute;
import io.minitable.protocol.TabletServerReport;
import io.minitable.protocol.WriteRequest;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.methods.RoutingMethods;
import io.minitable.rpc.methods.TabletMethods;
import io.minitable.simulation.VirtualProcess;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.bind.Defaults;
import io.minitable.sql.syntax.TypeName;
import io.minitable.tablet.VirtualServers.Server;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The Java client against real tablet servers: what one write of a shared request means for the others, and for its copies. */
class ClientWritesTest {
    private static final TableSchema SCHEMA = TableSchema.of(
            List.of(
                    Column.of("id", ColumnType.BIGINT),
                    Column.of("note", ColumnType.TEXT),
                    Column.of("body", ColumnType.TEXT)),
            "id");
    private static final String LARGE = "x".repeat(600_000);

    private final VirtualServers cluster = new VirtualServers(Map.of());
    private final VirtualProcess directory = cluster.world.start("directory", Settings.defaults());
    private final MinitableClient client = MinitableClient.on(
            cluster.world.start("client", Settings.defaults()),
            List.of(directory.self().getAddress()),
            ClientOptions.DEFAULTS);
    private final Table table = open(SCHEMA);

    @BeforeEach
    void serveTheRoute() {
        LocateResponse routes = LocateResponse.newBuilder()
                .addRoutes(TabletRoute.newBuilder()
                        .setTableId(TABLE)
                        .setTabletId(TABLET)
                        .setKeys(Messages.of(KeyRange.ALL))
                        .addAllReplicas(VirtualServers.nodes(cluster.servers.subList(0, 3))))
                .build();
        directory.rpc().serve(RoutingMethods.LOCATE, _ -> CompletableFuture.completedFuture(routes));
        cluster.write(List.of(mutation(Mutation.Kind.PUT, 1, value("", LARGE))));
    }

    private Table open(TableSchema schema) {
        return client.table(
                new Catalog.Table(TableDescriptor.newBuilder().setId(TABLE).build(), schema));
    }

    private void alterTo(TableSchema schema) {
        publish(schema);
        cluster.world.runFor(Duration.ofSeconds(1));
    }

    private void publish(TableSchema schema) {
        CatalogState catalog = CatalogState.newBuilder()
                .setVersion(2)
                .setClusterVersion(
                        cluster.servers.getFirst().cluster.catalog().state().getClusterVersion())
                .addTables(TableDescriptor.newBuilder()
                        .setId(TABLE)
                        .setAlteredVersion(2)
                        .setSchema(Messages.of(schema)))
                .build();
        cluster.servers.forEach(server -> server.cluster.publish(catalog));
    }

    private static Write put(long key) {
        return new Write(Mutation.Kind.PUT, key(key), value("small", "small"), 0);
    }

    private static Write enlarge(long key) {
        return new Write(Mutation.Kind.UPDATE, key(key), value(LARGE), 0);
    }

    private List<String> outcomes(List<CompletableFuture<WriteResult>> results) {
        return results.stream()
                .map(result -> cluster.world.await(result.handle((done, failure) -> failure == null
                        ? (done.applied() ? "applied" : "missed")
                        : MinitableException.from(failure).state().code())))
                .toList();
    }

    private Optional<Row> read(Table from, long key) {
        return cluster.world.await(from.get(key(key)));
    }

    private void fillDisk() {
        cluster.leader(0).memory().setFreeBytes(400 << 20);
        cluster.until(() -> cluster.reports.stream().anyMatch(TabletServerReport::getDiskFull));
    }

    /** So many that each pauses for several turns between its writes, and none passes for a caller that waits. */
    private List<Table> manyWriters() {
        return IntStream.range(0, 60)
                .mapToObj(i -> MinitableClient.on(
                                cluster.world.start("writer-" + i, Settings.defaults()),
                                List.of(directory.self().getAddress()),
                                ClientOptions.DEFAULTS)
                        .table(new Catalog.Table(
                                TableDescriptor.newBuilder().setId(TABLE).build(), SCHEMA)))
                .toList();
    }

    @Test
    void aCallerThatWaitsBesideAStreamNeedsNoLongTurn() {
        List<Table> writers = manyWriters();
        var answers = new AtomicInteger();
        for (int key = 2; key < 4_002; key++) {
            if (key == 2_002) {
                keepWriting(answers);
            }
            var _ = writers.get(key % writers.size()).write(put(key));
            cluster.world.runFor(Duration.ofNanos(500_000));
        }

        assertThat(answers).as("in 125 long turns").hasValueGreaterThan(200);
    }

    private void keepWriting(AtomicInteger answers) {
        table.write(put(0)).thenRun(() -> {
            answers.incrementAndGet();
            keepWriting(answers);
        });
    }

    @Test
    void aStreamOfWritesSharesLongTurnsWhichEndWithIt() {
        Timer syncs = cluster.leader(0)
                .process
                .meters()
                .get("minitable.replication.log.sync")
                .timer();
        List<CompletableFuture<WriteResult>> results = new ArrayList<>();
        List<Table> writers = manyWriters();
        long syncsBefore = 0;
        for (int key = 2; key < 4_002; key++) {
            syncsBefore = key == 2_002 ? syncs.count() : syncsBefore;
            results.add(writers.get(key % writers.size()).write(put(key)));
            cluster.world.runFor(Duration.ofNanos(500_000));
        }

        assertThat(outcomes(results)).containsOnly("applied");
        assertThat(syncs.count() - syncsBefore).as("125 turns and 20 ticks").isLessThan(125 + 3 * 20);
        cluster.world.runFor(Duration.ofSeconds(1));
        assertThat(outcomes(List.of(table.write(put(0))))).containsOnly("applied");
    }

    @Test
    void aWriteWhoseRowIsNotLoadedByItsLongTurnWaitsForNoSecondOne() {
        cluster.leader(0).process.setMaxWorkTime(name -> name.equals("tablet-load"), Duration.ofMillis(2));
        List<Table> writers = manyWriters();
        var nanos = new LongSummaryStatistics();
        for (int key = 2; key < 4_002; key++) {
            long startNanos = cluster.world.nowNanos();
            var result = writers.get(key % writers.size()).write(Write.delete(key(key)));
            if (key > 2_002) {
                var _ = result.thenRun(() -> nanos.accept(cluster.world.nowNanos() - startNanos));
            }
            cluster.world.runFor(Duration.ofNanos(500_000));
        }

        assertThat(Duration.ofNanos((long) nanos.getAverage()))
                .as("on virtual time, where a second turn makes it 9.7 ms")
                .isLessThan(Duration.ofMillis(9));
    }

    @Test
    void anUpdateThatMakesTooLargeARowFailsAlone() {
        assertThat(outcomes(table.writeAll(List.of(put(0), enlarge(1), put(2)))))
                .containsExactly("applied", "54000", "applied");
        assertThat(read(table, 1).orElseThrow().get("note")).isEqualTo("");
        assertThat(read(table, 2)).isPresent();
    }

    @Test
    void inAListInOrderItFailsOnlyThoseBehindIt() {
        assertThat(outcomes(table.writeInOrder(List.of(put(0), enlarge(1), put(2)))))
                .containsExactly("applied", "54000", "54000");
        assertThat(read(table, 0)).isPresent();
        assertThat(read(table, 2)).isEmpty();
    }

    @Test
    void aFullDiskTakesTheDeletesThatShareARequestWithPuts() {
        fillDisk();

        assertThat(outcomes(table.writeAll(List.of(put(0), Write.delete(key(1)), put(2)))))
                .containsExactly("53100", "applied", "53100");
        assertThat(cluster.leader(0).rowsAround(0)).isEmpty();
    }

    @Test
    void aCopyOfAnUpdateThatWasTooLargeIsRefusedByTheNextLeaderToo() {
        WriteRequest update = cluster.next(List.of(mutation(Mutation.Kind.UPDATE, 1, value(LARGE))));
        var _ = cluster.send(cluster.leader(0), TabletMethods.WRITE, update);
        cluster.world.runFor(Duration.ofSeconds(1));
        assertThat(outcomes(table.writeAll(List.of(put(1))))).containsExactly("applied");
        cluster.lead(0, cluster.follower(0));

        assertThat(cluster.write(update)).containsExactly((long) -Mutation.Refusal.ROW_TOO_LARGE_VALUE);
        assertThat(read(table, 1).orElseThrow().get("note")).isEqualTo("small");
    }

    @Test
    void aCopyOfAnAttemptThatWasTurnedAwayIsTurnedAwayAndARetryIsNot() {
        WriteRequest.Builder put = firstAttempt().toBuilder();
        fillDisk();
        assertFails(() -> cluster.write(put.setAttempt(1).build()), SqlState.DISK_FULL);
        cluster.leader(0).memory().setFreeBytes(Long.MAX_VALUE);
        cluster.world.runFor(Duration.ofSeconds(5));

        assertFails(() -> cluster.write(put.setAttempt(1).build()), SqlState.DISK_FULL);
        assertThat(cluster.write(put.setAttempt(2).build())).singleElement().matches(timestamp -> timestamp > 0);
    }

    private WriteRequest firstAttempt() {
        WriteRequest.Builder put =
                cluster.next(Requests.puts(0, 1, "a")).toBuilder().setAttempt(1);
        return put.setTicket(cluster.call(cluster.leader(0), TabletMethods.WRITE, put.build())
                        .getTicket())
                .build();
    }

    @Test
    void aCopyOfAnAttemptThatWasTurnedAwayIsNotAppliedAfterThousandsMore() {
        WriteRequest put = firstAttempt();
        fillDisk();
        assertFails(() -> cluster.write(put), SqlState.DISK_FULL);
        for (int attempt = 2; attempt < 5_000; attempt++) {
            var _ = cluster.send(
                    cluster.leader(0),
                    TabletMethods.WRITE,
                    put.toBuilder().setAttempt(attempt).build());
        }
        cluster.world.runFor(Duration.ofSeconds(1));
        cluster.leader(0).memory().setFreeBytes(Long.MAX_VALUE);
        cluster.world.runFor(Duration.ofSeconds(5));

        assertThat(cluster.call(cluster.leader(0), TabletMethods.WRITE, put).getCommitTimestampsList())
                .isEmpty();
        assertThat(read(table, 0)).isEmpty();
        assertThat(outcomes(table.writeAll(List.of(put(0))))).containsExactly("applied");
    }

    @Test
    void aLateCopyIsRefusedByTheTimeAtWhichItsClientGaveItUp() {
        WriteRequest late = cluster.next(Requests.puts(0, 1, "late"));
        long now = cluster.led(0).lastEntry();
        cluster.write(Requests.request(2, 1, Requests.put(0, "newer")).toBuilder()
                .setFirstSentTimestamp(now)
                .setGivenUpBefore(late.getFirstSentTimestamp() + 1)
                .build());

        assertThat(cluster.call(cluster.leader(0), TabletMethods.WRITE, late).hasTooOldAt())
                .isTrue();
    }

    @Test
    void aServerThatHasNoCatalogYetRefusesValuesForADroppedColumn() {
        alterTo(SCHEMA.withColumn(2, SCHEMA.columns().get(2).asDropped(2)));
        cluster.servers.forEach(Server::losePower);
        cluster.servers.forEach(Server::restart);
        assertThat(cluster.leader(0).cluster.catalog().tables()).isEmpty();

        assertThat(outcomes(
                        table.writeAll(List.of(put(0), new Write(Mutation.Kind.PUT, key(2), value("only a note"), 0)))))
                .containsExactly("42703", "applied");
    }

    @Test
    void aColumnThatWasAddedLaterGetsTheDefaultThatItHasNow() {
        TableSchema altered = SCHEMA.withColumn(new Column("size", ColumnType.BIGINT, true, 0L).withDefaultSql("1"))
                .withColumn(new Column("kind", ColumnType.TEXT, false, "kept"))
                .withColumn(new Column("was", ColumnType.TEXT, false, "dropped").withDefaultSql("NULL"))
                .withColumn(new Column("seen", ColumnType.TIMESTAMPTZ, false, Instant.EPOCH).withDefaultSql("now()"));
        alterTo(altered);
        Instant before = Micros.toInstant(cluster.led(0).lastEntry());

        assertThat(outcomes(List.of(table.write(put(0)), table.update(key(1), Map.of("note", "new")))))
                .containsOnly("applied");

        Row added = read(open(altered), 0).orElseThrow();
        assertThat(added.values()).startsWith(0L, "small", "small", 1L, "kept", null);
        assertThat((Instant) added.get("seen")).isBetween(before, Micros.toInstant(added.commitTimestamp()));
        assertThat(read(open(altered), 1).orElseThrow().values()).endsWith(0L, "kept", "dropped", Instant.EPOCH);
    }

    /** The values that two new rows get in a column that the open table does not know. */
    private List<Object> defaultsOf(ColumnType type, String sql) {
        TableSchema altered = SCHEMA.withColumn(Column.of("added", type).withDefaultSql(sql));
        alterTo(altered);
        assertThat(outcomes(table.writeAll(List.of(put(2), put(3))))).containsOnly("applied");
        return LongStream.of(2, 3)
                .mapToObj(key -> read(open(altered), key).orElseThrow().get("added"))
                .toList();
    }

    static Stream<Arguments> constants() {
        return Stream.of(
                arguments(ColumnType.INTEGER, -1),
                arguments(ColumnType.DOUBLE, -0.5),
                arguments(ColumnType.BOOLEAN, true),
                arguments(ColumnType.TEXT, "it's"),
                arguments(ColumnType.DATE, LocalDate.EPOCH),
                arguments(ColumnType.TIMESTAMPTZ, Instant.EPOCH),
                arguments(Binder.columnType(new TypeName("numeric", List.of(6, 2), false)), new BigDecimal("-1.50")),
                arguments(Binder.columnType(new TypeName("varchar", List.of(3), false)), "ab"),
                arguments(Binder.columnType(new TypeName("bpchar", List.of(3), false)), "ab "),
                arguments(Binder.columnType(new TypeName("jsonb", List.of(), false)), "{}"),
                arguments(Binder.columnType(new TypeName("text", List.of(), true)), List.of("a", "b")));
    }

    @ParameterizedTest
    @MethodSource("constants")
    void aConstantDefaultOfAnyTypeIsFilledIn(ColumnType type, Object value) {
        assertThat(defaultsOf(type, Defaults.literal(Column.of("added", type), value)))
                .containsExactly(value, value);
    }

    static Stream<Arguments> expressions() {
        return Stream.of(
                arguments(ColumnType.UUID, "gen_random_uuid()", 2),
                arguments(ColumnType.DOUBLE, "1 + random()", 2),
                arguments(ColumnType.TIMESTAMPTZ, "clock_timestamp()", 1),
                arguments(ColumnType.TIMESTAMPTZ, "now() + interval '1 day'", 1),
                arguments(ColumnType.TIMESTAMP, "now()", 1),
                arguments(ColumnType.DATE, "current_date", 1));
    }

    @ParameterizedTest
    @MethodSource("expressions")
    void aDefaultThatIsAnExpressionIsComputed(ColumnType type, String sql, int distinctValues) {
        assertThat(defaultsOf(type, sql).stream().distinct())
                .doesNotContainNull()
                .hasSize(distinctValues);
    }

    @Test
    void aCopyOfAnAttemptThatWasTurnedAwayIsNotAppliedAfterARestart() {
        WriteRequest put = firstAttempt();
        Server server = cluster.leader(0);
        fillDisk();
        assertFails(() -> cluster.write(put), SqlState.DISK_FULL);
        server.memory().setFreeBytes(Long.MAX_VALUE);
        server.losePower();
        server.restart();
        cluster.world.runFor(Duration.ofSeconds(5));
        cluster.lead(0, server);

        var _ = cluster.send(server, TabletMethods.WRITE, put);
        cluster.world.runFor(Duration.ofSeconds(1));

        assertThat(read(table, 0)).as("the row of a refused write").isEmpty();
    }

    /** A first copy may come before the server has noticed that it went back. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyOfAnAttemptThatWasTurnedAwayIsNotAppliedAfterARestoreWithMemory(boolean comesAtOnce) {
        Server server = cluster.leader(0);
        WriteRequest.Builder put = firstAttempt().toBuilder();
        Runnable goBack = server.snapshotWithMemory();
        cluster.world.runFor(Duration.ofSeconds(5));
        cluster.lead(0, server);
        fillDisk();
        assertFails(
                () -> cluster.write(
                        put.clone().setTicket(firstAttempt().getTicket()).build()),
                SqlState.DISK_FULL);

        goBack.run();
        if (comesAtOnce) {
            var _ = cluster.send(server, TabletMethods.WRITE, put.build());
        }
        cluster.world.runFor(Duration.ofSeconds(5));
        cluster.lead(0, server);
        var _ = cluster.send(server, TabletMethods.WRITE, put.build());
        cluster.world.runFor(Duration.ofSeconds(1));

        assertThat(read(table, 0)).as("the row of a refused write").isEmpty();
    }

    @Test
    void aRowIsRefusedIfANewColumnNeedsAValueAndHasNoDefault() {
        alterTo(SCHEMA.withColumn(new Column("size", ColumnType.BIGINT, true, 0L).withDefaultSql("NULL")));

        assertThat(outcomes(table.writeAll(List.of(put(0), Write.delete(key(1))))))
                .containsExactly("0A000", "applied");
    }

    @Test
    void anEntryTakesOnlyAFewMegabytesOfRowsAndTheRestFollowInOrder() {
        int rows = 40;
        LongStream.range(0, rows)
                .forEach(key -> cluster.write(List.of(mutation(Mutation.Kind.PUT, key, value("", LARGE)))));
        List<Write> updates = LongStream.range(0, rows)
                .mapToObj(key -> new Write(Mutation.Kind.UPDATE, key(key), value("first"), 0))
                .toList();

        var first = table.writeAll(updates);
        cluster.world.runFor(Duration.ofMillis(1));
        var second = table.writeUntilMiss(updates.reversed().stream()
                .map(update -> new Write(Mutation.Kind.UPDATE, update.key(), value("second"), 0))
                .toList());

        assertThat(outcomes(first)).containsOnly("applied");
        assertThat(outcomes(second)).containsOnly("applied");
        assertThat(first.stream().map(result -> result.join().commitTimestamp()).distinct())
                .hasSizeGreaterThanOrEqualTo(rows * LARGE.length() / (5 << 20));
        assertThat(second).map(result -> result.join().commitTimestamp()).isSorted();
        for (long key = 0; key < rows; key++) {
            assertThat(read(table, key).orElseThrow().get("note")).isEqualTo("second");
        }
    }
}
