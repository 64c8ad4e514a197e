package io.minitable.vector.derive;

import io.minitable.duckdb.emit.DuckDbSql;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.pattern.ByteAutomaton;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.text.PartFinders;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.vector.block.Dictionary;
import io.minitable.vector.block.Memory;
import io.minitable.vector.scan.Grain;
import io.minitable.vector.scan.Unsupported;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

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

    /** Whether it is computed {@link InPlace}, so that the engine sees only the rows that are declined there. */
    final boolean isInPlace;

    /** Marks the part of its one input on which it depends, if that is known. */
    final @Nullable ByteAutomaton partFinder;

    final Optional<Extracts> extracts;

    /** The function of those that it is. */
    final @Nullable Derivation ofExtracts;

    /** The one that is in the cache: this, or the one whose {@link #ofExtracts} this is. */
    final Derivation owner;

    final Dictionary strings = new Dictionary(Memory.HEAP);

    /** Whether the strings of a whole block have hardly repeated, so that looking for repeats in the next would be wasted. */
    volatile boolean givesUniqueStrings;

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
        this.isInPlace = InPlace.computes(expression);
        this.partFinder =
                isInPlace ? PartFinders.of(Extracts.withoutCasts(expression)).orElse(null) : null;
        this.owner = owner == null ? this : owner;
        this.extracts = owner == null ? Extracts.of(expression, isInPlace) : Optional.empty();
        this.ofExtracts =
                extracts.map(found -> new Derivation(found.rest(), this)).orElse(null);
        this.sql = result.packed(DuckDbSql.scalar(expression, variable -> {
            int position = variables.indexOf(variable);
            return inputs.get(position).unpacked("p" + position);
        }));
    }

    @Override
    public long sizeBytes() {
        return (long) BYTES_A_CHARACTER * sql.length()
                + strings.sizeBytes()
                + (partFinder == null ? 0 : partFinder.sizeBytes())
                + (ofExtracts == null ? 0 : ofExtracts.sizeBytes());
    }
}
