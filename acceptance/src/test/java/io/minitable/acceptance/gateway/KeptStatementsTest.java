package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What PREPARE and DECLARE keep counts against the gateway's memory by its length. */
class KeptStatementsTest {
    /** Long, though it takes no memory to keep, so that a gateway which does not count it comes to no harm. */
    private static final String QUERY = "SELECT /*" + " ".repeat(1_000_000) + "*/ 1";

    @ParameterizedTest
    @CsvSource({"PREPARE kept%d AS, DEALLOCATE ALL", "DECLARE kept%d CURSOR WITH HOLD FOR, CLOSE ALL"})
    void longStatementsAreRefusedOnceTheBudgetIsSpent(String keep, String free) throws SQLException {
        try (Sql sql = Sql.connect(0)) {
            try {
                Sql.fails("53200", () -> {
                    for (int i = 0; i < 200; i++) {
                        sql.run(keep.formatted(i) + " " + QUERY);
                    }
                    return "all were kept";
                });
            } finally {
                sql.run(free);
            }
            assertThat(sql.rows(QUERY)).isEqualTo("1");
            // Replaces the long unnamed statement, so that the next test finds the budget whole.
            sql.run("SELECT 1");
        }
    }
}
