package io.minitable.rpc.history;

import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap.Part;
import io.minitable.protocol.Lineage;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * How far two replicas have the same history of some keys.
 *
 * @param time that of the last entry that both have; empty if they list no branch in common
 * @param completeUntil up to this time the second has every write of the first; empty if {@code time} is
 * @param isFork whether each has gone its own way since, so that neither is merely behind
 */
public record Parting(KeyRange keys, OptionalLong time, OptionalLong completeUntil, boolean isFork) {
    /** For keys of which nothing can be said. */
    public static Parting unknown(KeyRange keys) {
        return new Parting(keys, OptionalLong.empty(), OptionalLong.empty(), false);
    }

    /** One for each stretch of the keys that both hold. */
    public static List<Parting> of(KeyRange keys, Lineage lineage, KeyRange otherKeys, Lineage other) {
        List<Parting> partings = new ArrayList<>();
        for (Part<Lineage> way : MergedLineages.pieces(keys, lineage)) {
            way.range().intersection(otherKeys).stream()
                    .flatMap(shared -> MergedLineages.pieces(shared, other).stream())
                    .forEach(otherWay -> partings.add(of(otherWay.range(), way.value(), otherWay.value())));
        }
        return partings;
    }

    private static Parting of(KeyRange keys, Lineage one, Lineage other) {
        if (one.getBranchesList().stream().noneMatch(other.getBranchesList()::contains)) {
            return unknown(keys);
        }
        long time = Lineages.fork(one, other);
        return new Parting(
                keys,
                OptionalLong.of(time),
                OptionalLong.of(Lineages.completeUntil(one, other)),
                time < Lineages.lastEntry(one) && time < Lineages.lastEntry(other));
    }
}
