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
import io.minitable.sql.type.SqlType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.Encoding;
import io.minitable.vector.page.History;
import io.minitable.vector.page.Page;
import io.minitable.vector.page.PageCodec;
import io.minitable.vector.pair.PairPage;
import io.minitable.vector.scan.KeyTable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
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
        List<SqlType> types = fragment.outputs().stream().map(Scalar::type).toList();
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
     * Takes in the next part of a shard's answer.
     *
     * @param room is told now and then how many more bytes than {@link #sizeBytes} are needed. It may throw
     */
    public void apply(int shard, GroupChanges changes, LongConsumer room) {
        if (changes.getIsWhole()) {
            for (int group = 0; group < shards[shard].groupCount(); group++) {
                changedRows.set(shards[shard].rowOf(group));
            }
            shards[shard] = new ShardCopy(totals);
        }
        ShardCopy copy = shards[shard];
        if (changes.hasVersion()) {
            room.accept((long) Long.BYTES
                    * (totals.size() + 1)
                    * Math.max(0, changes.getVersion().getGroupCount() - copy.groupCount()));
            copy.moveTo(changes.getVersion());
        }

        Column number = Column.ofNumbers(SqlType.BIGINT, 0, new long[0], null);
        for (ByteString page : changes.getKeysList()) {
            addKeys(shard, PageCodec.decode(page, key -> keys.get(key).view(0)));
            room.accept(0);
        }
        for (ByteString page : changes.getTotalsList()) {
            copy.replace(
                    PageCodec.decode(
                            page, i -> i < 2 ? number : totals.get(i - 2).view(0)),
                    changedRows);
            room.accept(0);
        }
        for (int i = 0; i < changes.getPairsCount(); i++) {
            copy.notePairs();
            requireNonNull(summaries).add(changes.getPairStates(i), PairPage.decode(changes.getPairs(i)), copy);
        }
        room.accept(0);
    }

    private void addKeys(int shard, Page page) {
        List<Column> identity = page.columns();
        if (!mergesShards) {
            long[] same = new long[page.rowCount()];
            Arrays.fill(same, shard);
            identity = Trees.append(identity, Column.ofNumbers(SqlType.BIGINT, same.length, same, null));
        }
        int[] rows = rowsByKey.numbersOf(identity, page.rowCount());
        int[] firsts = new int[rows.length];
        int added = 0;
        for (int i = 0; i < rows.length; i++) {
            if (rows[i] == rowCount + added) {
                firsts[added++] = i;
            }
        }
        int count = added;
        addRows(new Page(
                count,
                page.columns().stream().map(key -> key.take(firsts, count)).toList()));
        shards[shard].addGroups(rows, rows.length, rowCount);
    }

    private void addRows(Page added) {
        int first = rowCount;
        rowCount += added.rowCount();
        changedRows.set(first, rowCount);
        changedAt = Longs.ensureCapacity(changedAt, rowCount, changedAt.length / 4);
        totals.forEach(total -> total.makeRoom(rowCount));
        for (int position = 0; position < keys.size(); position++) {
            GrowingColumn key = keys.get(position);
            Column sent = added.columns().get(position);
            boolean isFloat = Encoding.of(sent.type()) == Encoding.FLOAT;
            key.makeRoom(rowCount);
            for (int i = 0; i < added.rowCount(); i++) {
                key.set(first + i, sent, i);
                hasNegativeZero |= isFloat && sent.values()[i] == Long.MIN_VALUE;
            }
        }
        if (summaries != null) {
            summaries.addRows(added, mergesShards);
        }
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
        for (int from = 0; from < all.length; from += BATCH_ROWS) {
            checkpoint.run();
            merge(Arrays.copyOfRange(all, from, Math.min(all.length, from + BATCH_ROWS)));
        }
        if (summaries != null) {
            summaries.settle(all, row -> changedAt[row] = version, checkpoint);
        }
        changedRows.clear();
    }

    private void merge(int[] rows) {
        List<TotalMerger> mergers = aggregates.stream()
                .map(aggregate -> new TotalMerger(aggregate, rows.length))
                .toList();
        int[] groups = new int[rows.length];
        boolean[] hasRows = new boolean[rows.length];
        for (ShardCopy shard : shards) {
            for (int i = 0; i < rows.length; i++) {
                groups[i] = shard.groupOf(rows[i]);
                hasRows[i] |= groups[i] >= 0;
            }
            for (int position = 0; shard.groupCount() > 0 && position < mergers.size(); position++) {
                mergers.get(position).add(shard.total(position), groups);
            }
        }
        for (int position = 0; position < mergers.size(); position++) {
            mergers.get(position).writeTo(totals.get(position), rows);
        }
        for (int i = 0; i < rows.length; i++) {
            live.set(rows[i], hasRows[i]);
            changedAt[rows[i]] = version;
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
                live.nextClearBit(0) == rowCount ? null : Arrays.copyOf(live.toLongArray(), Bitmaps.words(rowCount)),
                new History(lineage, version, keys.size(), mergesShards, changedAt));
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
