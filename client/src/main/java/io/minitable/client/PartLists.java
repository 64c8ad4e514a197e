package io.minitable.client;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.CommitKeys;
import io.minitable.rpc.Messages;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Fits the list of a commit's parts into one entry of its home's log. The list need only cover the parts, so a long one loses its routes, and
 * its ranges are joined. The home then needs the controllers to tell them, and may tell some tablets that have no part.
 */
final class PartLists {
    static final int MAX_BYTES = 8 << 20;

    private PartLists() {}

    static List<CommitKeys> bounded(List<CommitKeys> parts) {
        if (fits(parts)) {
            return parts;
        }
        List<CommitKeys> ranges = parts.stream()
                .map(part -> part.toBuilder().clearRoutes().build())
                .sorted(Comparator.comparingLong(CommitKeys::getTableId)
                        .thenComparing(part -> Key.from(part.getKeys().getStart())))
                .toList();
        while (!fits(ranges)) {
            List<CommitKeys> joined = joinedInPairs(ranges);
            if (joined.size() == ranges.size()) {
                return ranges.stream().map(range -> over(range, KeyRange.ALL)).toList();
            }
            ranges = joined;
        }
        return ranges;
    }

    private static boolean fits(List<CommitKeys> parts) {
        return parts.stream().mapToLong(CommitKeys::getSerializedSize).sum() <= MAX_BYTES;
    }

    private static List<CommitKeys> joinedInPairs(List<CommitKeys> sorted) {
        List<CommitKeys> joined = new ArrayList<>();
        for (int i = 0; i < sorted.size(); i++) {
            CommitKeys first = sorted.get(i);
            if (i + 1 < sorted.size() && sorted.get(i + 1).getTableId() == first.getTableId()) {
                KeyRange left = Messages.range(first.getKeys());
                KeyRange right = Messages.range(sorted.get(++i).getKeys());
                joined.add(over(first, left.encloses(right) ? left : new KeyRange(left.start(), right.end())));
            } else {
                joined.add(first);
            }
        }
        return joined;
    }

    private static CommitKeys over(CommitKeys part, KeyRange keys) {
        return part.toBuilder().setKeys(Messages.of(keys)).build();
    }
}
