package io.minitable.lab.writes;

import io.minitable.core.Micros;
import io.minitable.workload.history.Event;
import io.minitable.workload.servers.Sql;
import java.lang.reflect.Array;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Writes as cheaply as PostgreSQL allows: one prepared statement and one commit, with arrays for a batch. */
final class PostgresSession implements Contender.Session {
    private static final String ON_CONFLICT = """
             ON CONFLICT (url) DO UPDATE SET host = excluded.host, lang = excluded.lang, mime = excluded.mime,
             status = excluded.status, bytes = excluded.bytes, fetched_at = excluded.fetched_at,
             version = excluded.version, digest = excluded.digest, title = excluded.title""";

    /** Times travel as microseconds, which the driver can send in binary, in arrays too. */
    private static final String TIME = "timestamptz 'epoch' + %s * interval '1 microsecond'";

    private static final List<Class<?>> PUT_TYPES = List.of(
            String.class,
            String.class,
            String.class,
            String.class,
            Short.class,
            Integer.class,
            Long.class,
            Long.class,
            byte[].class,
            String.class);
    private static final List<Class<?>> UPDATE_TYPES =
            List.of(Short.class, Integer.class, Long.class, Long.class, String.class);

    private final Connection connection;
    private final PreparedStatement put;
    private final PreparedStatement update;
    private final PreparedStatement delete;
    private final PreparedStatement batch;

    PostgresSession(Connection connection) throws SQLException {
        this.connection = connection;
        // Plans are made while the table is still empty, and must use its index all the same.
        Sql.execute(
                connection,
                "SET enable_seqscan = off",
                "SET enable_hashjoin = off",
                "SET enable_mergejoin = off",
                "SET enable_bitmapscan = off");
        put = connection.prepareStatement(
                "INSERT INTO docs VALUES (?, ?, ?, ?, ?, ?, " + TIME.formatted("?") + ", ?, ?, ?)" + ON_CONFLICT);
        update = connection.prepareStatement("UPDATE docs SET status = ?, bytes = ?, fetched_at = "
                + TIME.formatted("?") + ", version = ? WHERE url = ?");
        delete = connection.prepareStatement("DELETE FROM docs WHERE url = ?");
        batch = connection.prepareStatement(
                """
                WITH puts AS (
                  INSERT INTO docs SELECT url, host, lang, mime, status, bytes, %s, version, digest, title
                  FROM unnest(?, ?, ?, ?, ?, ?, ?, ?, ?, ?) AS n(url, host, lang, mime, status, bytes, micros, version, digest, title) %s),
                updates AS (
                  UPDATE docs SET status = n.status, bytes = n.bytes, fetched_at = %s, version = n.version
                  FROM unnest(?, ?, ?, ?, ?) AS n(status, bytes, micros, version, url) WHERE docs.url = n.url)
                DELETE FROM docs WHERE url = ANY (?)""".formatted(TIME.formatted("micros"), ON_CONFLICT, TIME.formatted("micros")));
    }

    @Override
    public void write(List<Edit> edits) throws SQLException {
        if (edits.size() == 1) {
            PreparedStatement single = switch (edits.getFirst()) {
                case Edit.Put _ -> put;
                case Edit.Update _ -> update;
                case Edit.Delete _ -> delete;
            };
            execute(single, parameters(edits.getFirst()));
        } else {
            List<Object> arrays = new ArrayList<>(columns(edits, Edit.Put.class, PUT_TYPES));
            arrays.addAll(columns(edits, Edit.Update.class, UPDATE_TYPES));
            arrays.addAll(columns(edits, Edit.Delete.class, List.of(String.class)));
            execute(batch, arrays);
        }
    }

    private static void execute(PreparedStatement statement, List<Object> parameters) throws SQLException {
        for (int i = 0; i < parameters.size(); i++) {
            statement.setObject(i + 1, parameters.get(i));
        }
        statement.execute();
    }

    private static List<Object> parameters(Edit edit) {
        return switch (edit) {
            case Edit.Put whole ->
                whole.row().stream()
                        .map(value -> value instanceof Instant time ? (Object) Micros.of(time) : value)
                        .toList();
            case Edit.Update(String url, Event.Page page) ->
                List.of((short) page.status(), page.bytes(), page.fetchedAt(), page.version(), url);
            case Edit.Delete(String url) -> List.of(url);
        };
    }

    /** The parameters of the edits of one kind, as one array for each. */
    private static List<Object> columns(List<Edit> edits, Class<? extends Edit> kind, List<Class<?>> types) {
        List<List<Object>> rows = edits.stream()
                .filter(kind::isInstance)
                .map(PostgresSession::parameters)
                .toList();
        List<Object> columns = new ArrayList<>();
        for (Class<?> type : types) {
            Object[] column = (Object[]) Array.newInstance(type, rows.size());
            Arrays.setAll(column, row -> rows.get(row).get(columns.size()));
            columns.add(column);
        }
        return columns;
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
