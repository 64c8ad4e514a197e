package io.minitable.acceptance.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.acceptance.TestCluster;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class LongStatementsTest {
    private static final int ROWS = 3_000;
    private static final String SOURCE = "long_statements";
    private static final String SAMPLE = SOURCE + " TABLESAMPLE BERNOULLI (100)";
    private static final TestCluster CLUSTER = TestCluster.shared();

    @BeforeAll
    static void create() throws SQLException {
        CLUSTER.execute(
                "CREATE TABLE " + SOURCE + " (id integer PRIMARY KEY, a integer, b bigint, word text,"
                        + " price numeric(8, 2), day date, at timestamptz, ratio real)",
                """
                INSERT INTO %s SELECT i, nullif(i %% 5, 4), nullif(i, 7), 'it''s, [a] \\ "' || i, i / 4.0,
                    date '2020-01-01' + i, timestamptz '2020-01-01 00:00Z' + i * interval '1 second', i / 2.0
                FROM generate_series(1, %d) i""".formatted(SOURCE, ROWS),
                "CALL minitable.create_sample('" + SOURCE + "', '100%', wait => true)");
    }

    private static String chain(int count, String separator, IntFunction<String> part) {
        return IntStream.range(0, count).mapToObj(part).collect(Collectors.joining(separator));
    }

    private static List<List<String>> outcomes(String condition, String table) throws SQLException {
        return CLUSTER.query("SELECT " + condition + ", count(*), sum(id) FROM " + table + " GROUP BY 1 ORDER BY 1");
    }

    @Test
    void aListOfAHundredThousandPairsIsAnswered() throws SQLException {
        String pairs = chain(100_000, ",", i -> "(" + i % 5 + "," + i + ")");
        for (String table : List.of(SOURCE, SAMPLE)) {
            assertThat(CLUSTER.value("SELECT count(*) FROM " + table + " WHERE (a, b) IN (" + pairs + ")"))
                    .isEqualTo(Integer.toString(ROWS * 4 / 5 - 1));
        }
    }

    static Stream<Arguments> lists() {
        return Stream.of(
                list("(a, b)", i -> "(" + i % 3 + ", " + i + ")"),
                list("(a, b)", i -> i == 9 ? "(NULL, 2500)" : i == 10 ? "(2, NULL)" : "(1, " + i + ".0)"),
                list("(word, price)", i -> "('it''s, [a] \\ \"" + i + "', " + i / 4.0 + ")"),
                list(
                        "(ratio, day)",
                        i -> "(" + (i / 2.0 + i % 2 * 1e-9) + ", '"
                                + LocalDate.of(2020, 1, 1).plusDays(i) + "')"),
                list("b", i -> Integer.toString(3 * i)),
                list("b", i -> i == 0 ? "NULL" : Integer.toString(3 * i)),
                list("word", i -> i == 0 ? "'NULL'" : "'it''s, [a] \\ \"" + i + "'"),
                list("price", i -> i + ".125"),
                list("at", i -> "'" + Instant.parse("2020-01-01T00:00:00Z").plusSeconds(2L * i) + "'"));
    }

    private static Arguments list(String operand, IntFunction<String> candidate) {
        return Arguments.of(operand, candidate);
    }

    @ParameterizedTest(name = "{index}: {0}")
    @MethodSource("lists")
    void aLongListIsTrueFalseOrNullWhereItsShortPartsAre(String operand, IntFunction<String> candidate)
            throws SQLException {
        String whole = operand + " IN (" + chain(1_000, ",", candidate) + ")";
        String parts = chain(
                10, " OR ", part -> operand + " IN (" + chain(100, ",", i -> candidate.apply(100 * part + i)) + ")");

        List<List<String>> expected = outcomes(parts, SOURCE);

        assertThat(outcomes(whole, SOURCE)).isEqualTo(expected);
        assertThat(outcomes(whole, SAMPLE)).isEqualTo(expected);
    }

    @Test
    void chainsOfThousandsOfConditionsAreAnswered() throws SQLException {
        String any = chain(3_000, " OR ", i -> "(a = " + i % 5 + " AND b = " + i + ")");
        String all = chain(3_000, " AND ", i -> "b <> " + 2 * i);
        for (String table : List.of(SOURCE, SAMPLE)) {
            assertThat(CLUSTER.value("SELECT count(*) FROM " + table + " WHERE " + any))
                    .isEqualTo("2398");
            assertThat(CLUSTER.value("SELECT count(*) FROM " + table + " WHERE " + all))
                    .isEqualTo("1499");
        }
    }

    @Test
    void theDeepestExpressionIsAnswered() throws SQLException {
        String deep = "nullif(".repeat(190) + "b" + ", 3)".repeat(190);
        for (String table : List.of(SOURCE, SAMPLE)) {
            assertThat(CLUSTER.value("SELECT count(*) FROM " + table + " WHERE " + deep + " > 0"))
                    .isEqualTo("2998");
        }
    }

    @Test
    void aSampleRefusesWhatWouldTakeGigabytesToPlan() {
        String any = chain(25_000, " OR ", i -> "(a = " + i % 5 + " AND b = " + i + ")");

        assertThatThrownBy(() -> CLUSTER.value("SELECT count(*) FROM " + SAMPLE + " WHERE " + any))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).isEqualTo("54001"));
    }
}
