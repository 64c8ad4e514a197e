package io.minitable.core;

import static io.minitable.core.Measure.COUNT;
import static io.minitable.core.Measure.FLAG;
import static io.minitable.core.Measure.SIZE;
import static io.minitable.core.Measure.TIME;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The paces, limits and delays that can change while nodes run, each with its default, its least value and its greatest.
 *
 * <p>Nodes take a change at different moments, and one that is cut off takes it much later. So nothing belongs here on which nodes must
 * agree, or on which a promise rests, such as a tick, the replicas of a tablet or the retention of samples.
 */
public final class LiveSettings {
    private static final Map<String, LiveSetting<?>> BY_NAME = new TreeMap<>();

    public static final LiveSetting<Duration> REPAIR_AFTER = add("controller.repair_after", TIME, "15s", "3s", "7d");
    public static final LiveSetting<Duration> OUTAGE_PATIENCE =
            add("controller.outage_patience", TIME, "30min", "0s", "7d");
    public static final LiveSetting<Long> SPLIT_BYTES = add("controller.split_bytes", SIZE, "512MB", "1MB", "64GB");
    public static final LiveSetting<Integer> SPLIT_WRITES =
            add("controller.split_writes_per_second", COUNT, "5000", "10", "1000000000");
    public static final LiveSetting<Duration> SPLIT_PATIENCE =
            add("controller.split_patience", TIME, "10s", "0s", "7d");
    public static final LiveSetting<Duration> MERGE_PATIENCE =
            add("controller.merge_patience", TIME, "10s", "1s", "365d");
    public static final LiveSetting<Boolean> BALANCE = add("controller.balance", FLAG, "on", "off", "on");
    public static final LiveSetting<Duration> BALANCE_PATIENCE =
            add("controller.balance_patience", TIME, "3min", "0s", "7d");
    public static final LiveSetting<Integer> MOVES_PER_SERVER =
            add("controller.moves_per_server", COUNT, "2", "1", "64");
    public static final LiveSetting<Integer> SHARD_ROWS =
            add("controller.shard_rows", COUNT, "20000000", "1000", "1000000000");

    public static final LiveSetting<Long> CHANGE_LOG_BYTES = add("tablet.change_log_bytes", SIZE, "1GB", "1MB", "1TB");
    public static final LiveSetting<Duration> CHANGE_LOG_AGE = add("tablet.change_log_age", TIME, "15min", "1s", "7d");
    public static final LiveSetting<Integer> MAX_PINS = add("tablet.max_pins", COUNT, "20000", "1", "1000000");
    public static final LiveSetting<Long> TRANSFER_PACE =
            add("tablet.transfer_bytes_per_second", SIZE, "128MB", "1MB", "1TB");
    public static final LiveSetting<Long> SWEEP_PACE =
            add("tablet.sweep_bytes_per_second", SIZE, "64MB", "256kB", "1TB");
    public static final LiveSetting<Long> CATCH_UP_PACE = pace("tablet.forward_catch_up_bytes_per_second", "128MB");
    public static final LiveSetting<Long> BACKFILL_PACE = pace("tablet.forward_snapshot_bytes_per_second", "128MB");
    public static final LiveSetting<Long> BACKUP_PACE = pace("backup.bytes_per_second", "64MB");
    public static final LiveSetting<Long> HISTORY_PACE = pace("gateway.history_bytes_per_second", "8MB");

    /** A piece is paid for while its call waits, so at a much lower pace the call would time out, and no copy end. */
    public static final LiveSetting<Long> COPY_PACE = add("sample.copy_bytes_per_second", SIZE, "384MB", "4MB", "1TB");

    public static final LiveSetting<Long> AUDIT_PACE = pace("sample.audit_bytes_per_second", "256MB");
    public static final LiveSetting<Long> BACKGROUND_AUDIT_PACE =
            pace("sample.background_audit_bytes_per_second", "4MB");

    public static final LiveSetting<Integer> MAX_SESSIONS = add("gateway.max_sessions", COUNT, "1000", "10", "100000");
    public static final LiveSetting<Duration> SLOW_STATEMENT = add("gateway.slow_statement", TIME, "1s", "1us", "7d");
    public static final LiveSetting<Duration> SAMPLE_WAIT_LIMIT =
            add("gateway.sample_wait_limit", TIME, "5min", "1ms", "7d");
    public static final LiveSetting<Duration> SNAPSHOT_LIFETIME =
            add("gateway.snapshot_lifetime", TIME, "1h", "1s", "7d");
    public static final LiveSetting<Integer> MAX_SCAN_TABLETS =
            add("gateway.max_scan_tablets", COUNT, "200", "0", "1000000000");
    public static final LiveSetting<Long> FREE_SCAN_BYTES = add("gateway.free_scan_bytes", SIZE, "1GB", "0", "1024TB");
    public static final LiveSetting<Integer> SMALL_TABLE_ROWS =
            add("gateway.small_table_rows", COUNT, "100000", "0", "1000000000");
    public static final LiveSetting<Long> SPOOL_DISK = add("gateway.spool_disk", SIZE, "16GB", "1MB", "1024TB");
    public static final LiveSetting<Long> WRITE_SPOOL_DISK =
            add("gateway.write_spool_disk", SIZE, "16GB", "1MB", "1024TB");

    public static final List<QueryLimits> QUERY_LIMITS = List.of(addQueryLimits("tablet"), addQueryLimits("sample"));

    /** What tablet servers and sample servers each have for their queries. */
    public record QueryLimits(
            String role,
            LiveSetting<Integer> maxQueries,
            LiveSetting<Integer> maxCursors,
            LiveSetting<Duration> timeLimit,
            LiveSetting<Duration> idleLimit) {}

    private LiveSettings() {}

    /** By name. */
    public static List<LiveSetting<?>> all() {
        return List.copyOf(BY_NAME.values());
    }

    public static Optional<LiveSetting<?>> named(String name) {
        return Optional.ofNullable(BY_NAME.get(name));
    }

    public static QueryLimits queryLimitsOf(String role) {
        return QUERY_LIMITS.stream()
                .filter(limits -> limits.role().equals(role))
                .findAny()
                .orElseThrow();
    }

    private static QueryLimits addQueryLimits(String role) {
        return new QueryLimits(
                role,
                add(role + ".max_queries", COUNT, "8192", "1", "1000000"),
                add(role + ".max_cursors", COUNT, "128", "1", "1000000"),
                add(role + ".query_time_limit", TIME, "10min", "100ms", "7d"),
                add(role + ".cursor_idle_limit", TIME, "5min", "1s", "7d"));
    }

    private static LiveSetting<Long> pace(String name, String fallback) {
        return add(name, SIZE, fallback, "16kB", "1TB");
    }

    private static <T extends Comparable<T>> LiveSetting<T> add(
            String name, Measure<T> measure, String fallback, String least, String most) {
        LiveSetting<T> setting = new LiveSetting<>(name, measure, fallback, least, most);
        BY_NAME.put(name, setting);
        return setting;
    }
}
