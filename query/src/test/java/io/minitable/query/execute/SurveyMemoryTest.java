package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Rate;
import io.minitable.core.TableSchema;
import io.minitable.estimate.ColumnTail;
import io.minitable.estimate.Survey;
import io.minitable.estimate.statistics.Histogram;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Table;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SurveyMemoryTest {
    private static final TableSchema SCHEMA = TableSchema.of(List.of(Column.of("id", ColumnType.BIGINT)), "id");
    private static final Survey SURVEY =
            new Survey(new Scan(new Table.Stored("t", 1, SCHEMA), List.of(), null), Constant.TRUE, Set.of());

    private long seconds;
    private int surveys;
    private ColumnTail tail = newTail();

    private final SurveyMemory memory = new SurveyMemory(new Ticker() {
        @Override
        public long read() {
            return Duration.ofSeconds(seconds).toNanos();
        }
    });

    private static ColumnTail newTail() {
        return ColumnTail.of(SCHEMA, 0, List.of(), null);
    }

    /** What a query gets while the sample has so many ordinary values, and one of this size. */
    private Histogram found(int ordinary, double largest) {
        return memory.histogram(SURVEY, Rate.parse("1%"), List.of(tail), () -> {
            surveys++;
            return new Histogram(List.of(Histogram.Bin.of(10, ordinary), Histogram.Bin.of(largest, 1)));
        });
    }

    @Test
    void aSurveyIsRunAgainAsSoonAsItsTailChangesOrAfterSomeSeconds() {
        Histogram first = found(10_000, 500);
        assertThat(found(10_000, 900)).isSameAs(first);
        assertThat(surveys).isEqualTo(1);

        tail = newTail();
        Histogram second = found(10_000, 900);
        assertThat(second).isNotEqualTo(first);

        seconds += 5;
        assertThat(found(10_000, 2_000)).isNotEqualTo(second);
    }

    @Test
    void smallChangesKeepTheHistogramUntilTheyAddUp() {
        Histogram first = found(10_000, 500);
        for (int more = 30; more <= 90; more += 30) {
            tail = newTail();
            assertThat(found(10_000 + more, 500)).isSameAs(first);
        }
        tail = newTail();
        assertThat(found(10_120, 500)).isNotEqualTo(first);
    }
}
