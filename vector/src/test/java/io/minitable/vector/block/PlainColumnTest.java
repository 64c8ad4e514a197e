package io.minitable.vector.block;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.MinitableException;
import io.minitable.core.TableSchema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlainColumnTest {
    private static final TableSchema PAIRS =
            TableSchema.of(List.of(Column.of("k", ColumnType.BIGINT), Column.of("v", ColumnType.TEXT)), "k");

    private final Random random = new Random(1);

    private static PlainColumn columnOf(List<byte[]> rows) {
        var values = new ByteValues(rows.size());
        IntStream.range(0, rows.size())
                .filter(row -> rows.get(row) != null)
                .forEach(row -> values.set(row, rows.get(row)));
        return PlainColumn.of(values, true);
    }

    private static byte[] read(BytesColumn.Reader cells, int row) {
        cells.seek(row);
        return Arrays.copyOfRange(cells.bytes(), cells.offset(), cells.offset() + cells.length());
    }

    private byte[] noise(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    /** Words that repeat, with zeros and the escape among their bytes, and now and then any byte. */
    private byte[] words(int count) {
        var value = new ByteArrayOutputStream();
        for (int i = 0; i < count; i++) {
            value.writeBytes(
                    switch (random.nextInt(40)) {
                        case 0 -> noise(1);
                        case 1, 2 -> new byte[random.nextInt(12)];
                        case 3 -> new byte[] {-1, 0, -1};
                        default -> ("word" + random.nextInt(50)).getBytes(UTF_8);
                    });
        }
        return value.toByteArray();
    }

    @ParameterizedTest
    @ValueSource(ints = {1023, 1024, 1025, 30_000})
    void symbolsGiveEveryValueBackInAnyOrder(int rowCount) {
        List<byte[]> rows = IntStream.range(0, rowCount)
                .mapToObj(row -> random.nextInt(9) == 0 ? null : words(row == 500 ? 50_000 : random.nextInt(20)))
                .toList();
        PlainColumn column = columnOf(rows);
        BytesColumn.Reader cells = column.reader();

        assertThat(column.stored()).isInstanceOf(SymbolStrings.class);
        assertThat(IntStream.concat(IntStream.range(0, rowCount), random.ints(5000, 0, rowCount)))
                .allMatch(row -> Arrays.equals(column.nulls().get(row) ? null : read(cells, row), rows.get(row)));
    }

    @Test
    void longValuesAndNoiseStayInPages() {
        assertThat(Stream.<Supplier<byte[]>>of(() -> words(300), () -> noise(16), () -> new byte[0], () -> null))
                .allMatch(values ->
                        columnOf(Stream.generate(values).limit(3000).toList()).stored() instanceof PagedStrings);
    }

    @Test
    void thePagesThatReleasesWroteAreRead() throws IOException {
        byte[] released = Resources.toByteArray(Resources.getResource("released-plain-column.bin"));
        var column = new PlainColumn(ColumnLayout.of(released));
        BytesColumn.Reader cells = column.reader();

        assertThat(column.rowCount()).isEqualTo(2000);
        assertThat(IntStream.range(0, 2000))
                .allMatch(row -> row % 7 == 0
                        ? column.nulls().get(row)
                        : new String(read(cells, row), UTF_8).equals("org.example/例/" + row));
    }

    @Test
    void codesThatChangeAfterTheirFirstCheckAreNeverDecoded() {
        var shard = new TestShard(PAIRS, 1);
        ShardView view = shard.put(LongStream.range(0, 17_000)
                        .mapToObj(key -> List.of(key, "org.example/" + key))
                        .toList())
                .view();
        MemorySegment bytes = view.slices().getFirst().block().bytes();
        int refusals = 0;

        for (long at = 0; at < bytes.byteSize(); at += 509) {
            var column = (PlainColumn) new Block(bytes, shard.columns()).column(1);
            assertThat(column.stored()).isInstanceOf(SymbolStrings.class);
            byte sound = bytes.get(ValueLayout.JAVA_BYTE, at);
            bytes.set(ValueLayout.JAVA_BYTE, at, (byte) ~sound);
            try {
                BytesColumn.Reader cells = column.reader();
                assertThat(IntStream.range(0, 17_000)
                                .allMatch(row -> new String(read(cells, row), UTF_8).equals("org.example/" + row)))
                        .isTrue();
            } catch (MinitableException refused) {
                assertThat(refused).hasMessageContaining("fails its checksum");
                refusals++;
            }
            bytes.set(ValueLayout.JAVA_BYTE, at, sound);
        }
        assertThat(refusals).isGreaterThan(100);
    }
}
