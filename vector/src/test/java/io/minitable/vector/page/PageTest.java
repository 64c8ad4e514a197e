package io.minitable.vector.page;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.sql.compute.EngineValues;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.Interval;
import io.minitable.types.value.PgType;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PageTest {
    static List<Constant> values() {
        return List.of(
                Constant.TRUE,
                Constant.text("größe"),
                new Constant((short) -7, SqlType.SMALLINT),
                new Constant(0.1f, SqlType.of(PgType.FLOAT4)),
                new Constant(-0.0, SqlType.DOUBLE),
                new Constant(new BigDecimal("12.50"), SqlType.numeric(36, 2)),
                new Constant(new BigDecimal("92233720368547758.08"), SqlType.numeric(36, 2)),
                new Constant(new BigDecimal("-123456789012345678901234567890.12"), SqlType.numeric(36, 2)),
                new Constant(LocalDate.of(1969, 12, 31), SqlType.DATE),
                new Constant(LocalDate.MIN, SqlType.DATE),
                new Constant(LocalTime.of(23, 59, 1, 5_000), SqlType.of(PgType.TIME)),
                new Constant(Instant.parse("1960-01-01T00:00:00.000001Z"), SqlType.TIMESTAMPTZ),
                new Constant(Instant.MAX, SqlType.TIMESTAMPTZ),
                new Constant(new Interval(-1, 2, 3), SqlType.INTERVAL),
                new Constant(new UUID(-1, 2), SqlType.of(PgType.UUID)),
                new Constant(new byte[] {0, -1}, SqlType.of(PgType.BYTEA)),
                new Constant(Arrays.asList("a\"", null), SqlType.TEXT.array()),
                new Constant(List.of(LocalDate.EPOCH, LocalDate.MAX), SqlType.DATE.array()));
    }

    @ParameterizedTest
    @MethodSource("values")
    void aValueSurvivesBeingTakenAndStored(Constant constant) {
        var appender = new ColumnAppender(constant.type(), 0);
        appender.addNull();
        appender.add(constant.value());
        Column taken = appender.finish().take(new int[] {1, -1, 0}, 3);
        Column column = Column.of(constant.type(), taken.toBlockColumn());

        assertThat(EngineValues.toSql(column.get(0), constant.type())).isEqualTo(constant.value());
        assertThat(column.get(1)).isNull();
        assertThat(column.get(2)).isNull();
    }
}
