package io.minitable.duckdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.MinitableException;
import io.minitable.sql.function.Sql;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EngineTest {
    private static final String ENDLESS = "range(1000000000000000) AS t(i)";

    @TempDir
    Path directory;

    private Engine engine;
    private EngineSession session;

    @BeforeEach
    void open() {
        engine = Engine.open(directory.resolve("engine"), 64 << 20, 2);
        session = engine.session();
    }

    @AfterEach
    void close() {
        session.close();
        engine.close();
    }

    @Test
    void aFolderThatWasDeletedIsNotMadeAgain() {
        Path deleted = directory.resolve("deleted");

        assertThatThrownBy(() -> Engine.open(deleted.resolve("worker"), 64 << 20, 1))
                .isInstanceOf(UncheckedIOException.class);
        assertThat(deleted).doesNotExist();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            22012 | SELECT 1 / 0
            22012 | SELECT 1.5::DOUBLE / 0
            22012 | SELECT 5 % 0
            22003 | SELECT 2147483647 + 1
            22003 | SELECT 70000::SMALLINT
            22003 | SELECT 123456.7::DECIMAL(4,1)
            22P02 | SELECT 'x'::INTEGER
            22P02 | SELECT 'corrupt checksum out of range'::INTEGER
            22007 | SELECT 'x'::DATE
            22007 | SELECT 'x'::TIMESTAMP
            22008 | SELECT '2024-13-45'::DATE
            2201B | SELECT regexp_matches('a', '(')
            2201E | SELECT ln(0)
            2201F | SELECT sqrt(-1)
            21000 | SELECT (SELECT unnest([1, 2]))
            22011 | SELECT error('22011: negative substring length not allowed')
            42501 | SET threads = 3
            42501 | SET enable_external_access = true
            53200 | SELECT length(string_agg(i::VARCHAR)) FROM range(100000000) AS t(i)
            22012 | SELECT 1 / (3000000 - i) FROM range(4000000) AS t(i)
            """)
    void errorsCarryPostgresStates(String state, String sql) {
        assertFails(state, () -> drain(sql));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Attempting to execute an unsuccessful or closed pending query result Error: IO Error: Could not read",
                "x pending query result Error: corrupt",
                "pending query result Error: Invalid Input Error: 54000: mine",
                "x' to INTERVAL\n",
                "overflow, out of range\nIO Error: No space left on device",
                "could not allocate: Invalid result set"
            })
    void aValueThatLooksLikeAnErrorDoesNotChooseTheState(String value) {
        for (int row : new int[] {0, 1_000_000}) {
            String rows = " FROM (SELECT CASE WHEN i = %d THEN %s END AS v FROM range(1000001) AS t(i))"
                    .formatted(row, Sql.text(value));

            assertFails("22P02", () -> drain("SELECT v::INTEGER" + rows));
            assertFails("22P02", () -> drain("SELECT v::UUID" + rows));
            assertFails("22P02", () -> drain("SELECT v::INTEGER[]" + rows));
            assertFails("22007", () -> drain("SELECT v::DATE" + rows));
            assertFails("2201B", () -> drain("SELECT regexp_matches('a', '(' || v)" + rows));
        }
    }

    @Test
    void aStatementThatCreatesATableFailsWithItsCause() {
        assertFails("22012", () -> session.execute("CREATE TABLE t AS SELECT 1 / i FROM range(5) AS t(i)"));
    }

    @Test
    void filesOutsideItsDirectoryAreOutOfReach() {
        String outside = Sql.text(directory.resolve("outside.csv").toString());
        String climbing = Sql.text(engine.directory() + "/../outside.csv");

        assertFails("42501", () -> session.execute("COPY (SELECT 1) TO " + outside));
        assertFails("42501", () -> session.execute("COPY (SELECT 1) TO " + climbing));
        assertThat(directory.resolve("outside.csv")).doesNotExist();
    }

    @Test
    void aCancelStopsAnEndlessQuery() {
        cancelAfter(Duration.ofMillis(50));

        assertFails("57014", () -> drain("SELECT count(*) FROM " + ENDLESS + " WHERE i % 7 = 8"));
    }

    @Test
    void aStreamThatStallsAfterItsFirstRowsIsCancelledRatherThanCutShort() {
        try (ResultCursor cursor = session.query("SELECT i FROM " + ENDLESS + " WHERE i % 100000000000000 < 3000000")) {
            cancelAfter(Duration.ofSeconds(1));

            assertFails("57014", () -> drain(cursor));
        }
    }

    private void cancelAfter(Duration delay) {
        CompletableFuture.delayedExecutor(delay.toMillis(), TimeUnit.MILLISECONDS)
                .execute(session::cancel);
    }

    @Test
    void aCancelThatComesBeforeTheQueryIsNotLost() {
        session.cancel();

        assertFails("57014", () -> session.query("SELECT 1"));
    }

    @Test
    void sessionsDoNotShareLoadedRelations() {
        session.load("mine", List.of("INTEGER"), List.<Object[]>of(new Object[] {1}));

        try (EngineSession other = engine.session()) {
            assertThatThrownBy(() -> other.query("FROM mine"))
                    .hasMessageNotContaining("mine")
                    .cause()
                    .hasMessageContaining("does not exist");
        }
    }

    private void drain(String sql) {
        if (sql.startsWith("SET")) {
            session.execute(sql);
            return;
        }
        try (ResultCursor cursor = session.query(sql)) {
            drain(cursor);
        }
    }

    private static void drain(ResultCursor cursor) {
        while (!cursor.exhausted()) {
            cursor.nextBatch(1 << 16);
        }
    }

    private static void assertFails(String state, ThrowingCallable work) {
        assertThatThrownBy(work)
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        error -> assertThat(error.state().code())
                                .as("%s", error.getCause())
                                .isEqualTo(state));
    }
}
