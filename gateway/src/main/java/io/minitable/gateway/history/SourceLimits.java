package io.minitable.gateway.history;

import io.minitable.core.ValueRange;
import io.minitable.estimate.ColumnLimits;
import io.minitable.estimate.StoredColumn;
import io.minitable.protocol.TableHistory;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.HistoryLayout;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Learns the limits of a source's numeric columns, which tablet servers track for the bounds of sums. It blocks. */
final class SourceLimits {
    /** Each takes a call to every server, and room in the catalog. */
    private static final int MAX_COLUMNS = 32;

    private static final Duration LONGEST_WAIT = Duration.ofHours(1);
    private static final Duration PAUSE = Duration.ofMillis(200);

    private final HistoryTurn.Tools tools;
    private final Catalog.Table source;
    private final Cancellation cancellation;
    private final List<StoredColumn> columns;

    SourceLimits(HistoryTurn.Tools tools, Catalog.Table source, Cancellation cancellation) {
        this.tools = tools;
        this.source = source;
        this.cancellation = cancellation;
        var table = new Table.Stored(source.name(), source.id(), source.schema());
        List<Table.Field> fields = table.columns();
        this.columns = source.schema().liveColumns().stream()
                .filter(position -> Numbers.isNumber(fields.get(position).type())
                        && !source.schema().columns().get(position).unsampled())
                .limit(MAX_COLUMNS)
                .map(position -> new StoredColumn(table, position))
                .toList();
    }

    /** Limits hold only from a tablet's first scan on, so that has to come before the snapshot. A time matters more than its limits. */
    void awaitScans(Duration patience) {
        long giveUpNanos = System.nanoTime() + Math.min(patience.toNanos(), LONGEST_WAIT.toNanos());
        while (ask(tools.cluster().clock().lowerBoundMicros()).size() < columns.size()
                && System.nanoTime() - giveUpNanos < 0) {
            cancellation.pause(PAUSE);
        }
    }

    /** A column is left out if some tablet cannot tell. */
    TableHistory.Limits at(long timestamp, HistoryLayout layout) {
        TableHistory.Limits.Builder limits = TableHistory.Limits.newBuilder()
                .setColumns(layout.positionOf(source.schema().columns().size()));
        ask(timestamp)
                .forEach((column, ends) -> limits.putRanges(
                        layout.positionOf(column.position()),
                        new ValueRange(ends.low().value(), ends.high().value()).encode()));
        return limits.build();
    }

    private Map<StoredColumn, ColumnLimits> ask(long timestamp) {
        return tools.tails().awaitLimits(columns, timestamp, cancellation);
    }
}
