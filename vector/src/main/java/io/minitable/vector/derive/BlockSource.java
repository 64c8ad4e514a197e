package io.minitable.vector.derive;

import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.vector.block.Block;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.scan.Source;

/** The rows of a stored block. */
final class BlockSource extends DerivedSource {
    private final Block block;

    BlockSource(QueryDeriver deriver, Block block, Scratch scratch) {
        super(deriver, scratch);
        this.block = block;
    }

    @Override
    public int rowCount() {
        return block.rowCount();
    }

    @Override
    long id() {
        return block.id();
    }

    @Override
    BlockColumn variable(Variable variable, long[] wanted) {
        return Source.stored(block, variable);
    }
}
