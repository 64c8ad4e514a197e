package io.minitable.vector.standing;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.minitable.core.KeyRange;
import io.minitable.protocol.GroupChanges;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.History;
import io.minitable.vector.page.Page;
import io.minitable.vector.page.PageCodec;
import io.minitable.vector.pair.PairPage;
import io.minitable.vector.parallel.SpareCores;
import io.minitable.vector.scan.KeyTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The groups of one read on all its shards. For one thread at a time. If a call fails, it is of no more use. */
public final class MergedGroups {
    /** Rows that no shard has any more stay, up to this many more than there are others. So do strings. */
    private static final int MAX_UNUSED = 1024;

    private final Object lineage = new Object();
    private final List<GrowingColumn> keys;
    private final List<GrowingColumn> totals;
    private final Totals sources;
    private final @Nullable SummaryColumns summaries;

    private final boolean canMergeShards;

    /** If not, the id of the shard's copy is one more key, and the final step merges the shards' rows. */
    private final boolean mergesShards;

    /** Intervals are told apart by their codes, which leaves it to the final step to merge a day with 24 hours. */
    private final boolean hasUniqueKeys;

    private final KeyTable rowsByKey;
    private final BitSet changedRows = new BitSet();
    private final BitSet live = new BitSet();
    private long[] changedAt = {};
    private int rowCount;
    private long version;

    /**
     * The fragment's states of counted values, if it has any, are those of the summaries.
     *
     * @param isSigned whether the answers are to a signed subscription
     */
    public MergedGroups(Fragment fragment, List<KeyRange> parts, boolean isSigned, @Nullable SummaryColumns summaries) {
        List<PartialAggregate> aggregates = fragment.totals();
        this.keys = fragment.outputs().stream()
                .map(key -> new GrowingColumn(key.type()))
                .toList();
        this.totals = aggregates.stream()
                .map(total -> new GrowingColumn(total.type()))
                .toList();
        this.sources = isSigned ? new SummedTotals(fragment, totals) : new TotalsByShard(aggregates, totals);
        this.summaries = summaries;
        this.canMergeShards = aggregates.stream().allMatch(TotalMerger::canMerge);
        this.mergesShards = canMergeShards || parts.size() == 1;
        List<SqlType> types = fragment.outputs().stream()
                .map(key -> key.type().is(PgType.INTERVAL) ? SqlType.BIGINT : key.type())
                .toList();
        this.hasUniqueKeys =
                mergesShards && fragment.outputs().stream().map(Scalar::type).allMatch(KeyTable::canHold);
        this.rowsByKey = new KeyTable(mergesShards ? types : Trees.append(types, SqlType.BIGINT));
        boolean _ = follow(parts);
    }

    /** Takes answers from these shards from now on, which have the same keys together. It is false if it cannot. */
    public boolean follow(List<KeyRange> parts) {
        if (mergesShards && !canMergeShards && parts.size() > 1) {
            return false;
        }
        if (sources instanceof TotalsByShard byShard) {
            byShard.follow(parts, changedRows);
        }
        return true;
    }

    public boolean isSigned() {
        return sources instanceof SummedTotals;
    }

    /** Whether a shard's difference must come with all its totals. */
    public boolean lacksTotals(int shard) {
        return sources instanceof TotalsByShard byShard && !byShard.shard(shard).hasAnswered();
    }

    /** Whether a shard's whole answer can take the place of its part. In sums and counted values, that cannot be told from the others'. */
    public boolean canReplaceParts() {
        return !isSigned() && summaries == null;
    }

    /**
     * Takes in each shard's answer.
     *
     * @param room is told now and then how many more bytes than {@link #sizeBytes} are needed. It may throw
     */
    public void apply(List<GroupChanges> changes, LongConsumer room) {
        List<int[]> rows = rowsOf(changes, room);
        List<Totals.Answer> answers = new ArrayList<>();
        for (int shard = 0; shard < changes.size(); shard++) {
            GroupChanges answer = changes.get(shard);
            answers.add(new Totals.Answer(answer, rows.get(shard)));
            Arrays.stream(rows.get(shard)).forEach(changedRows::set);
            for (int i = 0; i < answer.getPairsCount(); i++) {
                requireNonNull(summaries)
                        .add(answer.getPairStates(i), PairPage.decode(answer.getPairs(i)), rows.get(shard));
            }
        }
        sources.take(answers, rowCount, changedRows, room);
        room.accept(0);
    }

    private record SentKeys(int shard, ByteString page) {}

    /** For each answer, the rows of its groups. Those that are new are added. */
    private List<int[]> rowsOf(List<GroupChanges> answers, LongConsumer room) {
        List<SentKeys> sent = new ArrayList<>();
        int[] ends = Heap.ints(answers.size());
        int groupCount = 0;
        for (int shard = 0; shard < answers.size(); shard++) {
            for (ByteString page : answers.get(shard).getKeysList()) {
                sent.add(new SentKeys(shard, page));
                groupCount = Math.addExact(groupCount, PageCodec.rowCount(page));
            }
            ends[shard] = groupCount;
        }
        room.accept((long) groupCount * Long.BYTES * (3L * keys.size() + 4));
        List<Page> pages = SpareCores.forRows(groupCount).map(sent, this::identities);
        int[] rows = rowsByKey.numbersOf(pages);
        if (groupCount > 0 && rowsByKey.size() > rowCount) {
            addRows(pages, rows, room);
        }
        return IntStream.range(0, ends.length)
                .mapToObj(shard -> Arrays.copyOfRange(rows, shard == 0 ? 0 : ends[shard - 1], ends[shard]))
                .toList();
    }

    private void addRows(List<Page> pages, int[] rows, LongConsumer room) {
        int first = rowCount;
        room.accept((rowsByKey.size() - first) * (Long.BYTES * (keys.size() + totals.size() + 1L))
                + (long) rows.length * Long.BYTES * (keys.size() + 1));
        changedAt = Heap.ensureCapacity(changedAt, rowsByKey.size(), changedAt.length / 4);
        Iterables.concat(keys, totals).forEach(column -> column.makeRoom(rowsByKey.size()));
        int from = 0;
        for (Page page : pages) {
            addRows(page, Arrays.copyOfRange(rows, from, from + page.rowCount()));
            from += page.rowCount();
        }
        if (summaries != null) {
            int[] added = IntStream.range(first, rowCount).toArray();
            summaries.addRows(
                    new Page(
                            added.length,
                            keys.stream()
                                    .map(key -> key.view(rowCount).take(added, added.length))
                                    .toList()),
                    mergesShards,
                    room);
        }
    }

    /** What tells the groups of a page apart from all others. */
    private Page identities(SentKeys sent) {
        Page page = PageCodec.decode(sent.page, key -> keys.get(key).view(0));
        if (mergesShards) {
            return page;
        }
        int id = ((TotalsByShard) sources).shard(sent.shard).id();
        return new Page(page.rowCount(), Trees.append(page.columns(), Column.ofIntegers(page.rowCount(), _ -> id)));
    }

    /** Writes the keys of those of a page's rows that are new. */
    private void addRows(Page page, int[] rows) {
        int[] firsts = Heap.ints(rows.length);
        int added = 0;
        for (int i = 0; i < rows.length; i++) {
            firsts[added] = i;
            added += (rowCount + added - 1 - rows[i]) >>> 31;
        }
        for (int position = 0; position < keys.size(); position++) {
            keys.get(position).setAll(rowCount, page.columns().get(position).take(firsts, added));
        }
        rowCount += added;
    }

    /** Whether {@link #settle} would write into the arrays of earlier pages. */
    public boolean hasChanges() {
        return !changedRows.isEmpty();
    }

    /** Leaves the arrays that change to those who still read an earlier page, and goes on with copies. */
    public void detach() {
        totals.forEach(GrowingColumn::detach);
        changedAt = changedAt.clone();
        if (summaries != null) {
            summaries.detach();
        }
    }

    /**
     * Merges the rows that have changed, once every shard's answer has been applied. The checkpoint may throw.
     *
     * @return false if a signed sum of floats has lost too many digits, by cancelling. The groups are then of no more use
     */
    public boolean settle(Runnable checkpoint) {
        int[] all = Bitmaps.rows(changedRows.toLongArray());
        if (!sources.settle(all, checkpoint)) {
            return false;
        }
        if (all.length > 0) {
            version++;
            for (int row : all) {
                live.set(row, sources.isLive(row));
                changedAt[row] = version;
            }
            if (summaries != null) {
                summaries.settle(all, row -> changedAt[row] = version, checkpoint);
            }
            changedRows.clear();
        }
        return true;
    }

    /** The keys, the totals and the summaries, with no copy. It is true until the next {@link #settle} without a {@link #detach}. */
    public Page page() {
        List<Column> columns = Stream.of(
                        keys, totals, summaries == null ? List.<GrowingColumn>of() : summaries.columns())
                .flatMap(List::stream)
                .map(column -> column.view(rowCount))
                .toList();
        return new Page(
                rowCount,
                columns,
                live.nextClearBit(0) == rowCount ? null : Heap.copyOf(live.toLongArray(), Bitmaps.words(rowCount)),
                new History(lineage, version, keys.size(), hasUniqueKeys, changedAt));
    }

    /** Whether it is not mostly what has been removed. */
    public boolean isWorthKeeping() {
        long used = live.cardinality();
        int shardCount = sources instanceof TotalsByShard byShard ? byShard.shardCount() : 1;
        return rowCount <= 2 * used + MAX_UNUSED
                && totals.stream().allMatch(total -> total.dictionarySize() <= 2 * used * shardCount + MAX_UNUSED);
    }

    public long sizeBytes() {
        long bytes = rowsByKey.sizeBytes()
                + (long) Long.BYTES * changedAt.length
                + (live.size() + changedRows.size()) / Byte.SIZE;
        for (GrowingColumn column : Iterables.concat(keys, totals)) {
            bytes += column.sizeBytes() + column.dictionaryBytes();
        }
        return bytes + sources.sizeBytes() + (summaries == null ? 0 : summaries.sizeBytes());
    }
}
