package io.minitable.vector.relational;

import io.minitable.vector.block.Bitmaps;
import java.util.BitSet;
import java.util.function.BiConsumer;

/** Operations on sets of rows that leave their operands as they are. */
final class RowSets {
    private RowSets() {}

    static BitSet first(int count) {
        var rows = new BitSet(count);
        rows.set(0, count);
        return rows;
    }

    static BitSet of(int[] rows) {
        int last = -1;
        for (int row : rows) {
            last = Math.max(last, row);
        }
        long[] words = Bitmaps.none(last + 1);
        for (int row : rows) {
            Bitmaps.set(words, row);
        }
        return BitSet.valueOf(words);
    }

    /** The rows, rising. */
    static int[] list(BitSet rows) {
        return Bitmaps.rows(rows.toLongArray());
    }

    static BitSet both(BitSet one, BitSet other) {
        return combined(one, other, BitSet::and);
    }

    static BitSet either(BitSet one, BitSet other) {
        return combined(one, other, BitSet::or);
    }

    static BitSet without(BitSet one, BitSet other) {
        return combined(one, other, BitSet::andNot);
    }

    static BitSet differing(BitSet one, BitSet other) {
        return combined(one, other, BitSet::xor);
    }

    private static BitSet combined(BitSet one, BitSet other, BiConsumer<BitSet, BitSet> operation) {
        var result = (BitSet) one.clone();
        operation.accept(result, other);
        return result;
    }

    static long sizeBytes(BitSet rows) {
        return rows.size() / Byte.SIZE;
    }
}
