package io.minitable.gateway.settings;

import com.google.common.base.Splitter;
import io.minitable.sql.syntax.Statement;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Makes Minitable's settings follow their client through PgBouncer, which in transaction mode hands one session to many
 * clients. It remembers five reported settings for each client, and sets those that differ when a session changes hands. It knows
 * no others, so these ride in the report of {@code DateStyle}, of which drivers read only the start: {@code ISO, MDY|1%||||||||}.
 * They go by position, since PgBouncer drops a value of more than 125 bytes. The last two places hold what the server keeps
 * for a client: its last watermark, and the receipt for its writes in doubt.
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

    private static final int LAST_WATERMARK_PLACE = 1 + CARRIED.size();
    private static final int RECEIPT_PLACE = LAST_WATERMARK_PLACE + 1;

    /** An optional suffix. Other poolers set a report back in their own spelling, which must work if the client has set nothing. */
    static final String SUFFIX_WITHOUT_SETTINGS = "(?:[|]{" + LAST_WATERMARK_PLACE + "}[0-9]*[|][0-9a-f]*)?";

    private PooledSettings() {}

    /** Whether a pooler may send this to hand a session over. It drops its client if that fails. No such setting has a ceiling. */
    public static boolean mayHandOver(Statement statement) {
        return statement instanceof Statement.SetSetting set
                && KnownSettings.REPORTED.stream()
                        .anyMatch(setting -> setting.name().equalsIgnoreCase(set.name()));
    }

    /** What the client is told of a setting with this value. */
    static String reported(String name, String value, SessionSettings settings) {
        if (!name.equals(CARRIER)) {
            return value;
        }
        Map<String, String> session = settings.snapshot().session();
        List<String> parts = Stream.concat(
                        CARRIED.stream()
                                .map(carried ->
                                        "".equals(session.get(carried)) ? NONE : session.getOrDefault(carried, "")),
                        Stream.of(settings.get(KnownSettings.LAST_WATERMARK), settings.receipt()))
                .toList();
        return parts.stream().allMatch(String::isEmpty) ? value : value + SEPARATOR + String.join(SEPARATOR, parts);
    }

    /**
     * If the query string is PgBouncer's for a new client, takes on that client's settings and passes on its receipt.
     * Returns the statements left to run.
     * Only its spelling tells it from a client's own {@code SET DateStyle}, which must leave them alone. A person may spell it
     * the same, so a change is warned of. PgBouncer passes on no answer to its own statements.
     */
    public static List<Statement> handOver(
            String sql,
            List<Statement> statements,
            SessionSettings settings,
            Consumer<String> warn,
            Consumer<String> takeReceipt) {
        if (!sql.endsWith("';")
                || !sql.contains("SET " + CARRIER + "='")
                || !statements.stream().allMatch(Statement.SetSetting.class::isInstance)) {
            return statements;
        }
        return statements.stream()
                .map(statement -> statement instanceof Statement.SetSetting(String name, String value, boolean local)
                                && name.equalsIgnoreCase(CARRIER)
                                && value != null
                        ? new Statement.SetSetting(name, unpack(value, settings, warn, takeReceipt), local)
                        : statement)
                .toList();
    }

    private static String unpack(
            String report, SessionSettings settings, Consumer<String> warn, Consumer<String> takeReceipt) {
        List<String> parts = Splitter.on(SEPARATOR).splitToList(report);
        if (parts.size() != 1 && parts.size() != RECEIPT_PLACE + 1) {
            return report;
        }
        for (int i = 0; i < CARRIED.size(); i++) {
            boolean isSet = parts.size() > 1 && !parts.get(i + 1).isEmpty();
            String name = CARRIED.get(i);
            String before = settings.get(name);
            settings.setCarried(name, isSet ? parts.get(i + 1) : null);
            if (!settings.get(name).equals(before)) {
                warn.accept(
                        name + " is now \"" + settings.get(name) + "\": this spelling of SET DateStyle is how PgBouncer"
                                + " hands a session to another client; write SET DateStyle TO to keep the settings");
            }
        }
        settings.publish(KnownSettings.LAST_WATERMARK, parts.size() > 1 ? parts.get(LAST_WATERMARK_PLACE) : "");
        takeReceipt.accept(parts.size() > 1 ? parts.get(RECEIPT_PLACE) : "");
        return parts.getFirst();
    }
}
