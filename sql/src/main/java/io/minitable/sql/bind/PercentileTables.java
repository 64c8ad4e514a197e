package io.minitable.sql.bind;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.CommonUse;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.SortKey;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Aggregates rows once, where a query repeats them for each fraction of a constant list. Each percentile then has a constant fraction, so
 * it is computed beside the rows, and has bounds on a sample.
 *
 * <pre>
 * Aggregation[k, p; percentile(p / 100.0)](rows × (50, 90))
 *   →  Project[k, p, CASE p WHEN 50 THEN a ELSE b END](Aggregation[k; a = percentile(0.5), b = percentile(0.9)](rows) × (50, 90))
 * </pre>
 */
record PercentileTables(Variables variables) {
    private static final double CLOSE = 1e-7;

    /** A relation as the product of a constant list and its other rows. */
    private record Product(Relation rows, Relation list) {}

    Relation apply(Aggregation groups) {
        Set<Variable> fractions = new HashSet<>();
        groups.aggregates()
                .forEach(binding ->
                        fractionOf(binding.value()).map(Trees::variables).ifPresent(fractions::addAll));
        return fractions.isEmpty() || !groups.groupingSets().isEmpty()
                ? groups
                : split(groups.input(), fractions)
                        .flatMap(product -> aggregatedOnce(groups, product))
                        .orElse(groups);
    }

    static Optional<Scalar> fractionOf(Scalar value) {
        return value instanceof Aggregate aggregate && aggregate.name().startsWith("percentile_")
                ? Optional.of(aggregate.arguments().getFirst())
                : Optional.empty();
    }

    /** The percentile with this fraction, as a constant if it is one. */
    static Aggregate withFraction(Aggregate percentile, Scalar fraction) {
        Scalar folded = ConstantRows.valueOf(fraction)
                .<Scalar>map(value -> new Constant(value, fraction.type()))
                .orElse(fraction);
        return new Aggregate(
                percentile.name(),
                List.of(folded),
                false,
                percentile.filter(),
                percentile.order(),
                percentile.side(),
                percentile.type());
    }

    /** Takes out the list that has the wanted columns, if the other rows do not depend on it. */
    private static Optional<Product> split(Relation relation, Set<Variable> wanted) {
        return switch (relation) {
            case Filter filter
            when CommonUse.at(filter).isEmpty() ->
                split(filter.input(), wanted).flatMap(product -> filtered(product, filter.condition()));
            case Project project ->
                split(
                                project.input(),
                                Trees.variables(project.bindings().stream()
                                        .filter(each -> wanted.contains(each.variable()))
                                        .map(Binding::value)
                                        .toList()))
                        .flatMap(product -> projected(product, project.bindings()));
            case Join join ->
                splitJoin(join, wanted)
                        .filter(product ->
                                Collections.disjoint(Trees.outerVariables(product.rows), product.list.columns()));
            default -> Optional.empty();
        };
    }

    private static Optional<Product> splitJoin(Join join, Set<Variable> wanted) {
        boolean isLeft = join.left().columns().containsAll(wanted);
        Relation side = isLeft ? join.left() : join.right();
        Relation other = isLeft ? join.right() : join.left();
        if (!side.columns().containsAll(wanted)
                || !(join.kind() == JoinKind.INNER || (isLeft && join.kind() == JoinKind.LEFT))) {
            return Optional.empty();
        } else if (join.kind() == JoinKind.INNER && ConstantRows.of(side).isPresent()) {
            return filtered(new Product(other, side), join.condition());
        }
        return split(side, wanted)
                .map(product -> new Product(
                        new Join(
                                join.kind(),
                                isLeft ? product.rows : other,
                                isLeft ? other : product.rows,
                                join.condition()),
                        product.list));
    }

    private static Optional<Product> filtered(Product product, Scalar condition) {
        List<Scalar> ofRows = new ArrayList<>();
        List<Scalar> ofList = new ArrayList<>();
        Scalars.conjuncts(condition).forEach(each -> (uses(each, product.list) ? ofList : ofRows).add(each));
        return ifApart(Conditions.filter(product.rows, ofRows), Conditions.filter(product.list, ofList));
    }

    private static Optional<Product> projected(Product product, List<Binding> bindings) {
        List<Binding> ofRows = new ArrayList<>();
        List<Binding> ofList = new ArrayList<>();
        bindings.forEach(each -> (uses(each.value(), product.list) ? ofList : ofRows).add(each));
        return ofRows.isEmpty()
                ? Optional.empty()
                : ifApart(new Project(product.rows, ofRows), new Project(product.list, ofList));
    }

    private static Optional<Product> ifApart(Relation rows, Relation list) {
        return Optional.of(new Product(rows, list))
                .filter(_ -> Trees.outerVariables(list).isEmpty());
    }

    private static boolean uses(Scalar value, Relation list) {
        return !Collections.disjoint(Trees.variables(value), list.columns());
    }

    private Optional<Relation> aggregatedOnce(Aggregation groups, Product product) {
        List<Binding> ofRows = new ArrayList<>();
        List<Binding> ofList = new ArrayList<>();
        groups.keys().forEach(key -> (uses(key.value(), product.list) ? ofList : ofRows).add(key));
        List<Map<Variable, Scalar>> entries = ConstantRows.of(product.list).orElse(List.of());
        // Unless some key tells the entries apart, a group may have its rows more than once.
        Binding label = ofList.stream()
                .filter(key ->
                        !entries.isEmpty() && byValueOf(key.value(), entries).size() == entries.size())
                .findFirst()
                .orElse(null);
        if (label == null
                || !Trees.outerVariables(new Project(product.list, ofList)).isEmpty()
                || Trees.containsScalar(groups, Scalars::isVolatile)) {
            return Optional.empty();
        }
        var once = new Aggregates(variables);
        List<Binding> results = new ArrayList<>(Binding.passThrough(Binding.variables(groups.keys())));
        for (Binding binding : groups.aggregates()) {
            results.add(new Binding(
                    binding.variable(),
                    fractionOf(binding.value())
                                    .filter(fraction -> uses(fraction, product.list))
                                    .isEmpty()
                            ? once.add(binding.value())
                            : chosenBy(label, entries, (Aggregate) binding.value(), once)));
        }
        if (once.bindings().stream()
                .anyMatch(each -> uses(each.value(), product.list)
                        || ((Aggregate) each.value()).name().equals("grouping"))) {
            return Optional.empty();
        }
        // Without a key there would be a group even if there is no row.
        List<Scalar> hasRows = ofRows.isEmpty()
                ? List.of(Scalars.compare(">", once.add(Aggregates.countRows(null)), new Constant(0L, SqlType.BIGINT)))
                : List.of();
        Relation totals = Conditions.filter(new Aggregation(product.rows, ofRows, List.of(), once.bindings()), hasRows);
        return Optional.of(new Project(
                new Join(JoinKind.INNER, totals, new Project(product.list, ofList), Constant.TRUE), results));
    }

    /** The entries by the number that each gives a key. One is left out if it gives none, or all but the same as another. */
    private static NavigableMap<Double, Map<Variable, Scalar>> byValueOf(
            Scalar key, List<Map<Variable, Scalar>> entries) {
        NavigableMap<Double, Map<Variable, Scalar>> sorted = new TreeMap<>();
        for (Map<Variable, Scalar> entry : entries) {
            double value = ConstantRows.valueOf(Trees.substitute(key, entry)).orElse(null) instanceof Number number
                    ? number.doubleValue()
                    : Double.NaN;
            if (Math.abs(value) < 1 / CLOSE
                    && sorted.keySet().stream().allMatch(other -> Math.abs(value - other) > CLOSE)) {
                sorted.put(value, entry);
            }
        }
        return sorted;
    }

    /** It tests for the middle between two labels, since one such as {@code 1 / 3.0} need not equal what was computed of it here. */
    private static Scalar chosenBy(
            Binding label, List<Map<Variable, Scalar>> entries, Aggregate percentile, Aggregates once) {
        NavigableMap<Double, Map<Variable, Scalar>> sorted = byValueOf(label.value(), entries);
        List<Scalar> branches = new ArrayList<>();
        sorted.forEach((value, entry) -> {
            Double next = sorted.higherKey(value);
            if (next != null) {
                branches.add(Scalars.compare(
                        "<",
                        Scalars.cast(label.variable(), SqlType.DOUBLE),
                        new Constant((value + next) / 2, SqlType.DOUBLE)));
            }
            branches.add(once.add(asExtreme(withFraction(
                    percentile, Trees.substitute(percentile.arguments().getFirst(), entry)))));
        });
        return branches.size() == 1 ? branches.getFirst() : new Call("case", branches, percentile.type());
    }

    /** On a sample, a table that ends with the 100th percentile is then judged as one with a {@code max}, and not by that one row. */
    private static Aggregate asExtreme(Aggregate percentile) {
        SortKey order = percentile.order().getFirst();
        double fraction = Aggregates.quantileOf(percentile).orElse(Double.NaN);
        return (fraction == 0 || fraction == 1) && Numbers.isNumber(percentile.type())
                ? Aggregates.call(
                                (fraction == 0) == order.descending() ? "max" : "min",
                                percentile.filter(),
                                percentile.type(),
                                order.value())
                        .withSide(percentile.side())
                : percentile;
    }
}
