package io.minitable.rpc.history;

import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.core.KeyRangeMap.Part;
import io.minitable.protocol.Branch;
import io.minitable.protocol.Lineage;
import io.minitable.protocol.LostWrites;
import io.minitable.protocol.WitnessedKeys;
import io.minitable.rpc.Messages;
import io.minitable.rpc.history.Lineages.Relation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Remembers the furthest lineage that it has heard for each key of one table, and judges others by it. */
public final class Witness {
    private final KeyRangeMap<Seen> seen = new KeyRangeMap<>();

    /** With a track, that has the times. Without one, neighbours that are equal become one part. */
    private record Seen(
            List<Branch> branches,
            long fixedLast,
            long fixedLastEntry,
            @Nullable Branch lostBranch,
            @Nullable Track track) {
        long last() {
            return track == null ? fixedLast : track.last();
        }

        long lastEntry() {
            return track == null ? fixedLastEntry : track.lastEntry();
        }

        void endTrack() {
            if (track != null) {
                track.end();
            }
        }

        Lineage lineage() {
            return Lineages.of(branches, last(), last() - lastEntry());
        }

        /** A message of the lost history that is still on its way must not bring that history back. */
        Relation relate(Lineage heard) {
            Relation relation = Lineages.compare(lineage(), heard);
            boolean late = Lineages.tip(heard).equals(lostBranch) && heard.getLast() <= last();
            return relation == Relation.FORKED && late ? Relation.TOO_EARLY : relation;
        }
    }

    /** What a witness makes of a lineage. */
    public sealed interface Verdict {
        /** Verdicts that need no details. */
        enum Plain implements Verdict {
            /** There is one history, and the witness has followed it. */
            AGREED,
            /** The sender is too far behind to be judged. Nothing has changed. */
            SENDER_BEHIND,
            /** The witness is too far behind to judge. Nothing has changed; it may {@link #forget} the keys. */
            WITNESS_BEHIND
        }

        /**
         * The sender lacks a part of what the witness had seen. The witness now follows the sender.
         *
         * @param losses with their keys and times
         */
        record Forked(List<LostWrites> losses) implements Verdict {}
    }

    /**
     * What a witness makes of another's memory.
     *
     * @param adopted the keys for which that went further, and is now this witness's own
     * @param losses the keys for which it is of another history
     */
    public record Recall(List<KeyRange> adopted, List<LostWrites> losses) {}

    /** It keeps the latest {@link Lineages#MAX_BRANCHES} of each lineage, and cannot judge one that ended before those. */
    public Witness(List<WitnessedKeys> saved) {
        restore(saved);
    }

    /** Takes these lineages for their keys, whatever it had seen. */
    public void restore(List<WitnessedKeys> saved) {
        for (WitnessedKeys keys : saved) {
            put(
                    Messages.range(keys.getKeys()),
                    abridged(keys.getLineage(), keys.hasLostBranch() ? keys.getLostBranch() : null));
        }
    }

    public Verdict hear(KeyRange keys, Lineage heard) {
        if (heard.getInheritedCount() == 0) {
            return hearPlain(keys, heard);
        }
        Verdict.Plain worst = Verdict.Plain.AGREED;
        List<LostWrites> losses = new ArrayList<>();
        for (Part<Lineage> piece : MergedLineages.pieces(keys, heard)) {
            switch (hearPlain(piece.range(), piece.value())) {
                case Verdict.Forked(List<LostWrites> lost) -> losses.addAll(lost);
                case Verdict.Plain plain -> worst = Collections.max(List.of(worst, plain));
            }
        }
        return losses.isEmpty() ? worst : new Verdict.Forked(losses);
    }

    private Verdict hearPlain(KeyRange keys, Lineage heard) {
        if (followsOn(keys, heard)) {
            return Verdict.Plain.AGREED;
        }
        List<Part<Seen>> parts = seen.within(keys);
        Set<Relation> relations = EnumSet.noneOf(Relation.class);
        parts.forEach(part -> relations.add(part.value().relate(heard)));
        if (!relations.contains(Relation.FORKED)) {
            if (relations.contains(Relation.TOO_EARLY)) {
                return Verdict.Plain.SENDER_BEHIND;
            }
            if (relations.contains(Relation.TOO_LATE)) {
                return Verdict.Plain.WITNESS_BEHIND;
            }
        }
        seen.gaps(keys).forEach(unseen -> put(unseen, abridged(heard, null)));
        List<LostWrites> losses = new ArrayList<>();
        for (Part<Seen> part : parts) {
            Seen before = part.value();
            Relation relation = before.relate(heard);
            if (relation == Relation.LATER) {
                put(part.range(), abridged(Lineages.extend(before.lineage(), heard), before.lostBranch));
            } else if (relation == Relation.FORKED) {
                put(part.range(), abridged(heard, before.branches.getLast()));
                losses.add(loss(part.range(), before.lineage(), heard));
            }
        }
        return losses.isEmpty() ? Verdict.Plain.AGREED : new Verdict.Forked(losses);
    }

    /** Whether the lists of branches reach each other for all the keys. If not, one history and two look alike. */
    public boolean canCompare(KeyRange keys, Lineage lineage) {
        return MergedLineages.pieces(keys, lineage).stream()
                .flatMap(piece -> seen.within(piece.range()).stream()
                        .map(part -> Lineages.compare(part.value().lineage(), piece.value())))
                .noneMatch(relation -> relation == Relation.TOO_EARLY || relation == Relation.TOO_LATE);
    }

    /** Takes a lineage that some node remembers. Unlike a leader's it is not the present one, so a fork is not followed. */
    public Recall recall(KeyRange keys, Lineage remembered) {
        Recall recall = new Recall(new ArrayList<>(), new ArrayList<>());
        MergedLineages.pieces(keys, remembered).forEach(piece -> recall(piece.range(), piece.value(), recall));
        return recall;
    }

    private void recall(KeyRange keys, Lineage remembered, Recall outcome) {
        List<Part<Seen>> parts = seen.within(keys);
        for (KeyRange unseen : seen.gaps(keys)) {
            put(unseen, abridged(remembered, null));
            outcome.adopted.add(unseen);
        }
        for (Part<Seen> part : parts) {
            Lineage known = part.value().lineage();
            switch (Lineages.compare(known, remembered)) {
                case LATER, TOO_LATE -> {
                    put(part.range(), abridged(Lineages.extend(known, remembered), part.value().lostBranch));
                    outcome.adopted.add(part.range());
                }
                case FORKED -> outcome.losses.add(loss(part.range(), remembered, known));
                case EARLIER, TOO_EARLY -> {}
            }
        }
    }

    private Seen abridged(Lineage lineage, @Nullable Branch lostBranch) {
        return new Seen(
                Lineages.abridge(lineage, Lineages.MAX_BRANCHES).getBranchesList(),
                lineage.getLast(),
                Lineages.lastEntry(lineage),
                lostBranch,
                null);
    }

    private static LostWrites loss(KeyRange keys, Lineage lost, Lineage present) {
        return LostWrites.newBuilder()
                .setKeys(Messages.of(keys))
                .setFrom(Lineages.completeUntil(lost, present))
                .setTo(lost.getLast())
                .build();
    }

    /** Nearly every message comes from the same leader as the one before, and is about the same keys. */
    private boolean followsOn(KeyRange keys, Lineage heard) {
        Seen before = seen.get(keys.start());
        if (before == null || !before.branches.getLast().equals(Lineages.tip(heard))) {
            return false;
        }
        before.endTrack();
        return seen.replace(
                keys,
                before,
                new Seen(
                        before.branches,
                        Math.max(before.last(), heard.getLast()),
                        Math.max(before.lastEntry(), Lineages.lastEntry(heard)),
                        before.lostBranch,
                        null));
    }

    /** Follows the track from now on, if the keys are on this branch and at just its times. Otherwise it ends the track. */
    public void follow(KeyRange keys, Branch branch, Track track) {
        Part<Seen> part = seen.partAt(keys.start());
        if (part != null
                && part.range().encloses(keys)
                && part.value().branches.getLast().equals(branch)
                && part.value().last() == track.last()
                && part.value().lastEntry() == track.lastEntry()) {
            put(keys, new Seen(part.value().branches, 0, 0, part.value().lostBranch, track));
        } else {
            track.end();
        }
    }

    private void put(KeyRange keys, Seen value) {
        endTracks(keys);
        seen.put(keys, value);
    }

    private void endTracks(KeyRange keys) {
        seen.overlapping(keys).forEach(part -> part.value().endTrack());
    }

    public void forget(KeyRange keys) {
        endTracks(keys);
        seen.remove(keys);
    }

    public List<WitnessedKeys> save() {
        return save(seen.parts());
    }

    /** Replaces only the times of the lineages of these keys, with those of this one. */
    public void restoreTimes(KeyRange keys, Lineage times) {
        endTracks(keys);
        for (Part<Seen> part : seen.within(keys)) {
            Seen before = part.value();
            seen.put(
                    part.range(),
                    new Seen(before.branches, times.getLast(), Lineages.lastEntry(times), before.lostBranch, null));
        }
    }

    public List<WitnessedKeys> saveWithin(KeyRange keys) {
        return save(seen.within(keys));
    }

    /** What {@link #save} would give now, to be worked out later on any thread. It is not for a witness that follows tracks. */
    public Supplier<List<WitnessedKeys>> capture() {
        List<Part<Seen>> parts = seen.parts();
        return () -> save(parts);
    }

    private static List<WitnessedKeys> save(List<Part<Seen>> parts) {
        List<WitnessedKeys> saved = new ArrayList<>();
        for (Part<Seen> part : parts) {
            WitnessedKeys.Builder keys = WitnessedKeys.newBuilder()
                    .setKeys(Messages.of(part.range()))
                    .setLineage(part.value().lineage());
            if (part.value().lostBranch != null) {
                keys.setLostBranch(part.value().lostBranch);
            }
            saved.add(keys.build());
        }
        return saved;
    }
}
