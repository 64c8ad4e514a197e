package io.minitable.gateway.settings;

import static io.minitable.gateway.settings.PooledSettings.CARRIER;

import io.minitable.sql.syntax.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Follows PgBouncer as it hands one session from client to client, and gives the session what each {@linkplain PooledSettings carries}.
 * PgBouncer sets the reported settings that differ, and passes on no answer to those statements.
 *
 * <p>A client that sent a {@code DateStyle} of its own when it connected, as JDBC does, carries nothing, not even what the pool's {@code connect_query} has set.
 * That query is the session's first, and cannot be told from a first client's own {@code SET}. So such a client gets those of the first
 * query's values that ask for fresher answers, which can cost it a refusal but never a stale answer.
 */
public final class HandOvers {
    /** What the server keeps for a client, besides its settings. A receipt of 0 is none. */
    public record Belongings(OptionalLong highestWatermark, long receipt) {}

    private enum Stage {
        NEW,
        IN_FIRST_MESSAGE,
        OPENED
    }

    private final SessionSettings settings;
    private final Consumer<String> warn;
    private final Consumer<Belongings> takeOver;
    private Stage stage = Stage.NEW;

    public HandOvers(SessionSettings settings, Consumer<String> warn, Consumer<Belongings> takeOver) {
        this.settings = settings;
        this.warn = warn;
        this.takeOver = takeOver;
    }

    /** Whether a pooler may send this to hand a session over. It drops its client if that fails. No such setting has a ceiling. */
    public static boolean mayHandOver(Statement statement) {
        return statement instanceof Statement.SetSetting set
                && KnownSettings.REPORTED.stream()
                        .anyMatch(setting -> setting.name().equalsIgnoreCase(set.name()));
    }

    public void beforeMessage() {
        if (stage == Stage.IN_FIRST_MESSAGE) {
            settings.markOpening();
        }
        stage = stage == Stage.NEW ? Stage.IN_FIRST_MESSAGE : Stage.OPENED;
    }

    /**
     * If the query string is PgBouncer's for a new client, takes on what that client carries. Returns the statements left to run.
     * Only its spelling tells it from a client's own {@code SET DateStyle}, which must leave the settings alone. A person may spell it
     * the same, so a change is warned of.
     */
    public List<Statement> carryOut(String sql, List<Statement> statements) {
        if (!sql.endsWith("';")
                || !sql.contains("SET " + CARRIER + "='")
                || !statements.stream().allMatch(Statement.SetSetting.class::isInstance)) {
            return statements;
        }
        stage = Stage.OPENED;
        return statements.stream()
                .map(statement -> statement instanceof Statement.SetSetting(String name, String value, boolean local)
                                && name.equalsIgnoreCase(CARRIER)
                                && value != null
                        ? new Statement.SetSetting(
                                name,
                                PooledSettings.parse(value).map(this::take).orElse(value),
                                local)
                        : statement)
                .toList();
    }

    /** Returns the client's own date style. */
    private String take(PooledSettings client) {
        Map<String, String> values = client.isBare() ? stricterOpening() : client.values();
        for (String name : PooledSettings.CARRIED) {
            String before = settings.get(name);
            settings.setCarried(name, values.get(name));
            if (!settings.get(name).equals(before)) {
                warn.accept(
                        name + " is now \"" + settings.get(name) + "\": this spelling of SET DateStyle is how PgBouncer"
                                + " hands a session to another client; write SET DateStyle TO to keep the settings");
            }
        }
        settings.setCarried(KnownSettings.MIN_MESSAGES, values.get(KnownSettings.MIN_MESSAGES));
        OptionalLong highest = client.lastWatermark().stream()
                .map(watermark -> watermark + client.highestLead())
                .findAny();
        long last = client.lastWatermark().orElse(0);
        settings.publish(KnownSettings.LAST_WATERMARK, last == 0 ? "" : Long.toString(last));
        takeOver.accept(new Belongings(highest, client.receipt()));
        return client.dateStyle();
    }

    private Map<String, String> stricterOpening() {
        Map<String, String> stricter = new HashMap<>(settings.opening());
        stricter.entrySet().removeIf(set -> !isStricter(set.getKey(), set.getValue()));
        return stricter;
    }

    /** Whether the value refuses stale answers that the session's initial one would give. */
    private boolean isStricter(String name, String value) {
        return switch (name) {
            case KnownSettings.MAX_STALENESS ->
                Durations.parse(value).compareTo(Durations.parse(settings.initialValue(name))) < 0;
            case KnownSettings.ON_STALE ->
                value.equals("refuse") && !settings.initialValue(name).equals(value);
            case KnownSettings.MIN_WATERMARK -> timestamp(value) > timestamp(settings.initialValue(name));
            default -> false;
        };
    }

    private static long timestamp(String value) {
        return value.isEmpty() ? 0 : Long.parseLong(value);
    }
}
