package io.minitable.tablet.replica;

import com.google.protobuf.ByteString;
import io.minitable.core.CellSet;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.Micros;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.ClockEra;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.CommitState;
import io.minitable.protocol.CommitStep;
import io.minitable.protocol.GroupMembers;
import io.minitable.protocol.Lineage;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.PinStep;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.protocol.TabletRoute;
import io.minitable.protocol.WriteRequest;
import io.minitable.replication.ReplicatedGroup;
import io.minitable.replication.SnapshotSource;
import io.minitable.replication.StateMachine;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.NotLeaderException;
import io.minitable.rpc.cluster.ClusterClock;
import io.minitable.tablet.api.Changes;
import io.minitable.tablet.api.ComingChanges;
import io.minitable.tablet.api.LocalTablet;
import io.minitable.tablet.api.TabletView;
import io.minitable.tablet.pin.ReadKeys;
import io.minitable.tablet.state.CommitPart;
import io.minitable.tablet.state.Drain;
import io.minitable.tablet.state.FrozenTablet;
import io.minitable.tablet.state.Rows;
import io.minitable.tablet.state.TableFences;
import io.minitable.tablet.state.Tablet;
import io.minitable.tablet.state.WriteResult;
import io.minitable.tablet.storage.RowLoader;
import io.minitable.tablet.storage.StoreException;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A tablet on this node together with its Raft group. */
public final class Replica implements StateMachine<List<WriteResult>>, LocalTablet {
    /** A follower that is further behind than this is replaying its log, and holds no pins. */
    private static final long RECENT_MICROS = 3 * Micros.PER_SECOND;

    private final Replicas replicas;
    private final ClusterClock clock;
    private final StoreKeeper keeper;
    private final Tablet tablet;
    private final Proposer proposer;
    private final PinSteps pinSteps;
    private final CommitProposer commits;
    private @Nullable ReplicatedGroup<List<WriteResult>> group;
    private @Nullable Prepared prepared;
    private LeaderChecks.@Nullable Verdict verdict;
    private @Nullable TabletRoute neighbour;
    private long admittedIndex;
    private boolean retired;
    private boolean withdrawn;
    private boolean mayBeAnOldCopy;

    /** The entry that is to be applied next. */
    private record Prepared(
            long index,
            TabletCommand command,
            RowLoader.Hold rows,
            @Nullable Drain drain) {}

    Replica(
            Replicas replicas,
            Environment environment,
            ProposalTurns turns,
            ClusterClock clock,
            StoreKeeper keeper,
            Tablet tablet) {
        this.replicas = replicas;
        this.clock = clock;
        this.keeper = keeper;
        this.tablet = tablet;
        this.proposer = new Proposer(
                environment,
                turns,
                replicas.writeWindow(),
                replicas.clientHold(),
                replicas.time(),
                keeper,
                this,
                replicas::clusterVersion);
        this.pinSteps = new PinSteps(environment.loop(), proposer);
        this.commits = new CommitProposer(environment.loop(), turns, replicas, this);
    }

    public Tablet tablet() {
        return tablet;
    }

    /** The caller bounds what waits here. The future never fails. */
    public CompletableFuture<WriteResult> write(WriteRequest request) {
        if (!replicas.mayServe(this)) {
            return CompletableFuture.completedFuture(new WriteResult.Refused(mayBeOutdated()));
        }
        CompletableFuture<WriteResult> result = new CompletableFuture<>();
        if (request.hasStage()) {
            replicas.heardCommits().hear(request.getStage().getCommit());
        }
        proposer.write(request, result);
        return result;
    }

    /**
     * Takes a commit's step as the leader, and gives what the tablet has of the commit once that is applied. Fails with a {@link
     * NotLeaderException} unless it leads, and has the key then.
     */
    public CompletableFuture<CommitState> step(Key key, CommitStep step) {
        if (step.hasRenew()) {
            replicas.heardCommits().hear(step.getCommit());
            long now = Math.max(last(), clock.lowerBoundMicros());
            return CompletableFuture.completedFuture(tablet.parts()
                    .state(step.getCommit(), tablet.record().getKeys(), now)
                    .setLeastLeadMicros(proposer.delay().leastLeadMicros())
                    .build());
        }
        if (!replicas.mayServe(this)) {
            return CompletableFuture.failedFuture(mayBeOutdated());
        }
        CommitPart part = tablet.parts().get(step.getCommit());
        return step.getTell().hasDoubt()
                        && !commits.keepsDoubts()
                        && part != null
                        && part.state() == CommitPart.State.HELD
                        && leading()
                ? replicas.droppedParts()
                        .keep(this, part, step.getTell().getDoubt())
                        .thenCompose(_ -> commits.step(key, step))
                : commits.step(key, step);
    }

    /** Completes once the step is applied here. */
    public CompletableFuture<Void> commit(PinStep step) {
        return replicas.mayServe(this) ? pinSteps.commit(step) : CompletableFuture.failedFuture(mayBeOutdated());
    }

    private MinitableException mayBeOutdated() {
        return SqlState.UNAVAILABLE.error(
                "tablet " + id()
                        + " may have been forced or moved, and its server has no word from the controllers or enough other tablet servers");
    }

    public Proposer proposer() {
        return proposer;
    }

    /** Only for a replica that {@link #isServing}. */
    public ReplicatedGroup<List<WriteResult>> group() {
        return Objects.requireNonNull(group);
    }

    /** Whether its group has started, and its state is still its own and sound. */
    public boolean isServing() {
        return group != null && !retired && !withdrawn && !keeper.store().isCorrupt();
    }

    public boolean isSealed() {
        return tablet.record().getSealed();
    }

    public boolean isFrozen() {
        return tablet.record().getFrozen();
    }

    void retire() {
        retired = true;
        forgetPrepared();
        proposer.drain();
    }

    /** Ends its service for good. It keeps its rows and its range, and still applies the writes that it is given. */
    void withdraw() {
        withdrawn = true;
        replicas.changed();
        proposer.drain();
    }

    /** Completes once a read here sees every write that was acknowledged before the call. */
    public CompletableFuture<Void> awaitReadable() {
        return awaitReadable(Futures.done());
    }

    /** The same, and not before some rows are loaded. */
    public CompletableFuture<Void> awaitReadable(CompletableFuture<Void> loaded) {
        return proposer.overdueEntries()
                .thenCompose(_ -> leading() ? group().readBarrier() : CompletableFuture.failedFuture(notLeader()))
                .thenCompose(_ -> loaded)
                .thenRun(this::requireReadable);
    }

    /**
     * For a replica that has become readable: a view of the keys as of one timestamp, with every commit that was acknowledged by now, and
     * no half of any. The caller closes it.
     */
    public CompletableFuture<TabletView> wholeView(ReadKeys keys) {
        return awaitParts(keys, keys.pending(tablet.parts()))
                .thenCompose(_ -> replicas.pins().viewOfNow(tablet, keys));
    }

    /** Completes once these parts have ended for the keys, and the replica is still readable. */
    public CompletableFuture<Void> awaitParts(ReadKeys keys, List<CommitPart> parts) {
        return replicas.pins().awaitParts(tablet, keys, parts).thenRun(this::requireReadable);
    }

    private void requireReadable() {
        if (!isServing()) {
            throw notLeader();
        }
        if (!replicas.mayServe(this)) {
            throw mayBeOutdated();
        }
        if (isFrozen() && !isSealed()) {
            throw new NotLeaderException(null);
        }
        TableFences.requireOpenToReads(tablet.record());
    }

    /** Starts to load rows for {@link Tablet#get}. */
    public RowLoader.Hold hold(List<Key> keys) {
        return keeper.loader()
                .hold(keys.stream()
                        .map(key -> Rows.locate(tableId(), key, key.hash()))
                        .toList());
    }

    public NotLeaderException notLeader() {
        return new NotLeaderException(
                isServing() && !isSuperseded()
                        ? group().leader().map(NodeRef::getAddress).orElse(null)
                        : null);
    }

    public TabletDescriptor descriptor() {
        // The members that go with this range, which the committed ones may be ahead of.
        GroupMembers members = group().membersAt(tablet.appliedIndex());
        return TabletDescriptor.newBuilder()
                .setTabletId(id())
                .setTableId(tableId())
                .setKeys(tablet.record().getKeys())
                .addAllVoters(members.getVotersList())
                .addAllLearners(members.getLearnersList())
                .setMembersIndex(members.getIndex())
                .setVersion(tablet.epoch(members.getIndex()))
                .setSealed(isSealed())
                .setFrozen(isFrozen())
                .setGrownVersion(tablet.record().getGrownVersion())
                .setEndVersion(tablet.record().getEndVersion())
                .setLastChildId(tablet.record().getLastChildId())
                .build();
    }

    /** Where it sends clients. A frozen one knows that only once the tablet that was to absorb it has answered. */
    public Optional<TabletRoute> redirect() {
        return isFrozen() ? Optional.ofNullable(neighbour) : Optional.of(route());
    }

    public TabletRoute route() {
        return route(descriptor(), group().leader().map(NodeRef::getId).orElse(0L));
    }

    void noteNeighbour(TabletRoute route) {
        neighbour = route;
    }

    static TabletRoute route(TabletDescriptor descriptor, long leaderId) {
        return TabletRoute.newBuilder()
                .setTabletId(descriptor.getTabletId())
                .setTableId(descriptor.getTableId())
                .setKeys(descriptor.getKeys())
                .setEpoch(descriptor.getVersion())
                .addAllReplicas(descriptor.getVotersList())
                .setLeaderId(leaderId)
                .build();
    }

    @Override
    public CompletableFuture<Void> prepare(long index, ByteString entry) {
        if (retired) {
            return Futures.done();
        }
        Prepared next = prepared(index, entry);
        if (isLargeDrain(next.drain()) && !proposer.hasProposed(entry) && admittedIndex != index) {
            // The leader's disk may have far more room than this one.
            if (!replicas.admitsDrain()) {
                return keeper.nextPoll();
            }
            admittedIndex = index;
        }
        return tablet.absorption(next.command())
                .filter(_ -> !withdrawn)
                .map(right -> replicas.makeRoom(this, right))
                .orElseGet(next.rows()::loaded);
    }

    private boolean isLargeDrain(@Nullable Drain drain) {
        return drain != null && drain.bytes() > replicas.drainBytes() / 8;
    }

    private Prepared prepared(long index, ByteString entry) {
        if (prepared == null || prepared.index() != index) {
            forgetPrepared();
            TabletCommand command = proposer.commandOf(entry);
            if (command.hasCommits()) {
                Drain drain = tablet.drain(command);
                prepared = new Prepared(index, command, keeper.loader().readAside(drain.toLoad(), drain::load), drain);
            } else {
                List<byte[]> rows = tablet.rowsBefore(command).toRead(command.getWritesList());
                prepared = new Prepared(index, command, keeper.loader().hold(rows), null);
            }
        }
        return prepared;
    }

    private void forgetPrepared() {
        if (prepared != null) {
            prepared.rows().release().run();
            prepared = null;
        }
    }

    @Override
    public List<WriteResult> apply(long index, ByteString entry) {
        if (withdrawn && retired) {
            return List.of();
        }
        Prepared next = prepared(index, entry);
        TabletCommand logged = next.command();
        // The controllers have disposed of the range as it was, and have given up any child.
        TabletCommand command =
                withdrawn ? logged.toBuilder().clearSplit().clearAbsorb().build() : logged;
        if (command.getCommits().getSetAsideCount() > 0 && !leading()) {
            replicas.droppedParts().keepCopies(this, command.getCommits().getSetAsideList());
        }
        Tablet.Applied applied;
        try {
            applied = tablet.apply(index, command, () -> group().membersAt(index), next.drain());
        } catch (StoreException e) {
            if (!keeper.store().isCorrupt()) {
                throw e;
            }
            // The entry is committed, and the other replicas apply it. This one is about to be rebuilt.
            return Collections.nCopies(
                    Tablet.resultCount(command), Proposer.outcomeUnknown("a file of the leader is corrupt"));
        } finally {
            forgetPrepared();
        }
        replicas.pins().follow(tablet, command, applied, command.getPinStepsCount() > 0 && isRecent(command));
        if (applied.child() != null) {
            group().split(index, applied.child().id(), replicas.add(applied.child()));
        }
        if (Tablet.reshapes(command) || command.hasColumns() || TableFences.areChangedBy(command)) {
            replicas.changed();
        }
        if (applied.commitsChanged()) {
            commits.review();
            replicas.commitsChanged(this);
        }
        return applied.writes();
    }

    private boolean isRecent(TabletCommand command) {
        long now = clock.lowerBoundMicros();
        return leading() || (now != 0 && now - command.getProposedTimestamp() < RECENT_MICROS);
    }

    @Override
    public void skip(long index) {
        if (!keeper.store().isCorrupt()) {
            tablet.skip(index);
        }
    }

    @Override
    public long appliedIndex() {
        return tablet.appliedIndex();
    }

    @Override
    public long appliedTerm() {
        return tablet.appliedTerm();
    }

    @Override
    public long appliedTime() {
        return keeper.store().isCorrupt() ? 0 : tablet.lastEntry();
    }

    @Override
    public void enterTerm(long term) {
        tablet.enterTerm(term);
    }

    @Override
    public Optional<GroupMembers> founders() {
        return tablet.record().hasFounders() ? Optional.of(tablet.record().getFounders()) : Optional.empty();
    }

    @Override
    public long shapeIndex() {
        return tablet.record().getShapeIndex();
    }

    @Override
    public boolean isBacklogged() {
        return retired ? !withdrawn : !keeper.canWrite();
    }

    @Override
    public SnapshotSource snapshot() {
        return replicas.send(tablet);
    }

    @Override
    public void onChange(ReplicatedGroup<List<WriteResult>> changed) {
        group = changed;
        commits.review();
        replicas.changed();
    }

    @Override
    public long id() {
        return tablet.id();
    }

    @Override
    public long tableId() {
        return tablet.tableId();
    }

    @Override
    public KeyRange range() {
        return tablet.range();
    }

    @Override
    public boolean leading() {
        return isElected() && !isSuperseded();
    }

    /** Whether its group has made it the leader, whatever the controllers say of that group's state. */
    boolean isElected() {
        return isServing() && group().isLeader() && !replicas.isFenced(id());
    }

    public boolean isSuperseded() {
        return verdict != null && verdict.superseded() && verdict.term() == group().term();
    }

    @Override
    public boolean isConfirmed() {
        return leading()
                && verdict != null
                && verdict.term() == group().term()
                && verdict.jumps() == replicas.time().jumps();
    }

    void setMayBeAnOldCopy(boolean mayBe) {
        mayBeAnOldCopy = mayBe;
    }

    boolean awaitsVerdict() {
        return mayBeAnOldCopy && verdict == null && leading();
    }

    void take(LeaderChecks.Verdict latest) {
        verdict = latest;
        commits.review();
    }

    @Override
    public long last() {
        return tablet.last();
    }

    @Override
    public long settled() {
        return tablet.settled();
    }

    @Override
    public long settledAfter(long from, Set<CommitId> except) {
        return tablet.settledAfter(from, except);
    }

    @Override
    public List<LargeCommit> largeCommits() {
        return tablet.parts().isEmpty()
                ? List.of()
                : tablet.parts().all().stream()
                        .filter(part -> part.state() == CommitPart.State.COMMITTED
                                && replicas.partTimes().goesAhead(part))
                        .map(part -> new LargeCommit(part.id(), part.commitTimestamp()))
                        .toList();
    }

    @Override
    public ComingChanges comingChanges(CommitId commit, KeyRange keys, HashBand band, int maxBytes) {
        return tablet.comingChanges(commit, keys, band, maxBytes);
    }

    @Override
    public OptionalLong completeFrom(HashBand band) {
        return tablet.completeFrom(band);
    }

    @Override
    public OptionalLong completeFrom(HashBand band, CellSet unneeded) {
        return tablet.completeFrom(band, unneeded);
    }

    @Override
    public Lineage lineage() {
        return tablet.lineage();
    }

    @Override
    public ClockEra era() {
        return tablet.era();
    }

    @Override
    public long lastEntry() {
        return tablet.lastEntry();
    }

    @Override
    public long lastWrite() {
        return tablet.lastWrite();
    }

    @Override
    public long tailFrom() {
        return tablet.tailFrom();
    }

    @Override
    public Changes changes(KeyRange keys, HashBand band, long from, long to, int maxBytes) {
        return tablet.changes(keys, band, from, to, maxBytes);
    }

    @Override
    public FrozenTablet view() {
        if (!isServing()) {
            throw notLeader();
        }
        return tablet.freeze();
    }
}
