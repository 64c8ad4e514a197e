package io.minitable.tablet.tail;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Sets;
import io.micrometer.core.instrument.Counter;
import io.minitable.core.HashBand;
import io.minitable.core.KeyRange;
import io.minitable.core.TableSchema;
import io.minitable.protocol.TailsCopy;
import io.minitable.protocol.TailsCopyRequest;
import io.minitable.protocol.TailsReply;
import io.minitable.protocol.TailsRequest;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.TailRows;
import io.minitable.rpc.Worker;
import io.minitable.tablet.api.TabletView;
import io.minitable.tablet.pin.ReadKeys;
import io.minitable.tablet.replica.PartTimes;
import io.minitable.tablet.replica.Replica;
import io.minitable.tablet.state.CommitPart;
import io.minitable.tablet.state.Rows;
import io.minitable.tablet.storage.Span;
import io.minitable.tablet.storage.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Follows this node's replicas of one table, and reports on those that lead. For use on the loop. */
final class TableTails {
    /** With many tablets on a node each keeps less, but enough to show outliers that crowd into its keys. */
    private static final int MAX_SHARES = 64;

    /** How long a replaced scan is still followed. */
    private static final Duration GRACE = Duration.ofSeconds(10);

    /** Scans that only renew another are each followed by a pause so many times as long. */
    private static final int PAUSE_PER_RENEWAL = 20;

    /** How long a reply waits for small commits that are under way. A gateway would take longer to ask again. */
    private static final Duration COMMIT_PATIENCE = Duration.ofMillis(50);

    private static final Duration ANNOUNCE_INTERVAL = Duration.ofSeconds(10);
    private static final int MAX_COPIES = 4;

    /** A node leads about one in so many of its replicas. */
    private static final int REPLICAS_A_LEADER = 3;

    private final long tableId;
    private final TableSchema schema;
    private final TailCopies copies;
    private final Store store;
    private final CommitPreviews previews;
    private final Environment environment;

    /** Has one thread, which alone touches a tail once it is scanned. */
    private final Worker folder;

    private final FollowedScan.Backlog backlog = new FollowedScan.Backlog();
    private Set<FollowedScan> scans = new LinkedHashSet<>();

    private List<Replica> replicas = List.of();
    private List<Replica> led = List.of();

    /** The followers that have asked for a copy since their leaders last announced one. */
    private final Set<Replica> triedAsFollower = new LinkedHashSet<>();

    /** The leaders that no other replica could give a copy, until they are scanned. */
    private final Set<Replica> toScan = new LinkedHashSet<>();

    private int copying;
    private long announceAtNanos;
    private boolean isFolding;
    private boolean isRenewing;
    private long renewAtNanos;

    TableTails(long tableId, TableSchema schema, Worker folder, TailCopies copies, Store store) {
        this.tableId = tableId;
        this.copies = copies;
        this.store = store;
        this.schema = schema;
        this.folder = folder;
        this.previews = new CommitPreviews(folder);
        this.environment = copies.environment();
        this.renewAtNanos = now();
        this.announceAtNanos = now();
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
    void retain(List<Replica> present) {
        replicas = present;
        led = present.stream().filter(Replica::leading).toList();
        triedAsFollower.retainAll(Set.copyOf(present));
        toScan.retainAll(Set.copyOf(led));
        Set<FollowedScan> needed = new LinkedHashSet<>();
        for (Replica replica : present) {
            if (newestScan(replica).isPresent() && !isWhollyWatched(replica)) {
                extendAfterMerge(replica);
            }
            newestScan(replica)
                    .ifPresentOrElse(
                            scan -> {
                                if (scan.isScanned && now() - scan.scannedAtNanos > GRACE.toNanos()) {
                                    scan.previous = null;
                                }
                                scan.withPrevious().forEach(needed::add);
                            },
                            () -> replica.tablet().unwatch());
        }
        Sets.difference(scans, needed).forEach(FollowedScan::spoil);
        scans = needed;
    }

    private static boolean isWhollyWatched(Replica replica) {
        return replica.tablet().watchedKeys().equals(Optional.of(replica.range()));
    }

    /** Ends all following. */
    void close(List<Replica> present) {
        scans.forEach(FollowedScan::spoil);
        retain(present);
    }

    /**
     * Gives a tablet that has absorbed its neighbour a new tail, of what the old one has and the absorbed rows. Those came in one log entry, so
     * they are few, and are scanned at once.
     */
    private void extendAfterMerge(Replica replica) {
        FollowedScan old = scanned(replica).findFirst().orElse(null);
        KeyRange watched = replica.tablet().watchedKeys().orElse(null);
        if (old == null || watched == null) {
            replica.tablet().unwatch();
            return;
        }
        old.fold(folder);
        TabletView view = replica.view();
        FollowedScan scan = watch(replica);
        var _ = finish(scan, "merge", folder.call(() -> {
            try (view) {
                scan.tail.restore(old.tail.copy(watched, old.range, 0));
                view.range().after(watched).ifPresent(absorbed -> scan.tail.scan(view, absorbed));
                return scan.tail.latestChange();
            }
        }));
    }

    /** Has the replicas that lack tails ask the others for them, leaders first. {@code next} runs when each has ended. */
    void startCopies(Runnable next) {
        Stream.concat(
                        led.stream().filter(replica -> !toScan.contains(replica)),
                        replicas.stream().filter(replica -> !replica.leading() && !triedAsFollower.contains(replica)))
                .filter(replica -> newestScan(replica).isEmpty())
                .limit(MAX_COPIES - copying)
                .toList()
                .forEach(replica -> {
                    copying++;
                    copy(replica).whenComplete((_, _) -> {
                        copying--;
                        environment.loop().execute(next);
                    });
                });
    }

    private CompletableFuture<Void> copy(Replica replica) {
        boolean leads = replica.leading();
        triedAsFollower.add(replica);
        FollowedScan scan = watch(replica);
        return copies.fetch(replica, schema)
                .thenCompose(copy -> {
                    if (copy.isEmpty()) {
                        scan.spoil();
                        return Futures.done();
                    }
                    return finish(scan, "copy", folder.call(() -> {
                        scan.tail.restore(copy.get());
                        return scan.tail.latestChange();
                    }));
                })
                .whenComplete((_, _) -> {
                    if (scan.isSpoiled && leads) {
                        toScan.add(replica);
                    }
                });
    }

    /** Lets the followers that lack tails ask again, since some leader has said that it has them. */
    void hearAnnouncement() {
        triedAsFollower.clear();
    }

    void announceIfDue() {
        if (now() - announceAtNanos >= 0) {
            announceAtNanos = now() + ANNOUNCE_INTERVAL.toNanos();
            copies.announce(
                    tableId,
                    schema,
                    led.stream()
                            .filter(replica -> scanFor(replica, Long.MAX_VALUE).isPresent())
                            .toList());
        }
    }

    /** What another replica of the tablet asks for. */
    CompletableFuture<TailsCopy> copyOf(Replica replica, TailsCopyRequest request) {
        KeyRange keys = Messages.range(request.getKeys());
        FollowedScan scan = scanFor(replica, Long.MAX_VALUE).orElse(null);
        if (scan == null || request.getColumnCount() != schema.columns().size()) {
            return completedFuture(TailsCopy.getDefaultInstance());
        }
        boolean isBehind = replica.appliedIndex() < request.getAppliedIndex();
        if (isBehind || !replica.range().encloses(keys)) {
            return completedFuture(TailsCopy.newBuilder().setIsBehind(isBehind).build());
        }
        long since = Math.max(scan.since, replica.tablet().unchangedSince());
        scan.fold(folder);
        return folder.call(() -> scan.tail.copy(keys, scan.range, since));
    }

    /** Starts on a tablet that no replica has tails of, or else on the one whose worn scan is oldest, if it is time for that. */
    Optional<CompletableFuture<Void>> scanNext(Worker scanner) {
        return toScan.stream()
                .filter(replica -> replica.leading() && newestScan(replica).isEmpty())
                .findFirst()
                .map(replica -> scan(replica, "scan", scanner).thenRun(() -> {
                    toScan.remove(replica);
                    announceAtNanos = toScan.isEmpty() ? now() : announceAtNanos;
                }))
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
        return scan(replica, "renewal", scanner).whenComplete((_, _) -> {
            isRenewing = false;
            renewAtNanos = now() + PAUSE_PER_RENEWAL * (now() - startNanos);
        });
    }

    private CompletableFuture<Void> scan(Replica replica, String cause, Worker scanner) {
        FollowedScan previous = newestScan(replica).orElse(null);
        TabletView view = replica.view();
        FollowedScan scan = watch(replica);
        scan.previous = previous;
        return finish(scan, cause, scanner.call(() -> {
            try (view) {
                scan.tail.scan(view, view.range());
                return scan.tail.latestChange();
            }
        }));
    }

    /** An empty tail, for which the replica's changes are queued from now on. */
    private FollowedScan watch(Replica replica) {
        int shares = Math.clamp(Math.max(led.size(), replicas.size() / REPLICAS_A_LEADER), 1, MAX_SHARES);
        var scan = new FollowedScan(
                environment.random().nextLong(),
                replica.range(),
                new TabletTail(schema, TailRows.MAX_BYTES / shares),
                replica.tablet().unchangedSince(),
                backlog);
        scans.add(scan);
        replica.tablet().watch(scan);
        return scan;
    }

    /** Puts a scan to use once its tail is filled. The future gives the time of the latest change in that. */
    private CompletableFuture<Void> finish(FollowedScan scan, String cause, CompletableFuture<Long> filled) {
        return filled.thenAccept(latestChange -> {
                    scan.since = Math.max(scan.since, latestChange);
                    scan.isScanned = true;
                    scan.scannedAtNanos = now();
                    Counter.builder("minitable.tablet.tails")
                            .tag("by", cause)
                            .description("Tablets whose tails and limits were found, by a first scan or in another way")
                            .register(environment.meters())
                            .increment();
                })
                .whenComplete((_, failure) -> {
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
        List<Span> unscanned = toScan.stream()
                .filter(_ -> copies.areAllowed())
                .flatMap(replica -> Rows.spans(tableId, replica.range(), HashBand.ALL).stream())
                .toList();
        return folder.call(() -> {
                    TailReport report = TailReport.of(parts, request);
                    report.reply()
                            .setUnscannedBytes(unscanned.stream()
                                    .mapToLong(store::approximateBytes)
                                    .sum());
                    return report;
                })
                .thenApply(report -> {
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
        return scanned(replica)
                .filter(_ -> isWhollyWatched(replica))
                .reduce((newer, older) -> newer.since <= timestamp ? newer : older);
    }

    /** Newest first. */
    private Stream<FollowedScan> scanned(Replica replica) {
        return newestScan(replica).stream().flatMap(FollowedScan::withPrevious).filter(scan -> scan.isScanned);
    }
}
