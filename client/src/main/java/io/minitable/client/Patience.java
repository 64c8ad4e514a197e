package io.minitable.client;

/** Which rivals a stage waits for, if they have locked its keys. */
enum Patience {
    /** The older commit waits, and the younger gives up its locks. */
    BY_AGE,

    /** For a caller that looks for deadlocks. */
    FOR_ALL,

    /** Only for those that have their outcome, and so wait for nobody. */
    FOR_DECIDED
}
