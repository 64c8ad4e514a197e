package io.minitable.estimate;

import static java.util.Objects.requireNonNull;

import io.minitable.estimate.Meaning.Kind;
import io.minitable.estimate.ScalarReader.Read;
import io.minitable.sql.function.Monotonicity;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Decides what the rows that pass some conditions stand for, and casts doubt on conditions that use estimates. */
record CheckFilters(Scaling scaling, ScalarReader reader) {
    Lineage apply(List<Scalar> conditions) {
        Lineage rows = reader.input();
        scaling.absentGroups().checkConditions(conditions, reader);
        List<Scalar> rewritten = new ArrayList<>();
        List<Scalar> contests = new ArrayList<>();
        List<Scalar> rising = new ArrayList<>();
        Shape shape = rows.shape();
        boolean picksGroups = false;

        boolean picksByOwnEstimate = false;
        boolean readsSample = rows.readsSample();
        for (Scalar condition : conditions) {
            Read read = reader.readCondition(condition);
            Kind kind = read.meaning().kind();
            if (kind == Kind.PADDING && (shape == Shape.PADDED_ROWS || isNullTest(condition))) {
                throw Refusal.AGGREGATE_OF_PADDING.error();
            }
            if (shape == Shape.PADDED_ROWS && Padding.isNothing(read)) {
                shape = Shape.ROWS;
            } else if (kind == Kind.POSITIONAL) {
                if (skipped(condition).isPresent()) {
                    throw Refusal.POSITION.error();
                }
                shape = Shape.SELECTION;
            } else if (shape.isGroups() && Cuts.keepsLeaders(condition, reader)) {
                shape = Shape.LEADING_GROUPS;
            } else if (read.meaning().isPerGroup()
                    && shape == Shape.COMPLETE
                    && !rows.key().isUniqueOn(List.of())) {
                shape = Shape.GROUPS;
            }
            picksGroups |= kind.compareTo(Kind.RANK) > 0 || kind == Kind.PADDING;

            picksByOwnEstimate |= read.meaning().isPerGroup();
            readsSample |= kind.isEstimate();
            (isContest(condition, read) ? contests : needsAllSampledRows(read) ? rising : rewritten)
                    .add(
                            read.meaning().isPerGroup()
                                    ? Variant.suspect(ThinGroups.doubtedForEachRow(read.scalar(), scaling))
                                    : read.scalar());
        }
        Relation input = withSkippedGroupsFilled(rows.relation(), conditions);
        List<Meaning> sizes = Trees.variables(conditions).stream()
                .map(rows::meaningOf)
                .filter(column -> column.kind() == Kind.TOTAL)
                .toList();
        if (!sizes.isEmpty() && shape == Shape.GROUPS && rising.isEmpty() && scaling.hasBareTotals(rows)) {
            input = LoneGroups.tested(input, requireNonNull(rows.support()));
        }
        for (Meaning size : sizes) {
            input = LoneGroups.testedForCut(input, rows, size, scaling);
        }
        for (Scalar condition : conditions) {
            input = new TopLists(rows, scaling).ranked(input, condition);
        }
        if (picksGroups && rows.shape().isGroups()) {
            input = (shape == Shape.GROUPS
                            ? ThinGroups.picked(rows.with(input), Probe.Test.FILLED_IF_TESTED)
                            : ThinGroups.doubted(rows.with(input)))
                    .relation();
        }
        input = Cuts.withBarsTested(input, conditions, reader);
        input = picksByOwnEstimate ? ThinGroups.doubtedForEachRow(input, scaling) : input;
        input = Conditions.filter(input, new CheckDecisions(reader).censusOf(conditions, rows::relation));
        Relation passed;
        if (contests.isEmpty()) {
            passed = Conditions.filter(
                    input, Stream.concat(rewritten.stream(), rising.stream()).toList());
        } else {
            passed = Conditions.filter(input, rewritten);
            for (Scalar condition : conditions) {
                passed = Cuts.withPassersTested(passed, condition, false, rising, reader);
            }
            passed = ThinGroups.passing(
                    Conditions.filter(passed, rising), requireNonNull(rows.support()), Scalars.and(contests));
            passed = Conditions.filter(passed, contests);
        }
        for (Scalar condition : conditions) {
            Optional<Long> places = placesKeptBy(condition);
            if (places.isPresent()) {
                passed = ThinGroups.winners(passed, rows.support(), places.get(), List.of(), scaling);
            }
        }

        Optional<Probe.Test> lookup = Lookups.testOf(rows, conditions, reader, List.of());
        if (lookup.isPresent()) {
            passed = Lookups.tested(passed, lookup.get(), reader.nested());
        } else {
            passed = Lookups.withMatchesTested(passed, rows, conditions, reader, List.of());
        }
        return new Lineage(passed, shape, rows.key(), rows.meanings(), readsSample, rows.support()).given(conditions);
    }

    /** Whether half of a group's sampled rows may fail the condition, as they do a floor on their number. That would hide their noise. */
    private static boolean needsAllSampledRows(Read condition) {
        return condition.meaning().kind() == Kind.STATISTIC
                && condition.meaning().monotonicity() == Monotonicity.INCREASING
                && Trees.isMovable(condition.scalar());
    }

    /** Whether thin groups may pass the condition by chance, as they do one on their average or on a difference. */
    private boolean isContest(Scalar written, Read condition) {
        Lineage groups = reader.input();
        Meaning meaning = condition.meaning();
        return groups.shape().isGroups()
                && groups.support() != null
                && !scaling.rate().isWhole()
                && !Scalars.isVolatile(condition.scalar())
                && ((meaning.kind() == Kind.STATISTIC && meaning.favoursThinGroups(true))
                        || written.children().stream()
                                .anyMatch(side -> Numbers.isNumber(side.type())
                                        && new Noise(groups.relation(), scaling).isCompound(side)));
    }

    /** How many places of each ranking the condition keeps, if it keeps the first of a {@link Kind#CONTEST}. */
    private Optional<Long> placesKeptBy(Scalar condition) {
        return Conditions.comparison(condition)
                .filter(test -> reader.read(test.operand()).meaning().kind() == Kind.CONTEST)
                .flatMap(CheckFilters::placesKeptBy);
    }

    /** The same for a test of any rank. */
    static Optional<Long> placesKeptBy(Conditions.Comparison test) {
        return test.constant() instanceof Number last && Set.of("=", "<", "<=").contains(test.operator())
                ? Optional.of(
                        test.operator().equals("=")
                                ? 1
                                : last.longValue() - (test.operator().equals("<") ? 1 : 0))
                : Optional.empty();
    }

    private static boolean isNullTest(Scalar condition) {
        return condition instanceof Call call && call.name().equals("is null");
    }

    /** Groups that are skipped by their rank must not be thin, or nobody knows how many the source has before the next. */
    private Relation withSkippedGroupsFilled(Relation all, List<Scalar> conditions) {
        Relation groups = all;
        Variable support = reader.input().support();
        for (Conditions.Comparison test : conditions.stream()
                .flatMap(condition -> skipped(condition).stream())
                .toList()) {
            if (support != null && reader.read(test.operand()).meaning().kind() == Kind.RANK) {
                Scalar isSkipped = Numbers.indicator(
                        Reals.compare(test.operand(), "<=", ((Number) test.constant()).doubleValue()));
                groups = ThinGroups.filled(Probe.Test.FILLED_IF_TESTED, groups, support, isSkipped);
            }
        }
        return groups;
    }

    /** The condition, if it is an {@code OFFSET} when its operand is a place in some order. */
    private static Optional<Conditions.Comparison> skipped(Scalar condition) {
        return Conditions.comparison(condition)
                .filter(test -> test.operand().type().isInteger()
                        && Conditions.unwidened(test.operand()) instanceof Variable
                        && test.constant() instanceof Number place
                        && switch (test.operator()) {
                            case "=", ">=" -> place.doubleValue() > 1;
                            case ">", "<>" -> place.doubleValue() >= 1;
                            default -> false;
                        });
    }
}
