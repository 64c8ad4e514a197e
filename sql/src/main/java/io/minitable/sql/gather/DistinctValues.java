package io.minitable.sql.gather;

import io.minitable.sql.evaluate.Cores;
import io.minitable.sql.fragment.ValueCounts;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Counts the distinct values of some states. A table of a million codes misses the processor's caches at every step, so
 * large states are first cut by hash into slices, and each slice is merged in a small table.
 */
final class DistinctValues {
    private static final int SLICES = 256;
    private static final int MOST_UNSLICED_ENTRIES = 50_000;

    private DistinctValues() {}

    /** A state's entries in the order of their slices. Large counts are cut short, since only small ones are asked for. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Sliced(int[] starts, long[] codes, long[] secondHalves, byte[] counts) {
        static Sliced of(byte[] state, boolean wide) {
            int[] starts = new int[SLICES + 1];
            ValueCounts.decode(state, wide, (code, secondHalf, _) -> starts[sliceOf(code, secondHalf) + 1]++);
            Arrays.parallelPrefix(starts, Integer::sum);
            int[] next = starts.clone();
            var sliced = new Sliced(
                    starts, new long[starts[SLICES]], new long[wide ? starts[SLICES] : 0], new byte[starts[SLICES]]);
            ValueCounts.decode(state, wide, (code, secondHalf, count) -> {
                int place = next[sliceOf(code, secondHalf)]++;
                sliced.codes[place] = code;
                if (wide) {
                    sliced.secondHalves[place] = secondHalf;
                }
                sliced.counts[place] = (byte) Math.min(count, Byte.MAX_VALUE);
            });
            return sliced;
        }

        private static int sliceOf(long code, long secondHalf) {
            return (int) CodeCounts.hash(code, secondHalf) & (SLICES - 1);
        }

        int size(int slice) {
            return starts[slice + 1] - starts[slice];
        }
    }

    /** As {@link CodeCounts#frequencies}. The table is for small states. */
    static long[] frequencies(List<byte[]> states, boolean wide, int most, CodeCounts table) {
        if (states.size() == 1) {
            return ofOne(states.getFirst(), wide, most);
        }
        int entries = 0;
        for (byte[] state : states) {
            entries += ValueCounts.mostEntries(state, wide);
        }
        if (entries <= MOST_UNSLICED_ENTRIES) {
            table.reset(entries);
            states.forEach(state -> ValueCounts.decode(state, wide, table));
            return table.frequencies(most);
        }
        List<Sliced> sliced = Cores.map(states, state -> Sliced.of(state, wide));
        List<long[]> ofSlices = Cores.map(
                IntStream.range(0, SLICES).boxed().toList(),
                slice -> merged(sliced, slice).frequencies(most));
        return IntStream.rangeClosed(0, most)
                .mapToLong(times ->
                        ofSlices.stream().mapToLong(each -> each[times]).sum())
                .toArray();
    }

    /** A state has each value once. */
    private static long[] ofOne(byte[] state, boolean wide, int most) {
        long[] frequencies = new long[most + 1];
        ValueCounts.decode(state, wide, (_, _, count) -> {
            frequencies[0]++;
            if (count <= most) {
                frequencies[(int) count]++;
            }
        });
        return frequencies;
    }

    private static CodeCounts merged(List<Sliced> states, int slice) {
        var table = new CodeCounts();
        IntSummaryStatistics sizes =
                states.stream().mapToInt(state -> state.size(slice)).summaryStatistics();
        table.reset((int) Math.min(sizes.getSum(), 4L * sizes.getMax()));
        for (Sliced state : states) {
            for (int i = state.starts[slice]; i < state.starts[slice + 1]; i++) {
                table.add(state.codes[i], state.secondHalves.length == 0 ? 0 : state.secondHalves[i], state.counts[i]);
            }
        }
        return table;
    }
}
