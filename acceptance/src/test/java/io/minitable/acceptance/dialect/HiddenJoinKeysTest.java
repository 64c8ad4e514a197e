package io.minitable.acceptance.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Joins whose equality is not written plainly. Trying all their pairs would take minutes. */
class HiddenJoinKeysTest {
    @BeforeAll
    static void load() throws SQLException {
        TestCluster.shared().execute("CREATE TABLE hidden_keys (id integer PRIMARY KEY, k integer)");
        TestCluster.shared()
                .execute(
                        "INSERT INTO hidden_keys SELECT i, CASE WHEN i > 2 THEN i END FROM generate_series(1, 300000) i");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '/', textBlock = """
            a.k = b.k OR (a.k IS NULL AND b.k IS NULL)              / 300002
            a.k = b.k OR 1 = 0                                      / 299998
            NOT (a.k <> b.k)                                        / 299998
            (a.k = b.k AND a.id < 5) OR (b.k = a.k AND b.id > 7)    / 299995
            """)
    void theyAreLookedUp(String condition, String count) throws SQLException {
        try (Connection connection = TestCluster.shared().connect(0, "minitable");
                Statement settings = connection.createStatement()) {
            settings.execute("SET statement_timeout = '45s'");

            assertThat(TestCluster.query(
                            connection, "SELECT count(*) FROM hidden_keys a, hidden_keys b WHERE " + condition))
                    .containsExactly(List.of(count));
        }
    }
}
