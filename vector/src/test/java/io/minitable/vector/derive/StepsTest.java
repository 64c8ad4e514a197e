package io.minitable.vector.derive;

import static io.minitable.vector.derive.Pages.expression;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.MinitableException;
import io.minitable.duckdb.ResultCursor;
import io.minitable.duckdb.emit.DuckDbSql;
import io.minitable.protocol.RowBatch;
import io.minitable.sql.fragment.Broadcast;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Step;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.Slice;
import io.minitable.vector.block.Values;
import io.minitable.vector.scan.Source;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StepsTest {
    private static final List<Scalar> OWN = Stream.of("id", "host", "url", "score", "upper(url)")
            .map(Pages::expression)
            .toList();

    private static final List<String> KEYS = List.of(
            "host", "url", "words", "status::bigint", "id * 1000003", "day", "flag", "price", "left(host, 1)", "raw");

    private static Twins twins;
    private final Random random = new Random(1);

    @BeforeAll
    static void open(@TempDir Path folder) {
        twins = new Twins(folder);
    }

    @AfterAll
    static void close() {
        twins.close();
    }

    @BeforeEach
    void fill() {
        twins.reset(Twins.ROOMY);
        twins.put(Pages.rows(random, 0, 600, Instant.EPOCH, 9));
        twins.shard.renewDictionaries();
        twins.put(Pages.rows(random, 600, 100, Instant.EPOCH, 9));
    }

    /** The outputs of the rows that the steps make of those whose id is a multiple of {@code every}. */
    private static List<String> run(List<Step> steps, List<Scalar> outputs, int every) {
        List<String> rows = new ArrayList<>();
        try (QueryDeriver query = twins.derivations.open()) {
            for (Slice slice : twins.shard.view().slices()) {
                Source source = query.source(slice.block());
                run(query, steps, source, Twins.wanted(slice, id -> id % every == 0), outputs, rows);
                source.release();
            }
        }
        return rows.stream().sorted().toList();
    }

    private static void run(
            QueryDeriver query, List<Step> steps, Source source, long[] rows, List<Scalar> outputs, List<String> into) {
        if (!steps.isEmpty()) {
            query.apply(
                    steps.getFirst(),
                    source,
                    rows,
                    (made, madeRows) -> run(query, steps.subList(1, steps.size()), made, madeRows, outputs, into));
            return;
        }
        // As later filters would, ask for few rows and then for most.
        for (boolean few : List.of(true, false)) {
            long[] part = rows.clone();
            IntStream.of(Bitmaps.rows(rows))
                    .filter(row -> (row % 7 == 0) != few)
                    .forEach(row -> Bitmaps.clear(part, row));
            List<Values> columns = outputs.stream()
                    .map(output -> Twins.values(Failures.raise(source.column(output, part)), output.type()))
                    .toList();
            for (int row : Bitmaps.rows(part)) {
                into.add(shown(columns.stream().map(column -> column.get(row))));
            }
        }
    }

    private static String shown(Stream<Object> row) {
        return row.map(Twins::shown).collect(Collectors.joining("|"));
    }

    private static void assertAgree(List<Step> steps, List<Scalar> added, String from, int every) {
        List<Scalar> outputs = Stream.concat(OWN.stream(), added.stream()).toList();
        String sql = "SELECT " + outputs.stream().map(Twins::sql).collect(Collectors.joining(", ")) + " FROM " + from
                + " WHERE p0 % " + every + " = 0";
        List<String> expected = twins.plain.queryAll(sql).stream()
                .map(row -> shown(Stream.of(row)))
                .sorted()
                .toList();
        assertThat(run(steps, outputs, every).equals(expected)).as(sql).isTrue();
    }

    private static Binding unnested(int index, String array) {
        Scalar set = Scalars.call("unnest", expression(array));
        return new Binding(Columns.added(index, set.type()), set);
    }

    private static String over(String rows, Binding... arrays) {
        return Stream.of(arrays)
                .map(array -> "unnest(" + DuckDbSql.scalar(array.value(), column -> "p" + column.id()) + ") AS p"
                        + array.variable().id())
                .collect(Collectors.joining(", ", "(SELECT *, ", " FROM " + rows + ")"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "string_to_array(tags, ',')",
                "string_to_array(tags, ',', 'news')",
                "string_to_array(url || ':' || id, '/')",
                "ARRAY[words, status, NULL]",
                "ARRAY[ratio, score]",
                "ARRAY[at, at + interval '1 day']",
                "ARRAY[price]",
                "ARRAY[raw, raw]"
            })
    void anUnnestAgreesWithDuckDb(String sql) {
        Binding array = unnested(0, sql);
        Binding beside = unnested(1, "string_to_array(host, 'e')");
        List<Scalar> added =
                List.of(array.variable(), beside.variable(), Scalars.call("||", beside.variable(), expression("url")));
        for (int every : List.of(9, 1)) {
            assertAgree(List.of(new Step.Unnest(List.of(array, beside))), added, over("pages", array, beside), every);
            assertAgree(
                    List.of(new Step.Unnest(List.of(array)), new Step.Unnest(List.of(beside))),
                    added,
                    over(over("pages", array), beside),
                    every);
            twins.put(Pages.rows(random, 1000L * every, 50, Instant.EPOCH, 9));
        }
    }

    @Test
    void anUnnestOfUniqueArraysMayMakeMoreRowsThanASourceHolds() {
        twins.put(Pages.rows(random, 1000, 6000, Instant.EPOCH, 9));
        Binding array = unnested(0, "regexp_split_to_array(md5(id::text || coalesce(url, '')), '[0-5]')");
        List<Step> steps = List.of(new Step.Unnest(List.of(array)));
        assertAgree(steps, List.of(array.variable()), over("pages", array), 1);
        assertThat(run(steps, List.of(array.variable()), 1)).hasSizeGreaterThan(Selection.ALL_ROWS.length);
    }

    @Test
    void anArrayThatFailsFailsOnlyAQueryThatReachesItsRow() {
        List<Step> steps = List.of(new Step.Unnest(List.of(unnested(0, "ARRAY[1 / (id - 5)]"))));
        assertThat(run(steps, OWN, 2)).hasSize(350);
        assertThatThrownBy(() -> run(steps, OWN, 5))
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        failure -> assertThat(failure.state().code()).isEqualTo("22012"));
    }

    @Test
    void randomJoinsAgreeWithDuckDb() {
        for (int round = 0; round < 80; round++) {
            List<Step.Join.Key> keys = Stream.generate(() -> KEYS.get(random.nextInt(KEYS.size())))
                    .limit(List.of(0, 1, 1, 1, 1, 2, 2, 3).get(random.nextInt(8)))
                    .map(sql -> new Step.Join.Key(expression(sql), random.nextBoolean()))
                    .toList();
            List<Scalar> values = Stream.concat(
                            keys.stream().map(Step.Join.Key::value),
                            Stream.of("tags", "score", "ratio", "at", "uid", "status")
                                    .map(Pages::expression))
                    .toList();
            List<Variable> columns = IntStream.range(0, values.size())
                    .mapToObj(i -> Columns.added(i, values.get(i).type()))
                    .toList();
            String distinct = keys.isEmpty() || random.nextInt(3) == 0
                    ? ""
                    : IntStream.rangeClosed(1, keys.size())
                            .mapToObj(Integer::toString)
                            .collect(Collectors.joining(", ", "DISTINCT ON (", ") "));
            twins.plain.execute("CREATE OR REPLACE TEMP TABLE side AS SELECT " + distinct
                    + IntStream.range(0, values.size())
                            .mapToObj(i -> Twins.sql(values.get(i)) + " AS p"
                                    + columns.get(i).id())
                            .collect(Collectors.joining(", "))
                    + " FROM pages WHERE p0 % 3 = 0 AND p0 < "
                    + List.of(0, 1, 12, keys.isEmpty() ? 9 : 120).get(random.nextInt(4)));
            var join = new Step.Join(random.nextBoolean(), keys, columns, side());
            String condition = IntStream.range(0, keys.size())
                    .mapToObj(i -> " AND " + Twins.sql(keys.get(i).value())
                            + (keys.get(i).matchesNull() ? " IS NOT DISTINCT FROM p" : " = p")
                            + columns.get(i).id())
                    .collect(Collectors.joining());
            List<Scalar> added = new ArrayList<>(columns);
            Variable tags = columns.get(keys.size());
            added.add(Scalars.call("upper", Scalars.call("coalesce", tags, Scalar.Constant.text("none"))));
            added.add(Scalars.call("||", tags, expression("url")));
            added.add(Scalars.cast(columns.getLast(), SqlType.TEXT));
            String from = "pages " + (join.keepsUnmatched() ? "LEFT" : "INNER") + " JOIN side ON true" + condition;
            assertAgree(List.of(join), added, from, 1);
            twins.put(Pages.rows(random, 1000 + 10L * round, 3, Instant.EPOCH, 9));
            assertAgree(List.of(join), added, from, 3);
        }
    }

    @Test
    void aSideMayTakeMostOfASmallCache() {
        twins.reset(1 << 20);
        twins.put(Pages.rows(random, 0, 600, Instant.EPOCH, 9));
        Variable key = Columns.added(0, SqlType.BIGINT);
        twins.plain.execute(
                "CREATE OR REPLACE TEMP TABLE side AS SELECT range * 2 AS p" + key.id() + " FROM range(10000)");
        var join = new Step.Join(false, List.of(new Step.Join.Key(expression("id"), false)), List.of(key), side());

        assertAgree(List.of(join), List.of(key), "pages JOIN side ON p0 = p" + key.id(), 1);
    }

    private static Broadcast side() {
        try (ResultCursor rows = twins.plain.query("FROM side")) {
            List<RowBatch> batches = new ArrayList<>();
            while (!rows.exhausted()) {
                batches.add(rows.nextBatch(1000));
            }
            return Broadcast.of(batches);
        }
    }
}
