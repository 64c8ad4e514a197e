package io.minitable.gateway.catalog;

import io.minitable.core.SqlState;
import io.minitable.gateway.settings.KnownSettings;
import io.minitable.gateway.settings.SessionSettings;
import io.minitable.gateway.statement.Schema;
import io.minitable.gateway.statement.SessionState;
import io.minitable.gateway.statement.Signals;
import io.minitable.sql.bind.Routine;
import io.minitable.sql.syntax.Errors;
import io.minitable.types.SqlType;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The functions that read or change the session. Each runs once in a statement, however many rows there are. */
final class SessionFunctions {
    private static final double NANOS_PER_SECOND = 1e9;

    private SessionFunctions() {}

    static List<Routine> named(String name, SessionView view) {
        SessionState session = view.session();
        SessionSettings settings = session.settings();
        return switch (name) {
            case "version" ->
                constant(SqlType.TEXT, "PostgreSQL " + settings.get(KnownSettings.SERVER_VERSION) + " (Minitable)");
            case "current_database", "current_catalog" -> constant(SqlType.NAME, session.database());
            case "current_user", "session_user", "current_role", "user" -> constant(SqlType.NAME, session.user());
            case "current_schema" ->
                constant(
                        SqlType.NAME,
                        view.session().searchPath().listed().stream()
                                .findFirst()
                                .map(Schema::sqlName)
                                .orElse(null));
            case "current_schemas" ->
                List.of(new Routine.Computed(
                        List.of(SqlType.BOOLEAN),
                        SqlType.NAME.array(),
                        arguments -> (arguments.contains(true)
                                        ? view.session().searchPath().visible()
                                        : view.session().searchPath().listed())
                                .stream().map(Schema::sqlName).toList()));
            case "pg_backend_pid" -> constant(SqlType.INTEGER, session.processId());
            case Signals.CANCEL, Signals.TERMINATE ->
                throw Errors.unsupported(name + " here", "Make it the first column of the result, with one argument.");
            case "inet_server_addr" -> host(session.connection().serverAddress());
            case "inet_client_addr" -> host(session.connection().clientAddress());
            case "inet_server_port" ->
                constant(SqlType.INTEGER, session.connection().serverAddress().getPort());
            case "inet_client_port" ->
                constant(SqlType.INTEGER, session.connection().clientAddress().getPort());
            case "pg_is_in_recovery" -> constant(SqlType.BOOLEAN, false);
            // ALTER SYSTEM has taken effect when it returns, but scripts for PostgreSQL call this next.
            case "pg_reload_conf" -> constant(SqlType.BOOLEAN, true);
            case "pg_my_temp_schema" ->
                constant(SqlType.OID, view.session().temporaries().isEmpty() ? 0L : Schema.PG_TEMP.oid());
            case "pg_client_encoding" -> constant(SqlType.NAME, settings.get("client_encoding"));
            case "getdatabaseencoding" -> constant(SqlType.NAME, settings.get("server_encoding"));
            case "pg_advisory_unlock_all" -> constant(SqlType.TEXT, "");
            case "current_setting" ->
                List.of(
                        new Routine.Computed(
                                List.of(SqlType.TEXT), SqlType.TEXT, arguments -> setting(settings, arguments)),
                        new Routine.Computed(
                                List.of(SqlType.TEXT, SqlType.BOOLEAN),
                                SqlType.TEXT,
                                arguments -> setting(settings, arguments)));
            case "set_config" ->
                List.of(new Routine.Computed(
                        List.of(SqlType.TEXT, SqlType.TEXT, SqlType.BOOLEAN),
                        SqlType.TEXT,
                        arguments -> setConfig(settings, arguments)));
            case "pg_sleep" ->
                List.of(new Routine.Computed(
                        List.of(SqlType.DOUBLE), SqlType.TEXT, arguments -> sleep(view, arguments.getFirst())));
            default -> List.of();
        };
    }

    private static List<Routine> constant(SqlType type, @Nullable Object value) {
        return List.of(new Routine.Computed(List.of(), type, arguments -> value));
    }

    /** It is text, since there is no type {@code inet}. */
    private static List<Routine> host(InetSocketAddress address) {
        return constant(SqlType.TEXT, NetUtil.toAddressString(address.getAddress()));
    }

    private static @Nullable String setting(SessionSettings settings, List<@Nullable Object> arguments) {
        if (!(arguments.getFirst() instanceof String name)) {
            return null;
        }
        return arguments.contains(true) ? settings.find(name).orElse(null) : settings.get(name);
    }

    private static String setConfig(SessionSettings settings, List<@Nullable Object> arguments) {
        if (!(arguments.getFirst() instanceof String name)) {
            throw new SqlState("22004").error("SET requires a parameter name");
        }
        // The query that calls it has begun, though it is only being bound.
        settings.fixModes();
        settings.set(name, (String) arguments.get(1), arguments.contains(true));
        return settings.get(name);
    }

    private static @Nullable String sleep(SessionView view, @Nullable Object seconds) {
        if (!(seconds instanceof Double length)) {
            return null;
        }
        CompletableFuture<String> woken = new CompletableFuture<String>()
                .completeOnTimeout("", (long) (length * NANOS_PER_SECOND), TimeUnit.NANOSECONDS);
        try {
            return view.await(woken);
        } finally {
            woken.cancel(false);
        }
    }
}
