package io.minitable.vector.scan;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.minitable.protocol.GroupChanges;
import io.minitable.protocol.GroupsVersion;
import io.minitable.protocol.RowBatch;
import io.minitable.protocol.Subscription;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.Page;
import io.minitable.vector.page.PageCodec;
import io.minitable.vector.pair.PairLog;
import io.minitable.vector.pair.PairPage;
import io.minitable.vector.parallel.Workers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Writes the {@link GroupChanges} that bring one gateway's copy of some kept groups up to date. Hold the groups' lock meanwhile. */
final class ChangedGroups {
    private static final int PAGE_ROWS = 16 * Selection.BATCH_ROWS;

    private final Fragment fragment;
    private final Groups groups;
    private final Scan scan;
    private final List<Variable> totals = new ArrayList<>();
    private final List<PairLog> logs = new ArrayList<>();
    private final Deque<RowBatch> pieces = new ArrayDeque<>();

    ChangedGroups(Fragment fragment, Groups groups, Scan scan) {
        this.fragment = fragment;
        this.groups = groups;
        this.scan = scan;
        List<Variable> results = fragment.results();
        for (int i = 0; i < fragment.aggregates().size(); i++) {
            if (fragment.aggregates().get(i).function() == PartialAggregate.Function.VALUE_COUNTS) {
                logs.add(groups.tallies(i).log(scan.workersFor(0)));
            } else {
                totals.add(results.get(fragment.outputs().size() + i));
            }
        }
    }

    static boolean areWanted(Subscription subscription, Groups groups) {
        return subscription.getMaxGroups() > 0 && groups.size() <= subscription.getMaxGroups();
    }

    /** The changes since a version, or everything if they are not all known. */
    Iterator<RowBatch> since(GroupsVersion known) {
        GroupsVersion version = GroupsVersion.newBuilder()
                .setStamp(groups.stamps().seal())
                .setLineage(groups.stamps().lineage())
                .setGroupCount(groups.size())
                .addAllLogLengths(logs.stream().map(PairLog::length).toList())
                .build();
        boolean isWhole = known.getLineage() != version.getLineage()
                || !IntStream.range(0, logs.size()).allMatch(i -> logs.get(i).reachesBackTo(known.getLogLengths(i)));
        var header = GroupChanges.newBuilder().setVersion(version).setIsWhole(isWhole);
        try {
            int[] unknown = IntStream.range(isWhole ? 0 : known.getGroupCount(), groups.size())
                    .toArray();
            inPages(unknown, this::writeKeys);
            inPages(isWhole ? unknown : groups.stamps().changedSince(known.getStamp()), this::writeTotals);
            for (int i = 0; i < logs.size(); i++) {
                for (PairPage page : logs.get(i).after(isWhole ? 0 : known.getLogLengths(i))) {
                    pieces.add(piece(
                            GroupChanges.newBuilder().addPairs(page.encoded()).addPairStates(i), 0));
                }
            }
        } finally {
            groups.trim();
        }
        pieces.addFirst(RowBatch.newBuilder().setChanges(header).build());
        return Iterators.consumingIterator(pieces.iterator());
    }

    private void inPages(int[] numbers, Function<int[], List<RowBatch>> writer) {
        List<int[]> pages = new ArrayList<>();
        for (int from = 0; from < numbers.length; from += PAGE_ROWS) {
            pages.add(Arrays.copyOfRange(numbers, from, Math.min(numbers.length, from + PAGE_ROWS)));
        }
        (pages.size() > 1 ? scan.workersFor(numbers.length) : Workers.ALONE)
                .map(pages, writer)
                .forEach(pieces::addAll);
    }

    /** Also those of groups without rows, which may get some again. */
    private List<RowBatch> writeKeys(int[] numbers) {
        List<Variable> keys = fragment.results().subList(0, fragment.outputs().size());
        var page = new Page(
                numbers.length, columns(groups.source(numbers, scan.memory()), keys, Bitmaps.all(numbers.length)));
        return PageCodec.encode(page).stream()
                .map(bytes -> piece(GroupChanges.newBuilder().addKeys(bytes), 0))
                .toList();
    }

    private List<RowBatch> writeTotals(int[] numbers) {
        Frame frame = groups.frame(numbers, scan.memory());
        long[] live = frame.detach();
        List<Column> columns = new ArrayList<>();
        columns.add(integers(numbers.length, i -> numbers[i]));
        columns.add(integers(numbers.length, i -> Bitmaps.get(live, i) ? 1 : 0));
        columns.addAll(columns(frame.source(), totals, live));
        List<RowBatch> written = new ArrayList<>();
        for (ByteString bytes : PageCodec.encode(new Page(numbers.length, columns))) {
            written.add(piece(GroupChanges.newBuilder().addTotals(bytes), written.isEmpty() ? numbers.length : 0));
        }
        return written;
    }

    private static List<Column> columns(Source source, List<Variable> results, long[] rows) {
        return results.stream()
                .map(result ->
                        Column.of(result.type(), source.column(result, rows).values()))
                .toList();
    }

    private static Column integers(int count, IntToLongFunction number) {
        long[] numbers = Heap.longs(count);
        Arrays.setAll(numbers, number);

        return Column.ofNumbers(SqlType.BIGINT, count, numbers, null);
    }

    private RowBatch piece(GroupChanges.Builder changes, int rowCount) {

        RowBatch piece =
                RowBatch.newBuilder().setChanges(changes).setRowCount(rowCount).build();
        scan.charge(piece.getSerializedSize());
        return piece;
    }
}
