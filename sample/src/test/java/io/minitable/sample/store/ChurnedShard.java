package io.minitable.sample.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.core.Settings;
import io.minitable.core.TableSchema;
import io.minitable.protocol.RowChange;
import io.minitable.protocol.StoredRow;
import io.minitable.sample.replica.ShardStore;
import io.minitable.sample.replica.StoreExport;
import io.minitable.simulation.VirtualProcess;
import io.minitable.simulation.World;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.IntegerColumn;
import io.minitable.vector.block.ShardView;
import io.minitable.vector.block.Slice;
import io.minitable.vector.block.Values;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/** A store of one band with many rows, beside the commit timestamp of each key's row, from which its values follow. */
final class ChurnedShard implements AutoCloseable {
    static final long BAND = 1;
    static final TableSchema SCHEMA = TableSchema.of(
            List.of(
                    Column.of("k", ColumnType.BIGINT),
                    Column.of("kind", ColumnType.TEXT),
                    Column.of("session", ColumnType.TEXT)),
            "k");

    private static final long ABSENT = 0;

    final ColumnStorage storage;
    ColumnShard shard;

    private final World world = new World(1);
    private final VirtualProcess process = world.start("sample", Settings.defaults());
    private final Random random = new Random(1);
    private final long[] commits;
    private long now = 1;

    /** The rows at one timestamp. */
    @SuppressWarnings("ArrayRecordComponent")
    record Moment(long at, long[] commits) {}

    ChurnedShard(Path folder, int keys) {
        commits = new long[keys];
        storage = new ColumnStorage(process, folder);
        shard = storage.open(1, SCHEMA);
        shard.addBand(BAND, HashBand.ALL);
    }

    /** Sessions repeat, and give way to new ones as time goes on. */
    private static List<Object> row(int key, long commit) {
        return List.of((long) key, "kind " + (key + commit) % 7, "session " + commit + "/" + key % 3000);
    }

    /** Installs the keys from {@code from} up to {@code to} as of now. */
    void snapshot(int from, int to) {
        Arrays.fill(commits, from, to, now);
        List<StoredRow> rows = IntStream.range(from, to)
                .mapToObj(key -> StoredRow.newBuilder()
                        .setKey(Key.of(key).toByteString())
                        .setValue(SCHEMA.encode(row(key, now)))
                        .setCommitTimestamp(now)
                        .build())
                .toList();
        var keys = new KeyRange(from == 0 ? Key.EMPTY : Key.of(from), to == commits.length ? Key.EMPTY : Key.of(to));
        shard.replace(BAND, keys, now, rows);
    }

    /** Changes so many random keys at the next timestamp. */
    long churn(int count) {
        now++;
        List<RowChange> changes = new ArrayList<>();
        random.ints(0, commits.length).distinct().limit(count).forEach(key -> {
            var change =
                    RowChange.newBuilder().setKey(Key.of(key).toByteString()).setTimestamp(now);
            if (commits[key] != ABSENT) {
                change.setBeforeTimestamp(commits[key]);
            }
            commits[key] = commits[key] != ABSENT && random.nextInt(10) == 0 ? ABSENT : now;
            changes.add((commits[key] == ABSENT ? change : change.setAfter(SCHEMA.encode(row(key, now)))).build());
        });
        shard.append(BAND, changes);
        return now;
    }

    Moment moment() {
        return new Moment(now, commits.clone());
    }

    ShardStore.Checkpoint beginCheckpoint() {
        KeyRangeMap<Long> frontiers = new KeyRangeMap<>();
        frontiers.put(KeyRange.ALL, now);
        return shard.checkpoint(Map.of(BAND, frontiers));
    }

    void checkpoint() {
        try (ShardStore.Checkpoint checkpoint = beginCheckpoint()) {
            checkpoint.save();
        }
    }

    StoreExport export(KeyRange keys) {
        try (ShardStore.Checkpoint checkpoint = beginCheckpoint()) {
            checkpoint.save();
            return checkpoint.export(keys);
        }
    }

    /** Loses what no checkpoint has, as a crash does. */
    void reopen() {
        shard.close();
        shard = storage.open(1, SCHEMA);
    }

    void runBackgroundWork() {
        world.runFor(Duration.ofSeconds(1));
    }

    double gauge(String name) {
        return process.meters().get("minitable.sample.store." + name).gauge().value();
    }

    ShardView view(long at) {
        return shard.view(new ShardView.Scope(KeyRange.ALL, HashBand.ALL.last(), at), List.of(BAND), _ -> {});
    }

    void assertHas(Moment moment) {
        try (ShardView view = view(moment.at)) {
            assertHas(view, moment);
        }
    }

    static void assertHas(ShardView view, Moment moment) {
        long[] found = new long[moment.commits.length];
        for (Slice slice : view.slices()) {
            IntegerColumn keys = (IntegerColumn) slice.block().column(0);
            IntegerColumn times = slice.block().commits();
            Values kinds = slice.block().values(1);
            Values sessions = slice.block().values(2);
            for (int row : Bitmaps.rows(slice.rows())) {
                int key = (int) keys.get(row);
                if (found[key] != ABSENT
                        || !row(key, times.get(row)).equals(List.of((long) key, kinds.get(row), sessions.get(row)))) {
                    throw new AssertionError("the key " + key + " is repeated or has other values");
                }
                found[key] = times.get(row);
            }
        }
        assertThat(Arrays.mismatch(found, moment.commits))
                .as("the first key that differs at %d", moment.at)
                .isNegative();
    }

    @Override
    public void close() {
        storage.close();
    }
}
