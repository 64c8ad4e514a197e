package io.minitable.vector.block;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Generation;
import io.minitable.core.TableSchema;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class GeneratedCellsTest {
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
}
