package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.minitable.core.Micros;
import io.minitable.core.SqlState;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.KeptTimes;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.bind.FixedNamespace;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.tree.Table;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the times of a history that are no longer whole, by counting their rows in its largest sample.
 *
 * <p>A force, a rollback or a restore may take rows of a kept time, and the controllers hear of that late or never. But a time's rows
 * never change, and it gains none. So it is whole exactly if it has as many as were copied. Shards keep the counts as they do a panel's.
 */
final class HistoryCounts {
    private static final int REMEMBERED_HISTORIES = 1_000;

    private final Supplier<Catalog> catalog;
    private final BiFunction<BoundQuery, QueryContext, Answer> runner;
    private final Cache<Long, Set<Long>> lastLost =
            CacheBuilder.newBuilder().maximumSize(REMEMBERED_HISTORIES).build();

    private record Counts(long watermark, Map<Long, Long> rowsByTime) {}

    HistoryCounts(Supplier<Catalog> catalog, BiFunction<BoundQuery, QueryContext, Answer> runner) {
        this.catalog = catalog;
        this.runner = runner;
    }

    /** What the last count found. It is only a guess, which spares most queries a second attempt. */
    Set<Long> lastLost(long historyId) {
        Set<Long> lost = lastLost.getIfPresent(historyId);
        return lost == null ? Set.of() : lost;
    }

    /** As {@link QueryRunner#miscountedRows}. */
    Map<Long, Long> miscounted(long historyId, QueryContext context) {
        Counts counts = count(historyId, context, context.settings());
        return timesOf(historyId).at(counts.watermark).miscounted(counts.rowsByTime);
    }

    /**
     * The times that may have lacked rows in an answer at the watermark. Lost rows stay lost, so a later count will do, and the answer may
     * have taken longer than the samples' retention. Only a time that has expired since must be counted at the watermark itself.
     */
    Set<Long> lostAt(long historyId, long watermark, QueryContext context) {
        ReadSettings settings = context.settings().withSample(null).markingStale();
        Counts counts = count(historyId, context, settings.withMinWatermark(watermark));
        if (timesOf(historyId).at(counts.watermark).first()
                != timesOf(historyId).at(watermark).first()) {
            counts = count(historyId, context, settings.readingAt(watermark));
        }
        Set<Long> lost = Set.copyOf(
                timesOf(historyId).at(watermark).miscounted(counts.rowsByTime).keySet());
        lastLost.put(historyId, lost);
        return lost;
    }

    /** It moves neither the connection's watermark nor the block's. */
    private Counts count(long historyId, QueryContext asking, ReadSettings settings) {
        Catalog.Table history = history(historyId);
        String sql = "SELECT %s, count(*) FROM t TABLESAMPLE BERNOULLI (%s) GROUP BY 1"
                .formatted(
                        KeptTimes.COLUMN, KeptTimes.of(history).rate().percent().toPlainString());
        var names = new FixedNamespace(
                List.of(Table.Stored.history("t", historyId, history.schema())), ZoneOffset.UTC, Instant.EPOCH);
        OptionalLong fixed = asking.fixedWatermark();
        var context = new QueryContext(
                fixed.isPresent() ? settings.readingAt(fixed.getAsLong()) : settings,
                null,
                null,
                new SeenWatermark(),
                asking.requester(),
                asking.cancellation());
        try (Answer answer = runner.apply(Binder.bindQuery(Parser.parseQuery(sql), names, Parameters.NONE), context)) {
            Map<Long, Long> rowsByTime = new HashMap<>();
            for (@Nullable Object[] row = answer.next(); row != null; row = answer.next()) {
                rowsByTime.put(Micros.of((Instant) requireNonNull(row[0])), (Long) requireNonNull(row[1]));
            }
            return new Counts(answer.watermark().orElseThrow(), rowsByTime);
        }
    }

    private KeptTimes timesOf(long historyId) {
        return KeptTimes.of(history(historyId));
    }

    private Catalog.Table history(long id) {
        return catalog.get()
                .table(id)
                .orElseThrow(() -> SqlState.UNDEFINED_TABLE.error("the history has been dropped"));
    }
}
