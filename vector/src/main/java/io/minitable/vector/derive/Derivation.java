package io.minitable.vector.derive;

import io.minitable.sql.emit.DuckDbSql;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.vector.block.Dictionary;
import io.minitable.vector.block.Memory;
import io.minitable.vector.scan.Unsupported;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** An expression that is ready for the engine, with the one dictionary of its strings. Any thread may use it. */
final class Derivation implements DerivedCache.Entry {
    /** The tree of an expression takes several times the memory of its SQL. */
    private static final int BYTES_A_CHARACTER = 16;

    private static final Set<String> LENGTHS = Set.of("length", "char_length", "character_length");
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

    /** Whether it is the length of a column in characters. */
    final boolean isLength;

    /** The call that it is, or is a function of. */
    final Optional<SplitPart> split;

    /** That function, if it is more than the call. Its input is the call's result. */
    final @Nullable Derivation ofSplit;

    /** The one that is in the cache: this, or the one whose {@link #ofSplit} this is. */
    final Derivation owner;

    final Dictionary strings = new Dictionary(Memory.HEAP);

    Derivation(Scalar expression) {
        this(expression, null);
    }

    private Derivation(Scalar expression, @Nullable Derivation owner) {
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
        this.isLength = expression instanceof Scalar.Call call
                && LENGTHS.contains(call.name())
                && LikePattern.isColumn(call.arguments().getFirst());
        this.owner = owner == null ? this : owner;
        this.split = owner == null ? SplitPart.in(expression) : Optional.empty();
        this.ofSplit = split.filter(part -> !part.call.equals(expression))
                .map(part -> new Derivation(part.without(expression), this))
                .orElse(null);
        this.sql = result.packed(DuckDbSql.scalar(expression, variable -> {
            int position = variables.indexOf(variable);
            return inputs.get(position).unpacked("p" + position);
        }));
    }

    /** Whether it needs no engine. Such an expression has one input, a text, and never fails. */
    boolean isInPlace() {
        return like.isPresent() || isLength || asSplit().isPresent();
    }

    Optional<SplitPart> asSplit() {
        return ofSplit == null ? split : Optional.empty();
    }

    @Override
    public long sizeBytes() {
        return (long) BYTES_A_CHARACTER * sql.length()
                + strings.sizeBytes()
                + (ofSplit == null ? 0 : ofSplit.sizeBytes());
    }
}
