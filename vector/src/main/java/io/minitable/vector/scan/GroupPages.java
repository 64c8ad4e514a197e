package io.minitable.vector.scan;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.minitable.protocol.GroupChanges;
import io.minitable.protocol.RowBatch;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.Page;
import io.minitable.vector.page.PageCodec;
import io.minitable.vector.pair.PairPage;
import io.minitable.vector.parallel.Workers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Writes one answer to a subscription, as {@link GroupChanges}. Hold the lock of any kept groups meanwhile. */
final class GroupPages {
    private static final int PAGE_ROWS = 16 * Selection.BATCH_ROWS;

    private final Fragment fragment;
    private final Scan scan;
    private final GroupChanges.Builder header;
    private final Deque<RowBatch> pieces = new ArrayDeque<>();

    GroupPages(Fragment fragment, Scan scan, GroupChanges.Builder header) {
        this.header = header;
        this.fragment = fragment;
        this.scan = scan;
    }

    Iterator<RowBatch> whole(Groups groups, boolean isSigned) {
        try {
            writeGroups(
                    groups,
                    allOf(groups),
                    some -> isSigned ? SignedTotals.of(groups, some, false) : plainTotals(groups, some));
            writePairs(groups);
        } finally {
            groups.trim();
        }
        return withHeader();
    }

    /** A difference whose totals are to be added. */
    Iterator<RowBatch> signed(Difference difference) {
        header.addAllShifts(difference.shiftsOfTotals());
        Groups groups = difference.signed();
        if (difference.hasRows()) {
            writeGroups(groups, allOf(groups), some -> SignedTotals.of(groups, some, true));
            writePairs(groups);
        }
        return withHeader();
    }

    /** A difference with the present totals of the groups that it touches, or of all. An extreme cannot be subtracted. */
    Iterator<RowBatch> replacing(Difference difference, Groups kept, boolean wantsAllTotals) {
        boolean hasAllTotals = wantsAllTotals || difference.shifts();
        try {
            Groups touched = difference.touchedIn(kept);
            int[] numbers = difference.hasRows() ? kept.numbersOf(touched) : new int[0];
            writeGroups(kept, hasAllTotals ? withTheRest(numbers, kept) : numbers, some -> plainTotals(kept, some));
            writePairs(touched);
        } finally {
            kept.trim();
        }
        header.setHasAllTotals(hasAllTotals);
        return withHeader();
    }

    private static int[] allOf(Groups groups) {
        return IntStream.range(0, groups.size()).toArray();
    }

    private static int[] withTheRest(int[] first, Groups groups) {
        var rest = new BitSet();
        rest.set(0, groups.size());
        Arrays.stream(first).forEach(rest::clear);
        return IntStream.concat(Arrays.stream(first), rest.stream()).toArray();
    }

    private Iterator<RowBatch> withHeader() {
        pieces.addFirst(RowBatch.newBuilder().setChanges(header).build());
        return Iterators.consumingIterator(pieces.iterator());
    }

    /** In the answer, a group's number is its place among these. */
    private void writeGroups(Groups groups, int[] numbers, Function<int[], List<Column>> totals) {
        List<Integer> firsts = IntStream.iterate(0, first -> first < numbers.length, first -> first + PAGE_ROWS)
                .boxed()
                .toList();
        (firsts.size() > 1 ? scan.workersFor(numbers.length) : Workers.ALONE)
                .map(firsts, first -> {
                    int[] some = Arrays.copyOfRange(numbers, first, Math.min(numbers.length, first + PAGE_ROWS));
                    return pageOf(groups, some, first, totals.apply(some));
                })
                .forEach(pieces::addAll);
    }

    /** It also has the keys of groups without rows, since counted values may name them. */
    private List<RowBatch> pageOf(Groups groups, int[] numbers, int first, List<Column> totals) {
        List<RowBatch> written = new ArrayList<>();
        List<Variable> keys = fragment.results().subList(0, fragment.outputs().size());
        List<Column> keyColumns = columns(groups.source(numbers, scan.memory()), keys, Bitmaps.all(numbers.length));
        for (ByteString bytes : PageCodec.encode(new Page(numbers.length, keyColumns))) {
            written.add(piece(GroupChanges.newBuilder().addKeys(bytes), 0));
        }
        List<Column> columns = new ArrayList<>(List.of(Column.ofIntegers(numbers.length, i -> first + i)));
        columns.addAll(totals);
        for (ByteString bytes : PageCodec.encode(new Page(numbers.length, columns))) {
            written.add(piece(GroupChanges.newBuilder().addTotals(bytes), PageCodec.rowCount(bytes)));
        }
        return written;
    }

    /** Whether each group has rows, and its totals. */
    private List<Column> plainTotals(Groups groups, int[] numbers) {
        Frame frame = groups.frame(numbers, scan.memory());
        long[] live = frame.detach();
        int keyCount = fragment.outputs().size();
        List<Variable> totals = fragment.results()
                .subList(keyCount, keyCount + fragment.totals().size());
        List<Column> columns = new ArrayList<>();
        columns.add(Column.ofIntegers(numbers.length, i -> Bitmaps.get(live, i) ? 1 : 0));
        columns.addAll(columns(frame.source(), totals, live));
        return columns;
    }

    private static List<Column> columns(Source source, List<Variable> results, long[] rows) {
        return results.stream()
                .map(result ->
                        Column.of(result.type(), source.column(result, rows).values()))
                .toList();
    }

    private void writePairs(Groups groups) {
        int firstState = fragment.totals().size();
        for (int state = 0; firstState + state < fragment.aggregates().size(); state++) {
            for (PairPage page :
                    groups.tallies(firstState + state).log(scan.workersFor(0)).pages()) {
                pieces.add(
                        piece(GroupChanges.newBuilder().addPairs(page.encoded()).addPairStates(state), 0));
            }
        }
    }

    private RowBatch piece(GroupChanges.Builder changes, int rowCount) {
        RowBatch piece =
                RowBatch.newBuilder().setChanges(changes).setRowCount(rowCount).build();
        scan.charge(piece.getSerializedSize());
        return piece;
    }
}
