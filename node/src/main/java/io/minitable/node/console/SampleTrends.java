package io.minitable.node.console;

import com.google.common.collect.EvictingQueue;
import io.minitable.core.Rate;
import io.minitable.core.Sample;
import io.minitable.protocol.Empty;
import io.minitable.protocol.SampleStatusReply;
import io.minitable.protocol.TableSampleStatus;
import io.minitable.rpc.Environment;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.cluster.ReadyBands;
import io.minitable.rpc.methods.KeeperMethods;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What the watermark keeper has said of each table's samples in the last ten minutes. Any thread may read it. */
public final class SampleTrends {
    private static final Duration INTERVAL = Duration.ofSeconds(2);
    private static final int POINTS = 300;

    private final Cluster cluster;

    private final Map<Long, EvictingQueue<Point>> pointsByTable = new HashMap<>();
    private final Map<Long, TableSampleStatus> latestByTable = new HashMap<>();

    /** The table's rows as its samples tell them, and the age of its watermark, at a time on the cluster's clock. */
    record Point(long timeMillis, long tableRows, long ageMillis) {}

    /** Polls from now on. */
    public SampleTrends(Environment environment, Cluster cluster) {
        this.cluster = cluster;
        ControllerChannel controllers = new ControllerChannel(environment, cluster);
        environment
                .loop()
                .every(
                        INTERVAL,
                        () -> controllers
                                .call(KeeperMethods.RECENT_SAMPLE_STATUS, Empty.getDefaultInstance(), INTERVAL)
                                .thenAccept(this::add));
    }

    private synchronized void add(SampleStatusReply reply) {
        long nowMicros = reply.getClock().getNowMicros();
        latestByTable.clear();
        for (TableSampleStatus status : reply.getTablesList()) {
            long tableId = status.getWatermark().getTableId();
            latestByTable.put(tableId, status);
            if (!new ReadyBands(status.getWatermark()).isEmpty()) {

                long ageMicros = nowMicros - status.getWatermark().getWatermark();
                pointsByTable
                        .computeIfAbsent(tableId, _ -> EvictingQueue.create(POINTS))
                        .add(new Point(nowMicros / 1_000, tableRows(status), ageMicros / 1_000));
            }
        }
        pointsByTable.keySet().retainAll(latestByTable.keySet());
    }

    /** By the row samples if one is ready, since the sizes of sites vary. */
    private long tableRows(TableSampleStatus status) {
        var ready = new ReadyBands(status.getWatermark());
        return cluster.catalog().table(status.getWatermark().getTableId()).stream()
                .flatMap(table -> table.samples().stream())
                .filter(ready::cover)
                .mapToLong(sample -> ready.approximateRows(new Sample(sample.by(), Rate.WHOLE)))
                .findFirst()
                .orElse(0);
    }

    synchronized Optional<TableSampleStatus> latest(long tableId) {
        return Optional.ofNullable(latestByTable.get(tableId));
    }

    synchronized List<Point> points(long tableId) {
        return pointsByTable.containsKey(tableId) ? List.copyOf(pointsByTable.get(tableId)) : List.of();
    }
}
