package io.minitable.planner;

import io.minitable.sql.fragment.Step;
import io.minitable.sql.function.Literals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The conditions of a join, sorted into the equalities that a server can look up, and the rest.
 *
 * @param keys the halves of the equalities that are computed from the rows
 * @param partners the halves that are computed from the side
 */
record JoinKeys(List<Step.Join.Key> keys, List<Scalar> partners, List<Scalar> rest) {
    static final JoinKeys NONE = new JoinKeys(List.of(), List.of(), List.of());

    /** A condition on the rows alone is a key too, which must equal true. */
    static JoinKeys of(List<Scalar> conditions, Relation side) {
        var sorted = new JoinKeys(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        List<Variable> columns = side.columns();
        for (Scalar condition : conditions) {
            if (Trees.isMovable(condition) && Collections.disjoint(Trees.variables(condition), columns)) {
                sorted.add(condition, false, Constant.TRUE);
            } else if (!sorted.addEquality(condition, columns)) {
                sorted.rest.add(condition);
            }
        }
        return sorted;
    }

    private boolean addEquality(Scalar condition, List<Variable> side) {
        Optional<List<Scalar>> strict = operands(condition, "=");
        List<Scalar> pair = strict.or(() ->
                        operands(condition, "not").flatMap(negated -> operands(negated.getFirst(), "is distinct from")))
                .orElse(List.of());
        if (pair.isEmpty() || !Trees.isMovable(condition) || !areComparable(pair.getFirst(), pair.getLast())) {
            return false;
        }
        for (List<Scalar> halves : List.of(pair, pair.reversed())) {
            Set<Variable> ofPartner = Trees.variables(halves.getLast());
            if (Collections.disjoint(Trees.variables(halves.getFirst()), side) && side.containsAll(ofPartner)) {
                add(halves.getFirst(), strict.isEmpty(), halves.getLast());
                return true;
            }
        }
        return false;
    }

    private void add(Scalar value, boolean matchesNull, Scalar partner) {
        keys.add(new Step.Join.Key(value, matchesNull));
        partners.add(partner);
    }

    private static Optional<List<Scalar>> operands(Scalar condition, String function) {
        return condition instanceof Call call && call.name().equals(function)
                ? Optional.of(call.arguments())
                : Optional.empty();
    }

    /** Whether they are equal just when their stored forms are. */
    private static boolean areComparable(Scalar one, Scalar other) {
        SqlType type = one.type();
        String stored = Literals.type(type);
        return GroupKeys.canIdentify(type)
                && stored.equals(Literals.type(other.type()))
                && !Set.of("FLOAT", "REAL", "DOUBLE").contains(stored);
    }
}
