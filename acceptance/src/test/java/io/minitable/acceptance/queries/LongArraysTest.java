package io.minitable.acceptance.queries;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LongArraysTest {
    private static final String TAGS = "{" + String.join(",", Collections.nCopies(3000, "a")) + "}";

    private static List<List<String>> rows(IntStream ids) {
        return ids.mapToObj(id -> List.of(Integer.toString(id), TAGS)).toList();
    }

    @Test
    void pagesThatAreDecodedInPiecesGiveEachRowOnce() throws SQLException {
        TestCluster cluster = TestCluster.shared();
        cluster.execute(
                "CREATE TABLE long_arrays (id integer PRIMARY KEY, tags text[])",
                "INSERT INTO long_arrays SELECT i, '%s' FROM generate_series(1, 200) i".formatted(TAGS));

        assertThat(cluster.query("SELECT * FROM long_arrays ORDER BY id"))
                .isEqualTo(rows(IntStream.rangeClosed(1, 200)));
        assertThat(cluster.query("SELECT * FROM long_arrays WHERE id IN (1, 2, 3, 4, 5, 6, 7, 8, 9) ORDER BY id"))
                .isEqualTo(rows(IntStream.rangeClosed(1, 9)));
        assertThat(cluster.query("SELECT id FROM long_arrays ORDER BY id LIMIT 77"))
                .extracting(List::getFirst)
                .isEqualTo(
                        IntStream.rangeClosed(1, 77).mapToObj(Integer::toString).toList());
    }
}
