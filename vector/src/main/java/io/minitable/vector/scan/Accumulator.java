package io.minitable.vector.scan;

import io.minitable.vector.block.BlockColumn;
import org.jspecify.annotations.Nullable;

/** The state of one aggregate for every group. It is given only rows whose arguments are not NULL. */
interface Accumulator {
    /** The arguments of some rows. With one, {@code x} and {@code y} are the same. For strings they are rows' numbers, and for a wide column its halves. */
    @SuppressWarnings("ArrayRecordComponent")
    record Arguments(long[] x, long[] y, @Nullable Strings strings) {}

    void grow(int groupCount);

    void add(Updates rows, Arguments arguments);

    /** Takes out rows that were added. Nothing is added from then until each of their groups is {@link #settle settled}. */
    void remove(Updates rows, Arguments arguments);

    /** Whether the state of a group that has lost rows is as good as one made from those that remain. With none, it is cleared. */
    default boolean settle(int group, long remainingRows) {
        return true;
    }

    /** Notes that the state of an extreme was made from only those of its group's rows that come first by it. */
    default void markPartial(int group) {}

    /** Adds a number to each argument of all a group's rows, of which there are so many. It throws {@link Rescan} if it cannot. */
    default void shift(int group, long rows, long x, long y) {
        throw new Rescan(Rescan.Reason.PARAMETERS);
    }

    /** Adds each group of another, of the same class, to the group here that {@code into} has for it. */
    void merge(Accumulator other, int[] into);

    /** The results of some groups, leaving out those whose places are in the bitmap {@code nulls}. */
    BlockColumn column(int[] groups, long[] nulls);

    /** The memory that making such a column takes, if that is more than a few bytes for each group. */
    default long columnBytes(int[] groups, long[] nulls) {
        return 0;
    }

    /** Drops what only a running query needs. */
    default void trim() {}

    long sizeBytes();
}
