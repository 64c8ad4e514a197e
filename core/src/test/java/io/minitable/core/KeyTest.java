package io.minitable.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dynatrace.hash4j.hashing.Hashing;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class KeyTest {
    @Test
    void hashesMatchThePublishedVectors() {
        assertThat(Key.of("com.example/").hash()).isEqualTo(0x51b59859a0343f2eL);
        assertThat(Key.of("jp.例え/ページ").hash()).isEqualTo(0x1d67bbcdcacbd555L);
        for (Object one : List.of((short) 1, 1, 1L, LocalDate.ofEpochDay(1), Instant.ofEpochSecond(0, 1_000))) {
            assertThat(Key.of(one).hash()).isEqualTo(0xf36b4a1a44f78bf3L);
        }
    }

    @Test
    void theColumnsOfACompositeKeyAreHashedWithTheirLengths() {
        byte[] framed = HexFormat.of()
                .parseHex("00000002" + "6100" + "00000008" + "fffffffffffffffe" + "00000001" + "01" + "00000000"
                        + "00000010" + "0000000000000001" + "0000000000000002");

        assertThat(Key.of("a\0".getBytes(UTF_8), -2, true, "", new UUID(1, 2)).hash())
                .isEqualTo(Hashing.xxh3_64().hashBytesToLong(framed));
    }

    @Provide
    Arbitrary<byte[]> awkwardBytes() {
        return Arbitraries.of((byte) 0, (byte) 1, (byte) 3, (byte) 0xFF)
                .array(byte[].class)
                .ofMaxSize(3);
    }

    @Property
    void keysSortAsTheirValuesDo(
            @ForAll("awkwardBytes") byte[] a, @ForAll long x, @ForAll("awkwardBytes") byte[] b, @ForAll long y) {
        int byValues = Arrays.equals(a, b) ? Long.compare(x, y) : Arrays.compareUnsigned(a, b);

        assertThat(Integer.signum(Key.of(a, x).compareTo(Key.of(b, y)))).isEqualTo(Integer.signum(byValues));
    }

    @Property
    void valuesComeBackOutOfAKey(@ForAll("awkwardBytes") byte[] bytes, @ForAll int number, @ForAll boolean flag) {
        assertThat(Key.of(bytes, number, flag)
                        .values(List.of(ColumnType.BYTEA, ColumnType.INTEGER, ColumnType.BOOLEAN)))
                .containsExactly(bytes, number, flag);
    }

    @Property
    void aRangeOfLeadingColumnsHoldsJustTheKeysWithThem(
            @ForAll("awkwardBytes") byte[] wanted, @ForAll("awkwardBytes") byte[] first, @ForAll long second) {
        assertThat(KeyRange.withColumns(Key.of(wanted)).contains(Key.of(first, second)))
                .isEqualTo(Arrays.equals(wanted, first));
    }

    @Test
    void aTextPrefixCoversAllThatStartsWithIt() {
        KeyRange range = KeyRange.startingWith(Key.of("com."));

        assertThat(List.of("com.", "com.a", "com.😀")).allMatch(url -> range.contains(Key.of(url)));
        assertThat(List.of("com", "com/", "co")).noneMatch(url -> range.contains(Key.of(url)));
    }

    @Test
    void anIntegerIsThePrefixOfNoOther() {
        KeyRange range = KeyRange.startingWith(Key.of("a", 1L));

        assertThat(range.contains(Key.of("a", 1L, "b"))).isTrue();
        assertThat(range.contains(Key.of("a", 2L, "b"))).isFalse();
    }

    @Property
    void aPrefixOfBytesCoversAllThatStartWithIt(
            @ForAll("awkwardBytes") byte[] start, @ForAll("awkwardBytes") byte[] bytes) {
        assertThat(KeyRange.startingWith(Key.of(start)).contains(Key.of(bytes, 1L)))
                .isEqualTo(start.length <= bytes.length && Arrays.equals(start, Arrays.copyOf(bytes, start.length)));
    }

    @Test
    void bytesThatAreNoKeyHaveNoHash() {
        assertThatThrownBy(() -> Key.wrap(new byte[] {1, 'a'}).hash()).isInstanceOf(MinitableException.class);
        assertThatThrownBy(Key.EMPTY::hash).isInstanceOf(MinitableException.class);
    }
}
