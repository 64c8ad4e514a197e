package io.minitable.vector.scan;

import static io.minitable.sql.function.Scalars.call;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.scheduling.Requester;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.fragment.PartialAggregate.Function;
import io.minitable.sql.fragment.Step;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.SortKey;
import io.minitable.types.SqlType;
import io.minitable.types.batch.RowBatches;
import io.minitable.vector.block.Block;
import io.minitable.vector.block.TestShard;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ScanExecutorTest {
    private static final TableSchema SCHEMA = TableSchema.of(
            List.of(
                    Column.of("id", ColumnType.BIGINT),
                    Column.of("n", ColumnType.BIGINT),
                    Column.of("x", ColumnType.DOUBLE)),
            "id");
    private static final Variable ID = Columns.stored(0, SqlType.BIGINT);
    private static final Variable N = Columns.stored(1, SqlType.BIGINT);
    private static final Variable X = Columns.stored(2, SqlType.DOUBLE);
    private static final PartialAggregate COUNT = new PartialAggregate(Function.COUNT, List.of(), null);

    private final TestShard shard = new TestShard(SCHEMA);
    private final ScanPool pool = new ScanPool(1, Thread::startVirtualThread);
    private final ScanExecutor executor = new ScanExecutor(pool, 1 << 20, 64 << 20);
    private final AtomicInteger blocksRead = new AtomicInteger();
    private Runnable checkpoint = () -> {};
    private Duration timeForBlock = Duration.ZERO;
    private boolean reuses = true;
    private boolean reused;

    @AfterEach
    void close() {
        pool.close();
        assertThat(executor.workBytes()).isZero();
    }

    private void put(long id, long n, double x) {
        shard.put(List.of(List.of(id, n, x)));
    }

    private void putMany(int blocks, int rowsEach) {
        for (long first = 0; first < (long) blocks * rowsEach; first += rowsEach) {
            shard.put(LongStream.range(first, first + rowsEach)
                    .mapToObj(id -> List.of(id, id * 1_000_003, 1.0))
                    .toList());
        }
    }

    private static Constant number(long value) {
        return new Constant(value, SqlType.BIGINT);
    }

    private static Fragment total(Function function, Scalar argument, Scalar... filter) {
        return new Fragment(
                List.of(filter),
                List.of(),
                List.of(),
                true,
                List.of(new PartialAggregate(function, List.of(argument), null)),
                List.of(),
                null);
    }

    private static Fragment countsBy(Scalar key) {
        return new Fragment(List.of(), List.of(), List.of(key), true, List.of(COUNT), List.of(), null);
    }

    private List<Object[]> run(Fragment fragment) {
        var counting = new Deriver() {
            @Override
            public Source source(Block block) {
                blocksRead.incrementAndGet();
                Uninterruptibles.sleepUninterruptibly(timeForBlock);
                return Twin.NO_DERIVER.source(block);
            }

            @Override
            public void apply(Step step, Source input, long[] rows, BiConsumer<Source, long[]> output) {
                Twin.NO_DERIVER.apply(step, input, rows, output);
            }
        };
        blocksRead.set(0);
        try (ScanExecutor.Query query = executor.open(shard.view(), counting, Requester.UNKNOWN, checkpoint)) {
            Results results = reuses ? query.runWithReuse(fragment, 0) : query.run(fragment);
            reused = results.reused();
            return RowBatches.rows(results.next(Integer.MAX_VALUE));
        }
    }

    private Object value(Fragment fragment) {
        return run(fragment).getFirst()[0];
    }

    private void assertFails(Fragment fragment, String code) {
        assertThatThrownBy(() -> run(fragment))
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        failure -> assertThat(failure.state().code()).isEqualTo(code));
    }

    @Test
    void onlyARowThatIsVisibleAndPassesTheFilterFailsAQuery() {
        shard.put(List.of(List.of(1L, 0L, 0.0), List.of(2L, 5L, 0.0)));
        Scalar quotient = call("/", number(10), N);
        assertFails(total(Function.MAX, quotient), "22012");
        assertThat(value(total(Function.MAX, quotient, call(">", quotient, number(0)), call("<>", N, number(0)))))
                .isEqualTo(2L);
        shard.delete(List.of(Key.of(1L)));
        assertThat(value(total(Function.MAX, quotient))).isEqualTo(2L);
        put(3, 0, 0);
        assertFails(total(Function.MAX, quotient), "22012");
    }

    @Test
    void aSumOfIntegersIsExactBeyondALong() {
        LongStream.range(0, 3).forEach(id -> put(id, Long.MIN_VALUE, 0));
        BigDecimal least = BigDecimal.valueOf(Long.MIN_VALUE);
        assertThat(value(total(Function.SUM, N))).isEqualTo(least.multiply(BigDecimal.valueOf(3)));
        shard.delete(List.of(Key.of(0L), Key.of(1L)));
        assertThat(value(total(Function.SUM, N))).isEqualTo(least);
        assertThat(reused).isTrue();
    }

    @Test
    void aSumOfFloatsKeepsNoTraceOfARowThatWasRemoved() {
        Fragment sum = total(Function.SUM, X);
        put(1, 0, 0.1);
        put(2, 0, 1e-17);
        for (double passing : List.of(0.2, 1e300, Double.NaN, Double.NEGATIVE_INFINITY)) {
            put(3, 0, passing);
            assertThat(value(sum)).isEqualTo(0.1 + 1e-17 + passing);
            shard.delete(List.of(Key.of(3L)));
            assertThat(value(sum)).isEqualTo(0.1 + 1e-17);
            assertThat(blocksRead.get() == 1).isEqualTo(passing == 0.2);
        }
    }

    @Test
    void anExtremeIsScannedForOnlyWhenItsLastRowIsGone() {
        shard.put(List.of(List.of(1L, 9L, 0.0), List.of(2L, 9L, 0.0), List.of(3L, 4L, 0.0)));
        assertThat(value(total(Function.MAX, N))).isEqualTo(9L);
        shard.delete(List.of(Key.of(1L)));
        assertThat(value(total(Function.MAX, N))).isEqualTo(9L);
        assertThat(reused).isTrue();
        shard.delete(List.of(Key.of(2L)));
        assertThat(value(total(Function.MAX, N))).isEqualTo(4L);
    }

    @Test
    void aGroupThatLosesItsExtremeIsMadeAnewBesideTheOthers() {
        shard.put(LongStream.range(0, 200)
                .mapToObj(id -> List.of(id, id / 10, 0.0))
                .toList());
        Fragment latest =
                countsBy(N).withAggregates(List.of(COUNT, new PartialAggregate(Function.MAX, List.of(ID), null)));
        assertThat(run(latest)).contains(new Object[] {3L, 10L, 39L});
        shard.delete(List.of(Key.of(39L)));
        assertThat(run(latest)).hasSize(20).contains(new Object[] {3L, 9L, 38L}, new Object[] {4L, 10L, 49L});
        assertThat(reused).isTrue();
    }

    @Test
    void aSecondRoundOfATopListReadsNoBlock() {
        putMany(3, 100);
        Fragment groups = countsBy(N);
        Variable key = groups.results().getFirst();
        assertThat(run(groups.withTop(new Fragment.Top(List.of(), List.of(new SortKey(key, true, true)), 5))))
                .hasSize(5);
        assertThat(blocksRead).hasValue(3);
        assertThat(run(groups.withHaving(List.of(call("in", key, number(0), number(1))))))
                .containsExactly(new Object[] {0L, 1L});
        assertThat(blocksRead).hasValue(0);
    }

    @Test
    void aListInAnotherOrderIsTheSameShape() {
        putMany(3, 100);
        assertThat(value(total(Function.COUNT, X, call("in", ID, number(7), number(170)))))
                .isEqualTo(2L);
        assertThat(value(total(Function.COUNT, X, call("in", ID, number(170), number(7)))))
                .isEqualTo(2L);
        assertThat(reused).isTrue();
    }

    @Test
    void theBoundsOfBlocksRuleThemOut() {
        putMany(20, 100);
        assertThat(value(total(Function.COUNT, X, call(">=", ID, number(1850)))))
                .isEqualTo(150L);
        assertThat(blocksRead).hasValue(2);
        var rows = new Fragment(List.of(), List.of(), List.of(ID), false, List.of(), List.of(), null);
        var latest =
                new Fragment.Top(List.of(), List.of(new SortKey(rows.results().getFirst(), true, true)), 1);
        assertThat(value(rows.withTop(latest))).isEqualTo(1999L);
        assertThat(blocksRead).hasValue(1);
    }

    @Test
    void aListingStopsAtItsLimit() {
        reuses = false;
        putMany(2, 100);
        var rows = new Fragment(List.of(), List.of(), List.of(ID), false, List.of(), List.of(), null);
        assertThat(run(rows.withTop(new Fragment.Top(List.of(), List.of(), 130))))
                .hasSize(130);
        assertThat(run(rows.withTop(new Fragment.Top(List.of(), List.of(), 100))))
                .hasSize(100);
        assertThat(blocksRead).hasValue(1);
    }

    @Test
    void aQueryThatFitsAloneIsAnsweredBesideAnotherAndAListThatDoesNotFallsBack() {
        putMany(4, 50_000);
        var roomy = new ScanExecutor(pool, Long.MAX_VALUE / 2, 0);
        long neededBytes;
        try (ScanExecutor.Query alone = open(roomy)) {
            alone.run(countsBy(N));
            neededBytes = roomy.workBytes();
        }

        var tight = new ScanExecutor(pool, neededBytes * 3 / 2, 0);
        try (ScanExecutor.Query first = open(tight);
                ScanExecutor.Query second = open(tight)) {
            first.run(countsBy(N));
            var attempts = new AtomicInteger();
            Results results = second.despiteShortage(() -> {
                attempts.incrementAndGet();
                return second.run(countsBy(N));
            });
            assertThat(results.next(Integer.MAX_VALUE).getRowCount()).isEqualTo(200_000);
            assertThat(attempts).hasValue(2);
        }
        assertThat(tight.workBytes()).isZero();

        var rows = new Fragment(List.of(), List.of(), List.of(N), false, List.of(), List.of(), null);
        Fragment everyRow = rows.withTop(new Fragment.Top(rows.results(), List.of(), 1));
        try (ScanExecutor.Query query = open(executor)) {
            assertThatThrownBy(() -> query.despiteShortage(() -> query.run(everyRow)))
                    .isInstanceOf(Unsupported.class);
        }
    }

    private ScanExecutor.Query open(ScanExecutor on) {
        return on.open(shard.view(), Twin.NO_DERIVER, Requester.UNKNOWN, checkpoint);
    }

    @Test
    void valuesThatAreCountedInLittleMemoryNeedMoreToBeSent() {
        putMany(4, 50_000);
        var roomy = new ScanExecutor(pool, 1 << 30, 0);
        try (ScanExecutor.Query query = open(roomy)) {
            query.run(total(Function.VALUE_COUNTS, ID));
            assertThat(roomy.workBytes()).isGreaterThan(200_000L * 9 * 4);
        }
    }

    @Test
    void groupsThatDoNotFitAreAnsweredAndGiveTheirMemoryBack() {
        putMany(4, 50_000);
        assertThat(run(countsBy(N))).hasSize(200_000);
        assertThat(run(countsBy(X))).containsExactly(new Object[] {1.0, 200_000L});
    }

    @Test
    void aCancelledQueryStopsBetweenBlocksAndLeavesNothingHalfDone() {
        putMany(40, 100);
        Runnable cancelling = () -> {
            if (blocksRead.get() >= 2) {
                throw SqlState.QUERY_CANCELED.error("canceled");
            }
        };
        checkpoint = cancelling;
        assertFails(total(Function.COUNT, X), "57014");
        assertThat(blocksRead).hasValueLessThan(10);
        checkpoint = () -> {};
        assertThat(value(total(Function.COUNT, X))).isEqualTo(4000L);

        shard.delete(
                LongStream.range(0, 40).mapToObj(block -> Key.of(block * 100)).toList());
        checkpoint = cancelling;
        assertFails(total(Function.COUNT, X), "57014");
        checkpoint = () -> {};
        assertThat(value(total(Function.COUNT, X))).isEqualTo(3960L);
        assertThat(blocksRead).hasValue(0);
    }

    @Test
    void aCancelledRefreshStopsBetweenBlocksOnceItsGraceIsOver() {
        putMany(40, 100);
        assertThat(value(total(Function.COUNT, X))).isEqualTo(4000L);
        shard.delete(
                LongStream.range(0, 40).mapToObj(block -> Key.of(block * 100)).toList());

        timeForBlock = Duration.ofMillis(400);
        checkpoint = () -> {
            if (blocksRead.get() > 0) {
                throw SqlState.QUERY_CANCELED.error("canceled");
            }
        };
        assertFails(total(Function.COUNT, X), "57014");
        assertThat(blocksRead).hasValueLessThan(10);

        timeForBlock = Duration.ZERO;
        checkpoint = () -> {};
        assertThat(value(total(Function.COUNT, X))).isEqualTo(3960L);
    }

    @Test
    void aQueryThatCannotBeCutIntoPartsThatFitFailsAloneAndGivesItsMemoryBack() {
        putMany(4, 50_000);
        var rows = new Fragment(List.of(), List.of(), List.of(N), false, List.of(), List.of(), null);

        assertFails(rows.withTop(new Fragment.Top(rows.results(), List.of(), 1)), "53200");

        assertThat(executor.workBytes()).isZero();
        assertThat(run(countsBy(X))).containsExactly(new Object[] {1.0, 200_000L});
    }
}
