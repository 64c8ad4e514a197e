package io.minitable.planner;

import io.minitable.estimate.Formula;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.lower.LowerForDuckDb;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Table;
import io.minitable.sql.tree.Variables;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Makes a side of each part of a final query that is computed from dimensions alone, so that the gateway can keep it. A side has
 * no order, so a sort or a set stays above it.
 *
 * <pre>
 * Join(groups of a sample, Filter(read of a dimension))  →  Join(groups of a sample, side)
 * </pre>
 */
final class KeepDimensions {
    private final Variables variables;
    private final Set<Table> sampledDimensions;
    private int sideCount;

    KeepDimensions(Variables variables, Set<Table> sampledDimensions) {
        this.variables = variables;
        this.sampledDimensions = sampledDimensions;
    }

    JoinedPlan apply(JoinedPlan joined) {
        List<Read> reads = joined.plan().reads();
        Set<String> dimensions =
                reads.stream().filter(this::isOfDimension).map(Read::name).collect(Collectors.toSet());
        if (dimensions.isEmpty()) {
            return joined;
        }
        List<Side> sides = new ArrayList<>(joined.sides());
        Relation finalQuery = extract(joined.plan().finalQuery(), reads, dimensions, sides);
        return new JoinedPlan(new Plan(readsOf(finalQuery, reads), finalQuery), sides);
    }

    private boolean isOfDimension(Read read) {
        return switch (read) {
            case Read.Virtual _ -> false;
            // A few keys are looked up as quickly as their tablets are asked whether they have changed.
            case Read.Rows rows -> !rows.isPoints() && !rows.ranges().isEmpty();
            case Read.Partial partial ->
                partial.fragment().joins().isEmpty()
                        && partial.fragment().scalars().stream().allMatch(Trees::isMovable)
                        && (partial.rate() == null
                                || (partial.rate().isWhole() && sampledDimensions.contains(partial.table())));
        };
    }

    private Relation extract(Relation relation, List<Read> reads, Set<String> dimensions, List<Side> sides) {
        Set<String> leaves = leavesOf(relation);
        if (leaves.stream().noneMatch(dimensions::contains)) {
            return relation;
        }
        if (!dimensions.containsAll(leaves)
                || relation.columns().isEmpty()
                || !SideDrafts.canComeFirst(relation)
                || LowerForDuckDb.hasOrder(relation)
                || Trees.containsScalar(
                        relation, scalar -> Scalars.isVolatile(scalar) || Formula.needsGateway(scalar))) {
            return Trees.mapChildren(relation, child -> extract(child, reads, dimensions, sides));
        }
        String name = "kept_" + ++sideCount;
        var plan = new Plan(readsOf(relation, reads), SideDrafts.asStored(relation, relation.columns(), variables));
        sides.add(new Side(name, new JoinedPlan(CanonicalPlan.of(plan)), null, true));
        return new Relation.Raw(name, relation.columns());
    }

    private static List<Read> readsOf(Relation relation, List<Read> reads) {
        Set<String> leaves = leavesOf(relation);
        return reads.stream().filter(read -> leaves.contains(read.name())).toList();
    }

    private static Set<String> leavesOf(Relation relation) {
        Set<String> names = new HashSet<>();
        Relation _ = Trees.rewrite(relation, operator -> {
            if (operator instanceof Relation.Raw leaf) {
                names.add(leaf.sql());
            }
            return operator;
        });
        return names;
    }
}
