package io.minitable.tablet.forward;

import io.minitable.core.CellSet;
import io.minitable.core.HashBand;
import io.minitable.core.KeyRange;
import io.minitable.protocol.NodeRef;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A sample server, and the feeds that go to it. */
final class Peer {
    private final Set<Feed.Id> resting = new HashSet<>();
    private NodeRef node;
    private @Nullable List<Feed> active;
    private List<Long> shardIds = List.of();
    private Map<Feed.Id, Feed> feeds = new LinkedHashMap<>();
    private Map<Feed.Id, Feed> nextFeeds = new LinkedHashMap<>();

    Peer(NodeRef node) {
        this.node = node;
    }

    String address() {
        return node.getAddress();
    }

    /** Those that do not rest, by tablet, then shard, then band. */
    Collection<Feed> feeds() {
        if (active == null) {
            active = feeds.values().stream()
                    .filter(feed -> !resting.contains(feed.id()))
                    .toList();
        }
        return active;
    }

    boolean has(Feed feed) {
        return feed.equals(feeds.get(feed.id()));
    }

    boolean hasNoFeeds() {
        return feeds.isEmpty();
    }

    List<Long> shardIds() {
        return shardIds;
    }

    void rest(Feed feed) {
        resting.add(feed.id());
        active = null;
    }

    void wake(Feed feed) {
        resting.remove(feed.id());
        active = null;
    }

    /** Names a feed for the coming plan. One that exists keeps what it knows, unless its tablet has grown. */
    void plan(NodeRef current, Feed.Id id, HashBand hashes, CellSet unsampledCells, KeyRange keys) {
        node = current;
        Feed known = feeds.get(id);
        nextFeeds.put(id, known != null && known.covers(keys) ? known : new Feed(id, hashes, unsampledCells, keys));
    }

    /** Drops the feeds that were not planned since the last call. */
    void adoptPlan() {
        feeds = nextFeeds;
        active = null;
        shardIds = feeds.keySet().stream().map(Feed.Id::shardId).distinct().toList();
        nextFeeds = new LinkedHashMap<>();
    }
}
