package io.minitable.vector.block;

import io.minitable.vector.heap.Heap;
import java.util.Arrays;

/**
 * When the rows of a block stopped being visible. A row is <i>kept</i> until no read can want it. A kept row is visible
 * from its commit timestamp until its <i>death</i>, the change that replaced or deleted it, if it has one. It is immutable.
 */
public final class Visibility {
    private final long[] kept;
    private final int keptCount;

    /** The first {@link #deathCount} of these are this object's. A successor may have written more. */
    private final char[] deadRows;

    private final long[] deathTimes;
    private final int deathCount;

    private final long latestDeath;

    /** No death is earlier by more than this than one before it. So the recent ones are found without reading the others. */
    private final long disorder;

    private Visibility(
            long[] kept,
            int keptCount,
            char[] deadRows,
            long[] deathTimes,
            int deathCount,
            long latestDeath,
            long disorder) {
        this.latestDeath = latestDeath;
        this.disorder = disorder;
        this.kept = kept;
        this.keptCount = keptCount;
        this.deadRows = deadRows;
        this.deathTimes = deathTimes;
        this.deathCount = deathCount;
    }

    /** Keeps the rows of a bitmap, which must not change afterwards. */
    public static Visibility of(long[] kept) {
        return new Visibility(kept, Bitmaps.count(kept), new char[0], new long[0], 0, Long.MIN_VALUE, 0);
    }

    /** Adds the death of a kept row that has none. The result shares arrays with this, so call it only once on each. */
    public Visibility withDeath(int row, long timestamp) {
        int capacity = deathCount + deathCount / 2 + 4;
        char[] rows = deathCount < deadRows.length ? deadRows : Heap.copyOf(deadRows, capacity);
        long[] times = deathCount < deathTimes.length ? deathTimes : Heap.copyOf(deathTimes, capacity);
        rows[deathCount] = (char) row;
        times[deathCount] = timestamp;
        long latest = Math.max(latestDeath, timestamp);
        return new Visibility(
                kept, keptCount, rows, times, deathCount + 1, latest, Math.max(disorder, latest - timestamp));
    }

    /** No longer keeps the rows that died up to the cut. */
    public Visibility foldedAt(long cut) {
        return diesBetween(Long.MIN_VALUE, cut) ? keeping(notDeadAt(cut)) : this;
    }

    /** No longer keeps the rows of a bitmap. */
    public Visibility without(long[] rows) {
        long[] rest = kept.clone();
        Arrays.setAll(rest, index -> rest[index] & ~rows[index]);
        return keeping(rest);
    }

    private Visibility keeping(long[] rows) {
        Visibility rest = of(rows);
        for (int death = 0; death < deathCount; death++) {
            if (Bitmaps.get(rows, deadRows[death])) {
                rest = rest.withDeath(deadRows[death], deathTimes[death]);
            }
        }
        return rest;
    }

    public boolean keeps(int row) {
        return Bitmaps.get(kept, row);
    }

    public int keptCount() {
        return keptCount;
    }

    /** A new bitmap of the kept rows. */
    public long[] kept() {
        return kept.clone();
    }

    /** A new bitmap of the kept rows that had not died by a timestamp, whether or not they had been committed. */
    public long[] notDeadAt(long timestamp) {
        long[] rows = kept.clone();
        for (int death = 0; death < deathCount; death++) {
            if (deathTimes[death] <= timestamp) {
                Bitmaps.clear(rows, deadRows[death]);
            }
        }
        return rows;
    }

    /** A new bitmap of the rows that died after {@code from}, up to {@code to}. */
    long[] diedBetween(long from, long to) {
        long[] rows = Heap.longs(kept.length);
        for (int death = deathCount - 1; mayFollow(death, from); death--) {
            if (from < deathTimes[death] && deathTimes[death] <= to) {
                Bitmaps.set(rows, deadRows[death]);
            }
        }
        return rows;
    }

    boolean diesBetween(long from, long to) {
        for (int death = deathCount - 1; mayFollow(death, from); death--) {
            if (from < deathTimes[death] && deathTimes[death] <= to) {
                return true;
            }
        }
        return false;
    }

    /** Whether no fold or snapshot lies between the two. The deaths of one then begin with all those of the other. */
    @SuppressWarnings("ReferenceEquality")
    boolean keepsTheSameAs(Visibility other) {
        return kept == other.kept;
    }

    /** It equals another's just if the two {@linkplain #keepsTheSameAs keep the same}. */
    Object keptIdentity() {
        return kept;
    }

    /** As it was before its first death. */
    Visibility withoutDeaths() {
        return new Visibility(kept, keptCount, new char[0], new long[0], 0, Long.MIN_VALUE, 0);
    }

    /** Some deaths by their numbers: the first so many, and a few that came out of order. */
    @SuppressWarnings("ArrayRecordComponent")
    record Deaths(int leading, int[] others) {
        private static final int[] NONE = {};
    }

    Deaths deathsUpTo(long timestamp) {
        if (latestDeath <= timestamp) {
            return new Deaths(deathCount, Deaths.NONE);
        }
        // The search passes only a death that is so early that all those before it are early enough too.
        int leading = 0;
        for (int end = deathCount; leading < end; ) {
            int middle = (leading + end) >>> 1;
            if (deathTimes[middle] + disorder <= timestamp) {
                leading = middle + 1;
            } else {
                end = middle;
            }
        }
        while (deathTimes[leading] <= timestamp) {
            leading++;
        }
        int[] others = Deaths.NONE;
        int count = 0;
        for (int death = leading; death < deathCount && deathTimes[death] - disorder <= timestamp; death++) {
            if (deathTimes[death] <= timestamp) {
                others = Heap.ensureCapacity(others, count + 1, count);
                others[count++] = death;
            }
        }
        return new Deaths(leading, count == others.length ? others : Heap.copyOf(others, count));
    }

    /** Whether this death, or one before it, can be after a timestamp. */
    private boolean mayFollow(int death, long timestamp) {
        return death >= 0 && latestDeath > timestamp && deathTimes[death] + disorder > timestamp;
    }

    public int deathCount() {
        return deathCount;
    }

    public int deadRow(int death) {
        return deadRows[death];
    }

    public long deathTime(int death) {
        return deathTimes[death];
    }
}
