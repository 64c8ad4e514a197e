package io.minitable.sql.rewrite;

import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Side;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Collects the aggregates of an aggregation that is being rewritten, each one once. */
public final class Aggregates {
    public static final Set<String> SPREADS =
            Set.of("stddev", "stddev_samp", "stddev_pop", "variance", "var_samp", "var_pop");

    private final Variables variables;
    private final Map<Scalar, Variable> collected = new LinkedHashMap<>();

    public Aggregates(Variables variables) {
        this.variables = variables;
    }

    /** A plain call: not distinct, not ordered. */
    public static Aggregate call(String name, @Nullable Scalar filter, SqlType type, Scalar... arguments) {
        return new Aggregate(name, List.of(arguments), false, filter, List.of(), Side.ESTIMATE, type);
    }

    public static Aggregate countRows(@Nullable Scalar filter) {
        return call("count", filter, SqlType.BIGINT);
    }

    /** Whether the aggregate is a {@code percentile_cont} or {@code percentile_disc} of one constant fraction. */
    public static OptionalDouble quantileOf(Aggregate aggregate) {
        return aggregate.name().startsWith("percentile_")
                        && aggregate.arguments().getFirst() instanceof Constant constant
                        && constant.value() instanceof Double fraction
                        && fraction >= 0
                        && fraction <= 1
                ? OptionalDouble.of(fraction)
                : OptionalDouble.empty();
    }

    /** The variable that will hold the aggregate's value. */
    public Variable add(Scalar aggregate) {
        return collected.computeIfAbsent(aggregate, _ -> variables.create("aggregate", aggregate.type()));
    }

    public List<Binding> bindings() {
        return collected.entrySet().stream()
                .map(entry -> new Binding(entry.getValue(), entry.getKey()))
                .toList();
    }

    /** Aggregates the input, and yields the keys and then the results, which are computed from what was collected. */
    public Relation over(Relation input, List<Binding> keys, List<List<Variable>> groupingSets, List<Binding> results) {
        if (collected.isEmpty() && keys.isEmpty()) {
            add(countRows(null));
        }
        List<Binding> columns = new ArrayList<>(Binding.passThrough(Binding.variables(keys)));
        columns.addAll(results);
        return new Project(new Aggregation(input, keys, groupingSets, bindings()), columns);
    }

    /** The function of an aggregate or of a window. */
    public static Aggregate functionOf(Scalar fold) {
        return fold instanceof Scalar.Window window ? window.function() : (Aggregate) fold;
    }

    /** Another function of the same group or window. */
    public static Scalar inPlaceOf(Scalar fold, Aggregate function) {
        return fold instanceof Scalar.Window window
                ? new Scalar.Window(function, window.partition(), window.order(), window.frame())
                : function;
    }
}
