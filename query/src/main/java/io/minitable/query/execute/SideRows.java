package io.minitable.query.execute;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Lists;
import io.minitable.duckdb.emit.DuckDbSql;
import io.minitable.estimate.Variant;
import io.minitable.planner.Side;
import io.minitable.protocol.RowBatch;
import io.minitable.query.fetch.Feed;
import io.minitable.query.fetch.Rows;
import io.minitable.sql.fragment.Broadcast;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.types.batch.EncodedRows;
import io.minitable.vector.page.Page;
import io.minitable.vector.page.PageBatches;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a broadcast of the rows of a side, and gives up as soon as they are too many.
 *
 * <p>A side for shards is sorted by its bytes. The same rows then get the same name on every gateway, whichever replicas gave them, so a
 * sample server is sent them once and keeps one index of them.
 */
record SideRows(Side side, SideRoom room) {
    Broadcast of(Rows rows) {
        return of(batchesOf(rows));
    }

    /** The side is the feed's rows. They are decoded only if DuckDB has given them other types. */
    Broadcast of(Feed feed) {
        List<String> cellTypes = Lists.transform(types(), DuckDbSql::type);
        return of(Stream.generate(feed::next)
                .takeWhile(Objects::nonNull)
                .map(chunk -> chunk instanceof Feed.Chunk.Encoded(RowBatch batch)
                                && batch.getTypesList().equals(cellTypes)
                        ? batch
                        : Inputs.encoded(new Feed.Chunk.Decoded(types(), chunk.rows())))
                .iterator());
    }

    /** Rows for the final query stay in their order. */
    private Broadcast of(Iterator<RowBatch> rows) {
        List<RowBatch> batches = new ArrayList<>();
        int _ = collect(rows, batches);
        if (side.onShards() == null) {
            return room.keep(Broadcast.of(batches));
        }
        return room.keep(Broadcast.of(new EncodedRows(batches).sortedBatches(Broadcast.BATCH_BYTES)));
    }

    /** The rows of all the variants, each with the variants that lack it. A row that they share is there once. */
    Broadcast ofVariants(Function<Variant, Rows> variants) {
        List<RowBatch> batches = new ArrayList<>();
        int[] rowCounts = side.variants().stream()
                .mapToInt(variant -> collect(batchesOf(variants.apply(variant)), batches))
                .toArray();
        return room.keep(Broadcast.of(
                new VariantRows(Objects.requireNonNull(side.onShards()), new EncodedRows(batches), rowCounts)
                        .merged()));
    }

    /** Adds the rows to the batches, and says how many they are. */
    private int collect(Iterator<RowBatch> rows, List<RowBatch> batches) {
        long maxRows =
                side.onShards() == null ? Integer.MAX_VALUE : side.onShards().maxRows();
        long earlierRows = batches.stream().mapToLong(RowBatch::getRowCount).sum();
        long bytes = batches.stream().mapToLong(RowBatch::getSerializedSize).sum();
        long rowCount = 0;
        while (rows.hasNext()) {
            RowBatch batch = rows.next();
            batches.add(batch);
            rowCount += batch.getRowCount();
            bytes += batch.getSerializedSize();
            if (rowCount > maxRows || !room.fits(bytes, side.onShards() == null ? 0 : earlierRows + rowCount)) {
                throw new Sides.Unfit("a side of the join is too large to be broadcast");
            }
        }
        return (int) rowCount;
    }

    private List<SqlType> types() {
        return Lists.transform(side.plan().plan().finalQuery().columns(), Variable::type);
    }

    private Iterator<RowBatch> batchesOf(Rows rows) {
        List<SqlType> types = types();
        if (rows instanceof PageRows(Page page, var _) && page.types().equals(types)) {
            return PageBatches.batches(page, Broadcast.BATCH_BYTES);
        }
        return new AbstractIterator<>() {
            private boolean hasEnded;

            @Override
            protected @Nullable RowBatch computeNext() {
                if (hasEnded) {
                    return endOfData();
                }
                List<@Nullable Object[]> some = new ArrayList<>();
                for (long bytes = 0; bytes < Broadcast.BATCH_BYTES && !hasEnded; ) {
                    var row = rows.next();
                    hasEnded = row == null;
                    if (row != null) {
                        some.add(row);
                        bytes += Rows.bytesOf(row);
                    }
                }
                return Inputs.encoded(new Feed.Chunk.Decoded(types, some));
            }
        };
    }
}
