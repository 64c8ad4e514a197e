package io.minitable.vector.scan;

import static java.util.Objects.requireNonNull;

import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.BytesColumn;
import io.minitable.vector.block.CodedColumn;
import io.minitable.vector.heap.Heap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** As {@link Extremes}, for strings. */
final class StringExtremes extends RunnersUp {
    private static final int ARRAY_BYTES = 24;
    private static final int LOSER_BITS = 12;

    private final int direction;
    private byte[] @Nullable [] strings = new byte[0][];
    private byte[] @Nullable [] floors = new byte[0][];
    private long stringBytes;

    /**
     * By their hash, the complements of some pairs of a group and a code of {@link #coding} that did not reach the group's floor. While
     * rows are only added, floors only rise, so such a row is passed over unread.
     */
    private long[] losers = {};

    private long coding;

    /** The candidate lies in this, from one offset up to another. */
    private byte[] bytes = {};

    private int start;
    private int end;

    StringExtremes(boolean least) {
        this.direction = least ? -1 : 1;
    }

    @Override
    public void grow(int groupCount) {
        super.grow(groupCount);
        strings = Heap.copyOf(strings, holders.length);
        floors = Heap.copyOf(floors, groupCount);
    }

    @Override
    public void add(Updates rows, Arguments arguments) {
        if (rows.count() < Long.SIZE || !(requireNonNull(arguments.strings()).column() instanceof CodedColumn coded)) {
            super.add(rows, arguments);
            return;
        }
        if (losers.length == 0 || coding != coded.dictionary().id()) {
            losers = new long[1 << LOSER_BITS];
            coding = coded.dictionary().id();
        }
        int[] groups = rows.groups();
        long[] codes = codesOf(coded, arguments.x(), rows.count());
        for (int i = 0; i < codes.length; i++) {
            long pair = ~((long) groups[i] << Integer.SIZE | codes[i]);
            int slot = (int) (GroupTable.mix(pair) >>> (Long.SIZE - LOSER_BITS));
            if (losers[slot] != pair) {
                load(arguments, i);
                if (reachesFloor(groups[i])) {
                    offer(groups[i], 1);
                } else {
                    losers[slot] = pair;
                }
            }
        }
    }

    private static long[] codesOf(CodedColumn column, long[] rows, int count) {
        int[] narrow = Heap.ints(count);
        for (int i = 0; i < count; i++) {
            narrow[i] = (int) rows[i];
        }
        long[] codes = Heap.longs(count);
        column.codes().gather(narrow, 0, count, codes);
        return codes;
    }

    @Override
    void load(Arguments arguments, int row) {
        BytesColumn.Reader cell =
                requireNonNull(arguments.strings()).at(arguments.x()[row]);
        bytes = cell.bytes();
        start = cell.offset();
        end = start + cell.length();
    }

    @Override
    void load(RunnersUp other, int place) {
        bytes = requireNonNull(((StringExtremes) other).strings[place]);
        start = 0;
        end = bytes.length;
    }

    private int compareTo(byte[] string) {
        return direction * Integer.signum(Arrays.compareUnsigned(bytes, start, end, string, 0, string.length));
    }

    @Override
    int compareTo(int place) {
        return compareTo(requireNonNull(strings[place]));
    }

    @Override
    boolean reachesFloor(int group) {
        byte[] floor = floors[group];
        return floor == null || compareTo(floor) >= 0;
    }

    @Override
    void store(int place) {
        put(strings, place, Arrays.copyOfRange(bytes, start, end));
    }

    @Override
    void move(int from, int to) {
        put(strings, to, strings[from]);
    }

    @Override
    void setFloor(int group, int place) {
        put(floors, group, strings[place]);
    }

    @Override
    void removeFloor(int group) {
        put(floors, group, null);
        coding = 0;
    }

    private void put(byte[] @Nullable [] into, int at, byte @Nullable [] string) {
        stringBytes += sizeOf(string) - sizeOf(into[at]);
        into[at] = string;
    }

    private static int sizeOf(byte @Nullable [] string) {
        return string == null ? 0 : ARRAY_BYTES + string.length;
    }

    @Override
    public BlockColumn column(int[] groups, long[] nulls) {
        return ResultColumns.strings(groups, nulls, group -> requireNonNull(strings[group * PLACES]));
    }

    /** The strings are copied into pages, and those into the column. */
    @Override
    public long columnBytes(int[] groups, long[] nulls) {
        long total = 0;
        for (int i = 0; i < groups.length; i++) {
            total += Bitmaps.get(nulls, i) ? 0 : sizeOf(strings[groups[i] * PLACES]);
        }
        return 2 * total;
    }

    @Override
    public void trim() {
        bytes = new byte[0];
        losers = new long[0];
    }

    @Override
    public long sizeBytes() {
        return Long.BYTES * (2L * holders.length + losers.length) + stringBytes;
    }
}
