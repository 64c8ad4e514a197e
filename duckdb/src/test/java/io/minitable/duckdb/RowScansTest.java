package io.minitable.duckdb;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.TableSchema;
import io.minitable.protocol.RowBatch;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RowScansTest {
    private static final int PIECES = 5;
    private static final int ROWS_A_PIECE = 1_500;

    @SuppressWarnings("ArrayRecordComponent") // Values may be null.
    private record Case(ColumnType type, Object... values) {}

    private static final List<Case> CASES = List.of(
            new Case(ColumnType.TEXT, "", "東京 and more than twelve bytes", null),
            new Case(ColumnType.SMALLINT, Short.MIN_VALUE, null),
            new Case(ColumnType.INTEGER, Integer.MIN_VALUE, null, 1),
            new Case(ColumnType.BIGINT, Long.MAX_VALUE, null),
            new Case(ColumnType.REAL, Float.NaN, -0.5f, null),
            new Case(ColumnType.DOUBLE, Double.NEGATIVE_INFINITY, null, Double.MIN_VALUE),
            new Case(ColumnType.numeric(4, 2), new BigDecimal("-99.99"), null, BigDecimal.ZERO),
            new Case(ColumnType.numeric(18, 0), new BigDecimal("-999999999999999999"), null),
            new Case(ColumnType.numeric(38, 10), new BigDecimal("-" + "9".repeat(28) + ".5"), null, BigDecimal.ONE),
            new Case(ColumnType.BOOLEAN, true, false, null),
            new Case(ColumnType.DATE, LocalDate.of(1, 1, 1), LocalDate.of(9999, 12, 31), null),
            new Case(ColumnType.TIMESTAMP, LocalDateTime.parse("1969-12-31T23:59:59.999999"), null),
            new Case(ColumnType.TIMESTAMPTZ, Instant.parse("2025-03-09T02:30:00.000001Z"), null),
            new Case(ColumnType.BYTEA, new byte[0], new byte[] {0, -1, '\\'}, null),
            new Case(ColumnType.UUID, new UUID(-1, 1), new UUID(1, -1), null));

    private static final TableSchema SCHEMA = schema();

    private static TableSchema schema() {
        List<Column> columns = new ArrayList<>(List.of(Column.of("id", ColumnType.INTEGER)));
        CASES.forEach(each -> columns.add(Column.of("column" + columns.size(), each.type())));
        return TableSchema.of(columns, "id");
    }

    private static List<Object> row(int id) {
        List<Object> row = new ArrayList<>(List.of(id));
        CASES.forEach(each -> row.add(each.values()[id % each.values().length]));
        return row;
    }

    private static Supplier<Iterator<RowBatch>> piece(int number) {
        return () -> IntStream.range(number * ROWS_A_PIECE, (number + 1) * ROWS_A_PIECE)
                .boxed()
                .gather(Gatherers.windowFixed(400))
                .map(ids -> {
                    RowLayout.BatchBuilder batch = RowLayout.of(SCHEMA).new BatchBuilder();
                    ids.forEach(id -> batch.add(
                            SCHEMA.keyOf(row(id)), id, SCHEMA.encode(row(id)).toByteArray()));
                    return batch.build();
                })
                .iterator();
    }

    @Test
    void aScanHasTheTypesValuesAndOrderOfATableWithTheSameRows(@TempDir Path folder) {
        RowLayout layout = RowLayout.of(SCHEMA);
        RowScan scan = layout.scan(
                IntStream.range(0, PIECES).mapToObj(RowScansTest::piece).toList());
        try (Engine engine = Engine.open(folder, 128 << 20, 4);
                EngineSession session = engine.session()) {
            new RowScans(engine).open(1, scan);
            session.execute("CREATE TEMP TABLE twin (" + layout.definitions() + ")");
            session.append(
                    "twin",
                    writer -> IntStream.range(0, PIECES * ROWS_A_PIECE).forEach(id -> {
                        writer.beginRow();
                        layout.write(
                                writer,
                                SCHEMA.keyOf(row(id)),
                                id,
                                SCHEMA.encode(row(id)).toByteArray());
                        writer.endRow();
                    }));

            assertThat(session.describe("FROM " + scan.relation(1))).isEqualTo(session.describe("FROM twin"));
            assertThat(session.queryAll("FROM " + scan.relation(1)))
                    .map(Arrays::deepToString)
                    .isEqualTo(session.queryAll("FROM twin").stream()
                            .map(Arrays::deepToString)
                            .toList());
        }
    }
}
