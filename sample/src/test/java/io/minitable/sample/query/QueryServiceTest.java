package io.minitable.sample.query;

import static io.minitable.rpc.methods.QueryMethods.SAMPLE_PAGING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.HashBand;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.protocol.BroadcastBatch;
import io.minitable.protocol.CancelQueryRequest;
import io.minitable.protocol.FetchPageRequest;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.PartialQuery;
import io.minitable.protocol.QueryLeases;
import io.minitable.protocol.QueryPage;
import io.minitable.protocol.SampleQueryRequest;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.rpc.net.ProcessEnvironment;
import io.minitable.sample.replica.PinnedRead;
import io.minitable.sample.replica.ShardStore;
import io.minitable.sample.store.ColumnStorage;
import io.minitable.sql.fragment.Broadcast;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Fragments;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.fragment.Step;
import io.minitable.types.SqlType;
import io.minitable.types.batch.RowBatches;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Queries that misbehave, on real threads, beside an analyst and a writer who must not notice. */
class QueryServiceTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final PartialQuery COUNT = Panels.of("SELECT count(*) FROM t");
    private static final String SERIES = ", generate_series(1, 10000 + length(url) % 1) ";
    private static final PartialQuery ENDLESS = Panels.of("SELECT count(*) FROM t" + SERIES
            + "a, generate_series(0, 10000 + a) b," + " generate_series(0, 10000 + b) c WHERE (a + b + c) % 7 = 8");
    private static final PartialQuery GREEDY = countingValues(
            Panels.of("SELECT sum(a::bigint * 100000 + b) FROM t" + SERIES + "a, generate_series(0, 10000 + a) b"));
    private static final int COPIES = 2000;
    private static final PartialQuery LONG_LISTING = Fragments.encode(
            listed(Fragments.decode(Panels.of("SELECT DISTINCT url, i FROM t, generate_series(1, " + COPIES + ") i"))));

    private final SourceModel source = new SourceModel(new Random(1));
    private final List<Throwable> halts = new CopyOnWriteArrayList<>();
    private final AtomicInteger pins = new AtomicInteger();
    private ProcessEnvironment process;
    private ColumnStorage storage;
    private QueryService service;
    private ShardStore store;
    private String address;
    private long lastQueryId = 1000;

    /** The engine cannot spill this aggregate. */
    private static PartialQuery countingValues(PartialQuery sum) {
        Fragment fragment = Fragments.decode(sum);
        return Fragments.encode(fragment.withAggregates(List.of(new PartialAggregate(
                PartialAggregate.Function.VALUE_COUNTS,
                fragment.aggregates().getFirst().arguments(),
                null))));
    }

    private static Fragment listed(Fragment groups) {
        return new Fragment(groups.filter(), groups.steps(), groups.outputs(), false, List.of(), List.of(), null);
    }

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        var settings =
                new Settings(Map.of("sample.memory", "96MB", "sample.query_threads", "2", "sample.retention", "60ms"));
        process = ProcessEnvironment.start(
                NodeRef.getDefaultInstance(), settings, new SimpleMeterRegistry(), (_, cause) -> halts.add(cause));
        int port;
        try (var free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = free.getLocalPort();
        }
        process.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        address = "127.0.0.1:" + port;
        source.write(100);
        storage = new ColumnStorage(process, folder);
        store = storage.open(1, source.schema());
        store.addBand(0, HashBand.ALL);
        store.replace(0, KeyRange.ALL, source.now(), source.rows(KeyRange.ALL, HashBand.ALL, source.now()));
        service = QueryService.start(
                process, (_, _) -> CompletableFuture.completedFuture(new CountedPin()), folder.resolve("engine"));
    }

    @AfterEach
    void everythingIsReleased() {
        try {
            await().atMost(PATIENCE).until(() -> pins.get() == 0 && openQueries() == 0);
            assertThat(halts).isEmpty();
            assertThat(store.damaged()).isFalse();
        } finally {
            service.close();
            storage.close();
            process.close();
        }
    }

    private final class CountedPin implements PinnedRead {
        CountedPin() {
            pins.incrementAndGet();
        }

        @Override
        public ShardStore store() {
            return store;
        }

        @Override
        public List<Long> bandIds() {
            return List.of(0L);
        }

        @Override
        public void verify() {}

        @Override
        public void close() {
            pins.decrementAndGet();
        }
    }

    private double openQueries() {
        return process.meters().get("minitable.sample.queries.open").gauge().value();
    }

    private CompletableFuture<QueryPage> ask(long id, PartialQuery query, long timeoutMillis) {
        return ask(request(id, query).setTimeoutMillis(timeoutMillis));
    }

    private SampleQueryRequest.Builder request(long id, PartialQuery query) {
        return SampleQueryRequest.newBuilder()
                .setQueryId(id)
                .setRate("100%")
                .setKeys(Messages.of(KeyRange.ALL))
                .setWatermark(source.now())
                .setColumnCount(source.schema().columns().size())
                .setQuery(query);
    }

    private CompletableFuture<QueryPage> ask(SampleQueryRequest.Builder request) {
        return process.rpc().call(address, QueryMethods.SAMPLE_QUERY, request.build(), PATIENCE);
    }

    private CompletableFuture<QueryPage> fetch(long id, int page) {
        return process.rpc()
                .call(
                        address,
                        SAMPLE_PAGING.fetch(),
                        FetchPageRequest.newBuilder()
                                .setQueryId(id)
                                .setPage(page)
                                .build(),
                        PATIENCE);
    }

    private void cancel(long id) {
        process.rpc()
                .send(
                        address,
                        SAMPLE_PAGING.cancel(),
                        CancelQueryRequest.newBuilder().setQueryId(id).build());
    }

    private long rowCount() {
        return source.rows(KeyRange.ALL, HashBand.ALL, source.now()).size();
    }

    private void writeAndCount() {
        long from = source.now();
        source.write(10);
        store.append(0, source.changes(KeyRange.ALL, HashBand.ALL, from, source.now()));
        QueryPage page = Futures.await(ask(++lastQueryId, COUNT, 0));
        assertThat(RowBatches.rows(page.getRows()).getFirst()).containsExactly(rowCount());
    }

    @Test
    void shapesThatShareTheSideOfAJoinAreNotEachChargedForIt() {
        Broadcast side = Broadcast.of(List.of(RowBatches.of(
                List.of("VARCHAR"),
                IntStream.range(0, 50_000).mapToObj(i -> new Object[] {"l" + i}).toList())));
        Futures.await(process.rpc()
                .call(
                        address,
                        QueryMethods.SAMPLE_BROADCAST,
                        BroadcastBatch.newBuilder()
                                .setName(side.name())
                                .setRows(side.batches().getFirst())
                                .build(),
                        PATIENCE));
        for (int shape = 0; shape < 10; shape++) {
            Fragment plain = Fragments.decode(
                    Panels.of("SELECT language, count(*) FROM t WHERE bytes <> " + shape + " GROUP BY 1"));
            var join = new Step.Join(
                    false,
                    List.of(new Step.Join.Key(plain.outputs().getFirst(), false)),
                    List.of(Columns.added(0, SqlType.TEXT)),
                    side);
            Futures.await(ask(++lastQueryId, Fragments.encode(plain.withSteps(plain.filter(), List.of(join))), 0));
        }
        assertThat(process.meters().get("minitable.sample.reuse.bytes").gauge().value())
                .isBetween((double) side.bytes(), 2.0 * side.bytes());
    }

    @Test
    void aDifferenceLeadsFromAnEarlierOrALaterBaselineUntilAFoldPassesThat() {
        long earlier = source.now();
        long rowsBefore = rowCount();
        source.write(50);
        store.append(0, source.changes(KeyRange.ALL, HashBand.ALL, earlier, source.now()));
        assertThat(rowCount()).isNotEqualTo(rowsBefore);

        assertThat(signedCount(source.now(), earlier, false)).isEqualTo(rowsBefore - rowCount());
        assertThat(signedCount(earlier, source.now(), false)).isEqualTo(rowCount() - rowsBefore);
        store.fold(0, source.now());
        assertThat(signedCount(earlier, source.now(), true)).isEqualTo(rowCount());
        assertThatThrownBy(() -> signedCount(source.now(), earlier, true)).hasMessageContaining("no longer has");
    }

    private long signedCount(long baseline, long watermark, boolean isWhole) {
        SampleQueryRequest.Builder request = request(++lastQueryId, COUNT).setWatermark(watermark);
        request.getSubscriptionBuilder()
                .setMaxGroups(1)
                .setIsSigned(true)
                .getBaselineBuilder()
                .setWatermark(baseline);
        QueryPage page = Futures.await(ask(request));
        assertThat(page.getReadAt()).isEqualTo(watermark);
        assertThat(page.getRows().getChanges().getIsWhole()).isEqualTo(isWhole);
        return TestReplica.countIn(page.getRows().getChanges());
    }

    @Test
    void aResultThatNobodyAsksForOutlastsAFold() {
        writeAndCount();
        long from = source.now();
        source.write(10);
        store.append(0, source.changes(KeyRange.ALL, HashBand.ALL, from, source.now()));
        long later = source.now() + 1_000_000;
        var rounds = new AtomicInteger();
        service.refreshIdleResults(_ -> rounds.getAndIncrement() == 0 ? OptionalLong.of(later) : OptionalLong.empty());
        await().atMost(PATIENCE).until(() -> rounds.get() > 1);
        store.fold(0, later);

        QueryPage page = Futures.await(ask(request(1, COUNT).setWatermark(later)));
        assertThat(page.getRefreshed()).isTrue();
        assertThat(RowBatches.rows(page.getRows()).getFirst()).containsExactly(rowCount());
    }

    private static void assertFails(CompletableFuture<?> answer, SqlState state) {
        assertThatThrownBy(() -> Futures.await(answer))
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        error -> assertThat(error.state()).as("%s", error).isEqualTo(state));
    }

    @Test
    void moreEndlessQueriesThanCoresKeepNobodyWaitingAndEndWhenCancelled() {
        var endless = LongStream.range(0, 4).mapToObj(id -> ask(id, ENDLESS, 0)).toList();
        await().atMost(PATIENCE).until(() -> openQueries() == endless.size());

        writeAndCount();
        writeAndCount();

        assertThat(endless).noneMatch(CompletableFuture::isDone);
        LongStream.range(0, endless.size()).forEach(this::cancel);
        endless.forEach(answer -> assertFails(answer, SqlState.QUERY_CANCELED));
    }

    @Test
    void aRefreshPassesMoreBuildsThanCanRunAndThoseEndWhereTheyWait() {
        writeAndCount();
        var builds = LongStream.range(0, 60)
                .mapToObj(id -> ask(request(id, ENDLESS).setNoReuse(true)))
                .toList();
        await().atMost(PATIENCE).until(() -> openQueries() == builds.size());

        writeAndCount();
        cancel(59);
        assertFails(builds.getLast(), SqlState.QUERY_CANCELED);

        assertThat(builds.subList(0, 59)).noneMatch(CompletableFuture::isDone);
        LongStream.range(0, builds.size()).forEach(this::cancel);
    }

    @Test
    void thoseWhoWaitForOneBuildTakeNoTurnFromAnother() {
        var askers = LongStream.range(0, 60).mapToObj(id -> ask(id, ENDLESS, 0)).toList();
        await().atMost(PATIENCE).until(() -> openQueries() == askers.size());

        writeAndCount();

        assertThat(askers).noneMatch(CompletableFuture::isDone);
        LongStream.range(0, askers.size()).forEach(id -> cancel(askers.size() - 1 - id));
        askers.forEach(answer -> assertFails(answer, SqlState.QUERY_CANCELED));
    }

    @Test
    void aQueryThatMayNotBuildIsDeclinedUntilAnotherHas() {
        assertFails(ask(request(1, COUNT).setNoBuild(true)), QueryMethods.DECLINED);

        QueryPage built = Futures.await(ask(2, COUNT, 0));
        QueryPage refreshed = Futures.await(ask(request(3, COUNT).setNoBuild(true)));

        assertThat(built.getWorkNanos()).isPositive();
        assertThat(List.of(built.getBuilt(), refreshed.getBuilt(), refreshed.getRefreshed()))
                .containsExactly(true, false, true);
    }

    @Test
    void aRehearsalReachesTheWorkerAndLeavesNothingBehind() {
        Futures.await(service.rehearse(2));

        assertThat(process.meters()
                        .get("minitable.sample.derived.values")
                        .tag("by", "worker")
                        .counter()
                        .count())
                .isPositive();
        assertThat(process.meters().get("minitable.sample.query.bytes").gauge().value())
                .isZero();
        writeAndCount();
    }

    @Test
    void aQueryEndsAtItsTimeLimit() {
        assertFails(ask(1, ENDLESS, 50), SqlState.QUERY_CANCELED);
    }

    @Test
    void aQueryThatTakesAllTheMemoryFailsAlone() {
        CompletableFuture<QueryPage> greedy = ask(1, GREEDY, 0);

        do {
            writeAndCount();
            process.rpc()
                    .send(
                            address,
                            SAMPLE_PAGING.renew(),
                            QueryLeases.newBuilder().addQueryIds(1).build());
        } while (!greedy.isDone());

        assertFails(greedy, SqlState.OUT_OF_MEMORY);
        store.fold(0, source.now());
        writeAndCount();
    }

    @Test
    void aResultThatIsReadSlowlyHoldsNoFoldBackAndStaysAtItsWatermark() {
        long expected = rowCount() * COPIES;
        QueryPage page = Futures.await(ask(1, LONG_LISTING, 0));
        assertThat(page.getMore()).isTrue();
        assertThat(pins).hasValue(0);

        long rows = page.getRows().getRowCount();
        for (int number = 1; page.getMore(); number++) {
            writeAndCount();
            store.fold(0, source.now());
            source.addColumn();
            store.setSchema(source.schema());
            TestReplica.checkpoint(store, store.floors());
            page = Futures.await(fetch(1, number));
            rows += page.getRows().getRowCount();
        }

        assertThat(rows).isEqualTo(expected);
    }

    @Test
    void aRepeatedFetchGivesTheSamePageAndACancelFreesTheRest() {
        Futures.await(ask(1, LONG_LISTING, 0));

        assertThat(Futures.await(fetch(1, 1))).isEqualTo(Futures.await(fetch(1, 1)));

        cancel(1);
        await().atMost(PATIENCE).until(() -> openQueries() == 0);
        assertFails(fetch(1, 2), SqlState.UNAVAILABLE);
    }

    @Test
    void closingAShardStopsItsRunningAndIdleQueries() {
        Futures.await(ask(1, LONG_LISTING, 0));
        CompletableFuture<QueryPage> endless = ask(2, ENDLESS, 0);
        await().atMost(PATIENCE).until(() -> openQueries() == 2);

        TestReplica.checkpoint(store, store.floors());
        store.close();

        assertFails(endless, SqlState.UNAVAILABLE);
        assertFails(fetch(1, 1), SqlState.UNAVAILABLE);
        assertThat(storage.open(1, source.schema()).rowCount()).isEqualTo(rowCount());
    }
}
