package io.minitable.sample.replica;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.core.KeyRangeMap.Part;
import io.minitable.protocol.ClockEra;
import io.minitable.protocol.RowChange;
import io.minitable.rpc.history.Track;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The floors and frontiers of one band of one replica, and the rules by which messages move them. */
final class Coverage {
    private final KeyRange keys;
    private final KeyRangeMap<Long> floors = new KeyRangeMap<>();
    /** Covers the same keys as the floors, and is nowhere below them. */
    private final Frontiers frontiers;

    private final CommonEra era;

    /** The keys that have no floor. A backfill changes them thousands of times, so they are not found by a walk. */
    private final KeyRangeMap<Boolean> missing = new KeyRangeMap<>();

    /** Null while a floor that is gone may have been the highest. */
    private @Nullable Long highestFloor;

    private @Nullable Window window;

    /**
     * The timestamps at which the band can be read, provided that no range is missing.
     *
     * @param slowest a range that is at the lowest frontier
     */
    record Window(long floor, long frontier, KeyRange slowest, List<KeyRange> missing) {
        boolean contains(long watermark) {
            return missing.isEmpty() && floor <= watermark && watermark <= frontier;
        }
    }

    /** A part of a segment that does not connect: its frontier is before the segment's start, or it has none. */
    record Gap(KeyRange keys, OptionalLong frontier) {}

    /** The changes of a segment that are new, and the parts of it that were left out. */
    record Outcome(List<RowChange> fresh, List<Gap> gaps) {}

    /** Coverage as a checkpoint has it. */
    Coverage(KeyRange keys, KeyRangeMap<Long> savedFloors, KeyRangeMap<Long> savedFrontiers) {
        this.keys = keys;
        this.frontiers = new Frontiers(keys);
        this.era = new CommonEra(keys);
        missing.put(keys, true);
        for (Part<Long> floor : savedFloors.within(keys)) {
            install(floor.range(), floor.value());
            savedFrontiers.within(floor.range()).forEach(part -> frontiers.set(part.range(), part.value()));
        }
    }

    /** Raises the frontiers that a segment connects to. The caller must store the fresh changes in the same task. */
    Outcome acceptSegment(KeyRange range, long from, long to, ClockEra segmentEra, List<RowChange> changes) {

        // Each tablet sends a segment for each band at each tick, and nearly all of them follow on from its last.
        if (from <= to && frontiers.raiseExactly(range, from, to)) {
            era.reached(range, segmentEra);
            return new Outcome(changes, List.of());
        }
        List<Part<Long>> parts = frontiers.within(range);
        List<Gap> gaps = new ArrayList<>();
        frontiers.gaps(range).forEach(gap -> gaps.add(new Gap(gap, OptionalLong.empty())));
        List<RowChange> fresh = aboveFrontiers(from, changes);
        for (Part<Long> part : parts) {
            if (part.value() < from) {
                gaps.add(new Gap(part.range(), OptionalLong.of(part.value())));
            } else if (part.value() <= to) {
                frontiers.raise(part.range(), to);
                era.reached(part.range(), segmentEra);
            }
        }
        return new Outcome(fresh, gaps);
    }

    /** As {@link Frontiers#follow}. */
    void follow(KeyRange range, Track track) {
        frontiers.follow(range, track);
    }

    private List<RowChange> aboveFrontiers(long from, List<RowChange> changes) {
        List<RowChange> fresh = new ArrayList<>();
        for (RowChange change : changes) {
            Long frontier = frontiers.get(Key.from(change.getKey()));
            if (frontier != null && from <= frontier && frontier < change.getTimestamp()) {
                fresh.add(change);
            }
        }
        return fresh;
    }

    /** The parts of a snapshot that are news: those with no frontier, or one before it. */
    List<KeyRange> wantedFromSnapshot(KeyRange range, long at) {
        KeyRangeMap<Boolean> wanted = new KeyRangeMap<>();
        wanted.put(range, true);
        for (Part<Long> part : frontiers.within(range)) {
            if (part.value() >= at) {
                wanted.remove(part.range());
            }
        }
        return wanted.parts().stream().map(Part::range).toList();
    }

    /** The range's rows are about to be replaced. Until {@link #install}, it is missing. */
    void withdraw(KeyRange range) {
        removeFloors(range);
        range.intersection(keys).ifPresent(own -> missing.put(own, true));
        frontiers.remove(range);
        window = null;
    }

    private void removeFloors(KeyRange range) {
        if (!floors.overlapping(range).isEmpty()) {
            floors.remove(range);
            highestFloor = null;
        }
    }

    void install(KeyRange range, long at) {
        removeFloors(range);
        if (highestFloor != null) {
            highestFloor = Math.max(highestFloor, at);
        }
        missing.remove(range);
        floors.put(range, at);
        frontiers.set(range, at);
        era.forget(range);
        window = null;
    }

    /** Raises the floors to a cut that is at or below every frontier, and says whether any was lower. */
    boolean raiseFloors(long cut) {
        if (cut > window().frontier) {
            throw new IllegalStateException("a fold at " + cut + " would pass a frontier: " + window());
        }
        List<Part<Long>> lower =
                floors.parts().stream().filter(part -> part.value() < cut).toList();
        lower.forEach(part -> floors.put(part.range(), cut));
        highestFloor = null;
        window = null;
        return !lower.isEmpty();
    }

    Optional<ClockEra> era() {
        return era.get();
    }

    KeyRangeMap<Long> frontiers() {
        return frontiers.copy();
    }

    /** The highest floor and the lowest frontier among the ranges that have them. */
    Window window() {
        Part<Long> slowest = frontiers.lowest();
        if (highestFloor == null) {
            highestFloor = floors.parts().stream().mapToLong(Part::value).max().orElse(Long.MIN_VALUE);
        }
        if (window == null) {
            window = new Window(
                    highestFloor,
                    slowest.value(),
                    slowest.range(),
                    missing.parts().stream().map(Part::range).toList());
        } else if (window.frontier != slowest.value() || !window.slowest.equals(slowest.range())) {
            window = new Window(window.floor, slowest.value(), slowest.range(), window.missing);
        }
        return window;
    }
}
