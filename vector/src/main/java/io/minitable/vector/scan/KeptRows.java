package io.minitable.vector.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Shape;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.SortKey;
import io.minitable.vector.block.Block;
import io.minitable.vector.block.ShardView;
import io.minitable.vector.block.Slice;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a top list, or of a short listing. The result is empty for a list that is too long to keep, or whose spare rows
 * fail. That is remembered, and such a list is scanned each time.
 */
final class KeptRows extends Kept<Optional<Shortlist>> {
    private static final long MAX_BYTES = 16 << 20;

    /** A listing with this many rows is an export, not a panel. */
    private static final long MAX_ROWS = 20_000;

    private final Fragment.Top top;
    private final long capacity;

    /** The cells of a copy are the results, the keys of the order, and the hash of the row's key. */
    private final int firstKey;

    KeptRows(Shape shape, Ticker clock) {
        super(shape, clock);
        this.top = Objects.requireNonNullElse(
                shape.fragment().top(), new Fragment.Top(List.of(), List.of(), Long.MAX_VALUE));
        long count = Math.min(top.count(), MAX_ROWS);
        this.capacity = count + count / 4 + (top.partition().isEmpty() ? 32 : 4);
        this.firstKey = shape.fragment().outputs().size();
    }

    @Override
    Optional<Shortlist> build(Scan scan, Fragment fragment, ShardView view) {
        Comparator<CopiedRow> partitioning = (_, _) -> 0;
        Comparator<CopiedRow> order = partitioning;
        for (Variable result : top.partition()) {
            partitioning = partitioning.thenComparing(
                    CopiedRow.orderOf(Columns.resultPosition(result), new SortKey(result, false, false)));
        }
        for (int key = 0; key < top.order().size(); key++) {
            order = order.thenComparing(
                    CopiedRow.orderOf(firstKey + key, top.order().get(key)));
        }
        var list = new Shortlist(partitioning, order, top.count(), capacity);
        try {
            list.add(first(scan, new RowQuery(fragment), view.slices(), null));
        } catch (Rescan | MinitableException failure) {
            if (failure instanceof MinitableException error
                    && !error.state().isDataException()
                    && !error.is(SqlState.OUT_OF_MEMORY)) {
                throw failure;
            }
            return Optional.empty();
        }
        return Optional.of(list).filter(Shortlist::suffices);
    }

    @Override
    void refresh(Optional<Shortlist> kept, Scan scan, Move move, ShardView view) {
        Shortlist list = kept.orElseThrow();
        List<Slice> crossing = without(move.crossing(), move.changes().added());
        List<Slice> leaving = Stream.concat(move.changes().removed().stream(), crossing.stream())
                .toList();
        List<Slice> entering = Stream.concat(move.changes().added().stream(), crossing.stream())
                .toList();
        scan.finishing(() -> {
            if (!leaving.isEmpty()) {
                list.remove(among(list, scan, new RowQuery(move.from()), leaving));
            }
            if (!entering.isEmpty()) {
                list.add(first(
                        scan, new RowQuery(move.to()), entering, top.partition().isEmpty() ? list.onlyBar() : null));
            }
        });
        if (!list.suffices() || list.sizeBytes() > 4 * MAX_BYTES) {
            throw new Rescan(Rescan.Reason.WORN);
        }
    }

    @Override
    boolean isUsable(Optional<Shortlist> kept) {
        return kept.isPresent();
    }

    @Override
    long sizeBytes(Optional<Shortlist> kept) {
        return kept.map(Shortlist::sizeBytes).orElse(0L);
    }

    private static List<Slice> without(List<Slice> slices, List<Slice> others) {
        Map<Block, Slice> byBlock = others.stream().collect(Collectors.toMap(Slice::block, slice -> slice));
        return slices.stream()
                .map(slice -> new Slice(slice.block(), slice.maxRows(), () -> {
                    long[] rows = slice.rows();
                    Slice other = byBlock.get(slice.block());
                    if (other != null) {
                        long[] taken = other.rows();
                        Arrays.setAll(rows, word -> rows[word] & ~taken[word]);
                    }
                    return rows;
                }))
                .toList();
    }

    /** Those of some rows that may be in a list. Only the hashes of the others are read. */
    private Collection<CopiedRow> among(Shortlist list, Scan scan, RowQuery query, List<Slice> slices) {
        ValueSet hashes = ValueSet.of(
                list.rows().mapToLong(row -> (Long) requireNonNull(row.cells().getLast())));
        var copies = new Copies(scan, query);
        query.listed(scan, slices, new Membership(new ColumnValues(Columns.KEY_HASH), false, hashes), Long.MAX_VALUE)
                .forEachRemaining(copies);
        return copies.rows;
    }

    /** The first rows of each partition, up to the capacity. It may leave out those after a bar. */
    private Collection<CopiedRow> first(Scan scan, RowQuery query, List<Slice> slices, @Nullable CopiedRow bar) {
        var copies = new Copies(scan, query);
        if (query.isRanked()) {
            Long worst = bar != null && bar.cells().get(firstKey) instanceof Long value ? value : null;
            scan.consume(query.ranked(scan, slices, capacity, worst), query.repeatsRows(), copies);
        } else {
            query.listed(scan, slices, Condition.ALWAYS, capacity).forEachRemaining(copies);
        }
        return copies.rows;
    }

    /** Copies the rows of frames, on any thread. */
    private static final class Copies implements Consumer<Frame> {
        final Queue<CopiedRow> rows = new ConcurrentLinkedQueue<>();
        private final Scan scan;
        private final List<Scalar> cells;
        private final AtomicLong bytes = new AtomicLong();

        Copies(Scan scan, RowQuery query) {
            this.scan = scan;
            this.cells = Stream.of(query.whole().outputs(), query.orderKeys(), List.<Scalar>of(Columns.KEY_HASH))
                    .flatMap(List::stream)
                    .toList();
        }

        @Override
        public void accept(Frame frame) {
            CopiedRow.copy(frame, cells, row -> {
                if (bytes.addAndGet(row.sizeBytes()) > MAX_BYTES) {
                    throw new Rescan(Rescan.Reason.WORN);
                }
                scan.charge(row.sizeBytes());
                rows.add(row);
            });
        }
    }
}
