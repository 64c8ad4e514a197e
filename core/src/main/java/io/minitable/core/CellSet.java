package io.minitable.core;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Some of a table's columns, by the numbers of their cells in a {@link RowValue}. Those are the same in every definition of the table.
 *
 * @param bits as {@link BitSet#toByteArray} gives them
 */
public record CellSet(ByteString bits) {
    public static final CellSet NONE = new CellSet(ByteString.EMPTY);

    public static CellSet of(BitSet cells) {
        return new CellSet(ByteString.copyFrom(cells.toByteArray()));
    }

    public static CellSet of(IntStream cells) {
        return of(cells.<BitSet>collect(BitSet::new, BitSet::set, BitSet::or));
    }

    public CellSet union(CellSet other) {
        BitSet cells = BitSet.valueOf(bits.toByteArray());
        cells.or(BitSet.valueOf(other.bits.toByteArray()));
        return of(cells);
    }

    public CellSet intersection(CellSet other) {
        return of(stream().filter(other::contains));
    }

    /** The cells' numbers, rising. */
    public IntStream stream() {
        return BitSet.valueOf(bits.toByteArray()).stream();
    }

    public boolean isEmpty() {
        return bits.isEmpty();
    }

    public boolean contains(int cell) {
        return cell / Byte.SIZE < bits.size() && (bits.byteAt(cell / Byte.SIZE) & (1 << (cell % Byte.SIZE))) != 0;
    }
}
