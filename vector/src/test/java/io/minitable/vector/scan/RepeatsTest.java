package io.minitable.vector.scan;

import static io.minitable.sql.function.Scalars.call;
import static io.minitable.vector.scan.RandomTable.column;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.duckdb.worker.EngineWorkers;
import io.minitable.duckdb.worker.WorkerOptions;
import io.minitable.scheduling.Requester;
import io.minitable.sql.fragment.Broadcast;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.fragment.Step;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.types.batch.RowBatches;
import io.minitable.vector.block.ShardView;
import io.minitable.vector.derive.Derivations;
import io.minitable.vector.derive.QueryDeriver;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Panels that are repeated as rows change and time passes give what a scan gives, and read few rows. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RepeatsTest {
    private static final int ROUNDS = 8;

    private final ScanPool pool = new ScanPool(4, Thread::startVirtualThread, Duration.ofNanos(1));
    private EngineWorkers workers;
    private Derivations derivations;
    private ScanExecutor executor;
    private Random random;
    private RandomTable table;
    private ShardView view;
    private Runnable checkpoint;
    private boolean reused;
    private long rowsTaken;

    @BeforeAll
    void open(@TempDir Path folder) {
        var options = new WorkerOptions(256 << 20, 2, Duration.ofMinutes(10), true, List.of());
        workers = new EngineWorkers(folder, options, Thread::startVirtualThread, new SimpleMeterRegistry(), "test");
        derivations = new Derivations(workers, 256 << 20, new SimpleMeterRegistry());
    }

    @AfterAll
    void close() {
        pool.close();
        workers.close();
    }

    @BeforeEach
    void fill() {
        executor = new ScanExecutor(pool, 1 << 30, 1 << 30);
        random = new Random(Long.getLong("repeats.seed", 1));
        table = new RandomTable(random, 1)
                .insert(4200)
                .insert(4200)
                .insert(4200)
                .insert(900);
        view = table.shard.view();
        checkpoint = () -> {};
    }

    private List<List<Object>> run(Fragment fragment, boolean reuse) {
        try (QueryDeriver deriver = derivations.open();
                ScanExecutor.Query query = executor.open(view, deriver, Requester.UNKNOWN, checkpoint)) {
            Results results = reuse ? query.runWithReuse(fragment, 0) : query.run(fragment);
            reused = results.reused();
            List<List<Object>> rows = Twin.rowsOf(fragment, results);
            rowsTaken = query.rowsTaken();
            return rows;
        }
    }

    private void check(Fragment fragment) {
        List<List<Object>> scanned = run(fragment, false);
        Twin.assertSame(fragment, run(fragment, true), scanned);
    }

    /** Some analysts' clocks, and some gateways' watermarks, lag behind the others'. */
    private void repeat(Function<Instant, Fragment> panel, long maxRows) {
        Instant now = RandomTable.START.plus(Duration.ofDays(50)).plusSeconds(3600);
        for (int round = 0; round < ROUNDS; round++) {
            check(panel.apply(now));
            if (round > 0) {
                assertThat(reused).as("round %d", round).isTrue();
                assertThat(rowsTaken).as("round %d", round).isLessThanOrEqualTo(maxRows);
            }
            // Many rows have whole quarters of an hour, and so lie just on a boundary.
            now = now.plusSeconds(round % 2 == 0 ? 900 : random.nextInt(-1, 3) * 450L);
            table.churn(8);
            view = table.shard.view(new ShardView.Scope(
                    KeyRange.ALL, HashBand.ALL.last(), table.shard.now() - random.nextInt(Math.min(6, 3 * round + 3))));
        }
    }

    private static Function<Instant, Fragment> panel(String sql) {
        return now -> RandomTable.fragmentOf(sql.replace(":now", "TIMESTAMPTZ '" + now + "'")
                .replace(":from", "TIMESTAMPTZ '" + now.minus(Duration.ofDays(30)) + "'")
                .replace(":epoch", Long.toString(now.getEpochSecond()))
                .replace(":mean", "100.000" + now.getEpochSecond() % 100_000 + "1"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT flag, count(*) FROM t WHERE at BETWEEN :from AND :now OR small = 3 GROUP BY 1",
                "SELECT count(*), sum(price) FROM t WHERE at > :from AND local < :now",
                "SELECT count(*) FILTER (WHERE at > :from), sum(CASE WHEN local < :now THEN whole END) FROM t",
                "SELECT CASE WHEN at >= :from THEN 'this' ELSE 'last' END, count(DISTINCT coded) FROM t WHERE at < :now GROUP BY 1",
                "SELECT :now - at > INTERVAL '1 month', count(*) FROM t GROUP BY 1",
                "SELECT count(*) FROM t WHERE at + INTERVAL '9 days' > :now AND extract(epoch FROM :now - local) / 60 > 5000",
                "SELECT count(*) FROM t WHERE (at AT TIME ZONE 'Europe/Berlin') + INTERVAL '22 days' > :now",
                "SELECT count(*) FROM t WHERE date_trunc('hour', at) <= :from OR day > :now",
                "SELECT count(*) FROM t WHERE extract(epoch FROM at) < :epoch AND measure > :mean",
                "SELECT date_part('day', :now - at), count(*), max(whole) FROM t GROUP BY 1",
                "SELECT floor(extract(epoch FROM :now - at) / 86400), (extract(epoch FROM local - :now) / 604800)::int, count(*) FROM t GROUP BY 1, 2",
                "SELECT extract(day FROM age(:now, at)), count(*) FROM t GROUP BY 1",
                "SELECT (:epoch - extract(epoch FROM at)::bigint) / 86400, count(*) FROM t GROUP BY 1",
                "SELECT flag, avg(extract(epoch FROM :now - at)), min(extract(epoch FROM :now - at)), count(nullif(extract(epoch FROM :now - at), 0)) FROM t GROUP BY 1",
                "SELECT flag, avg(extract(epoch FROM :now - at) / 86400), stddev(date_part('epoch', :now - local)) FROM t WHERE at > :from GROUP BY 1",
                "SELECT flag, max(at - local), min(at - local), min(coded), max(coded) FROM t WHERE at > :from GROUP BY 1",
                "SELECT small, max(:now - at), min(:now - at) FROM t WHERE at > :from GROUP BY 1",
                "SELECT avg(:now - at), avg(CASE WHEN flag THEN extract(epoch FROM :now - local) END) FROM t",
                "SELECT sum(CASE WHEN id < 300 THEN extract(epoch FROM :now - at) ELSE 0 END) FROM t",
                "SELECT flag, max(date_part('epoch', :now - at) / 60), min(CASE WHEN flag THEN extract(epoch FROM :now - local) END) FROM t GROUP BY 1",
                "SELECT sum(extract(epoch FROM coalesce(CASE WHEN id > 200 THEN TIMESTAMPTZ '2026-01-01' END, :now) - at)) FROM t",
                "SELECT flag, min(at), max(at), min(big), max(measure) FROM t WHERE at BETWEEN :from AND :now GROUP BY 1",
                "SELECT id, plain, at, huge, single FROM t WHERE at BETWEEN :from AND :now ORDER BY at DESC, id LIMIT 20",
                "SELECT id, token, at FROM t WHERE at > :from ORDER BY at, id LIMIT 200",
                "SELECT id, coded, measure FROM t WHERE flag ORDER BY coded NULLS FIRST, measure DESC, id LIMIT 900",
                "SELECT DISTINCT ON (small) small, id, bytes FROM t WHERE at < :now ORDER BY small, at DESC, id",
                "SELECT id, plain, at > :from FROM t WHERE id % 9 = 0",
                "SELECT id, part FROM t, unnest(string_to_array(coded || ' a', ' ')) part WHERE id % 9 = 0 AND at > :from"
            })
    void aRepeatReadsOnlyTheRowsThatChangedOrCrossed(String sql) {
        repeat(panel(sql), 1000);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT extract(epoch FROM :now - at), count(*) FROM t GROUP BY 1",
                "SELECT count(DISTINCT extract(epoch FROM :now - at)), sum(whole * date_part('epoch', :now - at)) FROM t",
                "SELECT date_part('minute', :now - at), date_part('day', :now - at - INTERVAL '5 hours'), count(*) FROM t GROUP BY 1, 2",
                "SELECT max(:now + wildness * INTERVAL '1 month'), count(*) FILTER (WHERE :now - at > local - at) FROM t",
                "SELECT count(*) FILTER (WHERE at < :now), sum(id) FILTER (WHERE at < TIMESTAMPTZ '2026-04-20 01:00+00') FROM t"
            })
    void aMoveThatCannotBeFollowedStillGivesTheRightAnswer(String sql) {
        Instant now = RandomTable.START.plus(Duration.ofDays(50)).plusSeconds(3600);
        check(panel(sql).apply(now));
        check(panel(sql).apply(now.plusSeconds(250)));
        assertThat(executor.scans(Rescan.Reason.PARAMETERS)).isOne();
    }

    /** The oldest rows are 4,323,600 seconds old at first, and 900 more at the repeat. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(:epoch - extract(epoch FROM at)::int + 2143160000) FROM t",
                "SELECT sum((:epoch - extract(epoch FROM at)::bigint + 2143160000)::int - 2000000000) FROM t",
                "SELECT sum((:epoch - extract(epoch FROM at)::bigint + 5676300)::numeric(7)) FROM t",
                "SELECT count(*) FROM t WHERE :epoch - extract(epoch FROM at)::int + 2143160000 > 5"
            })
    void anAgeThatOutgrowsItsTypeFailsAsInAScan(String sql) {
        Instant now = RandomTable.START.plus(Duration.ofDays(50)).plusSeconds(3600);
        check(panel(sql).apply(now));
        for (boolean reuse : List.of(false, true)) {
            assertThatThrownBy(() -> run(panel(sql).apply(now.plusSeconds(900)), reuse))
                    .isInstanceOfSatisfying(
                            MinitableException.class,
                            failure -> assertThat(failure.state()).isEqualTo(SqlState.NUMERIC_OUT_OF_RANGE));
        }
    }

    @Test
    void anAgeThatIsHeldToZeroMovesOnlyTheRowsThatAreHeld() {
        repeat(
                panel(
                        "SELECT sum(extract(epoch FROM least(at, :now))), sum(abs(extract(epoch FROM :now - at))), sum(greatest(0, extract(epoch FROM :now - at))) FROM t WHERE id % 40 = 0"),
                9000);
    }

    @Test
    void aSideThatChangesInAFewRowsMovesOnlyTheirPartners() {
        List<Variable> added = List.of(
                Columns.added(0, SqlType.BIGINT),
                Columns.added(1, SqlType.TEXT),
                Columns.added(2, SqlType.TIMESTAMPTZ));
        List<Object[]> side = LongStream.range(0, 5000)
                .mapToObj(id -> new Object[] {2 * id, "class " + id % 7, RandomTable.START.plusSeconds(900 * id)})
                .collect(Collectors.toCollection(ArrayList::new));
        for (boolean outer : List.of(false, true)) {
            repeat(
                    now -> {
                        side.get(random.nextInt(side.size()))[1] = "other";
                        side.remove(random.nextInt(side.size()));
                        side.add(new Object[] {random.nextLong(9000), "new", null});
                        Collections.shuffle(side, random);
                        var join = new Step.Join(
                                outer,
                                List.of(new Step.Join.Key(column("id"), false)),
                                added,
                                Broadcast.of(List.of(RowBatches.of(List.of("BIGINT", "VARCHAR", "TIMESTAMP"), side))));
                        Scalar isRecent = call(">", added.getLast(), new Constant(now, SqlType.TIMESTAMPTZ));
                        var sum = new PartialAggregate(PartialAggregate.Function.SUM, List.of(column("id")), null);
                        return new Fragment(
                                List.of(),
                                List.of(join),
                                List.of(added.get(1), isRecent),
                                true,
                                List.of(sum),
                                List.of(),
                                null);
                    },
                    200);
        }
    }

    @Test
    void extremesAtTheEdgeOfAWindowAreFoundNearIt() {
        Instant now = RandomTable.START.plus(Duration.ofDays(50));
        for (String sql : List.of(
                "SELECT min(at), max(at) FROM t WHERE at BETWEEN :from AND :now",
                "SELECT at::date, max(id), min(plain), max(huge) FROM t WHERE at BETWEEN :from AND :now GROUP BY 1")) {
            check(panel(sql).apply(now));
            long whole = rowsTaken;
            for (int hours : List.of(11, 22, 12, 1)) {
                check(panel(sql).apply(now.plus(Duration.ofHours(hours))));
                assertThat(rowsTaken).isLessThan(whole / 4);
            }
        }
    }

    @Test
    void aListWhoseSpareRowsAreGoneIsScannedAgain() {
        Fragment first = RandomTable.fragmentOf("SELECT id FROM t ORDER BY id LIMIT 5");
        for (int id = 0; id < 60; id++) {
            check(first);
            view = table.shard.delete(List.of(Key.of((long) id))).view();
        }
        assertThat(executor.scans(Rescan.Reason.WORN)).isOne();
    }

    @Test
    void aListBehindAJoinLosesARowThatIsDeleted() {
        var join = new Step.Join(
                true,
                List.of(new Step.Join.Key(column("id"), false)),
                List.of(Columns.added(0, SqlType.BIGINT)),
                Broadcast.of(List.of(RowBatches.of(List.of("BIGINT"), List.<Object[]>of(new Object[] {1L})))));
        Fragment plain = RandomTable.fragmentOf("SELECT id FROM t ORDER BY id LIMIT 5");
        var joined = new Fragment(List.of(), List.of(join), plain.outputs(), false, List.of(), List.of(), plain.top());
        check(joined);
        view = table.shard.delete(List.of(Key.of(1L))).view();
        check(joined);
        assertThat(reused).isTrue();
    }

    @Test
    void aSpareRowFailsNoQuery() {
        assertThat(run(RandomTable.fragmentOf("SELECT id, 10 / (id - 7) FROM t ORDER BY id LIMIT 5"), true))
                .hasSize(5);
    }

    @Test
    void keptGroupsSurviveACancelAtAnyPoint() {
        Function<Instant, Fragment> panel =
                panel("SELECT flag, count(*), min(at) FROM t WHERE at BETWEEN :from AND :now GROUP BY 1");
        Instant now = RandomTable.START.plus(Duration.ofDays(35));
        check(panel.apply(now));
        for (int allowed = 0; allowed < 12; allowed++) {
            var left = new AtomicInteger(allowed);
            checkpoint = () -> {
                if (left.getAndDecrement() <= 0) {
                    throw SqlState.QUERY_CANCELED.error("canceled");
                }
            };
            table.churn(8);
            view = table.shard.view();
            Fragment later = panel.apply(now.plus(Duration.ofDays(1 + allowed)));
            assertThatThrownBy(() -> run(later, true)).hasMessageContaining("canceled");
            checkpoint = () -> {};
            check(later);
            assertThat(reused).isTrue();
        }
    }
}
