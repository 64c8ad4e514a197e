package io.minitable.vector.relational;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.bind.FixedNamespace;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Table;
import io.minitable.types.SqlType;
import io.minitable.vector.page.Page;
import io.minitable.vector.scan.Unsupported;
import java.lang.ref.WeakReference;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A dataflow that is kept gives what a new one gives, for work in proportion to the changes. */
class DataflowTest {
    private static final String MERGED =
            "(SELECT k, sum(n)::bigint n, sum(x) x, max(d) d FROM %s WHERE part <> 1 GROUP BY k)";

    /** In these, {@code A} and {@code B} are the merged groups of two reads. */
    static List<String> incremental() {
        return List.of(
                "SELECT k, n * 2, x / n FROM A g ORDER BY n DESC, k LIMIT 10 OFFSET 2",
                "SELECT k FROM A g WHERE x > 20 ORDER BY n, k DESC LIMIT 5",
                "SELECT least(n, 10), count(*), avg(x), sum(d), count(x) FILTER (WHERE n > 3) FROM A g GROUP BY 1",
                "SELECT * FROM (SELECT k, part, rank() OVER (PARTITION BY part ORDER BY n DESC) r FROM a) w WHERE r <= 30",
                "SELECT * FROM (SELECT k, row_number() OVER (PARTITION BY n % 3 ORDER BY x, k) r FROM A g) w WHERE r < 4",
                "SELECT CASE WHEN r > 8 THEN 'other' ELSE k END, sum(n) FROM (SELECT *, rank() OVER (ORDER BY n DESC) r FROM A g) w GROUP BY 1",
                "SELECT count(*), sum(n), min(n) FROM A g WHERE n > 2",
                "SELECT k, part, sum(n) FROM a GROUP BY 1, 2 HAVING sum(n) > 500",
                "SELECT g.k, g.n - coalesce(h.n, 0) FROM A g LEFT JOIN B h ON g.k = h.k AND h.x > 9 ORDER BY 2, 1 LIMIT 9",
                "SELECT count(g.k), count(h.k), sum(g.n * h.n) FROM A g FULL JOIN B h ON g.k IS NOT DISTINCT FROM h.k",
                "SELECT k, n::float8 / sum(n) OVER () FROM A g ORDER BY n DESC, k LIMIT 3",
                "SELECT count(*), sum(n) FROM (SELECT n, rank() OVER (PARTITION BY k ORDER BY n) r FROM a) w WHERE r = 1",
                "SELECT k, sum(n) FROM (SELECT k, n FROM a UNION ALL SELECT k, -n FROM b) u GROUP BY 1 ORDER BY 2, 1 LIMIT 4",
                "SELECT count(*) FROM (SELECT k FROM a WHERE n > 1 EXCEPT SELECT k FROM b) e");
    }

    static Stream<String> all() {
        return Stream.concat(
                incremental().stream(),
                Stream.of(
                        "SELECT * FROM A g",
                        "SELECT k, (SELECT sum(n) FROM b WHERE b.k = g.k AND b.n < g.n) FROM A g WHERE EXISTS (SELECT 1 FROM b WHERE b.k = g.k)",
                        "SELECT * FROM (SELECT k, dense_rank() OVER w r, count(*) OVER w, cume_dist() OVER w FROM a WINDOW w AS (PARTITION BY n ORDER BY x)) w WHERE r = 2",
                        "SELECT n, count(DISTINCT x), max(x), min(d), max(k), string_agg(k, ',' ORDER BY k) FROM A g GROUP BY 1",
                        "SELECT k, row_number() OVER w, lag(x, 2, 0.5) OVER w, sum(d) OVER w FROM A g WINDOW w AS (ORDER BY n DESC, k)",
                        "SELECT k, max(x) OVER (PARTITION BY least(n, 5)), dense_rank() OVER (PARTITION BY n ORDER BY x) FROM A g",
                        "SELECT g.k, h.k FROM A g JOIN B h ON g.n = h.n AND g.x = h.x",
                        "SELECT k, k IN (SELECT k FROM b WHERE n > 9) FROM A g WHERE n > (SELECT max(n) / 100 FROM b)",
                        "SELECT part, n > 2, count(*), grouping(part, n > 2) FROM a GROUP BY CUBE (part, n > 2)",
                        "SELECT k, i FROM (SELECT k, generate_series(1, n / 1000) i FROM a WHERE n > 900) s"));
    }

    @ParameterizedTest
    @MethodSource("all")
    void aKeptDataflowGivesWhatANewOneGives(String sql) {
        var random = new SplittableRandom(sql.hashCode());
        Relation query = bind(sql);
        Relation sibling = bind("SELECT max(n), count(*) FROM A g");
        var a = new ChangingGroups(24_000, 1);
        var b = new ChangingGroups(8_000, 2);
        var kept = new Dataflow();
        List<Reads> history = new ArrayList<>();
        for (int step = 0; step < 16; step++) {
            history.add(new Reads(
                    a.after(List.of(0, 1, 30, 30, 3_000).get(random.nextInt(5))),
                    b.after(20 * random.nextInt(2)),
                    () -> {}));
            Reads reads = history.get(Math.max(0, step - (random.nextInt(4) == 0 ? 2 : 0)));
            if (random.nextInt(5) == 0) {
                run(kept, sibling, reads);
                continue;
            } else if (random.nextInt(5) == 0) {
                runUntilCancelled(kept, query, reads, random.nextInt(3));
            }
            assertThat(run(kept, query, reads)).as("step %d", step).isEqualTo(run(new Dataflow(), query, reads));
        }
    }

    private static void runUntilCancelled(Dataflow dataflow, Relation query, Reads reads, int pauses) {
        var left = new AtomicInteger(pauses);
        try {
            run(dataflow, query, new Reads(reads.a, reads.b, () -> {
                if (left.getAndDecrement() == 0) {
                    throw SqlState.QUERY_CANCELED.error("cancelled");
                }
            }));
        } catch (MinitableException failure) {
            assertThat(failure.state()).isEqualTo(SqlState.QUERY_CANCELED);
        }
    }

    @ParameterizedTest
    @MethodSource("incremental")
    void aRepeatTouchesOnlyWhatHasChanged(String sql) {
        Relation query = bind(sql);
        var a = new ChangingGroups(100_000, 1);
        var b = new ChangingGroups(50_000, 2);
        var kept = new Dataflow();
        long[] touched = IntStream.of(0, 10, 10, 0)
                .mapToLong(changes -> {
                    run(kept, query, new Reads(a.after(changes), b.after(changes), () -> {}));
                    return kept.rowsTouched();
                })
                .toArray();

        assertThat(touched[2]).isLessThan(touched[0] / 5);
        assertThat(touched[3]).isZero();
    }

    @Test
    void aPageWithoutAHistoryIsReadAgainUnlessItIsTheSameObject() {
        Relation query = bind("SELECT part, sum(n) FROM a GROUP BY 1 ORDER BY 1");
        var groups = new ChangingGroups(8_000, 1);
        UnaryOperator<Page> bare = page -> new Page(page.rowCount(), page.columns(), page.live(), null);
        Page none = new ChangingGroups(0, 2).after(0);
        var first = new Reads(bare.apply(groups.after(0)), none, () -> {});
        var kept = new Dataflow();
        var answer = run(kept, query, first);
        run(kept, query, first);

        assertThat(run(kept, query, first)).isEqualTo(answer);
        assertThat(kept.rowsTouched()).isLessThan(100);

        var second = new Reads(bare.apply(groups.after(3_000)), none, () -> {});
        assertThat(run(kept, query, second)).isNotEqualTo(answer).isEqualTo(run(new Dataflow(), query, second));
    }

    @Test
    void variantsShareTheirGroupNumbersAndTheFunctionsOfTheirKeys() {
        String variant = "SELECT k || '!' FROM a WHERE part <> %d GROUP BY k";
        var reads = new Reads(new ChangingGroups(8_000, 1).after(0), new ChangingGroups(0, 2).after(0), () -> {});
        var alone = new Dataflow();
        run(alone, bind(variant.formatted(1)), reads);
        var shared = new Dataflow();
        shared.begin(reads);
        int groups = shared.result(bind(variant.formatted(9))).rowCount();
        long forWhole = shared.rowsTouched();
        shared.result(bind(variant.formatted(1)));

        assertThat(shared.rowsTouched() - forWhole).isLessThan(alone.rowsTouched() - 2L * groups);
    }

    @Test
    void aRunGivesUpWhatEarlierQueriesLeftBeforeItRunsOutOfRoom() {
        Page groups = new ChangingGroups(100_000, 1).after(0);
        var dataflow = new Dataflow();
        dataflow.begin(new Reads(groups, groups, 20 << 20, () -> {}));
        for (int factor = 0; factor < 40; factor++) {
            assertThat(dataflow.result(bind("SELECT min(n * %d) FROM a WHERE n > 0".formatted(factor)))
                            .rows()
                            .next())
                    .containsExactly((long) factor);
        }

        assertThatThrownBy(() ->
                        run(new Dataflow(), bind("SELECT n + 1 FROM a"), new Reads(groups, groups, 1 << 20, () -> {})))
                .isInstanceOf(Unsupported.class)
                .hasMessage("memory");
    }

    @Test
    void theNodesOfConstantsThatHaveMovedOnAreDropped() {
        var reads = new Reads(new ChangingGroups(400, 1).after(0), new ChangingGroups(0, 2).after(0), () -> {});
        var kept = new Dataflow();
        long[] sizes = IntStream.range(0, 60)
                .mapToLong(bar -> {
                    run(kept, bind("SELECT count(*) FROM A g WHERE n > -" + bar), reads);
                    return kept.sizeBytes();
                })
                .toArray();

        assertThat(sizes[59]).isLessThanOrEqualTo(sizes[20]);
    }

    @ParameterizedTest
    @MethodSource("all")
    void aKeptDataflowHoldsNoDictionaryOfItsReads(String sql) {
        var kept = new Dataflow();
        WeakReference<?> dictionary = dictionaryOfARun(kept, bind(sql));

        System.gc();

        assertThat(dictionary.get()).isNull();
        assertThat(kept.sizeBytes()).isPositive();
    }

    private static WeakReference<?> dictionaryOfARun(Dataflow dataflow, Relation query) {
        Page groups = new ChangingGroups(400, 1).after(0);
        run(dataflow, query, new Reads(groups, groups, () -> {}));
        return new WeakReference<>(groups.columns().getFirst().dictionary());
    }

    private record Reads(Page a, Page b, long roomBytes, Runnable atPause) implements Dataflow.Host {
        Reads(Page a, Page b, Runnable atPause) {
            this(a, b, Long.MAX_VALUE, atPause);
        }

        @Override
        public List<Page> pagesOf(String read, List<SqlType> types) {
            return List.of(read.equals("a") ? a : b);
        }

        @Override
        public ForeignFunctions functions() {
            return ForeignFunctions.NONE;
        }

        @Override
        public boolean hasRoom(long bytes) {
            return bytes <= roomBytes;
        }

        @Override
        public void throwIfCancelled() {
            atPause.run();
        }
    }

    private static Relation bind(String template) {
        String sql = template.replace(" A ", MERGED.formatted("a")).replace(" B ", MERGED.formatted("b"));
        var namespace = new FixedNamespace(
                Stream.of("a", "b")
                        .<Table>map(name -> new Table.Virtual(name, ChangingGroups.FIELDS, List::of))
                        .toList(),
                ZoneOffset.UTC,
                Instant.EPOCH);
        return Trees.rewrite(
                Binder.bindQuery(Parser.parseQuery(sql), namespace, Parameters.NONE)
                        .relation(),
                operator -> operator instanceof Relation.Scan scan
                        ? new Relation.Raw(scan.table().name(), scan.columns())
                        : operator);
    }

    /** The rows, in their order if the query has one. */
    private static Collection<List<@Nullable Object>> run(Dataflow dataflow, Relation query, Reads reads) {
        Collection<List<@Nullable Object>> rows =
                Trees.contains(query, Relation.Sort.class::isInstance) ? new ArrayList<>() : HashMultiset.create();
        dataflow.begin(reads);
        try {
            dataflow.result(query).rows().forEachRemaining(row -> rows.add(Arrays.asList(row)));
        } finally {
            dataflow.end();
        }
        return rows;
    }
}
