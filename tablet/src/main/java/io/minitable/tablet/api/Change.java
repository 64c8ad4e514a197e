package io.minitable.tablet.api;

import io.minitable.core.CellSet;
import io.minitable.core.Key;
import org.jspecify.annotations.Nullable;

/**
 * The one change to a key at one timestamp. At least one side is present.
 *
 * @param hash the key's hash, kept so that filtering by band need not compute it again
 * @param before the version that was replaced or deleted; null for an insert
 * @param after the new version, whose commit timestamp is {@code timestamp}; null for a delete
 */
public record Change(
        Key key,
        long hash,
        long timestamp,
        @Nullable StoredRow before,
        @Nullable StoredRow after) {

    /** The change with NULL in these cells of both versions. */
    public Change without(CellSet cells) {
        return cells.isEmpty()
                ? this
                : new Change(
                        key,
                        hash,
                        timestamp,
                        before == null ? null : before.without(cells),
                        after == null ? null : after.without(cells));
    }
}
