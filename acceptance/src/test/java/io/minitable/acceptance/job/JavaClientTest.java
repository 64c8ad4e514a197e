package io.minitable.acceptance.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.minitable.acceptance.TestCluster;
import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.client.Row;
import io.minitable.client.Table;
import io.minitable.client.Write;
import io.minitable.client.WriteResult;
import io.minitable.core.EncodedValues;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.Mutation;
import io.minitable.rpc.Futures;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JavaClientTest {
    private final TestCluster cluster = TestCluster.shared();
    private final MinitableClient client = MinitableClient.connect(
            cluster.local().layout().controllerAddresses(), ClientOptions.DEFAULTS.withMaxPendingBytes(100_000));

    @AfterEach
    void close() {
        client.close();
    }

    private Table create(String name) throws SQLException {
        cluster.execute("CREATE TABLE " + name + " (id integer PRIMARY KEY, title text, hits bigint)");
        return client.table(name);
    }

    @Test
    void aRowIsPutChangedReadAndDeleted() throws SQLException {
        Table table = create("client_row");
        Key key = table.key(1);

        long put = table.put(List.of(1, "first", 5)).join().commitTimestamp();
        long updated = table.update(key, Map.of("hits", 6)).join().commitTimestamp();
        Row row = table.get(key).join().orElseThrow();

        assertThat(row.values()).containsExactly(1, "first", 6L);
        assertThat(row.commitTimestamp()).isEqualTo(updated).isGreaterThan(put);
        assertThat(cluster.value("SELECT _commit_ts FROM client_row")).isEqualTo(Long.toString(updated));
        assertThat(table.insert(List.of(1, "again", 0)).join().applied()).isFalse();
        assertThat(table.write(Write.delete(key).ifUnchangedSince(put)).join().applied())
                .isFalse();
        assertThat(table.write(Write.delete(key).ifUnchangedSince(updated))
                        .join()
                        .applied())
                .isTrue();
        assertThat(table.get(key).join()).isEmpty();
        assertThat(table.update(key, Map.of("hits", 7)).join().applied()).isFalse();
    }

    @Test
    void writesKeepTheirOrderAndApplyOnceThroughSplitsAndBackpressure() throws SQLException {
        Table table = create("client_order");
        int keys = 6_000;
        CompletableFuture<List<CompletableFuture<WriteResult>>> given = CompletableFuture.supplyAsync(() -> {
            List<CompletableFuture<WriteResult>> results = new ArrayList<>();
            for (int i = 0; i < keys; i++) {
                int id = i * 37 % keys;
                results.add(table.insert(List.of(id, "doomed", 0)));
                results.add(table.delete(table.key(id)));
                results.add(table.insert(List.of(id, "kept", id)));
            }
            return results;
        });
        for (int id = 1_000; id < keys; id += 1_000) {
            cluster.execute("CALL minitable.split_tablet('client_order', '" + id + "')");
        }

        assertThat(Futures.all(given.join()).join()).allMatch(WriteResult::applied);
        assertThat(table.scan(KeyRange.ALL).map(Row::values))
                .isEqualTo(IntStream.range(0, keys)
                        .mapToObj(id -> List.<Object>of(id, "kept", (long) id))
                        .toList());
        assertThat(table.scan(new KeyRange(table.key(999), table.key(1_002))).map(row -> row.get("id")))
                .containsExactly(999, 1_000, 1_001);
        assertThat(table.tablets(KeyRange.ALL).join()).hasSize(6);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "date DEFAULT make_date(2020, 1, 1) + 7",
                "boolean DEFAULT (current_date + 7 > current_date)",
                "text NOT NULL DEFAULT upper(md5('x')) || 'b'",
                "char(6) DEFAULT left(md5('x'), 3)",
                "jsonb DEFAULT jsonb_build_object('b', 1, 'a', 2)",
                "timestamptz DEFAULT date_trunc('day', to_timestamp(100000))",
                "numeric(20, 12) DEFAULT sqrt(2::numeric) / 3",
                "text[] DEFAULT string_to_array('a,b', ',')",
                "text DEFAULT nullif(md5('x'), md5('x'))"
            })
    void anOpenTableFillsANewColumnAsSqlDoes(String column) throws SQLException {
        Table table = create("client_added");
        try {
            cluster.execute("ALTER TABLE client_added ADD COLUMN added " + column);
            cluster.execute("INSERT INTO client_added (id) VALUES (1)");

            table.put(List.of(2, "java", 0)).join();

            Table altered = client.table("client_added");
            assertThat(altered.get(altered.key(2)).join().orElseThrow().get("added"))
                    .isEqualTo(altered.get(altered.key(1)).join().orElseThrow().get("added"));
        } finally {
            cluster.execute("DROP TABLE client_added");
        }
    }

    @Test
    void eachRowOfAnOpenTableGetsItsOwnVolatileDefault() throws SQLException {
        Table table = create("client_drawn");
        cluster.execute("ALTER TABLE client_drawn ADD COLUMN token text, ADD COLUMN due date DEFAULT current_date + 7");
        cluster.execute("ALTER TABLE client_drawn ALTER COLUMN token SET DEFAULT md5(random()::text)");
        List<CompletableFuture<WriteResult>> puts = new ArrayList<>();

        for (int put = 0; put < 3_000; put++) {
            puts.add(table.put(List.of(put % 300, "java", put)));
        }

        Futures.all(puts).join();
        assertThat(cluster.value(
                        "SELECT count(DISTINCT token) FROM client_drawn WHERE hits >= 2700 AND due > current_date"))
                .isEqualTo("300");
    }

    @Test
    void largeDefaultsTakeSeveralRequests() throws SQLException {
        Table table = create("client_large_default");
        cluster.execute("ALTER TABLE client_large_default ADD COLUMN filler text DEFAULT repeat(md5('x'), 1000)");

        Futures.all(table.writeAll(IntStream.range(0, 1_000)
                        .mapToObj(id -> Write.put(table.key(id), table.schema().valueOf(List.of(id, "", 0))))
                        .toList()))
                .join();

        assertThat(cluster.value("SELECT sum(length(filler)) FROM client_large_default"))
                .isEqualTo("32000000");
    }

    @Test
    void aRowWithANewerColumnCanBeWrittenBack() throws SQLException {
        Table table = create("client_written_back");
        cluster.execute("ALTER TABLE client_written_back ADD COLUMN added text");
        cluster.execute("INSERT INTO client_written_back VALUES (1, 'sql', 0, 'kept')");
        Row row = table.get(table.key(1)).join().orElseThrow();

        table.write(Write.put(row.key(), row.value())).join();

        assertThat(cluster.value("SELECT added FROM client_written_back")).isEqualTo("kept");
    }

    @Test
    void aRowOfAWiderTableIsRefused() throws SQLException {
        Table narrow = create("client_narrow");
        Table wide = create("client_wide");
        cluster.execute("ALTER TABLE client_wide ADD COLUMN added text");
        cluster.execute("INSERT INTO client_wide VALUES (1, 'sql', 0, 'longer than a number')");
        Row row = wide.get(wide.key(1)).join().orElseThrow();
        Write foreign = Write.put(row.key(), row.value());

        assertThatThrownBy(() -> narrow.write(foreign)).hasMessageContaining("do not fit");
        cluster.execute("ALTER TABLE client_narrow ADD COLUMN later bigint");
        assertThatThrownBy(() -> narrow.writeInOrder(List.of(foreign))).hasMessageContaining("do not fit");

        assertThat(cluster.value("SELECT count(*) FROM client_narrow")).isEqualTo("0");
    }

    @Test
    void anotherTablesRowIsRefusedThoughItsBytesWouldFit() throws SQLException {
        cluster.execute(
                "CREATE TABLE client_texts (id bigint PRIMARY KEY, v text)",
                "CREATE TABLE client_numbers (id bigint PRIMARY KEY, v bigint)",
                "INSERT INTO client_texts VALUES (1, 'abc')");
        Table texts = client.table("client_texts");
        Table numbers = client.table("client_numbers");
        Row row = texts.get(texts.key(1)).join().orElseThrow();

        for (Write foreign : List.of(
                Write.put(row.key(), row.value()),
                Write.insert(row.key(), texts.schema().valueOf(row.values())),
                Write.update(row.key(), texts.schema().patchOf(Map.of(1, "abc")))
                        .ifUnchangedSince(1))) {
            assertThatThrownBy(() -> numbers.write(foreign)).hasMessageContaining("not made for this table");
        }

        assertThat(numbers.scan(KeyRange.ALL)).isEmpty();
        assertThat(client.table("client_texts")
                        .write(Write.put(row.key(), row.value()))
                        .join()
                        .applied())
                .isTrue();
    }

    @Test
    void bytesThatWereMadeForAnotherTableAreThrownAtOnce() throws SQLException {
        cluster.execute(
                "CREATE TABLE client_links (url text, n bigint, weight bigint NOT NULL, PRIMARY KEY (url, n))",
                "CREATE TABLE client_pages (url text PRIMARY KEY, title text, lang text)");
        Table links = client.table("client_links");
        Table pages = client.table("client_pages");
        Key key = links.key("a", 1);
        EncodedValues value = links.schema().valueOf(List.of("a", 1, 5));

        for (Write foreign : List.of(
                Write.put(pages.key("a"), value),
                Write.put(Key.of("a", "b"), value),
                Write.insert(Key.of("a", 1L, 2L), value),
                new Write(Mutation.Kind.PUT, key, value.bytes(), 0),
                Write.put(key, links.schema().patchOf(Map.of())),
                Write.put(key, pages.schema().valueOf(List.of("a", "longer than a number", "eng"))),
                Write.update(key, pages.schema().patchOf(Map.of(1, "longer than a number"))))) {
            List<Write> writes = List.of(Write.put(key, value), foreign);
            for (ThrowingCallable giving : List.<ThrowingCallable>of(
                    () -> links.writeAll(writes),
                    () -> links.writeInOrder(writes),
                    () -> links.writeUntilMiss(writes),
                    () -> links.tryWrite(foreign))) {
                assertThatThrownBy(giving).hasMessageContaining("do not fit the table's columns");
            }
        }

        assertThat(links.scan(KeyRange.ALL)).isEmpty();
        assertThat(links.write(Write.put(key, value)).join().applied()).isTrue();
    }

    @Test
    void aTableThatIsGoneTakesNoWrites() throws SQLException {
        Table table = create("client_gone");
        table.put(List.of(1, "old", 1)).join();
        cluster.execute("TRUNCATE client_gone");

        assertThatThrownBy(() -> Futures.await(table.put(List.of(2, "late", 1))))
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        error -> assertThat(error.state()).isEqualTo(SqlState.UNDEFINED_TABLE));
        assertThat(client.table("client_gone").scan(KeyRange.ALL)).isEmpty();
        assertThatThrownBy(() -> client.table("client_never")).hasMessageContaining("does not exist");
    }

    @Test
    void aGeneratedColumnIsReadAndNeverWritten() throws SQLException {
        cluster.execute(
                "CREATE TABLE client_generated (host text NOT NULL GENERATED ALWAYS AS (split_part(url, '/', 1)) STORED, gone int, url text PRIMARY KEY, hits int)",
                "ALTER TABLE client_generated DROP gone");
        try {
            Table old = client.table("client_generated");
            old.put(List.of("a/1", 1)).join();
            cluster.execute(
                    "ALTER TABLE client_generated ADD page int GENERATED ALWAYS AS (split_part(url, '/', 2)::int) STORED");
            Table table = client.table("client_generated");
            old.put(Arrays.asList(null, "b/2", 2)).join();
            table.put(List.of("c", "c/3", 3, 3)).join();
            Row row = table.get(table.key("a/1")).join().orElseThrow();
            table.write(Write.put(row.key(), row.value())).join();

            assertThat(row.values()).containsExactly("a", "a/1", 1, 1);
            assertThat(old.getAll(List.of(old.key("b/2")))
                            .join()
                            .getFirst()
                            .orElseThrow()
                            .values())
                    .containsExactly("b", "b/2", 2);
            assertThat(stateOf(() -> table.write(Write.put(table.key("d/1"), row.value()))
                            .join()))
                    .isEqualTo("428C9");
            assertThat(stateOf(
                            () -> table.update(row.key(), Map.of("host", "z")).join()))
                    .isEqualTo("428C9");
            assertThat(stateOf(() -> old.put(List.of("e/x", 1)).join())).isEqualTo("22000");
            assertThat(table.scan(KeyRange.ALL).map(each -> each.get("host") + ":" + each.get("page")))
                    .containsExactly("a:1", "b:2", "c:3");

            // A column that an old key does not fit is never added, not even to be dropped.
            assertThatThrownBy(() -> cluster.execute(
                            "ALTER TABLE client_generated ADD bad int GENERATED ALWAYS AS (url::int) STORED"))
                    .hasMessageContaining("a/1");
            assertThat(client.table("client_generated").schema().cellCount())
                    .isEqualTo(table.schema().cellCount());
        } finally {
            cluster.execute("DROP TABLE client_generated");
        }
    }

    @Test
    void anOpenTableNeitherReadsNorSetsADroppedColumn() throws SQLException {
        Table table = create("client_dropped");
        Key key = table.key(1);
        table.put(List.of(1, "first", 5)).join();
        cluster.execute("ALTER TABLE client_dropped DROP hits");

        for (Row row : List.of(
                table.get(key).join().orElseThrow(),
                table.getAll(List.of(key)).join().getFirst().orElseThrow(),
                table.scan(KeyRange.ALL).findFirst().orElseThrow())) {
            assertThat(row.get("title")).isEqualTo("first");
            assertThat(stateOf(() -> row.get("hits"))).isEqualTo("42703");
            assertThat(stateOf(row::values)).isEqualTo("42703");
        }
        assertThat(stateOf(() -> table.update(key, Collections.singletonMap("hits", null))
                        .join()))
                .isEqualTo("42703");
        assertThat(table.update(key, Map.of("title", "second")).join().applied())
                .isTrue();
        assertThat(table.put(Arrays.asList(2, "other", null)).join().applied()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRowThatIsWrittenBackKeepsItsValues(boolean reopens) throws SQLException {
        String name = "client_back_" + reopens;
        Table old = create(name);
        old.put(List.of(1, "first", 5)).join();
        cluster.execute(
                "ALTER TABLE " + name
                        + " DROP hits, ADD tag text DEFAULT 'old', ADD note text, ADD seen timestamptz DEFAULT now()",
                "ALTER TABLE " + name + " ALTER tag SET DEFAULT 'new', ALTER note SET DEFAULT 'new'");
        List<List<String>> before = cluster.query("SELECT * FROM " + name);
        Table table = reopens ? client.table(name) : old;

        Row row = table.get(table.key(1)).join().orElseThrow();
        Write back = Write.put(row.key(), row.value()).ifUnchangedSince(row.commitTimestamp());

        assertThat(table.write(back).join().applied()).isTrue();
        assertThat(cluster.query("SELECT * FROM " + name)).isEqualTo(before);
    }

    private static String stateOf(ThrowingCallable write) {
        return MinitableException.from(catchThrowable(write)).state().code();
    }
}
