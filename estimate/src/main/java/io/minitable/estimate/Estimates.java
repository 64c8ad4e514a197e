package io.minitable.estimate;

import io.minitable.core.Rate;
import io.minitable.estimate.Meaning.Kind;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A query that is ready to run on samples.
 *
 * @param relation after the query's own columns it may have the sampled rows of each row's group, and then the fewest that one of the row's figures {@linkplain Support rests on}
 * @param hasSupport whether it has the first of those
 * @param mayLackRows whether the source may give rows that the sample does not
 * @param anyRowsWanted how many rows it must give, if {@linkplain PartialAnswers#anyRowsWanted any so many} will do
 * @param estimatedColumns the positions of the columns that have a sampling error, unlike keys, ranks and the sample's own extremes
 * @param labelColumns the positions of those that are no estimates, and so tell its rows apart
 * @param byHalves those whose intervals come from halves of the sample
 * @param listsBareTotals whether it lists groups with scaled totals and no bounds, which {@link LoneGroups} must not mostly be, and no probe sees to that
 * @param seriesLabels the columns that tell its series apart, if its groups are spans of time
 * @param keySurveys what may be asked of the tables if it lists a few lone groups with such totals
 * @param caveats what the analyst must be told
 * @param steps what was done to each aggregate, for {@code EXPLAIN}
 * @param inquiry what the bounds would like to know. Given the answers, the rewrite gives better ones.
 * @param splitScans the scans whose rows a {@link Probe} needs in hash parts
 * @param sampledTogether the sets of scans whose rows make up one sample, since they meet on their keys or in a {@code UNION ALL}
 */
public record Estimates(
        Relation relation,
        boolean hasSupport,
        boolean mayLackRows,
        OptionalLong anyRowsWanted,
        Set<Integer> estimatedColumns,
        List<Integer> labelColumns,
        MissingIntervals.Columns byHalves,
        boolean listsBareTotals,
        Optional<List<Integer>> seriesLabels,
        List<KeySurvey> keySurveys,
        Set<Caveat> caveats,
        List<String> steps,
        Inquiry inquiry,
        Set<Scan> splitScans,
        Set<Set<Scan>> sampledTogether) {
    /**
     * Rewrites a query in which the scans that pass the test read a sample of this rate, and stand for their tables. A sample
     * of all the rows gets the same plan and the same probes as any other, unless a smaller one would be refused.
     */
    public static Estimates of(
            Relation query,
            Variables variables,
            Rate rate,
            Predicate<Scan> isSampled,
            Findings findings,
            Scrutiny scrutiny) {
        try {
            return rewrite(query, variables, rate, isSampled, findings, scrutiny);
        } catch (Unsettled refusal) {
            if (!rate.isWhole()) {
                throw refusal;
            }
            return rewrite(query, variables, rate, _ -> false, findings, scrutiny);
        }
    }

    /** The same for a query that is not {@linkplain GaugedQuery gauged}. */
    public static Estimates of(
            Relation query, Variables variables, Rate rate, Predicate<Scan> isSampled, Findings findings) {
        return of(query, variables, rate, isSampled, findings, Scrutiny.FIXED_RATE);
    }

    /** All that bears on the answer, apart from the relation. Two rewritings can be compared by it. */
    public List<Object> conclusions() {
        return List.of(
                hasSupport,
                mayLackRows,
                anyRowsWanted,
                estimatedColumns,
                labelColumns,
                byHalves,
                listsBareTotals,
                seriesLabels,
                keySurveys,
                caveats,
                inquiry.questions(),
                splitScans,
                sampledTogether);
    }

    /** Whether the sampled rows may yet show that the query must be refused. */
    public boolean mayRefuse() {
        return !Probe.allIn(relation).isEmpty() || Trees.containsScalar(relation, Refusal::mayBeRaisedBy);
    }

    private static Estimates rewrite(
            Relation query,
            Variables variables,
            Rate rate,
            Predicate<Scan> isSampled,
            Findings findings,
            Scrutiny scrutiny) {
        var inquiry = new Inquiry(query, findings, isSampled, scrutiny != Scrutiny.FIXED_RATE);
        var scaling = new Scaling(query, variables, rate, inquiry, true);
        Lineage result = new Estimator(scaling, isSampled).visit(query);
        if (scaling.wouldRoundTwice()) {
            scaling = new Scaling(query, variables, rate, inquiry, false);
            result = new Estimator(scaling, isSampled).visit(query);
            result = result.with(rounded(result.relation(), variables));
        }
        Relation listed = listed(result, query.columns(), scaling);
        PartialAnswers.checkLists(query, result, scaling, scrutiny == Scrutiny.BEST);
        Relation supported = new Support(scaling)
                .addedTo(
                        new Extrapolation(variables).apply(listed),
                        query.columns().size());
        List<Integer> estimated =
                positionsOf(result, query, kind -> kind.isEstimate() && !kind.isPlace() && !kind.isExtreme());
        AllowedBounds allowed = scaling.allowedBounds();
        MissingIntervals.Columns byHalves = scrutiny == Scrutiny.BEST && scaling.isJudged()
                ? MissingIntervals.among(
                        supported,
                        position -> estimated.contains(position)
                                && allowed.admitHalves(query.columns().get(position)))
                : MissingIntervals.Columns.NONE;
        Relation probed = MissingIntervals.probed(MissingIntervals.opened(supported), byHalves, result, scaling);
        Relation relation = DeferChecks.apply(scaling.borrowed().supplied(Probe.pruned(probed)));
        Set<Scan> split = Probe.allIn(relation).stream()
                .filter(Probe::comparesHalves)
                .flatMap(probe -> Trees.scans(probe.rows()).stream())
                .filter(isSampled.and(Predicate.not(scaling::isLookup)))
                .collect(Collectors.toSet());

        return new Estimates(
                new FollowTails(inquiry, variables).apply(relation),
                result.support() != null,
                result.shape() != Shape.COMPLETE,
                PartialAnswers.anyRowsWanted(query),
                Set.copyOf(estimated),
                positionsOf(result, query, kind -> !kind.isEstimate()),
                byHalves,
                scaling.hasBareTotals(result) && !LoneGroups.areProbed(result),
                LoneGroups.seriesLabels(result, query.columns().size(), scaling),
                scaling.groupingOf(result)
                        .filter(groups -> groups.mayBeLone() && !rate.isWhole())
                        .map(Grouping::surveys)
                        .orElse(List.of()),
                rate.isWhole() ? Set.of() : scaling.caveats(),
                rate.isWhole() ? List.of() : scaling.steps(),
                inquiry,
                split,
                scaling.sampledTogether());
    }

    private static List<Integer> positionsOf(Lineage result, Relation query, Predicate<Kind> test) {
        List<Variable> columns = query.columns();
        return IntStream.range(0, columns.size())
                .filter(i -> test.test(result.meaningOf(columns.get(i)).kind()))
                .boxed()
                .toList();
    }

    /**
     * Groups may be listed with their own estimates, however they were picked. But an estimate that is shown without its
     * group, as in the size of the largest, is a statistic of all the groups.
     */
    private static Relation listed(Lineage result, List<Variable> columns, Scaling scaling) {
        if (result.shape() == Shape.PADDED_ROWS) {
            throw Refusal.AGGREGATE_OF_PADDING.error();
        }
        Relation rows = result.relation();
        if (result.shape() == Shape.ROWS || result.shape() == Shape.SELECTION) {
            Lookups.refuseListing(rows);
            if (scaling.hasSitesOfAnySize(rows)) {
                scaling.note(Caveat.SITES);
            }
        } else {
            rows = Lookups.withoutTestsOfListing(rows);
        }
        List<Variable> keys = new ArrayList<>();
        Map<Variable, Boolean> values = new LinkedHashMap<>();
        for (int i = 0; i < columns.size(); i++) {
            Kind kind = result.meaningOf(columns.get(i)).kind();
            if (!kind.isEstimate()) {
                keys.add(rows.columns().get(i));
            } else if (kind == Kind.TOTAL || kind == Kind.STATISTIC) {
                values.put(rows.columns().get(i), kind == Kind.TOTAL);
            }
        }
        // A test of a bound is the analyst's own allowance for the error, and is meant to depend on the rate.
        if (Probe.hasUntested(rows, Variant::isBound, _ -> false)) {
            values.keySet().removeIf(column -> column.type().equals(SqlType.BOOLEAN));
        }
        boolean isStatistic = result.shape() == Shape.COMPLETE
                || (result.shape().isGroups()
                        && keys.isEmpty()
                        && !columns.stream().allMatch(scaling::isUniform));
        Relation probed = rows;
        if (isStatistic && Probe.hasUntested(rows, Variant::isDoubt, _ -> false)) {
            var dependencies = new Dependencies(rows);
            values.keySet()
                    .removeIf(column -> dependencies.of(List.of(column), _ -> false).stream()
                            .anyMatch(Formula::isWidth));
            probed = GroupAggregates.probed(Probe.Test.STABLE_VALUES, rows, keys, values);
        }
        boolean isSuspect = Probe.hasUntested(rows, isStatistic ? Variant::isDoubt : Variant::isSuspect, _ -> false);
        return isSuspect
                ? Probe.of(Probe.Test.STABLE_LISTING, probed, keys, List.of(Scalars.integer(1)), List.of())
                        .attached()
                : probed;
    }

    /** A projection at the top is changed in place, since it shares its {@code SELECT} with the query's order. */
    private static Relation rounded(Relation result, Variables variables) {
        Project top = result instanceof Project project
                ? project
                : new Project(result, Binding.passThrough(result.columns()));
        return new Project(
                top.input(),
                top.bindings().stream()
                        .map(column -> variables.bind(
                                column.variable().name(),
                                Numbers.stored(column.value(), column.variable().type())))
                        .toList());
    }
}
