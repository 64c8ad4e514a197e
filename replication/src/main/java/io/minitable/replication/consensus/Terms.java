package io.minitable.replication.consensus;

/**
 * Voters that go back in time give a term's number out again. So a leader's entries carry a <em>marked</em> term: the number, and
 * below it random bits. Marked terms sort as their numbers do, and after the bare numbers that older logs have.
 */
public final class Terms {
    private static final int MAX_STEP = 1 << 20;

    private Terms() {}

    public static long marked(int number, int mark) {
        return (long) number << Integer.SIZE | mark >>> 1;
    }

    /** The same number with a higher mark. Marks are drawn from the lower half, which leaves room for thousands of steps. */
    static long raised(long term, long entropy) {
        return Math.min(term + 1 + Math.floorMod(entropy, MAX_STEP), term | 0xFFFF_FFFFL);
    }

    /** The number of an entry's term, marked or bare. */
    public static int number(long term) {
        return (int) (term >>> Integer.SIZE == 0 ? term : term >>> Integer.SIZE);
    }
}
