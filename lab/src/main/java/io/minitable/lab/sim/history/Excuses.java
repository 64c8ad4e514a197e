package io.minitable.lab.sim.history;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import java.util.ArrayList;
import java.util.List;

/** What a history need not get right: the keys whose loss the operator knows of, or that no node could know of. */
public final class Excuses {
    private final List<Keys> excused = new ArrayList<>();

    private record Keys(long tableId, KeyRange range) {}

    public void add(long tableId, KeyRange keys) {
        excused.add(new Keys(tableId, keys));
    }

    public boolean coversAnyKey() {
        return !excused.isEmpty();
    }

    boolean covers(long tableId, Key key) {
        return excused.stream().anyMatch(keys -> keys.tableId == tableId && keys.range.contains(key));
    }
}
