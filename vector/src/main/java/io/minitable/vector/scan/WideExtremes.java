package io.minitable.vector.scan;

import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.heap.Heap;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** As {@link Extremes}, for numbers that come in {@linkplain Vector#highs halves}. Each array has a low half and then a high one. */
final class WideExtremes extends RunnersUp {
    /** All ones for a minimum, which is kept as the maximum of the halves' complements. */
    private final long flip;

    private long[] ranks = {};
    private long[] floors = {};
    private long low;
    private long high;

    WideExtremes(boolean least) {
        this.flip = least ? -1 : 0;
    }

    @Override
    public void grow(int groupCount) {
        super.grow(groupCount);
        int before = floors.length;
        ranks = Heap.copyOf(ranks, Math.multiplyExact(2, holders.length));
        floors = Heap.copyOf(floors, 2 * groupCount);
        Arrays.fill(floors, before, floors.length, Long.MIN_VALUE);
    }

    @Override
    void load(Arguments arguments, int row) {
        low = arguments.x()[row] ^ flip;
        high = arguments.y()[row] ^ flip;
    }

    @Override
    void load(RunnersUp other, int place) {
        low = ((WideExtremes) other).ranks[2 * place];
        high = ((WideExtremes) other).ranks[2 * place + 1];
    }

    private int compareTo(long[] numbers, int at) {
        return high == numbers[2 * at + 1]
                ? Long.compare(low, numbers[2 * at])
                : Long.compare(high, numbers[2 * at + 1]);
    }

    @Override
    int compareTo(int place) {
        return compareTo(ranks, place);
    }

    @Override
    boolean reachesFloor(int group) {
        return compareTo(floors, group) >= 0;
    }

    @Override
    void store(int place) {
        ranks[2 * place] = low;
        ranks[2 * place + 1] = high;
    }

    @Override
    void move(int from, int to) {
        System.arraycopy(ranks, 2 * from, ranks, 2 * to, 2);
    }

    @Override
    void setFloor(int group, int place) {
        System.arraycopy(ranks, 2 * place, floors, 2 * group, 2);
    }

    @Override
    void removeFloor(int group) {
        Arrays.fill(floors, 2 * group, 2 * group + 2, Long.MIN_VALUE);
    }

    /** Ages lie far from where a low half would carry, so that is left to a scan. */
    @Override
    public void shift(int group, long rows, long x, long y) {
        long rise = flip == 0 ? x : Math.negateExact(x);
        if (floors[2 * group + 1] != Long.MIN_VALUE) {
            floors[2 * group] = Math.addExact(floors[2 * group], rise);
        }
        for (int at = group * PLACES; at < (group + 1) * PLACES && holders[at] > 0; at++) {
            ranks[2 * at] = Math.addExact(ranks[2 * at], rise);
        }
    }

    @Override
    public BlockColumn column(int[] groups, long[] nulls) {
        IntFunction<long[]> halves = half -> Arrays.stream(groups)
                .mapToLong(group -> ranks[2 * group * PLACES + half] ^ flip)
                .toArray();
        return ResultColumns.wideIntegers(
                IntStream.range(0, groups.length).toArray(), nulls, halves.apply(0), halves.apply(1));
    }

    @Override
    public long sizeBytes() {
        return (long) Long.BYTES * (holders.length + ranks.length + floors.length);
    }
}
