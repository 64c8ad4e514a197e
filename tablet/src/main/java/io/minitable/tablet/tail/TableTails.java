package io.minitable.tablet.tail;

import static java.util.Comparator.comparingLong;

import com.google.common.collect.Sets;
import io.minitable.core.TableSchema;
import io.minitable.protocol.TailsReply;
import io.minitable.protocol.TailsRequest;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.TailRows;
import io.minitable.rpc.Worker;
import io.minitable.tablet.api.TabletView;
import io.minitable.tablet.pin.ReadKeys;
import io.minitable.tablet.replica.PartTimes;
import io.minitable.tablet.replica.Replica;
import io.minitable.tablet.state.CommitPart;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Follows the tablets of one table that this node leads. For use on the loop. */
final class TableTails {
    /** With many tablets on a node each keeps less, but enough to show outliers that crowd into its keys. */
    private static final int MAX_SHARES = 64;

    /** How long a replaced scan is still followed, and a tablet that does not lead: the child of a split soon will. */
    private static final Duration GRACE = Duration.ofSeconds(10);

    /** Scans that only renew another are each followed by a pause so many times as long. */
    private static final int PAUSE_PER_RENEWAL = 20;

    /** How long a reply waits for small commits that are under way. A gateway would take longer to ask again. */
    private static final Duration COMMIT_PATIENCE = Duration.ofMillis(50);

    private final TableSchema schema;
    private final CommitPreviews previews;
    private final Environment environment;

    /** Has one thread, which alone touches a tail once it is scanned. */
    private final Worker folder;

    private final FollowedScan.Backlog backlog = new FollowedScan.Backlog();
    private Set<FollowedScan> scans = new LinkedHashSet<>();

    /** For each replica that is watched, when it last led or was first seen. */
    private Map<Replica, Long> ledAtNanos = new LinkedHashMap<>();

    private List<Replica> led = List.of();
    private boolean isFolding;
    private boolean isRenewing;
    private long renewAtNanos;

    TableTails(TableSchema schema, Worker folder, Environment environment) {
        this.schema = schema;
        this.folder = folder;
        this.previews = new CommitPreviews(folder);
        this.environment = environment;
        this.renewAtNanos = now();
    }

    TableSchema schema() {
        return schema;
    }

    private long now() {
        return environment.loop().nanoTime();
    }

    private Optional<FollowedScan> newestScan(Replica replica) {
        return replica.tablet().watcher() instanceof FollowedScan scan && !scan.isSpoiled
                ? Optional.of(scan)
                : Optional.empty();
    }

    /** Takes the table's replicas on this node as they are now, and lets go of the scans that none of them needs. */
    void retain(List<Replica> replicas) {
        Map<Replica, Long> watched = new LinkedHashMap<>();
        Set<FollowedScan> needed = new LinkedHashSet<>();
        for (Replica replica : replicas) {
            long ledAt = replica.leading() ? now() : ledAtNanos.getOrDefault(replica, now());
            newestScan(replica)
                    .filter(_ -> now() - ledAt < GRACE.toNanos())
                    .ifPresentOrElse(
                            scan -> {
                                if (scan.isScanned && now() - scan.scannedAtNanos > GRACE.toNanos()) {
                                    scan.previous = null;
                                }
                                watched.put(replica, ledAt);
                                scan.withPrevious().forEach(needed::add);
                            },
                            () -> replica.tablet().unwatch());
        }
        Sets.difference(scans, needed).forEach(FollowedScan::spoil);
        scans = needed;
        ledAtNanos = watched;
        led = replicas.stream().filter(Replica::leading).toList();
    }

    /** Ends all following. */
    void close(List<Replica> replicas) {
        scans.forEach(FollowedScan::spoil);
        retain(replicas);
    }

    /** Starts on a tablet that has no scan, or else on the one whose worn scan is oldest, if it is time for that. */
    Optional<CompletableFuture<Void>> scanNext(Worker scanner) {
        return led.stream()
                .filter(replica -> newestScan(replica).isEmpty())
                .findFirst()
                .map(replica -> scan(replica, scanner))
                .or(() -> led.stream()
                        .filter(replica -> !isRenewing && now() - renewAtNanos >= 0 && isWorn(replica))
                        .min(comparingLong(replica -> newestScan(replica).orElseThrow().scannedAtNanos - now()))
                        .map(replica -> renew(replica, scanner)));
    }

    /** A scan that the halves of a split share has the other half's extremes too. */
    private boolean isWorn(Replica replica) {
        return newestScan(replica)
                .filter(scan -> scan.isScanned && scan.previous == null)
                .filter(scan -> scan.isWorn || !scan.range.equals(replica.range()))
                .isPresent();
    }

    private CompletableFuture<Void> renew(Replica replica, Worker scanner) {
        isRenewing = true;
        long startNanos = now();
        return scan(replica, scanner).whenComplete((_, _) -> {
            isRenewing = false;
            renewAtNanos = now() + PAUSE_PER_RENEWAL * (now() - startNanos);
        });
    }

    private CompletableFuture<Void> scan(Replica replica, Worker scanner) {
        var scan = new FollowedScan(
                environment.random().nextLong(),
                replica.range(),
                new TabletTail(schema, TailRows.MAX_BYTES / Math.min(MAX_SHARES, led.size())),
                replica.tablet().unchangedSince(),
                backlog);
        scan.previous = newestScan(replica).orElse(null);
        TabletView view = replica.view();
        scans.add(scan);
        replica.tablet().watch(scan);
        return scanner.run(() -> {
                    try (view) {
                        scan.tail.scan(view);
                    }
                })
                .whenComplete((_, failure) -> {
                    scan.isScanned = true;
                    scan.scannedAtNanos = now();
                    if (failure != null) {
                        scan.spoil();
                    }
                });
    }

    /** Keeps the backlog short between requests. */
    void foldWhenIdle() {
        if (!isFolding && !backlog.isEmpty()) {
            isFolding = true;
            scans.forEach(scan -> scan.fold(folder));
            folder.run(() -> {}).whenComplete((_, _) -> isFolding = false);
        }
    }

    void previewCommits() {
        previews.advance(() -> led.stream()
                .filter(replica ->
                        replica.isServing() && !replica.tablet().parts().isEmpty())
                .flatMap(replica ->
                        scanFor(replica, Long.MAX_VALUE)
                                .map(scan -> new CommitPreviews.Watched(replica, scan))
                                .stream())
                .toList());
    }

    /** The reply has every write that the tablets have applied by now and, as a rule, every commit that may lie below those. */
    CompletableFuture<TailsReply> reply(TailsRequest request) {
        List<CompletableFuture<Void>> commits = new ArrayList<>();
        for (Replica replica : led) {
            List<CommitPart> small = ReadKeys.all().pendingUpTo(replica.tablet().parts(), replica.last()).stream()
                    .filter(part -> !PartTimes.isShownAhead(part))
                    .toList();
            if (!small.isEmpty()) {
                commits.add(replica.awaitParts(ReadKeys.all(), small));
            }
        }
        return commits.isEmpty()
                ? replyNow(request)
                : CompletableFuture.anyOf(
                                Futures.all(commits), environment.loop().after(COMMIT_PATIENCE))
                        .handle((_, _) -> request)
                        .thenCompose(this::replyNow);
    }

    private CompletableFuture<TailsReply> replyNow(TailsRequest request) {
        List<TailReport.Part> parts = new ArrayList<>();
        for (Replica replica : led) {
            scanFor(replica, request.getWantedSince())
                    .ifPresent(
                            scan -> parts.add(new TailReport.Part(scan, replica.range(), wholeThrough(replica, scan))));
        }
        parts.forEach(part -> part.scan().fold(folder));
        boolean isScanning = parts.size() < led.size();
        return folder.call(() -> TailReport.of(parts, request)).thenApply(report -> {
            report.loose().forEach(scan -> scan.isWorn = true);
            return report.reply().setIsScanning(isScanning).build();
        });
    }

    /** The watcher hears of a commit's rows only as they are drained, which is after their timestamp, unless it was previewed. */
    private long wholeThrough(Replica replica, FollowedScan scan) {
        return previews.missing(new CommitPreviews.Watched(replica, scan), replica.last()).stream()
                .mapToLong(part -> part.earliest() - 1)
                .reduce(replica.last(), Math::min);
    }

    /** The newest that reaches back to the timestamp, or else the oldest. */
    private Optional<FollowedScan> scanFor(Replica replica, long timestamp) {
        return newestScan(replica).stream()
                .flatMap(FollowedScan::withPrevious)
                .filter(scan -> scan.isScanned)
                .reduce((newer, older) -> newer.since <= timestamp ? newer : older);
    }
}
