package io.minitable.replication.exchange;

import io.minitable.replication.consensus.Ticker;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** The entries that replicas on other nodes are about to ask for, because they are catching up. */
public final class Retention {
    private static final int CLAIM_TICKS = 600;

    private final Ticker ticker;
    private final Map<Reader, Claim> claims = new LinkedHashMap<>();

    public Retention(Ticker ticker) {
        this.ticker = ticker;
    }

    /** Asks to keep a group's entries after an index, in place of what the same node asked before. */
    public void claim(long groupId, long nodeId, long afterIndex) {
        claims.put(new Reader(groupId, nodeId), new Claim(afterIndex, ticker.now()));
    }

    /** Drops the claims that were not renewed, and gives the lowest index that each group's others name. */
    public Map<Long, Long> lowestByGroup() {
        claims.values().removeIf(claim -> ticker.since(claim.tick()) > CLAIM_TICKS);
        Map<Long, Long> lowest = new HashMap<>();
        claims.forEach((reader, claim) -> lowest.merge(reader.groupId(), claim.afterIndex(), Math::min));
        return lowest;
    }

    /** Ends a node's claim, as it has caught up. */
    void release(long groupId, long nodeId) {
        if (!claims.isEmpty()) {
            claims.remove(new Reader(groupId, nodeId));
        }
    }

    private record Reader(long groupId, long nodeId) {}

    private record Claim(long afterIndex, long tick) {}
}
