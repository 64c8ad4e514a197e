package io.minitable.sql.lookup;

import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** That only the rows of some relation matter which pass all the matches against one of the supplier's rows.
 *
 * @param nullWantsAll whether a supplied NULL makes every row matter, as {@code NULL NOT IN (…)} asks if there is any
 */
record Demand(List<Match> matches, Relation supplier, boolean nullWantsAll) {
    /** Nested queries that each use a column twice would otherwise double an expression at every level. */
    static final int MAX_EXPRESSION_SIZE = 200;

    /** What it says about an input, given how the columns are computed from that. Other columns' matches are left out. */
    private Demand below(Map<Variable, Scalar> definitions) {
        return new Demand(
                matches.stream()
                        .filter(match -> Match.isOver(match.own(), List.copyOf(definitions.keySet())))
                        .map(match -> match.withOwn(Trees.substitute(match.own(), definitions)))
                        .filter(match -> Trees.size(match.own()) <= MAX_EXPRESSION_SIZE)
                        .toList(),
                supplier,
                nullWantsAll);
    }

    static List<Demand> below(List<Demand> demands, Supplier<List<Binding>> columns) {
        if (demands.isEmpty()) {
            return demands;
        }
        Map<Variable, Scalar> definitions = Trees.definitions(columns.get());
        return demands.stream()
                .map(demand -> demand.below(definitions))
                .filter(demand -> !demand.matches.isEmpty())
                .toList();
    }
}
