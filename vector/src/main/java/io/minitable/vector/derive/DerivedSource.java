package io.minitable.vector.derive;

import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.scan.Computed;
import io.minitable.vector.scan.Source;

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
        return switch (expression) {
            case Variable variable -> Computed.of(variable(variable, rows));
            case Constant constant -> {
                var wanted = new Selection(rowCount(), rows);
                yield Computed.of(Gather.of(SideColumns.of(constant), Heap.ints(wanted.count), wanted, scratch));
            }
            case Cast cast when keepsValues(cast.value().type(), cast.type()) -> column(cast.value(), rows);
            default -> deriver.compute(expression, this, rows);
        };
    }

    /** The keys of a join are cast to one type. */
    private static boolean keepsValues(SqlType from, SqlType to) {
        return (from.isInteger()
                        && to.isInteger()
                        && from.kind().lengthBytes() <= to.kind().lengthBytes())
                || (from.is(PgType.VARCHAR) && to.is(PgType.TEXT));
    }

    @Override
    public void release() {
        scratch.release();
    }
}
