package io.minitable.vector.block;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.Micros;
import io.minitable.core.TableSchema;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockTest {
    private static final TableSchema PAIRS =
            TableSchema.of(List.of(Column.of("k", ColumnType.BIGINT), Column.of("v", ColumnType.TEXT)), "k");

    private static final List<ColumnType> TYPES = Stream.concat(
                    Stream.of(ColumnType.Kind.values())
                            .filter(kind -> !List.of(
                                            ColumnType.Kind.NUMERIC, ColumnType.Kind.CHAR, ColumnType.Kind.ARRAY)
                                    .contains(kind))
                            .map(ColumnType::of),
                    Stream.of(
                            ColumnType.numeric(18, 2),
                            ColumnType.numeric(38, 2),
                            new ColumnType(ColumnType.Kind.CHAR, 24, 0),
                            ColumnType.DATE.array()))
            .toList();

    private static Object value(ColumnType type, Random random, int bits) {
        long number = random.nextLong() >> (Long.SIZE - bits);
        return switch (type.kind()) {
            case TEXT, VARCHAR -> number % 5 == 0 ? "" : "例" + number;
            case SMALLINT -> (short) number;
            case INTEGER -> (int) number;
            case BIGINT -> number;
            case REAL -> number % 7 == 0 ? -0f : Float.intBitsToFloat((int) number);
            case DOUBLE -> number % 7 == 0 ? Double.NaN : Double.longBitsToDouble(number);
            case NUMERIC ->
                new BigDecimal(
                        BigInteger.valueOf(number % 1_000_000_000_000_000_000L).pow(type.precision() / 18), 2);
            case BOOLEAN -> number > 0;
            case DATE -> LocalDate.ofEpochDay(number % 1_000_000);
            case TIMESTAMP -> LocalDateTime.of(2000, 1, 1, 0, 0).plusSeconds(number >> 32);
            case TIMESTAMPTZ -> Micros.toInstant(number >> 8);
            case BYTEA -> BigInteger.valueOf(number).toByteArray();
            case UUID -> new UUID(number, ~number);
            case CHAR -> "%-24d".formatted(number);
            case JSONB -> "[" + number + "]";
            case ARRAY -> Arrays.asList(value(type.element(), random, bits), null);
        };
    }

    private static List<String> printed(List<? extends List<?>> rows) {
        return rows.stream()
                .map(row -> Arrays.deepToString(row.toArray()))
                .sorted()
                .toList();
    }

    private static List<String> printed(ShardView view, List<Slice> slices) {
        return printed(TestShard.rows(view.schema(), slices));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 8, 16, 32, 64})
    void everyTypeComesBackAtEveryWidthCodedAndPlain(int bits) {
        var random = new Random(bits);
        List<Column> columns = new ArrayList<>(List.of(Column.of("k", ColumnType.INTEGER)));
        TYPES.forEach(type -> columns.add(Column.of("c" + columns.size(), type)));
        TableSchema schema = TableSchema.of(columns, "k");
        List<List<Object>> rows = new ArrayList<>();
        for (int key = 0; key < 20_000; key++) {
            List<Object> row = new ArrayList<>(List.of(key));
            TYPES.forEach(type -> row.add(random.nextInt(9) == 0 ? null : value(type, random, bits)));
            rows.add(row);
        }
        Integer[] all = IntStream.range(0, columns.size()).boxed().toArray(Integer[]::new);
        for (TestShard shard : List.of(new TestShard(schema), new TestShard(schema, all))) {
            ShardView view = shard.put(rows).view();
            assertThat(printed(view, view.slices())).isEqualTo(printed(rows));
        }
    }

    @Test
    void largeValuesAndManyColumnsMakeShorterBlocks() {
        List<Column> columns = IntStream.range(0, TableSchema.MAX_COLUMNS)
                .mapToObj(i -> Column.of("c" + i, i == 1 ? ColumnType.TEXT : ColumnType.INTEGER))
                .toList();
        List<List<Object>> rows = IntStream.range(0, 70)
                .mapToObj(key -> IntStream.range(0, columns.size())
                        .<Object>mapToObj(i -> i == 1 ? key + "x".repeat(1_000_000) : key + i)
                        .toList())
                .toList();
        ShardView view = new TestShard(TableSchema.of(columns, "c0")).put(rows).view();
        assertThat(view.slices()).hasSize(2);
        assertThat(TestShard.rows(view.schema(), view.slices()).equals(rows)).isTrue();
    }

    @Test
    void aViewHasTheRowsOfItsKeysHashesAndTimeAndTheChangesFromAnother() {
        var shard = new TestShard(PAIRS);
        shard.put(IntStream.range(0, 5000).mapToObj(k -> List.of(k, "old")).toList());
        ShardView first = shard.view();
        shard.put(List.of(List.of(7, "brief"), List.of(2048, "new"), List.of(6000, "new")));
        shard.delete(List.of(Key.of(7L)));
        ShardView last = shard.view();

        assertThat(printed(last, last.slices(new KeyRange(Key.of(2047L), Key.of(2050L)))))
                .containsExactly("[2047, old]", "[2048, new]", "[2049, old]");
        ShardView.Changes forward = last.changesSince(first.mark()).orElseThrow();
        assertThat(printed(last, forward.added())).containsExactly("[2048, new]", "[6000, new]");
        assertThat(printed(last, forward.removed())).containsExactly("[2048, old]", "[7, old]");

        assertThat(first.changesSince(last.mark())).isEmpty();
        ShardView.Changes back =
                shard.view(first.scope()).changesSince(last.mark()).orElseThrow();
        assertThat(printed(last, back.added())).isEqualTo(printed(last, forward.removed()));

        HashBand half = HashBand.upTo(Long.MAX_VALUE);
        ShardView sample = shard.view(new ShardView.Scope(KeyRange.ALL, half.last(), 1));
        assertThat(TestShard.rows(PAIRS, sample.slices()).stream().map(List::getFirst))
                .containsExactlyElementsOf(IntStream.range(0, 5000)
                        .mapToObj(Long::valueOf)
                        .filter(k -> half.contains(Key.of(k).hash()))
                        .toList());
    }

    @Test
    void noChangedByteOfABlockIsEverRead() {
        var shard = new TestShard(PAIRS, 1).put(List.of(List.of(1, "one"), Arrays.asList(2, null)));
        ShardView view = shard.view();
        MemorySegment sound = view.slices().getFirst().block().bytes();
        for (long at = 0; at < sound.byteSize(); at++) {
            MemorySegment bytes = Arena.ofAuto().allocate(sound.byteSize()).copyFrom(sound);
            bytes.set(ValueLayout.JAVA_BYTE, at, (byte) ~bytes.get(ValueLayout.JAVA_BYTE, at));
            try {
                Block block = new Block(bytes, shard.columns());
                block.verify();
                // Only the padding between columns has no checksum.
                assertThat(sound.get(ValueLayout.JAVA_BYTE, at)).isZero();
                assertThat(printed(view, List.of(new Slice(block, 2, () -> Bitmaps.all(2)))))
                        .containsExactly("[1, one]", "[2, null]");
            } catch (RuntimeException refused) {
                assertThat(refused).hasMessageContaining("block");
            }
        }
        assertThatThrownBy(() -> new Block(sound.asSlice(0, 3), shard.columns()))
                .hasMessageContaining("no footer");
    }
}
