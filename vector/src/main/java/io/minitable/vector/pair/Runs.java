package io.minitable.vector.pair;

import io.minitable.vector.heap.Heap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Counts the values of owners that have them close together, as ids and buckets are, with no hashing. Such an owner gets a <i>run</i>: a count
 * for each value of a range. Runs are made and widened by what they have missed.
 */
final class Runs {
    /** A run of so many places takes as much memory as one pair that it would have missed does in a page. */
    private static final int PLACES_FOR_A_MISS = 4;
    /**
     * While all the runs are small they start on less evidence: clearing, merging and listing 32 places takes about as long as one missed
     * pair. Those of a few owners start on still less, as long as they stay within these bytes.
     */
    private static final int EARLY_BYTES = 4 << 20;

    private static final int EARLY_PLACES_FOR_A_MISS = 32;
    private static final int FEW_OWNERS = 256;
    private static final int MIN_MISSES = 32;
    private static final int MAX_LENGTH = 1 << 26;
    /** Groups are numbered in the order of their first rows, so the later ones are mostly small. */
    private static final int MAX_OWNERS = 1 << 14;

    private static final int STRETCHES_IN_A_PIECE = 64;

    private Run[] runs = {};

    // The same by owner, for the loop over rows. The last places stand for all later owners.
    private long[] firsts = {0};
    private int[] lengths = {0};
    private byte[][] lows = {{}};

    private int[] misses = {};
    /** Runs of other threads that could not be added to these. */
    private final List<Piece> strays = new ArrayList<>();

    private long sizeBytes;

    private record Run(long first, DenseCounts counts) {
        static final Run NONE = new Run(0, new DenseCounts(0));

        long last() {
            return first + counts.length() - 1;
        }

        boolean isEmpty() {
            return counts.length() == 0;
        }

        /** Adds one that lies within it. */
        void add(Run other) {
            counts.addAll(other.counts, (int) (other.first - first));
        }
    }

    /** Some stretches of one owner's run. */
    record Piece(int owner, long first, DenseCounts counts, int firstStretch) {
        /** Appends its pairs to a list, and calls back after each stretch. */
        void read(PairList into, Runnable afterStretch) {
            int end = Math.min(counts.stretchCount(), firstStretch + STRETCHES_IN_A_PIECE);
            for (int stretch = firstStretch; stretch < end; stretch++) {
                counts.list(stretch, owner, first, into);
                afterStretch.run();
            }
        }
    }

    /** Counts a pair, unless no run has its place. */
    private boolean add(int owner, long value, long count) {
        Run run = runOf(owner);
        long place = value - run.first;
        if (place < 0 || place >= run.counts.length()) {
            return false;
        }
        run.counts.add((int) place, count);
        return true;
    }

    /** Counts so many rows, once each or minus once. It lists the places of those that no run takes, and says how many they are. */
    int addAll(int[] owners, long[] values, int size, int sign, int[] missed) {
        long[] starts = firsts;
        int[] ends = lengths;
        byte[][] counts = lows;
        int missCount = 0;
        for (int i = 0; i < size; i++) {
            int owner = Math.min(owners[i], starts.length - 1);
            long place = values[i] - starts[owner];
            if (Long.compareUnsigned(place, ends[owner]) >= 0) {
                missed[missCount++] = i;
                continue;
            }
            int sum = Byte.toUnsignedInt(counts[owner][(int) place]) + sign;
            counts[owner][(int) place] = (byte) sum;
            if (sum >> Byte.SIZE != 0) {
                runs[owner].counts.carry((int) place, sign);
            }
        }
        return missCount;
    }

    /** Whether its pieces have no pair twice. */
    boolean hasEachOnce() {
        return strays.isEmpty();
    }

    private Run runOf(int owner) {
        return owner < runs.length ? runs[owner] : Run.NONE;
    }

    /** Makes room for the missed pairs of each owner that is worth it, and takes those out of the list. */
    void learnFrom(PairList missed, int ownerCount) {
        int known = Math.min(ownerCount, MAX_OWNERS);
        misses = misses.length < known ? Heap.copyOf(misses, known) : misses;
        long[] least = Heap.longs(known);
        long[] greatest = Heap.longs(known);
        Arrays.fill(least, Long.MAX_VALUE);
        Arrays.fill(greatest, Long.MIN_VALUE);
        for (int i = 0; i < missed.size; i++) {
            int owner = missed.owners[i];
            if (owner < known) {
                misses[owner]++;
                least[owner] = Math.min(least[owner], missed.codes[i]);
                greatest[owner] = Math.max(greatest[owner], missed.codes[i]);
            }
        }
        long bytesBefore = sizeBytes;
        for (int owner = 0; owner < known; owner++) {
            if (least[owner] <= greatest[owner] && misses[owner] >= MIN_MISSES) {
                long places =
                        (long) misses[owner] * (sizeBytes < EARLY_BYTES ? EARLY_PLACES_FOR_A_MISS : PLACES_FOR_A_MISS);
                if (ownerCount < FEW_OWNERS) {
                    places = Math.max(places, Math.min((long) misses[owner] * FEW_OWNERS, EARLY_BYTES - sizeBytes));
                }
                var _ = cover(owner, least[owner], greatest[owner], places, 8);
            }
        }
        if (sizeBytes > bytesBefore) {
            takeFrom(missed);
        }
    }

    /** Counts those of a list's pairs that have a place here, and takes them out of it. */
    void takeFrom(PairList pairs) {
        int left = 0;
        for (int i = 0; i < pairs.size; i++) {
            if (!add(pairs.owners[i], pairs.codes[i], pairs.counts[i])) {
                pairs.set(left++, pairs.owners[i], pairs.codes[i], pairs.codes[i], pairs.counts[i]);
            }
        }
        pairs.size = left;
    }

    /** Widens an owner's run to a range and a margin of one part in so many, unless that takes more than so many places. */
    private boolean cover(int owner, long least, long greatest, long mostPlaces, int marginShare) {
        Run old = runOf(owner);
        long first = old.isEmpty() ? least : Math.min(least, old.first);
        long last = old.isEmpty() ? greatest : Math.max(greatest, old.last());
        if (first == old.first && last == old.last()) {
            return true;
        } else if (owner >= MAX_OWNERS
                || first < Long.MIN_VALUE / 4
                || last > Long.MAX_VALUE / 4
                || last - first >= Math.min(mostPlaces, MAX_LENGTH)) {
            return false;
        }
        long margin = (last - first) / marginShare;
        first -= !old.isEmpty() && first == old.first ? 0 : Math.min(margin, Math.abs(first));
        last += !old.isEmpty() && last == old.last() ? 0 : margin;
        var run = new Run(first, new DenseCounts((int) (last - first + 1)));
        run.add(old);
        set(owner, run);
        return true;
    }

    private void set(int owner, Run run) {
        sizeBytes += run.counts.length() - runOf(owner).counts.length();
        if (owner >= runs.length) {
            int before = runs.length;
            runs = Heap.copyOf(runs, Math.min(2 * owner + 1, MAX_OWNERS));
            Arrays.fill(runs, before, runs.length, Run.NONE);
            firsts = Heap.copyOf(firsts, runs.length + 1);
            lengths = Heap.copyOf(lengths, runs.length + 1);
            lows = Heap.copyOf(lows, runs.length + 1);
        }
        runs[owner] = run;
        firsts[owner] = run.first;
        lengths[owner] = run.counts.length();
        lows[owner] = run.counts.lows();
    }

    /** Takes in another thread's, whose owners have the numbers here that {@code into} gives. */
    void merge(Runs other, int[] into) {
        for (int owner = 0; owner < other.runs.length; owner++) {
            Run run = other.runs[owner];
            if (run.isEmpty()) {
                continue;
            }
            long places = 2L * (run.counts.length() + runOf(into[owner]).counts.length());
            if (runOf(into[owner]).isEmpty() && into[owner] < MAX_OWNERS) {
                set(into[owner], run);
            } else if (cover(into[owner], run.first, run.last(), places, 64)) {
                runOf(into[owner]).add(run);
            } else {
                cut(into[owner], run, strays);
                sizeBytes += run.counts.length();
            }
        }
        other.strays.forEach(
                piece -> strays.add(new Piece(into[piece.owner], piece.first, piece.counts, piece.firstStretch)));
    }

    private static void cut(int owner, Run run, List<Piece> pieces) {
        for (int stretch = 0; stretch < run.counts.stretchCount(); stretch += STRETCHES_IN_A_PIECE) {
            pieces.add(new Piece(owner, run.first, run.counts, stretch));
        }
    }

    /** All that it has counted. */
    List<Piece> pieces() {
        List<Piece> pieces = new ArrayList<>(strays);
        for (int owner = 0; owner < runs.length; owner++) {
            cut(owner, runs[owner], pieces);
        }
        return pieces;
    }

    /** Without the carries, of which there is at most a stretch for 256 rows. */
    long sizeBytes() {
        return sizeBytes;
    }
}
