package io.minitable.query.execute;

import static java.util.stream.Collectors.toSet;

import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.estimate.BoundExpressions;
import io.minitable.estimate.Estimates;
import io.minitable.estimate.Findings;
import io.minitable.estimate.Probe;
import io.minitable.estimate.Variant;
import io.minitable.planner.BroadcastJoins;
import io.minitable.planner.JoinedPlan;
import io.minitable.planner.Origin;
import io.minitable.planner.Plan;
import io.minitable.planner.Read;
import io.minitable.planner.Side;
import io.minitable.query.fetch.Feed;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.digits.ExactDigits;
import io.minitable.sql.rewrite.CheckFloatSums;
import io.minitable.sql.rewrite.CommonUse;
import io.minitable.sql.rewrite.KeySelection;
import io.minitable.sql.rewrite.MergeProjections;
import io.minitable.sql.rewrite.PushFiltersDown;
import io.minitable.sql.rewrite.SettleCommonTables;
import io.minitable.sql.rewrite.ShareCommonTables;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A query whose tables' origins are chosen and whose estimates are rewritten. All that is left depends on the moment.
 *
 * @param variables for what is computed beside the plan, such as surveys and probes
 * @param withFindings prepares it again, once what its bounds ask is answered
 * @param reused if it is not null, the trees have parameters in the places of their {@link Literals}
 * @param forPlans is only ever copied, so that each attempt has an equal plan, and finds the sides and the final step of the last
 * @param virtualRows gives the rows of a virtual table, and knows the query's tails once it is surveyed
 */
record PreparedQuery(
        Estimates estimates,
        ExactDigits digits,
        Variables variables,
        Origins origins,
        List<Variable> columns,
        Function<Findings, PreparedQuery> withFindings,
        GenericPlan.@Nullable Use reused,
        Variables forPlans,
        Function<Read.Virtual, Feed> virtualRows) {
    private static final String WATERMARK = "minitable_watermark";

    PreparedQuery(
            Estimates estimates,
            ExactDigits digits,
            Variables variables,
            Origins origins,
            List<Variable> columns,
            Function<Findings, PreparedQuery> withFindings) {
        this(estimates, digits, variables.apart(), origins, columns, withFindings, null, variables.copy(), Feed::of);
    }

    /** A query that follows one whose sum of floats was not finite tests each of its addends. */
    static PreparedQuery of(
            BoundQuery query, ReadSettings settings, Catalog catalog, Dimensions dimensions, boolean testsAddends) {
        Set<Long> sampledIds = Origins.sampledIds(Trees.scans(query.relation()), catalog);
        return of(query, settings, sampledIds, dimensions, testsAddends, Findings.NONE);
    }

    static PreparedQuery of(
            BoundQuery query,
            ReadSettings settings,
            Set<Long> sampledIds,
            Dimensions dimensions,
            boolean testsAddends,
            Findings findings) {
        Rate rate = Objects.requireNonNullElse(settings.sample(), Rate.WHOLE);
        Relation relation = PushFiltersDown.apply(BoundExpressions.apply(
                Trees.rewrite(SettleCommonTables.apply(query.relation()), PreparedQuery::emptyAtZeroPercent),
                query.variables(),
                rate));
        Dimensions.Choice choice = dimensions.choose(
                relation,
                Origins.choose(relation, settings, sampledIds),
                origins -> Estimates.of(
                        relation, query.variables(), rate, origins::isScaled, findings, settings.scrutiny()));
        Function<Estimates, PreparedQuery> withDigits = estimates -> new PreparedQuery(
                estimates,
                ExactDigits.of(
                        new CheckFloatSums(query.variables(), testsAddends).apply(estimates.relation()),
                        query.variables(),
                        rate.isWhole() ? Set.of() : estimatedScans(relation, estimates, choice.origins())),
                query.variables(),
                choice.origins(),
                query.relation().columns(),
                answers -> of(query, settings, sampledIds, dimensions, testsAddends, answers));
        try {
            return withDigits.apply(choice.estimates());
        } catch (MinitableException refusal) {
            if (!rate.isWhole() || !refusal.is(SqlState.FEATURE_NOT_SUPPORTED)) {
                throw refusal;
            }
            // The arithmetic and the checks of estimates read doubles. A whole sample needs neither.
            return withDigits.apply(Estimates.of(relation, query.variables(), rate, _ -> false, findings));
        }
    }

    /** The scans of samples, unless the query only lists their rows. */
    private static Set<Scan> estimatedScans(Relation query, Estimates estimates, Origins origins) {
        boolean folds = Trees.contains(
                query, operator -> operator instanceof Relation.Aggregation || operator instanceof Relation.Windowing);
        return Trees.scans(estimates.relation()).stream()
                .filter(scan -> folds && (origins.isScaled(scan) || origins.isAdded(scan)))
                .collect(toSet());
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
        Relation query = reused == null ? digits.relation() : reused.literals().putInto(digits.relation());
        if (CommonUse.allIn(query).isEmpty()) {
            return query;
        }
        Relation shared = new ShareCommonTables(
                        scan -> Optional.ofNullable(origins.byScan().get(scan)).filter(Origin.Sample.class::isInstance))
                .apply(Variant.WHOLE.apply(query));
        return isExact() || Probe.allIn(query).isEmpty()
                ? shared
                : new Relation.With("probed", CommonUse.unmarked(query), shared);
    }

    /** If not, it has the same plan at every watermark. */
    boolean readsWatermark() {
        return Trees.containsScalar(
                digits.relation(),
                part -> part instanceof Call call && call.name().equals(WATERMARK));
    }

    /** The plan at this watermark. */
    Plan plan(@Nullable Long watermark) {
        if (reused != null && reused.hasPlan() && !reused.kept().isJoined()) {
            return reused.plan().plan();
        }
        return Plan.of(at(watermark), forPlans.copy(), this::originOf);
    }

    /** A plan that does more beside the rows by computing some sides first, if there is one. */
    Optional<JoinedPlan> joinedPlan(long watermark) {
        if (reused != null && reused.hasPlan()) {
            return reused.kept().isJoined() ? Optional.of(reused.plan()) : Optional.empty();
        }
        return BroadcastJoins.plan(at(watermark), forPlans.copy(), this::originOf, origins.dimensions(), true);
    }

    /** The plans with sides that are worth a try, best first. The second joins the groups of samples at the gateway. */
    List<Supplier<Optional<JoinedPlan>>> joinedPlans(long watermark) {
        Optional<JoinedPlan> best = joinedPlan(watermark);
        return List.of(
                () -> best,
                () -> best.filter(plan -> !plan.allSides().stream().allMatch(Side::isOfDimensions))
                        .flatMap(_ -> BroadcastJoins.plan(
                                at(watermark), forPlans.copy(), this::originOf, origins.dimensions(), false))
                        .filter(plan -> !best.equals(Optional.of(plan))));
    }

    /** The reads of either plan. */
    List<Read> possibleReads(long watermark) {
        return Stream.concat(
                        plan(watermark).reads().stream(),
                        joinedPlan(watermark).stream().flatMap(joined -> joined.allReads().stream()))
                .toList();
    }

    /** The query, reading only these keys of the source. */
    PreparedQuery within(Map<Scan, KeySelection> keys) {
        if (keys.isEmpty()) {
            return this;
        }
        Map<Scan, Origin> narrow = new LinkedHashMap<>(origins.byScan());
        keys.forEach((scan, wanted) -> narrow.replace(scan, new Origin.Source(), new Origin.Source(wanted)));
        return readingFrom(narrow);
    }

    /** The query for when its summaries have proved too large for memory. */
    PreparedQuery withoutRoom() {
        Map<Scan, Origin> cramped = new LinkedHashMap<>(origins.byScan());
        cramped.replaceAll((_, origin) -> origin instanceof Origin.Sample sample
                ? new Origin.Sample(sample.rate(), sample.parts(), false)
                : origin);
        return readingFrom(cramped);
    }

    private PreparedQuery readingFrom(Map<Scan, Origin> byScan) {
        return new PreparedQuery(
                estimates,
                digits,
                variables,
                new Origins(byScan, origins.dimensions()),
                columns,
                withFindings,
                reused == null ? null : reused.withoutPlan(),
                forPlans,
                virtualRows);
    }

    PreparedQuery withVirtualRows(Function<Read.Virtual, Feed> rows) {
        return new PreparedQuery(estimates, digits, variables, origins, columns, withFindings, reused, forPlans, rows);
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
        return fill(finalQuery, call -> switch (call.name()) {
            case AgeUses.AGE -> new Constant(freshness == null ? null : freshness.ageMillis(), call.type());
            case AgeUses.STALE -> new Constant(freshness == null ? null : freshness.isStale(), call.type());
            default -> call;
        });
    }

    private Relation at(@Nullable Long watermark) {
        return fill(withCommonTables(), call -> switch (call.name()) {
            case WATERMARK -> new Constant(watermark, call.type());
            case "minitable_rate" -> new Constant(smallestFraction(), call.type());
            default -> call;
        });
    }

    /** A dimension is read whole, and the source counts as all the rows. */
    private double smallestFraction() {
        return origins.rates().values().stream()
                .mapToDouble(rate -> rate.fraction().doubleValue())
                .min()
                .orElse(1);
    }

    private static Relation fill(Relation query, Function<Call, Scalar> values) {
        return Trees.replaceIfAny(query, scalar -> scalar instanceof Call call ? values.apply(call) : scalar);
    }
}
