package io.minitable.vector.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.TableSchema;
import io.minitable.duckdb.worker.EngineWorkers;
import io.minitable.duckdb.worker.WorkerOptions;
import io.minitable.planner.FirstRead;
import io.minitable.sql.fragment.Broadcast;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.fragment.Step;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.types.batch.RowBatches;
import io.minitable.vector.block.Block;
import io.minitable.vector.block.CodedColumn;
import io.minitable.vector.block.TestShard;
import io.minitable.vector.derive.Derivations;
import io.minitable.vector.derive.QueryDeriver;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Large dictionaries, codes of one byte and blocks with one key have short ways through the deriver, which give what DuckDB does. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ShortWaysTest {
    private static final TableSchema SCHEMA = TableSchema.of(
            List.of(
                    Column.of("id", ColumnType.BIGINT),
                    Column.of("city", ColumnType.BIGINT),
                    Column.of("kind", ColumnType.TEXT),
                    Column.of("path", ColumnType.TEXT)),
            "id");
    private static final int BLOCKS = 8;
    private static final int BLOCK_ROWS = 20_000;

    private Twin twin;
    private EngineWorkers workers;

    /** Each block has one city, and every other one a kind that those before it lack. Two rows share each path. */
    @BeforeAll
    void open(@TempDir Path folder, @TempDir Path forWorkers) {
        var random = new Random(1);
        var shard = new TestShard(SCHEMA);
        for (long city = 0; city < BLOCKS; city++) {
            List<List<Object>> rows = new ArrayList<>();
            for (long id = city * BLOCK_ROWS; rows.size() < BLOCK_ROWS; id++) {
                rows.add(Arrays.asList(
                        id,
                        city,
                        random.nextInt(5) == 0 ? null : "k" + random.nextLong(city / 2 + 3),
                        random.nextInt(50) == 0 ? null : "/item/" + id / 6 + "?page=" + id / 2 % 7));
            }
            shard.put(rows);
        }
        assertThat(shard.view().slices().getLast().block().column(3))
                .isInstanceOfSatisfying(
                        CodedColumn.class,
                        paths -> assertThat(paths.dictionary().size()).isGreaterThan(Block.MAX_ROWS));
        twin = new Twin(folder);
        twin.load(shard.view());
        var options = new WorkerOptions(256 << 20, 2, Duration.ofMinutes(10), true, List.of());
        workers = new EngineWorkers(forWorkers, options, Thread::startVirtualThread, new SimpleMeterRegistry(), "test");
    }

    @AfterAll
    void close() {
        twin.close();
        workers.close();
    }

    /** With an empty cache, and again with what that run has left. */
    private void check(Fragment fragment) {
        var derivations = new Derivations(workers, 256 << 20, new SimpleMeterRegistry());
        List<List<Object>> expected = twin.expected(fragment);
        for (int run = 0; run < 2; run++) {
            try (QueryDeriver deriver = derivations.open()) {
                Twin.assertSame(fragment, twin.actual(fragment, false, deriver), expected);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT upper(kind), count(*), sum(id) FROM t GROUP BY 1",
                "SELECT nullif(upper(kind), 'K1'), coalesce(upper(kind), 'none'), sum(id) FROM t WHERE id % 3 = 0 GROUP BY 1, 2",
                "SELECT split_part(path, '?', 1), count(*), sum(id) FROM t GROUP BY 1",
                "SELECT coalesce(split_part(path, '=', 2), 'none'), count(*), min(path), max(kind) FROM t GROUP BY 1",
                "SELECT upper(path), sum(id) FROM t WHERE id % 3000 < 2 GROUP BY 1",
                "SELECT sum((split_part(path, '=', 2) || '0000000000')::bigint) FROM t"
            })
    void derivedValuesAreTheSame(String sql) {
        check(FirstRead.of(sql, SCHEMA));
    }

    /** The first key is the same in all a block's rows, and the second is not. */
    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "0, false", "0, true"})
    void joinsAreTheSame(int key, boolean keepsUnmatched) {
        List<Variable> added = List.of(
                Columns.added(0, SqlType.BIGINT), Columns.added(1, SqlType.TEXT), Columns.added(2, SqlType.DOUBLE));
        List<Object[]> side =
                List.of(new Object[] {1L, "one", 0.5}, new Object[] {2L, "two", null}, new Object[] {5L, "five", -8.0});
        var join = new Step.Join(
                keepsUnmatched,
                List.of(new Step.Join.Key(Columns.stored(key, SqlType.BIGINT), false)),
                added,
                Broadcast.of(List.of(RowBatches.of(List.of("BIGINT", "VARCHAR", "DOUBLE"), side))));
        var sum = new PartialAggregate(PartialAggregate.Function.SUM, List.of(Columns.stored(0, SqlType.BIGINT)), null);
        check(new Fragment(List.of(), List.of(join), List.copyOf(added), true, List.of(sum), List.of(), null));
    }
}
