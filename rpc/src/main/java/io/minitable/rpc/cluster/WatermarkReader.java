package io.minitable.rpc.cluster;

import io.minitable.core.SqlState;
import io.minitable.protocol.WatermarkReply;
import io.minitable.protocol.WatermarkRequest;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Method;
import io.minitable.rpc.methods.KeeperMethods;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Reads watermarks from the keeper. Every read is linearizable, so one that starts after another has returned, on any
 * node, gets the same watermarks or later ones. Any thread may call; futures complete on the loop.
 */
public final class WatermarkReader {
    /** A long poll is cut into pieces, so that it soon moves on from a leader that has stopped. */
    private static final Duration LONGEST_POLL = Duration.ofMillis(250);

    private static final Duration ATTEMPT = Duration.ofSeconds(1);

    private final Loop loop;
    private final Cluster cluster;
    private final ControllerChannel controllers;
    private List<Waiter> nextBatch = new ArrayList<>();
    private boolean batchInFlight;

    private record Waiter(Collection<Long> tableIds, CompletableFuture<WatermarkReading> result) {}

    public WatermarkReader(Environment environment, Cluster cluster) {
        this.loop = environment.loop();
        this.cluster = cluster;
        this.controllers = new ControllerChannel(environment, cluster);
    }

    /** The tables' present watermarks. Fails with 57P03 if the keeper has not answered within the timeout. */
    public CompletableFuture<WatermarkReading> read(Collection<Long> tableIds, Duration timeout) {
        Waiter waiter = new Waiter(List.copyOf(tableIds), new CompletableFuture<>());
        loop.execute(() -> {
            Loop.Timer deadline = loop.schedule(timeout, () -> {
                nextBatch.remove(waiter);
                waiter.result.completeExceptionally(SqlState.UNAVAILABLE.error(
                        "the watermark keeper cannot be reached", "Check that most of the controllers are up."));
            });
            waiter.result.whenComplete((_, _) -> deadline.cancel());
            nextBatch.add(waiter);
            sendBatch();
        });
        return waiter.result;
    }

    /**
     * As {@link #read}, but waits until every table's watermark has reached the minimum. When the timeout passes first, or a table is gone,
     * it gives the last reading, so the caller must look.
     */
    public CompletableFuture<WatermarkReading> readAtLeast(Collection<Long> tableIds, long minimum, Duration timeout) {
        long deadlineNanos = loop.nanoTime() + timeout.toNanos();
        return read(tableIds, timeout).thenCompose(first -> poll(first, tableIds, minimum, deadlineNanos));
    }

    private CompletableFuture<WatermarkReading> poll(
            WatermarkReading latest, Collection<Long> tableIds, long minimum, long deadlineNanos) {
        Duration wait = Duration.ofNanos(Math.min(deadlineNanos - loop.nanoTime(), LONGEST_POLL.toNanos()));
        if (wait.toMillis() <= 0
                || tableIds.stream().anyMatch(id -> latest.catalog().table(id).isEmpty())
                || tableIds.stream().allMatch(id -> latest.hasReached(id, minimum))) {
            return CompletableFuture.completedFuture(latest);
        }
        WatermarkRequest request = WatermarkRequest.newBuilder()
                .addAllTableIds(tableIds)
                .setMinimum(minimum)
                .setWaitMillis((int) wait.toMillis())
                .build();
        return call(KeeperMethods.READ_WATERMARKS, request, wait.multipliedBy(2))
                .exceptionally(_ -> latest)
                .thenComposeAsync(next -> poll(next, tableIds, minimum, deadlineNanos), loop);
    }

    /** A read may share only a request that is sent after it began, so it never joins the one in flight. */
    private void sendBatch() {
        if (batchInFlight || nextBatch.isEmpty()) {
            return;
        }
        List<Waiter> batch = nextBatch;
        nextBatch = new ArrayList<>();
        batchInFlight = true;
        SortedSet<Long> tableIds = new TreeSet<>();
        batch.forEach(waiter -> tableIds.addAll(waiter.tableIds));
        call(
                        KeeperMethods.READ_WATERMARKS,
                        WatermarkRequest.newBuilder().addAllTableIds(tableIds).build(),
                        ATTEMPT)
                .whenCompleteAsync(
                        (reading, failure) -> {
                            batchInFlight = false;
                            if (failure == null) {
                                batch.forEach(waiter -> waiter.result.complete(reading));
                            } else {
                                batch.stream()
                                        .filter(waiter -> !waiter.result.isDone())
                                        .forEach(nextBatch::add);
                            }
                            sendBatch();
                        },
                        loop);
    }

    CompletableFuture<WatermarkReading> call(
            Method<WatermarkRequest, WatermarkReply> method, WatermarkRequest request, Duration timeout) {
        long sentNanos = loop.nanoTime();
        long knownEra = cluster.clock().bounds().era();
        long knownVersion = cluster.catalog().version();
        WatermarkRequest dated = request.toBuilder()
                .setReachedMicros(cluster.clock().lowerBoundMicros())
                .build();
        return controllers.call(method, dated, timeout).thenCompose(reply -> {
            if (reply.getCatalogVersion() < knownVersion) {
                throw SqlState.UNAVAILABLE.error(
                        "these controllers are behind this node: they were restored, or given up by a force");
            }
            if (reply.hasClockOnArrival()) {
                cluster.clock().observe(reply.getClockOnArrival(), sentNanos);
            }
            cluster.clock().observe(reply.getClock(), sentNanos);
            long era = cluster.clock().bounds().era();
            if (era != knownEra && era != ClusterClock.eraOf(reply.getClock())) {
                // The answer may be of a history that the controllers have forgotten since.
                throw SqlState.UNAVAILABLE.error("the controllers have started again since they answered");
            }
            return catalogFrom(reply.getCatalogVersion()).thenApply(catalog -> {
                if (catalog.state().getRecalledVersionsCount() > reply.getRecalls()) {
                    throw SqlState.UNAVAILABLE.error("the controllers answered before they knew that they went back");
                }
                return new WatermarkReading(reply, catalog, cluster.clock(), cluster.nearNodeIds());
            });
        });
    }

    private CompletableFuture<Catalog> catalogFrom(long version) {
        Catalog known = cluster.catalog();
        return known.version() >= version ? CompletableFuture.completedFuture(known) : cluster.refreshCatalog();
    }
}
