package io.minitable.replication.exchange;

import io.minitable.protocol.GroupBatch;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Notices a process that was restored with its memory, and so never started again. Each pair of processes counts its
 * round trips, and each batch tells the receiver how far the sender has seen it count. A count rises only with the
 * other's help, so a process that went back cannot catch up unnoticed.
 */
public final class Rounds {
    private static final int RUNS_A_PEER = 8;
    private static final long ENDED = Long.MAX_VALUE;

    private final Map<Long, Peer> peers = new HashMap<>();
    private long run;

    /** What a batch shows. */
    public enum Finding {
        IN_STEP,
        /** The batch is late, or its sender has gone back in time and may append what differs from its earlier entries. */
        SENDER_BEHIND,
        /** The sender last heard from another run of this node, and so has not said how far it has seen this one. */
        FOR_ANOTHER_RUN,
        /** The sender has seen this process further on than it is. */
        REWOUND
    }

    Rounds(long run) {
        this.run = run;
    }

    /** Tells this run of the process from all others. */
    public long run() {
        return run;
    }

    void beginRun(long newRun) {
        run = newRun;
    }

    /** The present round with a peer. */
    public long with(long peerId) {
        return peer(peerId).round;
    }

    void stamp(GroupBatch.Builder batch) {
        Peer peer = peer(batch.getReceiverId());
        batch.setStamp(GroupBatch.Stamp.newBuilder().setRun(run).setRound(peer.round));
        Map.Entry<Long, Long> latest = peer.seen.lastEntry();
        if (latest != null) {
            batch.setEcho(GroupBatch.Stamp.newBuilder().setRun(latest.getKey()).setRound(latest.getValue()));
        }
    }

    public Finding receive(GroupBatch batch) {
        Peer peer = peer(batch.getSender().getId());
        GroupBatch.Stamp stamp = batch.getStamp();
        long furthest = Math.max(stamp.getRound(), peer.seen.getOrDefault(stamp.getRun(), 0L));
        peer.seen.putLast(stamp.getRun(), furthest);
        if (peer.seen.size() > RUNS_A_PEER) {
            peer.seen.pollFirstEntry();
        }
        GroupBatch.Stamp echo = batch.getEcho();
        if (batch.hasEcho() && echo.getRun() != run) {
            return Finding.FOR_ANOTHER_RUN;
        } else if (echo.getRound() > peer.round) {
            return Finding.REWOUND;
        } else if (stamp.getRound() < furthest) {
            return Finding.SENDER_BEHIND;
        }
        if (echo.getRound() == peer.round) {
            peer.round++;
            if (peer.answeringRun != stamp.getRun()) {
                peer.seen.replace(peer.answeringRun, ENDED);
                peer.answeringRun = stamp.getRun();
            }
        }
        return Finding.IN_STEP;
    }

    private Peer peer(long nodeId) {
        return peers.computeIfAbsent(nodeId, _ -> new Peer());
    }

    private static final class Peer {
        /** The highest round of each of its runs. The last is that of its latest batch. */
        final SequencedMap<Long, Long> seen = new LinkedHashMap<>();

        long round = 1;

        /** The run that ended the last round. One that ends a later round began after it. */
        long answeringRun;
    }
}
