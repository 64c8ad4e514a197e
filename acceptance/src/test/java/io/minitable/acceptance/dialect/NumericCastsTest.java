package io.minitable.acceptance.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A computed text or float that is cast to a numeric is read exactly, then rounded, and then checked against the type's range. */
class NumericCastsTest extends BesidePostgres {
    private static final List<String> TEXTS = List.of(
            "9.9999e2",
            "9.9994e2",
            "-9.9995e2",
            "999.95",
            "999.94999",
            "99.99",
            "1e3",
            "0.009e1",
            "5e-2",
            "4.99e-2",
            "9e-3",
            "9.96e0",
            "126e-2",
            ".95",
            "-.995",
            "9.",
            "0e500",
            "1e-400",
            "1e400",
            " +00000000999.9 ",
            "0.000000000000000000000000000000000000000099e42",
            "99999999999999999999999999999999999999.5",
            "9.99999999999999999999999999999999999994e37",
            "1e",
            "");

    @BeforeAll
    static void load() throws SQLException {
        try (Pair pair = connect()) {
            pair.run(
                    "CREATE TABLE digit_texts (k int PRIMARY KEY, t text)",
                    "CREATE TABLE digits_stored (k int PRIMARY KEY, n numeric(4,1))",
                    IntStream.range(0, TEXTS.size())
                            .mapToObj(key -> "(%d, '%s')".formatted(key, TEXTS.get(key)))
                            .collect(Collectors.joining(", ", "INSERT INTO digit_texts VALUES ", "")));
        }
    }

    /** The gateway computes a row that it has read by key, and DuckDB one that a tablet scans. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "t::numeric(4,1)",
                "t::numeric(2,2)",
                "t::numeric(38,0)",
                "t::float8::numeric(4,1)",
                "ARRAY[t]::text[]::numeric(4,1)[]"
            })
    void bothEnginesGivePostgresValuesAndErrors(String cast) throws SQLException {
        try (Pair pair = connect()) {
            assertThat(IntStream.range(0, TEXTS.size())
                            .boxed()
                            .flatMap(key -> Stream.of("k = " + key, "k + 0 = " + key))
                            .flatMap(row ->
                                    pair.differences("SELECT " + cast + " FROM digit_texts WHERE " + row).stream()))
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({"4,1", "9,0", "18,6", "38,20"})
    void randomDigitsAreRoundedAlike(int precision, int scale) throws SQLException {
        String rows = Stream.generate(() -> pick(List.of("", "-")) + digits(precision - scale - 1) + "." + digits(30)
                        + pick(List.of("", "e0", "e-1", "e-7")))
                .limit(200)
                .collect(Collectors.joining("'), ('", "('", "')"));
        try (Pair pair = connect()) {
            String query = "SELECT t, t::numeric(%d,%d)::text FROM (VALUES %s) v (t)".formatted(precision, scale, rows);
            assertThat(Answer.of(pair.expected(), query).rows()).hasSize(200);
            // A digest has no body in Java, so the second is DuckDB's.
            assertThat(Stream.of(query, query + " WHERE length(sha256(convert_to(t, 'UTF8'))) > 0")
                            .flatMap(each -> pair.differences(each).stream()))
                    .isEmpty();
        }
    }

    private String digits(int most) {
        return Stream.generate(() -> pick(List.of("0", "4", "5", "9", "9")))
                .limit(1 + random.nextInt(most))
                .collect(Collectors.joining());
    }

    @Test
    void whatDoesNotFitIsNotStored() throws SQLException {
        try (Pair pair = connect()) {
            for (String cast : List.of("t::numeric(4,1)", "t::numeric", "t::float8")) {
                assertThat(Answer.of(
                                        pair.actual(),
                                        "INSERT INTO digits_stored SELECT k, " + cast
                                                + " FROM digit_texts WHERE k + 0 = 0 RETURNING n")
                                .state())
                        .as(cast)
                        .isEqualTo("22003");
            }
            assertThat(pair.differences("SELECT * FROM digits_stored")).isEmpty();
        }
    }
}
