package io.minitable.sql.digits;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.CommonUse;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Query.SetOperator;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.PgType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the <em>size</em> of a floating numeric: what it would be if none of its terms cancelled. Its double is right to the
 * 15th digit of that. Unlike {@link ErrorBounds} it needs no recipe, and is only as sure as a value that is shown must be.
 */
record TermSizes(RecipeSource source, Variables variables) {
    private static final Set<String> FOLLOWED =
            Set.of("+", "-", "*", "/", "%", "abs", "trim_scale", "ln", "log", "case", "coalesce", "greatest", "least");

    private record Found(Relation rows, Variable size) {}

    /** Whether the value's size takes in those of its operands. Terms that cancel inside a root or a power are checked there. */
    static boolean follows(Scalar value) {
        return value instanceof Call call
                && call.type().isFloatingNumeric()
                && (FOLLOWED.contains(call.name())
                        || (call.name().matches("sqrt|exp|power")
                                && !Scalars.contains(call, part -> Numbers.isTestOfCancelling(part) || cancels(part))));
    }

    /** There is none if the value is its own size. */
    Optional<Scalar> of(Scalar value) {
        if (value instanceof Variable column && column.type().isFloatingNumeric()) {
            return column(source.rows(), column).map(found -> {
                source.widen(found.rows);
                return found.size;
            });
        }
        return Cancellation.at(value)
                .map(Cancellation::sizeLeft)
                .or(() -> follows(value) ? call((Call) value) : Optional.empty());
    }

    Scalar orOwn(Scalar value) {
        return of(value).orElseGet(() -> own(value));
    }

    private static Scalar own(Scalar value) {
        return Scalars.call("abs", Numbers.asDouble(value));
    }

    private Optional<Scalar> call(Call call) {
        List<Optional<Scalar>> found = call.arguments().stream().map(this::of).toList();
        List<Scalar> sizes = Streams.zip(
                        call.arguments().stream(),
                        found.stream(),
                        (operand, size) ->
                                size.orElseGet(() -> operand.type().is(PgType.BOOL) ? operand : own(operand)))
                .toList();
        Scalar last = call.arguments().getLast();
        if (found.stream().allMatch(Optional::isEmpty) && !cancels(call)) {
            return Optional.empty();
        } else if (adds(call)) {
            return Optional.of(PlanFunction.SUM.call(SqlType.DOUBLE, sizes));
        } else if (isLogarithmOfFraction(call)) {
            return Optional.of(PlanFunction.SUM.call(SqlType.DOUBLE, own(call), over(sizes.getLast(), last)));
        }
        return Optional.of(
                switch (call.name()) {
                    case "*" -> PlanFunction.PRODUCT.call(SqlType.DOUBLE, sizes);
                    case "/" ->
                        PlanFunction.PRODUCT.call(
                                SqlType.DOUBLE, over(sizes.getFirst(), last), over(sizes.getLast(), last));
                    case "case", "coalesce" -> new Call(call.name(), sizes, SqlType.DOUBLE);
                    case "greatest", "least" -> new Call("greatest", sizes, SqlType.DOUBLE);
                    case "log" -> own(call);
                    case "sqrt" -> ofPower(call, last, sizes.getLast(), Numbers.real(0.5), Numbers.real(0));
                    case "exp" -> ofPower(call, Numbers.real(Math.E), Numbers.real(0), last, sizes.getLast());
                    case "power" -> ofPower(call, call.arguments().getFirst(), sizes.getFirst(), last, sizes.getLast());
                    default -> sizes.getFirst();
                });
    }

    private static Scalar ofPower(Scalar power, Scalar base, Scalar baseSize, Scalar exponent, Scalar exponentSize) {
        return PlanFunction.SIZE_OF_POWER.call(
                SqlType.DOUBLE, own(power), own(base), baseSize, own(exponent), exponentSize);
    }

    /** Whether it can lose digits even of operands that have all theirs. */
    static boolean cancels(Scalar value) {
        return value instanceof Call call
                && call.type().isFloatingNumeric()
                && (adds(call) || isLogarithmOfFraction(call))
                && !isNeverNegative(call);
    }

    private static boolean adds(Call call) {
        return call.name().matches("[-+%]") && call.arguments().size() == 2;
    }

    private static boolean isLogarithmOfFraction(Call call) {
        return call.name().matches("ln|log") && !isWhole(call.arguments().getLast());
    }

    /** Terms of one sign cannot cancel. */
    static boolean isNeverNegative(Scalar value) {
        return switch (value) {
            case Scalar.Constant(Number number, var _) -> number.doubleValue() >= 0;
            case Scalar.Cast cast -> isNeverNegative(cast.value());
            case Call call ->
                call.name().matches("exp|sqrt|abs")
                        || (call.name().equals("+") && call.arguments().stream().allMatch(TermSizes::isNeverNegative));
            default -> false;
        };
    }

    /** The logarithm of a whole number is zero, or far from it. */
    private static boolean isWhole(Scalar value) {
        return Numbers.isExact(value.type()) && value.type().scale() == 0;
    }

    private static Scalar over(Scalar size, Scalar divisor) {
        return PlanFunction.QUOTIENT.call(SqlType.DOUBLE, size, own(divisor));
    }

    /** Brings the size up from where the column was checked. The uses of a common table must keep the same columns. */
    private Optional<Found> column(Relation rows, Variable column) {
        if (!rows.columns().contains(column) || CommonUse.at(rows).isPresent()) {
            return Optional.empty();
        }
        return switch (rows) {
            case Project project -> {
                Scalar value =
                        requireNonNull(Trees.definitions(project.bindings()).get(column));
                yield value instanceof Variable below
                        ? column(project.input(), below).map(found -> with(project, found.rows, found.size))
                        : Cancellation.at(value).map(checked -> with(project, project.input(), checked.sizeLeft()));
            }
            case Aggregation groups
            when Trees.definitions(groups.keys()).get(column) instanceof Variable key ->
                column(groups.input(), key).map(found -> largest(groups, found));
            case SetOperation union
            when union.operator() == SetOperator.UNION && union.all() ->
                united(union, union.columns().indexOf(column));
            case Relation.Filter _,
                    Relation.Sort _,
                    Relation.Limit _,
                    Relation.Unnest _,
                    Relation.Windowing _,
                    Relation.Join _ ->
                rows.inputs().stream()
                        .flatMap(holder -> column(holder, column).stream()
                                .map(found -> new Found(
                                        rows.map(input -> input.equals(holder) ? found.rows : input, scalar -> scalar),
                                        found.size)))
                        .findFirst();
            default -> Optional.empty();
        };
    }

    private Found largest(Aggregation groups, Found key) {
        Binding size = variables.bind("size", Scalars.aggregate("max", key.size));
        return new Found(
                new Aggregation(
                        key.rows, groups.keys(), groups.groupingSets(), Trees.append(groups.aggregates(), size)),
                size.variable());
    }

    private Optional<Found> united(SetOperation union, int position) {
        List<Relation> sides = new ArrayList<>();
        boolean isNeeded = false;
        for (Relation side : union.inputs()) {
            Variable value = side.columns().get(position);
            Optional<Found> found = column(side, value);
            isNeeded |= found.isPresent();
            Binding size = variables.bind("size", found.<Scalar>map(Found::size).orElseGet(() -> own(value)));
            sides.add(new Project(
                    found.map(Found::rows).orElse(side), Trees.append(Binding.passThrough(side.columns()), size)));
        }
        if (!isNeeded) {
            return Optional.empty();
        }
        Variable size = variables.create("size", SqlType.DOUBLE);
        return Optional.of(new Found(
                new SetOperation(
                        SetOperator.UNION,
                        true,
                        sides.getFirst(),
                        sides.getLast(),
                        Trees.append(union.columns(), size)),
                size));
    }

    private Found with(Project project, Relation input, Scalar size) {
        Binding added = project.bindings().stream()
                .filter(binding -> binding.value().equals(size))
                .findAny()
                .orElseGet(() -> variables.bind("size", size));
        List<Binding> bindings =
                project.bindings().contains(added) ? project.bindings() : Trees.append(project.bindings(), added);
        return new Found(new Project(input, bindings), added.variable());
    }
}
