package io.minitable.vector.scan;

import static io.minitable.sql.function.Scalars.call;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.TableSchema;
import io.minitable.planner.FirstRead;
import io.minitable.scheduling.Requester;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.SortKey;
import io.minitable.types.SqlType;
import io.minitable.vector.block.TestShard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An executor with too little memory for some groups gives what one with enough gives. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ManyGroupsTest {
    private static final int ROWS = 120_000;
    private static final long TIGHT_BYTES = 4 << 20;
    private static final TableSchema SCHEMA = TableSchema.of(
            List.of(
                    Column.of("id", ColumnType.BIGINT),
                    Column.of("n", ColumnType.BIGINT),
                    Column.of("name", ColumnType.TEXT),
                    Column.of("x", ColumnType.DOUBLE),
                    Column.of("amount", ColumnType.INTEGER)),
            "id");

    private final Random random = new Random(1);
    private final TestShard shard = new TestShard(SCHEMA, SCHEMA.positionOf("name"));
    private final ScanPool pool = new ScanPool(1, Thread::startVirtualThread);
    private final ScanExecutor roomy = new ScanExecutor(pool, 1 << 30, 0);
    private ScanExecutor tight;
    private Path folder;
    private long peakBytes;
    private boolean reused;

    @BeforeAll
    void fill() {
        shard.put(LongStream.range(0, ROWS).mapToObj(this::row).toList());
    }

    /** A few keys have many rows, and most have one. */
    private List<Object> row(long id) {
        long n = random.nextInt(5) == 0 ? (long) (1 / random.nextDouble()) : random.nextLong(1_000_000);
        return Arrays.asList(
                id,
                n == 3 ? null : n,
                n == 2 ? null : "name " + n,
                n % 7 == 0 ? null : n / 4.0,
                random.nextInt(-5, 20));
    }

    @BeforeEach
    void open(@TempDir Path temporary) {
        folder = temporary.resolve("spill");
        tight = new ScanExecutor(pool, TIGHT_BYTES, 64 << 20, folder);
        peakBytes = 0;
    }

    @AfterEach
    void leavesNothing() {
        assertThat(folder).isEmptyDirectory();
        assertThat(tight.workBytes()).isZero();
        assertThat(peakBytes).isLessThanOrEqualTo(TIGHT_BYTES);
    }

    @AfterAll
    void close() {
        pool.close();
    }

    private List<List<Object>> run(ScanExecutor executor, Fragment fragment) {
        Runnable watch = () -> peakBytes = Math.max(peakBytes, tight.workBytes());
        try (ScanExecutor.Query query = executor.open(shard.view(), Twin.NO_DERIVER, Requester.UNKNOWN, watch)) {
            Results results = executor == tight ? query.runWithReuse(fragment, 0) : query.run(fragment);
            reused = results.reused();
            return Twin.rowsOf(fragment, results);
        }
    }

    private void check(Fragment fragment) {
        List<List<Object>> expected = run(roomy, fragment);
        Twin.assertSame(fragment, run(tight, fragment), expected);
    }

    private static Fragment first(int count, String sql, int... descending) {
        Fragment groups = FirstRead.of(sql, SCHEMA);
        return groups.withTop(new Fragment.Top(
                List.of(),
                Arrays.stream(descending)
                        .mapToObj(result -> new SortKey(groups.results().get(result), true, true))
                        .toList(),
                count));
    }

    @Test
    void allTheGroupsAreSentAPartAtATime() {
        check(FirstRead.of(
                "SELECT n, count(*), max(name), sum(100 / amount) FILTER (WHERE amount <> 0), count(x) FROM t GROUP BY 1",
                SCHEMA));
    }

    @Test
    void havingChoosesAmongThem() {
        Fragment groups = FirstRead.of("SELECT name, x, count(*), min(amount) FROM t GROUP BY 1, 2", SCHEMA);
        check(groups.withHaving(List.of(call(">", groups.results().get(2), new Constant(2L, SqlType.BIGINT)))));

        Fragment named = groups.withHaving(
                List.of(call("in", groups.results().getFirst(), Constant.text("name 1"), Constant.text("name 7"))));
        check(named);
        check(named);
        assertThat(reused).isTrue();
    }

    @Test
    void theLeadersGetAllTheirAggregates() {
        check(first(50, "SELECT x, count(*), max(name) FROM t GROUP BY 1", 1, 0));
        check(first(50, "SELECT name, max(x), sum(amount) FROM t GROUP BY 1", 1, 0));
    }

    @ParameterizedTest
    @ValueSource(strings = {"count(*)", "sum(amount)"})
    void leadersAreRefreshedUntilAnOutsiderMayHavePassedThem(String rank) {
        Fragment leaders = first(3, "SELECT n, " + rank + ", max(id) FROM t GROUP BY 1", 1);
        for (int round = 0; round < 3; round++) {
            check(leaders);
            assertThat(reused).isEqualTo(round > 0);
            shard.put(random.longs(300, 0, ROWS).distinct().mapToObj(this::row).toList());
        }
        shard.put(LongStream.range(ROWS, ROWS + 5000)
                .mapToObj(id -> List.of(id, -1L, "new", 0.0, 9))
                .toList());
        check(leaders);
        assertThat(reused).isFalse();
        shard.delete(LongStream.range(ROWS, ROWS + 5000).mapToObj(Key::of).toList());
    }

    @Test
    void aFolderThatCannotBeWrittenGivesAClearError() throws IOException {
        Files.createFile(folder);
        assertThatThrownBy(() -> run(tight, FirstRead.of("SELECT id, count(*) FROM t GROUP BY 1", SCHEMA)))
                .hasMessageContaining("temporary file");
        Files.delete(folder);
        Files.createDirectory(folder);
    }
}
