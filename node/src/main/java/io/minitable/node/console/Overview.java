package io.minitable.node.console;

import com.google.common.collect.Streams;
import io.minitable.control.ControlClient;
import io.minitable.control.SampleProgress;
import io.minitable.core.Key;
import io.minitable.gateway.peers.Gateways;
import io.minitable.node.NodeSummary;
import io.minitable.protocol.Empty;
import io.minitable.protocol.ListNodesResponse;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.TableSampleStatus;
import io.minitable.protocol.TabletListing;
import io.minitable.protocol.TabletRoute;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Histogram;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.methods.GatewayMethods;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Gathers what the console's page shows. */
final class Overview {
    private static final int MAX_TABLETS_SHOWN = 200;

    private final Cluster cluster;
    private final ControlClient controllers;
    private final SampleTrends trends;
    private final Gateways gateways;

    /** Counts of all gateways. Each is of the values up to the bound in the same place, and the last is of all. */
    record HistogramRow(String name, List<Long> boundsMillis, List<Long> counts) {}

    record Page(
            List<HistogramRow> histograms,
            List<TableRow> tables,
            List<NodeSummary> nodes,
            List<String> warnings,
            List<TabletRow> tablets,
            int tabletCount) {}

    record TableRow(
            String name,
            List<SampleRow> samples,
            String holdback,
            long auditedRows,
            long auditMismatches,
            List<SampleTrends.Point> trend) {}

    /** The share is of the table's rows. {@code by} is empty for a row sample. */
    record SampleRow(String rate, String by, boolean ready, double progress, double share) {}

    record TabletRow(
            String table,
            String id,
            String startKey,
            String leader,
            List<String> replicas,
            long bytes,
            long writesPerSecond,
            String state,
            String detail) {}

    Overview(Environment environment, Cluster cluster) {
        this.cluster = cluster;
        this.controllers = new ControlClient(environment, cluster);
        this.gateways = new Gateways(environment, cluster);
        this.trends = new SampleTrends(environment, cluster);
    }

    Page read() {
        List<TabletListing> tablets = Futures.await(controllers.listTablets());
        ListNodesResponse nodes = Futures.await(controllers.describeNodes());
        return new Page(
                histograms(),
                cluster.catalog().tables().stream().map(this::row).toList(),
                nodes.getNodesList().stream().map(NodeSummary::of).toList(),
                nodes.getWarningsList(),
                tablets.stream()
                        .sorted(Comparator.comparing(tablet -> tablet.getState().equals("ready")))
                        .limit(MAX_TABLETS_SHOWN)
                        .map(Overview::row)
                        .toList(),
                tablets.size());
    }

    private List<HistogramRow> histograms() {
        Map<String, List<Long>> totals = new LinkedHashMap<>();
        Futures.await(gateways.askAll(GatewayMethods.RECENT_HISTOGRAMS, Empty.getDefaultInstance())).replies().stream()
                .flatMap(reply -> reply.getHistogramsList().stream())
                .forEach(histogram -> totals.merge(
                        histogram.getName(),
                        histogram.getCountsList(),
                        (first, second) -> Streams.zip(first.stream(), second.stream(), Long::sum)
                                .toList()));
        List<Long> bounds = Histogram.BOUNDS.stream().map(Duration::toMillis).toList();
        return totals.entrySet().stream()
                .map(total -> new HistogramRow(total.getKey(), bounds, total.getValue()))
                .toList();
    }

    private TableRow row(Catalog.Table table) {
        TableSampleStatus status = trends.latest(table.id()).orElse(TableSampleStatus.getDefaultInstance());
        List<SampleRow> samples = table.samples().stream()
                .map(sample -> {
                    SampleProgress progress = SampleProgress.of(table, sample, status);
                    return new SampleRow(
                            sample.rate().toString(),
                            sample.by().describe(table.schema()),
                            progress.ready(),
                            progress.fraction(),
                            sample.rate().fraction().doubleValue());
                })
                .toList();
        return new TableRow(
                table.name(),
                samples,
                status.getHoldback().getExplanation(),
                status.getAuditedRows(),
                status.getAuditMismatches(),
                trends.points(table.id()));
    }

    private static TabletRow row(TabletListing listing) {
        TabletRoute route = listing.getRoute();
        return new TabletRow(
                listing.getTableName(),
                Long.toString(route.getTabletId()),
                Key.from(route.getKeys().getStart()).toString(),
                Messages.leader(route).map(NodeRef::getName).orElse(""),
                route.getReplicasList().stream().map(NodeRef::getName).toList(),
                listing.getBytes(),
                Math.round(listing.getWritesPerSecond()),
                listing.getState(),
                listing.getDetail());
    }
}
