package io.minitable.gateway.write;

import java.util.List;
import java.util.function.Consumer;

/** Changes that are taken a batch at a time, once. */
interface Batches {
    /** Empty once all have been taken. */
    List<Change> takeBatch();

    /** The most that so many of the batches take on the heap. */
    long heapBytes(int batches);

    /** Takes them all. */
    default void forEach(Consumer<List<Change>> taker) {
        for (List<Change> batch = takeBatch(); !batch.isEmpty(); batch = takeBatch()) {
            taker.accept(batch);
        }
    }

    /** These, and then those. */
    default Batches followedBy(Batches more) {
        return new Batches() {
            @Override
            public List<Change> takeBatch() {
                List<Change> batch = Batches.this.takeBatch();
                return batch.isEmpty() ? more.takeBatch() : batch;
            }

            @Override
            public long heapBytes(int batches) {
                return Batches.this.heapBytes(batches) + more.heapBytes(batches);
            }
        };
    }
}
