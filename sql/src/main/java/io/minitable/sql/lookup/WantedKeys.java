package io.minitable.sql.lookup;

import com.google.common.collect.ImmutableMap;
import io.minitable.core.TableSchema;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.KeySelection;
import io.minitable.sql.rewrite.PushFiltersDown;
import io.minitable.sql.rewrite.SettleCommonTables;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Table;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The keys that one query needs of each table that it scans, which each {@link Lookup} may narrow further. */
public final class WantedKeys {
    private final Map<Scan, Set<Scalar>> conditions = new LinkedHashMap<>();
    private final Map<Scan, KeySelection> keys = new LinkedHashMap<>();
    private final List<Lookup> lookups = new ArrayList<>();

    /** That a column of a scan matters only where it equals one of another. */
    private record Crossing(Scan from, Variable supplied, Scan to, Variable own) {}

    /** Starts with what the conditions say, without reading a row. */
    public WantedKeys(BoundQuery query) {
        var demands = new Demands(PushFiltersDown.apply(SettleCommonTables.apply(query.relation())), query.variables());
        demands.conditions.forEach((scan, own) -> {
            Map<Variable, Scalar> generated = KeySelection.generatedIn(schemaOf(scan), scan.columns());
            Set<Scalar> known = new LinkedHashSet<>();
            own.stream()
                    .filter(Trees::isMovable)
                    .forEach(condition -> known.addAll(List.of(condition, Trees.substitute(condition, generated))));
            conditions.put(scan, known);
        });
        List<Crossing> crossings = new ArrayList<>();
        demands.byScan.forEach((scan, demand) -> {
            List<Variable> ofKey = Stream.concat(
                            schemaOf(scan).keyColumns().stream(), schemaOf(scan).generatedColumns().stream())
                    .map(scan.columns()::get)
                    .toList();
            List<Match> matches = demand.matches().stream()
                    .filter(match -> Match.isOver(match.own(), ofKey) && match.isOfOneType())
                    .toList();
            if (!matches.isEmpty()) {
                matches.forEach(
                        match -> crossingOf(scan, match, demand.supplier()).ifPresent(crossings::add));
                new Supply(
                                demand.supplier(),
                                matches.stream().map(Match::supplied).toList())
                        .relaxed()
                        .query(query.variables())
                        .ifPresent(rows -> lookups.add(new Lookup(
                                scan,
                                List.copyOf(conditionsOf(scan)),
                                new Demand(matches, rows, demand.nullWantsAll()))));
            }
        });
        for (boolean hasChanged = true; hasChanged; ) {
            hasChanged = crossings.stream().anyMatch(this::cross);
        }
        conditions.forEach(
                (scan, known) -> keys.put(scan, KeySelection.of(schemaOf(scan), scan.columns(), List.copyOf(known))));
    }

    /** Whether the query has a join, a subquery or {@link UncomputedConstants}, without which nothing is gained. */
    public static boolean mayNarrow(Relation query) {
        return Trees.contains(
                        query,
                        operator -> operator.inputs().size() > 1
                                || Trees.hasScalar(operator, Subquery.class::isInstance)
                                || UncomputedConstants.areIn(operator))
                && Trees.contains(
                        query, operator -> operator instanceof Scan scan && scan.table() instanceof Table.Stored);
    }

    private static TableSchema schemaOf(Scan scan) {
        return ((Table.Stored) scan.table()).schema();
    }

    private Set<Scalar> conditionsOf(Scan scan) {
        return conditions.getOrDefault(scan, Set.of());
    }

    private static Optional<Crossing> crossingOf(Scan scan, Match match, Relation supplier) {
        Supply supply = new Supply(supplier, List.of(match.supplied())).relaxed();
        return match.isEquality()
                        && Conditions.unwidened(match.own()) instanceof Variable own
                        && Conditions.unwidened(supply.values().getFirst()) instanceof Variable supplied
                        && own.type().equals(supplied.type())
                ? supply.scan().map(from -> new Crossing(from, supplied, scan, own))
                : Optional.empty();
    }

    /** What is known of one column alone holds for the other too. Returns whether any of it is new there. */
    private boolean cross(Crossing crossing) {
        return conditionsOf(crossing.to)
                .addAll(conditionsOf(crossing.from).stream()
                        .filter(condition -> Trees.variables(condition).equals(Set.of(crossing.supplied)))
                        .map(condition -> Trees.substitute(condition, Map.of(crossing.supplied, crossing.own)))
                        .toList());
    }

    /** For each scan of a stored table. */
    public Map<Scan, KeySelection> byScan() {
        return ImmutableMap.copyOf(keys);
    }

    public KeySelection of(Scan scan) {
        return keys.getOrDefault(scan, KeySelection.ALL);
    }

    /** Those that could still leave fewer keys. Their queries need only the keys that are wanted so far. */
    public List<Lookup> lookups() {
        return lookups.stream()
                .filter(lookup -> lookup.narrows(of(lookup.target())))
                .toList();
    }

    /** Takes all the keys that a lookup's rows have asked for. */
    public void narrow(Lookup lookup, KeySelection asked) {
        keys.put(lookup.target(), of(lookup.target()).within(asked));
        lookups.remove(lookup);
    }
}
