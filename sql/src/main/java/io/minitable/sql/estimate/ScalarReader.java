package io.minitable.sql.estimate;

import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.SubqueryKind;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Finds what the expressions over one relation mean, checks their thresholds, and rewrites their subqueries. */
record ScalarReader(Estimator nested, Lineage input, IdentityHashMap<Subquery, Read> subqueries) {
    private static final Set<String> ARRAY_LENGTHS = Set.of("cardinality", "array_length", "array_upper");

    record Read(Scalar scalar, Meaning meaning) {}

    /** Rewrites the bindings, and adds their meanings to the map. */
    List<Binding> readAll(List<Binding> bindings, Map<Variable, Meaning> meanings) {
        List<Binding> rewritten = new ArrayList<>();
        for (Binding binding : bindings) {
            Read read = readAnswer(binding.value());
            meanings.put(binding.variable(), read.meaning());
            rewritten.add(new Binding(binding.variable(), read.scalar()));
        }
        return rewritten;
    }

    /** Reads a condition that rows must pass. Only there may a complete table be matched against a sample. */
    Read readCondition(Scalar condition) {
        return condition instanceof Subquery subquery ? subquery(subquery, true) : readAnswer(condition);
    }

    /** Reads a whole column or condition, which must not claim that rows are absent. */
    Read readAnswer(Scalar scalar) {
        Read read = read(scalar);
        if (read.meaning().kind().isEstimate() && new ZeroTests(this).claimsAbsence(scalar, true)) {
            throw Refusal.ZERO_COUNT.error();
        }
        return read;
    }

    Read read(Scalar scalar) {
        if (scalar instanceof Variable variable) {
            return new Read(variable, nested.perGroupMeaningOf(variable).orElse(input.meaningOf(variable)));
        }
        if (scalar instanceof Subquery subquery) {
            // Rules read an operand again, which would double the work at each level of nesting.
            return subqueries.computeIfAbsent(subquery, _ -> subquery(subquery, false));
        }
        List<Read> operands = new ArrayList<>();
        Scalar rewritten = scalar.map(operand -> {
            operands.add(read(operand));
            return operands.getLast().scalar();
        });
        Meaning.Kind kind = operands.stream()
                .map(operand -> operand.meaning().kind())
                .max(Comparator.naturalOrder())
                .orElse(Meaning.Kind.EXACT);
        if (kind == Meaning.Kind.EXACT) {
            return new Read(rewritten, Meaning.EXACT);
        }
        if (kind.isEstimate() && rewritten instanceof Call call && ARRAY_LENGTHS.contains(call.name())) {
            throw Refusal.LENGTH_OF_LIST.error();
        }
        if (rewritten instanceof Call call && comparesWithExtreme(call, operands)) {
            nested.scaling().note(Caveat.AT_EXTREME);
        }
        Meaning meaning = switch (rewritten) {
            case Cast _ -> operands.getFirst().meaning();
            case Call call when !kind.isEstimate() -> Meaning.of(new Padding(this).kindOf(call, operands));
            case Call call -> new Meaning(kindOf(call.name(), kind, operands), Thresholds.follow(call, operands));
            default -> Meaning.of(kind.isEstimate() ? kind : Meaning.Kind.PADDING);
        };
        boolean isPerGroup =
                operands.stream().anyMatch(operand -> operand.meaning().isPerGroup());
        return new Read(Thresholds.guarded(rewritten, operands), meaning.perGroup(isPerGroup));
    }

    /** Whether it picks the rows that are at the sample's extreme, of which there is one whatever the source has. */
    private static boolean comparesWithExtreme(Call call, List<Read> operands) {
        return Set.of("=", ">=", "<=").contains(call.name())
                && operands.stream().anyMatch(operand -> operand.meaning().kind() == Meaning.Kind.EXTREME)
                && operands.stream()
                        .anyMatch(operand ->
                                !operand.meaning().kind().isEstimate() && !(operand.scalar() instanceof Constant));
    }

    private static Meaning.Kind kindOf(String function, Meaning.Kind highest, List<Read> operands) {
        if (highest == Meaning.Kind.RANK
                && operands.stream().anyMatch(operand -> operand.meaning().kind() == Meaning.Kind.TOTAL)) {
            return Meaning.Kind.STATISTIC;
        }
        return highest == Meaning.Kind.EXTREME || (highest == Meaning.Kind.TOTAL && !isLinear(function, operands))
                ? Meaning.Kind.STATISTIC
                : highest;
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
                                : !operands.get(i).meaning().kind().isEstimate());
            default -> false;
        };
    }

    private static boolean isTotalOrNothing(Read operand) {
        return operand.meaning().kind() == Meaning.Kind.TOTAL
                || (operand.scalar() instanceof Constant constant
                        && (constant.value() == null
                                || (constant.value() instanceof Number number && number.doubleValue() == 0)));
    }

    private Read subquery(Subquery subquery, boolean isCondition) {
        Lineage inner = nested.visit(subquery.relation()).withoutSupport();
        Scalar rewritten = subquery.withRelation(inner.relation())
                .map(operand -> read(operand).scalar());
        if (subquery.kind() == SubqueryKind.ANY && inner.meanings().containsValue(Meaning.EXTREME)) {
            nested.scaling().note(Caveat.AT_EXTREME);
        }
        Meaning value = subquery.kind() == SubqueryKind.SCALAR
                ? inner.meaningOf(inner.relation().columns().getFirst())
                : Meaning.EXACT;
        if (input.shape() == Shape.PADDED_ROWS) {
            value = value.besideOtherPadding();
        }
        if (!inner.readsSample()) {
            return new Read(rewritten, value);
        }
        boolean isCorrelated = !Collections.disjoint(
                Trees.outerVariables(subquery.relation()), input.relation().columns());
        boolean varies = isCorrelated && !input.key().isUniqueOn(List.of());
        if (isSound(subquery, inner, isCorrelated)) {
            boolean isPartialList = subquery.kind() == SubqueryKind.ARRAY
                    && inner.shape() != Shape.COMPLETE
                    && inner.shape() != Shape.LEADING_GROUPS;
            return new Read(rewritten, isPartialList ? Meaning.STATISTIC : value.perGroup(varies));
        }
        if (input.shape() != Shape.COMPLETE) {
            throw Refusal.JOIN.error();
        }
        if (!isCondition && (subquery.kind() == SubqueryKind.ANY || subquery.kind() == SubqueryKind.EXISTS)) {
            throw Refusal.ANTI_JOIN.error();
        }
        boolean isGroupTotal = inner.shape().isGroups() && value.kind() == Meaning.Kind.TOTAL;
        Meaning meaning = isGroupTotal ? value : value.or(Meaning.of(Meaning.Kind.POSITIONAL));
        return new Read(rewritten, meaning.perGroup(varies && value.kind().isEstimate()));
    }

    private boolean isSound(Subquery subquery, Lineage inner, boolean isCorrelated) {
        if (subquery.kind() == SubqueryKind.ANY && subquery.operator().equals("=") && inner.shape() == Shape.ROWS) {
            return input.key()
                    .isEquatedWith(
                            inner.key(),
                            RowKey.equalities(
                                    subquery.operands(), inner.relation().columns()));
        }
        if (isCorrelated) {
            return inner.shape() == Shape.COMPLETE
                    && (input.shape() == Shape.COMPLETE || input.shape().isGroups());
        }
        boolean isList = subquery.kind() == SubqueryKind.ANY
                || (subquery.kind() == SubqueryKind.ARRAY && input.shape().isRows());
        return !isList || inner.shape() == Shape.COMPLETE || inner.shape() == Shape.LEADING_GROUPS;
    }
}
