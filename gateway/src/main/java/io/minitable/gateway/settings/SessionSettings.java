package io.minitable.gateway.settings;

import com.google.common.collect.Maps;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.protocol.SqlRole;
import io.minitable.query.execute.ReadSettings;
import io.minitable.types.value.TimeZones;
import java.time.Duration;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The values of one session's settings. As in PostgreSQL, a rollback undoes what its transaction set. */
public final class SessionSettings {
    public static final SqlState IN_TRANSACTION = new SqlState("25001");

    private static final Set<String> MODES = Set.of(KnownSettings.ISOLATION, KnownSettings.READ_ONLY);
    private static final int MAX_SETTINGS = 256;
    private static final int MAX_CHARACTERS = 8192;

    /** All that was set since start-up, for the session and for the transaction only. It never changes. */
    public record Snapshot(Map<String, String> session, Map<String, String> local) {
        private static final int ENTRY_BYTES = 64;

        public long sizeBytes() {
            return Stream.of(session, local)
                    .flatMap(values -> values.entrySet().stream())
                    .mapToLong(entry -> ENTRY_BYTES
                            + (long) Character.BYTES
                                    * (entry.getKey().length()
                                            + entry.getValue().length()))
                    .sum();
        }
    }

    /** The values that each statement needs, parsed once for each change. */
    private record Parsed(ZoneId zone, ReadSettings reads, Duration statementTimeout, Duration idleTimeout) {}

    /** What RESET goes back to, and the read-only values. */
    private final Map<String, String> initial = new HashMap<>();

    private final Map<String, String> reported = new HashMap<>();
    private Ceilings ceilings;
    private Snapshot current = new Snapshot(Map.of(), Map.of());
    private Consumer<Snapshot> roomCheck = _ -> {};
    private boolean unreportedChanges = true;
    private Map<String, String> opening = Map.of();
    private long receipt;
    private long highestWatermark;
    private boolean areModesFixed;

    private @Nullable Parsed parsed;

    /** Starts from the settings of the user's role. Unless that is an admin's, its limits cannot be lifted. */
    SessionSettings(SqlRole role) {
        initial.putAll(role.getSettingsMap());
        ceilings = Ceilings.of(role);
    }

    /** Takes the ceilings that the user's role has now. */
    public void follow(SqlRole role) {
        Ceilings present = Ceilings.of(role);
        if (!present.equals(ceilings)) {
            ceilings = present;
            parsed = null;
        }
    }

    /** The form in which a value is kept and shown. Throws if no session could set it. */
    public static String shown(String name, String value) {
        return settable(name, value).checked(value);
    }

    /** Sets what RESET goes back to, from the start-up message. */
    void setInitial(String name, String value) {
        Setting setting = settable(name, value);
        initial.put(setting.name(), allowed(setting, value));
        parsed = null;
    }

    private String allowed(Setting setting, String value) {
        String shown = setting.checked(value);
        ceilings.requireWithin(setting.name(), shown);
        return shown;
    }

    /** Sets one of the values that only the server can change. */
    public void publish(String name, String value) {
        unreportedChanges |= !value.equals(initial.put(name, value));
    }

    /** Sets the watermark that the session's later reads must reach, which a pooler keeps for its client. */
    public void reportHighestWatermark(long highest) {
        unreportedChanges |= highest != highestWatermark;
        highestWatermark = highest;
    }

    long highestWatermark() {
        return highestWatermark;
    }

    /** Sets the receipt for the session's writes in doubt, which a pooler keeps for its client; 0 for none. */
    public void reportReceipt(long value) {
        unreportedChanges |= value != receipt;
        receipt = value;
    }

    long receipt() {
        return receipt;
    }

    /** A null value is the initial one. */
    public void set(String name, @Nullable String value, boolean local) {
        Setting setting = settable(name, Objects.requireNonNullElse(value, ""));
        store(setting, value == null ? null : allowed(setting, value), local);
    }

    /** As {@link #set}, for a value that a pooled client chose earlier. If its ceiling is lower by now, {@link #find} caps it. */
    void setCarried(String name, @Nullable String value) {
        Setting setting = settable(name, Objects.requireNonNullElse(value, ""));
        store(setting, value == null ? null : setting.checked(value), false);
    }

    private void store(Setting setting, @Nullable String value, boolean local) {
        String name = setting.name();
        String shown = value == null ? initialValue(setting) : value;
        if (areModesFixed && name.equals(KnownSettings.ISOLATION) && !shown.equals(get(name))) {
            throw IN_TRANSACTION.error("SET TRANSACTION ISOLATION LEVEL must be called before any query or savepoint");
        }
        if (areModesFixed && name.equals(KnownSettings.READ_ONLY) && shown.equals("off") && !shown.equals(get(name))) {
            throw IN_TRANSACTION.error("transaction read-write mode must be set before any query or savepoint");
        }
        Map<String, String> session = new HashMap<>(current.session());
        Map<String, String> transaction = new HashMap<>(current.local());
        if (areModesFixed && name.startsWith(KnownSettings.DEFAULT_PREFIX)) {
            transaction.putAll(modes());
        }
        transaction.remove(name);
        if (local || isTransactionMode(setting)) {
            transaction.put(name, shown);
        } else if (value == null && KnownSettings.find(name) != null) {
            session.remove(name);
        } else {
            session.put(name, shown);
        }
        if (session.size() + transaction.size() > MAX_SETTINGS) {
            throw SqlState.LIMIT_EXCEEDED.error("a session can hold at most " + MAX_SETTINGS + " settings");
        }
        Snapshot changed = new Snapshot(session, transaction);
        roomCheck.accept(changed);
        restore(changed);
    }

    private Map<String, String> modes() {
        return Maps.toMap(MODES, this::get);
    }

    /** Sets a check that is given the values after each {@link #set}, and may refuse them by throwing. */
    public void checkRoomWith(Consumer<Snapshot> check) {
        roomCheck = check;
    }

    /** Makes the transaction keep its modes, whatever becomes of their defaults. */
    public void holdModes() {
        MODES.forEach(mode -> set(mode, get(mode), true));
    }

    /** Refuses another isolation level, and an end to being read-only, from now until {@link #freeModes}. */
    public void fixModes() {
        areModesFixed = true;
    }

    public void freeModes() {
        areModesFixed = false;
    }

    /** Keeps the present values as those with which the session was opened, until all are reset. */
    void markOpening() {
        opening = current.session();
    }

    Map<String, String> opening() {
        return opening;
    }

    public void resetAll() {
        opening = Map.of();
        Map<String, String> modes = new HashMap<>(areModesFixed ? modes() : current.local());
        modes.keySet().retainAll(MODES);
        restore(new Snapshot(Map.of(), modes));
    }

    public String get(String name) {
        return find(name).orElseThrow(() -> unknown(name));
    }

    public Optional<String> find(String name) {
        Setting setting = KnownSettings.find(name);
        String key = setting == null ? name.toLowerCase(Locale.ROOT) : setting.name();
        String value = current.local().getOrDefault(key, current.session().get(key));
        if (setting == null) {
            return Optional.ofNullable(value == null ? initial.get(key) : value);
        }
        return Optional.of(ceilings.cap(key, value == null ? initialValue(setting) : value));
    }

    /** The name as SHOW heads its column. */
    public static String spelling(String name) {
        Setting setting = KnownSettings.find(name);
        return setting == null ? name : setting.name();
    }

    public Snapshot snapshot() {
        return current;
    }

    public void restore(Snapshot snapshot) {
        if (!snapshot.equals(current)) {
            current = snapshot;
            parsed = null;
            unreportedChanges = true;
        }
    }

    /** Ends what was set for the transaction only. */
    public void commit() {
        if (!current.local().isEmpty()) {
            restore(new Snapshot(current.session(), Map.of()));
        }
    }

    /** Gives the name and value of each setting that clients track and that has changed since the last call. */
    public void reportChanges(BiConsumer<String, String> report) {
        if (unreportedChanges) {
            unreportedChanges = false;
            for (Setting setting : KnownSettings.REPORTED) {
                String value = PooledSettings.reported(setting.name(), get(setting.name()), this);
                if (!value.equals(reported.put(setting.name(), value))) {
                    report.accept(setting.name(), value);
                }
            }
        }
    }

    public ZoneId zone() {
        return parsed().zone();
    }

    public ReadSettings reads() {
        return parsed().reads();
    }

    /** Zero for none, here and in {@link #idleTimeout}. */
    public Duration statementTimeout() {
        return parsed().statementTimeout();
    }

    /** The default limit is for runaway queries. A load or a drain may take hours, so only a chosen one binds those. */
    public Duration changeTimeout() {
        String name = KnownSettings.STATEMENT_TIMEOUT;
        boolean chosen = initial.containsKey(name)
                || ceilings.byName().containsKey(name)
                || current.session().containsKey(name)
                || current.local().containsKey(name);
        return chosen ? statementTimeout() : Duration.ZERO;
    }

    /** Zero for no limit. */
    public Duration lockTimeout() {
        return Durations.parse(get(KnownSettings.LOCK_TIMEOUT));
    }

    public Duration idleTimeout() {
        return parsed().idleTimeout();
    }

    private Parsed parsed() {
        if (parsed == null) {
            String sample = get(KnownSettings.SAMPLE);
            boolean isAuto = KnownSettings.isAutomatic(sample);
            ReadSettings reads = new ReadSettings(
                    isAuto
                            ? ReadSettings.Auto.STAND_IN
                            : KnownSettings.rateOf(sample).orElse(null),
                    Durations.parse(get(KnownSettings.MAX_STALENESS)),
                    get(KnownSettings.ON_STALE).equals("mark"),
                    timestamp(KnownSettings.MIN_WATERMARK),
                    timestamp(KnownSettings.READ_AT),
                    get(KnownSettings.ALLOW_LARGE_SCANS).equals("on"),
                    isAuto
                            ? new ReadSettings.Auto(
                                    Rate.parse(get(KnownSettings.MAX_ERROR)),
                                    ceilings.onSample().orElse(null),
                                    sample.equals(KnownSettings.BEST))
                            : null);
            parsed = new Parsed(
                    TimeZones.parse(get(KnownSettings.TIME_ZONE)),
                    reads,
                    Durations.parse(get(KnownSettings.STATEMENT_TIMEOUT)),
                    Durations.parse(get(KnownSettings.IDLE_TIMEOUT)));
        }
        return parsed;
    }

    private OptionalLong timestamp(String name) {
        String value = get(name);
        return value.isEmpty() ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(value));
    }

    /** What RESET would give one of the known settings. */
    String initialValue(String name) {
        return initialValue(settable(name, ""));
    }

    private String initialValue(Setting setting) {
        return isTransactionMode(setting)
                ? get(KnownSettings.DEFAULT_PREFIX + setting.name())
                : initial.getOrDefault(setting.name(), setting.fallback());
    }

    private static boolean isTransactionMode(Setting setting) {
        return MODES.contains(setting.name());
    }

    /** Applications may keep values of their own under any name with a dot, outside Minitable's. */
    private static Setting settable(String name, String value) {
        if (name.length() + value.length() > MAX_CHARACTERS) {
            throw SqlState.LIMIT_EXCEEDED.error("a setting can hold at most " + MAX_CHARACTERS + " characters");
        }
        Setting setting = KnownSettings.find(name);
        if (setting != null) {
            return setting;
        }
        if (!name.contains(".") || isOurs(name)) {
            throw unknown(name);
        }
        return Setting.anyText(name.toLowerCase(Locale.ROOT), "");
    }

    private static boolean isOurs(String name) {
        return name.toLowerCase(Locale.ROOT).startsWith("minitable.");
    }

    private static MinitableException unknown(String name) {
        // It is the first thing that pg_dump needs and does not find.
        if (name.equals("synchronize_seqscans")) {
            return SqlState.FEATURE_NOT_SUPPORTED.error(
                    "pg_dump is not supported, nor is its setting synchronize_seqscans",
                    "Make a backup, or use minitable export for a table's rows.");
        }
        return SqlState.UNDEFINED_OBJECT.error(
                "unrecognized configuration parameter \"" + name + "\"", "SHOW ALL lists the settings.");
    }
}
