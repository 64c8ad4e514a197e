package io.minitable.query.execute;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import io.minitable.core.MinitableException;
import io.minitable.estimate.Probe;
import io.minitable.estimate.Refusal;
import io.minitable.estimate.Variant;
import io.minitable.query.fetch.Rows;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar.Constant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A final query, taken apart into its {@link Probe probes} and its answer. Those of recent panels are remembered, so that a repeat gives
 * its dataflow the very same relations. Any thread may use it.
 */
final class FinalStep {
    private static final int MAX_REMEMBERED_NODES = 200_000;
    private static final int BYTES_IN_A_NODE = 200;

    private static final Cache<Relation, FinalStep> RECENT = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAX_REMEMBERED_NODES)
            .<Relation, FinalStep>weigher((query, _) -> sizeOf(query))
            .build();

    private final Relation finalQuery;
    private final Relation answer;
    private final boolean hasSubquery;
    private final List<Check> checks;
    private final Map<Variant, Relation> variants = new ConcurrentHashMap<>();

    private record Check(Probe probe, Map<Variant, Relation> summaries) {
        List<Relation> summariesIn(List<Variant> variants, PreparedQuery query) {
            return variants.stream()
                    .map(variant -> summaries.computeIfAbsent(variant, _ -> probe.summary(variant, query.variables())))
                    .toList();
        }
    }

    private FinalStep(Relation finalQuery) {
        this.finalQuery = finalQuery;
        this.answer = Variant.WHOLE.apply(finalQuery);
        this.hasSubquery = DeferFailures.hasSubquery(finalQuery);
        this.checks = Probe.allIn(finalQuery).stream()
                .map(probe -> new Check(probe, new ConcurrentHashMap<>()))
                .toList();
    }

    /**
     * Runs the probes on the execution's reads, before any row is sent, and fails if one refuses the query. A sample of all the rows does
     * the same work as any other, up to the probe that would refuse, and is then answered.
     */
    static FinalStep checked(Relation finalQuery, PreparedQuery query, Execution execution) {
        boolean isPanel = !query.origins().rates().isEmpty();
        FinalStep step = isPanel ? RECENT.get(finalQuery, FinalStep::new) : new FinalStep(finalQuery);
        if (isPanel) {
            execution.treatAsPanel(finalQuery.columns(), step.hasSubquery);
        }
        for (Check check : step.checks) {
            if (check.probe.measuresSpread()) {
                continue;
            }
            Optional<Refusal> refusal = judge(check, query, execution);
            if (refusal.isPresent() && query.isExact()) {
                break;
            } else if (refusal.isPresent()) {
                throw refusal.get().error();
            }
        }
        return step;
    }

    /** What a panel runs if no check refuses it, or has a doubt. */
    static List<Relation> firstQueries(Relation finalQuery, PreparedQuery query) {
        FinalStep step = RECENT.get(finalQuery, FinalStep::new);
        return Trees.append(
                step.checks.stream()
                        .flatMap(check -> check.summariesIn(check.probe.firstVariants(), query).stream())
                        .toList(),
                step.answer);
    }

    private static int sizeOf(Relation query) {
        long[] bytes = {0};
        var _ = Trees.containsScalar(query, part -> {
            bytes[0] += BYTES_IN_A_NODE + (part instanceof Constant constant ? Rows.bytesOf(constant.value()) : 0);
            return false;
        });
        return Ints.saturatedCast(1 + query.columns().size() + bytes[0] / BYTES_IN_A_NODE);
    }

    Relation answer() {
        return answer;
    }

    /** The query as a variant sees it. */
    Relation in(Variant variant) {
        return variants.computeIfAbsent(variant, _ -> variant.apply(finalQuery));
    }

    /** Runs the query on the halves, if some of its figures take their intervals from them. A half that fails, as by a zero divisor, leaves those open. */
    HalfSamples halves(PreparedQuery query, Execution execution) {
        for (Check check : checks) {
            if (check.probe.measuresSpread()) {
                execution.fetchOtherHalves();
                try {
                    return HalfSamples.of(execution.queryAll(
                            check.summariesIn(Variant.subsets().reversed(), query)));
                } catch (MinitableException failure) {
                    requireOfValues(failure);
                }
            }
        }
        return HalfSamples.NONE;
    }

    private static void requireOfValues(MinitableException failure) {
        if (!failure.state().code().matches("(21|22|0A).*")) {
            throw failure;
        }
    }

    private static Optional<Refusal> judge(Check check, PreparedQuery query, Execution execution) {
        try {
            return check.probe.judge(
                    variants -> execution.queryAll(check.summariesIn(variants, query)), execution::fetchOtherHalves);
        } catch (MinitableException failure) {
            requireOfValues(failure);
            // An error that the whole sample gives too is the query's own. One of a variant alone,
            // such as a division by a count that has become zero, shows how little the answer rests on.
            if (!query.isExact()) {
                execution.query(Variant.WHOLE.apply(check.probe.rows())).drain();
            }
            return Optional.of(Refusal.THIN_GROUPS);
        }
    }
}
