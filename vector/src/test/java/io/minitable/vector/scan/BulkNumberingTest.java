package io.minitable.vector.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.scheduling.Requester;
import io.minitable.sql.fragment.Fragment;
import io.minitable.types.SqlType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.page.Column;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BulkNumberingTest {
    @Test
    void manyThreadsFindTheGroupsThatOneDoes() {
        var table = new RandomTable(new Random(1), 1);
        IntStream.range(0, 4).forEach(_ -> table.insert(17_000));
        Fragment fragment = RandomTable.fragmentOf(
                "SELECT id % 30011, sum(whole), max(at), count(DISTINCT plain) FROM t GROUP BY 1");
        Twin.assertSame(fragment, run(fragment, table, 4), run(fragment, table, 1));
    }

    private static List<List<Object>> run(Fragment fragment, RandomTable table, int threads) {
        try (var pool = new ScanPool(threads, Thread::startVirtualThread, Duration.ofNanos(1));
                var query = new ScanExecutor(pool, 1 << 30, 0)
                        .open(table.shard.view(), Twin.NO_DERIVER, Requester.UNKNOWN, () -> {})) {
            return Twin.rowsOf(fragment, query.run(fragment));
        }
    }

    /** The large batches are numbered in partitions, and the small ones by the slots that are made afterwards. */
    @ParameterizedTest
    @ValueSource(ints = {6_000, 10_000_000})
    void tuplesAreNumberedAsTheyFirstComeHoweverManyComeAtOnce(int values) {
        var random = new Random(values);
        var table = new KeyTable(List.of(SqlType.BIGINT, SqlType.BIGINT));
        Map<List<Long>, Integer> numbers = new HashMap<>();
        for (int count : List.of(100, 100_000, 3_000, 150_000, 10)) {
            long[] first = random.longs(count, 0, values).toArray();
            long[] second = random.longs(count, 0, 2).toArray();
            long[] nulls = random.longs(Bitmaps.words(count)).toArray();
            int[] expected = new int[count];
            Arrays.setAll(
                    expected,
                    row -> numbers.computeIfAbsent(
                            List.of(first[row], Bitmaps.get(nulls, row) ? -1 : second[row]), _ -> numbers.size()));

            List<Column> keys = List.of(
                    Column.ofNumbers(SqlType.BIGINT, count, first, null),
                    Column.ofNumbers(SqlType.BIGINT, count, second, nulls));
            assertThat(table.numbersOf(keys, count)).isEqualTo(expected);
        }
    }
}
