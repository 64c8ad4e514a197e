package io.minitable.vector.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Column;
import io.minitable.duckdb.Engine;
import io.minitable.duckdb.EngineSession;
import io.minitable.duckdb.emit.DuckDbSql;
import io.minitable.duckdb.emit.FragmentSql;
import io.minitable.scheduling.Requester;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.fragment.Step;
import io.minitable.sql.fragment.ValueCounts;
import io.minitable.sql.tree.Scalar;
import io.minitable.types.SqlType;
import io.minitable.types.batch.RowBatches;
import io.minitable.vector.block.Block;
import io.minitable.vector.block.ShardView;
import io.minitable.vector.block.TestShard;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Runs fragments both in the executor and in DuckDB, and demands the same rows. */
final class Twin implements AutoCloseable {
    /** Gives stored columns only, so that whatever runs has run in kernels. */
    static final Deriver NO_DERIVER = new Deriver() {
        @Override
        public Source source(Block block) {
            return new Source() {
                @Override
                public int rowCount() {
                    return block.rowCount();
                }

                @Override
                public Computed column(Scalar expression, long[] rows) {
                    throw new AssertionError("no kernel for " + expression);
                }
            };
        }

        @Override
        public void apply(Step step, Source input, long[] rows, BiConsumer<Source, long[]> output) {
            throw new AssertionError("no kernel for " + step);
        }
    };

    private final Engine engine;
    private final EngineSession session;
    private final ScanPool pool = new ScanPool(4, Thread::startVirtualThread, Duration.ofNanos(1));
    private final ScanExecutor executor = new ScanExecutor(pool, 1 << 30, 1 << 30);
    private ShardView view;
    private boolean reused;

    Twin(Path folder) {
        engine = Engine.open(folder, 512 << 20, 1);
        session = engine.session();
    }

    /** Makes both read these rows. */
    void load(ShardView rows) {
        view = rows;
        List<Column> columns = rows.schema().columns();
        List<String> types = columns.stream()
                .map(column -> DuckDbSql.type(SqlType.of(column.type())))
                .toList();
        session.replace(
                "loaded",
                RowBatches.of(
                        types,
                        TestShard.rows(rows.schema(), rows.slices()).stream()
                                .map(List::toArray)
                                .toList()));
        String names = IntStream.range(0, columns.size())
                .mapToObj(i -> "p" + i + " AS c" + i)
                .collect(Collectors.joining(", "));
        session.execute("CREATE OR REPLACE TEMP VIEW shard AS SELECT " + names + " FROM loaded");
    }

    boolean reused() {
        return reused;
    }

    List<List<Object>> expected(Fragment fragment) {
        fragment.joins()
                .forEach(join -> session.replace(
                        join.side().name(), join.side().batches().getFirst()));
        return sorted(fragment, session.queryAll(FragmentSql.select(fragment, "shard")));
    }

    List<List<Object>> actual(Fragment fragment, boolean reuse) {
        return actual(fragment, reuse, NO_DERIVER);
    }

    List<List<Object>> actual(Fragment fragment, boolean reuse, Deriver deriver) {
        try (ScanExecutor.Query query = executor.open(view, deriver, Requester.UNKNOWN, () -> {})) {
            Results results = reuse ? query.runWithReuse(fragment, 0) : query.run(fragment);
            reused = results.reused();
            return rowsOf(fragment, results);
        }
    }

    static List<List<Object>> rowsOf(Fragment fragment, Results results) {
        List<Object[]> rows = new ArrayList<>();
        do {
            rows.addAll(RowBatches.rows(results.next(4096)));
        } while (results.hasMore());
        return sorted(fragment, rows);
    }

    void check(Fragment fragment, boolean reuse) {
        assertSame(fragment, actual(fragment, reuse), expected(fragment));
    }

    /** Sums of floats may differ in their last digits, and a key or an extreme may be either zero. */
    static void assertSame(Fragment fragment, List<List<Object>> actual, List<List<Object>> expected) {
        assertThat(actual.size()).as("rows of %s", fragment).isEqualTo(expected.size());
        for (int row = 0; row < actual.size(); row++) {
            for (int column = 0; column < actual.get(row).size(); column++) {
                Object one = actual.get(row).get(column);
                Object other = expected.get(row).get(column);
                int aggregate = column - fragment.outputs().size();
                boolean close = aggregate >= 0
                        && one instanceof Double a
                        && other instanceof Double b
                        && Math.abs(a - b)
                                <= tolerance(fragment.aggregates().get(aggregate)) * Math.max(1, Math.abs(b));
                if (!close && !Objects.equals(one, other)) {
                    assertThat(actual.get(row)).as("%s", fragment).isEqualTo(expected.get(row));
                }
            }
        }
    }

    /** DuckDB's moments lose digits when the values are large and close together. */
    private static double tolerance(PartialAggregate aggregate) {
        return switch (aggregate.function()) {
            case CO_MOMENT -> 1e-5;
            case SUM -> 1e-9;
            default -> 0;
        };
    }

    private static List<List<Object>> sorted(Fragment fragment, List<Object[]> rows) {
        var keys = new IdentityHashMap<List<Object>, String>();
        for (Object[] row : rows) {
            List<Object> values = new ArrayList<>();
            for (Object value : row) {
                int aggregate = values.size() - fragment.outputs().size();
                boolean counts = aggregate >= 0
                        && fragment.aggregates().get(aggregate).function() == PartialAggregate.Function.VALUE_COUNTS;
                values.add(
                        counts && value instanceof byte[] state
                                ? entries(state, fragment.aggregates().get(aggregate))
                                : comparable(value));
            }
            keys.put(values, values.subList(0, fragment.outputs().size()).toString());
        }
        return keys.keySet().stream().sorted(Comparator.comparing(keys::get)).toList();
    }

    private static Map<List<Long>, Long> entries(byte[] state, PartialAggregate aggregate) {
        Map<List<Long>, Long> counts = new HashMap<>();
        for (var entry = new ValueCounts.Cursor(
                        state,
                        ValueCounts.hasWideCodes(
                                aggregate.arguments().getFirst().type()));
                entry.next(); ) {
            assertThat(counts.put(List.of(entry.code(), entry.secondHalf()), entry.count()))
                    .isNull();
        }
        return counts;
    }

    private static Object comparable(Object value) {
        return switch (value) {
            case byte[] bytes -> HexFormat.of().formatHex(bytes);
            case Double number -> number + 0.0;
            case Float number -> number + 0.0f;
            case null, default -> value;
        };
    }

    @Override
    public void close() {
        pool.close();
        session.close();
        engine.close();
    }
}
