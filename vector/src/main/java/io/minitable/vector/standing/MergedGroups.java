package io.minitable.vector.standing;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.minitable.protocol.GroupChanges;
import io.minitable.protocol.GroupsVersion;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.Encoding;
import io.minitable.vector.page.History;
import io.minitable.vector.page.Page;
import io.minitable.vector.page.PageCodec;
import io.minitable.vector.pair.PairPage;
import io.minitable.vector.parallel.SpareCores;
import io.minitable.vector.parallel.Workers;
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
    private static final int BATCH_ROWS = 1024;

    /** Rows that no shard has any more stay, up to this many more than there are others. So do strings. */
    private static final int MAX_UNUSED = 1024;

    private final Object lineage = new Object();
    private final List<PartialAggregate> aggregates;
    private final List<GrowingColumn> keys;
    private final List<GrowingColumn> totals;
    private final ShardCopy[] shards;
    private final @Nullable SummaryColumns summaries;

    /** If not, the number of the shard is one more key, and the final step merges the shards' rows. */
    private final boolean mergesShards;

    /** Intervals are told apart by their codes, which leaves it to the final step to merge a day with 24 hours. */
    private final boolean hasUniqueKeys;

    private final KeyTable rowsByKey;
    private final BitSet changedRows = new BitSet();
    private final BitSet live = new BitSet();
    private long[] changedAt = {};
    private int rowCount;
    private long version;
    private boolean hasNegativeZero;

    /** The fragment's states of counted values, if it has any, are those of the summaries. */
    public MergedGroups(Fragment fragment, int shardCount, @Nullable SummaryColumns summaries) {
        this.aggregates = totalsOf(fragment);
        this.keys = fragment.outputs().stream()
                .map(key -> new GrowingColumn(key.type()))
                .toList();
        this.totals = aggregates.stream()
                .map(total -> new GrowingColumn(total.type()))
                .toList();
        this.shards = new ShardCopy[shardCount];
        Arrays.setAll(shards, _ -> new ShardCopy(totals));
        this.summaries = summaries;
        this.mergesShards = shardCount == 1 || aggregates.stream().allMatch(TotalMerger::canMerge);
        List<SqlType> types = fragment.outputs().stream()
                .map(key -> key.type().is(PgType.INTERVAL) ? SqlType.BIGINT : key.type())
                .toList();
        this.hasUniqueKeys =
                mergesShards && fragment.outputs().stream().map(Scalar::type).allMatch(KeyTable::canHold);
        this.rowsByKey = new KeyTable(mergesShards ? types : Trees.append(types, SqlType.BIGINT));
    }

    static List<PartialAggregate> totalsOf(Fragment fragment) {
        return fragment.aggregates().stream()
                .filter(aggregate -> aggregate.function() != PartialAggregate.Function.VALUE_COUNTS)
                .toList();
    }

    /** Its lineage is 0 if the shard's copy cannot be updated. */
    public GroupsVersion versionOf(int shard) {
        return shards[shard].version();
    }

    /** Whether a shard's whole answer can take the place of its copy. Its pairs cannot be told from the other shards'. */
    public boolean canReplace(int shard) {
        return !shards[shard].hasPairs();
    }

    /**
     * Takes in each shard's answer.
     *
     * @param room is told now and then how many more bytes than {@link #sizeBytes} are needed. It may throw
     */
    public void apply(List<GroupChanges> answers, LongConsumer room) {
        long newGroups = 0;
        for (int shard = 0; shard < shards.length; shard++) {
            if (answers.get(shard).getIsWhole()) {
                for (int group = 0; group < shards[shard].groupCount(); group++) {
                    changedRows.set(shards[shard].rowOf(group));
                }
                shards[shard] = new ShardCopy(totals);
            }
            newGroups += answers.get(shard).getKeysList().stream()
                    .mapToLong(PageCodec::rowCount)
                    .sum();
        }
        room.accept(newGroups * Long.BYTES * (3L * keys.size() + totals.size() + 4));
        if (newGroups > 0) {
            addKeys(answers, SpareCores.forRows(newGroups), room);
        }
        SpareCores.forRows(newGroups)
                .map(
                        IntStream.range(0, shards.length).boxed().toList(),
                        shard -> shards[shard].apply(answers.get(shard)))
                .forEach(changedRows::or);
        for (int shard = 0; shard < shards.length; shard++) {
            GroupChanges changes = answers.get(shard);
            for (int i = 0; i < changes.getPairsCount(); i++) {
                requireNonNull(summaries)
                        .add(changes.getPairStates(i), PairPage.decode(changes.getPairs(i)), shards[shard]);
            }
        }
        room.accept(0);
    }

    private record SentKeys(int shard, ByteString page) {}

    private void addKeys(List<GroupChanges> answers, Workers workers, LongConsumer room) {
        List<SentKeys> sent = new ArrayList<>();
        for (int shard = 0; shard < shards.length; shard++) {
            for (ByteString page : answers.get(shard).getKeysList()) {
                sent.add(new SentKeys(shard, page));
            }
        }
        List<Page> pages = workers.map(sent, this::identities);
        int[] rows = rowsByKey.numbersOf(pages);
        int first = rowCount;
        room.accept((rowsByKey.size() - first)
                        * (Long.BYTES * (keys.size() + totals.size() + 1L) + (long) Integer.BYTES * shards.length)
                + (long) rows.length * Long.BYTES * (keys.size() + totals.size() + 1));
        changedAt = Heap.ensureCapacity(changedAt, rowsByKey.size(), changedAt.length / 4);
        Iterables.concat(keys, totals).forEach(column -> column.makeRoom(rowsByKey.size()));
        for (int page = 0, from = 0; page < pages.size(); page++) {
            int[] theirRows =
                    Arrays.copyOfRange(rows, from, from + pages.get(page).rowCount());
            addRows(pages.get(page), theirRows);
            shards[sent.get(page).shard].addGroups(
                    theirRows, answers.get(sent.get(page).shard).getVersion().getGroupCount(), rowsByKey.size());
            from += theirRows.length;
        }
        changedRows.set(first, rowCount);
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
        long[] same = Heap.longs(page.rowCount());
        Arrays.fill(same, sent.shard);
        return new Page(
                same.length, Trees.append(page.columns(), Column.ofNumbers(SqlType.BIGINT, same.length, same, null)));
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
            Column sent = page.columns().get(position).take(firsts, added);
            keys.get(position).setAll(rowCount, sent);
            hasNegativeZero |=
                    Encoding.of(sent.type()) == Encoding.FLOAT && Longs.contains(sent.values(), Long.MIN_VALUE);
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

    /** Merges the rows that have changed, once every shard's answer has been applied. The checkpoint may throw. */
    public void settle(Runnable checkpoint) {
        if (changedRows.isEmpty()) {
            return;
        }
        version++;
        int[] all = Bitmaps.rows(changedRows.toLongArray());
        List<Runnable> columns = new ArrayList<>(List.of(() -> stamp(all)));
        IntStream.range(0, totals.size()).forEach(position -> columns.add(() -> merge(position, all, checkpoint)));
        SpareCores.forRows(all.length).runAll(columns);
        if (summaries != null) {
            summaries.settle(all, row -> changedAt[row] = version, checkpoint);
        }
        changedRows.clear();
    }

    private void merge(int position, int[] all, Runnable checkpoint) {
        for (int from = 0; from < all.length; from += BATCH_ROWS) {
            checkpoint.run();
            int[] rows = Arrays.copyOfRange(all, from, Math.min(all.length, from + BATCH_ROWS));
            int[] groups = Heap.ints(rows.length);
            var merger = new TotalMerger(aggregates.get(position), rows.length);
            for (ShardCopy shard : shards) {
                if (shard.groupsOf(rows, groups)) {
                    merger.add(shard.total(position), groups);
                }
            }
            merger.writeTo(totals.get(position), rows);
        }
    }

    private void stamp(int[] rows) {
        for (int row : rows) {
            int signs = -1;
            for (ShardCopy shard : shards) {
                signs &= shard.groupOf(row);
            }
            live.set(row, signs >= 0);
            changedAt[row] = version;
        }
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

    /** Whether it is not mostly what has been removed. Which zero a row shows as its key depends on rows that may go. */
    public boolean isWorthKeeping() {
        long used = live.cardinality();
        return !hasNegativeZero
                && rowCount <= 2 * used + MAX_UNUSED
                && totals.stream().allMatch(total -> total.dictionarySize() <= 2 * used * shards.length + MAX_UNUSED);
    }

    public long sizeBytes() {
        long bytes = rowsByKey.sizeBytes()
                + (long) Long.BYTES * changedAt.length
                + (live.size() + changedRows.size()) / Byte.SIZE;
        for (GrowingColumn column : Iterables.concat(keys, totals)) {
            bytes += column.sizeBytes() + column.dictionaryBytes();
        }
        for (ShardCopy shard : shards) {
            bytes += shard.sizeBytes();
        }
        return bytes + (summaries == null ? 0 : summaries.sizeBytes());
    }
}
