package io.minitable.vector.derive;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.minitable.core.ArrayCells;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.json.JsonbWriter;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.function.Sql;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.vector.block.PlainColumn;
import io.minitable.vector.block.SymbolStrings;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the functions that run in the server with DuckDB's. {@code -Dtext.seed=N} tries other texts and patterns. */
class InPlaceTest {
    private static final String OF_TEXTS = """
            lower(url)
            upper(tags)
            length(url) || ' ' || octet_length(url) || ' ' || ascii(url)
            starts_with(url, host)
            strpos(url, host)
            position('aa' IN lower(url))
            strpos(upper(url), 'A_') > 0
            left(url, words)
            right(url, words)
            substr(url, words)
            substring(url FROM words FOR 9)
            substring(url, 2, length(host))
            trim(url)
            btrim(url, host)
            ltrim(url, 'aé例 ') || rtrim(tags, 'b😀')
            split_part(url, host, 2)
            split_part(url, 'a', coalesce(nullif(words, 0), 1))
            split_part(url, host, -1)
            replace(url, host, 'é')
            replace(url, 'aa', '')
            concat(url, words, host)
            concat_ws(host, url, tags, flag::text)
            reverse(url)
            url < tags
            host = left(url, 1)
            host IS DISTINCT FROM left(url, 1)
            (host IN ('a', 'é', left(url, 1)) OR flag) AND NOT url >= 'b'
            (url <> host AND words <= 3) IS NOT FALSE
            nullif(left(url, 1), host) IS NULL
            CASE WHEN url LIKE '%a%' THEN host WHEN length(tags) > words THEN 'long' END
            cardinality(string_to_array(url, coalesce(host, ',')))
            array_length(string_to_array(url, 'a'), 1)
            (string_to_array(url, 'a'))[words]
            host = ANY (string_to_array(url, ' '))
            string_to_array(url, 'a') && ARRAY['', 'b', NULL]
            string_to_array(url, 'a') @> string_to_array(host, 'a')
            array_to_string(string_to_array(url, 'a'), '例')
            upper(split_part(url, 'a', 2)) || words
            """;

    private static final String OF_JSON = """
            DOC -> 'a'
            DOC ->> 'a'
            DOC ->> 'q"'
            DOC -> 'a' ->> '例'
            DOC -> 'a' -> 1
            DOC ->> -1
            DOC #>> '{a,0}'
            DOC #> '{0,a longer key}'
            """;

    private static final String OF_JSONB = """
            DOC ? 'a'
            DOC -> 'a' ? 'b'
            DOC ?| ARRAY['b', '例']
            DOC ?& ARRAY['a', 'b']
            DOC @> '{"a": 1}'
            DOC @> '{"a": {"b": "a"}}'
            DOC @> '{"a": [], "b": {}}'
            DOC @> '[10.0, "a"]'
            DOC @> '[{"a": true}]'
            DOC @> '"é/"'
            DOC @> '1'
            jsonb_typeof(DOC -> 'a')
            CASE jsonb_typeof(DOC) WHEN 'array' THEN jsonb_array_length(DOC) END
            CASE jsonb_typeof(DOC -> 'a') WHEN 'number' THEN (DOC -> 'a')::float8 END
            CASE jsonb_typeof(DOC -> 'a') WHEN 'number' THEN (DOC -> 'a')::bigint END
            CASE jsonb_typeof(DOC -> 'a') WHEN 'boolean' THEN (DOC ->> 'a')::boolean END
            """;

    private static final int ROWS = 1500;
    private static final int ROWS_FOR_SYMBOLS = 17_000;

    private static Twins twins;
    private final RandomTexts random = new RandomTexts(Long.getLong("text.seed", 1));

    @BeforeAll
    static void open(@TempDir Path folder) {
        twins = new Twins(folder);
    }

    @AfterAll
    static void close() {
        twins.close();
    }

    private void fill(int count, Supplier<String> urls) {
        twins.reset(Twins.ROOMY);
        twins.put(random.rows(0, count, urls));
        var column =
                (PlainColumn) twins.shard.view().slices().getFirst().block().column(Pages.URL);
        assertThat(column.stored() instanceof SymbolStrings).isEqualTo(count == ROWS_FOR_SYMBOLS);
    }

    /** Returns whether more values were computed in place than by the engine. */
    private static boolean compare(String name, Scalar expression) {
        long lead = twins.computedInPlace() - twins.evaluated();
        twins.assertAgree(name, expression, _ -> true);
        return twins.computedInPlace() - twins.evaluated() > lead;
    }

    private static void assertAgreeInPlace(String sql, UnaryOperator<Scalar> change) {
        Scalar expression = Trees.replace(Pages.expression(sql), change);
        assertThat(compare(sql, expression))
                .as("%s is computed in place", expression)
                .isTrue();
    }

    private static void assertAgreeInPlace(String sql) {
        assertAgreeInPlace(sql, part -> part);
    }

    @Test
    void functionsOfTexts() {
        fill(ROWS, random::text);
        OF_TEXTS.lines().forEach(InPlaceTest::assertAgreeInPlace);
    }

    @Test
    void textsThatAreCastToJson() {
        fill(ROWS, () -> random.json(3));
        OF_JSON.replace("DOC", "url::json").lines().forEach(InPlaceTest::assertAgreeInPlace);
        (OF_JSON + OF_JSONB).replace("DOC", "url::jsonb").lines().forEach(InPlaceTest::assertAgreeInPlace);
    }

    @ParameterizedTest
    @ValueSource(ints = {ROWS, ROWS_FOR_SYMBOLS})
    void aColumnOfJsonb(int rows) {
        fill(rows, () -> JsonbWriter.normalize(random.json(3)));
        Scalar cast = Pages.expression("url::jsonb");
        (OF_JSON + OF_JSONB + "DOC::json ->> 'a'")
                .replace("DOC", "url::jsonb")
                .lines()
                .forEach(sql -> assertAgreeInPlace(
                        sql, part -> part.equals(cast) ? Columns.stored(Pages.URL, cast.type()) : part));
    }

    @Test
    void aColumnOfArrays() {
        fill(
                ROWS,
                () -> ArrayCells.format(Stream.generate(random::shortText)
                        .takeWhile(element -> !element.startsWith("a"))
                        .map(element -> element.startsWith("b") ? null : element)
                        .toList()));
        Scalar cast = Pages.expression("url::text[]");
        Stream.of(
                        "cardinality(A)",
                        "(A)[2]",
                        "host = ANY (A)",
                        "A @> ARRAY['', 'é']",
                        "A && ARRAY['\\', '例']",
                        "array_to_string(A, ',')")
                .forEach(sql -> assertAgreeInPlace(
                        sql.replaceAll("\\bA\\b", "url::text[]"),
                        part -> part.equals(cast) ? Columns.read(Pages.URL, cast.type()) : part));
    }

    @Test
    void uniqueResultsOfLaterBlocksAreNotCoded() {
        twins.reset(Twins.ROOMY);
        var count = new AtomicInteger();
        List<List<Object>> unique = random.rows(0, 33_000, () -> "");
        unique.forEach(row -> row.set(Pages.URL, "page/" + count.incrementAndGet()));
        twins.put(unique);
        twins.put(random.rows(33_000, ROWS_FOR_SYMBOLS, () -> "page/" + random.oneOf("1", "2", "3", "4", "5", "+6")));

        for (String sql : List.of("split_part(url, '/', 2)", "substr(url, 6)::int::text")) {
            twins.assertAgree(sql, Pages.expression(sql), id -> id < 33_100);
            assertAgreeInPlace(sql);
        }
        assertThat(twins.evaluated()).isPositive();
    }

    @Test
    void castsOfNumbers() {
        fill(ROWS, random::number);
        Stream.of(
                        "url::float8",
                        "url::real",
                        "nullif(url, '12345678901234567.8')::numeric(9, 2)",
                        "substring(url FROM '^-?[0-9]+')::bigint")
                .forEach(InPlaceTest::assertAgreeInPlace);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            url::smallint; 32767|32768|-32768|-32769|1.0|1.|-|+1| 1|1-|99999999999999999999
            url::numeric(3, 1); 99.94|99.95|-.05|.|1..2|1.2.3|1e1
            url::date; 2024-02-29|2023-02-29|0000-01-01|2024-13-01|2024-1-1|0001-01-01|2024-00-10
            url::boolean; true|false|T|truer
            url::json ->> 'a'; {"a":1|{"a":1}}|{"a":01}|{"a":1,}|{"a":"\\x"}|{"a":"\\u12"}|{a:1}|[1 2]|nul|{"a":1.}|{"a":"\\u0000"}| |{"a":-}
            substr(url, 1, -1); a
            split_part(url, 'a', 0); a
            """)
    void anOddValueGetsTheEnginesAnswerOrError(String sql, String values) {
        Scalar expression = Pages.expression(sql);
        for (String value : Splitter.on('|').split(values)) {
            twins.reset(Twins.ROOMY);
            List<List<Object>> rows = random.rows(0, 1, () -> value);
            rows.getFirst().set(Pages.URL, value);
            twins.put(rows);
            String expected;
            try {
                expected = Twins.shown(twins.plain.queryAll("SELECT " + Twins.sql(expression) + " FROM pages")
                        .getFirst()[0]);
            } catch (MinitableException failure) {
                expected = failure.state().code();
            }
            assertThat(twins.derive(expression, _ -> true)).as(value).containsEntry(0L, expected);
        }
    }

    /** Returns how many were computed in place. A pattern that the dialect refuses is skipped. */
    private static int compareRandom(int count, Supplier<String> expressions) {
        int inPlace = 0;
        for (String sql : Stream.generate(expressions).distinct().limit(count).toList()) {
            try {
                inPlace += compare(sql, Pages.expression(sql)) ? 1 : 0;
            } catch (MinitableException refused) {
                assertThat(refused.state()).as(sql).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
            }
        }
        return inPlace;
    }

    private String patternTest() {
        return random.oneOf("url", "url", "lower(url)", "upper(url)")
                + random.oneOf(
                        random.oneOf(" LIKE ", " ILIKE ") + Sql.text(random.like()),
                        random.oneOf(" ~ ", " ~* ") + Sql.text(random.regex(2)));
    }

    @Test
    void randomPatterns() {
        fill(ROWS, random::text);
        assertThat(compareRandom(400, this::patternTest)).isGreaterThan(380);
        Stream.of(
                        "url SIMILAR TO '%(a|é)+_[0-9]%'",
                        "url ~ '\\ynews\\y'", "url ~* '\\m(a|b+)\\M|^1\\y'", "url ~ '^(^a|b$)$'")
                .forEach(InPlaceTest::assertAgreeInPlace);
    }

    @Test
    void randomPatternsOnSymbols() {
        fill(ROWS_FOR_SYMBOLS, () -> random.text() + random.rareLetter());
        assertThat(compareRandom(50, this::patternTest)).isGreaterThan(45);
        // These have more states than a search keeps.
        Stream.of("url ~ '\\w\\W\\w$'", "url ~ 'a.{7}b'").forEach(InPlaceTest::assertAgreeInPlace);
        Stream.of("length(url) || left(url, words)", "split_part(url, 'a', 1)", "split_part(url, ' ', 3)")
                .forEach(InPlaceTest::assertAgreeInPlace);
        for (int gap : new int[] {2, 3, 200}) {
            twins.assertAgree(
                    "some rows", Pages.expression("url ILIKE '%a_" + "%".repeat(gap) + "'"), id -> id % gap == 1);
        }
    }

    @Test
    void randomExtractions() {
        fill(ROWS, random::text);
        assertThat(compareRandom(
                        400,
                        () -> random.oneOf(
                                        "substring(url FROM %s)",
                                        "regexp_substr(url, %s)",
                                        "regexp_count(url, %s)",
                                        "(regexp_match(url, %s, 'i'))[1]",
                                        "array_to_string(regexp_split_to_array(url, %s), '|')",
                                        "regexp_replace(url, %s, '<\\1\\\\\\&\\x>')",
                                        "regexp_replace(url, %s, '\\2é', 'g')")
                                .formatted(Sql.text(random.regex(2)))))
                .isGreaterThan(150);
    }

    @Test
    void whatWouldTakeTooLongOrTooMuchMemoryIsLeftToTheEngine() {
        fill(20, () -> "a".repeat(900_000));
        Stream.of(
                        "url ~ 'a.{30}b'",
                        "substring(url FROM 'a+b')",
                        "strpos(url, left(url, 5000) || 'b')",
                        "length(concat(url, url, url, url, url))")
                .forEach(sql ->
                        assertThat(compare(sql, Pages.expression(sql))).as(sql).isFalse());
    }

    @Test
    void everyCharacterThatDuckDbLowersToAsciiMatchesJustThat() {
        List<Object[]> characters = twins.plain.queryAll("""
                SELECT letter, lower(letter)
                FROM (SELECT chr(code::INTEGER) AS letter FROM range(1, 1114112) codes(code) WHERE code NOT BETWEEN 55296 AND 57343)
                WHERE regexp_matches(lower(letter), '[[:ascii:]]')""");
        fillWithFirstColumn(characters);

        assertThat(characters).hasSize(129);
        characters.stream()
                .map(pair -> "lower(url) LIKE " + Sql.text("\\" + pair[1]))
                .distinct()
                .forEach(InPlaceTest::assertAgreeInPlace);
    }

    private void fillWithFirstColumn(List<Object[]> urls) {
        twins.reset(Twins.ROOMY);
        List<List<Object>> rows = random.rows(0, urls.size(), () -> "");
        IntStream.range(0, rows.size()).forEach(i -> rows.get(i).set(Pages.URL, urls.get(i)[0]));
        twins.put(rows);
    }

    /** Java knows a later Unicode than DuckDB, so the few letters that only it has cases for are left out. */
    @Test
    void everyLetterChangesItsCaseAsInDuckDb() {
        List<Object[]> letters = twins.plain.queryAll("""
                FROM (SELECT chr(if(code BETWEEN 55296 AND 57343, 1, code)::INTEGER) AS letter FROM range(1, 131072) codes(code))
                WHERE lower(letter) <> upper(letter)""");
        fillWithFirstColumn(letters);

        assertThat(letters).hasSizeGreaterThan(2500);
        Stream.of(
                        "lower(url)",
                        "upper(url)",
                        "lower(url) ~ '[a-zσ]'",
                        "url ~* '[a-zσßǆ]'",
                        "url ILIKE 'I'",
                        "url ILIKE '%k%'")
                .forEach(InPlaceTest::assertAgreeInPlace);
    }
}
