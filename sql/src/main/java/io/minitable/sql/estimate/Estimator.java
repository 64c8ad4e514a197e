package io.minitable.sql.estimate;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.KeySelection;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Recursion;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Relation.Unnest;
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Walks a query from its tables up, giving each operator to the rewrite or the rule for its kind.
 *
 * @param outerRows the rows that a subquery is evaluated for
 */
record Estimator(Scaling scaling, Predicate<Scan> isSampled, List<Lineage> outerRows) {
    Lineage visit(Relation relation) {
        return switch (relation) {
            case Scan scan -> scan(scan);
            case Filter filter -> filter(filter, visit(filter.input()));
            case Project project -> project(project, visit(project.input()));
            case Aggregation aggregation ->
                new ScaleAggregates(scaling, reader(visit(aggregation.input()))).apply(aggregation);
            case Windowing windowing -> new ScaleWindows(scaling, reader(visit(windowing.input()))).apply(windowing);
            case Join join -> new CheckJoins(this).join(join);
            case SetOperation operation -> new CheckJoins(this).setOperation(operation);
            case Limit limit -> limit(limit, visit(limit.input()));
            case Sort sort -> sameRows(sort, visit(sort.input()));
            case Unnest unnest -> unnest(sameRows(unnest, visit(unnest.input())));
            case Recursion recursion -> recursion(recursion);
            case Values values ->
                sameRows(
                        values,
                        Lineage.complete(
                                values, values.rows().size() > 1 ? RowKey.UNKNOWN : RowKey.of(List.of(), false)));
            case Relation.Raw raw -> Lineage.complete(raw, RowKey.UNKNOWN);
        };
    }

    /** The estimator for what is evaluated once for each of these rows. */
    Estimator within(Lineage outer) {
        return new Estimator(scaling, isSampled, Trees.append(outerRows, outer));
    }

    /** An estimate for each group stays one inside a subquery or a lateral join that refers to it. */
    Optional<Meaning> perGroupMeaningOf(Variable variable) {
        return outerRows.stream()
                .map(outer -> outer.meaningOf(variable))
                .filter(Meaning::isPerGroup)
                .findFirst();
    }

    ScalarReader reader(Lineage input) {
        return new ScalarReader(within(input), input, new IdentityHashMap<>());
    }

    private Lineage scan(Scan scan) {
        if (!(scan.table() instanceof Table.Stored stored)) {
            return Lineage.complete(scan, RowKey.UNKNOWN);
        }
        boolean sampled = isSampled.test(scan);
        RowKey key = RowKey.of(
                stored.schema().keyColumns().stream().map(scan.columns()::get).toList(), sampled);
        return new Lineage(scan, sampled ? Shape.ROWS : Shape.COMPLETE, key, Map.of(), sampled, null);
    }

    private Lineage filter(Filter filter, Lineage input) {
        List<Scalar> conditions = Scalars.conjuncts(filter.condition());
        boolean isOneKey = input.shape() == Shape.ROWS
                && (looksUpSampledKey(filter.input(), conditions)
                        || outerRows.stream().anyMatch(outer -> input.key().isEquatedWith(outer.key(), conditions)));
        // All the rows of a sampled key are in the sample.
        Lineage rows =
                isOneKey ? Lineage.complete(input.relation(), input.key()).withMeanings(input.meanings()) : input;
        ScalarReader reader = reader(rows);
        List<Scalar> rewritten = new ArrayList<>();
        Shape shape = rows.shape();
        for (Scalar condition : conditions) {
            ScalarReader.Read read = reader.readCondition(condition);
            rewritten.add(read.scalar());
            if (read.meaning().kind() == Meaning.Kind.PADDING) {
                throw Refusal.AGGREGATE_OF_PADDING.error();
            }
            if (shape == Shape.PADDED_ROWS && Padding.isNothing(read)) {
                shape = Shape.ROWS;
            } else if (read.meaning().kind() == Meaning.Kind.POSITIONAL) {
                shape = Shape.SELECTION;
            } else if (read.meaning().isPerGroup()
                    && shape == Shape.COMPLETE
                    && !rows.key().isUniqueOn(List.of())) {
                shape = Shape.GROUPS;
            }
        }
        return rows.with(Conditions.filter(rows.relation(), rewritten))
                .with(shape)
                .given(conditions);
    }

    private boolean looksUpSampledKey(Relation input, List<Scalar> conditions) {
        if (!(input instanceof Scan scan && scan.table() instanceof Table.Stored stored)) {
            return false;
        }
        KeySelection selection = KeySelection.of(stored.schema(), scan.columns(), conditions);
        if (!selection.isPoints() || selection.ranges().size() != 1) {
            return false;
        }
        if (!scaling.rate().hashes().contains(selection.keys().getFirst().hash())) {
            throw Refusal.KEY_OUTSIDE_SAMPLE.error();
        }
        return true;
    }

    private Lineage project(Project project, Lineage input) {
        Map<Variable, Meaning> meanings = new HashMap<>();
        List<Binding> bindings = reader(input).readAll(project.bindings(), meanings);
        Variable support = input.support();
        if (support != null) {
            bindings = Trees.append(bindings, new Binding(support, support));
        }
        return new Lineage(
                new Project(input.relation(), bindings),
                input.shape(),
                input.key().projected(bindings),
                meanings,
                input.readsSample(),
                support);
    }

    private Lineage limit(Limit limit, Lineage input) {
        Lineage limited = sameRows(limit, input);
        if (input.shape() == Shape.COMPLETE || (limit.count() == Long.MAX_VALUE && limit.offset() == 0)) {
            return limited;
        }
        if (!input.shape().isGroups()) {
            boolean isLeading = input.shape() == Shape.SELECTION && ranksByTotal(limit, input, true);
            return limited.with(isLeading ? Shape.LEADING_GROUPS : Shape.SELECTION);
        }
        // The smallest groups of a sample are not the source's, which it mostly lacks.
        if (ranksByTotal(limit, input, false)) {
            return limited.with(Shape.SELECTION);
        }
        return limited.with(ranksByTotal(limit, input, true) ? Shape.LEADING_GROUPS : input.shape());
    }

    private static boolean ranksByTotal(Limit limit, Lineage input, boolean descending) {
        return limit.input() instanceof Sort sort
                && sort.keys().getFirst().descending() == descending
                && sort.keys().getFirst().value() instanceof Variable first
                && input.meaningOf(first).kind() == Meaning.Kind.TOTAL;
    }

    private static Lineage unnest(Lineage unnested) {
        return unnested.with(unnested.key().repeated()).withoutSupport();
    }

    private Lineage sameRows(Relation operator, Lineage input) {
        ScalarReader reader = reader(input);
        return input.with(operator.map(
                _ -> input.relation(), scalar -> reader.read(scalar).scalar()));
    }

    private Lineage recursion(Recursion recursion) {
        if (Trees.scans(recursion).stream().anyMatch(isSampled)) {
            throw Refusal.RECURSION.error();
        }
        return Lineage.complete(recursion.map(input -> visit(input).relation(), scalar -> scalar), RowKey.UNKNOWN);
    }
}
