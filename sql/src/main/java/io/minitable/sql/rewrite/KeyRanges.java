package io.minitable.sql.rewrite;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Sets of keys, each as a list of ranges that are in order and do not overlap. */
public final class KeyRanges {
    private KeyRanges() {}

    /** The set of these ranges, which may come in any order. Those that only touch stay apart, so that single keys stay single. */
    public static List<KeyRange> union(Collection<KeyRange> ranges) {
        List<KeyRange> merged = new ArrayList<>();
        for (KeyRange range : ImmutableList.sortedCopyOf(Comparator.comparing(KeyRange::start), ranges)) {
            if (merged.isEmpty() || !merged.getLast().overlaps(range)) {
                merged.add(range);
            } else if (range.endsAfter(merged.getLast())) {
                merged.add(new KeyRange(merged.removeLast().start(), range.end()));
            }
        }
        return merged;
    }

    public static boolean contains(List<KeyRange> ranges, Key key) {
        int found = Collections.binarySearch(Lists.transform(ranges, KeyRange::start), key);
        return found >= 0 || (found < -1 && ranges.get(-found - 2).contains(key));
    }

    static List<KeyRange> intersection(List<KeyRange> some, List<KeyRange> others) {
        List<KeyRange> common = new ArrayList<>();
        for (int one = 0, other = 0; one < some.size() && other < others.size(); ) {
            some.get(one).intersection(others.get(other)).ifPresent(common::add);
            if (some.get(one).endsAfter(others.get(other))) {
                other++;
            } else {
                one++;
            }
        }
        return common;
    }
}
