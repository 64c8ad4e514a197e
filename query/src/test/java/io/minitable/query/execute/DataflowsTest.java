package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.rpc.memory.CacheBudget;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.History;
import io.minitable.vector.page.Page;
import io.minitable.vector.relational.Dataflow;
import io.minitable.vector.relational.ForeignFunctions;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A dataflow that was kept gives the very same page while its input is unchanged. */
class DataflowsTest {
    private static final Relation QUERY = new Relation.Raw("read", List.of(new Variable(1, "n", SqlType.BIGINT)));
    private static final int MANY_ROWS = 200_000;

    private final Dataflows dataflows = new Dataflows(8 << 20, CacheBudget.unlimited(), new SimpleMeterRegistry());

    @Test
    void largeDataflowsPushOutOnlyEachOtherAndTheOldestFirst() {
        Page small = result("small", 10);
        Page oldest = result(0, MANY_ROWS);
        for (int i = 0; i < 20; i++) {
            assertThat(result(0, MANY_ROWS)).isSameAs(oldest);
        }
        for (int lineage = 1; lineage < 10; lineage++) {
            Page first = result(lineage, MANY_ROWS);
            assertThat(result(lineage, MANY_ROWS)).isSameAs(first);
        }

        assertThat(result("small", 10)).isSameAs(small);
        assertThat(result(0, MANY_ROWS)).isNotSameAs(oldest);
    }

    private Page result(Object lineage, int rows) {
        Column zeros = Column.ofNumbers(SqlType.BIGINT, rows, new long[rows], null);
        var page = new Page(rows, List.of(zeros), null, new History(lineage, 0, 0, false, new long[rows]));
        Dataflows.Loan loan = dataflows.borrow(lineage, rows, new OnePage(page, ForeignFunctions.NONE));
        try {
            return loan.result(QUERY);
        } finally {
            loan.giveBack();
        }
    }

    private record OnePage(Page page, ForeignFunctions functions) implements Dataflow.Host {
        @Override
        public List<Page> pagesOf(String read, List<SqlType> types) {
            return List.of(page);
        }

        @Override
        public boolean hasRoom(long bytes) {
            return true;
        }

        @Override
        public void throwIfCancelled() {}
    }
}
