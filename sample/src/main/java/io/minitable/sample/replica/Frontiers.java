package io.minitable.sample.replica;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.core.KeyRangeMap.Part;
import io.minitable.rpc.history.Track;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The frontiers of one band of one replica, by key range, and the lowest of them. A range may follow a {@link Track}. */
final class Frontiers {
    private final KeyRange keys;
    private final KeyRangeMap<Frontier> frontiers = new KeyRangeMap<>();

    /** No frontier is below this one, and those of all earlier keys are above it. Frontiers only rise, so that stays true. */
    private @Nullable Part<Long> lowest;

    private record Frontier(long fixed, @Nullable Track track) {
        long time() {
            return track == null ? fixed : track.last();
        }

        void endTrack() {
            if (track != null) {
                track.end();
            }
        }
    }

    Frontiers(KeyRange keys) {
        this.keys = keys;
    }

    @Nullable
    Long get(Key key) {
        Frontier frontier = frontiers.get(key);
        return frontier == null ? null : frontier.time();
    }

    List<Part<Long>> within(KeyRange range) {
        return frontiers.within(range).stream().map(Frontiers::fixed).toList();
    }

    List<KeyRange> gaps(KeyRange range) {
        return frontiers.gaps(range);
    }

    /** Raises a part that has just this range and stands at {@code from}, and says whether there was one. */
    boolean raiseExactly(KeyRange range, long from, long to) {
        return replace(range, from, new Frontier(to, null));
    }

    private boolean replace(KeyRange range, long from, Frontier next) {
        Frontier before = frontiers.get(range.start());
        if (before == null || before.time() != from || !frontiers.replace(range, before, next)) {
            return false;
        }
        before.endTrack();
        return true;
    }

    /** For keys that all have a frontier, none of which is above this one. */
    void raise(KeyRange range, long to) {
        put(range, new Frontier(to, null));
    }

    void set(KeyRange range, long time) {
        raise(range, time);
        lowest = null;
    }

    /** Has the range follow the track, if all of it stands at the track's time. Otherwise it ends the track. */
    void follow(KeyRange range, Track track) {
        Frontier following = new Frontier(0, track);
        if (replace(range, track.last(), following)) {
            return;
        }
        if (gaps(range).isEmpty() && within(range).stream().allMatch(part -> part.value() == track.last())) {
            put(range, following);
        } else {
            track.end();
        }
    }

    private void put(KeyRange range, Frontier frontier) {
        remove(range);
        frontiers.put(range, frontier);
    }

    void remove(KeyRange range) {
        frontiers.overlapping(range).forEach(part -> part.value().endTrack());
        frontiers.remove(range);
    }

    /**
     * The first range at the lowest frontier. It is asked for after each of a tick's messages, and all those calls together walk the
     * ranges twice: once to see that the last has left the old frontier, and once to find the new one.
     */
    Part<Long> lowest() {
        Part<Long> known = lowest;
        lowest = known == null ? null : firstAt(known.value(), known.range().start());
        if (lowest == null) {
            lowest = new Part<>(keys, Long.MAX_VALUE);
            for (Part<Frontier> part : frontiers.partsFrom(KeyRange.ALL.start())) {
                lowest = part.value().time() < lowest.value() ? fixed(part) : lowest;
            }
        }
        return lowest;
    }

    private @Nullable Part<Long> firstAt(long time, Key from) {
        Part<Frontier> first = frontiers.partAt(from);
        for (Part<Frontier> part :
                frontiers.partsFrom(first == null ? from : first.range().start())) {
            if (part.value().time() == time) {
                return fixed(part);
            }
        }
        return null;
    }

    KeyRangeMap<Long> copy() {
        KeyRangeMap<Long> copy = new KeyRangeMap<>();
        frontiers.parts().forEach(part -> copy.put(part.range(), part.value().time()));
        return copy;
    }

    private static Part<Long> fixed(Part<Frontier> part) {
        return new Part<>(part.range(), part.value().time());
    }
}
