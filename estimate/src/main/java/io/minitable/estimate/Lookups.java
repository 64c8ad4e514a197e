package io.minitable.estimate;

import io.minitable.core.Key;
import io.minitable.core.Rate;
import io.minitable.estimate.Probe.Test;
import io.minitable.rpc.cluster.KeptTimes;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.KeySelection;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Table;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Judges conditions that pick sampled rows by their keys. A key outside the sample says nothing about its row. */
final class Lookups {
    /** A key of several columns gets the last test that any of them needs. */
    private static final List<Test> TESTS = List.of(Test.ENOUGH_KEYS, Test.NOT_EMPTY, Test.ENOUGH_KEYS_OF_GROUPS);

    private Lookups() {}

    /** Whether the conditions name keys that are all sampled. A few keys of which some are not are refused. */
    static boolean areAllSampled(Relation input, List<Scalar> conditions, Rate rate) {
        if (!(input instanceof Scan scan && scan.table() instanceof Table.Stored stored) || scan.hasSitesOfAnySize()) {
            return false;
        }
        Set<Key> keys = (stored.isHistory()
                        ? sourceKeysNamedBy(conditions, scan, stored)
                        : keysNamedBy(conditions, scan, stored))
                .orElse(Set.of());
        long sampled =
                keys.stream().filter(key -> rate.hashes().contains(key.hash())).count();
        if (sampled < Math.min(keys.size(), ThinGroups.ROWS)) {
            throw Refusal.KEY_OUTSIDE_SAMPLE.error();
        }
        return !keys.isEmpty() && sampled == keys.size();
    }

    private static Optional<Set<Key>> keysNamedBy(List<Scalar> conditions, Scan scan, Table.Stored table) {
        KeySelection selection = KeySelection.of(table.schema(), scan.columns(), conditions);
        return selection.isPoints() ? Optional.of(Set.copyOf(selection.keys())) : Optional.empty();
    }

    /** The keys of a history's source that the conditions name, together or in every alternative of one of them. */
    private static Optional<Set<Key>> sourceKeysNamedBy(List<Scalar> conditions, Scan history, Table.Stored table) {
        Optional<Set<Key>> named = keysNamedBy(atOneTime(history, conditions), history, table);
        if (named.isPresent()) {
            return named.map(keys -> keys.stream().map(KeptTimes::sourceKeyOf).collect(Collectors.toSet()));
        }
        List<Scalar> common = conditions.stream()
                .filter(condition -> !Logic.isCall(condition, "or"))
                .toList();
        return conditions.stream()
                .filter(condition -> Logic.isCall(condition, "or"))
                .flatMap(choice -> sourceKeysNamedByEach(choice.children(), common, history, table).stream())
                .findFirst();
    }

    private static Optional<Set<Key>> sourceKeysNamedByEach(
            List<Scalar> alternatives, List<Scalar> common, Scan history, Table.Stored table) {
        Set<Key> keys = new HashSet<>();
        for (Scalar alternative : alternatives) {
            List<Scalar> conditions = new ArrayList<>(Scalars.conjuncts(alternative));
            conditions.addAll(common);
            Optional<Set<Key>> named = sourceKeysNamedBy(conditions, history, table);
            if (named.isEmpty()) {
                return named;
            }
            keys.addAll(named.get());
        }
        return Optional.of(keys);
    }

    /** A key of a history's source is sampled at all times or at none, so any time stands for those that are asked for. */
    private static List<Scalar> atOneTime(Scan history, List<Scalar> conditions) {
        Variable asOf = history.columns().getFirst();
        return Trees.append(
                conditions.stream()
                        .filter(condition -> !Trees.variables(condition).contains(asOf))
                        .toList(),
                Scalars.compare("=", asOf, Scalars.constant(Instant.EPOCH, asOf.type())));
    }

    /**
     * What must be asked of the rows that are found, if the conditions set their whole sampled key to values from elsewhere.
     *
     * @param joined the other side, if they are the conditions of a join
     */
    static Optional<Test> testOf(Lineage rows, List<Scalar> conditions, ScalarReader reader, List<Lineage> joined) {
        if (rows.shape() != Shape.ROWS) {
            return Optional.empty();
        }
        List<Scalar> equalities = new ArrayList<>();
        for (Test test : TESTS) {
            conditions.stream()
                    .filter(condition -> testOf(condition, rows, reader, joined).equals(Optional.of(test)))
                    .forEach(condition -> equalities.addAll(equalitiesIn(condition)));
            if (rows.key().isLookedUpBy(equalities, rows.relation().columns())) {
                return Optional.of(test);
            }
        }
        return Optional.empty();
    }

    /** There is none if the values are sampled keys themselves. */
    private static Optional<Test> testOf(Scalar condition, Lineage rows, ScalarReader reader, List<Lineage> joined) {
        List<Lineage> sources = sourcesOf(condition, reader, joined);
        if (sources.stream()
                .anyMatch(source -> source.key().isSampled() && source.key().followsFrom(source.ownColumns()))) {
            return Optional.empty();
        }
        if (sources.stream().anyMatch(source -> hasOwnExtreme(source, condition, rows))) {
            return Optional.of(Test.NOT_EMPTY);
        }
        return Optional.of(
                sources.stream().anyMatch(Lookups::isRanking) ? Test.ENOUGH_KEYS_OF_GROUPS : Test.ENOUGH_KEYS);
    }

    /** The samples that the condition takes values from. */
    private static List<Lineage> sourcesOf(Scalar condition, ScalarReader reader, List<Lineage> joined) {
        List<Lineage> sources = new ArrayList<>(joined);
        Scalar _ = Trees.replace(condition, part -> {
            if (part instanceof Subquery subquery) {
                sources.add(reader.inner(subquery));
            }
            return part;
        });
        sources.removeIf(source -> !source.readsSample());
        return sources;
    }

    /**
     * The groups of one table may be looked up in another by something that is unique there, though the query does not show it,
     * such as {@code lower(host)}. Only the rows that are found can tell that from a listing of each group's many rows.
     */
    static Relation withMatchesTested(
            Relation found, Lineage rows, List<Scalar> conditions, ScalarReader reader, List<Lineage> joined) {
        if (rows.shape() != Shape.ROWS || reader.nested().scaling().rate().isWhole()) {
            return found;
        }
        List<Variable> own = rows.relation().columns();
        List<Scalar> matched = conditions.stream()
                .filter(condition -> sourcesOf(condition, reader, joined).stream()
                        .anyMatch(
                                source -> isRanking(source) && !tablesOf(source).containsAll(tablesOf(rows))))
                .flatMap(condition -> equalitiesIn(condition).stream())
                .map(RowPath::equated)
                .filter(pair -> pair.stream()
                        .anyMatch(side -> !Trees.isMovable(side) || !own.containsAll(Trees.variables(side))))
                .flatMap(List::stream)
                .filter(side -> Trees.isMovable(side)
                        && !Trees.variables(side).isEmpty()
                        && own.containsAll(Trees.variables(side)))
                .toList();
        return matched.isEmpty()
                ? found
                : Probe.of(Test.SEVERAL_MATCHES, found, matched, List.of(Scalars.integer(1)), List.of())
                        .attached();
    }

    /** Judges what {@link #withMatchesTested} asks. */
    static boolean findOneEach(Summary summary) {
        double lone = (double) summary.buckets().stream()
                .filter(match -> summary.value(match, 0) == 1)
                .count();
        return summary.buckets().isEmpty()
                || lone > ThinGroups.NEARLY_ALL * summary.buckets().size();
    }

    /** Rows that are aggregated are estimated fairly, however few each group has. */
    static Relation withoutTestsOfListing(Relation aggregated) {
        return Trees.rewrite(
                aggregated,
                operator -> Probe.at(operator)
                        .filter(probe -> probe.test() == Test.SEVERAL_MATCHES)
                        .map(Probe::rows)
                        .orElse(operator));
    }

    /** As in {@code id = (SELECT max(id) …)}, where the sample's own greatest key is found. */
    private static boolean hasOwnExtreme(Lineage source, Scalar condition, Lineage rows) {
        boolean isSubquery = Scalars.contains(condition, Subquery.class::isInstance);
        return source.ownColumns().stream()
                        .filter(column ->
                                isSubquery || Trees.variables(condition).contains(column))
                        .anyMatch(column -> source.meaningOf(column).kind().isExtreme())
                && !Collections.disjoint(tablesOf(source), tablesOf(rows));
    }

    private static List<Table> tablesOf(Lineage rows) {
        return Trees.scans(rows.relation()).stream().map(Scan::table).toList();
    }

    private static boolean isRanking(Lineage groups) {
        return groups.shape() == Shape.LEADING_GROUPS
                || (groups.shape() == Shape.GROUPS
                        && groups.meanings().values().stream()
                                .anyMatch(meaning -> meaning.kind().isEstimate()));
    }

    private static List<Scalar> equalitiesIn(Scalar condition) {
        List<Scalar> equalities = new ArrayList<>();
        if (condition instanceof Subquery list && RowPath.isMembership(list)) {
            return RowKey.equalities(list.operands(), list.relation().columns());
        } else if (condition instanceof Subquery search) {
            Relation _ = Trees.rewrite(search.relation(), operator -> {
                if (operator instanceof Filter filter) {
                    equalities.addAll(Scalars.conjuncts(filter.condition()));
                }
                return operator;
            });
            return equalities;
        }
        List<Scalar> pair = condition instanceof Call call && call.name().equals("equals any")
                ? call.arguments()
                : RowPath.equated(condition);
        return pair.isEmpty() ? pair : RowKey.equalities(pair.subList(0, 1), pair.subList(1, 2));
    }

    /** Many keys may be counted like any other rows, if enough of them are sampled. */
    static Relation tested(Relation found, Test test, Estimator estimator) {
        if (test != Test.NOT_EMPTY && !Trees.outerVariables(found).isEmpty()) {
            throw Refusal.KEY_OUTSIDE_SAMPLE.error();
        }
        // An aggregate of sites counts them anyway, and leaves their rows on the shards.
        boolean isAskedAbove = test == Test.ENOUGH_KEYS
                && estimator.isAggregated()
                && estimator.scaling().hasSitesOfAnySize(found);
        return isAskedAbove ? found : Probe.counting(test, found);
    }

    /** A list of groups would lose those whose keys the other table's sample lacks, however many are left. */
    static void refuseListing(Relation rows) {
        if (Probe.allIn(rows).stream().anyMatch(probe -> probe.test() == Test.ENOUGH_KEYS_OF_GROUPS)) {
            throw Refusal.GROUPS_OUTSIDE_SAMPLE.error();
        }
    }
}
