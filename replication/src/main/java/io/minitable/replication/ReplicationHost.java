package io.minitable.replication;

import io.minitable.core.Locality;
import io.minitable.protocol.GroupMembers;
import io.minitable.replication.disk.Disk;
import io.minitable.replication.group.Host;
import io.minitable.rpc.Environment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * The replicas of one role on one node. Replicas come by {@link #create}, by a split, or by
 * themselves when a leader names this node as a member; and go by themselves once they are removed.
 */
public interface ReplicationHost<R> {
    /**
     * Recovers the log and starts every replica that the log or the store knows. Blocks meanwhile.
     *
     * @param name tells apart the hosts of one node, and is the same on all members of a group
     */
    static <R> ReplicationHost<R> start(Environment environment, String name, Disk disk, StateStore<R> store) {
        return Host.start(environment, name, disk, store);
    }

    /**
     * Starts a founder of a new group, whose machine the store has just made, with applied index 0.
     * Completes when the replica is durable. If the group has already left this node, the machine is
     * destroyed instead.
     */
    CompletableFuture<Void> create(long groupId, StateMachine<R> machine);

    /**
     * Says that the group ids from this one on were given out after this process started. Their replicas cannot have
     * voted in an earlier incarnation, so they wait to hear from nobody, however they come to this node.
     */
    void expectNewGroupsFrom(long groupId);

    /**
     * Names the nodes that may arbitrate for this one: hosts of another name, which so share no group with it. Without
     * them a restarted replica waits for every member that has not been replaced. They are given by address, in a fixed order.
     */
    void useArbiters(String hostName, Supplier<Map<String, Locality>> addresses);

    /** The local replica of a group. It may have no state yet. */
    Optional<ReplicatedGroup<R>> group(long groupId);

    /** All local replicas, by rising id. */
    List<ReplicatedGroup<R>> groups();

    /** Whether a replica of the group was removed from this node, and none has come since. */
    boolean wasRemoved(long groupId);

    /** Removes the local replica if {@code members} are committed, newer than its own, and omit it. */
    void evict(long groupId, GroupMembers members);

    /** Removes a local replica of a history that is lost, whose members may be newer than those of the group that goes on. */
    void supplant(long groupId, GroupMembers members);

    /** Ends a group for good. Replicas on other nodes follow when they next ask this one. */
    void dissolve(long groupId);

    /**
     * Ends the local replica for good, and never answers for the group again. So the other replicas are not removed, and
     * cannot take this node's silence about what it had promised for an empty log.
     */
    void end(long groupId);

    /** Removes the local replica though its group has not asked for that, once the store has released it. */
    void leave(long groupId);

    /** The index of the members by which this node left the group, or above all if it ended. It is 0 if it has not, or the group was dissolved. */
    long leftAtIndex(long groupId);

    /** Lets the group invite this node again, as if it had never left. Only for a departure in a history that the group has lost. */
    void forgetDeparture(long groupId);

    /**
     * Takes the local replica out of a group that has been given up, and tells the other members nothing, since they would
     * remove theirs. The machine is given the rest of the log, committed or not. Then {@code salvage} runs, and once that
     * has completed the state is destroyed. After a restart the replica is back, unless the destruction was durable.
     */
    void withdraw(long groupId, Supplier<CompletableFuture<Void>> salvage);

    /** Like {@link #leave(long)}, but the log stays until {@code salvage} has completed. Its entries are not set aside as suspect. */
    void leave(long groupId, Supplier<CompletableFuture<Void>> salvage);

    /**
     * The highest time that this node has raised its floor to, or has heard of. A state machine that gives each new
     * command a time above the floor never gives one at or below a {@link Closing#time}.
     */
    long floor();

    /** Raises the floor and tells the peers, in one message each for all groups. Beyond the reserve that takes a sync too. */
    void raiseFloor(long time);

    /** Lets the floor rise to this time without a sync. After a restart it stands there, so keep it just ahead of the clock. */
    void reserveFloor(long time);

    /**
     * Has the followers replace a leader as soon as they agree that its node has stalled, long before the usual timeout. That is for
     * groups whose leaders are cheap to change. All the hosts of one name must call it, or none.
     */
    void watchForStalls();

    /**
     * After {@link #watchForStalls}, has them also replace a leader whose node is heard, but far later than the others.
     *
     * @param overdueNanos by how much the state machines' own work is overdue just now. It is asked for each beat, so it must be quick.
     */
    void watchForLateness(LongSupplier overdueNanos);

    /** Whether a handover to this node would be quick, and its peers have not lately taken it for late. */
    boolean isFitForMoreLeaders();

    /** The listener runs whenever a {@link Closing#time} may have risen. It must be quick. */
    void onClosing(Runnable listener);

    /** The mean time of the log's syncs since the last call, with any that is under way. */
    Duration takeSyncTime();

    /** The longest that an entry would take to commit on servers with nothing else to do, by the last sync and the farthest peer. */
    long unloadedCommitNanos();

    /** For how long a write of the log has hung, or zero. Meanwhile the node is silent to its peers. */
    Duration hungFor();

    /** The replicas that are not {@link ReplicaStatus#caughtUp}. */
    LongStream laggingGroupIds();

    /** Flushes the store, and so lets the log be trimmed up to here without another flush. */
    CompletableFuture<Void> flush();

    /** Whether the log has dropped entries that {@link StateStore#setAside} has yet to take. */
    boolean isSettingAside();

    /** Whether the disk is so full that users' writes should be refused. */
    boolean isDiskFull();

    /** Whether it is so full that the replicas fall behind. */
    boolean hasNoRoom();

    /** Tells the peers to hand this node no more leaders, since it is about to stop. */
    void declineLeadership();

    /** Stops every replica at once, and completes when the log says that they stopped cleanly. */
    CompletableFuture<Void> shutDown();
}
