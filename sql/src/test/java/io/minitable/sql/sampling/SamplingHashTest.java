package io.minitable.sql.sampling;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Generation;
import io.minitable.core.Key;
import io.minitable.core.Sampling;
import io.minitable.core.TableSchema;
import java.util.List;
import org.junit.jupiter.api.Test;

class SamplingHashTest {
    private static final TableSchema LINKS = TableSchema.of(
            List.of(
                    Column.of("anchor", ColumnType.TEXT),
                    Column.of("dst", ColumnType.TEXT),
                    Column.of("src", ColumnType.TEXT),
                    Column.of("crawl", ColumnType.INTEGER)),
            "src",
            "crawl",
            "dst");
    private static final Key LINK = Key.of("a.org/x", 7, "b.org/y");

    private static long hash(Key key, String... by) {
        return SamplingHash.by(Sampling.of(LINKS, List.of(by))).of(key);
    }

    @Test
    void columnsAreHashedAsAWholeKeyOfTheirValuesInTheOrderGiven() {
        assertThat(hash(LINK, "src")).isEqualTo(Key.of("a.org/x").hash());
        assertThat(hash(LINK, "dst")).isEqualTo(Key.of("b.org/y").hash());
        assertThat(hash(LINK, "dst", "crawl")).isEqualTo(Key.of("b.org/y", 7).hash());
        assertThat(hash(Key.of("a\0b", 7, ""), "src", "dst"))
                .isEqualTo(Key.of("a\0b", "").hash());
    }

    @Test
    void integersOfAnyWidthAreSampledAlike() {
        assertThat(hash(LINK, "crawl"))
                .isEqualTo(Key.of(7L).hash())
                .isEqualTo(Key.of((short) 7).hash());
    }

    @Test
    void aGeneratedColumnIsHashedAsAKeyOfItsValueAndTheRowsWithoutOneAreOneSite() {
        var generation = new Generation("nullif(split_part(src, '/', 1), '')", List.of("src", "crawl", "dst"));
        TableSchema table = LINKS.withColumn(Column.of("host", ColumnType.TEXT).generatedAs(generation));
        SamplingHash byHost = SamplingHash.by(Sampling.of(table, List.of("host")));

        assertThat(byHost.of(LINK)).isEqualTo(Key.of("a.org").hash());
        assertThat(byHost.of(Key.of("/x", 1, "")))
                .isEqualTo(byHost.of(Key.of("/y", 2, "")))
                .isNotEqualTo(Key.of("").hash());
        assertThat(List.of(byHost.of(Key.of(1)), byHost.of(Key.of("a", 1, "b", 2)), hash(Key.of("a"), "dst")))
                .as("the keys of other tables")
                .containsOnly(byHost.of(Key.of("/x", 1, "")));
    }

    @Test
    void aRememberedAnswerIsNotGivenForAnotherKeyWithTheSameHash() {
        SamplingHash bySource = SamplingHash.by(Sampling.of(LINKS, List.of("src")));
        for (String source : List.of("a", "a", "b", "a")) {
            assertThat(bySource.of(Key.of(source, 1, ""), 7))
                    .isEqualTo(Key.of(source).hash());
        }
    }

    @Test
    void theWholeKeyInItsOwnOrderIsTheSamplingOfRows() {
        assertThat(Sampling.of(LINKS, List.of("src", "crawl", "dst"))).isEqualTo(Sampling.ROWS);
        assertThat(Sampling.of(LINKS, List.of("dst", "crawl", "src")).isRows()).isFalse();
        assertThat(hash(LINK)).isEqualTo(LINK.hash());
    }

    @Test
    void onlyColumnsThatTheKeyDeterminesCanBeNamed() {
        assertThatThrownBy(() -> hash(LINK, "anchor")).hasMessageContaining("primary key does not determine it");
        assertThatThrownBy(() -> hash(LINK, "nothing")).hasMessageContaining("does not exist");
        assertThatThrownBy(() -> hash(LINK, "src", "src")).hasMessageContaining("appears twice");
    }
}
