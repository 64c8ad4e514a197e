package io.minitable.tablet.api;

import io.minitable.core.KeyRange;
import java.util.List;

/** The changes that a committed part has yet to make to some keys. They are facts, though their timestamp may lie ahead. */
public interface ComingChanges {
    /** They begin where the keys that were asked for do, and may end earlier. */
    KeyRange keys();

    /** Call it exactly once, on a worker. It frees a snapshot of the store. */
    List<Change> read();
}
