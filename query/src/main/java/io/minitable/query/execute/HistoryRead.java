package io.minitable.query.execute;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.minitable.core.Micros;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.protocol.TableHistory;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.HistoryLayout;
import io.minitable.rpc.cluster.KeptTimes;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * A query in which each history shows only its whole times, and is never taken for the source.
 *
 * <pre>
 * FROM pages_history  →  FROM (SELECT * FROM pages_history WHERE as_of >= first AND as_of <= last)
 * </pre>
 *
 * To a panel, the two times are those of a moving window. So it keeps its plan and its results when a time is kept or expires.
 *
 * @param spans by the histories' ids
 */
public record HistoryRead(BoundQuery query, QueryContext context, Map<Long, KeptTimes.Span> spans) {
    private static final int MAX_ATTEMPTS = 5;

    /**
     * The settings for a user's own query. A history has no exact answer, so without a sample the query takes the history's rate. That
     * is left to the user if it would also turn another table's figures into estimates.
     */
    public static ReadSettings settingsFor(BoundQuery query, ReadSettings settings, Catalog catalog) {
        if (settings.sample() != null || !Trees.contains(query.relation(), HistoryRead::isOfHistory)) {
            return settings;
        }
        List<Scan> scans = Trees.scans(query.relation());
        boolean readsOtherSample = Origins.storedTables(scans).stream()
                .filter(table -> !table.isHistory() && Origins.hasSample(table, catalog))
                .anyMatch(table ->
                        !catalog.table(table.id()).orElseThrow().sampleRates().contains(Rate.WHOLE));
        return readsOtherSample || scans.stream().anyMatch(scan -> scan.samplePercent() != null)
                ? settings
                : settings.withSample(scans.stream()
                        .filter(Scan::isOfHistory)
                        .map(scan -> timesOf(scan, catalog).rate())
                        .min(Comparator.naturalOrder())
                        .orElseThrow());
    }

    static MinitableException notExact(Table.Stored history) {
        return SqlState.FEATURE_NOT_SUPPORTED.error(
                "history \"" + history.name()
                        + "\" holds only a sample, and this statement would take it for all the rows",
                "SET minitable.sample to its rate, which minitable.histories shows. TABLESAMPLE gives its own rows.");
    }

    /**
     * The catalog is as new as the answer's watermark only once that has been read, and only then can it be known which times were whole
     * there. If those are not the ones that were read, the query starts over.
     */
    static Answer answer(
            BoundQuery query,
            QueryContext context,
            Supplier<Catalog> catalog,
            HistoryCounts counts,
            BiFunction<BoundQuery, QueryContext, Answer> runner) {
        HistoryRead read = of(query, context, catalog.get(), counts);
        for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
            Answer answer = read.apply(runner);
            if (read.spans.isEmpty() || answer.watermark().isEmpty()) {
                return answer;
            }
            long watermark = answer.watermark().getAsLong();
            Map<Long, Set<Long>> lost;
            try {
                lost = Maps.toMap(read.spans.keySet(), id -> counts.lostAt(id, watermark, context));
            } catch (RuntimeException | Error failure) {
                answer.close();
                throw failure;
            }
            if (read.holdsAt(watermark, catalog.get(), lost)) {
                return answer;
            }
            answer.close();
            read = of(query, context, catalog.get(), watermark, id -> requireNonNull(lost.get(id)));
        }
        throw SqlState.OVERLOADED.error("a history kept changing while it was read", "Try again.");
    }

    static HistoryRead of(BoundQuery query, QueryContext context, Catalog catalog, HistoryCounts counts) {
        return of(query, context, catalog, context.fixedWatermark().orElse(Long.MAX_VALUE), counts::lastLost);
    }

    /** {@code lost} gives the times to leave out, by a history's id. */
    private static HistoryRead of(
            BoundQuery query, QueryContext context, Catalog catalog, long watermark, LongFunction<Set<Long>> lost) {
        List<Scan> scans = Trees.scans(query.relation());
        for (Table.Stored table : Origins.storedTables(scans)) {
            // Such a scan would read the tablets, with the parts of times that they hold, as all the rows.
            checkState(
                    table.isHistory()
                            || catalog.table(table.id())
                                    .filter(Catalog.Table::isHistory)
                                    .isEmpty(),
                    "history %s was bound as a plain table",
                    table.name());
        }
        if (scans.stream().noneMatch(Scan::isOfHistory)) {
            return new HistoryRead(query, context, Map.of());
        }
        Map<Long, KeptTimes.Span> spans = new HashMap<>();
        ReadSettings settings = context.settings();
        for (Scan scan : scans) {
            if (scan.isOfHistory()) {
                KeptTimes times = timesOf(scan, catalog);
                if (watermark < times.history().getListedSince()) {
                    throw SqlState.TOO_STALE.error(
                            "history \"" + scan.table().name()
                                    + "\" no longer knows which times it had at this watermark",
                            "Read it at a later one.");
                }
                spans.put(idOf(scan), times.at(watermark).without(lost.apply(idOf(scan))));
                // One who accepts stale answers gets the times of a watermark that is stuck, in a second attempt.
                if (watermark == Long.MAX_VALUE
                        && !settings.markStale()
                        && times.changedAt() > settings.minWatermark().orElse(0)) {
                    settings = settings.withMinWatermark(times.changedAt());
                }
                settings = scan.samplePercent() == null ? settings.atMost(times.rate()) : settings;
            }
        }
        var names = new NameTimes(
                scan -> requireNonNull(spans.get(idOf(scan))).times().stream()
                        .filter(time -> time.getRows() > 0)
                        .map(TableHistory.Time::getAsOf)
                        .toList(),
                query.variables());
        Relation named = names.apply(query.relation());
        Relation limited = Trees.rewrite(named, operator -> {
            if (!(operator instanceof Scan scan && scan.isOfHistory())) {
                return operator;
            }
            KeptTimes.Span span = requireNonNull(spans.get(idOf(scan)));
            boolean readsTimestamps = Trees.containsScalar(named, scan.columns().getLast()::equals);
            return new Relation.Filter(
                    readsTimestamps ? withSourceTimestamps(scan, span, names) : scan,
                    within(scan.columns().getFirst(), span));
        });
        return new HistoryRead(
                new BoundQuery(limited, query.parameterTypes(), query.variables()), context.with(settings), spans);
    }

    /** The scan with the source's commit timestamps as its {@code _commit_ts}. Fails if a time that it may read lacks them. */
    private static Scan withSourceTimestamps(Scan scan, KeptTimes.Span span, NameTimes times) {
        HistoryLayout layout = HistoryLayout.of(((Table.Stored) scan.table()).schema());
        span.times().reversed().stream()
                .filter(time -> time.getRows() > 0 && !(time.getHasCommitTimestamps() && layout.hasTimestamps()))
                .filter(time -> times.mayPass(scan, time.getAsOf()))
                .findFirst()
                .ifPresent(time -> {
                    throw SqlState.FEATURE_NOT_SUPPORTED.error(
                            "history \"%s\" did not keep _commit_ts at the time %s"
                                    .formatted(scan.table().name(), Micros.toInstant(time.getAsOf())),
                            "Times from before cluster version 0.7 lack it. Leave them out by a condition on as_of.");
                });
        if (!layout.hasTimestamps()) {
            return scan;
        }
        List<Scalar.Variable> columns = new ArrayList<>(scan.columns());
        Collections.swap(columns, layout.timestampPosition(), columns.size() - 1);
        return new Scan(scan.table(), columns, scan.samplePercent());
    }

    <T> T apply(BiFunction<BoundQuery, QueryContext, T> step) {
        return step.apply(query, context);
    }

    private boolean holdsAt(long watermark, Catalog catalog, Map<Long, Set<Long>> lost) {
        return spans.entrySet().stream()
                .allMatch(span -> catalog.table(span.getKey()).stream()
                        .allMatch(table ->
                                watermark >= table.descriptor().getHistory().getListedSince()
                                        && KeptTimes.of(table)
                                                .at(watermark)
                                                .without(requireNonNull(lost.get(table.id())))
                                                .equals(span.getValue())));
    }

    private static Scalar within(Scalar asOf, KeptTimes.Span span) {
        BiFunction<String, Long, Scalar> is = (operator, micros) ->
                Scalars.compare(operator, asOf, Scalars.constant(Micros.toInstant(micros), asOf.type()));
        List<Scalar> conditions = new ArrayList<>(List.of(is.apply(">=", span.first()), is.apply("<=", span.last())));
        span.gaps()
                .forEach(gap ->
                        conditions.add(Scalars.call("or", is.apply("<=", gap.after()), is.apply(">=", gap.before()))));
        return Scalars.and(conditions);
    }

    private static boolean isOfHistory(Relation operator) {
        return operator instanceof Scan scan && scan.isOfHistory();
    }

    private static long idOf(Scan scan) {
        return ((Table.Stored) scan.table()).id();
    }

    private static KeptTimes timesOf(Scan scan, Catalog catalog) {
        return KeptTimes.of(catalog.table(idOf(scan))
                .orElseThrow(() -> SqlState.UNDEFINED_TABLE.error(
                        "relation \"" + scan.table().name() + "\" was dropped")));
    }
}
