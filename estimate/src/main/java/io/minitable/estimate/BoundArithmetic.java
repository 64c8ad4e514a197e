package io.minitable.estimate;

import io.minitable.core.Rate;
import io.minitable.estimate.statistics.Propagation;
import io.minitable.estimate.statistics.Propagation.Operator;
import io.minitable.sql.function.FinalFunction;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Side;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Writes the bound of an expression as a {@link Propagation} of its {@link Terms}. What it cannot follow is open. */
final class BoundArithmetic {
    /** Of an expression's parts, once its columns are replaced by their definitions. */
    static final int MAX_PARTS = 300;

    static final Set<String> ROUNDING = Set.of("round", "trunc", "floor", "ceil", "ceiling");

    private final Terms terms;
    private final Rate rate;
    private int parts;

    BoundArithmetic(Terms terms, Rate rate) {
        this.terms = terms;
        this.rate = rate;
    }

    /** It has the value's type, and is NULL for an open side. */
    Scalar bound(Side side, Scalar value) {
        parts = 0;
        return boundOf(side, value);
    }

    /** The estimate that a column only gives a name to. Any other expression is open. */
    Term named(Scalar column) {
        return terms.definitionOf(column)
                .map(this::named)
                .orElseGet(() -> column instanceof Variable ? terms.termOf(column) : Term.open(column));
    }

    private Scalar boundOf(Side side, Scalar value) {
        if (!terms.isEstimate(value)) {
            return value;
        }
        if (++parts > MAX_PARTS) {
            return Term.open(value).side(side);
        }
        Optional<Scalar> definition = terms.definitionOf(value);
        if (definition.isPresent()) {
            return boundOf(side, definition.get());
        }
        return switch (value) {
            case Cast cast when isNumeric(cast) -> fitted(boundOf(side, cast.value()), cast.type());
            case Call call
            when keepsOrder(call) ->
                call.map(argument -> argument.equals(call.arguments().getFirst()) ? boundOf(side, argument) : argument);
            case Call call
            when call.name().equals("case") && isGuard(call, terms::isEstimate) -> ofBranches(side, call);
            case Call call
            when Numbers.isNumber(call.type()) -> {
                var program = new Program();
                program.add(call);
                yield fitted(program.call(side), call.type());
            }
            default -> terms.termOf(value).side(side);
        };
    }

    private static boolean isNumeric(Cast cast) {
        return Numbers.isNumber(cast.type()) && Numbers.isNumber(cast.value().type());
    }

    static boolean rounds(Cast cast) {
        SqlType from = cast.value().type();
        return Numbers.isExact(cast.type())
                && (!Numbers.isExact(from) || from.scale() > cast.type().scale());
    }

    /** A bound that the type cannot hold is open. */
    private static Scalar fitted(Scalar bound, SqlType type) {
        return FinalFunction.STORED_OR_NULL.call(type, bound);
    }

    private boolean keepsOrder(Call call) {
        return ROUNDING.contains(call.name())
                && call.arguments().stream().skip(1).noneMatch(terms::isEstimate);
    }

    /** Whether its conditions are exact, or only tell zero or NULL from the rest, as before a division. */
    static boolean isGuard(Call choice, Predicate<Scalar> isEstimate) {
        List<Scalar> arguments = choice.arguments();
        for (int i = 0; i + 1 < arguments.size(); i += 2) {
            if (isEstimate.test(arguments.get(i)) && !testsForNothing(arguments.get(i))) {
                return false;
            }
        }
        return true;
    }

    static boolean testsForNothing(Scalar condition) {
        return condition instanceof Call call
                && switch (call.name()) {
                    case "not", "and", "or" -> call.arguments().stream().allMatch(BoundArithmetic::testsForNothing);
                    case "is null" -> true;
                    case "=", "<>", ">" -> Growth.isNothing(call.arguments().getLast());
                    default -> false;
                };
    }

    /** A constant that fills in for an estimate says nothing of what the source has there. */
    private Scalar ofBranches(Side side, Call choice) {
        List<Scalar> arguments = new ArrayList<>(choice.arguments());
        boolean isChosenByEstimate = false;
        for (int i = 0; i < arguments.size(); i++) {
            Scalar argument = arguments.get(i);
            if (i % 2 == 0 && i < arguments.size() - 1) {
                isChosenByEstimate |= terms.isEstimate(argument) || terms.dependsOnMissingGroups(argument);
            } else {
                boolean isFiller = isChosenByEstimate && !terms.isEstimate(argument);
                arguments.set(i, isFiller ? new Constant(null, argument.type()) : boundOf(side, argument));
            }
        }
        return new Call(choice.name(), arguments, choice.type());
    }

    /** An expression in postfix form. */
    private final class Program {
        private final List<Term> operands = new ArrayList<>();
        private final List<Integer> codes = new ArrayList<>();

        void add(Scalar value) {
            if (!terms.isEstimate(value)) {
                add(Term.exact(value));
            } else if (++parts > MAX_PARTS) {
                add(Term.open(value));
            } else if (terms.definitionOf(value).isPresent()) {
                add(terms.definitionOf(value).orElseThrow());
            } else if (value instanceof Cast cast && isNumeric(cast)) {
                add(cast.value());
                addRounding(rounds(cast) ? Math.pow(10, -cast.type().scale()) / 2 : 0);
            } else if (value instanceof Call call) {
                add(call);
            } else {
                add(value instanceof Cast ? unknown() : terms.termOf(value));
            }
        }

        void add(Call call) {
            List<Scalar> arguments = call.arguments();
            Scalar first = arguments.getFirst();
            Scalar last = arguments.getLast();
            boolean isUnary = arguments.size() == 1;
            if (!call.name().equals("case") && !arguments.stream().allMatch(each -> Numbers.isNumber(each.type()))) {
                add(unknown());
                return;
            }
            switch (call.name()) {
                case "+" -> add(Operator.PLUS, first, last);
                case "-" -> add(Operator.MINUS, isUnary ? Numbers.real(0) : first, last);
                case "*" -> add(Operator.TIMES, first, last);
                case "/" -> {
                    add(Operator.OVER, first, last);
                    addRounding(call.type().isInteger() ? 1 : 0);
                }
                case "power", "pow", "^" -> add(Operator.POWER, first, last);
                case "sqrt" -> add(Operator.POWER, first, Numbers.real(0.5));
                case "exp" -> add(Operator.POWER, Numbers.real(Math.E), first);
                case "ln" -> add(Operator.LOGARITHM, Numbers.real(Math.E), first);
                case "log", "log10" -> add(Operator.LOGARITHM, isUnary ? Numbers.real(10) : first, last);
                // They only replace a value that is missing, or that could not be divided by.
                case "coalesce", "nullif" -> add(first);
                case "abs" -> add(absolute(call, whole(first)));
                case "least", "greatest" -> add(extreme(call));
                case "case" -> add(isGuard(call, terms::isEstimate) ? whole(call) : unknown());
                case String _
                when keepsOrder(call) && (isUnary || last instanceof Constant) -> {
                    add(first);
                    addRounding(
                            last instanceof Constant(Number digits, var _) ? Math.pow(10, -digits.doubleValue()) : 1);
                }
                default -> add(unknown());
            }
        }

        private void add(Operator operator, Scalar left, Scalar right) {
            add(left);
            add(right);
            codes.add(operator.code());
        }

        private void addRounding(double step) {
            if (step > 0) {
                codes.add(operands.size());
                operands.add(new Term(Numbers.real(0), Numbers.real(-step), Numbers.real(step), null));
                codes.add(Operator.PLUS.code());
            }
        }

        private void add(Term term) {
            if (!operands.contains(term)) {
                operands.add(term);
            }
            codes.add(operands.indexOf(term));
        }

        private static Term unknown() {
            return Term.open(new Constant(null, SqlType.DOUBLE));
        }

        private Term whole(Scalar value) {
            return new Term(value, lowOf(boundOf(Side.LOW, value)), highOf(boundOf(Side.HIGH, value)), null);
        }

        private static Term absolute(Call call, Term signed) {
            return new Term(
                    call,
                    Reals.call("greatest", signed.low(), Reals.call("-", signed.high()), Reals.ZERO),
                    Reals.call("greatest", Reals.call("-", signed.low()), signed.high()),
                    null);
        }

        private Term extreme(Call call) {

            return call.arguments().stream()
                    .map(this::whole)
                    .reduce((one, other) -> new Term(
                            call,
                            Reals.call(call.name(), one.low(), other.low()),
                            Reals.call(call.name(), one.high(), other.high()),
                            null))
                    .orElseThrow();
        }

        private static Scalar lowOf(Scalar bound) {
            return Reals.call("coalesce", bound, Numbers.real(Double.NEGATIVE_INFINITY));
        }

        private static Scalar highOf(Scalar bound) {
            return Reals.call("coalesce", bound, Numbers.real(Double.POSITIVE_INFINITY));
        }

        /** The inputs are in the order that {@link Propagation} reads them. */
        Scalar call(Side side) {
            List<Scalar> inputs = new ArrayList<>(List.of(Numbers.real(operands.size())));
            List<Scalar> pairs = new ArrayList<>();
            for (int i = 0; i < operands.size(); i++) {
                Term term = operands.get(i);
                inputs.addAll(List.of(term.value(), lowOf(term.low()), highOf(term.high())));
                inputs.add(term.products(term).orElse(Numbers.real(0)));
                inputs.add(term.isPositiveTotal());
                for (int j = 0; j < i; j++) {
                    List<Scalar> positions = List.of(Numbers.real(i), Numbers.real(j));
                    term.products(operands.get(j))
                            .ifPresent(products -> pairs.addAll(Trees.append(positions, products)));
                }
            }
            inputs.add(Numbers.real(codes.size()));
            codes.forEach(code -> inputs.add(Numbers.real(code)));
            inputs.addAll(pairs);
            return Formula.EXPRESSION.call(side, Numbers.real(rate.fraction().doubleValue()), inputs);
        }
    }
}
