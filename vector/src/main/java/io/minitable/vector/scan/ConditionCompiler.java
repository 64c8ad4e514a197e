package io.minitable.vector.scan;

import io.minitable.core.Cells;
import io.minitable.sql.function.Comparisons;
import io.minitable.sql.function.FinalFunction;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns boolean scalars into conditions. NOT is pushed down to the comparisons, so that NULL needs no third value. */
final class ConditionCompiler {
    private static final Set<String> KEYWORDS =
            Set.of("and", "or", "not", "is null", "is unknown", "is true", "is false", "is distinct from", "in");

    private final Compiler compiler;

    ConditionCompiler(Compiler compiler) {
        this.compiler = compiler;
    }

    static boolean isCondition(Call call) {
        return KEYWORDS.contains(call.name()) || Comparisons.isComparison(call.name());
    }

    static boolean isLogic(Call call) {
        return KEYWORDS.contains(call.name()) && !call.name().equals("in");
    }

    /** Keeps the rows for which the scalar has this value. */
    Condition of(Scalar written, boolean truth) {
        compiler.countNode();
        Scalar scalar = FinalFunction.expanded(written);
        if (scalar instanceof Constant constant) {
            return Objects.equals(constant.value(), truth) ? Condition.ALWAYS : Condition.NEVER;
        }
        ValueSet value = ValueSet.comparing("=", truth ? 1 : 0);
        if (scalar instanceof Call call && isCondition(call)) {
            int before = compiler.derived();
            int narrowingsBefore = compiler.narrowings();
            Condition kernel = call(call, truth);
            boolean narrows = !isLogic(call) && compiler.takeNarrowings(narrowingsBefore);
            if (kernel == null || compiler.isBetterWhole(call, before)) {
                return new Membership(
                        kernel == null ? compiler.ofAnyWidth(call) : compiler.derivedColumn(call), false, value);
            }
            return narrows
                    ? new Speculation.OfCondition(
                            kernel, compiler.later(() -> new Membership(compiler.ofAnyWidth(call), false, value)))
                    : kernel;
        }
        return new Membership(compiler.number(scalar), false, value);
    }

    private @Nullable Condition call(Call call, boolean truth) {
        Scalar first = call.arguments().getFirst();
        return switch (call.name()) {
            case "and", "or" ->
                call.name().equals("and") == truth
                        ? new Condition.All(all(call.arguments(), truth))
                        : new Condition.Any(cheapFirst(call.arguments()).stream()
                                .map(each -> of(each, truth))
                                .toList());
            case "not" -> of(first, !truth);
            case "is true", "is false" -> unless(!truth, of(first, call.name().equals("is true")));
            case "is null", "is unknown" -> nullTest(first, truth);
            case "is distinct from" ->
                unless(truth, same(first, call.arguments().getLast()));
            default -> comparison(call, truth);
        };
    }

    private static Condition unless(boolean negated, Condition condition) {
        return negated ? new Condition.Unless(condition) : condition;
    }

    private Condition same(Scalar left, Scalar right) {
        return new Condition.Any(List.of(
                of(new Call("=", List.of(left, right), SqlType.BOOLEAN), true),
                new Condition.All(List.of(of(isNull(left), true), of(isNull(right), true)))));
    }

    static Scalar isNull(Scalar operand) {
        return operand instanceof Constant constant
                ? new Constant(constant.value() == null, SqlType.BOOLEAN)
                : new Call("is null", List.of(operand), SqlType.BOOLEAN);
    }

    private @Nullable Condition nullTest(Scalar operand, boolean isNull) {
        if (TimeCompiler.isElapsed(operand)) {
            return of(
                    new Call(
                            "or",
                            operand.children().stream()
                                    .map(ConditionCompiler::isNull)
                                    .toList(),
                            SqlType.BOOLEAN),
                    isNull);
        }
        boolean isNoLong = compiler.isNumber(operand)
                ? Limits.isWide(operand.type()) && !(operand instanceof Variable)
                : Compiler.isLocal(operand);
        if (compiler.isOverPages() || isNoLong) {
            return new BatchCondition.NullValue(compiler.value(operand), isNull);
        } else if (Compiler.unrelabelled(operand) instanceof Call choice
                && choice.name().equals("case")
                && !compiler.isNumber(choice)) {
            return of(withNullTests(choice), isNull);
        }
        if (compiler.isNumber(operand)) {
            Expression value = compiler.number(operand);
            return value instanceof ColumnValues column
                    ? new Condition.NullColumn(column.column(), isNull)
                    : new BatchCondition.NullValue(value, isNull);
        }
        return Compiler.unrelabelled(operand) instanceof Variable variable
                ? new Condition.NullColumn(new ColumnReference(variable), isNull)
                : null;
    }

    /** The same {@code CASE}, giving whether its result is NULL. */
    private static Call withNullTests(Call choice) {
        List<Scalar> parts = new ArrayList<>(choice.arguments());
        for (int i = 1; i < parts.size() - 1; i += 2) {
            parts.set(i, isNull(parts.get(i)));
        }
        parts.set(parts.size() - 1, isNull(parts.getLast()));
        return new Call("case", parts, SqlType.BOOLEAN);
    }

    /**
     * Conditions that together keep the rows for which each scalar has this value. Comparisons of one column with constants
     * become one.
     */
    List<Condition> all(List<Scalar> scalars, boolean truth) {
        Map<Scalar, ValueSet> sets = new LinkedHashMap<>();
        List<Scalar> others = new ArrayList<>();
        for (Scalar scalar : scalars) {
            Restriction restriction = compiler.isOverPages() ? null : Restriction.of(scalar, truth);
            if (restriction != null && cost(restriction.operand()) == 0 && compiler.isNumber(restriction.operand())) {
                sets.merge(restriction.operand(), restriction.values(), ValueSet::intersection);
            } else {
                others.add(scalar);
            }
        }
        List<Condition> conditions = new ArrayList<>();
        sets.forEach((operand, values) -> conditions.add(membership(new Restriction(operand, values))));
        cheapFirst(others).forEach(scalar -> conditions.add(of(scalar, truth)));
        return conditions;
    }

    /** Those that can fail stay in their order, after those that cannot, since an earlier one may guard a later. A final step's are not moved, as
     * a check among them must see the rows that later ones drop. */
    private List<Scalar> cheapFirst(List<Scalar> scalars) {
        return compiler.isOverPages()
                ? scalars
                : scalars.stream()
                        .sorted(Comparator.comparingInt(ConditionCompiler::cost))
                        .toList();
    }

    /** 0 for a column, 1 for comparisons and logic on columns, and 2 for all that computes and so may fail. */
    private static int cost(Scalar scalar) {
        return switch (scalar) {
            case Variable _, Constant _ -> 0;
            case Cast cast
            when NumberCompiler.changesNothing(cast)
                    || !Compiler.unrelabelled(cast).equals(cast) -> cost(cast.value());
            case Call call
            when isCondition(call) ->
                call.arguments().stream().mapToInt(ConditionCompiler::cost).reduce(1, Math::max);
            default -> 2;
        };
    }

    Condition membership(Restriction restriction) {
        Scalar operand = restriction.operand();
        return new Membership(compiler.number(operand), Domain.of(operand) == Domain.FLOAT, restriction.values());
    }

    private @Nullable Condition comparison(Call call, boolean truth) {
        List<Scalar> operands = call.arguments();
        if (operands.stream().allMatch(operand -> Domain.of(operand) == Domain.BYTES)) {
            return (compiler.isOverPages() || Compiler.isLocal(call)) ? null : strings(call, truth);
        }
        if (operands.getFirst().type().is(PgType.INTERVAL)) {
            return call.name().equals("in")
                    ? null
                    : compiler.times().comparison(truth ? call.name() : Comparisons.opposite(call.name()), operands);
        }
        Restriction restriction = Restriction.of(call, truth);
        if (restriction != null && compiler.isNumber(restriction.operand())) {
            return membership(restriction);
        }
        Scalar left = operands.getFirst();
        Scalar right = operands.getLast();
        if (call.name().equals("in")
                || !(Restriction.areComparable(operands) || areFloatingNumericsOfSeveralColumns(call))
                || !compiler.isNumber(left)
                || !compiler.isNumber(right)
                || left.type().scale() != right.type().scale()) {
            return null;
        }
        return new BatchCondition.Comparison(
                truth ? call.name() : Comparisons.opposite(call.name()),
                compiler.number(left),
                compiler.number(right),
                left.type());
    }

    /** A comparison that depends on one column alone is looked up for each of that column's values instead. */
    private static boolean areFloatingNumericsOfSeveralColumns(Call comparison) {
        return comparison.arguments().stream()
                        .allMatch(operand -> operand.type().isFloatingNumeric() && !(operand instanceof Constant))
                && Trees.variables(comparison).size() > 1;
    }

    private @Nullable Condition strings(Call call, boolean truth) {
        List<Scalar> operands = Restriction.constantsLast(call);
        if (operands == null || !Set.of("=", "<>", "in").contains(call.name())) {
            return null;
        }
        boolean inside = truth != call.name().equals("<>");
        List<byte[]> members = new ArrayList<>();
        for (Scalar candidate : operands.subList(1, operands.size())) {
            Object value = ((Constant) candidate).value();
            if (value != null) {
                members.add(Cells.encode(value));
            } else if (!inside) {
                return Condition.NEVER;
            }
        }
        compiler.noteColumn(Compiler.unrelabelled(operands.getFirst()));
        return new StringMembership(Compiler.unrelabelled(operands.getFirst()), members, inside);
    }
}
