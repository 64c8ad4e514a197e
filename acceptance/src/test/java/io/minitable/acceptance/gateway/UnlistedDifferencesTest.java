package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import io.minitable.testing.KnownBug;
import java.io.IOException;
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
        sql.run("DROP TABLE IF EXISTS differing, differing_renamed CASCADE");
    }

    @ParameterizedTest
    @CsvSource({"a.com, ^(www\\.)?", "ab, $"})
    @KnownBug(value = "an empty match at an anchor splits the text", failsWith = "the parts")
    void anEmptyMatchAtAnEndSplitsNothing(String text, String pattern) throws SQLException {
        assertThat(valueOn(text, "regexp_split_to_array(t, '" + pattern + "')"))
                .as("the parts")
                .isEqualTo("{" + text + "}");
    }

    @Test
    @KnownBug(value = "both ends of a word are taken for either", failsWith = "but was: \"true\"")
    void theStartOfAWordIsNotItsEnd() throws SQLException {
        assertThat(valueOn("a b", "t ~ '\\Mb'")).isEqualTo("false");
    }

    @ParameterizedTest
    @CsvSource({"ſ, s", "οδος, ΟΔΟΣ"})
    @KnownBug(value = "~* folds whole classes of letters", failsWith = "but was: \"true\"")
    void aLetterMatchesOnlyItsUpperAndLowerCase(String text, String pattern) throws SQLException {
        assertThat(valueOn(text, "t ~* '" + pattern + "'")).isEqualTo("false");
    }

    @Test
    @KnownBug(value = "a national literal keeps its padding", failsWith = "but was: \"false\"")
    void aNationalLiteralIsAChar() throws SQLException {
        assertThat(valueOn("a", "N'a ' = t")).isEqualTo("true");
    }

    @Test
    @KnownBug(value = "regexp_match ignores the flag g", failsWith = "nothing was thrown")
    void aSingleMatchCannotBeGlobal() {
        sql.refuses("22023", "SELECT regexp_match('aa', 'a', 'g')");
    }

    @Test
    @KnownBug(value = "format leaves out an identifier that is NULL", failsWith = "nothing was thrown")
    void nullIsNoIdentifier() {
        sql.refuses("22004", "SELECT format('%I', NULL)");
    }

    @Test
    @KnownBug(value = "COPY takes an end marker inside a line for a dot", failsWith = "nothing was thrown")
    void copyRefusesAnEndMarkerInsideALine() {
        Sql.fails("22P04", () -> sql.copy("COPY differing FROM STDIN", "1\ta\\.b\n"));
    }

    @Test
    @KnownBug(value = "a portal reads as of its Execute", failsWith = "but was: \"1 2 1 2 C C Z\"")
    void aPortalReadsAsOfItsBind() throws IOException, SQLException {
        sql.run("INSERT INTO differing VALUES (1, 'old')");
        try (Wire wire = new Wire(TestCluster.shared())) {
            wire.send(Wire.parse("SELECT id FROM differing WHERE t = 'old'"), Wire.BIND.replace("B", "Bearly"));
            wire.send(Wire.parse("UPDATE differing SET t = 'new'"), Wire.BIND, Wire.EXECUTE);
            wire.send(Wire.EXECUTE.replace("E", "Eearly"), Wire.SYNC);

            assertThat(wire.readThrough('Z')).isEqualTo("1 2 1 2 C D C Z");
        }
    }

    @Test
    @KnownBug(value = "a view looks its regclass literals up at each use", failsWith = "\"differing\" does not exist")
    void aViewsRegclassLiteralFollowsARename() throws SQLException {
        sql.run("CREATE VIEW differing_class AS SELECT 'differing'::regclass::text AS name");
        try {
            sql.run("ALTER TABLE differing RENAME TO differing_renamed");

            assertThat(sql.rows("SELECT name FROM differing_class")).isEqualTo("differing_renamed");
        } finally {
            sql.run("DROP VIEW differing_class");
        }
    }

    private String valueOn(String text, String expression) throws SQLException {
        sql.run("INSERT INTO differing VALUES (1, '" + text + "')");
        return sql.rows("SELECT (" + expression + ")::text FROM differing");
    }
}
