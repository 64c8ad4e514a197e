package io.minitable.vector.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Named.named;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.TableSchema;
import io.minitable.protocol.Subscription;
import io.minitable.scheduling.Requester;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.fragment.PartialAggregate.Function;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.tree.Scalar;
import io.minitable.types.SqlType;
import io.minitable.vector.block.TestShard;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares what kept results are counted as with what the heap holds for them. */
class KeptMemoryTest {
    private static final int ROWS = 200_000;
    private static final long MEGABYTE = 1 << 20;
    private static final Scalar ID = Columns.stored(0, SqlType.BIGINT);
    private static final Scalar TEXT = Columns.stored(1, SqlType.TEXT);
    private static final Scalar REAL = Columns.stored(2, SqlType.DOUBLE);
    private static final TestShard SHARD = new TestShard(
            TableSchema.of(
                    List.of(
                            Column.of("id", ColumnType.BIGINT),
                            Column.of("text", ColumnType.TEXT),
                            Column.of("real", ColumnType.DOUBLE)),
                    "id"),
            1);

    static {
        SHARD.put(LongStream.range(0, ROWS)
                .mapToObj(id -> List.of(id * 1_000_003, "%032d".formatted(id), id / 7.0))
                .toList());
    }

    @AutoClose
    private final ScanPool pool = new ScanPool(2, Thread::startVirtualThread);

    static List<Named<Fragment>> kinds() {
        return List.of(
                named("sums", groups(List.of(ID), Function.SUM, REAL)),
                named("texts as keys", groups(List.of(TEXT), Function.COUNT)),
                named("extremes", groups(List.of(ID), Function.MIN, REAL)),
                named("extremes of texts", groups(List.of(ID), Function.MAX, TEXT)),
                named("moments", groups(List.of(ID), Function.CO_MOMENT, REAL, REAL)),
                named("counted numbers", groups(List.of(ID), Function.VALUE_COUNTS, REAL)),
                named("counted texts", groups(List.of(), Function.VALUE_COUNTS, TEXT)));
    }

    private static Fragment groups(List<Scalar> keys, Function function, Scalar... arguments) {
        var aggregate = new PartialAggregate(function, List.of(arguments), null);
        return new Fragment(List.of(), List.of(), keys, true, List.of(aggregate), List.of(), null);
    }

    @ParameterizedTest
    @MethodSource("kinds")
    void aKeptResultIsCountedAsWhatItHolds(Fragment fragment) {
        // The first run loads classes, and fills the caches of the blocks.
        run(new ScanExecutor(pool, 1 << 30, 0), fragment);
        var executor = new ScanExecutor(pool, 1 << 30, 1 << 30);
        long before = liveBytes();
        run(executor, fragment);
        awaitLiveBytesBelow(before + executor.reuseBytes() * 3 / 2 + 2 * MEGABYTE);
        assertThat(executor.rowsToScan(fragment, SHARD.view())).isZero();
    }

    @Test
    void resultsThatEachFitStayWithinTheirMemoryTogether() {
        var executor = new ScanExecutor(pool, 1 << 30, 48 * MEGABYTE);
        long before = liveBytes();
        for (int shape = 0; shape < 10; shape++) {
            run(executor, groups(List.of(ID, Scalars.integer(shape)), Function.COUNT));
        }
        awaitLiveBytesBelow(before + 48 * MEGABYTE);
        assertThat(executor.reuseBytes()).isGreaterThan(8 * MEGABYTE);
    }

    private static void run(ScanExecutor executor, Fragment fragment) {
        try (ScanExecutor.Query query = executor.open(SHARD.view(), Twin.NO_DERIVER, Requester.UNKNOWN, () -> {})) {
            Results _ = query.runWithReuse(
                    fragment, 0, Subscription.newBuilder().setMaxGroups(ROWS).build());
        }
    }

    /** A helper holds its job's partial results until its thread has returned, which may be after the query has. */
    private static void awaitLiveBytesBelow(long bytes) {
        await().atMost(Duration.ofSeconds(30))
                .untilAsserted(() -> assertThat(liveBytes()).isLessThan(bytes));
    }

    private static long liveBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
