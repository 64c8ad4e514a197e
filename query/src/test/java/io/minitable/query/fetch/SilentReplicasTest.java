package io.minitable.query.fetch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Stopwatch;
import com.google.protobuf.MessageLite;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.Rate;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.planner.Read;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.Empty;
import io.minitable.protocol.FetchPageRequest;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.QueryPage;
import io.minitable.protocol.SampleQueryRequest;
import io.minitable.protocol.Subscription;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.TableWatermark;
import io.minitable.protocol.WatermarkReply;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Method;
import io.minitable.rpc.NoAnswerException;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.WatermarkReading;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.scheduling.Requester;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.tree.Table;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each shard has two servers of its own. They hold back the queries that a test names, and the silent ones their probes too. */
@Timeout(60)
class SilentReplicasTest {
    private static final int SHARDS = 6;
    private static final int LATE_SHARD = 4;
    private static final TableSchema SCHEMA = TableSchema.of(List.of(Column.of("id", ColumnType.BIGINT)), "id");

    private final List<Asked> asked = new CopyOnWriteArrayList<>();
    private final Semaphore probes = new Semaphore(0);
    private volatile Predicate<Asked> isHeld = _ -> false;
    private final Set<Integer> silent = ConcurrentHashMap.newKeySet();
    private final Set<Integer> ended = ConcurrentHashMap.newKeySet();
    private volatile Predicate<Asked> hasTwoPages = _ -> false;
    private final CompletableFuture<Void> isFetching = new CompletableFuture<>();
    private final CompletableFuture<Void> lastPage = new CompletableFuture<>();
    private volatile boolean haveScanned;
    private SampleFetcher fetcher;

    private record Asked(int server, SampleQueryRequest request, CompletableFuture<Void> turn) {}

    private final class Servers implements Rpc {
        @Override
        @SuppressWarnings("unchecked")
        public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
                String address, Method<Q, R> method, Q request, Duration timeout) {
            int server = Integer.parseInt(address);
            if (request instanceof FetchPageRequest) {
                isFetching.complete(null);
                return lastPage.thenApply(_ -> (R) QueryPage.getDefaultInstance());
            }
            if (!(request instanceof SampleQueryRequest query)) {
                probes.release(server / 2 == LATE_SHARD ? 1 : 0);
                if (ended.contains(server)) {
                    return CompletableFuture.failedFuture(new NoAnswerException(address, "refused", false));
                }
                return silent.contains(server)
                        ? new CompletableFuture<>()
                        : CompletableFuture.completedFuture((R) Empty.getDefaultInstance());
            }
            var one = new Asked(server, query, new CompletableFuture<>());
            asked.add(one);
            if (!isHeld.test(one)) {
                one.turn.complete(null);
            }
            var page = QueryPage.newBuilder()
                    .setKeys(query.getKeys())
                    .setReadAt(query.getWatermark())
                    .setRefreshed(!haveScanned);
            return one.turn.thenApply(
                    _ -> (R) page.setMore(hasTwoPages.test(one)).build());
        }

        @Override
        public <Q extends MessageLite> void send(String address, Method<Q, Empty> method, Q message) {}

        @Override
        public <Q extends MessageLite, R extends MessageLite> void serve(
                Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
            throw new UnsupportedOperationException();
        }
    }

    @BeforeEach
    void start(@TempDir Path folder) {
        var meters = new SimpleMeterRegistry();
        var spools = new Spools(folder, new MemoryAccount(128 << 20), new Settings(Map.of()), meters);
        fetcher = new SampleFetcher(new Servers(), spools, meters);
    }

    @Test
    void noReplicaScansBesideOneThatIsOnlyBusy() throws InterruptedException {
        isHeld = one -> one.server / 2 == LATE_SHARD;
        CompletableFuture<Integer> answers = CompletableFuture.supplyAsync(this::ask, Thread::startVirtualThread);
        probes.acquire(20);
        isHeld = _ -> false;
        asked.forEach(one -> one.turn.complete(null));

        assertThat(answers.join()).isEqualTo(SHARDS);
        assertThat(ofLateShard()).extracting(one -> one.request.getNoBuild()).containsExactly(false, true);
    }

    @Test
    void aShardThatIsLaterThanTheOthersIsAnsweredByItsOtherReplica() {
        isHeld = one -> ofLateShard().equals(List.of(one));
        assertThat(ask()).isEqualTo(SHARDS);
        assertThat(ofLateShard()).extracting(one -> one.request.getNoBuild()).containsExactly(false, true);
    }

    @Test
    void aScanThatIsLateBesideTheOtherShardsScansIsMadeByTheOtherReplicaToo() {
        isHeld = one -> {
            if (!ofLateShard().equals(List.of(one))) {
                var _ = one.turn.completeOnTimeout(null, one.server / 2 == LATE_SHARD ? 0 : 20, TimeUnit.MILLISECONDS);
            }
            return true;
        };
        haveScanned = true;
        assertThat(ask()).isEqualTo(SHARDS);
        assertThat(ofLateShard()).extracting(one -> one.request.getNoBuild()).containsExactly(false, false);
    }

    @Test
    void aResultThatOnlyTheOtherReplicaKeepsIsFoundThere() {
        SampleView light = view(Duration.ofMinutes(1), false);
        isHeld = one -> ofLateShard().equals(List.of(one)) && decline(one);
        assertThat(ask(light)).isEqualTo(SHARDS);

        isHeld = one -> one.server / 2 == LATE_SHARD && decline(one);
        assertThatThrownBy(() -> ask(light)).hasMessageContaining("would have to scan");
    }

    @Test
    void aQueryThatHasQueuedLongForAResultLetsGoOfItAndStartsOver() {
        var lock = new ReentrantLock();
        SampleView view = view(Duration.ofMinutes(1));
        fetcher.shards(view, new Cancellation()).queueFor(lock);
        assertThat(lock.isHeldByCurrentThread()).isTrue();
        lock.unlock();

        view.work().limitQueueing(Duration.ofNanos(-1));
        assertThatThrownBy(() -> fetcher.shards(view, new Cancellation()).queueFor(lock))
                .isInstanceOf(ShardWork.Aged.class);
        assertThat(lock.isLocked()).isFalse();
    }

    private static boolean decline(Asked one) {
        return one.turn.completeExceptionally(QueryMethods.DECLINED.error("this replica would have to scan"));
    }

    @Test
    void whenHalfOfTheShardsAreAlwaysLateHedgesStayWithinTheirBudget() {
        int rounds = 100;
        isHeld = one -> {
            boolean isLate = one.server < SHARDS;
            if (isLate) {
                var _ = one.turn.completeOnTimeout(null, 20, TimeUnit.MILLISECONDS);
            }
            return isLate;
        };
        IntStream.range(0, rounds).forEach(_ -> ask());
        assertThat(asked).hasSizeLessThanOrEqualTo(rounds * SHARDS * 11 / 10 + HedgeBudget.BURST / 2);
    }

    @Test
    void aReplicaThatWasBehindIsAskedAgainWhileTheOtherIsSilent() {
        isHeld = one -> {
            if (ofLateShard().equals(List.of(one))) {
                silent.add(one.server ^ 1);
                one.turn.completeExceptionally(SqlState.UNAVAILABLE.error("it has not reached the watermark"));
            }
            return silent.contains(one.server);
        };
        assertThat(ask()).isEqualTo(SHARDS);
        assertThat(ofLateShard().getLast().server).isEqualTo(ofLateShard().getFirst().server);
    }

    @Test
    void theOtherReplicaScansOnceTheFirstIsGoneAndIsThenAskedFirst() {
        isHeld = one -> {
            if (ofLateShard().equals(List.of(one))) {
                silent.add(one.server);
            } else if (one.request.getNoBuild()) {
                decline(one);
            }
            return silent.contains(one.server);
        };
        assertThat(ask()).isEqualTo(SHARDS);
        Asked scan = ofLateShard().getLast();
        assertThat(scan.request.getNoBuild()).isFalse();

        isHeld = one -> silent.contains(one.server);
        asked.clear();
        ask();
        assertThat(ofLateShard()).extracting(Asked::server).containsExactly(scan.server);
    }

    @Test
    void aQueryWhoseReplicaEndsIsSuspectOnTheOther() {
        isHeld = one -> {
            if (ofLateShard().equals(List.of(one))) {
                ended.add(one.server);
                one.turn.completeExceptionally(new NoAnswerException("first", "it has hung up", true));
            }
            return false;
        };
        assertThat(ask()).isEqualTo(SHARDS);
        assertThat(ofLateShard()).extracting(one -> one.request.getIsSuspect()).containsExactly(false, true);
    }

    /** A suspect runs on the slow engine, on every shard and in all its later rounds. */
    @Test
    void aQueryWhoseLinkIsCutGoesOnOnTheSameReplicaAndIsNoSuspect() {
        isHeld = one -> {
            if (ofLateShard().equals(List.of(one))) {
                one.turn.completeExceptionally(new NoAnswerException("first", "the link is cut", true));
            }
            return false;
        };
        assertThat(ask()).isEqualTo(SHARDS);
        List<Asked> both = ofLateShard();
        assertThat(both).hasSize(2);
        assertThat(both.getLast().server).isEqualTo(both.getFirst().server);
        assertThat(both.getLast().request).isEqualTo(both.getFirst().request);
    }

    @Test
    void theTimeOfEarlierRoundsIsNoWaitForASilentServer() throws InterruptedException {
        SampleView view = view(RemoteQuery.SILENCE_LIMIT);
        ask(view);
        Thread.sleep(RemoteQuery.SILENCE_LIMIT);
        silent.addAll(List.of(2 * LATE_SHARD, 2 * LATE_SHARD + 1));
        isHeld = one -> silent.contains(one.server);

        Stopwatch wait = Stopwatch.createStarted();
        assertThatThrownBy(() -> ask(view)).hasMessageContaining("it has stopped responding");
        assertThat(wait.elapsed()).isGreaterThan(RemoteQuery.SILENCE_LIMIT);
    }

    @Test
    void aShardThatFindsNoRoomIsAskedAgainOnceTheQuerysOtherResultsAreRead() {
        hasTwoPages = one -> one.server / 2 == 0;
        isHeld = one -> {
            boolean isRefused = one.server / 2 == LATE_SHARD && !lastPage.isDone();
            if (isRefused) {
                var _ = isFetching.thenRun(() -> one.turn.completeExceptionally(SqlState.OVERLOADED.error("no room")));
            }
            return isRefused;
        };
        CompletableFuture<Integer> answers = CompletableFuture.supplyAsync(this::ask, Thread::startVirtualThread);
        isFetching.join();
        var _ = lastPage.completeOnTimeout(null, 1, TimeUnit.SECONDS);

        assertThat(answers.join()).isEqualTo(SHARDS);
    }

    private List<Asked> ofLateShard() {
        return asked.stream().filter(one -> one.server / 2 == LATE_SHARD).toList();
    }

    private int ask() {
        return ask(view(Duration.ofMinutes(1)));
    }

    private int ask(SampleView view) {
        var fragment = new Fragment(List.of(), List.of(), List.of(), true, List.of(), List.of(), null);
        var read = new Read.Partial(
                "read",
                new Table.Stored("t", 1, SCHEMA),
                Rate.WHOLE,
                List.of(KeyRange.ALL),
                fragment,
                Read.Enough.ALL,
                null);
        Map<Integer, Subscription> shards = new TreeMap<>();
        IntStream.range(0, SHARDS).forEach(shard -> shards.put(shard, Subscription.getDefaultInstance()));
        List<Feed> answers = fetcher.ask(read, shards, List.of(), view, new Cancellation());
        answers.forEach(Feed::close);
        return answers.size();
    }

    private static SampleView view(Duration patience) {
        return view(patience, true);
    }

    private static SampleView view(Duration patience, boolean mayBuild) {
        var table = TableDescriptor.newBuilder().setId(1).setSchema(Messages.of(SCHEMA));
        for (long shard = 0; shard < SHARDS; shard++) {
            var keys = new KeyRange(
                    shard == 0 ? Key.EMPTY : Key.of(shard), shard == SHARDS - 1 ? Key.EMPTY : Key.of(shard + 1));
            table.addShardsBuilder()
                    .setId(shard)
                    .setKeys(Messages.of(keys))
                    .addReplicas(server(2 * shard))
                    .addReplicas(server(2 * shard + 1));
        }
        var reading = new WatermarkReading(
                WatermarkReply.newBuilder()
                        .addTables(TableWatermark.newBuilder().setTableId(1))
                        .build(),
                new Catalog(CatalogState.newBuilder().addTables(table).build()),
                null,
                Set.of());
        var work = new ShardWork(new ShardWork.Terms(mayBuild, Duration.ZERO, Duration.ZERO), new AtomicBoolean());
        long giveUpNanos = System.nanoTime() + patience.toNanos();
        return new SampleView(reading, 1, giveUpNanos, Requester.UNKNOWN, Trace.NONE, work, () -> {});
    }

    private static NodeRef server(long number) {
        return NodeRef.newBuilder()
                .setId(number)
                .setAddress(Long.toString(number))
                .build();
    }
}
