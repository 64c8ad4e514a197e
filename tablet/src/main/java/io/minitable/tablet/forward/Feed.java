package io.minitable.tablet.forward;

import io.minitable.core.CellSet;
import io.minitable.core.HashBand;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.core.KeyRangeMap.Part;
import io.minitable.core.Micros;
import io.minitable.protocol.Branch;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.Gap;
import io.minitable.protocol.Lineage;
import io.minitable.protocol.SentAhead;
import io.minitable.rpc.Messages;
import io.minitable.rpc.history.Lineages;
import io.minitable.tablet.api.LocalTablet;
import io.minitable.tablet.api.LocalTablet.LargeCommit;
import io.minitable.tablet.api.LocalTablets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What this node believes about one replica's frontiers, for one band of one tablet. */
final class Feed {
    /** Stands for no frontier. It is before all history, so only a snapshot helps. */
    static final long NOTHING = Long.MIN_VALUE;

    private static final long FIRST_SEGMENT_MICROS = Micros.PER_SECOND / 2;

    private final Id id;
    private final HashBand hashes;
    private final CellSet unsampledCells;
    private final KeyRange firstKeys;
    private final KeyRangeMap<Long> frontiers = new KeyRangeMap<>();
    /** Bulk messages acknowledged since the live one was sent, of which its answer may know nothing. */
    private final List<Advance> overtaking = new ArrayList<>();

    /** By large commit. */
    private final Map<CommitId, AheadTransfer> transfers = new HashMap<>();
    /** That of the latest live message, which the replica has taken if there are frontiers. */
    private @Nullable Branch sentBranch;

    record Id(long tableId, long tabletId, long shardId, long bandId) {}

    /**
     * The feed's tablet, as it is until the loop's next task.
     *
     * @param keys those that the tablet and the shard share
     * @param storedFrom a segment may start here or later
     * @param recentFrom a segment that starts here or later is read from memory
     */
    record Source(LocalTablet tablet, KeyRange keys, long storedFrom, long recentFrom) {
        /** How far the change log can take a frontier. */
        long endAfter(long frontier) {
            return tablet.settledAfter(frontier, Set.of());
        }
    }

    /** Frontiers of these keys that were at {@code from} or later have reached {@code to}. */
    record Advance(KeyRange keys, long from, long to) {}

    Feed(Id id, HashBand hashes, CellSet unsampledCells, KeyRange keys) {
        this.unsampledCells = unsampledCells;
        this.id = id;
        this.hashes = hashes;
        this.firstKeys = keys;
    }

    Id id() {
        return id;
    }

    boolean covers(KeyRange keys) {
        return firstKeys.encloses(keys);
    }

    HashBand hashes() {
        return hashes;
    }

    /** Those that its shard leaves out. They are NULL in all that it is sent. */
    CellSet unsampledCells() {
        return unsampledCells;
    }

    /** Empty if the tablet has left, or has split away from the shard, or does not capture the band or a cell yet. */
    Optional<Source> source(LocalTablets tablets) {
        LocalTablet tablet = tablets.find(id.tableId, firstKeys.start());
        if (tablet == null || tablet.id() != id.tabletId || !tablet.isConfirmed()) {
            return Optional.empty();
        }
        long storedFrom = tablet.completeFrom(hashes, unsampledCells).orElse(Long.MAX_VALUE);
        if (storedFrom > tablet.last()) {
            return Optional.empty();
        }
        long recentFrom = Math.clamp(tablet.tailFrom(), storedFrom, tablet.last());
        return tablet.range().intersection(firstKeys).map(keys -> new Source(tablet, keys, storedFrom, recentFrom));
    }

    /**
     * The lowest frontier that memory reaches back to. With none, an empty segment at the tablet's end asks for them. But a feed's first
     * segment begins a little earlier, where the last leader has most likely left off, which saves a new leader that round trip.
     */
    long liveFrom(Source source) {
        if (sentBranch == null && frontiers.size() == 0) {
            return Math.max(source.recentFrom, source.tablet.last() - FIRST_SEGMENT_MICROS);
        }
        return lowestFrontier(source.keys, source.recentFrom, source.tablet.last())
                .orElse(source.tablet.last());
    }

    /** The lowest frontier that only the stored log reaches back to, unless a commit holds it where it is. */
    OptionalLong catchUpFrom(Source source) {
        OptionalLong from = lowestFrontier(source.keys, source.storedFrom, source.recentFrom);
        return from.isPresent() && source.endAfter(from.getAsLong()) == from.getAsLong() ? OptionalLong.empty() : from;
    }

    /** The commit's transfer from the source as it is now, which may be a new one. */
    AheadTransfer transfer(CommitId commit, Source source, RandomGenerator random) {
        return transfers.compute(
                commit,
                (_, known) ->
                        known != null && known.isOf(source) ? known : new AheadTransfer(random.nextLong(), source));
    }

    /** The commits whose changes the replica has been sent, of those that are still wholly outside the change log. */
    List<LargeCommit> sentAhead(Source source) {
        if (transfers.isEmpty()) {
            return List.of();
        }
        List<LargeCommit> large = source.tablet.largeCommits();
        transfers.keySet().retainAll(large.stream().map(LargeCommit::id).toList());
        return large.stream()
                .filter(commit -> {
                    AheadTransfer transfer = transfers.get(commit.id());
                    return transfer != null && transfer.isComplete() && transfer.isOf(source);
                })
                .toList();
    }

    /** Ends the transfer of a commit that was {@link #sentAhead}, since the replica keeps it only until a segment has named it. */
    SentAhead name(LargeCommit commit) {
        return Objects.requireNonNull(transfers.remove(commit.id())).name();
    }

    /** The source's keys from the first that has this frontier on. A timestamp that goes in chunks is taken up there. */
    KeyRange keysFromFirstAt(Source source, long frontier) {
        for (Part<Long> part : frontiers.within(source.keys)) {
            if (part.value() == frontier) {
                return new KeyRange(part.range().start(), source.keys.end());
            }
        }
        return source.keys;
    }

    /** Whether the log could still bring some keys up from a frontier below this time. */
    boolean needsChangesBefore(Source source, long time) {
        return lowestFrontier(source.keys, source.storedFrom, time).isPresent();
    }

    /** Whether the replica has said that it has nothing of these keys. A segment is of no use to it until a snapshot has come. */
    boolean lacksAll() {
        return frontiers.size() == 1 && Long.valueOf(NOTHING).equals(frontiers.get(firstKeys.start()));
    }

    boolean hasFrontier() {
        return frontiers.size() > 0 && !lacksAll();
    }

    /** The keys that no log reaches back for, in order. */
    List<KeyRange> needingSnapshot(Source source) {
        KeyRangeMap<Boolean> needy = new KeyRangeMap<>();
        for (Part<Long> part : frontiers.within(source.keys)) {
            if (part.value() < source.storedFrom) {
                needy.put(part.range(), true);
            }
        }
        return needy.parts().stream().map(Part::range).toList();
    }

    /** The one frontier that the replica has for all the keys on the tablet's present branch, or else {@link #NOTHING}. */
    long onlyFrontier(Source source) {
        List<Part<Long>> parts = frontiers.within(source.keys);
        return parts.size() == 1
                        && parts.getFirst().range().equals(source.keys)
                        && parts.getFirst().value() >= source.storedFrom
                        && Lineages.tip(source.tablet.lineage()).equals(sentBranch)
                ? parts.getFirst().value()
                : NOTHING;
    }

    private OptionalLong lowestFrontier(KeyRange keys, long atLeast, long below) {
        long lowest = below;
        for (Part<Long> part : frontiers.overlapping(keys)) {
            if (part.value() >= atLeast) {
                lowest = Math.min(lowest, part.value());
            }
        }
        return lowest < below ? OptionalLong.of(lowest) : OptionalLong.empty();
    }

    /** Gives as much of the tablet's lineage as the replica needs. */
    Lineage liveSent(Lineage lineage) {
        overtaking.clear();
        boolean known = frontiers.size() > 0 && Lineages.tip(lineage).equals(sentBranch);
        sentBranch = Lineages.tip(lineage);
        return known ? Lineages.abridge(lineage, 1) : lineage;
    }

    void liveAnswered(Advance sent, List<Gap> gaps) {
        if (gaps.stream().anyMatch(Gap::getDeclined)) {
            forget();
        } else {
            frontiers.put(sent.keys, sent.to);
            for (Gap gap : gaps) {
                frontiers.put(Messages.range(gap.getKeys()), gap.hasFrontier() ? gap.getFrontier() : NOTHING);
            }
            overtaking.forEach(this::raise);
        }
    }

    /** Goes on from the frontier that the feed reached while it rested. */
    void wakeAt(KeyRange keys, long frontier) {
        frontiers.put(keys, frontier);
    }

    void bulkAnswered(Advance sent) {
        overtaking.add(sent);
        raise(sent);
    }

    private void raise(Advance advance) {
        for (Part<Long> part : frontiers.within(advance.keys)) {
            if (advance.from <= part.value() && part.value() < advance.to) {
                frontiers.put(part.range(), advance.to);
            }
        }
    }

    /** After a failure. No rows are read for this feed until the replica has answered again. */
    void forget() {
        frontiers.remove(KeyRange.ALL);
    }
}
