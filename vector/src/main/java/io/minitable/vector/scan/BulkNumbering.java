package io.minitable.vector.scan;

import io.minitable.vector.heap.Heap;
import io.minitable.vector.parallel.Workers;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Gives very many tuples the numbers that a {@link GroupTable} would, without its cache miss for each. Every <i>chunk</i> of them is sorted
 * into partitions by hash. Each partition is then numbered in a small table, and last the tuples that came first there are counted off in
 * their own order. Each of those steps runs on several threads.
 */
final class BulkNumbering {
    static final int CHUNK_ROWS = 16 * Selection.BATCH_ROWS;

    private static final int PARTITION_ROWS = 8 * Selection.BATCH_ROWS;
    private static final int MAX_PARTITIONS = 512;

    private final long seed = ThreadLocalRandom.current().nextLong();
    private final int keyCount;
    private final int stride;
    private final int partitionCount;
    /** A tuple's <i>id</i> is its number in its partition, plus this for the partition. */
    private final int[] firstIds;

    private final int[] numbersById;
    private final long[] distinct;
    private final List<int[]> numbers;

    /** Each source gives the tuples of a chunk, in an array of just their length. */
    BulkNumbering(int keyCount, List<Supplier<long[]>> sources, long rowCount, Workers workers) {
        this.keyCount = keyCount;
        this.stride = keyCount + 1;
        this.partitionCount = Math.clamp(Long.highestOneBit(rowCount / PARTITION_ROWS), 1, MAX_PARTITIONS);
        this.firstIds = Heap.ints(partitionCount + 1);
        List<Chunk> chunks = workers.map(sources, source -> new Chunk(source.get()));
        workers.run(IntStream.range(0, partitionCount).boxed().toList(), () -> new PartitionReader(chunks));
        for (int partition = 0; partition < partitionCount; partition++) {
            firstIds[partition + 1] += firstIds[partition];
        }
        this.numbersById = Heap.ints(size());
        this.distinct = Heap.longs(GroupTable.roomFor(size() + size() / 16 + 1, stride));
        List<Runnable> countings = new ArrayList<>();
        int next = 0;
        for (Chunk chunk : chunks) {
            int first = next;
            countings.add(() -> chunk.countOff(first));
            next += chunk.newTuples();
        }
        workers.runAll(countings);
        this.numbers = workers.map(chunks, Chunk::numbers);
    }

    /** How many distinct tuples there are. */
    int size() {
        return firstIds[partitionCount];
    }

    /** Those tuples by number, and room for some more. */
    long[] tuples() {
        return distinct;
    }

    /** For each chunk, its rows' numbers. */
    List<int[]> numbers() {
        return numbers;
    }

    private final class Chunk {
        /** In the order of their partitions. */
        private long[] sorted;

        private final int[] starts = Heap.ints(partitionCount + 1);
        private final int[] placeOfRow;
        /** By place, the number in the partition and later the id. It is complemented where the tuple comes first. */
        private final int[] ids;

        Chunk(long[] tuples) {
            int count = tuples.length / stride;
            this.sorted = Heap.longs(tuples.length);
            this.placeOfRow = Heap.ints(count);
            this.ids = Heap.ints(count);
            GroupTable.hash(tuples, count, keyCount, seed, ids);
            for (int hash : ids) {
                starts[(hash & (partitionCount - 1)) + 1]++;
            }
            for (int partition = 0; partition < partitionCount; partition++) {
                starts[partition + 1] += starts[partition];
            }
            int[] next = starts.clone();
            for (int row = 0; row < count; row++) {
                placeOfRow[row] = next[ids[row] & (partitionCount - 1)]++;
            }
            for (int word = 0; word < stride; word++) {
                for (int row = 0; row < count; row++) {
                    sorted[placeOfRow[row] * stride + word] = tuples[row * stride + word];
                }
            }
        }

        int newTuples() {
            int count = 0;
            for (int id : ids) {
                count += id >>> 31;
            }
            return count;
        }

        /** Numbers the tuples that come first here, from a number on. */
        void countOff(int first) {
            for (int partition = 0; partition < partitionCount; partition++) {
                for (int place = starts[partition]; place < starts[partition + 1]; place++) {
                    ids[place] += (1 | (ids[place] >> 31)) * firstIds[partition];
                }
            }
            int[] places = Heap.ints(ids.length);
            int count = 0;
            for (int place : placeOfRow) {
                places[count] = place;
                count += ids[place] >>> 31;
            }
            for (int i = 0; i < count; i++) {
                numbersById[~ids[places[i]]] = first + i;
            }
            for (int word = 0; word < stride; word++) {
                for (int i = 0; i < count; i++) {
                    distinct[(first + i) * stride + word] = sorted[places[i] * stride + word];
                }
            }
            sorted = new long[0];
        }

        /** It overwrites the places. */
        int[] numbers() {
            for (int place = 0; place < ids.length; place++) {
                ids[place] = numbersById[ids[place] ^ (ids[place] >> 31)];
            }
            for (int row = 0; row < ids.length; row++) {
                placeOfRow[row] = ids[placeOfRow[row]];
            }
            return placeOfRow;
        }
    }

    private final class PartitionReader implements Consumer<Integer> {
        private final List<Chunk> chunks;
        private final GroupTable table = new GroupTable(keyCount);
        private final long[] batch = Heap.longs(Selection.BATCH_ROWS * stride);
        private final int[] found = new int[Selection.BATCH_ROWS];

        PartitionReader(List<Chunk> chunks) {
            this.chunks = chunks;
        }

        @Override
        public void accept(Integer partition) {
            table.clear();
            int seen = 0;
            for (Chunk chunk : chunks) {
                int end = chunk.starts[partition + 1];
                for (int from = chunk.starts[partition]; from < end; from += found.length) {
                    int count = Math.min(found.length, end - from);
                    System.arraycopy(chunk.sorted, from * stride, batch, 0, count * stride);
                    table.findAll(batch, count, found);
                    for (int i = 0; i < count; i++) {
                        int isNew = (seen - 1 - found[i]) >> 31;
                        chunk.ids[from + i] = found[i] ^ isNew;
                        seen -= isNew;
                    }
                }
            }
            firstIds[partition + 1] = seen;
        }
    }
}
