package io.minitable.sql.fragment;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.sql.compute.EngineValues;
import io.minitable.sql.function.ArrayFunctions;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Computes the constant parts of fragments once, at the gateway. Shards can then skip blocks by a bound such as {@code
 * to_timestamp('…', '…')}, and see the same expression in queries that write it differently.
 */
public final class ConstantFolder {
    private static final long MAX_CACHED_BYTES = 1 << 20;
    private static final int ENTRY_BYTES = 200;

    /** The panels of a dashboard share their bounds. */
    private final Cache<Scalar, Scalar> known = CacheBuilder.newBuilder()
            .maximumWeight(MAX_CACHED_BYTES)
            .<Scalar, Scalar>weigher((expression, value) -> ENTRY_BYTES
                    + Expressions.encode(expression).getSerializedSize()
                    + Expressions.encode(value).getSerializedSize())
            .build();

    /**
     * The fragment, with what is constant in it computed. If that fails it is left to the servers, since it may lie in a
     * branch that no row takes.
     *
     * @param engine gives the one row of a query that reads no table, in the engine's forms
     */
    public Fragment fold(Fragment fragment, Function<Relation, @Nullable Object[]> engine) {
        Map<Scalar, Scalar> values = new HashMap<>();
        Set<Scalar> unknown = new LinkedHashSet<>();
        fragment.scalars()
                .forEach(scalar -> replaceConstants(scalar, part -> {
                    Optional.ofNullable(known.getIfPresent(part))
                            .ifPresentOrElse(value -> values.put(part, value), () -> unknown.add(part));
                    return part;
                }));
        if (!unknown.isEmpty()) {
            values.putAll(computed(List.copyOf(unknown), engine));
        }
        if (values.isEmpty()) {
            return fragment;
        }
        Fragment folded = fragment.map(scalar -> replaceConstants(scalar, part -> values.getOrDefault(part, part)));
        return folded.withFilter(
                folded.filter().stream().filter(condition -> !isTrue(condition)).toList());
    }

    private Map<Scalar, Scalar> computed(List<Scalar> expressions, Function<Relation, @Nullable Object[]> engine) {
        Map<Scalar, Scalar> values = new HashMap<>();
        var variables = new Variables();
        try {
            var row = engine.apply(new Project(
                    Values.ONE_ROW,
                    expressions.stream()
                            .map(value -> variables.bind("value", value))
                            .toList()));
            for (int i = 0; i < row.length; i++) {
                Constant value =
                        EngineValues.exactConstant(row[i], expressions.get(i).type());
                // The round trip refuses what a message cannot carry, such as an infinite time.
                values.put(expressions.get(i), Expressions.decode(Expressions.encode(value)));
            }
        } catch (MinitableException failure) {
            if (!failure.state().isDataException()
                    && !failure.is(SqlState.LIMIT_EXCEEDED)
                    && !failure.is(SqlState.FEATURE_NOT_SUPPORTED)) {
                throw failure;
            }
        } catch (ArithmeticException | NumberFormatException unrepresentable) {
            return Map.of();
        }
        known.putAll(values);
        return values;
    }

    /** As in {@code 'All' = 'All' OR region = 'All'}, which is how dashboards turn a filter off. */
    private static boolean isTrue(Scalar condition) {
        return condition.equals(Constant.TRUE)
                || (condition instanceof Call call
                        && call.name().equals("or")
                        && call.arguments().contains(Constant.TRUE));
    }

    /** Replaces each largest part that is computed from constants alone. */
    private static Scalar replaceConstants(Scalar scalar, UnaryOperator<Scalar> replacer) {
        boolean isConstant = !Scalars.contains(scalar, Variable.class::isInstance) && !Scalars.isVolatile(scalar);
        return isConstant
                        && !(scalar instanceof Constant)
                        && !scalar.type().kind().isArray()
                        && !ArrayFunctions.returnsSet(scalar)
                ? replacer.apply(scalar)
                : scalar.map(child -> replaceConstants(child, replacer));
    }
}
