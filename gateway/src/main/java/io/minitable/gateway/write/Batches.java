package io.minitable.gateway.write;

import java.util.List;

/** Changes that are taken a batch at a time, once. */
interface Batches {
    /** Empty once all have been taken. */
    List<Change> takeBatch();

    /** The most that so many of the batches take on the heap. */
    long heapBytes(int batches);
}
