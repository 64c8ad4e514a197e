package io.minitable.gateway.backup;

/** What one kind of job does. Either step may be cut off anywhere, and repeated by the next run from the job's record. */
interface Work {
    void carryOut();

    /** Removes what the job has left. Its failure is on record by then, so no other run can still succeed. */
    default void cleanUp() {}
}
