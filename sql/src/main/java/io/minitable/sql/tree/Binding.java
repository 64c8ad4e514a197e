package io.minitable.sql.tree;

import io.minitable.sql.tree.Scalar.Variable;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;

/** Defines a variable. A variable bound to itself is passed through. */
public record Binding(Variable variable, Scalar value) {
    public static List<Binding> passThrough(List<Variable> variables) {
        return variables.stream()
                .map(variable -> new Binding(variable, variable))
                .toList();
    }

    public static List<Variable> variables(List<Binding> bindings) {
        var variables = new Variable[bindings.size()];
        Arrays.setAll(variables, i -> bindings.get(i).variable);
        return List.of(variables);
    }

    public static List<Binding> mapAll(List<Binding> bindings, UnaryOperator<Scalar> mapper) {
        return Mapping.all(bindings, each -> each.with(mapper.apply(each.value)));
    }

    @SuppressWarnings("ReferenceEquality")
    private Binding with(Scalar replacement) {
        return replacement == value ? this : new Binding(variable, replacement);
    }
}
