package io.minitable.sql.digits;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.minitable.sql.function.Comparisons;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.CommonUse;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Query.SetOperator;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.type.SqlType;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Finds the values whose terms may cancel, and that go where {@link TermSizes} cannot follow them: into an array, a subquery, a shared
 * common table, an aggregate such as {@code max} or a function. Past there they are taken to have all their digits. A value is known by
 * its <em>origin</em>, the column in whose expression it arises.
 */
final class LostSizes {
    private enum Size {
        KNOWN,
        /** It was lost as the value was passed on whole. */
        LEFT_BEHIND,
        /** It was lost in a function. */
        LOST
    }

    private record Term(Variable origin, Size size) {}

    /** Where an expression stands. Conditions and sort keys have no column. */
    private record Place(Set<Variable> inputs, Variable column) {}

    private static final Variable NO_COLUMN = new Variable(-1, "", SqlType.UNKNOWN);

    private final SetMultimap<Variable, Term> terms = HashMultimap.create();
    private final Set<Term> computedWith = new HashSet<>();
    private final Set<Term> shown = new HashSet<>();
    private boolean isAny;

    LostSizes(Relation query) {
        List<Relation> operators = Trees.operators(query);
        // A subquery comes before the rows whose columns it uses.
        for (int before = -1; before < terms.size(); ) {
            before = terms.size();
            operators.forEach(this::visit);
        }
        query.columns().forEach(column -> shown.addAll(terms.get(column)));
    }

    boolean isAny() {
        return isAny;
    }

    /** Whether other floating numerics are computed from such a value of these origins. */
    boolean isComputedWith(List<Variable> origins) {
        return has(computedWith, origins, size -> size != Size.KNOWN);
    }

    /** The same, for one that was passed on whole. */
    boolean isComputedWithLater(List<Variable> origins) {
        return has(computedWith, origins, size -> size == Size.LEFT_BEHIND);
    }

    boolean isShown(List<Variable> origins) {
        return has(shown, origins, size -> size != Size.KNOWN);
    }

    private static boolean has(Set<Term> found, List<Variable> origins, Predicate<Size> test) {
        return found.stream().anyMatch(term -> test.test(term.size) && origins.contains(term.origin));
    }

    private void visit(Relation operator) {
        Set<Variable> inputs = operator.inputs().stream()
                .flatMap(input -> input.columns().stream())
                .collect(Collectors.toSet());
        List<Variable> columns = operator.columns();
        switch (operator) {
            case Relation.Project project -> define(project.bindings(), inputs);
            case Relation.Windowing windowing -> define(windowing.windows(), inputs);
            case Relation.Unnest unnest -> define(unnest.arrays(), inputs);
            case Relation.Aggregation groups -> {
                define(groups.aggregates(), inputs);
                groups.keys()
                        .forEach(key ->
                                pass(key.value(), new Place(inputs, key.variable()), key.value() instanceof Variable));
            }
            case Relation.Values values -> values.rows().forEach(row -> passAll(row, inputs, columns, false));
            case Relation.SetOperation _, Relation.Recursion _ -> {
                boolean keepsSizes = operator instanceof Relation.SetOperation union
                        && union.all()
                        && union.operator() == SetOperator.UNION;
                operator.inputs().forEach(side -> passAll(side.columns(), inputs, columns, keepsSizes));
                if (operator instanceof Relation.Recursion) {
                    // Its step reads them under other names.
                    columns.forEach(column -> computedWith.addAll(terms.get(column)));
                }
            }
            case Relation use when CommonUse.at(use).isPresent() -> passAll(columns, inputs, columns, false);
            default -> operator.scalars().forEach(scalar -> of(scalar, new Place(inputs, NO_COLUMN)));
        }
    }

    private void define(List<Binding> bindings, Set<Variable> inputs) {
        bindings.forEach(binding -> pass(binding.value(), new Place(inputs, binding.variable()), true));
    }

    private void passAll(
            List<? extends Scalar> values, Set<Variable> inputs, List<Variable> columns, boolean keepsSizes) {
        for (int i = 0; i < columns.size(); i++) {
            pass(values.get(i), new Place(inputs, columns.get(i)), keepsSizes);
        }
    }

    private void pass(Scalar value, Place place, boolean keepsSize) {
        Set<Term> found = of(value, place);
        terms.putAll(place.column, keepsSize ? found : without(found, Size.LEFT_BEHIND));
    }

    private Set<Term> of(Scalar value, Place place) {
        Set<Term> found = new HashSet<>();
        if (value instanceof Variable column) {
            found.addAll(terms.get(column));
            return place.inputs.contains(column) ? found : without(found, Size.LEFT_BEHIND);
        }
        value.children().forEach(operand -> found.addAll(of(operand, place)));
        if (value instanceof Scalar.Subquery subquery) {
            subquery.relation().columns().forEach(column -> found.addAll(terms.get(column)));
        }
        if (!CheckCancelling.isApproximate(value.type())) {
            isAny |= !found.isEmpty() && !seesSizes(value);
            return Set.of();
        }
        String name = value instanceof Call call
                ? call.name()
                : CheckCancelling.addsTerms(value)
                        ? Aggregates.functionOf(value).name()
                        : "";
        boolean isSum = name.matches("sum|avg");
        boolean isSpread = Aggregates.SPREADS.contains(name);
        boolean computes = isSum || isSpread || name.matches("[-+*/%]|ln|log|sqrt|exp|power");
        Set<Term> passed = isSum || isSpread || TermSizes.follows(value)
                ? found
                : without(found, computes ? Size.LOST : Size.LEFT_BEHIND);
        if (computes) {
            computedWith.addAll(passed);
        }
        if (isSum ? !TermSizes.isNeverNegative(value.children().getFirst()) : isSpread || TermSizes.cancels(value)) {
            passed.add(new Term(place.column, Size.KNOWN));
        }
        return passed;
    }

    /** Whether its guard allows for the sizes of all its operands, or it needs none. */
    private static boolean seesSizes(Scalar decision) {
        return switch (decision) {
            case Scalar.Cast cast -> Numbers.isExact(cast.type());
            case Call call ->
                Comparisons.isComparison(call.name()) || call.name().matches("round|trunc|floor|ceil|sign|is null");
            default -> false;
        };
    }

    private Set<Term> without(Set<Term> found, Size how) {
        isAny |= !found.isEmpty();
        return found.stream()
                .map(term -> term.size == Size.KNOWN ? new Term(term.origin, how) : term)
                .collect(Collectors.toCollection(HashSet::new));
    }
}
