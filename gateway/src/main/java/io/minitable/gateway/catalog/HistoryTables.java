package io.minitable.gateway.catalog;

import static io.minitable.gateway.catalog.BackupTables.interval;
import static io.minitable.gateway.catalog.BackupTables.time;
import static io.minitable.gateway.statement.Rows.row;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import io.minitable.control.SampleClient.Audited;
import io.minitable.core.Micros;
import io.minitable.core.Rate;
import io.minitable.gateway.statement.Rows;
import io.minitable.gateway.statement.Schema;
import io.minitable.protocol.TableHistory;
import io.minitable.query.execute.QueryContext;
import io.minitable.query.execute.QueryResult;
import io.minitable.query.execute.ReadSettings;
import io.minitable.query.execute.SeenWatermark;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.KeptTimes;
import io.minitable.scheduling.Requester;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.function.Sql;
import io.minitable.sql.parse.Parser;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The system tables about tables' histories. */
final class HistoryTables {
    static final SystemTable HISTORIES = SystemTable.of(
            Schema.MINITABLE.sqlName(),
            "histories",
            "history_name text, table_name text, rate text, every interval, keep interval, next_at timestamptz",
            view -> Rows.map(histories(view), HistoryTables::schedule));

    static final SystemTable TIMES = SystemTable.of(
            Schema.MINITABLE.sqlName(),
            "history_times",
            "history_name text, as_of timestamptz, state text, sample_rows int8",
            view -> {
                long now = view.services().cluster().clock().lowerBoundMicros();
                List<@Nullable Object[]> rows = new ArrayList<>();
                histories(view).forEach(table -> rows.addAll(times(table, now).values()));
                return rows;
            });

    private static final Duration COUNT_PATIENCE = Duration.ofHours(1);

    private HistoryTables() {}

    /**
     * The audit of a history's samples shows that they have the rows of its tablets. This adds, to the mismatches at its own rate, the rows
     * that its times have lost or gained since they were kept.
     */
    static List<Audited> withCountsChecked(List<Audited> samples, Catalog.Table history, SessionView view) {
        Rate rate = KeptTimes.of(history).rate();
        return samples.stream()
                .map(sample -> sample.rate().equals(rate)
                        ? new Audited(
                                rate,
                                sample.by(),
                                sample.watermark(),
                                sample.rowsChecked(),
                                sample.mismatches() + miscountedRows(history, view))
                        : sample)
                .toList();
    }

    private static long miscountedRows(Catalog.Table history, SessionView view) {
        String sql = "SELECT as_of, count(*) FROM public.%s TABLESAMPLE BERNOULLI (%s) GROUP BY 1"
                .formatted(
                        Sql.identifier(history.name()),
                        KeptTimes.of(history).rate().percent().toPlainString());
        var names = new SessionNamespace(view.services(), view.session(), view.catalog(), view.cancellation());
        var context = new QueryContext(
                ReadSettings.DEFAULTS.withMaxStaleness(COUNT_PATIENCE),
                null,
                null,
                new SeenWatermark(),
                Requester.UNKNOWN,
                view.cancellation());
        try (QueryResult result = view.services()
                .queries()
                .open(Binder.bindQuery(Parser.parseQuery(sql), names, Parameters.NONE), context)) {
            Map<Long, Long> counted = new HashMap<>();
            for (@Nullable Object[] row = result.next(); row != null; row = result.next()) {
                counted.put(Micros.of((Instant) requireNonNull(row[0])), (Long) requireNonNull(row[1]));
            }
            KeptTimes kept = KeptTimes.of(
                    view.services().cluster().catalog().table(history.id()).orElse(history));
            kept.at(result.watermark().orElseThrow())
                    .times()
                    .forEach(time -> counted.merge(time.getAsOf(), -time.getRows(), Long::sum));
            return counted.values().stream().mapToLong(Math::abs).sum();
        }
    }

    private static List<Catalog.Table> histories(SessionView view) {
        return view.catalog().tables().stream().filter(Catalog.Table::isHistory).toList();
    }

    private static @Nullable Object[] schedule(Catalog.Table table) {
        TableHistory history = table.descriptor().getHistory();
        return row(
                table.name(),
                Strings.emptyToNull(history.getSource()),
                history.getRate(),
                interval(history.getEveryMicros()),
                interval(history.getKeepMicros()),
                KeptTimes.of(table).isStopped() ? null : time(history.getDueAt()));
    }

    private static Map<Long, @Nullable Object[]> times(Catalog.Table table, long now) {
        KeptTimes kept = KeptTimes.of(table);
        long copying = kept.isStopped() ? 0 : kept.history().getCopy().getAsOf();
        Map<Long, @Nullable Object[]> rows = new TreeMap<>();
        kept.missedBy(now).stream()
                .filter(due -> kept.periodOf(due) != kept.periodOf(copying))
                .forEach(due -> rows.put(due, row(table.name(), time(due), "missed", null)));
        kept.times()
                .forEach(each ->
                        rows.put(each.getAsOf(), row(table.name(), time(each.getAsOf()), "kept", each.getRows())));
        if (copying != 0) {
            rows.put(copying, row(table.name(), time(copying), "copying", null));
        }
        return rows;
    }
}
