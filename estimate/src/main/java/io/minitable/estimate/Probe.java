package io.minitable.estimate;

import io.minitable.sql.function.Builtin;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.SortKey;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A test that some rows inside a query must pass before the query is answered. It travels through the planner as a filter,
 * which keeps the columns that it needs, and is then run apart from the query, on the same reads.
 *
 * @param bucket tells apart the rows that are compared with each other
 * @param totals values that are added up in a bucket, and count as zero where it is missing
 * @param statistics values that are averaged in a bucket
 */
public record Probe(Test test, Relation rows, Scalar bucket, List<Scalar> totals, List<Scalar> statistics) {
    /** How many parts the hashes of a probed sample are split into. */
    public static final int PARTS = Variant.PARTS;

    private static final String MARKER = "minitable_probe";

    /** These are run only if the first two halves leave a doubt. */
    public static final List<Variant> OTHER_HALVES =
            List.of(Variant.EVEN_PARTS, Variant.ODD_PARTS, Variant.OUTER_PARTS, Variant.INNER_PARTS);

    /** What is asked of the rows. */
    enum Test {
        /** Aggregates stay the same with every doubt, and on each half of the sample. */
        STABLE_AGGREGATES(Variant.SKEPTICAL, Variant.FIRST_HALF, Variant.SECOND_HALF),
        /** Values that are only listed stay the same without thin groups, and on each half. */
        STABLE_VALUES(Variant.WITHOUT_THIN_GROUPS, Variant.FIRST_HALF, Variant.SECOND_HALF),
        /** A listing has the same rows without thin groups. */
        STABLE_LISTING(Variant.WITHOUT_THIN_GROUPS),
        /** Few of the sampled rows lie in thin groups. */
        FILLED,
        /** The same, but it is only asked of groups that are under one of the tests of stability. */
        FILLED_IF_TESTED,
        /** Groups that are not thin take all the places of a top list. */
        PLACES_FILLED,
        /** Few of the winners of a top list are thin, unless it has room for all the groups. */
        WINNERS_FILLED,
        /** Few of the groups that pass a condition on an estimate are thin ones that do so by chance. */
        PASSING_FILLED,
        /** Under a test of stability, the totals that pass a bar owe little to luck. */
        TOTALS_STAND_OUT_IF_TESTED,
        /** The same for averages and the like. */
        STATISTICS_STAND_OUT_IF_TESTED(Variant.FIRST_HALF, Variant.SECOND_HALF),
        /** The same for any figures whose groups are listed because they pass it. */
        PASSERS_STAND_OUT,
        /** The same, for figures whose noise no sums tell. */
        PASSERS_STAND_OUT_IN_HALVES(Variant.FIRST_HALF, Variant.SECOND_HALF),
        /** The figures of a top list owe little to {@link Luck}, and are not those of {@link LoneGroups}. */
        EARNED_PLACES,
        /** The same, for figures whose noise no sums tell. */
        EARNED_PLACES_IN_HALVES(Variant.FIRST_HALF, Variant.SECOND_HALF),
        /** No test: the answer's figures are measured in the halves, for their {@link MissingIntervals}. */
        SPREAD(Variant.FIRST_HALF, Variant.SECOND_HALF),
        /** The groups do not nearly all have one sampled key. */
        SEVERAL_KEYS,
        /** No group that the sample lacks could take the place of one of these. */
        NO_ABSENT_RIVAL,
        /** There are groups. */
        NOT_EMPTY,
        /** The same, under a test of stability. */
        NOT_EMPTY_IF_TESTED,
        /** The estimates rest on enough sampled sites to be scaled. */
        ENOUGH_SITES,
        /** A lookup of many keys found enough of them to be scaled. */
        ENOUGH_KEYS,
        /** The same, where the keys are those of groups. The rows that it found may be aggregated, but not listed. */
        ENOUGH_KEYS_OF_GROUPS,
        /** The groups that listed rows are matched with have several sampled rows, so they may be no lookups. */
        SEVERAL_MATCHES;

        @SuppressWarnings("ImmutableEnumChecker") // The list is immutable.
        private final List<Variant> others;

        Test(Variant... others) {
            this.others = List.of(others);
        }
    }

    static Probe of(
            Test test, Relation rows, List<? extends Scalar> keys, List<Scalar> totals, List<Scalar> statistics) {
        return new Probe(test, rows, Buckets.of(keys), totals, statistics);
    }

    /** The rows, with a test of how many they are. */
    static Relation counting(Test test, Relation rows) {
        return of(test, rows, List.of(), List.of(Scalars.integer(1)), List.of()).attached();
    }

    /** The rows, with this probe attached. */
    Relation attached() {
        List<Scalar> parts = List.of(Constant.text(test.name()), bucket, listOf(totals), listOf(statistics));
        return new Filter(rows, new Call(MARKER, parts, SqlType.BOOLEAN));
    }

    private static Scalar listOf(List<Scalar> values) {
        return new Call(MARKER + " values", values, SqlType.BOOLEAN);
    }

    public static boolean isMarker(Scalar scalar) {
        return scalar instanceof Call call && call.name().equals(MARKER);
    }

    static Optional<Probe> at(Relation operator) {
        if (!(operator instanceof Filter(Relation rows, Call(Builtin function, List<Scalar> parts, var _))
                && function.isNamed(MARKER))) {
            return Optional.empty();
        }
        Test test = Test.valueOf(String.valueOf(((Constant) parts.getFirst()).value()));
        return Optional.of(new Probe(
                test, rows, parts.get(1), parts.get(2).children(), parts.get(3).children()));
    }

    /** The variants in which the operator's input may be run, if the operator is a probe that compares any. */
    public static List<Variant> variantsAt(Relation operator) {
        List<Variant> variants = new ArrayList<>();
        at(operator).filter(probe -> !probe.test.others.isEmpty()).ifPresent(probe -> {
            variants.add(Variant.WHOLE);
            variants.addAll(probe.test.others);
            variants.addAll(probe.comparesHalves() ? OTHER_HALVES : List.of());
        });
        return variants;
    }

    /** The probes of a query, inner ones first. Rows that differ with those of an outer query cannot be run apart. */
    public static List<Probe> allIn(Relation query) {
        List<Probe> probes = new ArrayList<>();
        Relation _ = Trees.rewrite(query, operator -> {
            at(operator).filter(_ -> Trees.outerVariables(operator).isEmpty()).ifPresent(probes::add);
            return operator;
        });
        return probes;
    }

    /** Takes out the markers that no probe will use, so that a query with no probe costs nothing more. */
    static Relation pruned(Relation relation) {
        Optional<Probe> probe = at(relation);

        if (probe.isPresent() && probe.get().isConditional()) {
            return pruned(probe.get().rows);
        }
        if (probe.isPresent() && probe.get().measuresNoiseAlone()) {
            return Trees.mapChildren(relation, Probe::withoutConditionalTests);
        }
        if (probe.isPresent() && !probe.get().test.others.isEmpty()) {
            return Trees.rewrite(relation, TopLists::hidden);
        }
        return Variant.WHOLE.fill(Trees.mapChildren(relation, Probe::pruned));
    }

    /** The limit that it implies, if its rows are groups, and this column counts their rows in a sample of this fraction. */
    public Optional<ThinLimit> thinLimit(Variable support, double fraction) {
        return ThinGroups.limitOf(totals, support, fraction).filter(_ -> judgesFilling());
    }

    public boolean judgesFilling() {
        return test == Test.FILLED || test == Test.FILLED_IF_TESTED;
    }

    public boolean measuresSpread() {
        return test == Test.SPREAD;
    }

    boolean judgesPlaces() {
        return test == Test.EARNED_PLACES || test == Test.EARNED_PLACES_IN_HALVES;
    }

    private boolean isConditional() {
        return Set.of(
                        Test.FILLED_IF_TESTED,
                        Test.NOT_EMPTY_IF_TESTED,
                        Test.TOTALS_STAND_OUT_IF_TESTED,
                        Test.STATISTICS_STAND_OUT_IF_TESTED)
                .contains(test);
    }

    /** Whether it reads halves only for the noise of each group. It needs their markers, but does not test stability. */
    private boolean measuresNoiseAlone() {
        return test == Test.PASSERS_STAND_OUT_IN_HALVES || test == Test.EARNED_PLACES_IN_HALVES || measuresSpread();
    }

    /** Takes out the probes that count only under a test of stability, where there is none above them. */
    private static Relation withoutConditionalTests(Relation relation) {
        Optional<Probe> probe = at(relation);
        if (probe.isPresent() && probe.get().isConditional()) {
            return withoutConditionalTests(probe.get().rows);
        }
        return probe.isPresent()
                        && !probe.get().measuresNoiseAlone()
                        && !probe.get().test.others.isEmpty()
                ? pruned(relation)
                : Trees.mapChildren(relation, Probe::withoutConditionalTests);
    }

    /** Whether there is such a marker that no probe of aggregates covers yet, outside the parts that are exempt. */
    static boolean hasUntested(Relation relation, Predicate<Scalar> marker, Predicate<Relation> isExempt) {
        if (isExempt.test(relation)
                || at(relation)
                        .filter(probe -> probe.test == Test.STABLE_AGGREGATES)
                        .isPresent()) {
            return false;
        }
        List<Relation> children = new ArrayList<>();
        Relation _ = Trees.mapChildren(relation, child -> {
            children.add(child);
            return child;
        });
        return relation.scalars().stream().anyMatch(scalar -> Scalars.contains(scalar, marker))
                || children.stream().anyMatch(child -> hasUntested(child, marker, isExempt));
    }

    /** What it asks, for {@code EXPLAIN}. */
    public String description() {
        return switch (test) {
            case STABLE_AGGREGATES, STABLE_VALUES ->
                "the estimates are the same without thin groups, and on each half of the sample";
            case STABLE_LISTING -> "the same rows are listed without thin groups";
            case FILLED, FILLED_IF_TESTED -> "few sampled rows are in thin groups";
            case WINNERS_FILLED -> "few of the first groups are thin";
            case PASSING_FILLED -> "few of the groups that pass are thin";
            case SEVERAL_MATCHES -> "the groups are matched with several rows each";
            case TOTALS_STAND_OUT_IF_TESTED,
                    PASSERS_STAND_OUT,
                    STATISTICS_STAND_OUT_IF_TESTED,
                    PASSERS_STAND_OUT_IN_HALVES,
                    EARNED_PLACES,
                    EARNED_PLACES_IN_HALVES -> "the groups that are picked stand out by more than noise";
            case NO_ABSENT_RIVAL -> "no group that the sample lacks could change the answer";
            case SPREAD -> "halves of the sample give the intervals that no formula does";
            case ENOUGH_SITES -> "enough sites are sampled";
            case SEVERAL_KEYS -> "the groups hold several keys";
            case PLACES_FILLED -> "well-filled groups take all the top places";
            case NOT_EMPTY, NOT_EMPTY_IF_TESTED -> "some group is sampled";
            case ENOUGH_KEYS, ENOUGH_KEYS_OF_GROUPS -> "enough of the keys are sampled";
        };
    }

    /** Whether there is a doubt anywhere, tested or not. */
    static boolean hasDoubts(Relation relation) {
        return !Variant.WHOLE.apply(relation).equals(Variant.SKEPTICAL.apply(relation));
    }

    boolean comparesHalves() {
        return test.others.stream().anyMatch(Variant::isHalf);
    }

    /** Those whose summaries {@link #judge} always needs. The last is the whole sample. */
    public List<Variant> firstVariants() {
        return Trees.append(test.others, Variant.WHOLE);
    }

    /** Why the query must be refused, if it must. The function gives the rows of the {@link #summary} of each of some variants. */
    public Optional<Refusal> judge(
            Function<List<Variant>, List<List<@Nullable Object[]>>> results, Runnable beforeOtherHalves) {
        Function<List<Variant>, List<Summary>> summarize =
                variants -> results.apply(variants).stream().map(Summary::of).toList();
        List<Summary> summaries = summarize.apply(firstVariants());
        Summary whole = summaries.getLast();
        Supplier<List<Summary>> otherHalves = () -> {
            beforeOtherHalves.run();
            return summarize.apply(OTHER_HALVES);
        };
        Supplier<List<Summary>> allHalves =
                () -> Stream.concat(summaries.stream().limit(test.others.size()), otherHalves.get().stream())
                        .toList();
        return switch (test) {
            case FILLED, FILLED_IF_TESTED -> Optional.of(Refusal.THIN_GROUPS).filter(_ -> !ThinGroups.areFew(whole));
            case WINNERS_FILLED -> Optional.of(Refusal.THIN_WINNERS).filter(_ -> ThinGroups.win(whole));
            case PASSING_FILLED -> Optional.of(Refusal.THIN_PASSERS).filter(_ -> ThinGroups.passByChance(whole));
            case SEVERAL_MATCHES -> Optional.of(Refusal.GROUPS_OUTSIDE_SAMPLE).filter(_ -> Lookups.findOneEach(whole));
            case TOTALS_STAND_OUT_IF_TESTED, PASSERS_STAND_OUT ->
                Optional.of(Refusal.CLOSE_RIVALS).filter(_ -> Rivals.areClose(whole, List.of(), !isConditional()));
            case STATISTICS_STAND_OUT_IF_TESTED, PASSERS_STAND_OUT_IN_HALVES ->
                Optional.of(Refusal.CLOSE_RIVALS)
                        .filter(_ -> Rivals.areClose(whole, allHalves.get(), !isConditional()));
            case NO_ABSENT_RIVAL -> Optional.of(Refusal.ABSENT_GROUP).filter(_ -> AbsentGroups.matter(whole));
            case SPREAD -> Optional.empty();
            case EARNED_PLACES -> TopLists.judge(whole, List.of());
            case EARNED_PLACES_IN_HALVES -> TopLists.judge(whole, allHalves.get());
            case ENOUGH_SITES -> Optional.of(Refusal.FEW_SITES).filter(_ -> whole.total(0) + 1 < ThinGroups.ROWS);
            case SEVERAL_KEYS -> Optional.of(Refusal.LONE_ROWS).filter(_ -> LoneGroups.mislead(whole));
            case PLACES_FILLED -> Optional.of(Refusal.THIN_GROUPS).filter(_ -> !ThinGroups.fillPlaces(whole));
            case NOT_EMPTY, NOT_EMPTY_IF_TESTED ->
                Optional.of(Refusal.NO_WITNESS).filter(_ -> whole.total(0) == 0);
            case ENOUGH_KEYS, ENOUGH_KEYS_OF_GROUPS ->
                Optional.of(Refusal.KEY_OUTSIDE_SAMPLE).filter(_ -> whole.total(0) < ThinGroups.ROWS);
            case STABLE_AGGREGATES, STABLE_VALUES, STABLE_LISTING ->
                new Stability(whole, totals.size(), statistics.size())
                        .judge(summaries.getFirst(), summaries.subList(1, summaries.size() - 1), otherHalves);
        };
    }

    /** The query of its columns for each bucket, as a variant sees them. */
    public Relation summary(Variant variant, Variables variables) {
        List<Binding> values = new ArrayList<>();
        totals.forEach(total -> values.add(variables.bind("total", fold("sum", total))));
        statistics.forEach(statistic -> values.add(variables.bind("statistic", fold("avg", statistic))));
        List<Binding> keys = List.of(variables.bind("bucket", bucket));
        Relation summary = variant.apply(new Aggregation(rows, keys, List.of(), values));
        // Only a ranking of many partitions, or a long answer, has more buckets. Those whose hashes come first are
        // judged.
        return judgesPlaces() || measuresSpread()
                ? new Limit(
                        new Sort(summary, List.of(new SortKey(keys.getLast().variable(), false, false))),
                        Buckets.COUNT + 1,
                        0)
                : summary;
    }

    private static Scalar fold(String function, Scalar value) {
        return Aggregates.call(function, null, SqlType.DOUBLE, Reals.of(value));
    }
}
