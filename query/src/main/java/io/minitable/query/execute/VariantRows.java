package io.minitable.query.execute;

import io.minitable.duckdb.emit.DuckDbSql;
import io.minitable.estimate.Variant;
import io.minitable.planner.Side;
import io.minitable.protocol.RowBatch;
import io.minitable.sql.fragment.Broadcast;
import io.minitable.sql.rewrite.Trees;
import io.minitable.types.SqlType;
import io.minitable.types.batch.BatchSeries;
import io.minitable.types.batch.EncodedRows;
import io.minitable.types.batch.RowBatchWriter;
import java.util.Arrays;
import java.util.List;

/**
 * Merges the rows that a side has in each {@link Variant} into one sorted side, whose last column has the bits of the variants that lack
 * the row. If one variant has {@code (a), (a)} and the other {@code (a), (b)}, the side is {@code (a, 00), (a, 10), (b, 01)}.
 */
final class VariantRows {
    private final Side.OnShards join;
    private final EncodedRows rows;
    private final int columnCount;
    private final int allVariants;
    private final BatchSeries out;

    /** For each of the rows, the position of its variant. */
    private final byte[] owners;

    /** The rows are those of the join's variants in turn, which have so many each. */
    VariantRows(Side.OnShards join, EncodedRows rows, int[] rowCounts) {
        this.join = join;
        this.rows = rows;
        this.columnCount = rows.types().size();
        this.allVariants = join.variants().stream().mapToInt(Variant::bit).sum();
        this.out = new BatchSeries(Trees.append(rows.types(), DuckDbSql.type(SqlType.INTEGER)), Broadcast.BATCH_BYTES);
        this.owners = new byte[rows.count()];
        for (int variant = 0, first = 0; variant < rowCounts.length; first += rowCounts[variant++]) {
            Arrays.fill(owners, first, first + rowCounts[variant], (byte) variant);
        }
    }

    List<RowBatch> merged() {
        int[] order = rows.sorted();
        int[] copies = new int[join.variants().size()];
        int withKey = 0;
        for (int i = 0; i < order.length; i++) {
            int row = order[i];
            copies[owners[row]]++;
            boolean endsKey = i + 1 == order.length || !rows.agree(row, order[i + 1], join.keyCount());
            if (endsKey || !rows.agree(row, order[i + 1], columnCount)) {
                for (int having = takeCopy(copies); having != 0; having = takeCopy(copies)) {
                    write(row, columnCount, allVariants & ~having);
                    withKey |= having;
                }
            }
            // A key that only some variants have is matched in the others too, by a row of NULLs.
            if (endsKey && join.isPadded() && withKey != allVariants) {
                write(row, join.keyCount(), withKey);
            }
            withKey = endsKey ? 0 : withKey;
        }
        return out.finish();
    }

    /** The bits of the variants that have a copy left. */
    private int takeCopy(int[] copies) {
        int having = 0;
        for (int variant = 0; variant < copies.length; variant++) {
            if (copies[variant] > 0) {
                copies[variant]--;
                having |= join.variants().get(variant).bit();
            }
        }
        return having;
    }

    /** The first so many cells of a row, and NULL for the others. */
    private void write(int row, int columns, int excluded) {
        RowBatchWriter writer = out.nextRow();
        rows.copy(row, columns, writer);
        for (int column = columns; column < columnCount; column++) {
            writer.add(column, null);
        }
        writer.addLong(columnCount, excluded);
    }
}
