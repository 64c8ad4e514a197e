package io.minitable.sample.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.CellSet;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.Sample;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.duckdb.Engine;
import io.minitable.duckdb.EngineSession;
import io.minitable.duckdb.RowLayout;
import io.minitable.duckdb.emit.FragmentSql;
import io.minitable.protocol.GroupChanges;
import io.minitable.protocol.PartialQuery;
import io.minitable.protocol.QueryPage;
import io.minitable.protocol.SampleQueryRequest;
import io.minitable.protocol.StoredRow;
import io.minitable.sample.replica.PinnedRead;
import io.minitable.sample.replica.ReadGate;
import io.minitable.sample.replica.ShardStore;
import io.minitable.sample.store.ColumnShard;
import io.minitable.sample.store.ColumnStorage;
import io.minitable.simulation.VirtualProcess;
import io.minitable.simulation.World;
import io.minitable.sql.fragment.Fragments;
import io.minitable.types.batch.RowBatches;
import io.minitable.vector.block.BandBlocks;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.Block;
import io.minitable.vector.block.Memory;
import io.minitable.vector.block.RowDigests;
import io.minitable.vector.block.RowEncoder;
import io.minitable.vector.block.ShardColumns;
import io.minitable.vector.block.ShardView;
import io.minitable.vector.block.Visibility;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.PageCodec;
import io.minitable.vector.parallel.Workers;
import java.lang.foreign.Arena;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A real store with two bands, fed from a {@link SourceModel}, and the means to compare their answers. */
final class TestReplica implements AutoCloseable {
    static final long SHARD_ID = 7;

    static final Rate SMALL = Rate.parse("30%");
    static final Rate LARGE = Rate.parse("90%");
    static final List<HashBand> BANDS = List.of(SMALL.hashes(), new HashBand(SMALL.lastHash() + 1, LARGE.lastHash()));

    final SourceModel source;
    final World world = new World(1);
    final VirtualProcess process;
    final ColumnStorage storage;
    ColumnShard shard;

    private final RowDigests digests = new RowDigests(1 << 20);
    private final QueryEngines engines;
    private final Engine modelEngine;

    record Pin(ShardStore store, List<Long> bandIds) implements PinnedRead {
        @Override
        public void verify() {}

        @Override
        public void close() {}
    }

    TestReplica(Path folder, SourceModel source) {
        this.source = source;
        process = world.start("sample", Settings.defaults());
        storage = new ColumnStorage(process, folder);
        engines = new QueryEngines(
                process.settings(),
                process.memory().caches(),
                process.meters(),
                folder.resolve("workers"),
                _ -> Thread::startVirtualThread);
        modelEngine = Engine.open(folder.resolve("model"), 256 << 20, 1);
        shard = storage.open(SHARD_ID, source.schema());
        IntStream.range(0, BANDS.size()).forEach(this::addBand);
    }

    void addBand(int band) {
        shard.addBand(
                band,
                new HashBand(source.by, BANDS.get(band).first(), BANDS.get(band).last()));
    }

    void snapshot(int band, KeyRange keys, long at) {
        shard.replace(band, keys, at, source.rows(keys, BANDS.get(band), at));
    }

    void forward(int band, KeyRange keys, long from, long to) {
        shard.append(band, source.changes(keys, BANDS.get(band), from, to));
    }

    /** Installs both bands as of now. */
    long snapshotAll() {
        IntStream.range(0, BANDS.size()).forEach(band -> snapshot(band, KeyRange.ALL, source.now()));
        return source.now();
    }

    /** Commits some requests at the source and forwards them, for a replica that was up to date. */
    long churn(int requests) {
        long from = source.now();
        source.write(requests);
        IntStream.range(0, BANDS.size()).forEach(band -> forward(band, KeyRange.ALL, from, source.now()));
        return source.now();
    }

    void foldAll(long cut) {
        IntStream.range(0, BANDS.size()).forEach(band -> shard.fold(band, cut));
    }

    void runBackgroundWork() {
        world.runFor(Duration.ofMillis(300));
    }

    static void checkpoint(ShardStore store, Map<Long, KeyRangeMap<Long>> frontiers) {
        try (ShardStore.Checkpoint checkpoint = store.checkpoint(frontiers)) {
            checkpoint.save();
        }
    }

    /** Loses what no checkpoint has, as a crash does. */
    void reopen() {
        shard.close();
        shard = storage.open(SHARD_ID, source.schema());
        IntStream.range(0, BANDS.size()).forEach(this::addBand);
    }

    Pin pin(Rate rate) {
        return new Pin(shard, rate.compareTo(SMALL) <= 0 ? List.of(0L) : List.of(0L, 1L));
    }

    void assertAnswers(PartialQuery query, KeyRange keys, Rate rate, long at) {
        assertThat(outcome(() -> answer(query, keys, rate, at)))
                .as("%s of %s at %s:%n%s", rate, keys, at, query)
                .isEqualTo(outcome(() -> expected(query, keys, rate, at)));
    }

    /** Of two queries for one count, which differ in their parameters. */
    void assertDifference(PartialQuery before, long baseline, PartialQuery after, long at, KeyRange keys, Rate rate) {
        var request = SampleQueryRequest.newBuilder().setQuery(after).setWatermark(at);
        request.getSubscriptionBuilder()
                .setMaxGroups(1)
                .setIsSigned(true)
                .getBaselineBuilder()
                .setWatermark(baseline)
                .setQuery(before);
        try (var pages = new ShardQuery(
                        engines,
                        request.build(),
                        read(keys, rate, Math.max(at, baseline)),
                        pin(rate),
                        _ -> {},
                        () -> {});
                ShardSession session = engines.session()) {
            GroupChanges changes = pages.next(session).getRows().getChanges();
            assertThat(changes.getIsWhole()).isFalse();
            assertThat(countIn(changes))
                    .isEqualTo((Long) expected(after, keys, rate, at).getFirst()[0]
                            - (Long) expected(before, keys, rate, baseline).getFirst()[0]);
        }
    }

    /** Compares the digest of each column with that of new blocks which hold just the model's rows. */
    void assertDigests(KeyRange keys, Rate rate, long at) {
        var columns = new ShardColumns(source.schema(), Memory.HEAP, SqlState.UNAVAILABLE::error);
        List<BandBlocks.Entry> blocks = new ArrayList<>();
        RowEncoder.encode(columns, source.by, RowEncoder.sorted(source.rows(keys, rate.hashes(), at)), written -> {
            Block block = written.toBlock(Arena.ofAuto());
            blocks.add(new BandBlocks.Entry(block, Visibility.of(Bitmaps.all(block.rowCount()))));
        });
        var model = new ShardView(
                source.schema(),
                new ShardView.Scope(KeyRange.ALL, HashBand.ALL.last(), at),
                List.of(new BandBlocks(0, 0, HashBand.ALL, at, blocks)),
                () -> {});
        try (ShardView view = shard.view(
                new ShardView.Scope(keys, rate.lastHash(), at), pin(rate).bandIds(), _ -> {})) {
            for (int column = Block.KEY_HASH; column < source.schema().columns().size(); column++) {
                assertThat(digests.of(view, List.of(column), at, Workers.ALONE))
                        .as("column %s of %s of %s at %s", column, rate, keys, at)
                        .isEqualTo(digests.of(model, List.of(column), at, Workers.ALONE));
            }
        }
    }

    /** The only total of an answer without keys. */
    static long countIn(GroupChanges changes) {
        return changes.getTotalsList().stream()
                .map(page -> PageCodec.decode(page, _ -> Column.ofIntegers(0, _ -> 0)))
                .mapToLong(page -> page.columns().getLast().values()[0])
                .sum();
    }

    private ReadGate.Read read(KeyRange keys, Rate rate, long at) {
        return new ReadGate.Read(
                1,
                keys,
                new Sample(source.by, rate),
                at,
                source.schema().columns().size(),
                CellSet.NONE);
    }

    List<Object[]> answer(PartialQuery query, KeyRange keys, Rate rate, long at) {
        ReadGate.Read read = read(keys, rate, at);
        List<Object[]> rows = new ArrayList<>();
        try (var pages = new ShardQuery(
                        engines,
                        SampleQueryRequest.newBuilder()
                                .setQuery(query)
                                .setWatermark(at)
                                .build(),
                        read,
                        pin(rate),
                        _ -> {},
                        () -> {});
                ShardSession session = engines.session()) {
            QueryPage page;
            do {
                page = pages.next(session);
                rows.addAll(RowBatches.rows(page.getRows()));
            } while (page.getMore());
            rows.add(page.getRows().getTypesList().toArray());
        }
        return rows;
    }

    /** The query's answer over a plain table of the model's rows. */
    private List<Object[]> expected(PartialQuery query, KeyRange keys, Rate rate, long at) {
        TableSchema schema = source.schema();
        List<Object[]> rows = new ArrayList<>();
        for (StoredRow stored : source.rows(keys, rate.hashes(), at)) {
            List<Object> row = new ArrayList<>(schema.decode(Key.from(stored.getKey()), stored.getValue()));
            row.add(stored.getCommitTimestamp());
            rows.add(row.toArray());
        }
        List<String> types = new ArrayList<>();
        List<String> names = new ArrayList<>();
        schema.columns().forEach(column -> types.add(RowLayout.typeOf(column.type())));
        types.forEach(_ -> names.add("c" + names.size()));
        types.add("BIGINT");
        names.add("_commit_ts");
        try (EngineSession session = modelEngine.session()) {
            session.load("model", types, rows);
            String sql = FragmentSql.select(Fragments.decode(query), "model AS m(" + String.join(",", names) + ")");
            List<Object[]> answer = session.queryAll(sql);
            answer.add(session.describe(sql).toArray());
            return answer;
        }
    }

    /** The sorted rows, or the SQLSTATE of a data error. */
    private static List<String> outcome(Supplier<List<Object[]>> rows) {
        try {
            return rows.get().stream()
                    .map(row ->
                            Arrays.stream(row).map(TestReplica::text).toList().toString())
                    .sorted()
                    .toList();
        } catch (MinitableException failure) {
            if (!failure.state().code().startsWith("22")) {
                throw failure;
            }
            return List.of(failure.state().code());
        }
    }

    /** The last bits of a sum of doubles depend on its order, even between two scans. */
    private static String text(Object value) {
        return value instanceof Double real
                ? new BigDecimal(real, new MathContext(11)).stripTrailingZeros().toString()
                : String.valueOf(value);
    }

    @Override
    public void close() {
        engines.close();
        modelEngine.close();
        storage.close();
    }
}
