package io.minitable.replication.group;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.minitable.core.Locality;
import io.minitable.core.SqlState;
import io.minitable.protocol.GroupBatch;
import io.minitable.protocol.GroupMembers;
import io.minitable.protocol.GroupMessage;
import io.minitable.protocol.GroupPosition;
import io.minitable.protocol.NodeRef;
import io.minitable.replication.ReplicatedGroup;
import io.minitable.replication.ReplicationHost;
import io.minitable.replication.StateMachine;
import io.minitable.replication.StateStore;
import io.minitable.replication.arbiter.Arbiter;
import io.minitable.replication.arbiter.Arbiters;
import io.minitable.replication.consensus.Contacts;
import io.minitable.replication.consensus.Members;
import io.minitable.replication.consensus.Message;
import io.minitable.replication.consensus.Session;
import io.minitable.replication.consensus.Ticker;
import io.minitable.replication.disk.Disk;
import io.minitable.replication.exchange.CatchUpTurns;
import io.minitable.replication.exchange.Outbox;
import io.minitable.replication.exchange.Retention;
import io.minitable.replication.exchange.Surroundings;
import io.minitable.replication.log.GroupLog;
import io.minitable.replication.log.LogRecovery;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a node's replicas, and hands them their messages and ticks. */
public final class Host<R> implements ReplicationHost<R> {
    private static final Logger LOGGER = LoggerFactory.getLogger(Host.class);
    private static final GroupMembers DISSOLVED =
            GroupMembers.newBuilder().setIndex(Long.MAX_VALUE).build();
    private static final GroupMembers ENDED =
            GroupMembers.newBuilder().setIndex(Long.MAX_VALUE - 1).build();
    private static final GroupMembers PARTED = GroupMembers.getDefaultInstance();
    private static final int MAX_REMNANTS = 10_000;
    private static final int CHORE_TICKS = 20;
    private static final int RETRY_TICKS = 100;

    final Surroundings surroundings;
    final StateStore<R> store;
    final Methods methods;
    final Flusher<R> flusher;
    final Peers peers;

    private final NavigableMap<Long, GroupLog> logs;
    private final NavigableMap<Long, Replica<R>> replicas = new TreeMap<>();
    /** Replicas whose state is destroyed, but not durably yet, with the members that they left. */
    private final Map<Long, GroupMembers> leaving = new HashMap<>();

    /** The groups that have a log here but no replica, oldest first: tombstones, and groups that others have asked about. */
    private final Set<Long> remnants = new LinkedHashSet<>();

    private final HostMeters meters;
    private final Sources sources;
    private final Inbox inbox;
    private final StallWatch stalls;
    private final Probation probation;
    private final Ticks ticks;

    private final Trimmer<R> trimmer;
    private final Restater restater = new Restater(replicas);
    private final Duration tickInterval;
    private Runnable closingListener = () -> {};
    private long firstNewGroupId = Long.MAX_VALUE;
    private int incomingSnapshots;

    private boolean declining;
    private boolean closed;

    private Host(Environment environment, String name, LogRecovery recovery, StateStore<R> store) {
        Ticker ticker = new Ticker();
        Contacts contacts = new Contacts(environment.self().getId(), ticker, environment.random());
        this.methods = Methods.of(name);
        this.surroundings = new Surroundings(
                environment,
                recovery.shared(),
                ticker,
                contacts,
                new Outbox(
                        environment,
                        methods.batch(),
                        methods.pulse(),
                        contacts,
                        recovery.shared(),
                        () -> declining || store.isStuck()),
                new Retention(ticker),
                new CatchUpTurns(environment.loop()),
                Math.max(8, environment.settings().count("replication.max_pending_entries", 1024)));
        this.store = store;
        this.logs = recovery.logs();
        this.flusher = new Flusher<>(environment, store, replicas.values());
        recovery.shared().beforeHalting(flusher::flush);
        recovery.shared().followWriters(store::isHurried, store::syncHoldNanos);
        this.peers = new Peers(
                surroundings,
                new Arbiters(surroundings, logs.values(), this::rewind),
                replicas.values(),
                this::rewind,
                () -> count(Event.FENCED));
        this.tickInterval = environment.settings().duration("replication.tick", Duration.ofMillis(50));
        this.ticks = new Ticks(surroundings, replicas);
        this.stalls = new StallWatch(surroundings, tickInterval, peers, event -> {
            count(event);
            peers.members().forEach(surroundings.outbox()::greet);
            ticks.hurryIfChanged();
        });
        this.probation = new Probation(environment.loop().nanoTime());
        this.inbox = new Inbox(surroundings, peers, this);
        recovery.shared().onSynced(() -> {
            surroundings.outbox().delays().note(recovery.shared().lastSyncNanos());
            peers.announceFloor(0);
            closingListener.run();
        });
        this.sources = new Sources(surroundings, replicas::get);
        this.trimmer =
                new Trimmer<>(surroundings, flusher, logs.values(), replicas, () -> count(Event.ENTRIES_RELOCATED));

        // Nodes that tick in step would stand for election together, and split the vote.
        environment
                .loop()
                .schedule(Duration.ofNanos(environment.random().nextLong(tickInterval.toNanos() + 1)), this::tick);
        this.meters = new HostMeters(environment.meters(), name, replicas.values());
    }

    /** See {@link ReplicationHost#start}. */
    public static <R> Host<R> start(Environment environment, String name, Disk disk, StateStore<R> store) {
        LogRecovery recovery = LogRecovery.run(environment, name, disk);
        Host<R> host = new Host<>(environment, name, recovery, store);
        host.restoreReplicas(name);
        Arbiter.start(environment, name, disk);
        environment.rpc().receive(host.methods.batch(), host::receive);
        environment.rpc().receive(host.methods.pulse(), pulse -> {
            host.stalls.hearPulse(pulse.getSenderId());
            host.peers.notePulse(pulse.getSenderId());
        });
        environment.rpc().serve(host.methods.fetchEntries(), host.sources::fetchEntries);
        environment.rpc().serve(host.methods.snapshot(), host.sources::snapshot);
        return host;
    }

    private void restoreReplicas(String name) {
        Map<Long, StateMachine<R>> machines = new TreeMap<>(store.load());
        for (GroupLog log : logs.values()) {
            if (log.damage().exists()) {
                log.restate();
            }
            if (log.isBlank()) {
                remnants.add(log.groupId());
            } else {
                var _ = replica(log.groupId());
            }
        }
        machines.forEach((groupId, machine) -> {
            if (wasRemoved(groupId)) {
                store.destroy(groupId);
            } else {
                log(groupId).damage().expectRecords();
                replica(groupId).restore(machine);
            }
        });
        for (Replica<R> replica : replicas.values()) {
            // If it has ever known another member, the entries that added that one may be among the damaged.
            if (replica.log().damage().liesInHoles()
                    && replica.isAlone()
                    && replica.log().incarnations().getOthersCount() == 0) {
                throw SqlState.DATA_CORRUPTED.error(
                        "the " + name + " log fails its checksum, and group " + replica.id() + " has no other replica",
                        "Restore the data folder from a backup.");
            }
        }
        // The caller has to get its host before any machine is called.
        surroundings.environment().loop().execute(() -> ticks.run(true));
    }

    @Override
    public CompletableFuture<Void> create(long groupId, StateMachine<R> machine) {
        List<NodeRef> voters = machine.founders().orElseThrow().getVotersList();
        checkArgument(!voters.isEmpty() && voters.size() <= Members.MAX_VOTERS + 1, "a group has 1 to 4 founders");
        Replica<R> replica = adopt(groupId);
        if (replica == null) {
            return Futures.done();
        }
        return replica.create(machine, voters.getFirst().getId() == surroundings.selfId());
    }

    @Override
    public void expectNewGroupsFrom(long groupId) {
        firstNewGroupId = groupId;
    }

    @Override
    public void useArbiters(String hostName, Supplier<Map<String, Locality>> addresses) {
        peers.arbiters().use(hostName, addresses);
    }

    @Override
    public Optional<ReplicatedGroup<R>> group(long groupId) {
        return Optional.ofNullable(replicas.get(groupId));
    }

    @Override
    public List<ReplicatedGroup<R>> groups() {
        return List.copyOf(replicas.values());
    }

    @Override
    public boolean wasRemoved(long groupId) {
        return leaving.containsKey(groupId)
                || (remnants.contains(groupId) && log(groupId).isTombstone());
    }

    @Override
    public void evict(long groupId, GroupMembers members) {
        Replica<R> replica = replicas.get(groupId);
        if (replica != null && replica.isRemovedBy(members)) {
            supplant(groupId, members);
        }
    }

    @Override
    public void supplant(long groupId, GroupMembers members) {
        Replica<R> replica = replicas.get(groupId);
        if (replica != null && !replica.isApplying()) {
            remove(replica, members, () -> store.release(groupId));
        }
    }

    @Override
    public void dissolve(long groupId) {
        GroupLog log = logs.get(groupId);
        if (leaving.containsKey(groupId)) {
            leaving.put(groupId, DISSOLVED);
        } else if (log == null || !log.committedMembers().equals(DISSOLVED)) {
            remove(replica(groupId), DISSOLVED);
        }
    }

    @Override
    public void end(long groupId) {
        Replica<R> replica = replicas.get(groupId);
        if (replica != null) {
            remove(replica, ENDED);
        }
    }

    @Override
    public void leave(long groupId) {
        leave(groupId, Futures::done);
    }

    @Override
    public void leave(long groupId, Supplier<CompletableFuture<Void>> salvage) {
        Replica<R> replica = replicas.get(groupId);
        if (replica != null) {
            remove(replica, replica.log().committedMembers(), salvage);
        }
    }

    @Override
    public long leftAtIndex(long groupId) {
        return remnants.contains(groupId) && !log(groupId).committedMembers().equals(DISSOLVED)
                ? log(groupId).committedMembers().getIndex()
                : 0;
    }

    @Override
    public void forgetDeparture(long groupId) {
        if (leftAtIndex(groupId) != 0) {
            LOGGER.warn("this node left group {} in a history that is lost, and may join it again", groupId);
            bury(log(groupId), GroupMembers.getDefaultInstance());
        }
    }

    private boolean hasEnded(long groupId) {
        return remnants.contains(groupId) && log(groupId).committedMembers().equals(ENDED);
    }

    @Override
    public void withdraw(long groupId, Supplier<CompletableFuture<Void>> salvage) {
        Replica<R> replica = replicas.get(groupId);
        if (replica != null) {
            LogRemainder<R> remainder = giveUp(replica);
            remove(
                    replica,
                    replica.log().committedMembers(),
                    () -> remainder.apply().thenCompose(_ -> salvage.get()));
        }
    }

    /** Ends a replica whose history most voters have left. Any of the group's leaders can invite this node again. */
    void part(Replica<R> replica) {
        LOGGER.error(
                "most voters of group {} have gone on in another history, so this replica is replaced", replica.id());
        count(Event.PARTED);
        replica.incarnation().disown();
        LogRemainder<R> remainder = giveUp(replica);
        remove(replica, PARTED, () -> store.keepParted(replica.id(), remainder::apply));
    }

    /** What the machine of a replica whose history has ended cannot be given is set aside as suspect. */
    private LogRemainder<R> giveUp(Replica<R> replica) {
        replica.log().giveUp();
        Applier<R> applier = replica.applier();
        return new LogRemainder<>(
                surroundings.environment(),
                replica.log(),
                applier.hasState() ? applier.machine() : null,
                applier.appliedIndex());
    }

    @Override
    public long floor() {
        return surroundings.sharedLog().floor();
    }

    @Override
    public void raiseFloor(long time) {
        if (!closed) {
            surroundings.sharedLog().raiseFloor(time);
            peers.announceFloor(time);
        }
    }

    @Override
    public void reserveFloor(long time) {
        if (!closed) {
            surroundings.sharedLog().reserveFloor(time);
        }
    }

    @Override
    public void watchForStalls() {
        stalls.start();
    }

    @Override
    public void watchForLateness(LongSupplier overdueNanos) {
        surroundings
                .outbox()
                .delays()
                .reportWith(() -> Longs.max(
                        overdueNanos.getAsLong(),
                        stalls.overdueNanos(),
                        // Clients may wait for seconds while ticks are prompt. That makes it late, but no later than
                        // other saturated nodes.
                        Math.min(surroundings.environment().rpc().clientBacklogNanos(), tickInterval.toNanos()),
                        surroundings.sharedLog().writingNanos()));
    }

    @Override
    public boolean isFitForMoreLeaders() {
        return !surroundings.sharedLog().isSlow()
                && !stalls.areAllLate()
                && !probation.lasts(surroundings.environment().loop().nanoTime());
    }

    @Override
    public void onClosing(Runnable listener) {
        closingListener = listener;
    }

    @Override
    public Duration takeSyncTime() {
        return surroundings.sharedLog().takeSyncTime();
    }

    /** An entry may wait for an earlier append and then for its own, and each of those for the sync under way and then for its own. */
    @Override
    public long unloadedCommitNanos() {
        return 2 * (peers.farthestNanos() + 2 * surroundings.sharedLog().lastSyncNanos());
    }

    @Override
    public Duration hungFor() {
        return surroundings.sharedLog().hungFor();
    }

    @Override
    public LongStream laggingGroupIds() {
        return ticks.lagging().mapToLong(Replica::id);
    }

    @Override
    public CompletableFuture<Void> flush() {
        return flusher.flush();
    }

    @Override
    public boolean isSettingAside() {
        return !surroundings.sharedLog().drops().isEmpty();
    }

    @Override
    public boolean isDiskFull() {
        return surroundings.sharedLog().isDiskFull();
    }

    @Override
    public boolean hasNoRoom() {
        return surroundings.sharedLog().hasNoRoom();
    }

    @Override
    public void declineLeadership() {
        declining = true;
        peers.members().forEach(surroundings.outbox()::greet);
    }

    @Override
    public CompletableFuture<Void> shutDown() {
        closed = true;
        stalls.stop();
        List<CompletableFuture<Void>> stopped = List.copyOf(replicas.values()).stream()
                .map(Replica::stopCleanly)
                .toList();
        replicas.clear();
        sources.close();
        return Futures.all(stopped).thenCompose(_ -> surroundings.sharedLog().close());
    }

    /** The replica for a machine that the store has just made, or null, with the machine destroyed, if it has left. */
    @Nullable
    Replica<R> adopt(long groupId) {
        if (closed) {
            return null;
        }
        if (wasRemoved(groupId)) {
            store.destroy(groupId);
            return null;
        }
        return replica(groupId);
    }

    /** Drops a blank replica as a restart would. It leaves no tombstone, so the group can invite this node again. */
    void forget(Replica<R> replica) {
        LOGGER.info("forgetting the blank replica of group {}", replica.id());
        replicas.remove(replica.id());
        replica.stop();
        keepRemnant(replica.log());
    }

    void tickNext(Replica<R> replica) {
        ticks.add(replica);
    }

    void afterNextBeat(Runnable task) {
        inbox.afterNextBeat(task);
    }

    boolean isNew(long groupId) {
        return groupId >= firstNewGroupId;
    }

    /** Takes one of the few places for incoming snapshots, which {@link #endSnapshot} gives back. */
    boolean beginSnapshot() {
        boolean free = incomingSnapshots < 2;
        incomingSnapshots += free ? 1 : 0;
        return free;
    }

    void endSnapshot() {
        incomingSnapshots--;
    }

    void count(Event event) {
        meters.count(event);
    }

    /** Makes a failure in work that nobody waits for stop the node. */
    void haltOnFailure(CompletableFuture<?> work, String what) {
        var _ = work.exceptionally(failure -> {
            if (closed) {
                throw new CompletionException(failure);
            }
            throw surroundings.environment().halt(what + " failed", failure);
        });
    }

    private Replica<R> replica(long groupId) {
        remnants.remove(groupId);
        return replicas.computeIfAbsent(groupId, _ -> new Replica<>(this, log(groupId)));
    }

    private GroupLog log(long groupId) {
        return logs.computeIfAbsent(groupId, _ -> new GroupLog(surroundings.sharedLog(), groupId));
    }

    private void remove(Replica<R> replica, GroupMembers members) {
        remove(replica, members, Futures::done);
    }

    /** The log goes last: until the store is flushed, a crash may need it to apply a split again. */
    private void remove(Replica<R> replica, GroupMembers members, Supplier<CompletableFuture<Void>> salvage) {
        long groupId = replica.id();
        LOGGER.info("removing the replica of group {}", groupId);
        count(Event.REMOVED);
        replicas.remove(groupId);
        leaving.put(groupId, members);
        replica.stop();
        haltOnFailure(
                replica.transferEnded()
                        .thenCompose(_ -> salvage.get())
                        .thenCompose(_ -> {
                            store.destroy(groupId);
                            return flusher.flush();
                        })
                        .thenRun(() -> bury(replica.log(), requireNonNull(leaving.remove(groupId)))),
                "removing a replica");
    }

    private void bury(GroupLog log, GroupMembers members) {
        log.damage().clear();
        log.reset(GroupPosition.newBuilder().setMembers(members).build());
        // With a second copy in a later write, no one damaged record can bring the replica back.
        log.whenSynced(log::restate);
        keepRemnant(log);
    }

    private void keepRemnant(GroupLog log) {
        remnants.add(log.groupId());
        if (remnants.size() > MAX_REMNANTS) {
            Long oldest = remnants.iterator().next();
            remnants.remove(oldest);
            logs.remove(oldest);
        }
    }

    private void receive(GroupBatch batch) {
        if (closed) {
            return;
        }
        try {
            stalls.hear(batch);
            inbox.receive(batch);
            if (batch.getBeat().getLateIdsCount() > 0 && surroundings.contacts().isLateByTwo(surroundings.selfId())) {
                probation.noteLate(surroundings.environment().loop().nanoTime());
            }
            ticks.hurryIfChanged();
            closingListener.run();
        } catch (RuntimeException | AssertionError broken) {
            throw surroundings.environment().halt("replication failed", broken);
        }
    }

    private void rewind(String witness) {
        if (closed) {
            return;
        }
        LOGGER.error(
                "{} has seen this process at a later time, so it was restored with its memory. Its replicas rejoin",
                witness);
        count(Event.REWOUND);
        store.onRewound();
        firstNewGroupId = Long.MAX_VALUE;
        surroundings.outbox().beginAgain();
        List.copyOf(replicas.values()).forEach(Replica::rewind);
        surroundings.contacts().beginRun();
    }

    void receive(Session from, long groupId, Message message) {
        Replica<R> replica = replicas.get(groupId);
        if (replica == null && (isInvitation(groupId, message) || isDamagedRemnant(groupId))) {
            replica = replica(groupId);
        }
        if (replica != null) {
            replica.receive(from, message);
        } else if (wasRemoved(groupId)) {
            reportRemnant(from.node(), groupId, GroupMessage.Inquiry.getDefaultInstance());
        }
    }

    void receive(NodeRef sender, GroupMessage message) {
        long groupId = message.getGroupId();
        Replica<R> replica = isDamagedRemnant(groupId) ? replica(groupId) : replicas.get(groupId);
        if (replica != null) {
            replica.receive(sender, message);
        } else if (message.hasInquiry()) {
            reportRemnant(sender, groupId, message.getInquiry());
        }
    }

    private void reportRemnant(NodeRef asker, long groupId, GroupMessage.Inquiry inquiry) {
        if (!leaving.containsKey(groupId) && !hasEnded(groupId)) {
            GroupLog log = log(groupId);
            keepRemnant(log);
            CatchUp.report(surroundings, log, asker, inquiry, GroupMessage.Report.newBuilder());
        }
    }

    /** Whether the message shows that this node is a member, by members that are newer than any that removed it. */
    private boolean isInvitation(long groupId, Message message) {
        GroupLog log = logs.get(groupId);
        return !leaving.containsKey(groupId)
                && message.membersIndex()
                        > (log == null ? 0 : log.committedMembers().getIndex());
    }

    /** Its reports count for nothing, so it has to fetch what it lost. */
    private boolean isDamagedRemnant(long groupId) {
        return remnants.contains(groupId) && log(groupId).damage().exists() && !hasEnded(groupId);
    }

    /** A follower cannot replace a late leader if the third voter is late too, or away. The leader's own verdict then makes the majority. */
    private void yieldToQuickerFollowers() {
        for (Replica<R> replica : replicas.values()) {
            if (replica.isLeader()) {
                replica.successors().stream()
                        .filter(voter -> surroundings.contacts().isFoundLateBy(voter.getId()))
                        .findFirst()
                        .ifPresent(voter -> {
                            probation.noteLate(surroundings.environment().loop().nanoTime());
                            replica.transferLeadership(voter);
                        });
            }
        }
    }

    private void tick() {
        if (closed) {
            return;
        }
        surroundings.environment().loop().schedule(tickInterval, this::tick);
        surroundings.ticker().advance();
        surroundings.contacts().tick();
        stalls.tick();
        if (stalls.isFarBehind()) {
            yieldToQuickerFollowers();
        }
        boolean chores = surroundings.ticker().now() % CHORE_TICKS == 0;
        ticks.run(surroundings.sharedLog().hasNoRoom() || store.isStuck());
        peers.tick(ticks.anyRecovering());
        trimmer.tick(chores);
        if (chores) {
            ticks.wakeSome();
            sources.closeIdle();
            surroundings.sharedLog().checkDisk();
            surroundings.sharedLog().drops().setAside(store::setAside);
            restater.restateSome();
            meters.refresh();
        }
        if (surroundings.ticker().now() % RETRY_TICKS == 0
                && logs.values().stream().anyMatch(log -> log.damage().liesInHoles())) {
            surroundings.sharedLog().retryUnreadPages();
        }
    }
}
