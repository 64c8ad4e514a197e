package io.minitable.vector.scan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.TableSchema;
import io.minitable.rpc.memory.CacheBudget;
import io.minitable.sql.fragment.Columns;
import io.minitable.types.SqlType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.Block;
import io.minitable.vector.block.IntegerColumn;
import io.minitable.vector.block.TestShard;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeIndexesTest {
    private static final TableSchema SCHEMA =
            TableSchema.of(List.of(Column.of("id", ColumnType.INTEGER), Column.of("at", ColumnType.BIGINT)), "id");
    private static final int ROWS = 20_011;

    /** The times rise twice over, as for two tenants. Some are NULL, among them whole stretches, and some are out of place. */
    @ParameterizedTest
    @CsvSource({"0, 0, true", "10, 0, true", "10, 0.02, true", "10, 5, false"})
    void aWindowKeepsTheRowsThatTestingEachWould(double nullPercent, double strayPercent, boolean isOrdered) {
        var random = new SplittableRandom(1);
        Block block = new TestShard(SCHEMA)
                .put(IntStream.range(0, ROWS)
                        .mapToObj(id -> {
                            boolean isNull =
                                    random.nextDouble(100) < nullPercent || (nullPercent > 0 && id / 1000 == 3);
                            long time = random.nextDouble(100) < strayPercent
                                    ? random.nextLong(1_000_000)
                                    : id % (ROWS / 2) * 100L + random.nextLong(500);
                            return Arrays.<Object>asList(id, isNull ? null : time);
                        })
                        .toList())
                .view()
                .slices()
                .getFirst()
                .block();
        IntegerColumn times = (IntegerColumn) block.column(1);
        var indexes = new TimeIndexes(1 << 20, CacheBudget.unlimited(), Ticker.systemTicker());

        for (int trial = 0; trial < 200; trial++) {
            long from = trial % 2 == 0 ? times.get(random.nextInt(ROWS)) : random.nextLong(-1000, 1_000_000);
            ValueSet window = ValueSet.between(from, from + random.nextLong(1L << random.nextInt(21)));
            ValueSet set = trial % 5 == 0 ? window.complement() : window;
            int gap = 1 + trial % 3 * 150;
            long[] visible = Bitmaps.none(ROWS);
            IntStream.range(0, ROWS).filter(row -> row % gap == 0).forEach(row -> Bitmaps.set(visible, row));
            int[] expected = Arrays.stream(Bitmaps.rows(visible))
                    .filter(row -> !times.nulls().get(row) && set.hasAny(times.get(row), times.get(row)))
                    .toArray();
            var frame = new Frame(null, block, visible);
            var rows = new Selection();
            frame.attach(rows);

            indexes.condition(Columns.stored(1, SqlType.BIGINT), 0, set).keep(rows);

            assertThat(Bitmaps.rows(frame.detach())).isEqualTo(expected);
        }
        assertThat(indexes.sizeBytes() < ROWS / 10)
                .as("bounds stand in for an index")
                .isEqualTo(isOrdered);
    }
}
