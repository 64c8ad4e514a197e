package io.minitable.planner;

import static java.util.Objects.requireNonNull;

import io.minitable.estimate.Variant;
import io.minitable.sql.fragment.Broadcast;
import io.minitable.sql.fragment.Step;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** The relations that were taken out of a query to become {@link Side sides}. In the tree, a leaf stands for each. */
final class SideDrafts {
    /** No name of a read or of a recursive table starts so. */
    private static final String LEAF = "side ";

    /** Without keys, each row meets each of the side's. */
    private static final long MAX_CROSSED_ROWS = 64;

    /** A side that is computed from a sample is new with each watermark, and so is sent with each query. */
    private static final long MAX_SAMPLED_ROWS = 200_000;

    /** Beyond this, it is cheaper to keep the groups of both inputs at the gateway, if that is possible. */
    private static final long FEW_SAMPLED_ROWS = 10_000;
    /** These are known only once all the reads are done. */
    private static final Set<String> LATE_FUNCTIONS = Set.of("minitable_age_ms", "minitable_stale");

    private final Variables variables;
    private final Predicate<Scan> isSampled;
    private final boolean sendsGroups;
    private final Map<String, Draft> drafts = new HashMap<>();

    /** A side whose unused columns have not been dropped. */
    record Draft(Relation rows, Side.OnShards use) {}

    SideDrafts(Variables variables, Predicate<Scan> isSampled, boolean sendsGroups) {
        this.sendsGroups = sendsGroups;
        this.variables = variables;
        this.isSampled = isSampled;
    }

    Draft named(String name) {
        return requireNonNull(drafts.get(name));
    }

    /** Has the sides of sampled groups in this relation given up early, since the query has another good plan. */
    void keepSmall(Relation joined) {
        for (Relation operator : Trees.operators(joined)) {
            if (operator instanceof Relation.Raw leaf
                    && isLeaf(leaf)
                    && named(leaf.sql()).use.maxRows() == MAX_SAMPLED_ROWS) {
                Draft draft = named(leaf.sql());
                drafts.put(leaf.sql(), new Draft(draft.rows, draft.use.withMaxRows(FEW_SAMPLED_ROWS)));
            }
        }
    }

    static boolean isLeaf(Relation relation) {
        return relation instanceof Relation.Raw raw && raw.sql().startsWith(LEAF);
    }

    /** The step for a join whose right input is a leaf. */
    static Step.Join stepOf(Join join) {
        Relation.Raw leaf = (Relation.Raw) join.right();
        return new Step.Join(
                join.kind() == JoinKind.LEFT,
                Scalars.conjuncts(join.condition()).stream()
                        .map(Step.Join.Key::of)
                        .toList(),
                leaf.columns(),
                new Broadcast(leaf.sql(), List.of()));
    }

    /**
     * The rows joined to a leaf for the side, if that can be computed first. Only the keys are tested.
     *
     * @param variants those that probes above the join compare
     */
    Optional<Relation> join(Relation rows, JoinKind kind, Relation side, JoinKeys on, List<Variant> variants) {
        boolean readsSample = Trees.scans(side).stream().anyMatch(isSampled);
        if (!canComeFirst(side)
                || Trees.contains(side, Relation.Raw.class::isInstance)
                || (readsSample && !sendsGroups && !on.keys().isEmpty())) {
            return Optional.empty();
        }
        List<Binding> columns = new ArrayList<>();
        List<Variable> others = new ArrayList<>(side.columns());
        List<Scalar> conditions = new ArrayList<>();
        // A variant that lacks a key is given a row of NULLs under it. The query must see only the NULLs, so it gets
        // its own copy of a column that is also a key.
        boolean hidesKeys = kind == JoinKind.LEFT && readsSample && !variants.isEmpty();
        for (Scalar partner : on.partners()) {
            Binding key = !hidesKeys && partner instanceof Variable column && others.remove(column)
                    ? new Binding(column, column)
                    : variables.bind("key", partner);
            conditions.add(on.keys().get(columns.size()).test(key.variable()));
            columns.add(key);
        }
        columns.addAll(Binding.passThrough(others));
        long maxRows = on.keys().isEmpty() ? MAX_CROSSED_ROWS : readsSample ? MAX_SAMPLED_ROWS : Integer.MAX_VALUE;
        var draft = new Draft(
                new Project(side, columns),
                new Side.OnShards(
                        on.keys().size(), readsSample ? variants : List.of(), kind == JoinKind.LEFT, maxRows));
        String name = LEAF + drafts.size();
        drafts.put(name, draft);
        List<Variable> joined = Binding.variables(columns);
        if (draft.use.variants().isEmpty()) {
            return Optional.of(new Join(kind, rows, new Relation.Raw(name, joined), Scalars.and(conditions)));
        }
        Variable excluded = variables.create("excluded", SqlType.INTEGER);
        return Optional.of(new Filter(
                new Join(kind, rows, new Relation.Raw(name, Trees.append(joined, excluded)), Scalars.and(conditions)),
                Variant.admits(excluded)));
    }

    /** The columns in exactly the forms that their types stand for. */
    static Relation asStored(Relation rows, List<Variable> columns, Variables variables) {
        return new Project(
                rows,
                columns.stream()
                        .map(column -> variables.bind(
                                column.name(),
                                Numbers.isNumber(column.type()) ? Numbers.stored(column, column.type()) : column))
                        .toList());
    }

    static boolean canComeFirst(Relation side) {
        return Trees.outerVariables(side).isEmpty()
                && side.columns().stream()
                        .noneMatch(column -> column.type().kind().isArray())
                && !Trees.containsScalar(
                        side, scalar -> scalar instanceof Call call && LATE_FUNCTIONS.contains(call.name()));
    }
}
