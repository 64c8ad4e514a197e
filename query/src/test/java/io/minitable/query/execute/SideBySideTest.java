package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.MinitableException;
import io.minitable.query.fetch.Feed;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.Page;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Queries that run side by side over many kept rows have the results and the errors that they would have in turn. */
class SideBySideTest extends OnCrawlTables {
    private static final int ROWS = 60_000;
    private static final Variable NUMBER = new Variable(1, "number", SqlType.BIGINT);
    private static final Page NUMBERS = new Page(
                    ROWS,
                    List.of(Column.ofNumbers(
                            SqlType.BIGINT, ROWS, LongStream.range(0, ROWS).toArray(), null)))
            .asConstant();

    @Test
    void eachHasItsOwnResultInEveryRun() {
        assertThat(multiplesOf(2, 3, 4, 5)).containsExactly(30_000L, 20_000L, 15_000L, 12_000L);
        assertThat(multiplesOf(5, 6, 2)).containsExactly(12_000L, 10_000L, 30_000L);
    }

    @Test
    void theErrorOfOneIsRaisedAndSpoilsNoLaterRun() {
        assertThatThrownBy(() -> multiplesOf(0, 3, 4))
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        error -> assertThat(error.state().code()).isEqualTo("22012"));
        assertThat(multiplesOf(2, 3, 4)).containsExactly(30_000L, 20_000L, 15_000L);
    }

    /** How many of the numbers each divides. */
    private static List<Object> multiplesOf(long... divisors) {
        try (Execution execution = tables.execution()) {
            execution.treatAsPanel("multiples", false);
            execution.add("numbers", Feed.of(new Feed.Chunk.Columnar(NUMBERS)));
            return execution
                    .queryAll(LongStream.of(divisors)
                            .mapToObj(SideBySideTest::countOfMultiples)
                            .toList())
                    .stream()
                    .map(rows -> rows.getFirst()[0])
                    .toList();
        }
    }

    private static Relation countOfMultiples(long divisor) {
        Scalar remainder = Scalars.call("%", NUMBER, new Scalar.Constant(divisor, SqlType.BIGINT));
        Scalar count = Aggregates.countRows(Scalars.call("=", remainder, new Scalar.Constant(0L, SqlType.BIGINT)));
        return new Relation.Aggregation(
                new Relation.Raw("numbers", List.of(NUMBER)),
                List.of(),
                List.of(),
                List.of(new Binding(new Variable(2, "count", SqlType.BIGINT), count)));
    }
}
