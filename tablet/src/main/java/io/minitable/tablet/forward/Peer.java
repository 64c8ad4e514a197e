package io.minitable.tablet.forward;

import io.minitable.core.HashBand;
import io.minitable.core.KeyRange;
import io.minitable.protocol.NodeRef;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/** A sample server, and the feeds that go to it. */
final class Peer {
    private NodeRef node;
    private Map<Feed.Id, Feed> feeds = new LinkedHashMap<>();
    private Map<Feed.Id, Feed> nextFeeds = new LinkedHashMap<>();

    Peer(NodeRef node) {
        this.node = node;
    }

    String address() {
        return node.getAddress();
    }

    /** By tablet, then shard, then band. */
    Collection<Feed> feeds() {
        return feeds.values();
    }

    /** Names a feed for the coming tick. One that exists keeps what it knows, unless its tablet has grown. */
    void plan(NodeRef current, Feed.Id id, HashBand hashes, KeyRange keys) {
        node = current;
        Feed known = feeds.get(id);
        nextFeeds.put(id, known != null && known.covers(keys) ? known : new Feed(id, hashes, keys));
    }

    /** Drops the feeds that were not planned since the last call. */
    void adoptPlan() {
        feeds = nextFeeds;
        nextFeeds = new LinkedHashMap<>();
    }
}
