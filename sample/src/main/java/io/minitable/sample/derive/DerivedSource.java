package io.minitable.sample.derive;

import io.minitable.sample.block.BlockColumn;
import io.minitable.sample.scan.Computed;
import io.minitable.sample.scan.Source;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;

/** Rows whose expressions are computed from their variables. */
abstract class DerivedSource implements Source {
    /** The id of rows that no other query will see, so that nothing is cached for them. */
    static final long PASSING = 0;

    final QueryDeriver deriver;
    final Scratch scratch;

    DerivedSource(QueryDeriver deriver, Scratch scratch) {
        this.deriver = deriver;
        this.scratch = scratch;
    }

    /** Sources with the same id have the same rows. */
    abstract long id();

    abstract BlockColumn variable(Variable variable, long[] wanted);

    @Override
    public Computed column(Scalar expression, long[] rows) {
        return expression instanceof Variable variable
                ? Computed.of(variable(variable, rows))
                : deriver.compute(expression, this, rows);
    }

    @Override
    public void release() {
        scratch.release();
    }
}
