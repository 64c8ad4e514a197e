package io.minitable.vector.block;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Generation;
import io.minitable.core.TableSchema;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GeneratedCellsTest {
    private static final int WIDTH = 16_000;
    private static final int WIDE_ROWS = 1_000;
    private static final TableSchema NARROW = TableSchema.of(List.of(Column.of("k", ColumnType.TEXT)), "k");
    private static final TableSchema WIDE = NARROW.withColumn(Column.of("padded", ColumnType.TEXT)
            .generatedAs(new Generation("nullif(k, '0007') || '" + ".".repeat(WIDTH) + "'", List.of("k"))));

    private static Stream<String> keys() {
        return IntStream.range(0, WIDE_ROWS).mapToObj("%04d"::formatted);
    }

    @Test
    void aBlockComputesANewerColumnUntilItIsRewrittenWithIt() {
        TableSchema schema = TableSchema.of(List.of(Column.of("url", ColumnType.TEXT)), "url");
        var shard = new TestShard(schema).put(List.of(List.of("a/1"), List.of("b/2")));
        shard.columns()
                .widen(schema.withColumn(Column.of("host", ColumnType.TEXT)
                        .generatedAs(new Generation("split_part(url, '/', 1)", List.of("url")))));
        List<Slice> old = shard.view().slices();
        List<Block> blocks = new ArrayList<>(List.of(old.getFirst().block()));

        BlockMerger.merge(shard.columns(), old, (written, _) -> blocks.add(written.toBlock(Arena.ofAuto())));

        assertThat(blocks).map(block -> block.values(1).get(1)).containsExactly("b", "b");
        assertThat(blocks).map(Block::lacksGeneratedColumn).containsExactly(true, false);
        assertThat(blocks.getLast().column(1)).isInstanceOf(CodedColumn.class);
    }

    @Test
    void aWideNewerColumnIsNeverHeldWholeAndWeighsInTheRewrite() {
        var shard = new TestShard(NARROW).put(keys().map(List::of).toList());
        shard.columns().widen(WIDE);
        Block old = shard.view().slices().getFirst().block();
        List<Block> blocks = new ArrayList<>(List.of(old));

        BlockMerger.merge(
                shard.columns(), shard.view().slices(), (written, _) -> blocks.add(written.toBlock(Arena.ofAuto())));

        assertThat(old.column(1).sizeBytes()).isLessThan(WIDTH);
        assertThat(blocks.getLast().weight() * BlockWriter.WEIGHT_BYTES).isGreaterThan((long) WIDTH * WIDE_ROWS);
        assertThat(blocks).allSatisfy(block -> {
            assertThat(block.values(1).get(7)).isNull();
            assertThat(block.values(1).get(999)).isEqualTo("0999" + ".".repeat(WIDTH));
        });
    }

    @Test
    void generatedStringsWeighInNewBlocks() {
        var shard = new TestShard(WIDE)
                .put(keys().map(key -> Arrays.asList(key, null)).toList());

        assertThat(shard.view().slices().getFirst().block().weight() * BlockWriter.WEIGHT_BYTES)
                .isGreaterThan((long) WIDTH * WIDE_ROWS);
    }
}
