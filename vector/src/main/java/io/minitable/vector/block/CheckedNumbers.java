package io.minitable.vector.block;

import java.util.concurrent.ThreadLocalRandom;

/**
 * Remembers numbers that were read one by one from {@linkplain CheckedSection checked} chunks. Every kept panel reads the same
 * few replaced rows of each block, and checking a chunk for one of them costs thirty times a look-up here.
 *
 * <p>Each number has one place, which a later one may take. There are no locks: a place holds the number and its exclusive or with a
 * hash of its name, so halves of two writes are taken for neither.
 */
final class CheckedNumbers {
    /** A section's places lie together, on a few pages of memory. */
    private static final int PLACES_A_SECTION = 2048;

    /** They take up to a 64th of the heap. */
    private static final int PLACES = Integer.highestOneBit(
            Math.clamp(Runtime.getRuntime().maxMemory() / 64 / (2 * Long.BYTES), PLACES_A_SECTION, 1 << 23));

    private static final long[] TABLE = new long[2 * PLACES];

    /** Odd, so that no two names have one hash; and secret, so that no stored values can be chosen to pass for others. */
    private static final long MULTIPLIER = ThreadLocalRandom.current().nextLong() | 1;

    private CheckedNumbers() {}

    /** A section is named by the id of its first chunk, which is above 0. No two chunks of this process have the same. */
    private static long hashOf(long section, int offset) {
        return (section * CheckedSection.CHUNK_BYTES + offset) * MULTIPLIER;
    }

    private static int placeOf(long section, int offset) {
        int first = (int) ((section * 0x9E37_79B9_7F4A_7C15L) >>> Integer.SIZE);
        return 2
                * ((first + ((offset * 0x9E37_79B1) >>> Integer.numberOfLeadingZeros(PLACES_A_SECTION - 1)))
                        & (PLACES - 1));
    }

    /** Puts the number at an offset in {@code out}, and says whether it is the right one. */
    static boolean find(long section, int offset, long[] out, int at) {
        int place = placeOf(section, offset);
        long number = TABLE[place];
        out[at] = number;
        return (TABLE[place + 1] ^ number) == hashOf(section, offset);
    }

    static void remember(long section, int offset, long number) {
        int place = placeOf(section, offset);
        TABLE[place] = number;
        TABLE[place + 1] = number ^ hashOf(section, offset);
    }
}
