package io.minitable.sql.estimate;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.syntax.Query.SetOperator;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides what a join or a set operation stands for. The hash picks the same keys in every table, so two samples that
 * meet on their whole keys are one sample, to be scaled once. Any other pair of rows is sampled with the square of the
 * probability, and is refused.
 */
record CheckJoins(Estimator estimator) {
    Lineage join(Join join) {
        Lineage left = estimator.visit(join.left());
        Lineage visited = estimator.within(left).visit(join.right());
        Lineage right = left.support() == null ? visited : visited.withoutSupport();
        List<Scalar> conditions = Scalars.conjuncts(join.condition());
        boolean isOnKey = left.key().isEquatedWith(right.key(), conditions);
        boolean isLateral = !Collections.disjoint(
                Trees.outerVariables(join.right()), join.left().columns());
        if (isLateral && left.shape().isRows() && right.readsSample() && !isOnKey) {
            throw Refusal.JOIN.error();
        }
        Shape shape = isOnKey ? shapeOnKey(join.kind(), left, right) : shape(join.kind(), left, right);
        RowKey key = isOnKey ? commonKey(join.kind(), left, right) : key(join.kind(), conditions, left, right);
        Lineage joined = new Lineage(
                        new Join(join.kind(), left.relation(), right.relation(), join.condition()),
                        shape,
                        key,
                        left.meanings(),
                        left.readsSample() || right.readsSample(),
                        left.support() == null ? right.support() : left.support())
                .withMeanings(isLateral && !left.key().isUniqueOn(List.of()) ? perGroup(right) : right.meanings());
        Scalar condition = estimator.reader(joined).readAnswer(join.condition()).scalar();
        joined = joined.with(new Join(join.kind(), left.relation(), right.relation(), condition));
        if (join.kind() == JoinKind.INNER) {
            joined = joined.given(conditions);
        }
        if (shape != Shape.PADDED_ROWS) {
            return joined;
        }
        return left.shape().isRows() ? markSides(joined, left, right) : markSides(joined, right, left);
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
            return Shape.GROUPS;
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
                || (side.shape() == Shape.LEADING_GROUPS && other.shape() != Shape.COMPLETE);
    }

    private static RowKey commonKey(JoinKind kind, Lineage left, Lineage right) {
        RowKey merged = left.key().merged(right.key());
        RowKey columns = switch (kind) {
            case LEFT -> left.key();
            case RIGHT -> right.key();
            case FULL -> left.key().coalesced(right.key());
            default -> merged;
        };
        return new RowKey(columns.parts(), merged.isUnique(), true);
    }

    private static RowKey key(JoinKind kind, List<Scalar> conditions, Lineage left, Lineage right) {
        boolean byLeft = left.shape().isRows() || !right.shape().isRows();
        Lineage other = byLeft ? right : left;
        RowKey key = byLeft ? left.key() : right.key();
        if (!key.isSampled() && (byLeft ? kind.keepsRight() : kind.keepsLeft())) {
            return RowKey.UNKNOWN;
        }
        return other.key().isFixedBy(conditions, other.relation().columns()) ? key : key.repeated();
    }

    Lineage setOperation(SetOperation operation) {
        Lineage left = estimator.visit(operation.left()).withoutSupport();
        Lineage right = estimator.visit(operation.right()).withoutSupport();
        List<Variable> leftColumns = left.relation().columns();
        List<Variable> rightColumns = right.relation().columns();
        List<Binding> renaming = new ArrayList<>();
        Map<Variable, Meaning> meanings = new HashMap<>();
        for (int i = 0; i < leftColumns.size(); i++) {
            renaming.add(new Binding(operation.columns().get(i), leftColumns.get(i)));
            meanings.put(
                    operation.columns().get(i),
                    left.meaningOf(leftColumns.get(i)).or(right.meaningOf(rightColumns.get(i))));
        }
        boolean isOnKey = left.shape() == Shape.ROWS
                && right.shape() == Shape.ROWS
                && left.key().isEquatedWith(right.key(), RowKey.equalities(leftColumns, rightColumns));
        RowKey key = isOnKey ? left.key().projected(renaming).unlabelled() : RowKey.UNKNOWN;
        return new Lineage(
                new SetOperation(
                        operation.operator(), operation.all(), left.relation(), right.relation(), operation.columns()),
                isOnKey ? Shape.ROWS : shape(operation, left.shape(), right.shape()),
                operation.operator() == SetOperator.UNION ? key.repeated() : key,
                meanings,
                left.readsSample() || right.readsSample(),
                null);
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
