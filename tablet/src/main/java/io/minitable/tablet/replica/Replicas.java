package io.minitable.tablet.replica;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Counter;
import io.minitable.core.ClusterVersion;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.SqlState;
import io.minitable.protocol.Hold;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.PinRef;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.protocol.TabletRecord;
import io.minitable.protocol.TabletSnapshotHeader;
import io.minitable.replication.DroppedEntries;
import io.minitable.replication.HeldEntries;
import io.minitable.replication.ReplicatedGroup;
import io.minitable.replication.ReplicationHost;
import io.minitable.replication.SnapshotSink;
import io.minitable.replication.SnapshotSource;
import io.minitable.replication.StateMachine;
import io.minitable.replication.StateStore;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Worker;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.ClusterClock;
import io.minitable.tablet.api.TabletView;
import io.minitable.tablet.pin.Pins;
import io.minitable.tablet.state.Absorption;
import io.minitable.tablet.state.ChangeLog;
import io.minitable.tablet.state.CommitPart;
import io.minitable.tablet.state.Formats;
import io.minitable.tablet.state.StoredTablets;
import io.minitable.tablet.state.Tablet;
import io.minitable.tablet.state.WriteResult;
import io.minitable.tablet.storage.Span;
import io.minitable.tablet.storage.Store;
import io.minitable.tablet.storage.StoreException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicas that have state on this node, and the snapshots that are about to become replicas. */
public final class Replicas implements StateStore<List<WriteResult>> {
    private static final Logger LOG = LoggerFactory.getLogger(Replicas.class);

    private final Environment environment;
    private final Counter corruptions;
    private final Cluster cluster;
    private final ClusterClock clock;
    private final StoreKeeper keeper;
    private final Store store;
    private final TransferPace pace;
    private final ProposalTurns turns;
    private final WriteWindow writeWindow;
    private final ClientHold clientHold;
    private final Worker sender;
    private final DrainTurns drainTurns;
    private final HeardCommits heardCommits = new HeardCommits();
    private final int drainBytes;
    private final PartTimes partTimes;
    private final DrainRoom drainRoom;
    private final Pins pins;
    private final Mender mender;
    private final NodeTime time;
    private final PeerChecks peerChecks;
    private final TreeMap<Long, Replica> byId = new TreeMap<>();
    private final TreeMap<Long, TreeMap<Key, Replica>> byTableAndStart = new TreeMap<>();
    private final TreeMap<Long, IncomingSnapshot> incoming = new TreeMap<>();
    private final Set<Long> fencedIds = new HashSet<>();
    private BiFunction<Replica, Absorption, CompletableFuture<Void>> roomMaker = (_, _) -> Futures.done();
    private @Nullable List<Replica> leading;
    private int rewinds;
    private final List<Runnable> changeListeners = new ArrayList<>();
    private final List<Consumer<Replica>> commitListeners = new ArrayList<>();
    private @Nullable DroppedParts droppedParts;
    private RowGuard guard = new RowGuard() {};
    private Function<List<DroppedEntries>, CompletableFuture<Void>> keeperOfWrites = _ -> Futures.done();

    public Replicas(Environment environment, Cluster cluster, StoreKeeper keeper, TabletSettings settings) {
        this.environment = environment;
        this.corruptions = Counter.builder("minitable.tablet.store.corruptions")
                .description("Times that a checksum failed and the store was rebuilt")
                .register(environment.meters());
        this.cluster = cluster;
        this.clock = cluster.clock();
        this.keeper = keeper;
        this.store = keeper.store();
        this.pace = new TransferPace(environment, keeper);
        this.turns = new ProposalTurns(environment, clock, settings.proposalInterval());
        this.writeWindow = new WriteWindow(environment.loop(), environment.meters());
        this.clientHold = new ClientHold(environment.loop(), writeWindow, environment.rpc()::holdClients);
        keeper.loader().hurryWhile(turns::isHurried);
        this.sender = environment.newWorker("tablet-snapshot", 1);
        this.time = new NodeTime(clock);
        this.drainTurns = new DrainTurns(environment.loop());
        this.drainBytes = settings.drainBytes();
        this.partTimes = new PartTimes(drainBytes);
        this.drainRoom = new DrainRoom(environment.loop(), keeper, this::parts);
        this.pins = new Pins(environment);
        this.mender = new Mender(environment, this, store);
        mender.serve();
        this.peerChecks = new PeerChecks(environment, cluster, this);
    }

    public WriteWindow writeWindow() {
        return writeWindow;
    }

    ClientHold clientHold() {
        return clientHold;
    }

    /** The listener hears of every new leader, member, split, merge and seal. It must not call back into a group. */
    public void onChange(Runnable listener) {
        changeListeners.add(listener);
    }

    /**
     * The listener hears of each entry that has changed a replica's parts or outcomes, on leaders and followers, right after it is
     * applied. It must not call back into a group. Those that a new leader or a new replica starts with show only to {@link #onChange}.
     */
    public void onCommitsChange(Consumer<Replica> listener) {
        commitListeners.add(listener);
    }

    void commitsChanged(Replica replica) {
        commitListeners.forEach(listener -> listener.accept(replica));
    }

    /** Call it before any group has had a turn. */
    void guardWith(RowGuard rowGuard) {
        guard = rowGuard;
    }

    /** Whether a replica's rows may be destroyed now. If not, that is being settled, so ask again. */
    boolean mayRemove(Replica replica) {
        return guard.beforeRemoval(replica).isDone();
    }

    /** Names who keeps the writes that the log drops. Call it before any group has had a turn. */
    void setAsideWith(Function<List<DroppedEntries>, CompletableFuture<Void>> taker) {
        keeperOfWrites = taker;
    }

    /** The hold as a leader here logs it. */
    public Hold withKnownForces(Hold hold) {
        int count = cluster.catalog()
                .liveOrKept(hold.getHome().getTableId())
                .map(TableDescriptor::getAbandonedTabletIdsCount)
                .orElse(0);
        return count == hold.getKnownAbandonedCount()
                ? hold
                : hold.toBuilder().setKnownAbandonedCount(count).build();
    }

    /** Names who sees a held part before a leader here drops it in doubt. Call it before any group has had a turn. */
    void keepPartsWith(DroppedParts keeperOfParts) {
        droppedParts = keeperOfParts;
    }

    DroppedParts droppedParts() {
        return Objects.requireNonNull(droppedParts);
    }

    /** Names who takes the replicas of absorbed keys off this node. Call it before any group has had a turn. */
    void makeRoomWith(BiFunction<Replica, Absorption, CompletableFuture<Void>> maker) {
        roomMaker = maker;
    }

    /** Already complete if no other replica here has the keys. Otherwise ask again once it is. */
    CompletableFuture<Void> makeRoom(Replica left, Absorption right) {
        incomingOf(left.tableId())
                .map(IncomingSnapshot::record)
                .filter(record -> Messages.range(record.getKeys()).overlaps(right.keys()))
                .toList()
                .forEach(record -> destroy(record.getTabletId()));
        return overlapping(left.tableId(), right.keys())
                .map(other -> guard.beforeReplacement(other, right.header()))
                .filter(rescue -> !rescue.isDone())
                .findFirst()
                .orElseGet(() -> roomMaker.apply(left, right));
    }

    void changed() {
        leading = null;
        changeListeners.forEach(Runnable::run);
    }

    public @Nullable Replica serving(long tabletId) {
        Replica replica = byId.get(tabletId);
        return replica != null && replica.isServing() ? replica : null;
    }

    /** The parts of commits that all replicas have. */
    public Stream<CommitPart> parts() {
        return byId.values().stream().flatMap(replica -> replica.tablet().parts().all().stream());
    }

    public DrainRoom drainRoom() {
        return drainRoom;
    }

    boolean admitsDrain() {
        return keeper.admitsDrain(drainBytes);
    }

    public NodeTime time() {
        return time;
    }

    int drainBytes() {
        return drainBytes;
    }

    PartTimes partTimes() {
        return partTimes;
    }

    HeardCommits heardCommits() {
        return heardCommits;
    }

    DrainTurns drainTurns() {
        return drainTurns;
    }

    public Pins pins() {
        return pins;
    }

    /** As {@link Pins#view}, but never of a store in which a checksum has failed. */
    public TabletView pinnedView(PinRef pin) {
        if (store.isCorrupt()) {
            pins.dropAll();
        }
        return pins.view(pin);
    }

    /** Keeps a tablet that a force has given up from leading here. */
    void fence(long tabletId) {
        if (fencedIds.add(tabletId)) {
            changed();
        }
    }

    PeerChecks peerChecks() {
        return peerChecks;
    }

    boolean mayServe(Replica replica) {
        return cluster.mayServe(replica.id())
                && peerChecks.allows(replica)
                && !(replica.awaitsVerdict()
                        && cluster.hearsControllers()
                        && cluster.catalog().table(replica.tableId()).isPresent());
    }

    boolean isFenced(long tabletId) {
        return !fencedIds.isEmpty() && fencedIds.contains(tabletId);
    }

    List<Replica> all() {
        return List.copyOf(byId.values());
    }

    /** In order of id. It is the same list until a leader, a range or the members change. */
    public List<Replica> leading() {
        if (leading == null || (store.isCorrupt() && !leading.isEmpty())) {
            leading = byId.values().stream().filter(Replica::leading).toList();
        }
        return leading;
    }

    /** Those that lead, and those that would but are superseded. */
    public List<Replica> elected() {
        return byId.values().stream().filter(Replica::isElected).toList();
    }

    /** The serving replicas that hold any of the keys, in key order. */
    public Stream<Replica> serving(long tableId, KeyRange keys) {
        return overlapping(tableId, keys).filter(Replica::isServing);
    }

    Stream<Replica> overlapping(long tableId, KeyRange keys) {
        TreeMap<Key, Replica> table = byTableAndStart.get(tableId);
        if (table == null) {
            return Stream.empty();
        }
        Key first = Objects.requireNonNullElse(table.floorKey(keys.start()), keys.start());
        return (keys.hasEnd() ? table.subMap(first, keys.end()) : table.tailMap(first))
                .values().stream().filter(replica -> replica.range().overlaps(keys));
    }

    Set<Long> ids() {
        return byId.keySet();
    }

    Set<Long> tableIds() {
        return byTableAndStart.keySet();
    }

    ClusterVersion clusterVersion() {
        return cluster.version();
    }

    /** Lets the replicas give up their old changes in memory, and gives the highest time that the cluster has reached here. */
    long trimTails() {
        long floor = time.floor();
        long newest = floor;
        for (Replica replica : byId.values()) {
            replica.tablet().trimTail(floor);
            newest = Math.max(newest, replica.last());
        }
        return newest;
    }

    /** Stores a new, empty tablet. */
    public Replica create(TabletDescriptor descriptor) {
        KeyRange keys = Messages.range(descriptor.getKeys());
        if (byId.containsKey(descriptor.getTabletId())
                || overlapsAnother(descriptor.getTabletId(), descriptor.getTableId(), keys)) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "tablet " + descriptor.getTabletId() + " overlaps a replica on this node");
        }
        if (!keeper.canWrite()) {
            throw SqlState.OVERLOADED.error("the store takes no writes just now");
        }
        return add(StoredTablets.create(store, descriptor));
    }

    /** Makes new tablets of a withdrawn replica's rows. */
    List<Replica> succeed(Replica survivor, List<TabletDescriptor> successors) {
        retire(survivor);
        return StoredTablets.succeed(survivor.tablet(), successors).stream()
                .map(this::add)
                .toList();
    }

    Replica add(Tablet tablet) {
        Replica replica = new Replica(this, environment, turns, clock, keeper, tablet);
        if (byId.put(tablet.id(), replica) != null) {
            throw environment.halt("tablet " + tablet.id() + " was made twice", new IllegalStateException());
        }
        byTableAndStart
                .computeIfAbsent(tablet.tableId(), _ -> new TreeMap<>())
                .put(tablet.range().start(), replica);
        incoming.remove(tablet.id());
        return replica;
    }

    boolean holds(Replica replica) {
        return replica.equals(byId.get(replica.id()));
    }

    boolean awaits(IncomingSnapshot snapshot) {
        return snapshot.equals(incoming.get(snapshot.record().getTabletId()));
    }

    private boolean overlapsAnother(long tabletId, long tableId, KeyRange keys) {
        return overlapping(tableId, keys).anyMatch(replica -> replica.id() != tabletId)
                || incomingOf(tableId)
                        .map(IncomingSnapshot::record)
                        .anyMatch(other -> other.getTabletId() != tabletId
                                && Messages.range(other.getKeys()).overlaps(keys));
    }

    private Stream<IncomingSnapshot> incomingOf(long tableId) {
        return incoming.values().stream().filter(snapshot -> snapshot.record().getTableId() == tableId);
    }

    SnapshotSource send(Tablet tablet) {
        return new OutgoingSnapshot(sender, tablet.freeze());
    }

    @Override
    public Map<Long, StateMachine<List<WriteResult>>> load() {
        try {
            StoredTablets.load(store).forEach(this::add);
            keeper.reclaimLeftovers(StoredTablets.spansBetween(byId.values().stream()
                    .map(replica -> replica.tablet().record())
                    .toList()));
        } catch (StoreException e) {
            if (e.kind() != StoreException.Kind.CORRUPT) {
                throw e;
            }
            LOG.error("The tablet store is corrupt; its replicas will be fetched from other nodes", e);
            store.reset();
        }
        return new TreeMap<>(byId);
    }

    @Override
    public CompletableFuture<Void> flush() {
        return keeper.flush();
    }

    @Override
    public void onRewound() {
        rewinds++;
    }

    /** How often the process has found that it was restored with its memory. */
    public int rewinds() {
        return rewinds;
    }

    @Override
    public boolean isHurried() {
        return turns.isHurried();
    }

    @Override
    public long syncHoldNanos() {
        return turns.syncHoldNanos();
    }

    @Override
    public boolean isStuck() {
        return keeper.isStuck();
    }

    @Override
    public Optional<SnapshotSink<List<WriteResult>>> receive(long groupId, ByteString headerBytes) {
        TabletSnapshotHeader header = Formats.parse(TabletSnapshotHeader.parser(), headerBytes);
        TabletRecord record = header.getRecord();
        Replica replaced = byId.get(groupId);
        if (!keeper.canWrite()
                || keeper.isDiskFull()
                || overlapsAnother(groupId, record.getTableId(), Messages.range(record.getKeys()))
                || (replaced != null
                        && !guard.beforeReplacement(replaced, header).isDone())) {
            return Optional.empty();
        }
        destroy(groupId);
        StoredTablets.beginReceiving(store, record);
        IncomingSnapshot snapshot = new IncomingSnapshot(this, keeper, pace, header);
        incoming.put(groupId, snapshot);
        return Optional.of(snapshot);
    }

    @Override
    public CompletableFuture<Optional<StateMachine<List<WriteResult>>>> mend(
            long groupId, HeldEntries log, List<NodeRef> members) {
        return mender.mend(groupId, log, members);
    }

    /** Copies the log of a replica that has no usable state to the damaged stores, if there are any. */
    CompletableFuture<Void> keepLog(long tabletId, HeldEntries log) {
        return mender.keepLog(tabletId, log);
    }

    @Override
    public CompletableFuture<Void> release(long groupId) {
        Replica replica = byId.get(groupId);
        if (replica == null) {
            return Futures.done();
        }
        CompletableFuture<Void> consent = guard.beforeRemoval(replica);
        if (!consent.isDone()) {
            replica.withdraw();
        }
        return consent;
    }

    @Override
    public boolean isWrittenOff(long groupId) {
        Replica replica = byId.get(groupId);
        return replica == null || guard.isKeptAsLost(replica);
    }

    @Override
    public CompletableFuture<Void> keepParted(long groupId, Supplier<CompletableFuture<Void>> applyRest) {
        Replica replica = byId.get(groupId);
        if (replica == null) {
            return Futures.done();
        }
        replica.withdraw();
        return applyRest.get().thenCompose(_ -> guard.fileForGood(replica));
    }

    @Override
    public CompletableFuture<Void> setAside(List<DroppedEntries> dropped) {
        return keeperOfWrites.apply(dropped);
    }

    @Override
    public void destroy(long groupId) {
        IncomingSnapshot snapshot = incoming.remove(groupId);
        if (snapshot != null) {
            erase(snapshot.record());
        }
        Replica replica = byId.get(groupId);
        if (replica != null) {
            retire(replica);
            erase(replica.tablet().record());
        }
    }

    private void retire(Replica replica) {
        guard.onRetiring(replica);
        byId.remove(replica.id());
        byTableAndStart.computeIfPresent(replica.tableId(), (_, table) -> {
            table.remove(replica.range().start());
            return table.isEmpty() ? null : table;
        });
        replica.retire();
        pins.dropOpen(replica.id());
        changed();
    }

    private void erase(TabletRecord record) {
        if (store.isCorrupt()) {
            return;
        }
        StoredTablets.erase(store, record);
        keeper.reclaim(StoredTablets.rowSpans(record));
        if (!tableIds().contains(record.getTableId())
                && incomingOf(record.getTableId()).findAny().isEmpty()) {
            Span changes = ChangeLog.since(record.getTableId(), 0);
            store.write(batch -> batch.delete(changes));
            keeper.reclaim(List.of(changes));
        }
    }

    /** Drops a table's changes from before the start of a period. */
    void cutChangeLog(long tableId, long periodStart) {
        store.write(batch -> {
            batch.delete(ChangeLog.before(tableId, periodStart));
            overlapping(tableId, KeyRange.ALL)
                    .forEach(replica -> replica.tablet().forgetChangesBefore(batch, periodStart));
        });
        incomingOf(tableId).forEach(snapshot -> snapshot.forgetChangesBefore(periodStart));
        if (keeper.isDiskFull()) {
            keeper.reclaim(List.of(ChangeLog.before(tableId, periodStart)));
        }
    }

    /**
     * Starts again with an empty store. One file holds the rows of many tablets and blocks every compaction that
     * touches it, so all the replicas are fetched anew. They keep their logs and their votes.
     */
    public void rebuildAll(ReplicationHost<List<WriteResult>> host) {
        LOG.error("A file of the tablet store is damaged; fetching its {} replicas from other nodes", byId.size());
        corruptions.increment();
        List<Replica> lost = List.copyOf(byId.values());
        lost.forEach(this::retire);
        incoming.clear();
        pins.dropAll();
        store.reset();
        lost.forEach(replica -> host.group(replica.id()).ifPresent(ReplicatedGroup::rebuild));
    }
}
