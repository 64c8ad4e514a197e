package io.minitable.vector.standing;

import com.google.protobuf.ByteString;
import io.minitable.types.SqlType;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.Page;
import io.minitable.vector.page.PageCodec;
import java.util.BitSet;
import java.util.List;

/** The totals of one shard's groups, each in the <i>place</i> that it got when it first came. */
final class ShardCopy {
    private static final Column NUMBERS = Column.ofNumbers(SqlType.BIGINT, 0, new long[0], null);

    private final int id;
    private final List<GrowingColumn> totals;
    private int placeCount;

    /** For each row, its place plus one, negated while the shard has no rows with its keys; or 0 if it has no place. */
    private int[] places = {};

    private boolean hasAnswered;

    /** No other shard of the read has ever had the id. */
    ShardCopy(int id, List<GrowingColumn> merged) {
        this.id = id;
        this.totals = merged.stream().map(GrowingColumn::sibling).toList();
    }

    int id() {
        return id;
    }

    boolean hasAnswered() {
        return hasAnswered;
    }

    int rowCapacity() {
        return places.length;
    }

    /** It is -1 if the shard has no rows for it. */
    int placeOf(int row) {
        return row < places.length ? Math.max(0, places[row]) - 1 : -1;
    }

    /** Writes the place of each of some rows, and says whether it has any of them. */
    boolean placesOf(int[] wanted, int[] found) {
        int signs = -1;
        for (int i = 0; i < wanted.length; i++) {
            found[i] = placeOf(wanted[i]);
            signs &= found[i];
        }
        return signs >= 0;
    }

    /** Forgets all its groups, and notes their rows. */
    void clear(BitSet changedRows) {
        for (int row = 0; row < places.length; row++) {
            if (places[row] > 0) {
                changedRows.set(row);
            }
            places[row] = 0;
        }
        placeCount = 0;
    }

    /** Replaces the totals of an answer's groups. */
    void apply(Totals.Answer answer, int rowCount) {
        hasAnswered = true;
        places = Heap.ensureCapacity(places, rowCount, places.length / 4);
        int firstNew = placeCount;
        for (int row : answer.rows()) {
            places[row] = places[row] == 0 ? - ++placeCount : places[row];
        }
        totals.forEach(column -> column.makeRoom(placeCount));
        boolean areAllNew = placeCount - firstNew == answer.rows().length;
        for (ByteString bytes : answer.changes().getTotalsList()) {
            Page page = PageCodec.decode(
                    bytes, i -> i < 2 ? NUMBERS : totals.get(i - 2).view(0));
            replace(page, answer.rowsOf(page), areAllNew);
        }
    }

    /** The places of a page's groups follow each other if all of the answer's are new. */
    private void replace(Page page, int[] rows, boolean areAllNew) {
        long[] hasRows = page.columns().get(1).values();
        for (int i = 0; i < rows.length; i++) {
            places[rows[i]] = hasRows[i] > 0 ? Math.abs(places[rows[i]]) : -Math.abs(places[rows[i]]);
        }
        for (int position = 0; position < totals.size(); position++) {
            GrowingColumn total = totals.get(position);
            Column sent = page.columns().get(2 + position);
            if (areAllNew && rows.length > 0) {
                total.setAll(Math.abs(places[rows[0]]) - 1, sent);
            } else {
                for (int i = 0; i < rows.length; i++) {
                    total.set(Math.abs(places[rows[i]]) - 1, sent, i);
                }
            }
        }
    }

    Column total(int position) {
        return totals.get(position).view(placeCount);
    }

    long sizeBytes() {
        return (long) Integer.BYTES * places.length
                + totals.stream().mapToLong(GrowingColumn::sizeBytes).sum();
    }
}
