package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What migrations and loads of dumps do: add a primary key, change a key, and alter tables among a block's other changes. */
class MigrationsTest {

    private Sql sql;
    private Sql rival;

    @BeforeEach
    void createTables() throws SQLException {
        sql = Sql.connect(0);
        rival = Sql.connect(1);
        sql.run("CREATE TABLE loose (id int, name text DEFAULT 'x')");
        sql.run("CREATE TABLE keyed (id int PRIMARY KEY, name text, twice int GENERATED ALWAYS AS (id * 2) STORED)"
                + " WITH (tablet_splits = '{3}')");
        sql.run("INSERT INTO loose VALUES (1, 'a'), (2, 'b'), (3, 'c'); INSERT INTO keyed SELECT * FROM loose");
    }

    @AfterEach
    void dropTables() throws SQLException {
        try (Sql _ = sql;
                Sql _ = rival) {
            sql.run("ROLLBACK; RESET ALL");
            sql.run("DROP TABLE IF EXISTS loose, keyed, made CASCADE");
        }
    }

    @Test
    void anAddedKeyKeepsTheRowsViewsSamplesAndOptions() throws SQLException {
        sql.run(
                "ALTER TABLE loose ADD COLUMN seen date DEFAULT '2999-01-01', ADD COLUMN gone int, ADD COLUMN body text");
        sql.run("ALTER TABLE loose DROP COLUMN gone, SET (ttl_column = seen, ttl = '1 day', unsampled = 'body')");
        sql.run("CREATE VIEW names AS SELECT name, seen FROM loose");
        sql.run("CALL minitable.create_sample('loose', '100%')");

        sql.run("ALTER TABLE ONLY public.loose ADD CONSTRAINT loose_pkey PRIMARY KEY (name, id)");

        rival.refuses("23505", "INSERT INTO loose VALUES (1, 'a')");
        rival.refuses("23502", "INSERT INTO loose VALUES (NULL)");
        rival.run("INSERT INTO loose VALUES (4)");
        assertThat(rival.rows("SELECT * FROM loose WHERE id = 2")).isEqualTo("2|b|2999-01-01|null");
        assertThat(rival.rows("SELECT max(name), min(seen) FROM names")).isEqualTo("x|2999-01-01");
        assertThat(sql.rows("SELECT reloptions FROM pg_class WHERE relname = 'loose'"))
                .contains("ttl_column=seen", "unsampled=body");
        sql.run("CALL minitable.create_sample('loose', '100%', wait => true)");
        assertThat(sql.rows("SELECT rate, mismatches FROM minitable.audit('loose')"))
                .isEqualTo("100%|0");
    }

    @Test
    void aKeyThatDoesNotFitLeavesTheTableAsItWas() throws SQLException {
        sql.run("INSERT INTO loose VALUES (2, NULL)");
        sql.run("SET minitable.duplicate_keys = 'replace'");

        assertThat(Sql.fails("23505", () -> sql.run("ALTER TABLE loose ADD PRIMARY KEY (id)"))
                        .getMessage())
                .contains("could not create unique index \"loose_pkey\": Key (id)=(2) is duplicated");
        assertThat(Sql.fails("23502", () -> sql.run("ALTER TABLE loose ADD PRIMARY KEY (name)"))
                        .getMessage())
                .contains("column \"name\" of relation \"loose\" contains null values");
        sql.refuses("42703", "ALTER TABLE loose ADD PRIMARY KEY (nothing)");
        sql.refuses("42701", "ALTER TABLE loose ADD PRIMARY KEY (id, id)");
        sql.refuses("42P16", "ALTER TABLE keyed ADD PRIMARY KEY (name)");
        sql.refuses("0A000", "ALTER TABLE loose ADD COLUMN more int, ADD PRIMARY KEY (id)");
        sql.refuses("0A000", "BEGIN; ALTER TABLE loose ADD PRIMARY KEY (id)");
        sql.run("ROLLBACK");
        sql.run("CALL minitable.keep_history('loose', '100%', every => '1 day', keep => '2 days')");
        sql.run("UPDATE loose SET id = 4 WHERE name IS NULL");
        sql.refuses("2BP01", "ALTER TABLE loose ADD PRIMARY KEY (id)");

        assertThat(sql.rows("SELECT * FROM loose ORDER BY 1, 2")).isEqualTo("1|a 2|b 3|c 4|null");
    }

    @Test
    void noWriteIsLostWhileAKeyIsAdded() throws Exception {
        var acknowledged = new AtomicInteger(3);
        var isWriting = new AtomicBoolean(true);
        var writer = new FutureTask<>(() -> {
            while (isWriting.get()) {
                rival.run("INSERT INTO loose VALUES (" + (acknowledged.get() + 1) + ")");
                acknowledged.incrementAndGet();
            }
            return true;
        });
        Thread.startVirtualThread(writer);
        await().atMost(TestCluster.PATIENCE).until(() -> acknowledged.get() > 10);

        boolean isAdded = true;
        try {
            sql.run("ALTER TABLE loose ADD PRIMARY KEY (id)");
        } catch (SQLException refusal) {
            assertThat(refusal.getSQLState()).isEqualTo("55006");
            isAdded = false;
        } finally {
            isWriting.set(false);
        }
        assertThat(writer.get()).isTrue();
        if (!isAdded) {
            sql.run("ALTER TABLE loose ADD PRIMARY KEY (id)");
        }

        assertThat(sql.rows("SELECT count(*), max(id) FROM loose")).isEqualTo(acknowledged + "|" + acknowledged);
    }

    @Test
    void anUpdateMovesRowsToOtherKeysTogetherOrNotAtAll() throws SQLException {
        sql.run("CALL minitable.create_sample('keyed', '100%', wait => true)");

        assertThat(sql.rows("UPDATE keyed SET id = id + 1, name = name || id WHERE id > 1 RETURNING *")
                        .split(" "))
                .containsExactlyInAnyOrder("3|b2|6", "4|c3|8");
        sql.refuses("23505", "UPDATE keyed SET id = 4 WHERE id = 1");
        sql.refuses("23505", "UPDATE keyed SET id = 9");
        sql.refuses("23502", "UPDATE keyed SET id = NULL WHERE id = 1");
        sql.refuses("0A000", "INSERT INTO keyed VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 7");
        sql.refuses("0A000", "UPDATE loose SET _rowid = gen_random_uuid()");
        sql.refuses("0A000", "UPDATE keyed SET id = 0 WHERE id = 1 RETURNING _commit_ts");
        sql.refuses(
                "0A000",
                "BEGIN; INSERT INTO keyed VALUES (8); UPDATE keyed SET id = 9, name = _commit_ts WHERE id = 8");
        sql.run("ROLLBACK");
        assertThat(sql.run("UPDATE keyed SET id = 0 WHERE id = 99")).isZero();
        try (PreparedStatement move = sql.prepare("UPDATE keyed SET id = ? WHERE id = ?")) {
            assertThat(Sql.update(move, 5, 1) + Sql.update(move, 0, 5)).isEqualTo(2);
        }

        assertThat(rival.rows("SELECT * FROM keyed ORDER BY 1")).isEqualTo("0|a|0 3|b2|6 4|c3|8");
        assertThat(sql.rows("SELECT mismatches FROM minitable.audit('keyed')")).isEqualTo("0");
    }

    @Test
    void aMovedRowLosesNoRivalsChange() throws Exception {
        sql.run("BEGIN; UPDATE keyed SET id = 7 WHERE id = 1");
        CompletableFuture<String> emptied = rival.waits("UPDATE keyed SET name = '' WHERE id IN (1, 7)");
        sql.run("COMMIT");
        assertThat(emptied.get()).isEqualTo("1");
        sql.run("UPDATE keyed SET id = 1 WHERE id = 7");

        var appender = new FutureTask<>(() -> {
            long appended = 0;
            for (int i = 0; i < 20; i++) {
                appended += rival.run("UPDATE keyed SET name = name || '.' WHERE id IN (1, 7)");
            }
            return appended;
        });
        Thread.startVirtualThread(appender);
        for (int i = 0; i < 10; i++) {
            assertThat(sql.run("UPDATE keyed SET id = 8 - id WHERE id IN (1, 7)"))
                    .isEqualTo(1);
        }
        long appended = appender.get();
        assertThat(sql.rows("SELECT id, length(name) FROM keyed WHERE id IN (1, 7)"))
                .isEqualTo("1|" + appended);
    }

    @Test
    void aBlocksAlterationsTakeEffectWithItsRowsOrNotAtAll() throws Exception {
        String migration = """
                BEGIN;
                INSERT INTO loose VALUES (4, 'd');
                ALTER TABLE loose ADD COLUMN size int DEFAULT 5;
                ALTER TABLE loose RENAME COLUMN name TO title;
                ALTER TABLE keyed DROP COLUMN name;
                CREATE TABLE made (id int);
                ALTER TABLE made ADD PRIMARY KEY (id);
                ALTER TABLE made ADD COLUMN early text;
                INSERT INTO made VALUES (1, 'e');
                ALTER TABLE made ADD COLUMN late text DEFAULT 'l'""";
        sql.run(migration);
        sql.run("ROLLBACK");
        sql.run(migration);
        rival.run("CREATE VIEW made AS SELECT 1");
        CompletableFuture<String> altered = rival.waits("ALTER TABLE keyed ADD COLUMN rivals int DEFAULT 0");
        sql.refuses("40001", "COMMIT");
        assertThat(altered.get()).isEqualTo("0");
        rival.run("DROP VIEW made");
        assertThat(rival.rows("SELECT count(name), to_regclass('made') FROM loose"))
                .isEqualTo("3|null");

        sql.run(migration);
        assertThat(rival.rows("SELECT count(name) FROM loose")).isEqualTo("3");
        sql.run("COMMIT");

        assertThat(rival.rows("SELECT title, size FROM loose WHERE id > 2 ORDER BY 1"))
                .isEqualTo("c|5 d|5");
        rival.run("INSERT INTO keyed (id) VALUES (4)");
        assertThat(rival.rows("SELECT * FROM keyed WHERE id > 2 ORDER BY 1")).isEqualTo("3|6|0 4|8|0");
        assertThat(rival.rows("SELECT * FROM made")).isEqualTo("1|e|l");
        rival.refuses("23505", "INSERT INTO made VALUES (1)");
    }

    @Test
    void aBlockCannotUseATableOnceItHasAlteredIt() throws SQLException {
        sql.run("BEGIN; SAVEPOINT clean");
        for (String use : List.of("SELECT * FROM keyed", "UPDATE keyed SET size = 1", "COPY keyed TO STDOUT")) {
            sql.run("ALTER TABLE keyed ADD COLUMN size int");
            sql.refuses("0A000", use);
            sql.run("ROLLBACK TO clean");
        }
        sql.run("DELETE FROM keyed WHERE id = 1");
        sql.refuses("0A000", "ALTER TABLE keyed DROP COLUMN name");
        sql.run("ROLLBACK TO clean; DELETE FROM keyed WHERE id = 2; COMMIT");

        assertThat(rival.rows("SELECT * FROM keyed ORDER BY 1")).isEqualTo("1|a|2 3|c|6");
    }
}
