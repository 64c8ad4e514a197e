package io.minitable.vector.scan;

import static java.util.Objects.requireNonNull;

import io.minitable.sql.compute.Bodies;
import io.minitable.sql.tree.Scalar;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.Dictionary;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Boxing;
import io.minitable.vector.page.Column;

/** Reads a column of a page. */
final class PageValues implements Expression {
    private final PageBatch page;
    private final Scalar scalar;
    private final HeldObjects.Share held;
    private final Vector out = new Vector();

    /** By the last bits of a code, a row of the batch that had it, or else any row. */
    private short[] earlier = {};

    PageValues(PageBatch page, Scalar scalar, HeldObjects.Share held) {
        this.held = held;
        this.page = page;
        this.scalar = scalar;
    }

    @Override
    public Vector evaluate(Selection batch) {
        Column column = page.column(scalar);
        out.reset(batch.count());
        gather(column.values(), batch, out.values);
        if (column.highs() != null) {
            gather(column.highs(), batch, out.widen().highs);
        }
        if (column.nulls() != null) {
            batch.maskOf(column.nulls(), out.nulls);
            out.hasNulls = Bitmaps.count(out.nulls) > 0;
            out.replaceNulls(0);
        }
        if (column.dictionary() != null) {
            decode(column.dictionary());
        }
        return out;
    }

    private static void gather(long[] numbers, Selection batch, long[] into) {
        if (batch.isUnbroken()) {
            System.arraycopy(numbers, batch.firstRow(), into, 0, batch.count());
            return;
        }
        int[] rows = batch.rows();
        for (int i = 0, count = batch.count(); i < count; i++) {
            into[i] = numbers[rows[i]];
        }
    }

    private void decode(Dictionary dictionary) {
        out.box();
        held.clear();
        earlier = earlier.length < out.count ? Heap.shorts(out.values.length) : earlier;
        for (int i = 0; i < out.count; i++) {
            if (out.isNull(i)) {
                continue;
            }
            int code = (int) out.values[i];
            int row = earlier[code & (earlier.length - 1)];
            if (row < i && out.values[row] == code && !out.isNull(row)) {
                out.objects[i] = out.objects[row];
            } else {

                out.objects[i] = held.hold(requireNonNull(
                        Bodies.boxed(Boxing.valueOf(dictionary.get(code), scalar.type()), scalar.type())));
                earlier[code & (earlier.length - 1)] = (short) i;
            }
        }
    }
}
