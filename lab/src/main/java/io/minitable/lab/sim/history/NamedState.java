package io.minitable.lab.sim.history;

import io.minitable.core.Key;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** What the names hold at one moment of a {@link Replay}. It knows no ids, so its tables are only what the names make of them. */
public final class NamedState {
    /** A view shares the rows of its table, and so follows that through renames and truncations. */
    private final Map<String, Map<Key, Version>> rowsByName = new HashMap<>();

    NamedState() {}

    public void create(String table) {
        rowsByName.put(table, new TreeMap<>());
    }

    public void truncate(String table) {
        rowsOf(table).clear();
    }

    public void rename(String table, String newName) {
        rowsByName.put(newName, rowsOf(table));
        rowsByName.remove(table);
    }

    public void defineView(String view, String table) {
        rowsByName.put(view, rowsOf(table));
    }

    Map<Key, Version> rowsOf(String name) {
        Map<Key, Version> rows = rowsByName.get(name);
        if (rows == null) {
            throw new BrokenPromise(name + " was used at a timestamp at which it meant nothing");
        }
        return rows;
    }
}
