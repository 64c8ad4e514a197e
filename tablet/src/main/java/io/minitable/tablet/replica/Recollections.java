package io.minitable.tablet.replica;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.minitable.core.KeyRange;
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
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the controllers the lineages that no leader will: those of replicas that have none, or are destroyed. If their
 * tablet has gone back in time on its other servers, they may be the only witnesses, and hold the last copy.
 */
public final class Recollections implements RowGuard {
    private static final Logger LOG = LoggerFactory.getLogger(Recollections.class);
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final Duration LEADERLESS_INTERVAL = Duration.ofSeconds(3);
    private static final Duration APPLYING_PAUSE = Duration.ofMillis(50);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** How long the rows of a replica that is to go wait for the controllers' word before they go to a file. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    /** Controllers that have just come back may not have heard the tablet's leader yet, so a file outlasts so many acquittals. */
    private static final int ACQUITTALS = 10;

    private static final String GONE_BACK = "has gone back in time on other servers";
    private static final String UNJUDGED =
            "left this server before the controllers could say whether others have all its writes";

    private static final String UNCOMPARED =
            "left this server, and was too many elections from the table to tell whether that has all its writes";
    private static final int MAX_PER_REPORT = 256;
    private static final int MAX_WAITING = 65_536;

    private final Environment environment;
    private final Cluster cluster;
    private final ControllerChannel controllers;
    private final Replicas replicas;
    private final Abandonments abandonments;
    private final PendingFiles pendingFiles;
    private final StoreKeeper keeper;
    private final List<Destroyed> waiting = new ArrayList<>();

    /** The latest time that each replica was put to the controllers so that it can go. */
    private final Map<Long, Trial> trials = new HashMap<>();

    private boolean isTellingSoon;
    private boolean stopping;

    /** How many of those that were found to be of a lost history have yet to reach their file. */
    private int unfiled;

    /** The lineages with which replicas have been copied aside, by tablet. */
    private final Map<Long, Lineage> copied = new HashMap<>();

    /** The latest file of each tablet's rows that was begun so that another history can replace it. */
    private final Map<Long, Rescue> rescues = new HashMap<>();

    private record Rescue(long promisedUntil, CompletableFuture<Void> filed) {}

    private record Trial(long promisedUntil, CompletableFuture<Void> ended) {}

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
        this.pendingFiles = abandonments.pendingFiles();
    }

    /** Call it before any group has had a turn. */
    public void start() {
        try {
            StoredRecollections.load(keeper.store()).forEach(stored -> waiting.add(new Destroyed(stored, null)));
        } catch (StoreException damage) {
            LOG.warn("What destroyed replicas had seen cannot be read: {}", damage.getMessage());
        }
        pendingFiles
                .questions()
                .thenAccept(questions -> questions.forEach(this::resume))
                .whenComplete((_, failure) -> keeper.warn("Reading the marks of kept files", failure));
        replicas.guardWith(this);
        abandonments.onLoss(this::rememberLosses);
        repeat(INTERVAL, this::tellOfTheDestroyed);
        repeat(LEADERLESS_INTERVAL, this::tellOfTheLeaderless);
    }

    private void resume(Recollection question) {
        if (waiting.stream().noneMatch(known -> known.recollection.equals(question))) {
            waiting.add(new Destroyed(question, null));
        }
    }

    @Override
    public CompletableFuture<Void> beforeRemoval(Replica replica) {
        if (!mayBeLastCopy(replica) || replicas.isFenced(replica.id()) || isRescued(replica)) {
            return Futures.done();
        }
        if (waiting.size() >= MAX_WAITING) {
            return fileForGood(replica);
        }
        if (!isTried(replica)) {
            FrozenTablet rows = replica.tablet().freeze();
            Destroyed leaving = new Destroyed(
                    recollect(replica).toBuilder()
                            .setFileName(Abandonments.fileName(rows, "-removed"))
                            .build(),
                    rows);
            store(leaving);
            environment.loop().schedule(PATIENCE, () -> fileSoon(leaving, UNJUDGED));
            tellSoon();
            trials.put(
                    replica.id(),
                    new Trial(
                            replica.tablet().promisedUntil(),
                            leaving.dropped.thenCompose(_ -> stopping ? new CompletableFuture<>() : Futures.done())));
        }
        return requireNonNull(trials.get(replica.id())).ended;
    }

    private boolean isTried(Replica replica) {
        Trial trial = trials.get(replica.id());
        return trial != null && trial.promisedUntil == replica.tablet().promisedUntil();
    }

    private boolean isRescued(Replica replica) {
        Rescue rescue = rescues.get(replica.id());
        return rescue != null
                && rescue.filed.isDone()
                && rescue.promisedUntil == replica.tablet().promisedUntil();
    }

    /** A store that is damaged is set aside whole. */
    private boolean mayBeLastCopy(Replica replica) {
        return isWorthTelling(replica) && !keeper.store().isCorrupt() && !isCopied(replica);
    }

    private boolean isCopied(Replica replica) {
        return replica.lineage().equals(copied.get(replica.id()));
    }

    /**
     * It goes at once only if the lineages show that the replacement has every write to every one of its keys. They do not if it is
     * from before a split, or so far behind that they list no branch in common.
     */
    @Override
    public CompletableFuture<Void> beforeReplacement(Replica replica, TabletSnapshotHeader replacement) {
        if (replica.isServing() && replica.group().isApplying()) {
            return environment.loop().after(APPLYING_PAUSE);
        }
        TabletRecord record = replacement.getRecord();
        long promisedUntil = replica.tablet().promisedUntil();
        KeyRange keys = Messages.range(record.getKeys());
        List<Parting> unproven = Parting.of(
                        replica.range(),
                        replica.lineage(),
                        keys,
                        Tablet.lineage(record, replacement.getProgress().getLast()))
                .stream()
                .filter(parting -> parting.time().orElse(Long.MIN_VALUE) < promisedUntil)
                .toList();
        if (unproven.stream().anyMatch(Parting::isFork)) {
            return fileOnce(replica);
        }
        return unproven.isEmpty() && keys.encloses(replica.range()) ? Futures.done() : beforeRemoval(replica);
    }

    @Override
    public CompletableFuture<Void> fileForGood(Replica replica) {
        CompletableFuture<Void> filed = replicas.holds(replica) ? fileOnce(replica) : Futures.done();
        return filed.isDone() ? filed : filed.thenCompose(_ -> fileForGood(replica));
    }

    /** Already complete if its rows need no more saving. Otherwise ask again once it is. */
    private CompletableFuture<Void> fileOnce(Replica replica) {
        long promisedUntil = replica.tablet().promisedUntil();
        if (!mayBeLastCopy(replica)) {
            return Futures.done();
        }
        Rescue earlier = rescues.get(replica.id());
        if (earlier != null && earlier.promisedUntil == promisedUntil) {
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
        rescues.put(replica.id(), new Rescue(promisedUntil, filed));
        return filed;
    }

    @Override
    public void onRetiring(Replica replica) {
        if (isWorthTelling(replica)
                && !isTried(replica)
                && !isCopied(replica)
                && !replicas.isFenced(replica.id())
                && waiting.size() < MAX_WAITING) {
            store(new Destroyed(recollect(replica), null));
        }
        trials.remove(replica.id());
        rescues.remove(replica.id());
        copied.remove(replica.id());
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

    /** Whether the rows of a replica that is to go are neither acquitted nor in a file yet. */
    public boolean holdsRows() {
        return unfiled > 0 || waiting.stream().anyMatch(destroyed -> destroyed.rows != null);
    }

    /** For a server that stops: lets no more replicas go, and completes once no file is being written from the store. */
    public CompletableFuture<Void> stop() {
        stopping = true;
        return Futures.all(waiting.stream()
                        .map(leaving -> leaving.filed.handle((_, _) -> true).thenRun(leaving::dropRows))
                        .toList())
                .thenCompose(_ -> Futures.done());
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
            if (waiting.contains(destroyed)) {
                pendingFiles
                        .mark(destroyed.recollection)
                        .whenComplete((_, failure) -> keeper.warn("Marking a file", failure));
            }
            destroyed.filed = abandonments
                    .copyAside(rows, destroyed.recollection.getFileName(), fate, cluster.catalog())
                    .thenRun(destroyed::dropRows);
        }
        return destroyed.filed;
    }

    private void repeat(Duration pause, Supplier<CompletableFuture<Void>> task) {
        environment.loop().schedule(pause, () -> task.get().whenComplete((_, _) -> repeat(pause, task)));
    }

    /** The replicas that begin to wait in one turn of the loop share a report. */
    private void tellSoon() {
        if (!isTellingSoon) {
            isTellingSoon = true;
            environment.loop().execute(() -> {
                isTellingSoon = false;
                var _ = tellOfTheDestroyed();
            });
        }
    }

    private CompletableFuture<Void> tellOfTheDestroyed() {
        List<Destroyed> batch = waiting.stream().limit(MAX_PER_REPORT).toList();
        return tell(batch.stream().map(destroyed -> destroyed.recollection).toList())
                .thenAccept(reply -> {
                    for (int position = 0; position < batch.size(); position++) {
                        if (reply.getForkedList().contains(position)) {
                            keepForGood(batch.get(position), GONE_BACK);
                        } else if (reply.getUncomparedList().contains(position)) {
                            keepForGood(batch.get(position), UNCOMPARED);
                        } else if (!reply.getUndecidedList().contains(position)) {
                            acquit(batch.get(position));
                        }
                    }
                });
    }

    private void keepForGood(Destroyed told, String fate) {
        if (told.rows != null) {
            unfiled++;
            told.dropped.thenRun(() -> unfiled--);
        }
        forget(told);
        if (told.mayHaveFile) {
            pendingFiles
                    .keepForGood(told.recollection.getFileName())
                    .whenComplete((_, failure) -> keeper.warn("Deleting a mark", failure));
        }
        fileSoon(told, fate);
    }

    private void acquit(Destroyed told) {
        if (!waiting.contains(told)) {
            return;
        }
        if (!told.mayHaveFile) {
            told.dropRows();
        } else if (++told.acquittals < ACQUITTALS || !told.filed.isDone()) {
            return;
        } else {
            told.dropRows();
            LOG.info("Nothing in {} was lost, so it is deleted", told.recollection.getFileName());
            pendingFiles
                    .discard(told.recollection.getFileName())
                    .whenComplete((_, failure) -> keeper.warn("Deleting a file", failure));
        }
        forget(told);
    }

    private void forget(Destroyed told) {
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
                .filter(replica -> isWorthTelling(replica) && !isCopied(replica))
                .toList();
        return tell(asked.stream().map(this::recollect).toList())
                .thenCompose(reply -> Futures.all(reply.getForkedList().stream()
                        .map(asked::get)
                        .filter(Replica::isServing)
                        .map(this::copyAside)
                        .toList()))
                .thenCompose(_ -> Futures.done());
    }

    @Override
    public boolean isKeptAsLost(Replica replica) {
        return replica.isServing() && replica.group().leader().isEmpty() && isCopied(replica);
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
                                        way.value(), replica.tablet().promisedUntil()))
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
