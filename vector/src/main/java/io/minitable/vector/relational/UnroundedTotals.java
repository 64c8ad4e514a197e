package io.minitable.vector.relational;

import com.google.common.collect.Streams;
import io.minitable.sql.function.Comparisons;
import io.minitable.sql.function.FinalFunction;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import io.minitable.vector.scan.Unsupported;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Gives true types to what is computed from {@linkplain FinalFunction#UNROUNDED unrounded totals}, which a rate such as 3% makes. Their
 * variables become doubles, and whatever DuckDB casts to an exact type is computed in doubles and then stored.
 *
 * <pre>
 * Aggregation[s bigint = sum(n)](Project[n bigint = unrounded(c × 33.3)](rows)), and s above it
 *   →  Aggregation[s double = sum(n)](Project[n double = c × 33.3](rows)), and stored(s)
 * </pre>
 */
public final class UnroundedTotals {
    private static final Set<String> OF_ANY_NUMBERS = Set.of(
            "+", "-", "*", "abs", "case", "coalesce", "nullif", "least", "greatest", "is null", "is distinct from");

    /** What stands for a variable that has become a double. */
    private final Map<Variable, Scalar> replacements = new HashMap<>();

    private UnroundedTotals() {}

    public static Relation retyped(Relation query) {
        return Trees.containsScalar(query, FinalFunction.UNROUNDED::is)
                ? Trees.rewrite(query, new UnroundedTotals()::operator)
                : query;
    }

    private Relation operator(Relation original) {
        return switch (original.map(input -> input, this::scalar)) {
            case Project project -> new Project(project.input(), bindings(project.bindings()));
            case Aggregation groups
            when groups.groupingSets().isEmpty() ->
                new Aggregation(groups.input(), bindings(groups.keys()), List.of(), bindings(groups.aggregates()));
            case Windowing windowing -> new Windowing(windowing.input(), bindings(windowing.windows()));
            case Relation other -> other;
        };
    }

    private List<Binding> bindings(List<Binding> bindings) {
        return bindings.stream().map(this::binding).toList();
    }

    private Binding binding(Binding binding) {
        Variable variable = binding.variable();
        if (!Numbers.isExact(variable.type()) || !binding.value().type().is(PgType.FLOAT8)) {
            return binding;
        }
        var real = new Variable(variable.id(), variable.name(), SqlType.DOUBLE);
        boolean isFold = binding.value() instanceof Aggregate || binding.value() instanceof Window;
        replacements.put(variable, isFold ? Numbers.stored(real, variable.type()) : real);
        return new Binding(real, binding.value());
    }

    private Scalar scalar(Scalar original) {
        if (original instanceof Variable variable) {
            return replacements.getOrDefault(variable, variable);
        }
        Scalar scalar = original.map(this::scalar);
        if (FinalFunction.UNROUNDED.is(original)) {
            return scalar.children().getFirst();
        } else if (typesOf(scalar.children()).equals(typesOf(original.children()))) {
            return scalar;
        }
        return switch (scalar) {
            case Scalar.Cast cast when Numbers.isNumber(cast.type()) -> Numbers.stored(cast.value(), cast.type());
            case Call call -> call(call);
            case Aggregate call -> fold(call, (Aggregate) original);
            case Window window ->
                new Window(
                        fold(window.function(), ((Window) original).function()),
                        window.partition(),
                        window.order(),
                        window.frame());
            default -> throw new Unsupported("type");
        };
    }

    private static List<SqlType> typesOf(List<Scalar> scalars) {
        return scalars.stream().map(Scalar::type).toList();
    }

    private static Scalar call(Call call) {
        if (FinalFunction.STORED.is(call) || FinalFunction.RATIO.is(call)) {
            return call;
        }
        boolean passesOn = Stream.of(
                        FinalFunction.SCALED, FinalFunction.OR_ZERO, FinalFunction.OR_ELSE, FinalFunction.IF)
                .anyMatch(function -> function.is(call));
        if (!passesOn
                && !OF_ANY_NUMBERS.contains(call.name())
                && !Comparisons.isComparison(call.name())
                && !(call.name().equals("/") && !call.type().isInteger())) {
            throw new Unsupported("type");
        }
        boolean isNumber = Numbers.isNumber(call.type());
        var real = new Call(
                call.name(),
                call.arguments().stream().map(UnroundedTotals::real).toList(),
                isNumber ? SqlType.DOUBLE : call.type());
        return passesOn || !isNumber ? real : Numbers.stored(real, call.type());
    }

    /** The second argument of a window function counts rows. */
    private static Aggregate fold(Aggregate call, Aggregate original) {
        if (typesOf(call.arguments()).equals(typesOf(original.arguments()))
                || call.name().equals("count")) {
            return call;
        }
        return new Aggregate(
                call.name(),
                Streams.mapWithIndex(call.arguments().stream(), (argument, i) -> i == 1 ? argument : real(argument))
                        .toList(),
                call.distinct(),
                call.filter(),
                call.order(),
                call.side(),
                Numbers.isExact(call.type()) ? SqlType.DOUBLE : call.type());
    }

    private static Scalar real(Scalar operand) {
        return Numbers.isNumber(operand.type()) ? Reals.of(operand) : operand;
    }
}
