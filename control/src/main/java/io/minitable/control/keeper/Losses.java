package io.minitable.control.keeper;

import com.google.common.collect.Comparators;
import io.minitable.core.KeyRange;
import io.minitable.protocol.LostWrites;
import io.minitable.rpc.Messages;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The latest losses of acknowledged writes. Several witnesses tell of each, and what they say is joined. */
final class Losses {
    private static final int MAX_LOSSES = 1_000;
    private static final int MAX_NOTES = 8;

    private final List<LostWrites> losses = new ArrayList<>();

    /** Says whether the loss is a new one. */
    boolean add(LostWrites loss) {
        for (int i = 0; i < losses.size(); i++) {
            if (overlap(losses.get(i), loss)) {
                losses.set(i, join(losses.get(i), loss));
                return false;
            }
        }
        if (losses.size() == MAX_LOSSES) {
            losses.removeFirst();
        }
        return losses.add(loss);
    }

    private static boolean overlap(LostWrites one, LostWrites other) {
        return one.getTableId() == other.getTableId()
                && Messages.range(one.getKeys()).overlaps(Messages.range(other.getKeys()))
                && (one.getFrom() == other.getFrom()
                        || (one.getFrom() < other.getTo() && other.getFrom() < one.getTo()));
    }

    private static LostWrites join(LostWrites first, LostWrites second) {
        KeyRange one = Messages.range(first.getKeys());
        KeyRange other = Messages.range(second.getKeys());
        return first.toBuilder()
                .setKeys(Messages.of(new KeyRange(
                        Comparators.min(one.start(), other.start()), one.endsAfter(other) ? one.end() : other.end())))
                .setFrom(Math.min(first.getFrom(), second.getFrom()))
                .setTo(Math.max(first.getTo(), second.getTo()))
                .setOnlyParts(first.getOnlyParts() && second.getOnlyParts())
                .clearNotes()
                .addAllNotes(Stream.concat(first.getNotesList().stream(), second.getNotesList().stream())
                        .distinct()
                        .limit(MAX_NOTES)
                        .toList())
                .build();
    }

    /** Oldest first. */
    List<LostWrites> all() {
        return List.copyOf(losses);
    }

    void restore(List<LostWrites> saved) {
        losses.clear();
        losses.addAll(saved);
    }
}
