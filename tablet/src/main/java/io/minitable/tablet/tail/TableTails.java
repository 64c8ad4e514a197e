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
import io.minitable.tablet.tail.FollowedScan.Piece;
import io.minitable.tablet.tail.QueuedChanges.Backlog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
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
    static final int REPLICAS_A_LEADER = 3;

    private final long tableId;
    private final TailCopies copies;
    private final Store store;
    private final CommitPreviews previews;
    private final Environment environment;
    private final FollowedScan.Folding folding;
    private TableSchema schema;
    private Set<FollowedScan> scans = new LinkedHashSet<>();

    private List<Replica> replicas = List.of();
    private List<Replica> led = List.of();

    /** The followers that have asked for a copy in vain since their leaders last announced one. */
    private final Set<Replica> triedAsFollower = new LinkedHashSet<>();

    /** The leaders that are to scan instead of asking for a copy, until they have their first piece. */
    private final Set<Replica> toScan = new LinkedHashSet<>();

    /** The highest position of a column that a gateway has asked for. */
    private int askedColumn = -1;

    private int copying;
    private long announceAtNanos;
    private boolean isFolding;
    private long renewAtNanos;

    /**
     * Threads that scan.
     *
     * @param isForAwaited whether they scan the tablets that a gateway may be waiting for, or all others
     * @param pieceBytes how much they read in one go
     */
    record Scanner(Worker worker, boolean isForAwaited, long pieceBytes) {}

    /** The folder has one thread, which alone touches the tails that are followed. */
    TableTails(long tableId, TableSchema schema, Worker folder, TailCopies copies, Store store) {
        this.tableId = tableId;
        this.copies = copies;
        this.store = store;
        this.schema = schema;
        this.folding = new FollowedScan.Folding(folder, new Backlog(), new Backlog());
        this.previews = new CommitPreviews(folder);
        this.environment = copies.environment();
        this.renewAtNanos = now();
        this.announceAtNanos = now();
    }

    int width() {
        return schema.columns().size();
    }

    /** Has every tablet scanned again, for the table's added columns. The present scans serve the other columns meanwhile. */
    void widen(TableSchema wider) {
        schema = wider;
        triedAsFollower.clear();
    }

    private long now() {
        return environment.loop().nanoTime();
    }

    private Optional<FollowedScan> newestScan(Replica replica) {
        return replica.tablet().watcher() instanceof FollowedScan scan
                ? scan.withPrevious().findFirst()
                : Optional.empty();
    }

    /** The scan of a replica that {@link #retain} has just been given. */
    private FollowedScan scanOf(Replica replica) {
        return newestScan(replica).orElseThrow();
    }

    /** Takes the table's replicas on this node as they are now, gives each a scan of all columns, and lets go of the scans that none needs. */
    void retain(List<Replica> present) {
        replicas = present;
        led = present.stream().filter(Replica::leading).toList();
        triedAsFollower.retainAll(Set.copyOf(present));
        toScan.retainAll(Set.copyOf(led));
        Set<FollowedScan> unfinished = new LinkedHashSet<>();
        for (Replica replica : present) {
            if (!isWhollyWatched(replica)) {
                followMerge(replica);
            }
            if (newestScan(replica).filter(scan -> scan.tail.width() == width()).isEmpty()) {
                beginScan(replica);
            }
            if (!scanOf(replica).has(replica.range())) {
                unfinished.add(scanOf(replica));
            }
        }
        Set<FollowedScan> needed = new LinkedHashSet<>();
        for (Replica replica : present) {
            FollowedScan scan = scanOf(replica);
            if (!unfinished.contains(scan) && now() - scan.filledAtNanos > GRACE.toNanos()) {
                scan.previous = null;
            }
            scan.withPrevious().forEach(needed::add);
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
        present.forEach(replica -> replica.tablet().unwatch());
    }

    /** A tablet that has absorbed its neighbour keeps what it has, and lacks only the absorbed keys. It gives up a renewal that is under way. */
    private void followMerge(Replica replica) {
        KeyRange watched = replica.tablet().watchedKeys().orElse(null);
        FollowedScan newest = newestScan(replica).orElse(null);
        if (newest == null || watched == null) {
            replica.tablet().unwatch();
            return;
        }
        FollowedScan kept = newest.withPrevious()
                .filter(scan -> scan.has(watched))
                .findFirst()
                .orElse(newest);
        kept.isExtended |= kept.has(watched);
        replica.range().after(watched).ifPresent(keys -> kept.withPrevious().forEach(scan -> scan.absorb(keys)));
        replica.tablet().watch(kept);
    }

    /** An empty tail, which follows the replica's changes from now on. The replica's whole one serves until it is filled. */
    private void beginScan(Replica replica) {
        int shares = Math.clamp(Math.max(led.size(), replicas.size() / REPLICAS_A_LEADER), 1, MAX_SHARES);
        var scan = new FollowedScan(
                environment.random().nextLong(),
                replica.range(),
                new TabletTail(schema, TailRows.MAX_BYTES / shares),
                folding);
        scan.previous = wholeScans(replica).findFirst().orElse(null);
        scans.add(scan);
        replica.tablet().watch(scan);
    }

    /** Whether it has none of its keys, and so should ask another replica for them. */
    private boolean wantsCopy(Replica replica) {
        return scanOf(replica).missing.hasAll(replica.range()) && !toScan.contains(replica);
    }

    /** Has the replicas that lack tails ask the others for them, leaders first. {@code next} runs when each has ended. */
    void startCopies(Runnable next) {
        List<Replica> askers = Stream.concat(
                        led.stream(),
                        replicas.stream().filter(replica -> !replica.leading() && !triedAsFollower.contains(replica)))
                .filter(this::wantsCopy)
                .toList();
        for (Replica replica : askers) {
            if (copying < MAX_COPIES && !scanOf(replica).awaitsPiece()) {
                copying++;
                copy(replica).whenComplete((_, _) -> {
                    copying--;
                    environment.loop().execute(next);
                });
            }
        }
    }

    private CompletableFuture<Boolean> copy(Replica replica) {
        boolean leads = replica.leading();
        triedAsFollower.add(replica);
        KeyRange keys = replica.range();
        CompletableFuture<Optional<TailsCopy>> fetched = copies.fetch(replica, schema);
        return fill(
                        replica,
                        keys,
                        "copy",
                        empty -> fetched.thenCompose(copy -> folding.folder()
                                .call(() -> copy.map(rows -> {
                                    empty.restore(rows);
                                    return new Piece(keys, empty);
                                }))))
                .whenComplete((isFilled, failure) -> {
                    if (leads && (failure != null || !isFilled)) {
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
                            .filter(replica -> wholeScans(replica).anyMatch(scan -> scan.tail.width() == width()))
                            .toList());
        }
    }

    /** What another replica of the tablet asks for. */
    CompletableFuture<TailsCopy> copyOf(Replica replica, TailsCopyRequest request) {
        KeyRange keys = Messages.range(request.getKeys());
        FollowedScan scan = wholeScans(replica).findFirst().orElse(null);
        if (scan == null || request.getColumnCount() != scan.tail.width()) {
            return completedFuture(TailsCopy.getDefaultInstance());
        }
        boolean isBehind = replica.appliedIndex() < request.getAppliedIndex();
        if (isBehind || !replica.range().encloses(keys)) {
            return completedFuture(TailsCopy.newBuilder().setIsBehind(isBehind).build());
        }
        long since = Math.max(scan.since, replica.tablet().unchangedSince());
        KeyRange scanned = scan.range;
        scan.fold();
        return folding.folder().call(() -> scan.tail.copy(keys, scanned, since));
    }

    /**
     * Starts on the next piece that a replica lacks and cannot copy. If none lacks any, it starts on the tablet whose worn scan is oldest, once
     * it is time for that.
     */
    Optional<CompletableFuture<Boolean>> scanNext(Scanner scanner) {
        List<Replica> unfinished = replicas.stream()
                .filter(replica -> !scanOf(replica).has(replica.range()) && !wantsCopy(replica))
                .toList();
        return unfinished.stream()
                .filter(replica -> !scanOf(replica).awaitsPiece() && isAwaited(replica) == scanner.isForAwaited)
                .findFirst()
                .or(() -> unfinished.isEmpty() && !scanner.isForAwaited ? beginRenewal() : Optional.empty())
                .map(replica -> scanPiece(replica, scanner));
    }

    private boolean isAwaited(Replica replica) {
        return askedColumn >= 0
                && replica.leading()
                && scanFor(replica, askedColumn, Long.MAX_VALUE).isEmpty();
    }

    private Optional<Replica> beginRenewal() {
        Optional<Replica> oldest = led.stream()
                .filter(replica -> now() - renewAtNanos >= 0 && isWorn(replica))
                .min(comparingLong(replica -> scanOf(replica).filledAtNanos - now()));
        oldest.ifPresent(replica -> {
            beginScan(replica);
            toScan.add(replica);
        });
        return oldest;
    }

    /** A scan that the halves of a split share has the other half's extremes too. */
    private boolean isWorn(Replica replica) {
        FollowedScan scan = scanOf(replica);
        return scan.has(replica.range())
                && scan.previous == null
                && (scan.isWorn || !scan.range.equals(replica.range()));
    }

    private CompletableFuture<Boolean> scanPiece(Replica replica, Scanner scanner) {
        FollowedScan scan = scanOf(replica);
        KeyRange keys = scan.missing.among(replica.range()).getFirst();
        boolean isRenewal = wholeScans(replica).findAny().isPresent();
        String way = isRenewal ? "renewal" : scan.isExtended ? "merge" : "scan";
        long startNanos = now();
        TabletView view = replica.view();
        return fill(
                        replica,
                        keys,
                        way,
                        empty -> scanner.worker.call(
                                () -> Optional.of(new Piece(empty.scan(view, keys, scanner.pieceBytes), empty))))
                .whenComplete((_, _) -> {
                    view.close();
                    if (isRenewal) {
                        long dueNanos = renewAtNanos - startNanos > 0 ? renewAtNanos : startNanos;
                        renewAtNanos = dueNanos + (1 + PAUSE_PER_RENEWAL) * (now() - startNanos);
                    } else if (!scan.isExtended
                            && led.stream()
                                    .allMatch(
                                            other -> wholeScans(other).findAny().isPresent())) {
                        announceAtNanos = now();
                    }
                });
    }

    private CompletableFuture<Boolean> fill(
            Replica replica,
            KeyRange keys,
            String way,
            Function<TabletTail, CompletableFuture<Optional<Piece>>> maker) {
        FollowedScan scan = scanOf(replica);
        return scan.fill(keys, replica.tablet().unchangedSince(), maker).thenApply(isFilled -> {
            if (isFilled) {
                scan.filledAtNanos = now();
                toScan.remove(replica);
                triedAsFollower.remove(replica);
                if (scan.has(replica.range())) {
                    count(way);
                }
            }
            return isFilled;
        });
    }

    private void count(String way) {
        Counter.builder("minitable.tablet.tails")
                .tag("by", way)
                .description("Tablets whose tails and limits were found, by a first scan or in another way")
                .register(environment.meters())
                .increment();
    }

    /** Keeps the backlog short between requests. */
    void foldWhenIdle() {
        if (!isFolding && !folding.ofTails().isEmpty()) {
            isFolding = true;
            scans.forEach(FollowedScan::fold);
            folding.folder().run(() -> {}).whenComplete((_, _) -> isFolding = false);
        }
    }

    void noteAsked(int column) {
        askedColumn = Math.max(askedColumn, column);
    }

    void previewCommits() {
        previews.advance(() -> led.stream()
                .filter(replica ->
                        replica.isServing() && !replica.tablet().parts().isEmpty())
                .flatMap(replica -> wholeScans(replica).limit(1).map(scan -> new CommitPreviews.Watched(replica, scan)))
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
        List<Span> unscanned = new ArrayList<>();
        for (Replica replica : led) {
            scanFor(replica, request.getColumn(), request.getWantedSince())
                    .ifPresentOrElse(
                            scan -> parts.add(new TailReport.Part(
                                    scan, scan.since, replica.range(), wholeThrough(replica, scan))),
                            () -> unscanned.addAll(spansToScan(replica)));
        }
        parts.forEach(part -> part.scan().fold());
        boolean isScanning = parts.size() < led.size();
        return folding.folder()
                .call(() -> {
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

    private List<Span> spansToScan(Replica replica) {
        return newestScan(replica).filter(_ -> !wantsCopy(replica)).stream()
                .flatMap(scan -> scan.missing.among(replica.range()).stream())
                .flatMap(keys -> Rows.spans(tableId, keys, HashBand.ALL).stream())
                .toList();
    }

    /** The watcher hears of a commit's rows only as they are drained, which is after their timestamp, unless it was previewed. */
    private long wholeThrough(Replica replica, FollowedScan scan) {
        return previews.missing(new CommitPreviews.Watched(replica, scan), replica.last()).stream()
                .mapToLong(part -> part.earliest() - 1)
                .reduce(replica.last(), Math::min);
    }

    /** Of the whole scans that have the column, the newest that reaches back to the timestamp, or else the oldest. */
    private Optional<FollowedScan> scanFor(Replica replica, int column, long timestamp) {
        return wholeScans(replica)
                .filter(scan -> column < scan.tail.width())
                .reduce((newer, older) -> newer.since <= timestamp ? newer : older);
    }

    /** Those that have all the replica's keys, newest first. */
    private Stream<FollowedScan> wholeScans(Replica replica) {
        return newestScan(replica).filter(_ -> isWhollyWatched(replica)).stream()
                .flatMap(FollowedScan::withPrevious)
                .filter(scan -> scan.has(replica.range()));
    }
}
