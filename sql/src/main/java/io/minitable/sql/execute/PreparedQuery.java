package io.minitable.sql.execute;

import io.minitable.core.Rate;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.digits.Effort;
import io.minitable.sql.digits.ExactDigits;
import io.minitable.sql.estimate.BoundExpressions;
import io.minitable.sql.estimate.Estimates;
import io.minitable.sql.estimate.Findings;
import io.minitable.sql.estimate.Probe;
import io.minitable.sql.estimate.Variant;
import io.minitable.sql.plan.BroadcastJoins;
import io.minitable.sql.plan.JoinedPlan;
import io.minitable.sql.plan.Origin;
import io.minitable.sql.plan.Plan;
import io.minitable.sql.plan.Read;
import io.minitable.sql.rewrite.CheckFloatSums;
import io.minitable.sql.rewrite.CommonUse;
import io.minitable.sql.rewrite.MergeProjections;
import io.minitable.sql.rewrite.PushFiltersDown;
import io.minitable.sql.rewrite.SettleCommonTables;
import io.minitable.sql.rewrite.ShareCommonTables;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A query whose tables' origins are chosen and whose estimates are rewritten. All that is left depends on the moment.
 *
 * @param withFindings prepares it again, once what its bounds ask is answered
 */
record PreparedQuery(
        Estimates estimates,
        ExactDigits digits,
        Variables variables,
        Origins origins,
        List<Variable> columns,
        Function<Findings, PreparedQuery> withFindings) {
    /** The efforts of the runs that follow one whose doubles proved too coarse, or whose sum was not finite. */
    static final List<Effort> RERUNS = List.of(Effort.SHOWN_TOTALS, Effort.EVERYWHERE);

    /** Each run after the first, whose number is 0, does dearer work on each row. */
    static PreparedQuery of(BoundQuery query, ReadSettings settings, Catalog catalog, Dimensions dimensions, int run) {
        return of(query, settings, catalog, dimensions, run, Findings.NONE);
    }

    private static PreparedQuery of(
            BoundQuery query,
            ReadSettings settings,
            Catalog catalog,
            Dimensions dimensions,
            int run,
            Findings findings) {
        Rate rate = Objects.requireNonNullElse(settings.sample(), Rate.WHOLE);
        Relation relation = PushFiltersDown.apply(BoundExpressions.apply(
                Trees.rewrite(SettleCommonTables.apply(query.relation()), PreparedQuery::emptyAtZeroPercent),
                query.variables(),
                rate));
        Dimensions.Choice choice = dimensions.choose(
                relation,
                Origins.choose(relation, settings, catalog),
                origins -> Estimates.of(relation, query.variables(), rate, origins::isScaled, findings));
        Estimates estimates = choice.estimates();
        boolean isEstimated = !estimates.steps().isEmpty();
        Effort effort = run > 0
                ? RERUNS.get(run - 1)
                : choice.origins().rates().isEmpty() ? Effort.AGGREGATES : Effort.FUNCTIONS;
        Relation checked = new CheckFloatSums(query.variables(), run > 0).apply(estimates.relation());
        return new PreparedQuery(
                estimates,
                ExactDigits.of(checked, query.variables(), isEstimated, effort),
                query.variables(),
                choice.origins(),
                query.relation().columns(),
                answers -> of(query, settings, catalog, dimensions, run, answers));
    }

    /** No digit of an estimate is certain, so there the notice would be noise. */
    List<Notice> digitNotices() {
        List<String> messages = new ArrayList<>();
        if (!digits.floatingColumns().isEmpty()) {
            messages.add("computed in floating point, and shown with at most 15 significant digits: "
                    + String.join(", ", digits.floatingColumns()));
        }
        if (digits.comparesDoubles()) {
            messages.add("a numeric is compared in floating point, so only its first 15 significant digits count");
        }
        return estimates.steps().isEmpty()
                ? messages.stream().map(message -> new Notice(false, message)).toList()
                : List.of();
    }

    /** A percentage of zero is no rate, but PostgreSQL takes it. */
    private static Relation emptyAtZeroPercent(Relation operator) {
        return operator instanceof Scan scan
                        && scan.samplePercent() != null
                        && scan.samplePercent().signum() == 0
                ? new Values(scan.columns(), List.of())
                : operator;
    }

    /**
     * The query, in which common tables are computed once. A probe compares variants of its own part of the tree, and so needs
     * its own copies. They are kept in a table that nothing reads.
     */
    private Relation withCommonTables() {
        Relation query = digits.relation();
        if (CommonUse.allIn(query).isEmpty()) {
            return query;
        }
        Relation shared = new ShareCommonTables(
                        scan -> Optional.ofNullable(origins.byScan().get(scan)))
                .apply(Variant.WHOLE.apply(query));
        return isExact() || Probe.allIn(query).isEmpty()
                ? shared
                : new Relation.With("probed", CommonUse.unmarked(query), shared);
    }

    /** The plan at this watermark. */
    Plan plan(@Nullable Long watermark) {
        return Plan.of(fill(withCommonTables(), "minitable_watermark", watermark), variables, this::originOf);
    }

    /** A plan that does more beside the rows by computing some sides first, if there is one. */
    Optional<JoinedPlan> joinedPlan(long watermark) {
        return BroadcastJoins.plan(
                fill(withCommonTables(), "minitable_watermark", watermark),
                variables,
                this::originOf,
                origins.dimensions());
    }

    /** The reads of either plan. */
    List<Read> possibleReads(long watermark) {
        return Stream.concat(
                        plan(watermark).reads().stream(),
                        joinedPlan(watermark).stream().flatMap(joined -> joined.allReads().stream()))
                .toList();
    }

    /** The query for when its summaries have proved too large for memory. */
    PreparedQuery withoutRoom() {
        Map<Scan, Origin> cramped = new LinkedHashMap<>(origins.byScan());
        cramped.replaceAll((_, origin) -> origin instanceof Origin.Sample sample
                ? new Origin.Sample(sample.rate(), sample.parts(), false)
                : origin);
        return new PreparedQuery(
                estimates, digits, variables, new Origins(cramped, origins.dimensions()), columns, withFindings);
    }

    private Origin originOf(Scan scan) {
        return origins.of(scan) instanceof Origin.Sample sample
                ? new Origin.Sample(
                        sample.rate(), estimates.splitScans().contains(scan) ? Probe.PARTS : 1, sample.hasRoom())
                : origins.of(scan);
    }

    /** The final query without its probes, as the client is answered. */
    static Relation unprobed(Relation finalQuery) {
        Relation whole = Variant.WHOLE.apply(finalQuery);
        return whole.equals(finalQuery) ? finalQuery : MergeProjections.apply(whole);
    }

    /** Whether every sample that it reads has all the rows, so that no probe can find fault with the answer. */
    boolean isExact() {
        return origins.rates().values().stream().allMatch(Rate::isWhole);
    }

    /** The plan's final query, given what is known of the answer's age once the rows have been read. */
    static Relation withAge(Relation finalQuery, @Nullable Freshness freshness) {
        return fill(
                fill(finalQuery, AgeUses.AGE, freshness == null ? null : freshness.ageMillis()),
                AgeUses.STALE,
                freshness == null ? null : freshness.isStale());
    }

    private static Relation fill(Relation query, String function, @Nullable Object value) {
        return Trees.replaceAll(
                query,
                scalar -> scalar instanceof Call call && call.name().equals(function)
                        ? new Constant(value, call.type())
                        : scalar);
    }
}
