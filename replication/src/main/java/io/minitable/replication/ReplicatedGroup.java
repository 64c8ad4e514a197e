package io.minitable.replication;

import com.google.protobuf.ByteString;
import io.minitable.protocol.GroupMembers;
import io.minitable.protocol.NodeRef;
import io.minitable.rpc.NotLeaderException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The local replica of a group. */
public interface ReplicatedGroup<R> {
    /** The largest command that {@link #propose} takes. */
    int MAX_COMMAND_BYTES = 16 << 20;

    /** The group's id, which is never reused. */
    long id();

    /** Whether this replica leads, and has applied everything that earlier leaders committed. */
    boolean isLeader();

    /** The leader as far as this replica knows. It may be this node, before {@link #isLeader}. */
    Optional<NodeRef> leader();

    /** The current term. */
    long term();

    /** The committed members. Their index rises with each change, forced ones included. */
    GroupMembers members();

    /** The members as of an index that is being applied: the founders of a child split off there. */
    GroupMembers membersAt(long index);

    /** How many entries of the log the machine has not been given yet. */
    long unappliedEntries();

    /** Whether the machine is on its way through committed entries. They may be the last copy, so it should not be ended yet. */
    boolean isApplying();

    /** Unless there is enough, commands use the last of some disks, so propose only small ones that are needed. */
    Room room();

    /** How far this replica has come, and what it waits for. */
    ReplicaStatus status();

    /**
     * Commits and applies a command that is not empty. Nothing was appended if it fails with {@link
     * NotLeaderException}, for overload (53000) or for its size (54000). With 40003 leadership ended
     * first, and the command may yet be applied.
     */
    CompletableFuture<R> propose(ByteString command);

    /**
     * Completes once the machine has been given every command that was committed before the call.
     * Calls share round trips. Fails with {@link NotLeaderException}, or for overload.
     */
    CompletableFuture<Void> readBarrier();

    /** Empty unless this replica {@link #isLeader}. Its time rises with the floors of most voters, and needs no entry. */
    Optional<Closing> closing();

    /** Asks the leader to hand over to another voter, unless that one lags. It gives up after a second; watch the leader. */
    void transferLeadership(NodeRef target);

    /** The other voters that are heard from, the best successor first. */
    List<NodeRef> successors();

    /**
     * Asks the leader to move the group to one, two or three voters, a safe step at a time. New nodes
     * need no preparation. The wish ends with this leadership, which is handed over if this node is
     * not wanted, and adds no node after 3 s, so repeat it at the current leader until {@link #members} matches.
     */
    void setVoters(List<NodeRef> wanted);

    /**
     * Starts the child of a split that the machine made when it applied {@code index}. The replica
     * beside this group's leader stands for election at once. If the child has already left this
     * node, its state is destroyed instead. May be called from {@link StateMachine#apply}, or later.
     */
    void split(long index, long childId, StateMachine<R> child);

    /**
     * Makes this replica the only voter, with all of its log committed. Whatever only the other
     * replicas had is lost, and they remove themselves when they next hear of this one.
     */
    CompletableFuture<Void> force();

    /** Destroys this replica's state, which is damaged, and fetches another replica's. */
    void rebuild();

    /** What its log has. */
    HeldEntries entries();
}
