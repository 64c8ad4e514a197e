package io.minitable.sql.estimate;

import com.google.common.collect.Maps;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Finds what the expressions over one relation mean, checks their thresholds, and rewrites their subqueries. */
record ScalarReader(Estimator nested, Lineage input, IdentityHashMap<Subquery, Lineage> subqueries) {
    private static final Set<String> ARRAY_LENGTHS =
            Set.of("cardinality", "array_length", "array_upper", "json_array_length", "jsonb_array_length");

    record Read(Scalar scalar, Meaning meaning) {}

    /** The reader for an aggregate, which speaks of unsampled groups too. */
    ScalarReader acrossGroups() {
        Map<Variable, Meaning> unfixed = Maps.transformValues(input.meanings(), Meaning::unfixed);
        Lineage groups = input.withMeanings(unfixed);
        return unfixed.equals(input.meanings()) ? this : new ScalarReader(nested.within(groups), groups, subqueries);
    }

    /** Rewrites the bindings, and adds their meanings to the map. */
    List<Binding> readAll(List<Binding> bindings, Map<Variable, Meaning> meanings) {
        List<Binding> rewritten = new ArrayList<>();
        for (Binding binding : bindings) {
            Read read = readAnswer(binding.value(), Claims.ofShown(binding.value()));
            meanings.put(binding.variable(), read.meaning());
            if (nested.scaling().isUniform(read.scalar())) {
                nested.scaling().noteUniform(binding.variable());
            }
            if (input.shape().isRows()
                    && FewPicks.picksIn(read.scalar(), nested.scaling())
                            .findAny()
                            .isPresent()) {
                nested.scaling().notePick(binding.variable());
            }
            rewritten.add(new Binding(binding.variable(), read.scalar()));
        }
        return rewritten;
    }

    /** Reads a whole condition, which must not pick anything because rows are absent. */
    Read readCondition(Scalar condition) {
        Meaning meaning = read(condition).meaning();
        // Where no row or group can be missing by chance, one that is left out is a claim too.
        boolean decidesAlone = meaning.kind().isEstimate()
                && (nested.scaling().isUniform(condition)
                        || (input.shape() == Shape.COMPLETE && !meaning.isPerGroup()));
        Read read = readAnswer(condition, decidesAlone ? Claims.PICKED_OR_NOT : Claims.IF_TRUE);
        if (input.shape().isRows() && read.meaning().kind().isEstimate()) {
            nested.scaling().noteEstimatedPick(read.scalar());
        }
        return read;
    }

    private Read readAnswer(Scalar scalar, Claims claims) {
        Read read = read(scalar, claims);
        if (read.meaning().kind().isEstimate() && new ZeroTests(this).claimsAbsence(scalar, true)) {
            throw Refusal.ZERO_COUNT.error();
        }
        return read;
    }

    Read read(Scalar scalar) {
        return read(scalar, Claims.NONE);
    }

    /** With a check on each test in it that could make such a claim for want of a sampled row. */
    Read read(Scalar scalar, Claims claims) {
        if (scalar instanceof Variable variable) {
            var column = new Read(variable, nested.outerMeaningOf(variable).orElse(input.meaningOf(variable)));
            return new Read(new Witnesses(this, claims).require(column), column.meaning());
        }
        if (scalar instanceof Subquery subquery) {
            return new CheckSubqueries(this).read(subquery, claims);
        }
        List<Read> operands = new ArrayList<>();
        Scalar rewritten = scalar.map(operand -> {
            operands.add(read(operand, claims.ofOperand(scalar, operands.size(), this)));
            return operands.getLast().scalar();
        });
        Meaning.Kind kind = operands.stream()
                .map(operand -> operand.meaning().kind())
                .max(Comparator.naturalOrder())
                .orElse(Meaning.Kind.EXACT);
        if (kind == Meaning.Kind.EXACT) {
            return new Read(rewritten, Meaning.EXACT);
        }
        Read read = combined(rewritten, kind, operands);
        if (rewritten instanceof Call call
                && (comparesWithExtreme(call, operands) || picksNearExtreme(call, operands))) {
            nested.scaling().notePick(read.scalar());
        }
        return new Read(new Witnesses(this, claims).require(rewritten, operands, read.scalar()), read.meaning());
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
            if (call.type().equals(SqlType.BOOLEAN) && operands.size() > 1 && input.shape() == Shape.COMPLETE) {
                return new Read(nested.scaling().witnessed(call, true), Meaning.STATISTIC);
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
                .with(Absence.follow(call, operands, this::isGrand))
                .with(Lean.follow(call, kind, operands, this::isGrand))
                .basedOn(Basis.follow(call, operands));
    }

    /** The rewritten relation of a subquery. Rules read an operand again, which would double the work at each level. */
    Lineage inner(Subquery subquery) {
        return subqueries.computeIfAbsent(subquery, _ -> nested.visit(subquery.relation()));
    }

    /** Whether it picks the rows that are at the sample's extreme, of which there is one whatever the source has. */
    private static boolean comparesWithExtreme(Call call, List<Read> operands) {
        return Set.of("=", ">=", "<=").contains(call.name())
                && operands.stream()
                        .anyMatch(operand -> operand.meaning().kind().isExtreme())
                && operands.stream()
                        .anyMatch(operand ->
                                !operand.meaning().kind().isEstimate() && !(operand.scalar() instanceof Constant));
    }

    /** The same for the rows beyond a bar that moves with the extreme, as in {@code id > max(id) - 10}. */
    private boolean picksNearExtreme(Call call, List<Read> operands) {
        if (!input.shape().isRows() || !Set.of("<", "<=", ">", ">=").contains(call.name())) {
            return false;
        }
        List<Read> ascending = call.name().startsWith("<") ? operands : operands.reversed();
        return isBar(ascending.getFirst(), Lean.RISING, ascending.getLast())
                || isBar(ascending.getLast(), Lean.FALLING, ascending.getFirst());
    }

    private static boolean isBar(Read bar, Lean reach, Read value) {
        return bar.meaning().reach() == reach
                && !value.meaning().kind().isEstimate()
                && !Trees.variables(value.scalar()).isEmpty();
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
