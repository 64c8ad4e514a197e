package io.minitable.tablet.api;

import io.minitable.core.KeyRange;
import java.util.List;

/** All the changes to some keys, in the band that was asked for, with {@code from < timestamp <= to}, oldest first. */
public record Changes(KeyRange keys, long from, long to, List<Change> changes) {
    public static Changes none(KeyRange keys, long at) {
        return new Changes(keys, at, at, List.of());
    }

    /** Whether nothing was left out for want of room. */
    public boolean reach(KeyRange wantedKeys, long wantedTo) {
        return to == wantedTo && keys.equals(wantedKeys);
    }
}
