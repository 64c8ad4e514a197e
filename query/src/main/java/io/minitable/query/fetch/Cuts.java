package io.minitable.query.fetch;

import io.minitable.client.Table;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/** Where a table's tablets are believed to start. A belief that is out of date costs time, and never an answer. */
final class Cuts {
    private static final long CONTROLLERS_MILLIS = 500;

    private final KeyRange span;
    private final NavigableSet<Key> starts = new TreeSet<>();

    /** What the client knows about the ranges, which are in order, without asking anyone. */
    Cuts(Table table, List<KeyRange> ranges, Cancellation cancellation) {
        span = new KeyRange(ranges.getFirst().start(), ranges.getLast().end());
        cancellation.await(table.knownPieces(span)).forEach(piece -> starts.add(piece.start()));
    }

    /** Adds what the controllers know, if they answer soon. */
    void refine(Table table, Cancellation cancellation) {
        cancellation
                .await(table.tablets(span)
                        .exceptionally(_ -> List.of())
                        .completeOnTimeout(List.of(), CONTROLLERS_MILLIS, TimeUnit.MILLISECONDS))
                .forEach(route -> starts.add(Key.from(route.getKeys().getStart())));
    }

    int tabletCount() {
        return starts.size();
    }

    /** The ranges, cut where tablets meet. */
    List<KeyRange> pieces(List<KeyRange> ranges) {
        List<KeyRange> pieces = new ArrayList<>();
        for (KeyRange range : ranges) {
            Key start = range.start();
            for (Key cut = starts.higher(start); cut != null && range.contains(cut); cut = starts.higher(start)) {
                pieces.add(new KeyRange(start, cut));
                start = cut;
            }
            pieces.add(new KeyRange(start, range.end()));
        }
        return pieces;
    }

    /** The first key that the ranges have in each tablet. */
    List<Key> firstKeys(List<KeyRange> ranges) {
        List<Key> keys = new ArrayList<>();
        for (KeyRange piece : pieces(ranges)) {
            if (keys.isEmpty()
                    || !starts.subSet(keys.getLast(), false, piece.start(), true)
                            .isEmpty()) {
                keys.add(piece.start());
            }
        }
        return keys;
    }
}
