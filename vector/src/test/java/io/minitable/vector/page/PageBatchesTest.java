package io.minitable.vector.page;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.minitable.duckdb.emit.DuckDbSql;
import io.minitable.types.SqlType;
import io.minitable.types.batch.RowBatches;
import io.minitable.types.value.PgType;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PageBatchesTest {
    private static final List<SqlType> TYPES = Stream.concat(
                    Stream.of(
                                    PgType.BOOL,
                                    PgType.INT2,
                                    PgType.INT4,
                                    PgType.INT8,
                                    PgType.FLOAT4,
                                    PgType.FLOAT8,
                                    PgType.DATE,
                                    PgType.TIMESTAMP,
                                    PgType.TIMESTAMPTZ,
                                    PgType.TIME,
                                    PgType.TEXT,
                                    PgType.BYTEA,
                                    PgType.UUID)
                            .map(SqlType::of),
                    Stream.of(SqlType.numeric(38, 2)))
            .toList();

    @Test
    void batchesBecomeThePageThatTheirValuesMakeAndComeBackAsTheyWere() {
        Object[] plain = {
            true,
            (short) -3,
            70_000,
            Long.MIN_VALUE,
            0.1f,
            -0.0,
            LocalDate.of(1969, 1, 2),
            LocalDateTime.of(2026, 1, 2, 3, 4),
            Instant.EPOCH.minusMillis(1),
            LocalTime.NOON,
            "é".repeat(200),
            new byte[] {0, -1},
            new UUID(1, -2),
            new BigDecimal("-123456789012345678901234.50")
        };
        Object[] extreme = {
            false,
            (short) 0,
            -1,
            Long.MAX_VALUE,
            Float.NaN,
            Double.NEGATIVE_INFINITY,
            LocalDate.MAX,
            LocalDateTime.MIN,
            Instant.MAX,
            LocalTime.MIDNIGHT,
            "",
            new byte[0],
            new UUID(0, 0),
            new BigDecimal("0.00")
        };
        List<Object[]> rows = List.of(plain, new Object[TYPES.size()], extreme);
        List<String> cellTypes = TYPES.stream().map(DuckDbSql::type).toList();
        var builder = new PageBuilder(TYPES, 0);
        builder.add(RowBatches.of(cellTypes, rows));
        Page page = builder.finish();

        assertThat(Lists.newArrayList(page.rows()))
                .containsExactlyElementsOf(
                        Lists.newArrayList(Page.of(TYPES, 0, rows.iterator()).rows()));
        assertThat(Lists.newArrayList(PageBatches.batches(page, 1)))
                .isEqualTo(rows.stream()
                        .map(row -> RowBatches.of(cellTypes, List.<Object[]>of(row)))
                        .toList());
        assertThat(PageBatches.batches(new Page(3, page.columns(), new long[] {0b100}, null), 1_000)
                        .next())
                .isEqualTo(RowBatches.of(cellTypes, List.<Object[]>of(extreme)));
    }
}
