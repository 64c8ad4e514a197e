package io.minitable.vector.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.TableSchema;
import io.minitable.scheduling.Requester;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.types.SqlType;
import io.minitable.vector.block.TestShard;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class QueryMemoryTest {
    private static final int ROWS = 40_000;
    private static final int TEXT_BYTES = 256;

    private static long directBytes() {
        return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
                .filter(pool -> pool.getName().equals("direct"))
                .mapToLong(BufferPoolMXBean::getMemoryUsed)
                .sum();
    }

    @Test
    void copiesOfALongDefaultAreCountedAsTheyAreMade() {
        var schema = TableSchema.of(List.of(Column.of("id", ColumnType.BIGINT)), "id");
        var shard = new TestShard(schema, 1);
        shard.put(LongStream.range(0, 1000).mapToObj(List::of).toList());
        shard.columns().widen(schema.withColumn(new Column("text", ColumnType.TEXT, false, "x".repeat(200_000))));
        var max = new PartialAggregate(PartialAggregate.Function.MAX, List.of(Columns.stored(1, SqlType.TEXT)), null);
        var byId = new Fragment(
                List.of(), List.of(), List.of(Columns.stored(0, SqlType.BIGINT)), true, List.of(max), List.of(), null);
        try (var pool = new ScanPool(1, Thread::startVirtualThread)) {
            var executor = new ScanExecutor(pool, 8 << 20, 0);
            try (ScanExecutor.Query query = executor.open(shard.view(), Twin.NO_DERIVER, Requester.UNKNOWN, () -> {})) {
                assertThatThrownBy(() -> query.run(byId)).hasMessageContaining("out of memory");
                assertThat(executor.workBytes()).isLessThan(12 << 20);
            }
        }
    }

    @Test
    void groupsOfUniqueTextsAreCountedAndTakeNothingOutsideTheHeap() {
        var shard = new TestShard(
                TableSchema.of(List.of(Column.of("id", ColumnType.BIGINT), Column.of("text", ColumnType.TEXT)), "id"),
                1);
        shard.put(LongStream.range(0, ROWS)
                .mapToObj(id -> List.of(id, ("%0" + TEXT_BYTES + "d").formatted(id)))
                .toList());
        var count = new PartialAggregate(PartialAggregate.Function.COUNT, List.of(), null);
        var byText = new Fragment(
                List.of(), List.of(), List.of(Columns.stored(1, SqlType.TEXT)), true, List.of(count), List.of(), null);
        try (var pool = new ScanPool(2, Thread::startVirtualThread)) {
            var executor = new ScanExecutor(pool, 1 << 30, 0);
            long before = directBytes();
            try (ScanExecutor.Query query = executor.open(shard.view(), Twin.NO_DERIVER, Requester.UNKNOWN, () -> {})) {
                assertThat(query.run(byText).next(Integer.MAX_VALUE).getRowCount())
                        .isEqualTo(ROWS);
                assertThat(directBytes()).isLessThan(before + ROWS * TEXT_BYTES / 10);
                assertThat(executor.workBytes()).isGreaterThan(2L * ROWS * TEXT_BYTES);
            }
            assertThat(executor.workBytes()).isZero();
        }
    }
}
