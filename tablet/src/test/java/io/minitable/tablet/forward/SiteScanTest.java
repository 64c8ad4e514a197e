package io.minitable.tablet.forward;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.CellSet;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Generation;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.Rate;
import io.minitable.core.Sample;
import io.minitable.core.Sampling;
import io.minitable.core.TableSchema;
import io.minitable.protocol.TableCells;
import io.minitable.rpc.PackedRows;
import io.minitable.sql.sampling.BandFilter;
import io.minitable.tablet.api.Changes;
import io.minitable.tablet.api.RowCursor;
import io.minitable.tablet.api.StoredRow;
import io.minitable.tablet.api.TabletView;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Chunks of a band of sites, against a filter over all the keys. */
class SiteScanTest {
    private static final TableSchema LINKS = TableSchema.of(
                    List.of(Column.of("src", ColumnType.TEXT), Column.of("n", ColumnType.INTEGER)), "src", "n")
            .withColumn(generated("host", "split_part(src, '/', 1)"))
            .withColumn(generated("second", "nullif(upper(split_part(src, '/', 2)), '')"))
            .withColumn(generated("last", "split_part(src, '/', -1)"))
            .withColumn(generated("mixed", "split_part(src, '/', 1) || n / 40"));

    private final NavigableSet<Key> keys = new TreeSet<>();

    /** The texts begin with one another, and have the characters on both sides of a slash and of a key's terminator. */
    @ParameterizedTest
    @ValueSource(strings = {"src", "n", "n,src", "host", "second", "last", "mixed", "host,src"})
    void chunksTileTheKeysAndHaveExactlyTheRowsOfTheSampledSites(String by) {
        var random = new Random(1);
        for (int source = 0; source < 600; source++) {
            String src = random.ints(random.nextInt(6), 0, 5)
                    .mapToObj(letter -> "\0./0a".substring(letter, letter + 1))
                    .collect(Collectors.joining());
            IntStream.range(0, random.nextInt(100)).forEach(n -> keys.add(Key.of(src, n)));
        }
        HashBand band = band("30%", by.split(","));
        for (KeyRange range : List.of(KeyRange.ALL, new KeyRange(Key.of(".", 7), Key.of("a", 50)))) {
            assertThat(keysIn(chunks(range, band, 1 + random.nextInt(5_000))))
                    .isNotEmpty()
                    .isEqualTo(keys.stream()
                            .filter(range::contains)
                            .filter(new BandFilter(band)::holds)
                            .toList());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"src", "host"})
    void largeSitesOutsideTheSampleAreHardlyRead(String by) {
        IntStream.range(0, 100_000)
                .forEach(n -> keys.add(Key.of("site" + n % 50 + "/" + (by.equals("host") ? n : 0), n)));

        List<RowChunk> chunks = chunks(KeyRange.ALL, band("10%", by), 1 << 20);

        assertThat(chunks.stream().mapToLong(RowChunk::rowsRead).sum())
                .isLessThan(keysIn(chunks).size() + 2_000L);
    }

    @Test
    void aChunkEndsAndIsPaidForThoughNoneOfItsRowsIsSampled() {
        IntStream.range(0, 120_000).forEach(n -> keys.add(Key.of("site" + n, 0)));

        List<RowChunk> chunks = chunks(KeyRange.ALL, band("0.0000001%", "src"), 1 << 20);

        assertThat(keysIn(chunks)).isEmpty();
        assertThat(chunks).hasSize(3).allMatch(chunk -> chunk.bytesRead() > 100_000);
    }

    private static Column generated(String name, String sql) {
        return Column.of(name, ColumnType.TEXT).generatedAs(new Generation(sql, List.of("src", "n")));
    }

    private static HashBand band(String rate, String... by) {
        return new Sample(Sampling.of(LINKS, List.of(by)), Rate.parse(rate)).hashes();
    }

    private List<RowChunk> chunks(KeyRange range, HashBand band, int maxBytes) {
        List<RowChunk> chunks = new ArrayList<>();
        for (Optional<KeyRange> rest = Optional.of(range); rest.isPresent(); ) {
            chunks.add(RowChunk.read(new KeysOnly(keys), rest.get(), band, CellSet.NONE, maxBytes));
            rest = rest.get().after(chunks.getLast().keys());
        }
        return chunks;
    }

    private static List<Key> keysIn(List<RowChunk> chunks) {
        return chunks.stream()
                .flatMap(chunk -> new PackedRows(chunk.packed()).within(chunk.keys()).stream())
                .map(row -> Key.from(row.getKey()))
                .toList();
    }

    private record KeysOnly(NavigableSet<Key> all) implements TabletView {
        @Override
        public long at() {
            return 1;
        }

        @Override
        public TableCells cells() {
            return TableCells.getDefaultInstance();
        }

        @Override
        public KeyRange range() {
            return KeyRange.ALL;
        }

        @Override
        public RowCursor rows(KeyRange keys, HashBand band) {
            Iterator<Key> rest =
                    all.tailSet(keys.start()).stream().takeWhile(keys::contains).iterator();
            return new RowCursor() {
                @Override
                public StoredRow next() {
                    return rest.hasNext() ? new StoredRow(rest.next(), 1, new byte[0]) : null;
                }

                @Override
                public long rowsRead() {
                    throw new UnsupportedOperationException();
                }

                @Override
                public void close() {}
            };
        }

        @Override
        public Changes changes(KeyRange keys, HashBand band, long from, long to, int maxBytes) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void close() {}
    }
}
