package io.minitable.sample.query;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.HashBand;
import io.minitable.core.KeyRange;
import io.minitable.core.Sampling;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.duckdb.emit.DuckDbSql;
import io.minitable.planner.FirstRead;
import io.minitable.protocol.StoredRow;
import io.minitable.protocol.Subscription;
import io.minitable.scheduling.Requester;
import io.minitable.sql.fragment.Broadcast;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Fragments;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.fragment.Step;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.types.batch.RowBatches;
import io.minitable.vector.block.BandBlocks;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.Block;
import io.minitable.vector.block.Dictionaries;
import io.minitable.vector.block.Memory;
import io.minitable.vector.block.RowEncoder;
import io.minitable.vector.block.ShardColumns;
import io.minitable.vector.block.ShardView;
import io.minitable.vector.block.Visibility;
import io.minitable.vector.scan.Results;
import io.minitable.vector.scan.ScanExecutor;
import java.lang.foreign.Arena;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs typical panels on made-up rows, so that the kernels are compiled and the worker has started before the first real
 * query. Until a loop is compiled it counts its branches, and threads that share those counts slow each other many times.
 */
final class Rehearsal {
    private static final int BLOCKS = 10;
    private static final int BLOCK_ROWS = 4200;

    /** The last block is long enough to have its unique texts as symbols. */
    private static final int LAST_BLOCK_ROWS = 4 * BLOCK_ROWS;

    /** Enough for the loops that index a side to be compiled. */
    private static final int DIMENSION_ROWS = 70_000;

    private static final int ROWS_A_DEATH = 50;

    private static final TableSchema SCHEMA = TableSchema.of(
            List.of(
                    Column.of("id", ColumnType.BIGINT),
                    Column.of("at", ColumnType.TIMESTAMPTZ),
                    Column.of("flag", ColumnType.BOOLEAN),
                    Column.of("small", ColumnType.INTEGER),
                    Column.of("whole", ColumnType.INTEGER),
                    Column.of("big", ColumnType.BIGINT),
                    Column.of("score", ColumnType.REAL),
                    Column.of("measure", ColumnType.DOUBLE),
                    Column.of("kind", ColumnType.TEXT),
                    Column.of("name", ColumnType.TEXT),
                    Column.of("url", ColumnType.TEXT),
                    Column.of("doc", ColumnType.JSONB)),
            "id");

    private static final String PANELS = """
            SELECT kind, count(*), sum(whole), max(small), avg(measure) FROM t WHERE at > '1970-01-20 00:mm' GROUP BY 1
            SELECT date_trunc('hour', at), kind, count(*), sum(big), count(nullif(big, 0)), sum(id) FROM t WHERE at < '1970-01-09 00:mm' GROUP BY 1, 2
            SELECT count(*) FILTER (WHERE small > 400 OR name IS NULL), sum(whole), avg(score), min(at) FROM t WHERE flag
            SELECT name, count(*), min(measure) FROM t WHERE kind IN ('k1', 'k3', 'k5', 'k7', 'k9', 'k11') GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 9
            SELECT floor(extract(epoch FROM at) / 3600), sum(CASE WHEN kind = 'k0' THEN small ELSE 0 END) FROM t WHERE whole > 9999 GROUP BY 1
            SELECT date_trunc('month', at AT TIME ZONE 'Europe/Berlin'), stddev(measure * 2) FROM t WHERE score > 0.3 AND big > 99 GROUP BY 1
            SELECT kind, count(DISTINCT name), count(DISTINCT big) FROM t WHERE measure < 0.9 GROUP BY 1
            SELECT big, count(*), max(whole + small) FROM t WHERE name <> 'n1' GROUP BY 1 HAVING count(*) > 1
            SELECT md5(kind), upper(kind), sum(length(name)), avg(measure / (score + 1)) FROM t WHERE name LIKE '%1%' GROUP BY 1, 2
            SELECT part, count(*) FROM t, unnest(string_to_array(name, '1')) part WHERE kind = 'k2' GROUP BY 1
            SELECT split_part(url, '/', 2), count(*) FROM t WHERE url ILIKE '%/%#%' GROUP BY 1
            SELECT doc ->> 'os', sum((doc -> 'page' ->> 'size')::int), max(substring(url FROM '/([0-9]+)/')) FROM t GROUP BY 1
            SELECT width_bucket(score, 0, 1, 10), least(small / 90, 5), count(*), max(score), corr(measure, whole) FROM t GROUP BY 1, 2
            SELECT CASE WHEN whole < 9999 THEN 'few' WHEN whole < 50000 THEN kind ELSE 'many' END, count(*), count(big) FROM t GROUP BY 1
            SELECT name, sum(CASE WHEN small >= 400 THEN 1 ELSE 0.0 END) FROM t WHERE whole > small GROUP BY 1 HAVING count(*) > 9 ORDER BY 2 DESC, 1 LIMIT 9
            SELECT extract(hour FROM at), coalesce(kind, name), sum(length(url)), stddev(score) FROM t WHERE small IN (1, 9, 99, 400) GROUP BY 1, 2
            SELECT flag, sum(id), sum(id / 3), sum(id / 900), avg(extract(epoch FROM '1970-03-01 00:mm' - at)) FROM t GROUP BY 1
            SELECT floor(measure / 0.05), to_char(at, 'Dy'), sum(score::numeric), min(name) FROM t WHERE upper(kind) <> 'K3' GROUP BY 1, 2
            SELECT DISTINCT ON (kind) kind, id FROM t WHERE at > '1970-01-20 00:mm' ORDER BY kind, at DESC, id
            SELECT url, at, name, measure FROM t WHERE small = 7 OR score > 0.5 ORDER BY at DESC, url LIMIT 100
            """;

    private Rehearsal() {}

    /** Runs each panel so many times as a scan, and as often as a refresh and as a difference. */
    static void run(QueryEngines engines, int rounds) {
        List<List<Fragment>> panels = List.of(panelsAt("10"), panelsAt("30"));
        try (Arena arena = Arena.ofShared()) {
            var band = new BandBlocks(-1, 1, HashBand.ALL, 0, blocks(arena));
            for (int round = 0; round < rounds; round++) {
                var scope = new ShardView.Scope(KeyRange.ALL, HashBand.ALL.last(), 1 + round % 2);
                var view = new ShardView(SCHEMA, scope, List.of(band), () -> {});
                for (int number = 0; number < panels.getFirst().size(); number++) {
                    Fragment panel = panels.get(round % 2).get(number);
                    var subscription = Subscription.newBuilder()
                            .setMaxGroups(Integer.MAX_VALUE)
                            .setWantsDigests(true)
                            .setIsSigned(panel.aggregates().stream().allMatch(PartialAggregate::isAdditive));
                    try (ShardSession session = engines.session();
                            ScanExecutor.Query query =
                                    engines.executor().open(view, session.deriver(), Requester.UNKNOWN, () -> {})) {
                        drain(query.run(panel));
                        drain(query.runWithReuse(Fragments.decode(Fragments.encode(panel)), 0, subscription.build()));
                        subscription
                                .getBaselineBuilder()
                                .setWatermark(1)
                                .setQuery(Fragments.encode(
                                        panels.get(1 - round % 2).get(number)));
                        drain(query.runWithReuse(panel, 0, subscription.build()));
                    }
                }
            }
        }
    }

    private static List<Fragment> panelsAt(String minute) {
        return Stream.concat(
                        PANELS.lines().map(sql -> FirstRead.of(sql.replace(":mm", ":" + minute), SCHEMA)),
                        Stream.of(
                                join("name", 2_000, i -> "n" + i), join("whole", DIMENSION_ROWS, i -> i), histogram()))
                .toList();
    }

    private static Variable column(String name) {
        int position = SCHEMA.positionOf(name);
        return Columns.stored(
                position, SqlType.of(SCHEMA.columns().get(position).type()));
    }

    /** Counts by a column of a dimension. */
    private static Fragment join(String key, int rowCount, IntFunction<Object> keyOfRow) {
        List<@Nullable Object[]> rows = IntStream.range(0, rowCount)
                .<@Nullable Object[]>mapToObj(i -> new Object[] {keyOfRow.apply(i), "c" + i % 9})
                .toList();
        SqlType keyType = column(key).type();
        List<Variable> added = List.of(Columns.added(0, keyType), Columns.added(1, SqlType.TEXT));
        var join = new Step.Join(
                false,
                List.of(new Step.Join.Key(column(key), false)),
                added,
                Broadcast.of(List.of(RowBatches.of(List.of(DuckDbSql.type(keyType), "VARCHAR"), rows))));
        var sum = new PartialAggregate(PartialAggregate.Function.SUM, List.of(column("small")), null);
        return new Fragment(List.of(), List.of(join), List.of(added.getLast()), true, List.of(sum), List.of(), null);
    }

    /** The first round of a percentile. */
    private static Fragment histogram() {
        Scalar bucket = PlanFunction.VALUE_BUCKET.call(SqlType.BIGINT, column("whole"), Scalars.integer(45));
        var counts = new PartialAggregate(PartialAggregate.Function.VALUE_COUNTS, List.of(bucket), null);
        return new Fragment(List.of(), List.of(), List.of(column("flag")), true, List.of(counts), List.of(), null);
    }

    private static void drain(Results results) {
        while (results.hasMore()) {
            var _ = results.next(Integer.MAX_VALUE);
        }
    }

    /** All rows are there at time 1, and some are gone at time 2. */
    private static List<BandBlocks.Entry> blocks(Arena arena) {
        var columns = new ShardColumns(SCHEMA, Memory.HEAP, SqlState.UNAVAILABLE::error);
        columns.dictionaries()
                .restore(new Dictionaries.State(List.of(), Set.of(SCHEMA.positionOf("url"), SCHEMA.positionOf("doc"))));
        var random = new SplittableRandom(1);
        List<BandBlocks.Entry> entries = new ArrayList<>();
        for (long first = 0; first < BLOCKS * BLOCK_ROWS; first += BLOCK_ROWS) {
            boolean hasNulls = entries.size() % 2 == 0;
            List<StoredRow> rows = LongStream.range(
                            first, first + (entries.size() == BLOCKS - 1 ? LAST_BLOCK_ROWS : BLOCK_ROWS))
                    .mapToObj(id -> row(id, hasNulls, random))
                    .toList();
            RowEncoder.encode(columns, Sampling.ROWS, rows, written -> {
                Block block = written.toBlock(arena);
                Visibility visibility = Visibility.of(Bitmaps.all(block.rowCount()));
                for (int row = 0; row < block.rowCount(); row += ROWS_A_DEATH * (1 + entries.size())) {
                    visibility = visibility.withDeath(row, 2);
                }
                entries.add(new BandBlocks.Entry(block, visibility));
            });
        }
        return entries;
    }

    private static StoredRow row(long id, boolean hasNulls, SplittableRandom random) {
        List<@Nullable Object> values = Arrays.asList(
                id,
                Instant.ofEpochSecond(random.nextInt(5_000_000)),
                random.nextInt(4) > 0,
                random.nextInt(600),
                random.nextInt(100_000),
                random.nextLong(20_000) << 30,
                random.nextFloat(),
                random.nextDouble(),
                "k" + random.nextInt(1 + random.nextInt(16)),
                "n" + random.nextInt(3000),
                "org/" + id / 100 + "/page#" + id,
                "{\"id\": " + id + ", \"os\": \"os" + id % 7 + "\", \"page\": {\"size\": " + id % 90 + "}}");
        if (hasNulls) {
            values.set(1 + random.nextInt(values.size() - 1), null);
        }
        return StoredRow.newBuilder()
                .setKey(SCHEMA.keyOf(values).toByteString())
                .setValue(SCHEMA.encode(values))
                .setCommitTimestamp(1)
                .build();
    }
}
