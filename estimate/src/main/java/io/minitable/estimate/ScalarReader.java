package io.minitable.estimate;

import io.minitable.sql.function.Monotonicity;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Finds what the expressions over one relation mean, checks their {@link CheckDecisions}, and rewrites their subqueries.
 *
 * @param isCounting whether the expressions are added up over many groups, so that a few doubtful ones do not matter
 */
record ScalarReader(
        Estimator nested, Lineage input, IdentityHashMap<Subquery, Lineage> subqueries, boolean isCounting) {
    private static final Set<String> ARRAY_LENGTHS =
            Set.of("cardinality", "array_length", "array_upper", "json_array_length", "jsonb_array_length");

    record Read(Scalar scalar, Meaning meaning) {}

    ScalarReader counting() {
        return new ScalarReader(nested, input, subqueries, true);
    }

    /** The reader for conditions. Where bounds pick what an aggregate takes in, what they leave out counts too. */
    ScalarReader picking(List<Scalar> conditions) {
        boolean picksByBounds = nested.isAggregated()
                && conditions.stream()
                        .anyMatch(test -> derive(test).uses(ValueKind::isBoundOrUnknown)
                                && (input.shape() != Shape.COMPLETE
                                        || read(test).meaning().isPerGroup()));
        return picksByBounds ? counting() : this;
    }

    Kinds kinds() {
        return nested.scaling().kinds();
    }

    /** An expression as it was written, in terms of values whose kinds are known. */
    Derivation derive(Scalar written) {
        if (written instanceof Variable || written instanceof Subquery) {
            return kinds().of(
                            written instanceof Variable
                                    ? written
                                    : read(written).scalar());
        } else if (Formula.is(written)) {
            // A confidence bound is the analyst's own allowance for the error.
            return Derivation.of(written, ValueKind.EXACT);
        }
        Map<Scalar, ValueKind> inputs = new HashMap<>();
        Scalar formula = written.map(operand -> {
            Derivation part = derive(operand);
            inputs.putAll(part.inputs());
            return part.formula();
        });
        return kinds().combined(formula, inputs);
    }

    /** Rewrites the bindings, and adds their meanings to the map. */
    List<Binding> readAll(List<Binding> bindings, Map<Variable, Meaning> meanings) {
        List<Binding> rewritten = new ArrayList<>();
        for (Binding binding : bindings) {
            // A truth about the whole table is a verdict, though it is only passed on.
            boolean isVerdict = input.shape() == Shape.COMPLETE
                    && binding.value() instanceof Variable column
                    && !input.meaningOf(column).isPerGroup();
            Read read = read(binding.value(), isVerdict ? Claims.BOTH : Claims.ofShown(binding.value()));
            Derivation value = derive(binding.value());
            kinds().define(
                            binding.variable(),
                            isVerdict && value.formula().type().equals(SqlType.BOOLEAN)
                                    ? Derivation.of(binding.variable(), ValueKind.EXACT)
                                    : value);
            meanings.put(binding.variable(), read.meaning());
            if (nested.scaling().isUniform(read.scalar())) {
                nested.scaling().noteUniform(binding.variable());
            }
            rewritten.add(new Binding(binding.variable(), read.scalar()));
        }
        return rewritten;
    }

    /** Reads one of the conditions of a filter or a join, which together may need {@link CheckDecisions#censusOf a census}. */
    Read readCondition(Scalar condition) {
        Read unchecked = readOperands(condition, Claims.IF_TRUE);
        var read =
                new Read(new CheckDecisions(this).checkedCondition(condition, unchecked.scalar()), unchecked.meaning());
        if (input.shape().isRows() && read.meaning().kind().isEstimate()) {
            nested.scaling().noteEstimatedPick(read.scalar());
        }
        return read;
    }

    Read read(Scalar scalar) {
        return read(scalar, Claims.NONE);
    }

    /** With a check on each decision in it that could make such a claim. */
    Read read(Scalar scalar, Claims claims) {
        Read read = readOperands(scalar, claims);
        return new Read(new CheckDecisions(this).checked(scalar, read.scalar(), claims), read.meaning());
    }

    /** Tests that {@code AND}, {@code OR} and {@code NOT} combine are one decision, which any of them may settle. */
    private Read readOperands(Scalar scalar, Claims claims) {
        if (scalar instanceof Variable variable) {
            return new Read(variable, nested.outerMeaningOf(variable).orElse(input.meaningOf(variable)));
        }
        if (scalar instanceof Subquery subquery) {
            return new CheckSubqueries(this).read(subquery, claims);
        }
        List<Read> operands = new ArrayList<>();
        Scalar rewritten = scalar.map(operand -> {
            Claims own = claims.ofOperand(scalar, operands.size(), this);
            operands.add(Logic.isConnective(scalar) ? readOperands(operand, own) : read(operand, own));
            return operands.getLast().scalar();
        });
        Meaning.Kind kind = operands.stream()
                .map(operand -> operand.meaning().kind())
                .max(Comparator.naturalOrder())
                .orElse(Meaning.Kind.EXACT);
        return kind == Meaning.Kind.EXACT ? new Read(rewritten, Meaning.EXACT) : combined(rewritten, kind, operands);
    }

    /** An expression whose operands are rewritten, and of which the highest is of this kind. */
    private Read combined(Scalar rewritten, Meaning.Kind kind, List<Read> operands) {
        if (kind.isEstimate() && rewritten instanceof Call call && ARRAY_LENGTHS.contains(call.name())) {
            throw Refusal.LENGTH_OF_LIST.error();
        }
        if (rewritten instanceof Call call && kind == Meaning.Kind.LIST) {
            if (call.name().equals("[]") && !operands.getLast().scalar().equals(Scalars.integer(1))) {
                throw Refusal.POSITION.error();
            }
            if (call.name().endsWith("length")) {
                throw Refusal.LENGTH_OF_LIST.error();
            }
        }
        var cuts = new Cuts(nested.scaling(), input);
        Meaning meaning = switch (rewritten) {
            case Cast _ -> operands.getFirst().meaning();
            case Call call when !kind.isEstimate() -> Meaning.of(new Padding(this).kindOf(call, operands));
            case Call call -> meaningOf(call, kindOf(call, kind, operands), operands, cuts);
            default -> Meaning.of(kind.isEstimate() ? kind : Meaning.Kind.PADDING);
        };
        meaning = meaning.perGroup(
                        operands.stream().anyMatch(operand -> operand.meaning().isPerGroup()))
                .rounded(meaning.kind() == Meaning.Kind.TOTAL ? Rounding.lossOf(rewritten, operands) : 0);
        if (!(Thresholds.guarded(rewritten, operands) instanceof Call call)) {
            return new Read(rewritten, meaning);
        }
        return cuts.doubted(
                call,
                IntStream.range(0, operands.size())
                        .mapToObj(i -> new Read(
                                call.arguments().get(i), operands.get(i).meaning()))
                        .toList(),
                meaning);
    }

    private Meaning meaningOf(Call call, Meaning.Kind kind, List<Read> operands, Cuts cuts) {
        return new Meaning(kind, cuts.isLowFloor(call, operands) ? null : Thresholds.follow(call, operands))
                .with(monotonicityOf(call, kind, operands));
    }

    /** How a call moves with the number of sampled rows. A value that is the same for all the groups puts them in no order. */
    private Monotonicity monotonicityOf(Call call, Meaning.Kind kind, List<Read> operands) {
        List<Monotonicity> moves = operands.stream()
                .map(operand -> isGrand(operand)
                        ? Monotonicity.CONSTANT
                        : operand.meaning().monotonicity())
                .toList();
        if (call.name().equals("case") && !Logic.resultsOf(moves).stream().allMatch(Monotonicity.CONSTANT::equals)) {
            return Logic.resultsOf(moves).stream().reduce(Monotonicity.CONSTANT, Monotonicity::and);
        }
        return IntStream.range(0, moves.size())
                .mapToObj(i -> slopeOf(call, i, kind, operands.get(i)).after(moves.get(i)))
                .reduce(Monotonicity.CONSTANT, Monotonicity::and);
    }

    /** Estimates are taken to be positive, and a difference of totals is a total. */
    private static Monotonicity slopeOf(Call call, int position, Meaning.Kind kind, Read operand) {
        Monotonicity withSign = call.arguments().stream()
                        .anyMatch(part -> Thresholds.number(part).orElse(0) < 0)
                ? Monotonicity.DECREASING
                : Monotonicity.INCREASING;
        return switch (call.name()) {
            case "*", "power" -> withSign;
            case "/" -> position == 0 ? withSign : withSign.reversed();
            case "-" ->
                kind == Meaning.Kind.TOTAL && call.arguments().size() == 2
                        ? Monotonicity.INCREASING
                        : Derivation.monotonicityIn(call, position);
            case "abs" -> operand.meaning().kind() == Meaning.Kind.TOTAL ? Monotonicity.INCREASING : Monotonicity.NONE;
            case "to local", "to instant", "nullif" -> Monotonicity.INCREASING;
            case "is null" -> Monotonicity.DECREASING;
            default -> Derivation.monotonicityIn(call, position);
        };
    }

    /** The rewritten relation of a subquery. Rules read an operand again, which would double the work at each level. */
    Lineage inner(Subquery subquery) {
        return subqueries.computeIfAbsent(subquery, _ -> nested.visit(subquery.relation()));
    }

    private Meaning.Kind kindOf(Call call, Meaning.Kind highest, List<Read> operands) {
        if (highest == Meaning.Kind.LIST) {
            return call.type().kind().isArray() ? highest : Meaning.Kind.STATISTIC;
        }
        // A group's share of a grand total is as good as its total.
        List<Read> varying = operands.stream()
                .map(operand -> Set.of("*", "/").contains(call.name())
                                && isGrand(operand)
                                && !nested.scaling().isUniform(call)
                        ? new Read(operand.scalar(), Meaning.EXACT)
                        : operand)
                .toList();
        List<Meaning.Kind> kinds =
                varying.stream().map(operand -> operand.meaning().kind()).toList();
        boolean hasTotal = kinds.contains(Meaning.Kind.TOTAL);
        if (hasTotal && Collections.max(kinds).compareTo(Meaning.Kind.RANK) <= 0 && isLinear(call.name(), varying)) {
            return Meaning.Kind.TOTAL;
        }
        boolean isArithmetic = highest == Meaning.Kind.TOTAL
                || highest.isExtreme()
                || (hasTotal && highest != Meaning.Kind.POSITIONAL);
        return isArithmetic ? Meaning.Kind.STATISTIC : highest;
    }

    private boolean isGrand(Read value) {
        return input.shape().isGroups() && nested.scaling().isUniform(value.scalar());
    }

    /** Whether adding up the call's results is, but for rounding, the same as calling it on the added-up totals. */
    private static boolean isLinear(String function, List<Read> operands) {
        return switch (function) {
            case "+", "-", "coalesce" -> operands.stream().allMatch(ScalarReader::isTotalOrNothing);
            case "*" ->
                operands.stream()
                                .filter(operand -> operand.meaning().kind().isEstimate())
                                .count()
                        == 1;
            case "/", "round" ->
                operands.stream()
                        .skip(1)
                        .noneMatch(operand -> operand.meaning().kind().isEstimate());
            case "case" ->
                IntStream.range(0, operands.size())
                        .allMatch(i -> (i % 2 == 1 || i == operands.size() - 1)
                                ? isTotalOrNothing(operands.get(i))
                                : operands.get(i).meaning().kind() != Meaning.Kind.TOTAL);
            default -> false;
        };
    }

    private static boolean isTotalOrNothing(Read operand) {
        return operand.meaning().kind() == Meaning.Kind.TOTAL
                || (operand.scalar() instanceof Constant constant
                        && (constant.value() == null
                                || (constant.value() instanceof Number number && number.doubleValue() == 0)));
    }
}
