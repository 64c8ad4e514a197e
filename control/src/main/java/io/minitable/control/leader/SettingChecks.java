package io.minitable.control.leader;

import io.minitable.control.state.SettingChanges;
import io.minitable.core.LiveSetting;
import io.minitable.core.LiveSettings;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.protocol.AlterSettings;
import io.minitable.protocol.CatalogState;
import java.util.Map;
import java.util.Set;

/** Judges an {@code ALTER SYSTEM} before it is logged, so no node ever sees a refused value. */
public final class SettingChecks {
    private static final SqlState NEEDS_RESTART = new SqlState("55P02");

    /** What nodes read only as they start. The list serves to tell these from typing mistakes. */
    private static final Set<String> READ_AT_START = Set.of("""
            backup.locations backup.s3.credentials_file backup.s3.endpoint backup.s3.path_style backup.s3.proxy
            backup.s3.region controller.force_recovery controller.tablet_replicas controller.team_servers gateway.admin_password_file
            gateway.backup_part_bytes gateway.dimension_rows gateway.final_step_memory gateway.join_memory
            gateway.plan_memory gateway.query_memory gateway.query_threads gateway.sample_queries_at_once
            gateway.spool_memory gateway.sql_port gateway.standing_memory gateway.two_round_rows node.certs node.host
            node.listen node.zone replication.cache_bytes replication.disk_reserve_bytes replication.max_log_bytes
            replication.max_pending_entries replication.retained_log_bytes replication.segment_bytes
            replication.sync_delay replication.tick sample.audit_interval sample.dictionary_memory
            sample.fold_interval sample.intake_bytes sample.join_memory sample.memory sample.query_threads
            sample.queue_bytes sample.retention sample.reuse sample.reuse_memory sample.scan_threads
            tablet.cache_bytes tablet.drain_bytes tablet.forward_message_bytes tablet.lock_bytes tablet.merge_bytes
            tablet.pending_write_bytes tablet.pin_bytes tablet.proposal_interval tablet.query_memory tablet.query_threads
            tablet.reserved_disk_bytes tablet.scan_threads tablet.scrub_interval tablet.shortest_tick
            tablet.tail_table_bytes tablet.tick tablet.worker_idle_limit tablet.write_buffer_bytes""".split("\\s+"));

    private SettingChecks() {}

    /**
     * Returns the change as it is to be logged, with each value in its usual spelling.
     *
     * @param own the leader's settings, whose {@code --set} stands for that of the other nodes
     */
    public static AlterSettings checked(AlterSettings change, CatalogState catalog, Settings own) {
        AlterSettings.Builder checked = change.toBuilder();
        change.getSetMap()
                .forEach((name, text) -> checked.putSet(name, requireLive(name).checked(text)));
        // What a newer build has stored can be reset by an older one.
        change.getResetList().stream()
                .filter(name -> !catalog.containsSettings(name))
                .forEach(SettingChecks::requireLive);

        Map<String, String> altered = SettingChanges.after(checked.build(), catalog);
        Settings after = own.ifAltered(altered);
        if (altered.containsKey(LiveSettings.OUTAGE_PATIENCE.name())
                && !after.get(LiveSettings.OUTAGE_PATIENCE).isZero()) {
            requireAtMost(
                    LiveSettings.REPAIR_AFTER,
                    LiveSettings.OUTAGE_PATIENCE,
                    after,
                    "An outage gets at least the time of a single node.");
        }
        for (LiveSettings.QueryLimits limits : LiveSettings.QUERY_LIMITS) {
            if (altered.containsKey(limits.maxCursors().name())) {
                requireAtMost(limits.maxCursors(), limits.maxQueries(), after, "Each cursor counts as a query.");
            }
        }
        return checked.build();
    }

    private static LiveSetting<?> requireLive(String name) {
        return LiveSettings.named(name)
                .orElseThrow(() -> READ_AT_START.contains(name)
                        ? NEEDS_RESTART.error(
                                "setting " + name + " cannot be changed without a restart",
                                "Restart the nodes one at a time with --set " + name + "=VALUE.")
                        : SqlState.UNDEFINED_OBJECT.error(
                                "nodes have no setting \"" + name + "\"",
                                "minitable.settings lists theirs. For a setting of sessions, use ALTER ROLE ... SET."));
    }

    private static <T extends Comparable<T>> void requireAtMost(
            LiveSetting<T> lesser, LiveSetting<T> greater, Settings settings, String reason) {
        if (settings.get(lesser).compareTo(settings.get(greater)) > 0) {
            throw SqlState.INVALID_PARAMETER_VALUE.error(
                    "setting %s (%s) must not be above %s (%s)"
                            .formatted(
                                    lesser,
                                    lesser.print(settings.get(lesser)),
                                    greater,
                                    greater.print(settings.get(greater))),
                    reason + " Change the other setting first.");
        }
    }
}
