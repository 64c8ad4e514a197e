package io.minitable.tablet.forward;

import io.minitable.protocol.Branch;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.HistoryReport;
import io.minitable.protocol.Lineage;
import io.minitable.protocol.Skipped;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.history.Lineages;
import io.minitable.rpc.methods.KeeperMethods;
import io.minitable.tablet.api.LocalTablet;
import io.minitable.tablet.api.LocalTablets;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Makes the controllers a witness of the tablets led here, so that a loss is noticed without a sample too. It tells of
 * a tablet that has a new branch or new writes, so an idle one costs nothing.
 */
final class LineageReporter {
    private static final int MAX_TABLETS = 256;
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final Loop loop;
    private final Cluster cluster;
    private final ControllerChannel controllers;
    private final LocalTablets tablets;
    private final Map<Long, Told> toldByTablet = new HashMap<>();
    private List<Skipped> skippedVersions = List.of();
    private Duration pause = Duration.ofSeconds(1);

    private record Told(Branch branch, long last) {
        static final Told NOTHING = new Told(Branch.getDefaultInstance(), 0);
    }

    LineageReporter(Environment environment, Cluster cluster, LocalTablets tablets) {
        this.loop = environment.loop();
        this.controllers = new ControllerChannel(environment, cluster);
        this.cluster = cluster;
        this.tablets = tablets;
    }

    void start() {
        loop.schedule(pause, this::report);
    }

    private void report() {
        CatalogState catalog = cluster.catalog().state();
        if (!catalog.getSkippedVersionsList().equals(skippedVersions)) {
            // The controllers may have forgotten what they were told.
            skippedVersions = catalog.getSkippedVersionsList();
            toldByTablet.clear();
        }
        List<LocalTablet> leading = tablets.leading();
        toldByTablet.keySet().retainAll(leading.stream().map(LocalTablet::id).collect(Collectors.toSet()));
        List<HistoryReport.Tablet> news = leading.stream()
                .filter(LocalTablet::isConfirmed)
                .filter(tablet -> !isBranchTold(tablet) || tablet.lastWrite() > told(tablet).last)
                .sorted(Comparator.comparingLong(tablet -> told(tablet).last))
                .limit(MAX_TABLETS)
                .map(this::describe)
                .toList();
        if (news.isEmpty() || catalog.getVersion() == 0) {
            start();
            return;
        }
        controllers
                .call(
                        KeeperMethods.REPORT_HISTORY,
                        HistoryReport.newBuilder()
                                .addAllTablets(news)
                                .setCatalogVersion(catalog.getVersion())
                                .build(),
                        TIMEOUT)
                .whenComplete((reply, failure) -> {
                    if (failure == null) {
                        pause = Duration.ofMillis(reply.getPauseMillis());
                        news.forEach(this::noteTold);
                    }
                    start();
                });
    }

    private HistoryReport.Tablet describe(LocalTablet tablet) {
        return HistoryReport.Tablet.newBuilder()
                .setTableId(tablet.tableId())
                .setTabletId(tablet.id())
                .setKeys(Messages.of(tablet.range()))
                .setLineage(isBranchTold(tablet) ? Lineages.abridge(tablet.lineage(), 1) : tablet.lineage())
                .setLastWrite(tablet.lastWrite())
                .build();
    }

    private void noteTold(HistoryReport.Tablet tablet) {
        Lineage lineage = tablet.getLineage();
        toldByTablet.put(tablet.getTabletId(), new Told(Lineages.tip(lineage), lineage.getLast()));
    }

    private boolean isBranchTold(LocalTablet tablet) {
        return told(tablet).branch.equals(Lineages.tip(tablet.lineage()));
    }

    private Told told(LocalTablet tablet) {
        return toldByTablet.getOrDefault(tablet.id(), Told.NOTHING);
    }
}
