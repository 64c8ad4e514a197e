package io.minitable.sample.derive;

import io.minitable.sample.block.Dictionary;
import io.minitable.sample.block.Memory;
import io.minitable.sample.scan.Unsupported;
import io.minitable.sql.emit.DuckDbSql;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/** An expression that is ready for the engine, with the one dictionary of its strings. Any thread may use it. */
final class Derivation implements DerivedCache.Entry {
    /** The tree of an expression takes several times the memory of its SQL. */
    private static final int BYTES_A_CHARACTER = 16;

    private static final AtomicLong LAST_ID = new AtomicLong();

    /** What was computed for it is cached under this, since its codes mean nothing in another dictionary. */
    final long id = LAST_ID.incrementAndGet();

    final Scalar expression;
    final List<Variable> variables;
    final List<Carrier> inputs;
    final List<Grain> grains;
    final Carrier result;
    final String sql;
    final Optional<LikePattern> like;
    final Optional<TextPrefix> prefix;
    final Dictionary strings = new Dictionary(Memory.HEAP);

    Derivation(Scalar expression) {
        if (Scalars.isVolatile(expression)) {
            throw new Unsupported("a volatile function");
        }
        this.expression = expression;
        this.variables = List.copyOf(Trees.variables(expression));
        this.inputs = variables.stream().map(input -> Carrier.of(input.type())).toList();
        this.grains =
                variables.stream().map(input -> Grain.of(expression, input)).toList();
        this.result = Carrier.of(expression.type());
        this.like = LikePattern.of(expression);
        this.prefix = TextPrefix.of(expression);
        this.sql = result.packed(DuckDbSql.scalar(expression, variable -> {
            int position = variables.indexOf(variable);
            return inputs.get(position).unpacked("p" + position);
        }));
    }

    @Override
    public long sizeBytes() {
        return (long) BYTES_A_CHARACTER * sql.length() + strings.sizeBytes();
    }
}
