package io.minitable.gateway.history;

import io.micrometer.core.instrument.Counter;
import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.client.Write;
import io.minitable.control.ControlClient;
import io.minitable.core.Gate;
import io.minitable.core.KeyRange;
import io.minitable.core.SqlState;
import io.minitable.protocol.ChangeHistory;
import io.minitable.protocol.TableHistory;
import io.minitable.query.fetch.Cancellation;
import io.minitable.query.fetch.Snapshot;
import io.minitable.query.fetch.Snapshots;
import io.minitable.query.fetch.TailFetcher;
import io.minitable.rpc.Environment;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.KeptTimes;
import io.minitable.rpc.cluster.WatermarkReader;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;

/** Keeps one time of a history, and then deletes the rows that no longer count. It blocks. */
final class HistoryTurn {
    private static final int ROWS_A_PAGE = 2_000;
    private static final Duration WATERMARK_PATIENCE = Duration.ofSeconds(5);

    private final Tools tools;
    private final Catalog.Table history;
    private final Cancellation cancellation = new Cancellation();

    /** What a gateway's turns share. */
    record Tools(
            Environment environment,
            Cluster cluster,
            MinitableClient client,
            ControlClient controllers,
            Snapshots snapshots,
            WatermarkReader watermarks,
            TailFetcher tails,
            PacedWrites writes,
            HistoryDate dates,
            Counter copiedRows) {
        boolean isUpgraded() {
            return Gate.HISTORY_RECORDS.isOpenAt(cluster.version());
        }

        /** Gateways of 0.6 go by the clock. */
        HistoryDate.Reading date() {
            HistoryDate.Reading date = dates.read();
            return isUpgraded() ? date : new HistoryDate.Reading(cluster.clock().lowerBoundMicros(), true, false);
        }

        boolean hasReached(long tableId, long watermark, Duration patience, Cancellation cancellation) {
            return cancellation.await(watermarks
                    .readAtLeast(List.of(tableId), watermark, patience)
                    .handle((reading, failure) -> failure == null && reading.hasReached(tableId, watermark)));
        }
    }

    /** {@code history} is as it was found due. */
    HistoryTurn(Tools tools, Catalog.Table history) {
        this.tools = tools;
        this.history = history;
    }

    void run() {
        try {
            keepTime();
        } finally {
            // After a failure too, or the rows of one abandoned copy after another would pile up.
            deleteDeadRows();
        }
    }

    private void keepTime() {
        TableHistory due = history.descriptor().getHistory();
        Catalog.Table source = tools.cluster.catalog().requireTable(due.getSource());
        var limits = new SourceLimits(tools, source, cancellation);
        limits.awaitScans(Duration.of(due.getEveryMicros() / 4, ChronoUnit.MICROS));
        cancellation.await(tools.client
                .awaitStart(source.startMicros(), tools.cluster.clock())
                .thenApply(_ -> true));
        long since = tools.cluster.clock().lowerBoundMicros();
        ChangeHistory.Finish.Builder finish;
        try (Snapshot snapshot = tools.snapshots.takeSince(since, tools.client.table(source), cancellation)) {
            long asOf = dateOf(snapshot);
            change(ChangeHistory.newBuilder()
                    .setBegin(ChangeHistory.Begin.newBuilder()
                            .setVersion(due.getVersion())
                            .setSourceId(source.id())
                            .setAsOf(asOf)
                            .setWatermark(tools.isUpgraded() ? snapshot.timestamp() : 0)
                            .setGatewayId(tools.environment.self().getId())));
            var copy = new SampleCopy(tools, history.id(), asOf, snapshot, source);
            TableHistory.Limits ranges = limits.at(snapshot.timestamp(), copy.layout());
            finish = copy.run().setLimits(ranges);
        }
        change(ChangeHistory.newBuilder().setFinish(finish));
    }

    private long dateOf(Snapshot snapshot) {
        HistoryDate.Reading date = tools.date();
        if (date.isDoubted()) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error("this machine's date has just leapt");
        }
        return date.isClock() ? snapshot.timestamp() : date.micros();
    }

    private void change(ChangeHistory.Builder change) {
        var _ = cancellation.await(tools.controllers.changeHistory(change.setTableId(history.id())));
    }

    /** While the history's samples are stuck, that is left to a later turn. */
    private void deleteDeadRows() {
        tools.cluster
                .catalog()
                .table(history.id())
                .filter(now ->
                        tools.hasReached(now.id(), KeptTimes.of(now).changedAt(), WATERMARK_PATIENCE, cancellation))
                .ifPresent(now -> KeptTimes.of(now).deadKeys().forEach(keys -> erase(tools.client.table(now), keys)));
    }

    /** A tablet's own sweep would put a thousand deletes into each entry of its log. */
    private void erase(Table table, KeyRange keys) {
        for (Optional<KeyRange> rest = Optional.of(keys); rest.isPresent(); ) {
            Table.Page page = cancellation.await(table.scanPage(rest.get(), ROWS_A_PAGE));
            long _ = tools.writes.write(
                    table,
                    page.rows().stream().map(row -> Write.erase(row.key())).toList(),
                    cancellation);
            rest = page.rest();
        }
    }
}
