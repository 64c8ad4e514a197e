package io.minitable.replication.consensus;

import io.minitable.protocol.NodeRef;
import java.util.List;

/** What the beats of one generation of a peer have said. It holds for every group that has heard from that generation. */
public final class Session {
    private final NodeRef node;
    final long generation;
    long heardTick;

    /** The latest of this node's rounds that the peer had seen. */
    long echo;

    /** The highest floor that the peer had synced. */
    long syncedFloor;

    boolean diskFull;
    boolean diskSlow;
    boolean noRoom;
    boolean stuck;
    int coldTicks;

    /** The nodes that the peer takes for stalled. */
    List<Long> suspectIds = List.of();

    /** The nodes that the peer takes for late. */
    List<Long> lateIds = List.of();

    /** The peer has gone on to another generation, so no more beats are expected. */
    boolean ended;

    Session(NodeRef node, long generation) {
        this.node = node;
        this.generation = generation;
    }

    public NodeRef node() {
        return node;
    }
}
