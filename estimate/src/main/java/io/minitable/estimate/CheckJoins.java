package io.minitable.estimate;

import io.minitable.estimate.Meaning.Kind;
import io.minitable.estimate.ScalarReader.Read;
import io.minitable.estimate.ValueKind.Exact;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.syntax.Query.SetOperator;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Decides what a join or a set operation stands for. The hash picks the same keys in every table, so two samples that
 * meet on their whole keys are one sample, to be scaled once. Any other pair of rows is sampled with the square of the
 * probability, and is refused. Groups may be matched with rows or with other groups, if they are well filled.
 */
record CheckJoins(Estimator estimator) {
    Lineage join(Join join) {
        Lineage first = estimator.visit(join.left());
        Lineage second = estimator.within(first).visit(join.right());
        if (first.shape() == Shape.ROWS
                && second.shape() == Shape.COMPLETE
                && isLateral(join)
                && second.support() != null) {
            // Each row is given the estimates of a group of its own.
            Lineage rows = joined(join, first, second, first, second);
            return rows.with(ThinGroups.filled(
                            Probe.Test.FILLED, rows.relation(), Numbers.orZero(second.support()), Scalars.integer(1)))
                    .withoutSupport();
        }
        for (Lineage side : List.of(first, second)) {
            if (side.shape() == Shape.COMPLETE && side.key().isUniqueOn(List.of()) && !isLateral(join)) {
                side.ownColumns().forEach(estimator.scaling()::noteUniform);
            }
        }
        Lineage left = matched(first, second, join.kind().keepsLeft());
        Lineage matched = matched(second, first, join.kind().keepsRight());
        Lineage right = left.support() == null && !left.shape().isRows() ? matched : matched.withoutSupport();
        left = right.shape().isRows() ? left.withoutSupport() : left;
        return joined(join, left, right, first, second);
    }

    private static boolean isLateral(Join join) {
        return !Collections.disjoint(
                Trees.outerVariables(join.right()), join.left().columns());
    }

    /** Whether a row or a group finds its match depends on the groups of the other side being sampled. */
    private static Lineage matched(Lineage side, Lineage other, boolean isKept) {
        return switch (other.shape()) {
            case ROWS, PADDED_ROWS -> ThinGroups.picked(side, Probe.Test.FILLED);
            case GROUPS -> ThinGroups.picked(side, Probe.Test.FILLED_IF_TESTED);
            // The totals of thin groups may be added up for the leaders, but their presence says nothing about them.
            case LEADING_GROUPS ->
                isKept || side.meanings().values().stream().anyMatch(meaning -> meaning.kind() == Kind.TOTAL)
                        ? side
                        : ThinGroups.picked(side, Probe.Test.FILLED_IF_TESTED);
            case COMPLETE, SELECTION -> side;
        };
    }

    /** The last two are the sides as they came, before they were doubted or lost their supports. */
    private Lineage joined(Join join, Lineage left, Lineage right, Lineage first, Lineage second) {
        List<Scalar> conditions = Scalars.conjuncts(join.condition());
        boolean isOnKey = left.key().isEquatedWith(right.key(), conditions);
        boolean isLateral = isLateral(join);
        if (isLateral && left.shape().isRows() && right.readsSample() && !isOnKey && right.support() == null) {
            throw Refusal.JOIN.error();
        }
        if (isLateral) {
            estimator.scaling().noteVarying(right.ownColumns());
        }
        if (isOnKey) {
            estimator.scaling().noteTogether(left, right);
        }
        Shape shape = isOnKey ? shapeOnKey(join.kind(), left, right) : shape(join.kind(), left, right);
        RowKey key = isOnKey ? commonKey(join.kind(), left.key(), right.key()) : key(join, conditions, left, right);
        Lineage sampled = left.shape().isRows() ? left : right;
        if (!isOnKey
                && shape.isRows()
                && !key.rest().equals(sampled.key().rest())
                && !Trees.scans(left.shape().isRows() ? join.right() : join.left())
                        .isEmpty()) {
            estimator.scaling().noteFanOut(sampled);
        }
        Lineage joined = new Lineage(
                        new Join(join.kind(), left.relation(), right.relation(), join.condition()),
                        shape,
                        key,
                        left.meanings(),
                        left.readsSample() || right.readsSample(),
                        left.support() == null ? right.support() : left.support())
                .withMeanings(isLateral && !left.key().isUniqueOn(List.of()) ? perGroup(right) : right.meanings());
        ScalarReader reader = estimator.reader(joined).picking(conditions);
        estimator.scaling().absentGroups().checkJoin(join, first, second, reader);
        List<Read> parts = conditions.stream().map(reader::readCondition).toList();
        List<Scalar> census =
                new CheckDecisions(reader).censusOf(conditions, () -> pairs(left, right, conditions, reader));
        Relation rows = new Join(
                join.kind(),
                Conditions.filter(left.relation(), census),
                right.relation(),
                Scalars.and(parts.stream().map(Read::scalar).toList()));
        Optional<Probe.Test> lookup = Lookups.testOf(left, conditions, reader, List.of(right))
                .filter(_ -> join.kind() != JoinKind.LEFT)
                .or(() -> Lookups.testOf(right, conditions, reader, List.of(left))
                        .filter(_ -> join.kind() != JoinKind.RIGHT));
        if (!isOnKey && lookup.isPresent()) {
            if (shape == Shape.PADDED_ROWS) {
                throw Refusal.KEY_OUTSIDE_SAMPLE.error();
            }
            rows = Lookups.tested(rows, lookup.get(), estimator);
        } else if (!isOnKey && join.kind() == JoinKind.INNER) {
            rows = left.shape().isRows()
                    ? Lookups.withMatchesTested(rows, left, conditions, reader, List.of(right))
                    : Lookups.withMatchesTested(rows, right, conditions, reader, List.of(left));
        }
        joined = joined.with(rows);
        if (shape.isGroups()
                && parts.stream().anyMatch(part -> part.meaning().kind().compareTo(Kind.RANK) > 0)) {
            joined = ThinGroups.doubted(joined);
        }
        joined = joined.withSupportLast();
        if (join.kind() == JoinKind.INNER) {
            joined = joined.given(conditions);
        }
        if (shape == Shape.PADDED_ROWS) {
            return left.shape().isRows() ? markSides(joined, left, right) : markSides(joined, right, left);
        }
        return markGroups(
                markGroups(joined, right, join.kind().keepsLeft()),
                left,
                join.kind().keepsRight());
    }

    /** The pairs of rows among which the conditions that are not exact choose. All pairs of two large sides would be too many. */
    private static Relation pairs(Lineage left, Lineage right, List<Scalar> conditions, ScalarReader reader) {
        List<Scalar> exact = conditions.stream()
                .filter(test ->
                        Trees.isMovable(test) && reader.derive(test).used().isEmpty())
                .toList();
        if (exact.isEmpty() && !left.key().isUniqueOn(List.of()) && !right.key().isUniqueOn(List.of())) {
            throw Refusal.AT_EXTREME.error();
        }
        return new Join(JoinKind.INNER, left.relation(), right.relation(), Scalars.and(exact));
    }

    /** Where an outer join finds no group, the group may only be unsampled. */
    private Lineage markGroups(Lineage joined, Lineage groups, boolean isPadded) {
        Map<Variable, Meaning> marked = new HashMap<>();
        if (isPadded && groups.shape() == Shape.GROUPS) {
            groups.ownColumns()
                    .forEach(column ->
                            marked.put(column, joined.meaningOf(column).or(Meaning.of(Kind.SAMPLED_SIDE))));
            Kinds kinds = estimator.scaling().kinds();
            groups.ownColumns().stream()
                    .filter(column ->
                            joined.shape().isGroups() && kinds.of(column).used().isEmpty())
                    .forEach(column -> kinds.declare(column, new Exact(true)));
        }
        return joined.withMeanings(marked);
    }

    private static Map<Variable, Meaning> perGroup(Lineage lateral) {
        Map<Variable, Meaning> meanings = new HashMap<>(lateral.meanings());
        meanings.replaceAll((_, meaning) -> meaning.perGroup(true));
        return meanings;
    }

    private static Lineage markSides(Lineage joined, Lineage sampled, Lineage other) {
        Map<Variable, Meaning> marked = new HashMap<>();
        if (!other.shape().isRows()) {
            other.meanings()
                    .keySet()
                    .forEach(column ->
                            marked.put(column, joined.meaningOf(column).besideOtherPadding()));
        }
        if (sampled.shape() == Shape.ROWS) {
            sampled.relation()
                    .columns()
                    .forEach(column ->
                            marked.put(column, sampled.meaningOf(column).or(Meaning.of(Meaning.Kind.SAMPLED_SIDE))));
        }
        return joined.withMeanings(marked);
    }

    private static Shape shapeOnKey(JoinKind kind, Lineage left, Lineage right) {
        if ((left.shape() == Shape.COMPLETE && !kind.keepsRight())
                || (right.shape() == Shape.COMPLETE && !kind.keepsLeft())) {
            return Shape.COMPLETE;
        }
        if (left.shape() == Shape.SELECTION || right.shape() == Shape.SELECTION) {
            return Shape.SELECTION;
        }
        return Collections.max(List.of(left.shape(), right.shape()));
    }

    private static Shape shape(JoinKind kind, Lineage left, Lineage right) {
        if (left.shape().isGroups() && right.shape().isGroups()) {
            return left.shape() == right.shape() ? left.shape() : Shape.GROUPS;
        }
        if (isKnown(right, left)) {
            return left.shape() == Shape.ROWS && kind.keepsRight() ? Shape.PADDED_ROWS : left.shape();
        }
        if (isKnown(left, right)) {
            return right.shape() == Shape.ROWS && kind.keepsLeft() ? Shape.PADDED_ROWS : right.shape();
        }
        throw Refusal.JOIN.error();
    }

    /** Whether a side has, for the other's purposes, the rows that it would have on the source. */
    private static boolean isKnown(Lineage side, Lineage other) {
        return side.shape() == Shape.COMPLETE
                || (side.shape() == Shape.GROUPS && other.shape().isRows())
                || (side.shape() == Shape.LEADING_GROUPS && other.shape() != Shape.COMPLETE);
    }

    /** The key after a join of two samples on their keys. */
    static RowKey commonKey(JoinKind kind, RowKey left, RowKey right) {
        return switch (kind) {
            case LEFT -> left.beside(right);
            case RIGHT -> right.beside(left);
            case FULL -> left.coalesced(right);
            default -> left.merged(right);
        };
    }

    private static RowKey key(Join join, List<Scalar> conditions, Lineage left, Lineage right) {
        JoinKind kind = join.kind();
        boolean byLeft = left.shape().isRows() || !right.shape().isRows();
        Lineage other = byLeft ? right : left;
        RowKey key = byLeft ? left.key() : right.key();
        if (!key.isSampled() && (byLeft ? kind.keepsRight() : kind.keepsLeft())) {
            return RowKey.UNKNOWN;
        }
        // What a lateral side is matched by may have come from the left side itself.
        List<Scalar> binding = !byLeft && isLateral(join)
                ? List.of()
                : conditions.stream()
                        .map(test -> other.shape().isGroups() ? strict(test) : test)
                        .toList();
        return other.key().isFixedBy(binding, other.relation().columns())
                ? key
                : byLeft || !isLateral(join) ? key.repeatedBy(other.key()) : key.repeated();
    }

    /** Only one group has NULL as its key, so {@code IS NOT DISTINCT FROM} finds one at most, as {@code =} does. */
    static Scalar strict(Scalar test) {
        return test instanceof Scalar.Call negation
                        && negation.name().equals("not")
                        && negation.arguments().getFirst() instanceof Scalar.Call differs
                        && differs.name().equals("is distinct from")
                ? new Scalar.Call("=", differs.arguments(), test.type())
                : test;
    }

    Lineage setOperation(SetOperation operation) {
        Lineage left = estimator.visit(operation.left());
        Lineage right = estimator.visit(operation.right());
        Lineage result = combined(operation, left, right);
        if (operation.operator() != SetOperator.UNION || operation.all() || result.shape() != Shape.SELECTION) {
            return result;
        }
        var unionAll =
                new SetOperation(SetOperator.UNION, true, operation.left(), operation.right(), operation.columns());
        Lineage all = combined(unionAll, left, right);
        return all.shape() == Shape.ROWS ? estimator.distinct(all) : result;
    }

    private Lineage combined(SetOperation operation, Lineage left, Lineage right) {
        List<Variable> leftColumns = left.ownColumns();
        List<Variable> rightColumns = right.ownColumns();
        List<Binding> renaming = new ArrayList<>();
        Map<Variable, Meaning> meanings = new HashMap<>();
        for (int i = 0; i < leftColumns.size(); i++) {
            renaming.add(new Binding(operation.columns().get(i), leftColumns.get(i)));
            meanings.put(
                    operation.columns().get(i),
                    left.meaningOf(leftColumns.get(i)).or(right.meaningOf(rightColumns.get(i))));
            Kinds kinds = estimator.scaling().kinds();
            kinds.unite(
                    operation.columns().get(i), List.of(kinds.of(leftColumns.get(i)), kinds.of(rightColumns.get(i))));
            if (operation.operator() != SetOperator.UNION
                    && !(kinds.of(operation.columns().get(i)).kind() instanceof Exact)) {
                throw Refusal.UNSETTLED_TEST.error();
            }
        }
        boolean isOnKey = left.shape() == Shape.ROWS
                && right.shape() == Shape.ROWS
                && left.key().isEquatedWith(right.key(), RowKey.equalities(leftColumns, rightColumns));
        RowKey key = isOnKey ? combinedKey(operation, left.key(), renaming) : RowKey.UNKNOWN;
        Shape shape = isOnKey ? Shape.ROWS : shape(operation, left.shape(), right.shape());
        if (left.shape() == Shape.ROWS && right.shape() == Shape.ROWS) {
            estimator.scaling().noteTogether(left, right);
        }
        boolean keepsSupport = operation.operator() == SetOperator.UNION
                && operation.all()
                && (left.support() != null || right.support() != null);
        Variable support = keepsSupport ? estimator.scaling().variables().create("support", SqlType.BIGINT) : null;

        return new Lineage(
                new SetOperation(
                        operation.operator(),
                        operation.all(),
                        operand(left, keepsSupport),
                        operand(right, keepsSupport),
                        support == null ? operation.columns() : Trees.append(operation.columns(), support)),
                shape,
                key,
                meanings,
                left.readsSample() || right.readsSample(),
                support);
    }

    /** The key after a set operation that compares the keys of two samples. */
    static RowKey combinedKey(SetOperation operation, RowKey left, List<Binding> renaming) {
        RowKey key = left.projected(renaming).unlabelled();
        return operation.operator() == SetOperator.UNION ? key.repeated() : key;
    }

    private Relation operand(Lineage side, boolean withSupport) {
        if (!withSupport) {
            return side.withoutSupport().relation();
        }
        Scalar support = side.support() == null ? new Constant(null, SqlType.BIGINT) : side.support();
        return new Project(
                LoneGroups.testedApart(side, estimator.scaling()),
                Trees.append(
                        Binding.passThrough(side.ownColumns()),
                        estimator.scaling().variables().bind("support", support)));
    }

    private static Shape shape(SetOperation operation, Shape left, Shape right) {
        if (left == Shape.COMPLETE && right == Shape.COMPLETE) {
            return Shape.COMPLETE;
        }
        if (operation.operator() != SetOperator.UNION) {
            if (left != Shape.COMPLETE && right != Shape.COMPLETE) {
                throw Refusal.JOIN.error();
            }
            if (operation.operator() == SetOperator.EXCEPT && right != Shape.COMPLETE) {
                throw Refusal.ANTI_JOIN.error();
            }
            return Shape.SELECTION;
        }
        if (left.isRows() || right.isRows()) {
            return operation.all() && left == Shape.ROWS && right == Shape.ROWS ? Shape.ROWS : Shape.SELECTION;
        }
        return !operation.all() || left == Shape.SELECTION || right == Shape.SELECTION ? Shape.SELECTION : Shape.GROUPS;
    }
}
