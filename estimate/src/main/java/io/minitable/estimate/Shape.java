package io.minitable.estimate;

/** What the rows of a relation stand for. */
enum Shape {
    /** The same rows as on the source, though some columns may be estimates. */
    COMPLETE,
    /** The rows of the source whose key is sampled. Each stands for the same number of rows. */
    ROWS,
    /** As {@link #ROWS}, plus the rows of a complete table that an outer join found no sampled partner for. */
    PADDED_ROWS,
    /** Groups with estimates. Rare groups are missing. */
    GROUPS,
    /** The largest groups, by rank or above some size, which a sample finds well. */
    LEADING_GROUPS,
    /** Rows that can be listed, but stand for an unknown number: a limit, a position, a mix of the above. */
    SELECTION;

    boolean isRows() {
        return this == ROWS || this == PADDED_ROWS;
    }

    boolean isGroups() {
        return this == GROUPS || this == LEADING_GROUPS;
    }
}
