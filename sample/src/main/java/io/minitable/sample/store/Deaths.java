package io.minitable.sample.store;

import io.minitable.core.Key;
import io.minitable.core.SqlState;
import io.minitable.protocol.RowChange;
import io.minitable.vector.block.Block;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Finds the versions that changes replace. A change names one by its key and commit timestamp, and only the blocks whose
 * bounds allow both are asked. A row with that hash and timestamp is the one, unless there are two: only then is a key read.
 */
final class Deaths {
    private record Place(int part, int row) {}

    private record Sought(Key key, RowChange change, List<Place> found) {}

    private Deaths() {}

    /** Gives the parts the deaths that the changes cause. It fails with XX001 unless each matches one living row. */
    static void record(List<List<RowChange>> shares, List<Part> parts, Helpers helpers) {
        for (List<Sought> share : helpers.map(shares, changes -> find(changes, parts))) {
            for (Sought each : share) {
                Place place = theOne(each, parts);
                parts.set(place.part, parts.get(place.part).withDeath(place.row, each.change.getTimestamp()));
            }
        }
    }

    private static List<Sought> find(List<RowChange> changes, List<Part> parts) {
        List<Sought> sought = new ArrayList<>();
        for (RowChange change : changes) {
            if (change.hasBeforeTimestamp()) {
                sought.add(new Sought(Key.from(change.getKey()), change, new ArrayList<>(1)));
            }
        }
        sought.sort(Comparator.comparing(Sought::key));
        List<Key> keys = sought.stream().map(Sought::key).toList();
        // A backlog makes hundreds of blocks that span the keys, and their times rule out nearly every pair of block
        // and change.
        long[] commits = sought.stream()
                .mapToLong(each -> each.change.getBeforeTimestamp())
                .toArray();
        for (int index = 0; index < parts.size() && !keys.isEmpty(); index++) {
            Block block = parts.get(index).block();
            long first = block.firstCommit();
            long last = block.lastCommit();
            int end = keysBefore(keys, block.lastKey().successor());
            for (int i = keysBefore(keys, block.firstKey()); i < end; i++) {
                if (first <= commits[i] && commits[i] <= last) {
                    search(parts.get(index), index, sought.get(i));
                }
            }
        }
        return sought;
    }

    private static int keysBefore(List<Key> keys, Key bound) {
        return -Collections.binarySearch(keys, bound, (key, end) -> key.compareTo(end) < 0 ? -1 : 1) - 1;
    }

    private static void search(Part part, int index, Sought sought) {
        part.block().findVersion(sought.key, sought.change.getBeforeTimestamp(), row -> {
            if (part.isAlive(row)) {
                sought.found.add(new Place(index, row));
            }
        });
    }

    private static Place theOne(Sought sought, List<Part> parts) {
        List<Place> found = sought.found;
        if (found.size() > 1) {
            found.removeIf(place ->
                    !parts.get(place.part).block().keys().apply(place.row).equals(sought.key));
        }
        if (found.size() != 1 || !parts.get(found.getFirst().part).isAlive(found.getFirst().row)) {
            throw SqlState.DATA_CORRUPTED.error("a change replaces the version at " + sought.change.getBeforeTimestamp()
                    + " of the key " + sought.key + ", which the store does not have exactly once");
        }
        return found.getFirst();
    }
}
