package io.minitable.query.execute;

import com.google.common.collect.Iterables;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.Sample;
import io.minitable.core.Sampling;
import io.minitable.core.SqlState;
import io.minitable.estimate.SitePlanner;
import io.minitable.estimate.SitePlanner.Extent;
import io.minitable.query.fetch.ScanTooLarge;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Table;
import io.minitable.sql.tree.Variables;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Chooses between samples of rows and samples by site. The {@link SitePlanner} proposes forms of a query, and the first that is not refused
 * answers it. So a table of twelve hosts, of which none is sampled, still has them counted in its rows.
 */
final class SampleChoice {
    private static final int FIRST_ROWS = 20;

    private SampleChoice() {}

    /** The samples of a query's tables that its settings allow. */
    record Offer(List<Table.Stored> tables, ReadSettings settings, Catalog catalog, Dimensions dimensions)
            implements SitePlanner.Tables {
        @Override
        public List<Sampling> samplingsOf(Table.Stored table) {
            Rate rate = settings.sample();
            List<Sample> samples =
                    catalog.table(table.id()).map(Catalog.Table::samples).orElse(List.of());
            // All of a table's rows leave nothing to choose.
            boolean isExact = rate == null || (rate.isWhole() && samples.contains(Sample.ofRows(rate)));
            // The catalog may be newer than the query, and have a sample by a column that was added since.
            return samples.stream()
                    .filter(sample -> sample.by().fits(table.schema()))
                    .filter(sample -> sample.by().isRows()
                            || settings.auto() != null
                            || (!isExact && sample.rate().compareTo(Objects.requireNonNull(rate)) >= 0))
                    .map(Sample::by)
                    .distinct()
                    .toList();
        }

        @Override
        public boolean isWhole(Table.Stored table) {
            return !Origins.hasSample(table, catalog)
                    || tables.stream()
                            .anyMatch(other -> !other.equals(table)
                                    && Origins.hasSample(other, catalog)
                                    && dimensions.rowsOf(table).orElse(Long.MAX_VALUE)
                                            < dimensions.rowsOf(other).orElse(Long.MAX_VALUE));
        }

        boolean hasSites() {
            return tables.stream()
                    .filter(table -> !table.isHistory())
                    .filter(table -> catalog.table(table.id())
                            .filter(known -> known.descriptor().getSiteSamplesCount() > 0)
                            .isPresent())
                    .anyMatch(table -> !samplingsOf(table).stream().allMatch(Sampling::isRows));
        }

        private boolean lacksRows() {
            return tables.stream()
                    .map(this::samplingsOf)
                    .anyMatch(kinds -> !kinds.isEmpty() && !kinds.contains(Sampling.ROWS));
        }
    }

    /** A gateway may hear of a sample that another has made only as it reads the table's watermark. It then chooses again. */
    static Answer amongLatest(PanelQuery query, Supplier<Catalog> catalog, Supplier<Answer> choice) {
        Catalog known = catalog.get();
        Function<Catalog, List<?>> sitesIn = version -> Origins.storedTables(query.scans()).stream()
                .map(table -> version.table(table.id())
                        .map(each -> each.descriptor().getSiteSamplesList())
                        .orElse(List.of()))
                .toList();
        BooleanSupplier isOutdated = () -> catalog.get().version() != known.version()
                && !sitesIn.apply(catalog.get()).equals(sitesIn.apply(known));
        try {
            Answer answer = choice.get();
            if (!isOutdated.getAsBoolean()) {
                return answer;
            }
            answer.close();
        } catch (MinitableException failure) {
            requireAnotherMayDo(failure);
            if (!isOutdated.getAsBoolean()) {
                throw failure;
            }
        }
        return choice.get();
    }

    /** The answer to the first form that has one. If none has, it fails as the first did that was refused. */
    static Answer answer(PanelQuery query, Offer offer, Function<PanelQuery, Answer> runner) {
        return leastRough(query, offer, form -> {
            Answer answer = runner.apply(form);
            if (form.equals(query) || !isMostlyUnsampled(answer)) {
                return answer;
            }
            answer.close();
            return inTurn(List.of(() -> query, () -> form), runner);
        });
    }

    /** A {@linkplain Answer#roughness rough} answer is taken only if no form has a better one. Its panel then keeps to that form for a while. */
    private static Answer leastRough(PanelQuery query, Offer offer, Function<PanelQuery, Answer> runner) {
        Map<PanelQuery, Double> rough = new LinkedHashMap<>();
        try {
            return first(query, offer, form -> {
                Answer answer = runner.apply(form);
                if (answer.roughness().isEmpty() || query.panel().wasLeastRough(offer.settings, form.shape())) {
                    return answer;
                }
                rough.put(form, answer.roughness().getAsDouble());
                answer.close();
                throw SqlState.FEATURE_NOT_SUPPORTED.error("another kind of sample may have a better answer");
            });
        } catch (MinitableException failure) {
            if (rough.isEmpty() || !isRefusal(failure)) {
                throw failure;
            }
            // It is read anew, since it would have aged while the others ran.
            PanelQuery least = Collections.min(rough.entrySet(), Map.Entry.comparingByValue())
                    .getKey();
            query.panel().noteLeastRough(offer.settings, least.shape());
            return runner.apply(least);
        }
    }

    /** The result for the first form that has one. Each is planned when its turn comes, and several may come out the same. */
    static <T> T first(PanelQuery query, Offer offer, Function<PanelQuery, T> runner) {
        BoundQuery bound = query.bound();
        if (Rate.WHOLE.equals(offer.settings.sample())) {
            // Any sample of 100% is the table, so the query need not change.
            Relation whole = Trees.rewrite(
                    bound.relation(),
                    operator -> operator instanceof Scan scan && scan.table() instanceof Table.Stored table
                            ? scan.sampledBy(Iterables.getLast(offer.samplingsOf(table), Sampling.ROWS))
                            : operator);
            return runner.apply(query.inForm(new BoundQuery(whole, bound.parameterTypes(), bound.variables())));
        }
        Function<Extent, PanelQuery> planned = extent -> {
            Variables variables = bound.variables().copy();
            return SitePlanner.plan(bound.relation(), variables, offer, extent)
                    .map(relation -> query.inForm(new BoundQuery(relation, bound.parameterTypes(), variables)))
                    .orElse(query);
        };
        PanelQuery mixed = planned.apply(Extent.WHERE_BETTER);
        if (offer.settings.auto() != null) {
            // Its trials measure each form's error. A list that lacks most sites would be refused.
            return inTurn(List.of(() -> mixed, () -> planned.apply(Extent.WHOLE_AGGREGATIONS), () -> query), runner);
        }
        // Rows add up amounts better, where they are not refused. But they would extrapolate a distinct count instead.
        if (!mixed.equals(query)
                && SitePlanner.weighsSites(mixed.bound().relation())
                && !offer.lacksRows()
                && !query.panel().wasRefusedOnRows(offer.settings)
                && !Trees.containsScalar(
                        bound.relation(), part -> part instanceof Aggregate figure && figure.distinct())) {
            try {
                return runner.apply(query);
            } catch (MinitableException failure) {
                requireAnotherMayDo(failure);
                query.panel().noteRefusedOnRows(offer.settings);
            }
        }
        return inTurn(List.of(() -> mixed, () -> query, () -> planned.apply(Extent.LISTINGS_TOO)), runner);
    }

    private static <T> T inTurn(List<Supplier<PanelQuery>> forms, Function<PanelQuery, T> runner) {
        Map<Relation, MinitableException> failures = new LinkedHashMap<>();
        for (Supplier<PanelQuery> form : forms) {
            PanelQuery query = form.get();
            try {
                if (!failures.containsKey(query.bound().relation())) {
                    return runner.apply(query);
                }
            } catch (MinitableException failure) {
                requireAnotherMayDo(failure);
                failures.put(query.bound().relation(), failure);
            }
        }
        throw failures.values().stream()
                .filter(SampleChoice::isRefusal)
                .findFirst()
                .orElse(failures.values().iterator().next());
    }

    private static void requireAnotherMayDo(MinitableException failure) {
        if (!isRefusal(failure)
                && !failure.is(SqlState.NOT_IN_PREREQUISITE_STATE)
                && !(failure instanceof ScanTooLarge)) {
            throw failure;
        }
    }

    private static boolean isRefusal(MinitableException failure) {
        return failure.is(SqlState.FEATURE_NOT_SUPPORTED);
    }

    /** Whether most of the first groups have hardly a sampled site, as each domain has with its few hosts. Rows count those better. */
    private static boolean isMostlyUnsampled(Answer answer) {
        long[] supports =
                LongStream.of(answer.supports()).limit(FIRST_ROWS).sorted().toArray();
        return supports.length > 1 && supports[supports.length * 3 / 4] <= 1;
    }
}
