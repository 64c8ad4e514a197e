package io.minitable.sql.digits;

import static java.util.Objects.requireNonNull;

import io.minitable.core.SqlState;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Numbers;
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
import io.minitable.sql.tree.Variables;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.PgType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Keeps wrong digits out of the doubles of floating numerics, wherever those go next. A value that is far below the {@linkplain
 * TermSizes size} of its terms is worked out from its recipe. If only a dearer run has that, this one fails. A value that has lost
 * fewer digits is cut to those that are left.
 *
 * <pre>
 * Aggregation[s = sum(x)](rows)  →  Project[s = CASE WHEN t is far below n THEN exact or error ELSE cut(t, n) END]
 *                                       (Aggregation[t = sum(x), n = sum(abs(x))](rows))
 * </pre>
 *
 * @param leavesDoubles whether anything that is not approximate is made of a floating numeric
 * @param passesOn whether a float or a key is made of one
 * @param decides whether this run rounds or compares doubles that have no recipe
 * @param showsDoubles whether a result is a double
 * @param outputs the columns that the operator at hand computes
 */
record CheckCancelling(
        Variables variables,
        Effort effort,
        boolean leavesDoubles,
        boolean passesOn,
        boolean decides,
        boolean showsDoubles,
        LostSizes lostSizes,
        List<Variable> outputs) {
    /** A value that has lost no more is not cut, and so needs no size afterwards. */
    private static final double NONE_LOST = 10;

    /** Roundings and comparisons allow for two lost digits, even if they cannot see the size. */
    private static final double MOST_LOST_IF_DECIDED = 1e2;

    /** The last three digits of a float may vary. */
    private static final double FEW_LOST = 1e3;

    /** Many terms of both signs often lose three digits, and exact ones can take a hundred times as long. */
    private static final double MANY_LOST = 1e6;

    /** The logarithms of neighbouring values may lose six digits in every row. */
    private static final double MOST_LOST = 1e10;

    /** Below this size, a double's error is within what roundings allow for. */
    private static final double LARGE = 1e7;

    /** From this size, a double may lack whole digits. */
    private static final double HUGE = 1e14;

    /** A check repeats its operands a dozen times, with the checks in them. What lies around more is always worked out. */
    private static final int MAX_NESTED_CHECKS = 3;

    /** No value is this far below its size. */
    private static final double NEVER = 1e300;

    /**
     * @param bound the query as it was before it got its recipes
     * @param hasKeys whether it sorts or groups by doubles
     */
    static Relation apply(Relation query, Relation bound, Variables variables, Effort effort, boolean hasKeys) {
        if (!Trees.containsScalar(query, part -> part.type().isFloatingNumeric())) {
            return query;
        }
        boolean leavesDoubles = Trees.containsScalar(
                bound,
                part -> !isApproximate(part.type())
                        && part.children().stream().anyMatch(child -> isApproximate(child.type())));
        boolean decides = Trees.containsScalar(
                query,
                part -> PlanFunction.OFF_BOUNDARY.is(part)
                        || PlanFunction.TOO_CLOSE.is(part)
                        || PlanFunction.TERMS_SIZE.is(part));
        boolean makesFloats = Trees.containsScalar(
                bound,
                part -> part instanceof Scalar.Cast cast
                        && cast.type().is(PgType.FLOAT8)
                        && cast.value().type().isFloatingNumeric());
        var checks = new CheckCancelling(
                variables,
                effort,
                leavesDoubles,
                makesFloats || hasKeys,
                decides,
                query.columns().stream().anyMatch(column -> isApproximate(column.type())),
                new LostSizes(bound),
                List.of());
        Relation checked = Trees.rewrite(query, operator -> checks.at(operator).rewrite(operator));
        return leavesDoubles && checked instanceof Project top ? checks.shown(top) : checked;
    }

    private CheckCancelling at(Relation operator) {
        List<Variable> computed = new ArrayList<>(operator.columns());
        operator.inputs().forEach(input -> computed.removeAll(Set.copyOf(input.columns())));
        return new CheckCancelling(
                variables, effort, leavesDoubles, passesOn, decides, showsDoubles, lostSizes, computed);
    }

    static boolean isApproximate(SqlType type) {
        return (type.is(PgType.NUMERIC_ARRAY) ? type.element() : type).isFloatingNumeric();
    }

    /** What is rounded, compared or cast on its way is cut only at the end, since cutting adds to its error. */
    private Relation shown(Project top) {
        var sizes = new TermSizes(new RecipeSource(variables, top.input()), variables);
        Project cut = top.map(
                input -> input,
                value -> sizes.of(value).map(size -> cut(value, size)).orElse(value));
        return new Project(sizes.source().rows(), cut.bindings());
    }

    private static Scalar cut(Scalar value, Scalar size) {
        return PlanFunction.RIGHT_DIGITS.call(value.type(), value, size);
    }

    private Relation rewrite(Relation operator) {
        if (operator.scalars().stream()
                .noneMatch(scalar -> Scalars.contains(scalar, part -> isApproximate(part.type())))) {
            return operator;
        }
        Relation drawn = withDrawsAsColumns(operator);
        if (!drawn.equals(operator)) {
            return CompareExactly.withColumnsOf(operator, rewrite(drawn));
        }
        var sizes = new TermSizes(new RecipeSource(variables, CompareExactly.rowsOf(operator)), variables);
        Relation checked = operator.map(input -> input, scalar -> checked(withSizesOfTerms(scalar, sizes), sizes));
        return switch (checked) {
            case Aggregation groups ->
                withTotalsChecked(
                        operator,
                        groups.aggregates(),
                        sizes,
                        (rows, folds) -> new Aggregation(rows, groups.keys(), groups.groupingSets(), folds));
            case Windowing windowing -> withTotalsChecked(operator, windowing.windows(), sizes, Windowing::new);
            case Relation.Sort sort -> new Relation.Sort(sizes.source().rows(), sort.keys());
            case Relation.Join join ->
                CompareExactly.withColumnsOf(
                        operator,
                        new Relation.Join(
                                join.kind(),
                                sizes.source().rows().inputs().getFirst(),
                                sizes.source().rows().inputs().getLast(),
                                join.condition()));
            default ->
                CompareExactly.withColumnsOf(
                        operator, checked.map(_ -> sizes.source().rows(), scalar -> scalar));
        };
    }

    /** A total and the size of its terms must see the same random numbers. */
    private Relation withDrawsAsColumns(Relation operator) {
        List<Binding> draws = new ArrayList<>();
        UnaryOperator<Scalar> asColumn = part -> {
            if (!PlanFunction.DRAW.is(part) || !Trees.variables(part).isEmpty()) {
                return part;
            }
            draws.add(variables.bind("drawn", part));
            return draws.getLast().variable();
        };
        Relation plain = operator.map(input -> input, fold -> addsTerms(fold) ? Trees.replace(fold, asColumn) : fold);
        return draws.isEmpty()
                ? operator
                : plain.map(
                        rows -> new Project(
                                rows,
                                Stream.concat(Binding.passThrough(rows.columns()).stream(), draws.stream())
                                        .toList()),
                        scalar -> scalar);
    }

    private static Scalar withSizesOfTerms(Scalar scalar, TermSizes sizes) {
        return Trees.replace(
                scalar,
                part -> PlanFunction.TERMS_SIZE.is(part)
                        ? sizes.of(part.children().getFirst()).orElse(part)
                        : part);
    }

    /** A column has been checked where it was computed. */
    private Scalar checked(Scalar value, TermSizes sizes) {
        Scalar inner = withOperandsChecked(value, sizes);
        return !TermSizes.follows(inner) || Scalars.isVolatile(inner)
                ? inner
                : sizes.of(inner)
                        .map(size -> tested(inner, size, sizes.source()))
                        .orElse(inner);
    }

    private Scalar withOperandsChecked(Scalar value, TermSizes sizes) {
        if (!isApproximate(value.type()) && !(value instanceof Aggregate || value instanceof Scalar.Window)) {
            return value;
        }
        boolean addsSizes = TermSizes.follows(value) || isTotal(value);
        return value.map(operand -> addsSizes ? withOperandsChecked(operand, sizes) : checked(operand, sizes));
    }

    private static boolean isTotal(Scalar fold) {
        return addsTerms(fold) && !Scalars.isVolatile(fold);
    }

    static boolean addsTerms(Scalar fold) {
        if (!(fold instanceof Aggregate || fold instanceof Scalar.Window)) {
            return false;
        }
        Aggregate function = Aggregates.functionOf(fold);
        return (function.name().matches("sum|avg") || Aggregates.SPREADS.contains(function.name()))
                && function.arguments().getFirst().type().isFloatingNumeric();
    }

    private Relation withTotalsChecked(
            Relation operator,
            List<Binding> folds,
            TermSizes sizes,
            BiFunction<Relation, List<Binding>, Relation> rebuild) {
        List<Binding> computed = new ArrayList<>();
        Map<Variable, Scalar> totals = new LinkedHashMap<>();
        Map<Scalar, Scalar> totalSizes = new LinkedHashMap<>();
        for (Binding fold : folds) {
            if (isTotal(fold.value())) {
                Binding total = variables.bind("total", fold.value());
                Binding terms = variables.bind("size", sizeOfTerms(fold.value(), sizes));
                computed.addAll(List.of(total, terms));
                totals.put(fold.variable(), total.variable());
                totalSizes.put(total.variable(), sizeOfTotal(total, terms.variable()));
            } else {
                computed.add(fold);
            }
        }
        var above = new RecipeSource(variables, rebuild.apply(sizes.source().rows(), computed));
        if (totals.isEmpty()) {
            return CompareExactly.withColumnsOf(operator, above.rows());
        }
        totals.replaceAll((_, total) -> tested(total, requireNonNull(totalSizes.get(total)), above));
        return new Project(
                above.rows(),
                operator.columns().stream()
                        .map(column -> new Binding(column, totals.getOrDefault(column, column)))
                        .toList());
    }

    /** The same sum or average of the terms' sizes, or for a spread the largest. */
    private static Scalar sizeOfTerms(Scalar fold, TermSizes sizes) {
        Aggregate total = Aggregates.functionOf(fold);
        return Aggregates.inPlaceOf(
                fold,
                new Aggregate(
                        Aggregates.SPREADS.contains(total.name()) ? "max" : total.name(),
                        List.of(sizes.orOwn(total.arguments().getFirst())),
                        false,
                        total.filter(),
                        List.of(),
                        total.side(),
                        SqlType.DOUBLE));
    }

    private static Scalar sizeOfTotal(Binding total, Scalar terms) {
        return Aggregates.functionOf(total.value()).name().startsWith("var")
                ? PlanFunction.VARIANCE_SIZE.call(SqlType.DOUBLE, total.variable(), terms)
                : terms;
    }

    private static int nestedChecks(Scalar value) {
        return Cancellation.at(value)
                .map(check -> 1 + nestedChecks(check.value()))
                .orElseGet(() -> value.children().stream()
                        .mapToInt(CheckCancelling::nestedChecks)
                        .max()
                        .orElse(0));
    }

    private Scalar tested(Scalar value, Scalar size, RecipeSource source) {
        Optional<Scalar> cheap = source.with(effort.ofResults(), variables).recipe(value);
        Optional<Scalar> recipe =
                cheap.or(() -> source.with(Effort.FUNCTIONS, variables).recipe(value));
        boolean canBeExact = recipe.isPresent() || hasRecipe(value, source, Effort.EVERYWHERE);
        Scalar otherwise = recipe.map(found -> Recipe.valueOf(found, value.type()))
                .orElseGet(() -> PlanFunction.CANCELLED.call(value.type(), size));
        if (nestedChecks(value) >= MAX_NESTED_CHECKS) {
            if (canBeExact || effort != Effort.EVERYWHERE) {
                return otherwise;
            }
            throw new SqlState("54001")
                    .error(
                            "statement is too complex: it nests too many functions of differences of quotients",
                            "Cast the innermost operands to float8.");
        }
        boolean needsNoFunctions = canBeExact && hasRecipe(value, source, Effort.TOTALS);
        // From a size of 0, there is no exception for small terms or for a zero.
        Scalar test;
        if (needsNoFunctions
                ? lostSizes.isComputedWith(outputs) || (leavesDoubles && lostSizes.isShown(outputs))
                : canBeExact && lostSizes.isComputedWithLater(outputs)) {
            test = hasCancelled(value, size, 0, NONE_LOST, NEVER);
        } else if (canBeExact && decides && (needsNoFunctions || lostSizes.isAny())) {
            test = hasCancelled(value, size, 0, MOST_LOST_IF_DECIDED, NEVER);
        } else if (canBeExact && decides && !showsDoubles && !passesOn) {
            // The guards see its size.
            test = hasCancelled(value, size, LARGE, MOST_LOST, NEVER);
        } else if (passesOn && needsNoFunctions) {
            test = hasCancelled(value, size, 0, FEW_LOST, NEVER);
        } else if (canBeExact) {
            test = hasCancelled(
                    value,
                    size,
                    LARGE,
                    cheap.isPresent() ? FEW_LOST : MANY_LOST,
                    cheap.isEmpty() && recipe.isPresent() ? MOST_LOST : MANY_LOST);
        } else {
            test = hasCancelled(value, size, decides ? LARGE : HUGE, decides ? FEW_LOST : MANY_LOST, NEVER);
        }
        boolean isCutLater = decides || (leavesDoubles && canBeExact);
        return new Call("case", List.of(test, otherwise, isCutLater ? value : cut(value, size)), value.type());
    }

    private static Scalar hasCancelled(Scalar value, Scalar size, double large, double ifLarge, double ifSmall) {
        return PlanFunction.HAS_CANCELLED.call(
                SqlType.BOOLEAN, value, size, Numbers.real(large), Numbers.real(ifLarge), Numbers.real(ifSmall));
    }

    private boolean hasRecipe(Scalar value, RecipeSource source, Effort spent) {
        return new RecipeSearch(variables, spent).of(source.rows(), value).isPresent();
    }
}
