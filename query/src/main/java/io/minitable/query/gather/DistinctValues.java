package io.minitable.query.gather;

import com.google.common.collect.Lists;
import io.minitable.query.evaluate.Cores;
import io.minitable.sql.fragment.ValueCounts;
import io.minitable.sql.fragment.ValueCounts.Cursor;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Counts the distinct values of some states. A table of a million codes misses the processor's caches at every step, so
 * large states are first cut by hash into slices, and each slice is merged in a small table.
 */
final class DistinctValues {
    private static final int SLICE_ENTRIES = 4_096;
    private static final int MAX_SLICES = 512;
    private static final int MOST_UNSLICED_ENTRIES = 20_000;

    /** So many slices share a thread, and its table. */
    private static final int SLICES_IN_A_RUN = 16;

    private DistinctValues() {}

    /** A state's entries in the order of their slices. Large counts are cut short, since only small ones are asked for. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Sliced(int[] starts, long[] codes, byte[] counts, boolean wide) {
        static Sliced of(byte[] state, boolean wide, int slices) {
            int[] starts = new int[slices + 1];
            for (var entry = new Cursor(state, wide); entry.next(); ) {
                starts[sliceOf(entry, slices) + 1]++;
            }
            for (int slice = 0; slice < slices; slice++) {
                starts[slice + 1] += starts[slice];
            }
            int[] next = starts.clone();
            long[] codes = new long[starts[slices] * (wide ? 2 : 1)];
            byte[] counts = new byte[starts[slices]];
            for (var entry = new Cursor(state, wide); entry.next(); ) {
                int place = next[sliceOf(entry, slices)]++;
                if (wide) {
                    codes[2 * place + 1] = entry.secondHalf();
                }
                codes[wide ? 2 * place : place] = entry.code();
                counts[place] = (byte) Math.min(entry.count(), Byte.MAX_VALUE);
            }
            return new Sliced(starts, codes, counts, wide);
        }

        private static int sliceOf(Cursor entry, int slices) {
            return (int) CodeCounts.hash(entry.code(), entry.secondHalf()) & (slices - 1);
        }

        int size(int slice) {
            return starts[slice + 1] - starts[slice];
        }

        void addTo(CodeCounts table, int slice) {
            for (int i = starts[slice]; i < starts[slice + 1]; i++) {
                table.add(codes[wide ? 2 * i : i], wide ? codes[2 * i + 1] : 0, counts[i]);
            }
        }
    }

    /** How many codes there are, and then how many have a count of 1, of 2 and so on up to the most. The table is for small states. */
    static long[] frequencies(List<byte[]> states, boolean wide, int most, CodeCounts table) {
        long[] frequencies = new long[most + 2];
        int entries = 0;
        for (byte[] state : states) {
            entries += ValueCounts.mostEntries(state, wide);
        }
        if (states.size() == 1) {
            // A state has each value once.
            for (var entry = new Cursor(states.getFirst(), wide); entry.next(); ) {
                frequencies[(int) Math.min(entry.count(), most + 1)]++;
            }
        } else if (entries <= MOST_UNSLICED_ENTRIES) {
            table.reset(entries);
            for (byte[] state : states) {
                for (var entry = new Cursor(state, wide); entry.next(); ) {
                    table.add(entry.code(), entry.secondHalf(), entry.count());
                }
            }
            table.countByTimes(frequencies);
        } else {
            int slices = Math.min(MAX_SLICES, Integer.highestOneBit(2 * entries / SLICE_ENTRIES));
            List<Sliced> sliced = Cores.map(states, state -> Sliced.of(state, wide, slices));
            List<List<Integer>> runs =
                    Lists.partition(IntStream.range(0, slices).boxed().toList(), SLICES_IN_A_RUN);
            for (long[] ofRun : Cores.map(runs, run -> merged(sliced, run, most))) {
                Arrays.setAll(frequencies, times -> frequencies[times] + ofRun[times]);
            }
        }
        frequencies[0] = 0;
        for (int times = 1; times < frequencies.length; times++) {
            frequencies[0] += frequencies[times];
        }
        return Arrays.copyOf(frequencies, most + 1);
    }

    private static long[] merged(List<Sliced> states, List<Integer> slices, int most) {
        long[] frequencies = new long[most + 2];
        var table = new CodeCounts();
        for (int slice : slices) {
            IntSummaryStatistics sizes =
                    states.stream().mapToInt(state -> state.size(slice)).summaryStatistics();
            table.reset((int) Math.min(sizes.getSum(), 4L * sizes.getMax()));
            states.forEach(state -> state.addTo(table, slice));
            table.countByTimes(frequencies);
        }
        return frequencies;
    }
}
