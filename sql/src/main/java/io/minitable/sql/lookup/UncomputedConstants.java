package io.minitable.sql.lookup;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.ComputeConstants;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import java.util.ArrayList;
import java.util.List;

/**
 * Constants that {@link ComputeConstants} has to leave to an engine, as in {@code hash = decode('c4ca', 'hex')}. They are looked up like
 * the rows of a subquery.
 */
final class UncomputedConstants {
    private UncomputedConstants() {}

    static boolean areIn(Relation operator) {
        return operator instanceof Relation.Filter filter
                && !demandsIn(Scalars.conjuncts(filter.condition()), new Variables())
                        .isEmpty();
    }

    /** One demand for all the comparisons, since together they may fix several columns of a key, and one for each {@code IN}. */
    static List<Demand> demandsIn(List<Scalar> conjuncts, Variables variables) {
        List<Scalar> computed = conjuncts.stream()
                .filter(conjunct -> conjunct.children().stream().anyMatch(ComputeConstants::isComputedConstant))
                .map(ComputeConstants::in)
                .toList();
        List<Demand> demands = new ArrayList<>();
        List<Match> matches = Match.eitherWayRound(computed).stream()
                .filter(match -> !Trees.variables(match.own()).isEmpty()
                        && ComputeConstants.isComputedConstant(match.supplied()))
                .toList();
        if (!matches.isEmpty()) {
            demands.add(new Demand(matches, Values.ONE_ROW, false));
        }
        for (Scalar condition : computed) {
            if (condition instanceof Call list && list.name().equals("in")) {
                List<Scalar> candidates =
                        list.arguments().subList(1, list.arguments().size());
                if (candidates.stream().anyMatch(ComputeConstants::isComputedConstant)
                        && Trees.variables(candidates).isEmpty()) {
                    Variable candidate =
                            variables.create("candidate", candidates.getFirst().type());
                    demands.add(new Demand(
                            List.of(new Match(list.arguments().getFirst(), "=", candidate)),
                            new Values(
                                    List.of(candidate),
                                    candidates.stream().map(List::of).toList()),
                            false));
                }
            }
        }
        return demands;
    }
}
