package io.minitable.types.batch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.minitable.protocol.RowBatch;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EncodedRowsTest {
    private static final List<String> TYPES = List.of("BIGINT", "VARCHAR", "DECIMAL(20,2)", "DOUBLE", "UUID");

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3_000})
    void rowsAreSortedAndToldApartAsTheirBytesAre(int rowCount) {
        var random = new SplittableRandom(rowCount);
        List<Object[]> rows = Stream.generate(() -> row(random)).limit(rowCount).toList();
        var encoded = new EncodedRows(List.of(
                RowBatches.of(TYPES, rows.subList(0, rowCount / 2)),
                RowBatches.of(TYPES, rows.subList(rowCount / 2, rowCount))));
        List<Object[]> expected = rows.stream()
                .sorted(Comparator.comparing(
                        row -> RowBatches.of(TYPES, List.<Object[]>of(row)).getCells(),
                        ByteString.unsignedLexicographicalComparator()))
                .toList();

        int[] order = encoded.sorted();
        var copies = new BatchSeries(TYPES, 1_000);
        Arrays.stream(order).forEach(row -> encoded.copy(row, TYPES.size(), copies.nextRow()));
        List<RowBatch> batches = copies.finish();
        assertThat(batches.stream().flatMap(batch -> RowBatches.rows(batch).stream()))
                .containsExactlyElementsOf(expected);
        assertThat(encoded.sortedBatches(1_000)).isEqualTo(batches);
        assertThat(Arrays.stream(order).mapToObj(encoded::values)).containsExactlyElementsOf(expected);
        for (int i = 1; i < rowCount; i++) {
            for (int columns = 0; columns <= TYPES.size(); columns++) {
                assertThat(encoded.agree(order[i - 1], order[i], columns))
                        .isEqualTo(Arrays.equals(expected.get(i - 1), 0, columns, expected.get(i), 0, columns));
            }
        }
    }

    /** Few values, so that many rows are equal or share a long beginning. */
    private static Object[] row(SplittableRandom random) {
        Object[] row = {
            (random.nextLong(3) - 1) << (31 * random.nextInt(3)),
            "é".repeat(70 * random.nextInt(2)) + "\0".repeat(random.nextInt(2)),
            BigDecimal.valueOf(random.nextInt(2), 2),
            (double) random.nextInt(2),
            new UUID(-1, random.nextInt(2))
        };
        row[random.nextInt(row.length)] = null;
        return row;
    }
}
