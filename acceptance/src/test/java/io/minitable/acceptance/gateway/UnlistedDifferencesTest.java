package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each expected value is PostgreSQL 18's. */
class UnlistedDifferencesTest {
    @AutoClose
    private Sql sql;

    @BeforeEach
    void createTable() throws SQLException {
        sql = Sql.connect(0);
        sql.run("CREATE TABLE differing (id integer PRIMARY KEY, t text)");
    }

    @AfterEach
    void dropTable() throws SQLException {
        sql.run("DROP TABLE IF EXISTS differing");
    }

    @ParameterizedTest
    @CsvSource({"a.com, ^(www\\.)?", "ab, $"})
    void anEmptyMatchAtAnEndSplitsNothing(String text, String pattern) throws SQLException {
        assertThat(valueOn(text, "regexp_split_to_array(t, '" + pattern + "')"))
                .as("the parts")
                .isEqualTo("{" + text + "}");
    }

    @Test
    void theStartOfAWordIsNotItsEnd() throws SQLException {
        assertThat(valueOn("a b", "t ~ '\\Mb'")).isEqualTo("false");
    }

    @ParameterizedTest
    @CsvSource({"ſ, s", "οδος, ΟΔΟΣ"})
    void aLetterMatchesOnlyItsUpperAndLowerCase(String text, String pattern) throws SQLException {
        assertThat(valueOn(text, "t ~* '" + pattern + "'")).isEqualTo("false");
    }

    @Test
    void aNationalLiteralIsAChar() throws SQLException {
        assertThat(valueOn("a", "N'a ' = t")).isEqualTo("true");
    }

    @Test
    void aSingleMatchCannotBeGlobal() {
        sql.refuses("22023", "SELECT regexp_match('aa', 'a', 'g')");
    }

    @Test
    void nullIsNoIdentifier() {
        sql.refuses("22004", "SELECT format('%I', NULL)");
    }

    @Test
    void copyRefusesAnEndMarkerInsideALine() {
        Sql.fails("22P04", () -> sql.copy("COPY differing FROM STDIN", "1\ta\\.b\n"));
    }

    private String valueOn(String text, String expression) throws SQLException {
        sql.run("INSERT INTO differing VALUES (1, '" + text + "')");
        return sql.rows("SELECT (" + expression + ")::text FROM differing");
    }
}
