package io.minitable.workload.corpus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TiesTest {
    private static final List<List<String>> ROWS = List.of(List.of("c", "2"), List.of("b", "2"), List.of("a", "1"));

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ORDER BY 2 DESC         | bca
            ORDER BY n DESC LIMIT 5 | bca
            ORDER BY n DESC, 1 DESC | cba
            ORDER BY n DESC, hidden | cba
            ORDER BY t.n            | cba
            WHERE n > 0             | abc
            """)
    void onlyRowsThatTheOrderLeavesFreeAreMoved(String clause, String names) {
        Ties ties = Ties.of("SELECT name, n FROM t " + clause, List.of("name", "n"));

        assertThat(String.join(
                        "", ties.settled(ROWS).stream().map(List::getFirst).toList()))
                .isEqualTo(names);
    }
}
