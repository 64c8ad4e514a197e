package io.minitable.vector.scan;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.TableSchema;
import io.minitable.planner.FirstRead;
import io.minitable.vector.block.TestShard;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is computed once for each day, zone or bin gives what DuckDB does for each row, and derives nothing. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TabulatedTest {
    private static final TableSchema SCHEMA = TableSchema.of(
            List.of(
                    Column.of("id", ColumnType.BIGINT),
                    Column.of("at", ColumnType.TIMESTAMPTZ),
                    Column.of("born", ColumnType.DATE),
                    Column.of("millis", ColumnType.INTEGER),
                    Column.of("measure", ColumnType.DOUBLE),
                    Column.of("zone", ColumnType.TEXT)),
            "id");
    private static final List<String> ZONES = List.of(
            "Europe/Berlin", "america/new_york", "UTC", "Asia/Kathmandu", "Africa/Monrovia", "Australia/Lord_Howe");
    private static final int BLOCK_ROWS = 3000;

    private Twin twin;

    @BeforeAll
    void open(@TempDir Path folder) {
        twin = new Twin(folder);
    }

    @AfterAll
    void close() {
        twin.close();
    }

    /** Each block spreads further than the one before, from the night in which Europe changes its clocks. The first has one zone. */
    private void load(int... spreadsInDays) {
        var random = new Random(1);
        var shard = new TestShard(SCHEMA);
        for (int block = 0; block < spreadsInDays.length; block++) {
            int days = spreadsInDays[block];
            List<List<Object>> rows = new ArrayList<>();
            for (long id = (long) block * BLOCK_ROWS; rows.size() < BLOCK_ROWS; id++) {
                List<Object> row = Arrays.asList(
                        id,
                        Instant.parse("2026-03-29T01:00:00Z")
                                .plusSeconds(random.nextLong(-86_400L * days, 86_400L * days)),
                        LocalDate.of(2025, 12, 31).minusDays(random.nextInt(days + 1)),
                        1 + random.nextInt(50 * days),
                        random.nextGaussian() * days,
                        ZONES.get(block == 0 ? 0 : random.nextInt(ZONES.size())));
                if (block > 0 && random.nextInt(4) == 0) {
                    row.set(random.nextInt(1, row.size()), null);
                }
                rows.add(row);
            }
            shard.put(rows);
        }
        twin.load(shard.view());
    }

    private void check(String sql) {
        twin.check(FirstRead.of(sql, SCHEMA), false);
    }

    /** The last block has too many cells for a table, and times from before zones kept to quarter hours. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT extract(month FROM age(date_trunc('month', at), born)), count(*), sum(id) FROM t GROUP BY 1",
                "SELECT extract(day FROM age(date_trunc('day', at AT TIME ZONE 'Africa/Monrovia'), '1900-01-01')), sum(id) FROM t GROUP BY 1",
                "SELECT ceil(ln(millis::float8)), count(*), sum(cbrt(millis)) FROM t GROUP BY 1",
                "SELECT sum(CASE WHEN millis > 9 THEN ln(millis::float8 - 9) END) FROM t",
                "SELECT power(2, ceil(ln(abs(measure)))), count(*), sum(cbrt(trunc(measure))) FROM t GROUP BY 1",
                "SELECT floor(measure / 2.5) * 2.5, ceil(measure), count(*) FROM t GROUP BY 1, 2",
                "SELECT extract(hour FROM at AT TIME ZONE zone), count(*), sum(id) FROM t GROUP BY 1",
                "SELECT id, at AT TIME ZONE zone, at::timestamp AT TIME ZONE zone FROM t GROUP BY 1, 2, 3"
            })
    void numbersAreTheSameWhileATableGrowsAndOnceItIsGivenUp(String sql) {
        load(1, 3, 3, 9, 9, 40, 40, 25_000);
        check(sql);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT ceil(measure)::int::text, count(*), sum(id) FROM t GROUP BY 1",
                "SELECT to_char(date_trunc('month', at), 'YYYY-MM'), count(*), sum(id) FROM t GROUP BY 1",
                "SELECT to_char(at AT TIME ZONE 'Asia/Kathmandu', 'Dy HH24'), count(*), sum(id) FROM t GROUP BY 1",
                "SELECT coalesce(to_char(at AT TIME ZONE zone, 'ID Dy'), zone), count(*), sum(id) FROM t GROUP BY 1"
            })
    void labelsAreTheSame(String sql) {
        load(1, 3, 3, 9, 9, 40, 40);
        check(sql);
    }

    @Test
    void aCellThatFailsFailsTheQuery() {
        load(1, 1, 1, 1, 1, 1, 3);
        assertThatThrownBy(
                        () -> twin.actual(FirstRead.of("SELECT sum(ln(140 - millis::float8)) FROM t", SCHEMA), false))
                .hasMessageContaining("logarithm");
    }
}
