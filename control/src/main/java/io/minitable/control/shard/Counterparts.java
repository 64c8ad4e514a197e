package io.minitable.control.shard;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.ShardDescriptor;
import io.minitable.rpc.Messages;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Pairs the shards of a table that serve with those that are being built to replace them. */
final class Counterparts {
    private final NavigableMap<Key, ShardDescriptor> serving = new TreeMap<>();
    private final NavigableMap<Key, ShardDescriptor> building = new TreeMap<>();

    Counterparts(List<ShardDescriptor> shards) {
        if (shards.stream().anyMatch(ShardDescriptor::getBuilding)) {
            shards.forEach(shard -> (shard.getBuilding() ? building : serving)
                    .put(Key.from(shard.getKeys().getStart()), shard));
        }
    }

    /** The shards that are being built to replace a serving one, or that one that is being built will replace, in key order. */
    List<ShardDescriptor> of(ShardDescriptor shard) {
        if (building.isEmpty()) {
            return List.of();
        }
        NavigableMap<Key, ShardDescriptor> others = shard.getBuilding() ? serving : building;
        KeyRange keys = Messages.range(shard.getKeys());
        List<ShardDescriptor> found = new ArrayList<>();
        Key first = Objects.requireNonNullElse(others.floorKey(keys.start()), keys.start());
        for (Map.Entry<Key, ShardDescriptor> other : others.tailMap(first, true).entrySet()) {
            if (keys.overlaps(Messages.range(other.getValue().getKeys()))) {
                found.add(other.getValue());
            } else if (!other.getKey().equals(first)) {
                break;
            }
        }
        return found;
    }

    /** Whether it serves, and is neither splitting nor merging. */
    boolean isAtRest(ShardDescriptor shard) {
        return !shard.getBuilding() && of(shard).isEmpty();
    }
}
