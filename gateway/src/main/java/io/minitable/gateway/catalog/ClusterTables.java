package io.minitable.gateway.catalog;

import static io.minitable.gateway.statement.Rows.row;

import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import io.minitable.control.SampleClient;
import io.minitable.control.SampleProgress;
import io.minitable.core.ClusterVersion;
import io.minitable.core.Key;
import io.minitable.core.Micros;
import io.minitable.core.Rate;
import io.minitable.core.Sample;
import io.minitable.gateway.login.Users;
import io.minitable.gateway.statement.Privilege;
import io.minitable.gateway.statement.Rows;
import io.minitable.gateway.statement.Schema;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.protocol.LostWrites;
import io.minitable.protocol.NodeListing;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.TableSampleStatus;
import io.minitable.protocol.TabletListing;
import io.minitable.protocol.TabletRoute;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.bind.Routine;
import io.minitable.sql.tree.Table;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The schema minitable: the cluster's samples, tablets, shards, nodes and users. */
final class ClusterTables {
    static final List<SystemTable> TABLES = List.of(
            table(
                    "samples",
                    "table_name text, rate text, state text, progress float8, watermark int8, held_back_by text, sampled_by text",
                    ClusterTables::samples),
            table(
                    "tablets",
                    """
          table_name text, tablet_id int8, start_key text, end_key text, leader text, replicas _text, bytes int8,
          writes_per_second float8, state text, detail text, reads_per_second float8""",
                    view -> Rows.map(
                            view.await(view.services().controllers().commands().listTablets()), ClusterTables::tablet)),
            table(
                    "shards",
                    "table_name text, shard_id int8, start_key text, end_key text, replicas _text, state text",
                    ClusterTables::shards),
            table(
                    "nodes",
                    "name text, roles _text, address text, state text, replicas int4, leaders int4, leads_controllers bool, zone text, repair_held_until timestamptz, version text, cluster_version text",
                    view -> Rows.map(
                            view.await(view.services().controllers().commands().listNodes()),
                            listing -> node(listing, view.services().cluster().version()))),
            table(
                    "lost_writes",
                    """
                    table_name text, start_key text, end_key text, lost_after timestamptz, lost_until timestamptz,
                    noticed_at timestamptz, detail text""",
                    view -> Rows.map(
                            view.await(view.services().controllers().lostWrites())
                                    .getLossesList(),
                            ClusterTables::loss)),
            table(
                    "kept_data",
                    "kind text, name text, table_id int8, nodes _text, detail text",
                    view -> Rows.map(
                            view.await(view.services().controllers().commands().listKeptData()),
                            kept -> row(
                                    kept.getKind(),
                                    kept.getName(),
                                    kept.getTableId() == 0 ? null : kept.getTableId(),
                                    kept.getNodesList(),
                                    kept.getDetail()))),
            BackupTables.JOBS,
            BackupTables.HISTORY,
            BackupTables.SCHEDULES,
            HistoryTables.HISTORIES,
            HistoryTables.TIMES,
            table(
                    "users",
                    "name text, kind text, has_password bool",
                    view -> Rows.map(
                            Users.all(view.catalog()),
                            user -> row(
                                    user.getName(),
                                    lowerCase(user.getKind()),
                                    Users.hasPassword(user, view.services())))));

    private static final List<Table.Field> AUDIT_COLUMNS = List.of(
            new Table.Field("rate", SqlType.TEXT),
            new Table.Field("watermark", SqlType.BIGINT),
            new Table.Field("rows_checked", SqlType.BIGINT),
            new Table.Field("mismatches", SqlType.BIGINT),
            new Table.Field("sampled_by", SqlType.TEXT));

    private ClusterTables() {}

    static List<Routine> routines(String name, SessionView view) {
        return name.equals("audit")
                ? List.of(new Routine.ComputedRows(
                        List.of(SqlType.TEXT), AUDIT_COLUMNS, arguments -> audit(arguments.getFirst(), view)))
                : List.of();
    }

    private static List<@Nullable Object[]> audit(@Nullable Object table, SessionView view) {
        view.session().require(Privilege.ADMIN, "minitable.audit");
        if (!(table instanceof String name)) {
            return List.of();
        }
        Catalog.Table found = StatementContext.tableNamedBy(view.catalog(), name);
        List<SampleClient.Audited> samples =
                view.await(view.services().controllers().samples().audit(found.name()));
        return Rows.map(
                found.isHistory() ? HistoryTables.withCountsChecked(samples, found, view) : samples,
                audited -> row(
                        audited.rate().toString(),
                        audited.watermark(),
                        audited.rowsChecked(),
                        audited.mismatches(),
                        Strings.emptyToNull(audited.by())));
    }

    private static SystemTable table(
            String name, String columns, Function<SessionView, List<@Nullable Object[]>> rows) {
        return SystemTable.of(Schema.MINITABLE.sqlName(), name, columns, rows);
    }

    private static List<@Nullable Object[]> samples(SessionView view) {
        Map<Long, TableSampleStatus> statuses = new HashMap<>();
        view.await(view.services().controllers().sampleStatus())
                .getTablesList()
                .forEach(status -> statuses.put(status.getWatermark().getTableId(), status));
        List<@Nullable Object[]> rows = new ArrayList<>();
        for (Catalog.Table table : view.catalog().tables()) {
            TableSampleStatus status = statuses.getOrDefault(table.id(), TableSampleStatus.getDefaultInstance());
            rows.addAll(Rows.map(table.samples(), sample -> sample(table, sample, status)));
        }
        return rows;
    }

    private static @Nullable Object[] sample(Catalog.Table table, Sample sample, TableSampleStatus status) {
        Rate rate = sample.rate();
        String by = Strings.emptyToNull(sample.by().describe(table.schema()));
        SampleProgress progress = SampleProgress.of(table, sample, status);
        if (progress.ready()) {
            return row(
                    table.name(),
                    rate.toString(),
                    "ready",
                    1.0,
                    status.getWatermark().getWatermark(),
                    status.getHoldback().getExplanation(),
                    by);
        }
        return row(table.name(), rate.toString(), "backfilling", progress.fraction(), null, null, by);
    }

    private static @Nullable Object[] tablet(TabletListing tablet) {
        TabletRoute route = tablet.getRoute();
        String leader = Messages.leader(route).map(NodeRef::getName).orElse(null);
        return row(
                tablet.getTableName(),
                route.getTabletId(),
                bound(route.getKeys().getStart()),
                bound(route.getKeys().getEnd()),
                leader,
                names(route.getReplicasList()),
                tablet.getBytes(),
                tablet.getWritesPerSecond(),
                tablet.getState(),
                tablet.getDetail(),
                tablet.getReadsPerSecond());
    }

    private static List<@Nullable Object[]> shards(SessionView view) {
        List<@Nullable Object[]> rows = new ArrayList<>();
        for (Catalog.Table table : view.catalog().tables()) {
            rows.addAll(Rows.map(
                    table.descriptor().getShardsList(),
                    shard -> row(
                            table.name(),
                            shard.getId(),
                            bound(shard.getKeys().getStart()),
                            bound(shard.getKeys().getEnd()),
                            names(shard.getReplicasList()),
                            shard.getBuilding() ? "building" : "serving")));
        }
        return rows;
    }

    private static @Nullable Object[] node(NodeListing listing, ClusterVersion clusterVersion) {
        NodeRef node = listing.getNode().getNode();
        List<String> roles = listing.getNode().getRolesList().stream()
                .map(ClusterTables::lowerCase)
                .toList();
        return row(
                node.getName(),
                roles,
                node.getAddress(),
                listing.getState(),
                listing.getReplicas(),
                listing.getLeaders(),
                listing.getLeadsControllers(),
                Strings.emptyToNull(listing.getNode().getZone()),
                listing.getRepairHeldUntil() == 0 ? null : Micros.toInstant(listing.getRepairHeldUntil()),
                Strings.emptyToNull(listing.getNode().getBuild().getVersion()),
                clusterVersion.toString());
    }

    private static @Nullable Object[] loss(LostWrites loss) {
        return row(
                loss.getTableName(),
                bound(loss.getKeys().getStart()),
                bound(loss.getKeys().getEnd()),
                Micros.toInstant(loss.getFrom()),
                Micros.toInstant(loss.getTo()),
                Micros.toInstant(loss.getNoticedAt()),
                String.join("; ", loss.getNotesList()));
    }

    /** Null for the open ends of the key space. */
    private static @Nullable String bound(ByteString key) {
        return key.isEmpty() ? null : Key.from(key).toString();
    }

    private static List<String> names(List<NodeRef> nodes) {
        return nodes.stream().map(NodeRef::getName).toList();
    }

    private static String lowerCase(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
