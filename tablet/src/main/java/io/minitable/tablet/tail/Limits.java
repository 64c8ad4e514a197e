package io.minitable.tablet.tail;

import io.minitable.core.Column;
import io.minitable.core.ValueRange;
import io.minitable.protocol.TailsCopy;
import org.jspecify.annotations.Nullable;

/**
 * The least and greatest value that a column has had in any row that was offered. They never move inward, so they hold
 * for every moment since the scan, and a write costs two comparisons.
 */
final class Limits {
    private final End low = new End(-1);
    private final End high = new End(1);

    private static final class End {
        final int outward;

        @Nullable
        Object value;

        /** The key's hash of a row that has the value, unless the end is loose. */
        long witness;

        boolean isLoose;

        End(int outward) {
            this.outward = outward;
        }

        void offer(long keyHash, Object offered) {
            int beyond = value == null ? 1 : outward * ValueRange.compare(offered, value);
            if (beyond > 0 || (beyond == 0 && isLoose)) {
                value = offered;
                witness = keyHash;
                isLoose = false;
            }
        }

        void remove(long keyHash) {
            isLoose |= value != null && witness == keyHash;
        }

        void add(End other) {
            if (other.value != null) {
                int beyond = value == null ? 1 : outward * ValueRange.compare(other.value, value);
                if (beyond > 0 || (beyond == 0 && isLoose)) {
                    value = other.value;
                    witness = other.witness;
                    isLoose = other.isLoose;
                }
            }
        }

        TailsCopy.End copy(boolean isOfPart) {
            return TailsCopy.End.newBuilder()
                    .setValue(new ValueRange(value, value).encode())
                    .setWitness(witness)
                    .setIsLoose(isLoose || (isOfPart && value != null))
                    .build();
        }

        void restore(Column column, TailsCopy.End copy) {
            value = ValueRange.decode(column, copy.getValue()).low();
            witness = copy.getWitness();
            isLoose = copy.getIsLoose();
        }
    }

    void offer(long keyHash, @Nullable Object value) {
        if (value != null) {
            low.offer(keyHash, value);
            high.offer(keyHash, value);
        }
    }

    void remove(long keyHash) {
        low.remove(keyHash);
        high.remove(keyHash);
    }

    /** Widens them to those of further rows. */
    void add(Limits other) {
        low.add(other.low);
        high.add(other.high);
    }

    /** For when rows may have gone unseen. */
    void loosen() {
        low.isLoose = low.value != null;
        high.isLoose = high.value != null;
    }

    /** A copy for only some of its keys is loose, since it would never hear that a row among the others has gone. */
    TailsCopy.ColumnCopy.Builder copy(boolean isOfPart) {
        return TailsCopy.ColumnCopy.newBuilder().setLow(low.copy(isOfPart)).setHigh(high.copy(isOfPart));
    }

    void restore(Column column, TailsCopy.ColumnCopy copy) {
        low.restore(column, copy.getLow());
        high.restore(column, copy.getHigh());
    }

    ValueRange range() {
        return new ValueRange(low.value, high.value);
    }

    /** Whether the row at one end has gone, so that a new scan might narrow them. */
    boolean isLoose() {
        return low.isLoose || high.isLoose;
    }
}
