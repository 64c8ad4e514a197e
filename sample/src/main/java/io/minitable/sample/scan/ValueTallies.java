package io.minitable.sample.scan;

import io.minitable.sample.block.BlockColumn;
import io.minitable.sql.fragment.ValueCounts;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** How often each value occurs in each group, in one hash table for all the groups. */
final class ValueTallies implements Accumulator {
    private static final long COUNT_BITS = 0xFFFF_FFFFL;
    private static final int CACHED_WORDS = 1 << 15;
    private static final int MAX_WORDS = 1 << 29;

    private final long seed = ThreadLocalRandom.current().nextLong();
    private final boolean floats;
    private final @Nullable Widener widener;

    /** Open addressing. A slot is a value, and then its group plus one above its count. At most half are taken. */
    private long[] slots = new long[32];

    private int taken;

    /** Gives a use to the loads that bring a batch's slots into the cache side by side, as Java cannot prefetch. */
    @SuppressWarnings("UnusedVariable")
    private long fetched;

    /** The entries in order of group, made for the results and dropped by {@link #forgetResults}. */
    private @Nullable ByGroup sorted;

    private int groupCount;

    @SuppressWarnings("ArrayRecordComponent")
    private record ByGroup(int[] starts, long[] values, long[] counts) {}

    /** Gives the wide codes of the first {@code count} of some strings' numbers. */
    interface Widener {
        long[] widen(long[] numbers, int count);
    }

    /** Strings come as numbers, and need a widener. */
    ValueTallies(boolean floats, @Nullable Widener widener) {
        this.floats = floats;
        this.widener = widener;
    }

    @Override
    public void grow(int count) {
        groupCount = count;
    }

    @Override
    public void add(Updates rows, Arguments arguments) {
        add(rows, arguments.x(), 1);
    }

    @Override
    public void remove(Updates rows, Arguments arguments) {
        add(rows, arguments.x(), -1);
    }

    private void add(Updates rows, long[] values, long sign) {
        int[] groups = rows.groups();
        int count = rows.count();
        long[] codes =
                floats ? Arrays.stream(values, 0, count).map(Domain::order).toArray() : values;
        fetch(groups, codes, count);
        for (int i = 0; i < count; i++) {
            add(groups[i], codes[i], sign);
        }
    }

    private void fetch(int[] groups, long[] values, int count) {
        long[] table = slots;
        long sum = 0;
        for (int i = 0; table.length > CACHED_WORDS && i < count; i++) {
            sum += table[hash(groups[i], values[i]) & (table.length - 2)];
        }
        fetched += sum;
    }

    private int hash(int group, long value) {
        return (int) (GroupTable.mix((value ^ seed) + group * seed) >>> Integer.SIZE);
    }

    private void add(int group, long value, long count) {
        long[] table = slots;
        long tag = (long) (group + 1) << Integer.SIZE;
        int mask = table.length - 2;
        for (int slot = hash(group, value) & mask; ; slot = (slot + 2) & mask) {
            long entry = table[slot + 1];
            if (table[slot] == value && (entry & ~COUNT_BITS) == tag) {
                if ((entry & COUNT_BITS) + count > COUNT_BITS) {
                    throw ValueCounts.tooLarge();
                }
                table[slot + 1] = entry + count;
                return;
            }
            if (entry == 0) {
                table[slot] = value;
                table[slot + 1] = tag + count;
                if (4L * ++taken > table.length) {
                    rebuild();
                }
                return;
            }
        }
    }

    /** Leaves out the values that no row has any longer. */
    private void rebuild() {
        long[] old = slots;
        int live = 0;
        for (int slot = 0; slot < old.length; slot += 2) {
            live += (old[slot + 1] & COUNT_BITS) == 0 ? 0 : 1;
        }
        boolean crowded = 6L * live > old.length;
        if (crowded && old.length == MAX_WORDS) {
            throw ValueCounts.tooLarge();
        }
        slots = new long[crowded ? old.length * 2 : old.length];
        taken = 0;
        addAll(old, null);
    }

    private void addAll(long[] entries, int @Nullable [] into) {
        int[] groups = new int[Selection.BATCH_ROWS];
        long[] values = new long[groups.length];
        long[] counts = new long[groups.length];
        for (int slot = 0; slot < entries.length; ) {
            int found = 0;
            for (; slot < entries.length && found < groups.length; slot += 2) {
                groups[found] = groupAt(entries, slot);
                values[found] = entries[slot];
                counts[found] = entries[slot + 1] & COUNT_BITS;
                found += Long.signum(counts[found]);
            }
            for (int i = 0; into != null && i < found; i++) {
                groups[i] = into[groups[i]];
            }
            fetch(groups, values, found);
            for (int i = 0; i < found; i++) {
                add(groups[i], values[i], counts[i]);
            }
        }
    }

    private static int groupAt(long[] entries, int slot) {
        return (int) (entries[slot + 1] >>> Integer.SIZE) - 1;
    }

    @Override
    public void merge(Accumulator other, int[] into) {
        addAll(((ValueTallies) other).slots, into);
    }

    @Override
    public BlockColumn column(int from, int count, long[] nulls) {
        ByGroup entries = sorted();
        return ResultColumns.strings(
                from,
                count,
                nulls,
                group -> ValueCounts.encode(
                        entries.values,
                        widener != null,
                        entries.counts,
                        entries.starts[group],
                        entries.starts[group + 1]));
    }

    private synchronized ByGroup sorted() {
        sorted = sorted == null ? sort() : sorted;
        return sorted;
    }

    private ByGroup sort() {
        int[] starts = new int[groupCount + 2];
        for (int slot = 0; slot < slots.length; slot += 2) {
            starts[groupAt(slots, slot) + 2] += (slots[slot + 1] & COUNT_BITS) == 0 ? 0 : 1;
        }
        for (int group = 1; group < starts.length; group++) {
            starts[group] += starts[group - 1];
        }
        var entries = new ByGroup(starts, new long[taken], new long[taken]);
        for (int slot = 0; slot < slots.length; slot += 2) {
            long count = slots[slot + 1] & COUNT_BITS;
            if (count != 0) {
                int place = starts[groupAt(slots, slot) + 1]++;
                entries.values[place] = slots[slot];
                entries.counts[place] = count;
            }
        }
        return widener == null
                ? entries
                : new ByGroup(starts, widener.widen(entries.values, starts[groupCount]), entries.counts);
    }

    synchronized void forgetResults() {
        sorted = null;
    }

    @Override
    public long sizeBytes() {
        // Its results take up to as much again.
        return (long) Long.BYTES * (slots.length + (widener == null ? 2L : 4L) * taken);
    }
}
