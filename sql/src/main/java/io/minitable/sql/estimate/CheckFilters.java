package io.minitable.sql.estimate;

import io.minitable.sql.estimate.Meaning.Kind;
import io.minitable.sql.estimate.ScalarReader.Read;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.ArrayList;
import java.util.List;

/** Decides what the rows that pass some conditions stand for, and casts doubt on conditions that use estimates. */
record CheckFilters(Scaling scaling, ScalarReader reader) {
    Lineage apply(List<Scalar> conditions) {
        Lineage rows = reader.input();
        List<Scalar> rewritten = new ArrayList<>();
        Shape shape = rows.shape();
        boolean picksGroups = false;
        boolean picksByOwnEstimate = false;
        boolean readsSample = rows.readsSample();
        for (Scalar condition : conditions) {
            Read read = reader.readAnswer(condition);
            Kind kind = read.meaning().kind();
            if (kind == Kind.PADDING && (shape == Shape.PADDED_ROWS || isNullTest(condition))) {
                throw Refusal.AGGREGATE_OF_PADDING.error();
            }
            if (shape == Shape.PADDED_ROWS && Padding.isNothing(read)) {
                shape = Shape.ROWS;
            } else if (kind == Kind.POSITIONAL) {
                checkPosition(condition);
                shape = Shape.SELECTION;
            } else if (shape.isGroups() && Cuts.keepsLeaders(condition, reader)) {
                shape = Shape.LEADING_GROUPS;
            } else if (read.meaning().isPerGroup()
                    && shape == Shape.COMPLETE
                    && !rows.key().isUniqueOn(List.of())) {
                shape = Shape.GROUPS;
            }
            picksGroups |= kind.compareTo(Kind.RANK) > 0 || kind == Kind.PADDING;
            picksByOwnEstimate |= read.meaning().isPerGroup();
            readsSample |= kind.isEstimate();
            rewritten.add(
                    read.meaning().isPerGroup()
                            ? Variant.suspect(ThinGroups.doubtedForEachRow(read.scalar(), scaling))
                            : read.scalar());
        }
        Relation input = rows.relation();
        if (picksGroups && rows.shape().isGroups()) {
            input = (shape == Shape.GROUPS
                            ? ThinGroups.picked(rows, Probe.Test.FILLED_IF_TESTED)
                            : ThinGroups.doubted(rows))
                    .relation();
        }
        Relation passed =
                Conditions.filter(picksByOwnEstimate ? ThinGroups.doubtedForEachRow(input, scaling) : input, rewritten);
        if (Lookups.isByForeignKeys(rows, conditions, reader)) {
            passed = Lookups.ofManyKeys(passed);
        }
        return new Lineage(passed, shape, rows.key(), rows.meanings(), readsSample, rows.support()).given(conditions);
    }

    private static boolean isNullTest(Scalar condition) {
        return condition instanceof Call call && call.name().equals("is null");
    }

    /** The first rows by some order may be listed. A condition that skips rows is an {@code OFFSET}. */
    private void checkPosition(Scalar condition) {
        Conditions.comparison(condition)
                .filter(comparison ->
                        comparison.operand().type().isInteger() && comparison.constant() instanceof Number)
                .filter(comparison -> Conditions.unwidened(comparison.operand()) instanceof Variable)
                .ifPresent(comparison -> {
                    double place = ((Number) comparison.constant()).doubleValue();
                    boolean skipsRows = switch (comparison.operator()) {
                        case "=", ">=" -> place > 1;
                        case ">", "<>" -> place >= 1;
                        default -> false;
                    };
                    if (skipsRows) {
                        throw Refusal.POSITION.error();
                    }
                });
    }
}
