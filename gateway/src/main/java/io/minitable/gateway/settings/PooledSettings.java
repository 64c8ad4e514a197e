package io.minitable.gateway.settings;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import io.minitable.sql.syntax.Statement;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Makes Minitable's settings follow their client through PgBouncer, which in transaction mode hands one session to many
 * clients. It remembers five reported settings for each client, and sets those that differ when a session changes hands. It knows
 * no others, so these ride in the report of {@code DateStyle}, of which drivers read only the start: {@code ISO, MDY|1%||||||}.
 * They go by position, since PgBouncer drops a value of more than 125 bytes.
 */
public final class PooledSettings {
    private static final String CARRIER = "DateStyle";
    private static final String SEPARATOR = "|";

    /** How a timestamp that was set to nothing is told from one that was not set. */
    private static final String NONE = "none";

    private static final List<String> CARRIED = List.of(
            KnownSettings.SAMPLE,
            KnownSettings.MAX_STALENESS,
            KnownSettings.ON_STALE,
            KnownSettings.MIN_WATERMARK,
            KnownSettings.READ_AT,
            KnownSettings.ALLOW_LARGE_SCANS,
            KnownSettings.BATCH_ORDER);

    private PooledSettings() {}

    /** What the client is told of a setting with this value, given all that it has set for the session. */
    static String reported(String name, String value, Map<String, String> session) {
        return name.equals(CARRIER) && CARRIED.stream().anyMatch(session::containsKey)
                ? CARRIED.stream()
                        .map(carried -> "".equals(session.get(carried)) ? NONE : session.getOrDefault(carried, ""))
                        .collect(joining(SEPARATOR, value + SEPARATOR, ""))
                : value;
    }

    /**
     * If the query string is PgBouncer's for a new client, takes on that client's settings. Returns the statements left to run.
     * Only its spelling tells it from a client's own {@code SET DateStyle}, which must leave them alone. A person may spell it
     * the same, so a change is warned of. PgBouncer passes on no answer to its own statements.
     */
    public static List<Statement> handOver(
            String sql, List<Statement> statements, SessionSettings settings, Consumer<String> warn) {
        if (!sql.endsWith("';")
                || !sql.contains("SET " + CARRIER + "='")
                || !statements.stream().allMatch(Statement.SetSetting.class::isInstance)) {
            return statements;
        }
        return statements.stream()
                .map(statement -> statement instanceof Statement.SetSetting(String name, String value, boolean local)
                                && name.equalsIgnoreCase(CARRIER)
                                && value != null
                        ? new Statement.SetSetting(name, unpack(value, settings, warn), local)
                        : statement)
                .toList();
    }

    private static String unpack(String report, SessionSettings settings, Consumer<String> warn) {
        List<String> parts = Splitter.on(SEPARATOR).splitToList(report);
        if (parts.size() != 1 && parts.size() != 1 + CARRIED.size()) {
            return report;
        }
        for (int i = 0; i < CARRIED.size(); i++) {
            boolean isSet = parts.size() > 1 && !parts.get(i + 1).isEmpty();
            String name = CARRIED.get(i);
            String before = settings.get(name);
            settings.set(name, isSet ? parts.get(i + 1) : null, false);
            if (!settings.get(name).equals(before)) {
                warn.accept(
                        name + " is now \"" + settings.get(name) + "\": this spelling of SET DateStyle is how PgBouncer"
                                + " hands a session to another client; write SET DateStyle TO to keep the settings");
            }
        }
        return parts.getFirst();
    }
}
