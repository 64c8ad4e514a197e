package io.minitable.sql.compute;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/**
 * A list of doubles that is never boxed or printed. Other arrays' cells are JSON, which costs 10 ms for the 4,000 values of a column's tail.
 * Its cell does not equal the JSON of the same values, so only a rewrite may make one, by {@link #AGGREGATE}, for functions that read its elements.
 */
public final class PackedDoubles extends AbstractList<Double> implements RandomAccess {
    /** As {@code array_agg}, of doubles that are not NULL. */
    public static final String AGGREGATE = "packed list";

    /** No JSON begins with it. */
    private static final byte MARK = 0;

    private final double[] values;

    /** It takes over the array. */
    public PackedDoubles(double[] values) {
        this.values = values;
    }

    public static boolean isCell(byte[] cell) {
        return cell.length > 0 && cell[0] == MARK;
    }

    public static PackedDoubles ofCell(byte[] cell) {
        double[] values = new double[cell.length / Double.BYTES];
        ByteBuffer.wrap(cell)
                .position(1)
                .order(ByteOrder.nativeOrder())
                .asDoubleBuffer()
                .get(values);
        return new PackedDoubles(values);
    }

    /** For this process only. */
    public byte[] cell() {
        ByteBuffer cell = ByteBuffer.allocate(1 + Double.BYTES * values.length).put(MARK);
        cell.order(ByteOrder.nativeOrder()).asDoubleBuffer().put(values);
        return cell.array();
    }

    /** The elements of any list of doubles, which must not be written to. */
    public static double[] valuesOf(List<?> list) {
        return list instanceof PackedDoubles packed
                ? packed.values
                : list.stream().mapToDouble(Double.class::cast).toArray();
    }

    @Override
    public Double get(int index) {
        return values[index];
    }

    @Override
    public int size() {
        return values.length;
    }
}
