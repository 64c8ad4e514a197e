package io.minitable.gateway.settings;

import io.minitable.core.Rate;
import io.minitable.types.value.TimeZones;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every setting that a session knows, with its default and the values that it takes. */
public final class KnownSettings {
    public static final String SAMPLE = "minitable.sample";
    public static final String LAST_WATERMARK = "minitable.last_watermark";
    public static final String ISOLATION = "transaction_isolation";
    public static final String READ_ONLY = "transaction_read_only";
    public static final String SERVER_VERSION = "server_version";
    public static final String USER = "session_authorization";
    public static final String SUPERUSER = "is_superuser";
    public static final String SEARCH_PATH = "search_path";
    public static final String MIN_MESSAGES = "client_min_messages";
    public static final String BATCH_ORDER = "minitable.batch_order";
    public static final String BY_KEY = "by_key";
    public static final String TRANSACTIONS = "minitable.transactions";
    public static final String BUFFERED = "buffered";
    public static final String REFUSE = "refuse";
    public static final String ATOMIC = "minitable.atomic";
    public static final String ON = "on";
    public static final String DUPLICATE_KEYS = "minitable.duplicate_keys";
    public static final String REPLACE = "replace";
    static final String DATE_STYLE = "ISO, MDY";
    static final String AUTO = "auto";
    public static final String BEST = "best";
    static final String MAX_ERROR = "minitable.max_error";
    static final String MAX_STALENESS = "minitable.max_staleness";
    static final String ON_STALE = "minitable.on_stale";
    static final String MIN_WATERMARK = "minitable.min_watermark";
    static final String READ_AT = "minitable.read_at";
    static final String ALLOW_LARGE_SCANS = "minitable.allow_large_scans";
    static final String TIME_ZONE = "TimeZone";
    static final String STATEMENT_TIMEOUT = "statement_timeout";
    static final String LOCK_TIMEOUT = "lock_timeout";
    static final String IDLE_TIMEOUT = "idle_in_transaction_session_timeout";

    /** A transaction's mode starts as the setting of the same name with this before it. */
    public static final String DEFAULT_PREFIX = "default_";

    private static final String[] ISOLATION_LEVELS = {
        "read committed", "repeatable read", "serializable", "read uncommitted"
    };

    /** A setting with a few choices, whose places are how a pooler carries them. */
    record Switch(Setting setting, List<String> choices) {
        Switch(String name, String initial, String... choices) {
            this(new Setting(name, initial, Setting.oneOf(name, choices).normalize()), List.of(choices));
        }

        String name() {
            return setting.name();
        }
    }

    /**
     * Those that say how a session writes. {@code by_key} and {@code atomic = off} load faster, and {@code replace} lets a loader's tasks be
     * retried. They are off because each gives up something of PostgreSQL's: that a failure leaves no row, or the error for a key that
     * exists. Turn them on for a loader's role. {@code buffered} differs from the default only until an upgrade is finished. See
     * {@code journal/one-path-for-a-write.md} and {@code journal/single-statements-and-scattered-batches.md}.
     */
    static final List<Switch> SWITCHES = List.of(
            new Switch(BATCH_ORDER, "strict", "strict", BY_KEY),
            new Switch(TRANSACTIONS, "atomic", REFUSE, BUFFERED, "atomic"),
            new Switch(DUPLICATE_KEYS, REFUSE, REFUSE, REPLACE),
            new Switch(Setting.flag(ATOMIC, ON), List.of(ON, "off")));

    /** Clients are told whenever one of these changes. */
    static final List<Setting> REPORTED = List.of(
            Setting.fixed(SERVER_VERSION, "15.0"),
            Setting.fixed("server_encoding", "UTF8"),
            Setting.fixed("integer_datetimes", "on"),
            Setting.fixed("in_hot_standby", "off"),
            Setting.fixed(SUPERUSER, "off"),
            Setting.fixed(USER, ""),
            new Setting("client_encoding", "UTF8", Encodings::requireUtf8),
            new Setting("DateStyle", DATE_STYLE, KnownSettings::dateStyle),
            new Setting(TIME_ZONE, "UTC", KnownSettings::timeZone),
            Setting.oneOf("IntervalStyle", "postgres"),
            Setting.oneOf("standard_conforming_strings", "on"),
            Setting.flag(DEFAULT_PREFIX + READ_ONLY, "off"),
            Setting.anyText("application_name", ""));

    private static final List<Setting> UNREPORTED = List.of(
            new Setting(SAMPLE, "off", KnownSettings::sample),
            new Setting(MAX_ERROR, "5%", KnownSettings::maxError),
            Setting.duration(MAX_STALENESS, "10s"),
            Setting.oneOf(ON_STALE, "refuse", "mark"),
            Setting.timestamp(MIN_WATERMARK),
            Setting.timestamp(READ_AT),
            Setting.fixed(LAST_WATERMARK, ""),
            Setting.flag(ALLOW_LARGE_SCANS, "off"),
            Setting.duration(STATEMENT_TIMEOUT, "5min"),
            Setting.duration(IDLE_TIMEOUT, "1h"),
            Setting.oneOf(ISOLATION, ISOLATION_LEVELS),
            Setting.oneOf(DEFAULT_PREFIX + ISOLATION, ISOLATION_LEVELS),
            Setting.flag(READ_ONLY, "off"),
            Setting.anyText(SEARCH_PATH, "\"$user\", public"),
            Setting.oneOf(
                    MIN_MESSAGES,
                    "notice",
                    "warning",
                    "error",
                    "log",
                    "info",
                    "debug",
                    "debug1",
                    "debug2",
                    "debug3",
                    "debug4",
                    "debug5"),
            Setting.oneOf("extra_float_digits", "1", "2", "3"),
            Setting.oneOf("bytea_output", "hex"),
            Setting.oneOf("role", "none"),
            Setting.oneOf("password_encryption", "scram-sha-256"),
            Setting.fixed("server_version_num", "150000"),
            Setting.fixed("max_identifier_length", "63"),
            Setting.fixed("max_index_keys", "32"),
            Setting.fixed("block_size", "8192"),
            Setting.fixed("lc_collate", "C.UTF-8"),
            Setting.fixed("lc_ctype", "C.UTF-8"),
            // A dump of PostgreSQL 17 or later turns it off.
            Setting.oneOf("transaction_timeout", "0"),
            // Tools set the rest out of habit. No value of theirs could change an answer here.
            Setting.duration(LOCK_TIMEOUT, "0"),
            Setting.flag("jit", "off"),
            Setting.flag("row_security", "on"),
            Setting.flag("check_function_bodies", "on"),
            Setting.flag("escape_string_warning", "on"),
            Setting.flag("transaction_deferrable", "off"),
            Setting.flag("default_transaction_deferrable", "off"),
            Setting.anyText("synchronous_commit", "on"),
            Setting.anyText("work_mem", "4MB"),
            Setting.anyText("lc_messages", "C"),
            Setting.anyText("xmloption", "content"),
            Setting.anyText("default_tablespace", ""),
            Setting.anyText("default_table_access_method", "heap"));

    private static final Map<String, Setting> BY_NAME = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    static {
        Stream.concat(REPORTED.stream(), UNREPORTED.stream()).forEach(setting -> BY_NAME.put(setting.name(), setting));
        SWITCHES.forEach(each -> BY_NAME.put(each.name(), each.setting()));
    }

    private KnownSettings() {}

    public static List<Setting> all() {
        return List.copyOf(BY_NAME.values());
    }

    static @Nullable Setting find(String name) {
        return BY_NAME.get(name);
    }

    private static String sample(String value) {
        String word = value.toLowerCase(Locale.ROOT);
        return rateOf(word).map(Rate::toString).orElse(word);
    }

    /** Whether this value of {@code minitable.sample} leaves the choice of a sample to the gateway. */
    static boolean isAutomatic(String sample) {
        return sample.equals(AUTO) || sample.equals(BEST);
    }

    /** Empty for the values of {@code minitable.sample} that are words. */
    static Optional<Rate> rateOf(String sample) {
        return sample.equals("off") || isAutomatic(sample) ? Optional.empty() : Optional.of(Rate.parse(sample));
    }

    private static String maxError(String value) {
        if (!value.strip().matches("(?=.*[1-9])(100(\\.0{0,3})?|\\d{0,2}(\\.\\d{0,3})?) ?%")) {
            throw Setting.allowed("Write a percentage from 0.001% to 100% with its sign, such as '5%'.");
        }
        return Rate.parse(value).toString();
    }

    private static String timeZone(String name) {
        return TimeZones.settingFor(name);
    }

    private static String dateStyle(String value) {
        if (!value.matches("(?i)(?: *+(?:iso|mdy|us) *+,?){1,2}" + PooledSettings.SUFFIX_WITHOUT_SETTINGS)) {
            throw Setting.allowed("Only ISO, MDY is supported.");
        }
        return DATE_STYLE;
    }
}
