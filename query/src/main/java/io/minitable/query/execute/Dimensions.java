package io.minitable.query.execute;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.estimate.Estimates;
import io.minitable.sql.rewrite.CommonUse;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.SubqueryKind;
import io.minitable.sql.tree.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/** Finds the scans that can read all of a sample of 100%, whatever the query's rate, because they are joined to a larger table. */
interface Dimensions {
    Dimensions NONE = _ -> OptionalLong.empty();

    /** About how many rows the table has, if its sample of 100% is ready and it is small enough to be a dimension. */
    OptionalLong rowsOf(Table.Stored table);

    /** Where the scans read, and the query that was rewritten for that. */
    record Choice(Origins origins, Estimates estimates) {}

    /**
     * Dimensions are read whole. The exception is one whose rows are one sample with a larger table's, as after a join on
     * their keys. That stays a sample, which is cheaper, unless the query might then be refused or takes a single value from it.
     * So does one whose rows a union puts together with a larger table's.
     */
    default Choice choose(Relation query, Origins sampled, Function<Origins, Estimates> estimator) {
        Set<Scan> joined = in(query, sampled, false);
        Set<Scan> all = in(query, sampled, true);
        Function<Set<Scan>, Choice> among = dimensions -> chooseAmong(dimensions, query, sampled, estimator);
        Optional<Choice> ofJoins = all.equals(joined) ? Optional.empty() : unlessRefused(() -> among.apply(joined));
        if (ofJoins.isEmpty()) {
            return among.apply(all);
        }
        Set<Scan> wider = Sets.union(joined, apart(all, ofJoins.get().estimates.sampledTogether()));
        return wider.equals(joined)
                ? ofJoins.get()
                : unlessRefused(() -> among.apply(wider)).orElse(ofJoins.get());
    }

    private static Choice chooseAmong(
            Set<Scan> dimensions, Relation query, Origins sampled, Function<Origins, Estimates> estimator) {
        Function<Set<Scan>, Choice> choice = whole -> {
            Origins origins = sampled.withDimensions(withTwins(whole, query));
            return new Choice(origins, estimator.apply(origins));
        };
        if (dimensions.isEmpty() || sampled.largestRate().isWhole()) {
            return choice.apply(dimensions);
        }
        Optional<Choice> partly = unlessRefused(() -> choice.apply(Set.of()))
                .map(asSamples -> apart(dimensions, asSamples.estimates.sampledTogether()))
                .filter(apart -> !apart.equals(dimensions))
                .flatMap(apart -> unlessRefused(() -> choice.apply(apart)));
        if (partly.isEmpty()) {
            return choice.apply(dimensions);
        }
        boolean looksUpValue = Trees.containsScalar(
                query,
                scalar -> scalar instanceof Subquery subquery
                        && subquery.kind() == SubqueryKind.SCALAR
                        && !Collections.disjoint(Trees.scans(subquery.relation()), dimensions));
        return looksUpValue || partly.get().estimates.mayRefuse()
                ? unlessRefused(() -> choice.apply(dimensions)).orElse(partly.get())
                : partly.get();
    }

    /** The uses of a common table can share their rows only if each reads whole what any of them does. */
    private static Set<Scan> withTwins(Set<Scan> whole, Relation query) {
        Set<Scan> all = new HashSet<>(whole);
        List<CommonUse> uses = CommonUse.allIn(query);
        for (CommonUse use : uses) {
            uses.stream()
                    .filter(other -> other.table() == use.table())
                    .forEach(other -> Streams.forEachPair(
                            Trees.scans(use.rows()).stream(), Trees.scans(other.rows()).stream(), (scan, twin) -> {
                                if (all.contains(scan)) {
                                    all.add(twin);
                                }
                            }));
        }
        return all;
    }

    /** The dimensions that share a sample with no table that must be sampled. */
    private static Set<Scan> apart(Set<Scan> dimensions, Set<Set<Scan>> sampledTogether) {
        Set<Scan> apart = new HashSet<>(dimensions);
        sampledTogether.stream().filter(scans -> !dimensions.containsAll(scans)).forEach(apart::removeAll);
        return apart;
    }

    private static Optional<Choice> unlessRefused(Supplier<Choice> choice) {
        try {
            return Optional.of(choice.get());
        } catch (MinitableException failure) {
            if (!failure.is(SqlState.FEATURE_NOT_SUPPORTED)) {
                throw failure;
            }
            return Optional.empty();
        }
    }

    private Set<Scan> in(Relation query, Origins origins, boolean acrossSetOperations) {
        Set<Scan> found = new HashSet<>();
        if (origins.rates().size() < 2) {
            return found;
        }
        Comparator<Scan> bySize = Comparator.comparingLong(
                        (Scan scan) -> rowsOf((Table.Stored) scan.table()).orElse(Long.MAX_VALUE))
                .thenComparing(scan -> scan.table().name());
        Relation _ = Trees.rewrite(query, operator -> {
            List<Scan> met = meetingAt(operator, acrossSetOperations).stream()
                    .filter(origins::isScaled)
                    .toList();
            met.stream()
                    .filter(scan -> met.stream().anyMatch(other -> bySize.compare(scan, other) < 0)
                            && rowsOf((Table.Stored) scan.table()).isPresent())
                    .forEach(found::add);
            return operator;
        });
        return found;
    }

    /** The scans below a join or a set operation, or below an operator with a subquery. */
    private static List<Scan> meetingAt(Relation operator, boolean acrossSetOperations) {
        List<Relation> subqueries = new ArrayList<>();
        Relation _ = Trees.mapSubqueries(operator, subquery -> {
            subqueries.add(subquery);
            return subquery;
        });
        return operator instanceof Relation.Join
                        || (acrossSetOperations && operator instanceof Relation.SetOperation)
                        || !subqueries.isEmpty()
                ? Trees.scans(operator)
                : List.of();
    }
}
