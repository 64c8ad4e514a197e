package io.minitable.tablet.replica;

import com.google.common.collect.Lists;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.HistoryReport;
import io.minitable.protocol.HistoryReportReply;
import io.minitable.protocol.Lineage;
import io.minitable.protocol.LostWrites;
import io.minitable.protocol.Recollection;
import io.minitable.protocol.TabletRecord;
import io.minitable.protocol.TabletSnapshotHeader;
import io.minitable.protocol.WitnessedKeys;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.history.Lineages;
import io.minitable.rpc.history.MergedLineages;
import io.minitable.rpc.history.Parting;
import io.minitable.rpc.methods.KeeperMethods;
import io.minitable.tablet.state.FrozenTablet;
import io.minitable.tablet.state.StoredRecollections;
import io.minitable.tablet.state.Tablet;
import io.minitable.tablet.storage.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the controllers the lineages that no leader will: those of replicas that have none, or are destroyed. If their
 * tablet has gone back in time on its other servers, they may be the only witnesses, and hold the last copy.
 */
public final class Recollections {
    private static final Logger LOG = LoggerFactory.getLogger(Recollections.class);
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final Duration LEADERLESS_INTERVAL = Duration.ofSeconds(3);
    private static final Duration APPLYING_PAUSE = Duration.ofMillis(50);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** How long a destroyed replica's rows wait for the controllers' word before they go to a file. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    /** Controllers that have just come back may not have heard the tablet's leader yet, so a file outlasts so many acquittals. */
    private static final int ACQUITTALS = 10;

    private static final String GONE_BACK = "has gone back in time on other servers";
    private static final String UNJUDGED =
            "left this server before the controllers could say whether others have all its writes";

    private static final int MAX_PER_REPORT = 256;
    private static final int MAX_WAITING = 65_536;

    private final Environment environment;
    private final Cluster cluster;
    private final ControllerChannel controllers;
    private final Replicas replicas;
    private final Abandonments abandonments;
    private final StoreKeeper keeper;
    private final List<Destroyed> waiting = new ArrayList<>();

    /** Those that are remembered already, and are about to be destroyed. */
    private final Set<Long> releasedIds = new HashSet<>();

    private boolean stopping;

    /** How many of those that were found to be of a lost history have yet to reach their file. */
    private int unfiled;

    /** The lineages with which replicas have been copied aside, by tablet. */
    private final Map<Long, Lineage> copied = new HashMap<>();

    /** The latest file of each tablet's rows that was begun so that another history can replace it. */
    private final Map<Long, Rescue> rescues = new HashMap<>();

    private record Rescue(long unchangedSince, CompletableFuture<Void> filed) {}

    private static final class Destroyed {
        final Recollection recollection;

        @Nullable
        FrozenTablet rows;

        /** Whether its rows are in a file, or on their way there. After a restart they may be. */
        boolean mayHaveFile;

        CompletableFuture<Void> filed = Futures.done();
        int acquittals;
        final CompletableFuture<Void> dropped = new CompletableFuture<>();

        Destroyed(Recollection recollection, @Nullable FrozenTablet rows) {
            this.recollection = recollection;
            this.rows = rows;
            this.mayHaveFile = rows == null && !recollection.getFileName().isEmpty();
        }

        void dropRows() {
            Optional.ofNullable(rows).ifPresent(FrozenTablet::close);
            rows = null;
            Futures.complete(dropped);
        }
    }

    public Recollections(
            Environment environment,
            Cluster cluster,
            Replicas replicas,
            StoreKeeper keeper,
            Abandonments abandonments) {
        this.keeper = keeper;
        this.environment = environment;
        this.cluster = cluster;
        this.controllers = new ControllerChannel(environment, cluster);
        this.replicas = replicas;
        this.abandonments = abandonments;
    }

    /** Call it before any group has had a turn. */
    public void start() {
        try {
            StoredRecollections.load(keeper.store()).forEach(stored -> waiting.add(new Destroyed(stored, null)));
        } catch (StoreException damage) {
            LOG.warn("What destroyed replicas had seen cannot be read: {}", damage.getMessage());
        }
        replicas.beforeRetiring(this::remember);
        replicas.releaseWith(this::release);
        replicas.rescueWith(this::rescue);
        replicas.fileWith(this::fileForGood, this::isKeptAsLost);
        abandonments.onLoss(this::rememberLosses);
        repeat(INTERVAL, this::tellOfTheDestroyed);
        repeat(LEADERLESS_INTERVAL, this::tellOfTheLeaderless);
    }

    /** The rows stay in the store, where a crash does not lose them, until they are judged or in a file. */
    private CompletableFuture<Void> release(Replica replica) {
        int position = waiting.size();
        remember(replica);
        releasedIds.add(replica.id());
        if (waiting.size() == position || waiting.getLast().rows == null) {
            return Futures.done();
        }
        Destroyed destroyed = waiting.getLast();
        replica.withdraw();
        var _ = tellOfTheDestroyed();
        return destroyed.dropped.thenCompose(_ -> stopping ? new CompletableFuture<>() : Futures.done());
    }

    /** A replica that has gone another way than its replacement may have the last copy, so it stays until that is in a file. */
    private CompletableFuture<Void> rescue(Replica replica, TabletSnapshotHeader replacement) {
        if (replica.isServing() && replica.group().isApplying()) {
            return environment.loop().after(APPLYING_PAUSE);
        }
        TabletRecord record = replacement.getRecord();
        long unchangedSince = replica.tablet().unchangedSince();
        boolean hasMore = Parting.of(
                        replica.range(),
                        replica.lineage(),
                        Messages.range(record.getKeys()),
                        Tablet.lineage(record, replacement.getProgress().getLast()))
                .stream()
                .anyMatch(parting -> parting.isFork() && parting.time().orElseThrow() < unchangedSince);
        return hasMore ? fileOnce(replica) : Futures.done();
    }

    private CompletableFuture<Void> fileForGood(Replica replica) {
        CompletableFuture<Void> filed = replicas.holds(replica) ? fileOnce(replica) : Futures.done();
        return filed.isDone() ? filed : filed.thenCompose(_ -> fileForGood(replica));
    }

    /** Already complete if its rows need no more saving. Otherwise ask again once it is. */
    private CompletableFuture<Void> fileOnce(Replica replica) {
        long unchangedSince = replica.tablet().unchangedSince();
        if (!isWorthTelling(replica)
                || keeper.store().isCorrupt()
                || replica.lineage().equals(copied.get(replica.id()))) {
            return Futures.done();
        }
        Rescue earlier = rescues.get(replica.id());
        if (earlier != null && earlier.unchangedSince == unchangedSince) {
            return earlier.filed;
        }
        FrozenTablet rows = replica.tablet().freeze();
        CompletableFuture<Void> filed = abandonments
                .copyAside(rows, Abandonments.fileName(rows, ""), GONE_BACK, cluster.catalog())
                .whenComplete((_, _) -> rows.close())
                .exceptionallyCompose(failure -> {
                    keeper.warn("Setting aside the rows of tablet " + replica.id(), failure);
                    return environment.loop().after(PATIENCE).thenRun(() -> rescues.remove(replica.id()));
                });
        rescues.put(replica.id(), new Rescue(unchangedSince, filed));
        return filed;
    }

    private void remember(Replica replica) {
        Rescue rescue = rescues.remove(replica.id());
        if (releasedIds.remove(replica.id())) {
            return;
        }
        boolean isCopied = replica.lineage().equals(copied.remove(replica.id()));
        if (isCopied || !isWorthTelling(replica) || replicas.isFenced(replica.id()) || waiting.size() >= MAX_WAITING) {
            return;
        }
        if (keeper.store().isCorrupt()
                || (rescue != null
                        && rescue.filed.isDone()
                        && rescue.unchangedSince == replica.tablet().unchangedSince())) {
            store(new Destroyed(recollect(replica), null));
            return;
        }
        FrozenTablet rows = replica.tablet().freeze();
        Destroyed destroyed = new Destroyed(
                recollect(replica).toBuilder()
                        .setFileName(Abandonments.fileName(rows, "-removed"))
                        .build(),
                rows);
        store(destroyed);
        environment.loop().schedule(PATIENCE, () -> fileSoon(destroyed, UNJUDGED));
    }

    private void rememberLosses(List<LostWrites> losses) {
        if (!losses.isEmpty()) {
            store(new Destroyed(Recollection.newBuilder().addAllLosses(losses).build(), null));
        }
    }

    private void store(Destroyed destroyed) {
        waiting.add(destroyed);
        if (!keeper.store().isCorrupt()) {
            StoredRecollections.add(keeper.store(), destroyed.recollection);
        }
    }

    /** Whether the rows of a destroyed replica are neither acquitted nor in a file yet. */
    public boolean holdsRows() {
        return unfiled > 0 || waiting.stream().anyMatch(destroyed -> destroyed.rows != null);
    }

    /** For a server that stops: completes once no destroyed replica's rows are only in memory, or they cannot be written. */
    public CompletableFuture<Void> keepUnjudged() {
        stopping = true;
        if (waiting.stream().allMatch(destroyed -> destroyed.rows == null)) {
            return Futures.done();
        }
        List<Destroyed> held = List.copyOf(waiting);
        return tellOfTheDestroyed()
                .exceptionallyCompose(_ -> Futures.done())
                .thenCompose(_ -> Futures.all(held.stream()
                        .map(destroyed -> file(destroyed, UNJUDGED))
                        .toList()))
                .thenCompose(_ -> Futures.done())
                .exceptionallyCompose(_ -> Futures.done());
    }

    /** Tries for as long as the store has the rows. */
    private void fileSoon(Destroyed destroyed, String fate) {
        file(destroyed, fate).whenComplete((_, failure) -> {
            if (failure != null) {
                keeper.warn("Setting aside " + destroyed.recollection.getFileName(), failure);
                if (MinitableException.from(failure).getCause() instanceof StoreException known
                        && known.kind() != StoreException.Kind.UNREADABLE) {
                    destroyed.dropRows();
                }
                environment.loop().schedule(PATIENCE, () -> fileSoon(destroyed, fate));
            }
        });
    }

    private CompletableFuture<Void> file(Destroyed destroyed, String fate) {
        FrozenTablet rows = destroyed.rows;
        if (rows != null && destroyed.filed.isDone()) {
            destroyed.mayHaveFile = true;
            destroyed.filed = abandonments
                    .copyAside(rows, destroyed.recollection.getFileName(), fate, cluster.catalog())
                    .thenRun(destroyed::dropRows);
        }
        return destroyed.filed;
    }

    private void repeat(Duration pause, Supplier<CompletableFuture<Void>> task) {
        environment.loop().schedule(pause, () -> task.get().whenComplete((_, _) -> repeat(pause, task)));
    }

    private CompletableFuture<Void> tellOfTheDestroyed() {
        List<Destroyed> batch = waiting.stream().limit(MAX_PER_REPORT).toList();
        return tell(batch.stream().map(destroyed -> destroyed.recollection).toList())
                .thenAccept(reply -> {
                    for (int position = 0; position < batch.size(); position++) {
                        boolean isForked = reply.getForkedList().contains(position);
                        if (isForked || !reply.getUndecidedList().contains(position)) {
                            take(batch.get(position), isForked);
                        }
                    }
                });
    }

    private void take(Destroyed told, boolean isForked) {
        if (isForked) {
            if (told.rows != null) {
                unfiled++;
                told.dropped.thenRun(() -> unfiled--);
            }
            fileSoon(told, GONE_BACK);
        } else if (!told.mayHaveFile) {
            told.dropRows();
        } else if (++told.acquittals < ACQUITTALS || !told.filed.isDone()) {
            return;
        } else {
            told.dropRows();
            abandonments
                    .discard(told.recollection.getFileName())
                    .whenComplete((_, failure) -> keeper.warn("Deleting a file", failure));
        }
        if (waiting.remove(told) && keeper.canWrite()) {
            StoredRecollections.remove(keeper.store(), told.recollection);
        }
    }

    private CompletableFuture<Void> tellOfTheLeaderless() {
        List<Replica> leaderless = replicas.all().stream()
                .filter(replica ->
                        replica.isServing() && replica.group().leader().isEmpty())
                .toList();
        CompletableFuture<Void> told = Futures.done();
        for (List<Replica> batch : Lists.partition(leaderless, MAX_PER_REPORT)) {
            told = told.thenCompose(_ -> keepIfLost(batch));
        }
        return told;
    }

    /** Completes once the controllers have judged the replicas, and the rows of those of a lost history are in files. */
    public CompletableFuture<Void> keepIfLost(List<Replica> suspects) {
        List<Replica> asked = suspects.stream()
                .filter(replica -> isWorthTelling(replica) && !replica.lineage().equals(copied.get(replica.id())))
                .toList();
        return tell(asked.stream().map(this::recollect).toList())
                .thenCompose(reply -> Futures.all(reply.getForkedList().stream()
                        .map(asked::get)
                        .filter(Replica::isServing)
                        .map(this::copyAside)
                        .toList()))
                .thenCompose(_ -> Futures.done());
    }

    /** Whether it has no leader, its history has been found lost, and all its rows are in a file. */
    public boolean isKeptAsLost(Replica replica) {
        return replica.isServing()
                && replica.group().leader().isEmpty()
                && replica.lineage().equals(copied.get(replica.id()));
    }

    private CompletableFuture<Void> copyAside(Replica replica) {
        Lineage lineage = replica.lineage();
        FrozenTablet rows = replica.tablet().freeze();
        return abandonments
                .copyAside(rows, Abandonments.fileName(rows, ""), GONE_BACK, cluster.catalog())
                .whenComplete((_, _) -> rows.close())
                .thenRun(() -> {
                    if (replicas.holds(replica)) {
                        copied.put(replica.id(), lineage);
                    }
                });
    }

    private static boolean isWorthTelling(Replica replica) {
        return replica.last() != 0 && !replica.isSealed();
    }

    private Recollection recollect(Replica replica) {
        return Recollection.newBuilder()
                .setTableId(replica.tableId())
                .setTabletId(replica.id())
                .setStarted(true)
                .addAllWitnessed(MergedLineages.pieces(replica.range(), replica.lineage()).stream()
                        .map(way -> WitnessedKeys.newBuilder()
                                .setKeys(Messages.of(way.range()))
                                .setLineage(Lineages.withoutUnwritten(
                                        way.value(), replica.tablet().unchangedSince()))
                                .build())
                        .toList())
                .setNote("%s had seen a later history in tablet %d"
                        .formatted(environment.self().getName(), replica.id()))
                .build();
    }

    private CompletableFuture<HistoryReportReply> tell(List<Recollection> recollections) {
        if (recollections.isEmpty()) {
            return CompletableFuture.completedFuture(HistoryReportReply.getDefaultInstance());
        }
        if (cluster.catalog().version() == 0) {
            return CompletableFuture.failedFuture(SqlState.UNAVAILABLE.error("this node has no catalog yet"));
        }
        HistoryReport report = HistoryReport.newBuilder()
                .addAllRecollections(recollections.stream()
                        .map(each ->
                                each.toBuilder().clearLosses().clearFileName().build())
                        .toList())
                .addAllLosses(recollections.stream()
                        .flatMap(each -> each.getLossesList().stream())
                        .toList())
                .setCatalogVersion(cluster.catalog().version())
                .build();
        return controllers.call(KeeperMethods.REPORT_HISTORY, report, TIMEOUT);
    }
}
