package io.minitable.duckdb;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.protocol.RowBatch;
import io.minitable.types.batch.EngineInterval;
import io.minitable.types.batch.RowBatches;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TimeZone;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowBatchesTest {
    private static final TimeZone MACHINE_ZONE = TimeZone.getDefault();
    private static Engine engine;

    @BeforeAll
    static void open(@TempDir Path directory) {
        // The test values include a time that this zone skips, and one that it has twice.
        TimeZone.setDefault(TimeZone.getTimeZone("America/New_York"));
        engine = Engine.open(directory, 128 << 20, 1);
    }

    @AfterAll
    static void close() {
        TimeZone.setDefault(MACHINE_ZONE);
        engine.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            BOOLEAN        | true, false
            TINYINT        | -128, 127
            SMALLINT       | -32768, 32767
            INTEGER        | -2147483648, 2147483647
            BIGINT         | -9223372036854775808, 9223372036854775807
            UBIGINT        | 18446744073709551615
            HUGEINT        | '-170141183460469231731687303715884105727', '18446744073709551616', '-1', '0'
            FLOAT          | 'NaN', '-inf', '0.1', '1e-45'
            DOUBLE         | 'NaN', 'inf', '0.1', '5e-324'
            DECIMAL(4,2)   | -99.99, 0
            DECIMAL(18,0)  | 999999999999999999, -100
            DECIMAL(38,10) | '-9999999999999999999999999999.9999999999', '0.0000000001', '0'
            DATE           | 'infinity', '-infinity', '0044-03-15 (BC)', '1582-10-10'
            TIMESTAMP      | 'infinity', '-infinity', '2024-03-10 02:30:00', '1969-12-31 23:59:59.999999'
            TIMESTAMPTZ    | '2024-11-03 05:30:00+00', '2024-11-03 06:30:00+00', 'infinity'
            TIME           | '00:00:00', '23:59:59.999999'
            INTERVAL       | '-14 months 3 days -00:00:01.000001', '0 days', '100000 hours'
            VARCHAR        | '', 'NULL', '例え😀', 'much longer than twelve bytes'
            BLOB           | '', '\\x00\\xFF'
            UUID           | '00000000-0000-0000-0000-000000000001', 'ffffffff-0000-0000-0000-000000000000'
            VARCHAR[]      | ['a,b', 'NULL', NULL, ' x', '''"\\', '', '😀'], []
            DOUBLE[][]     | [[0.1, NULL], [], NULL]
            TIMESTAMP[]    | ['2024-03-10 02:30:00.000001', NULL]
            DATE[]         | ['12000-01-01', '0044-03-15 (BC)', 'infinity', '-infinity']
            TIMESTAMP[]    | ['12000-01-01 01:02:00', '0044-03-15 (BC) 01:02:03.5', 'infinity', '-infinity']
            BLOB[]         | ['\\x00,']
            """)
    void valuesSurviveTheTripBetweenEngines(String type, String values) {
        String original = "SELECT unnest(CAST([" + values + ", NULL] AS " + type + "[])) AS p0";
        try (EngineSession from = engine.session();
                EngineSession to = engine.session()) {
            try (ResultCursor cursor = from.query(original)) {
                while (!cursor.exhausted()) {
                    to.load("loaded", cursor.nextBatch(1));
                }
            }
            to.load("from_java", from.describe(original), from.queryAll(original));

            for (String copy : List.of("FROM loaded", "FROM from_java")) {
                assertThat(to.describe(copy)).isEqualTo(from.describe(original));
                assertThat(to.queryAll("(" + original + " EXCEPT ALL " + copy + ") UNION ALL (" + copy + " EXCEPT ALL "
                                + original + ")"))
                        .as(copy)
                        .isEmpty();
            }
            try (ResultCursor cursor = from.query(original)) {
                assertThat(RowBatches.values(cursor.nextValues(Integer.MAX_VALUE)))
                        .usingRecursiveComparison()
                        .withEqualsForType(Float::equals, Float.class)
                        .withEqualsForType(Double::equals, Double.class)
                        .isEqualTo(to.queryAll(original));
            }
            for (Object[] row : from.queryAll(original)) {
                assertSurvivesAsParameters(from.describe(original), row);
            }
        }
    }

    private static void assertSurvivesAsParameters(List<String> types, Object[] row) {
        Optional<LoneRow> lone = LoneRow.of(RowBatches.of(types, List.<Object[]>of(row)));
        if (lone.isEmpty()) {
            assertThat(types.getFirst() + " " + row[0]).containsPattern("TIME ZONE|[+-]999999999-");
            return;
        }
        try (var plan =
                engine.plans().borrow("SELECT v, typeof(v) FROM " + lone.get().relation() + " AS t(v)")) {
            assertThat(RowBatches.values(plan.run(lone.get())).getFirst())
                    .usingRecursiveComparison()
                    .withEqualsForType(Float::equals, Float.class)
                    .withEqualsForType(Double::equals, Double.class)
                    .isEqualTo(new Object[] {row[0], types.getFirst()});
        }
    }

    @Test
    void cursorsAndBatchesGiveTheSameJavaValues() {
        String sql = """
                SELECT 1::HUGEINT, 1.50, DATE 'infinity', TIMESTAMP '2024-03-10 02:30:00', TIME '01:02:03.5',
                    TIMESTAMPTZ '2024-11-03 06:30:00+00', INTERVAL '-14 months 3 days -00:00:01.000001', NULL
                """;
        Object[] expected = {
            BigInteger.ONE,
            new BigDecimal("1.50"),
            LocalDate.MAX,
            LocalDateTime.parse("2024-03-10T02:30:00"),
            LocalTime.parse("01:02:03.5"),
            Instant.parse("2024-11-03T06:30:00Z"),
            new EngineInterval(-14, 3, -1_000_001),
            null
        };
        try (EngineSession session = engine.session()) {
            RowBatch batch = session.query(sql).nextBatch(1000);

            assertThat(RowBatches.rows(batch)).containsExactly(expected);
            assertThat(session.queryAll(sql)).containsExactly(expected);
            assertThat(session.queryAll("SELECT [1, NULL]").getFirst()).containsExactly(Arrays.asList(1, null));
        }
    }
}
