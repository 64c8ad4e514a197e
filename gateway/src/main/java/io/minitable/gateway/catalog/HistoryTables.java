package io.minitable.gateway.catalog;

import static io.minitable.gateway.catalog.BackupTables.interval;
import static io.minitable.gateway.catalog.BackupTables.time;
import static io.minitable.gateway.statement.Rows.row;

import com.google.common.base.Strings;
import io.minitable.control.SampleClient.Audited;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.gateway.statement.Rows;
import io.minitable.gateway.statement.Schema;
import io.minitable.protocol.TableHistory;
import io.minitable.query.execute.QueryContext;
import io.minitable.query.execute.ReadSettings;
import io.minitable.query.execute.SeenWatermark;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.KeptTimes;
import io.minitable.scheduling.Requester;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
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
            "history_name text, as_of timestamptz, state text, sample_rows int8, watermark int8",
            view -> {
                long now = view.services().histories().dateMicros();
                List<@Nullable Object[]> rows = new ArrayList<>();
                histories(view)
                        .forEach(table -> rows.addAll(
                                times(table, now, statesIn(table, view)).values()));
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
        ReadSettings patient = ReadSettings.DEFAULTS.withMaxStaleness(COUNT_PATIENCE);
        return samples.stream()
                .map(sample -> sample.rate().equals(rate)
                        ? new Audited(
                                rate,
                                sample.by(),
                                sample.watermark(),
                                sample.rowsChecked(),
                                sample.mismatches()
                                        + miscountedRows(history, patient, view).values().stream()
                                                .mapToLong(Long::longValue)
                                                .sum())
                        : sample)
                .toList();
    }

    private static Map<Long, Long> miscountedRows(Catalog.Table history, ReadSettings settings, SessionView view) {
        var context =
                new QueryContext(settings, null, null, new SeenWatermark(), Requester.UNKNOWN, view.cancellation());
        return view.services().queries().miscountedRows(history.id(), context);
    }

    /** Gives the state of a time that has been kept, by its {@code as_of}. Only the history's sample can tell whether it is still whole. */
    private static LongFunction<String> statesIn(Catalog.Table history, SessionView view) {
        try {
            Set<Long> lost = KeptTimes.of(history).times().isEmpty()
                    ? Set.of()
                    : miscountedRows(history, ReadSettings.DEFAULTS.markingStale(), view)
                            .keySet();
            return asOf -> lost.contains(asOf) ? "lost" : "kept";
        } catch (MinitableException _) {
            view.cancellation().check();
            return _ -> "unreadable";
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

    private static Map<Long, @Nullable Object[]> times(Catalog.Table table, long now, LongFunction<String> states) {
        KeptTimes kept = KeptTimes.of(table);
        long copying = kept.isStopped() ? 0 : kept.history().getCopy().getAsOf();
        Map<Long, @Nullable Object[]> rows = new TreeMap<>();
        kept.missedBy(now).stream()
                .filter(due -> kept.periodOf(due) != kept.periodOf(copying))
                .forEach(due -> rows.put(due, row(table.name(), time(due), "missed", null, null)));
        kept.times()
                .forEach(each -> rows.put(
                        each.getAsOf(),
                        row(
                                table.name(),
                                time(each.getAsOf()),
                                states.apply(each.getAsOf()),
                                each.getRows(),
                                KeptTimes.watermarkOf(each))));
        if (copying != 0) {
            rows.put(copying, row(table.name(), time(copying), "copying", null, null));
        }
        return rows;
    }
}
