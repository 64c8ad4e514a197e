package io.minitable.estimate;

import io.minitable.estimate.Meaning.Kind;
import io.minitable.estimate.ScalarReader.Read;
import io.minitable.estimate.ValueKind.Estimate;
import io.minitable.estimate.ValueKind.Exact;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.SubqueryKind;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Decides what a subquery's value means. One that looks for sampled rows is believed only if it finds some. */
record CheckSubqueries(ScalarReader reader) {
    Read read(Subquery subquery, Claims claims) {
        Read read = rewrite(subquery, claims);
        Lineage inner = reader.inner(subquery);
        Kinds kinds = reader.kinds();
        if (subquery.kind() == SubqueryKind.ANY
                && subquery.operands().size() == 1
                && inner.shape() == Shape.COMPLETE
                && inner.key().isUniqueOn(List.of())) {
            var one = new Subquery(
                    SubqueryKind.SCALAR,
                    List.of(),
                    "",
                    inner.withoutSupport().relation(),
                    inner.ownColumns().getFirst().type());
            kinds.declare(one, kindOfValue(one, inner));
            Derivation operand = reader.derive(subquery.operands().getFirst());
            Map<Scalar, ValueKind> inputs = new HashMap<>(operand.inputs());
            inputs.putAll(kinds.of(one).inputs());
            kinds.equate(
                    read.scalar(),
                    new Derivation(
                            inputs.isEmpty() ? read.scalar() : Logic.test(subquery.operator(), operand.formula(), one),
                            inputs));
        } else {
            kinds.declare(read.scalar(), kindOf(subquery, read.scalar(), inner));
        }
        return read;
    }

    /** Whether a row exists is settled by finding one, or else the query fails. Estimates of groups are compared under probes. */
    private ValueKind kindOf(Subquery subquery, Scalar rewritten, Lineage inner) {
        ValueKind worst =
                ValueKind.mostDoubtful(Stream.concat(inner.ownColumns().stream(), subquery.operands().stream())
                        .map(value -> reader.derive(value).kind()));
        return switch (subquery.kind()) {
            case EXISTS -> ValueKind.EXACT;
            case SCALAR -> kindOfValue(rewritten, inner);
            case ANY ->
                worst instanceof Exact
                                || (worst instanceof Estimate && inner.shape().isGroups())
                        ? ValueKind.EXACT
                        : ValueKind.UNKNOWN;
            case ARRAY ->
                !(worst instanceof Exact)
                        ? ValueKind.UNKNOWN
                        : inner.shape() == Shape.COMPLETE || inner.shape() == Shape.LEADING_GROUPS
                                ? ValueKind.EXACT
                                : AggregateKinds.sampledValues(rewritten);
        };
    }

    /** Which row a limit or a position leaves depends on the sample. */
    private ValueKind kindOfValue(Scalar subquery, Lineage inner) {
        Derivation value = reader.kinds().of(inner.ownColumns().getFirst());
        UnaryOperator<Scalar> fetch = end -> new Subquery(
                SubqueryKind.SCALAR,
                List.of(),
                "",
                new Project(
                        inner.relation(),
                        List.of(scaling()
                                .variables()
                                .bind("end", scaling().borrowed().except(inner.ownColumns(), Domains.orNull(end))))),
                end.type());
        return inner.shape() == Shape.SELECTION && value.kind() instanceof Exact
                ? ValueKind.UNKNOWN
                : Kinds.detached(subquery, value, fetch);
    }

    private Read rewrite(Subquery subquery, Claims claims) {
        Lineage input = reader.input();
        Lineage inner = reader.inner(subquery);
        Meaning value = subquery.kind() == SubqueryKind.SCALAR
                ? inner.meaningOf(inner.relation().columns().getFirst())
                : Meaning.EXACT;
        if (input.shape() == Shape.PADDED_ROWS) {
            value = value.besideOtherPadding();
        }
        if (!inner.readsSample()) {
            return new Read(rewritten(subquery, inner), value);
        }
        boolean isCorrelated = isCorrelated(subquery);
        if (isCorrelated
                && input.shape().isRows()
                && inner.shape() != Shape.LEADING_GROUPS
                && ownGroupOf(subquery).isEmpty()) {
            throw Refusal.JOIN.error();
        }
        value = value.perGroup(isCorrelated && !input.key().isUniqueOn(List.of()));
        return switch (subquery.kind()) {
            case SCALAR -> scalar(subquery, inner, value, isCorrelated);
            case ARRAY -> array(subquery, inner, isCorrelated);
            case ANY, EXISTS ->
                new Read(search(subquery, withLeadersKnown(subquery, inner, claims), isCorrelated), value);
        };
    }

    /** The sampled rows, of which few may be compared with a thin group that a subquery of these expressions picks for them. */
    Lineage withOwnGroupsFilled(List<Scalar> expressions) {
        Relation rows = reader.input().relation();
        List<Scalar> supports = new ArrayList<>();
        expressions.forEach(expression -> Trees.replace(expression, part -> {
            if (part instanceof Subquery subquery && isCorrelated(subquery)) {
                ownGroupOf(subquery).ifPresent(supports::add);
            }
            return part;
        }));
        for (Scalar support : supports) {
            rows = ThinGroups.filled(Probe.Test.FILLED, rows, Numbers.orZero(support), Scalars.integer(1));
        }
        return reader.input().with(rows);
    }

    /** A subquery for the number of sampled rows behind this one's value, if that is an estimate for a group. */
    private Optional<Scalar> ownGroupOf(Subquery subquery) {
        Lineage inner = reader.inner(subquery);
        return Optional.ofNullable(inner.support())
                .filter(_ -> subquery.kind() == SubqueryKind.SCALAR && inner.shape() != Shape.LEADING_GROUPS)
                .map(support -> new Subquery(
                        SubqueryKind.SCALAR,
                        List.of(),
                        subquery.operator(),
                        new Project(inner.relation(), Binding.passThrough(List.of(support))),
                        support.type()));
    }

    private boolean isCorrelated(Subquery subquery) {
        return !Collections.disjoint(
                Trees.outerVariables(subquery.relation()),
                reader.input().relation().columns());
    }

    private Scaling scaling() {
        return reader.nested().scaling();
    }

    private Subquery rewritten(Subquery subquery, Lineage inner) {
        Lineage rows = inner.withoutSupport();
        return subquery.withRelation(scaling().remember(rows).relation())
                .map(operand -> reader.read(operand).scalar());
    }

    private Read scalar(Subquery subquery, Lineage inner, Meaning value, boolean isCorrelated) {
        if (inner.shape() == Shape.COMPLETE || inner.shape().isGroups()) {
            // A group may be missing only because it is unsampled. A missing estimate is a gap, but a missing label is
            // a claim.
            boolean needsGroup = !value.kind().isEstimate()
                    && !reader.input().shape().isRows()
                    && (inner.shape() == Shape.GROUPS
                            || (inner.shape().isGroups()
                                    && placesOf(subquery.relation()).isPresent()));
            Scalar found = rewritten(subquery, inner);
            return new Read(needsGroup ? scaling().found(found) : found, value);
        }
        if (isCorrelated && reader.input().shape() != Shape.COMPLETE) {
            throw Refusal.JOIN.error();
        }
        Scalar found = scaling().found(rewritten(subquery, inner));
        return new Read(found, isCorrelated ? value.or(Meaning.of(Kind.POSITIONAL)) : value);
    }

    /**
     * A group that the sample lacks may have any place that no well-filled group takes. That matters to an exact row which is said to
     * be outside the top groups, and to every row if that group's key may be NULL.
     */
    private Lineage withLeadersKnown(Subquery subquery, Lineage inner, Claims claims) {
        Variable support = inner.support();
        boolean matters = (claims.includes(false) && !reader.input().readsSample())
                || scaling().nullsInLists().mayOverturn(subquery);
        if (inner.shape() != Shape.LEADING_GROUPS || support == null || !matters) {
            return inner;
        }
        return placesOf(subquery.relation())
                .filter(places -> places > 0)
                .map(places -> inner.with(ThinGroups.fillingPlaces(inner.relation(), support, places)))
                .orElse(inner);
    }

    /** How many leading groups are kept, by a limit or by a condition on their rank. */
    private static Optional<Long> placesOf(Relation leaders) {
        return switch (leaders) {
            case Project _, Sort _ -> placesOf(leaders.inputs().getFirst());
            case Limit limit -> Optional.of(limit.count());
            case Filter filter ->
                Scalars.conjuncts(filter.condition()).stream()
                        .flatMap(condition -> Conditions.comparison(condition).stream())
                        .filter(test -> isRank(test.operand(), filter.input()))
                        .flatMap(test -> CheckFilters.placesKeptBy(test).stream())
                        .findFirst()
                        .or(() -> placesOf(filter.input()));
            default -> Optional.empty();
        };
    }

    private static boolean isRank(Scalar value, Relation rows) {
        Scalar column = Conditions.unwidened(value);
        return switch (rows) {
            case Project project ->
                isRank(Trees.definitions(project.bindings()).getOrDefault(column, column), project.input());
            case Windowing windowing
            when windowing.input().columns().contains(column) -> isRank(column, windowing.input());
            case Windowing windowing ->
                Trees.definitions(windowing.windows()).get(column) instanceof Window window
                        && ScaleWindows.RANKS.contains(window.function().name());
            case Filter _, Sort _ -> isRank(column, rows.inputs().getFirst());
            default -> false;
        };
    }

    private Read array(Subquery subquery, Lineage inner, boolean isCorrelated) {
        boolean isKnown = inner.shape() == Shape.COMPLETE || inner.shape() == Shape.LEADING_GROUPS;
        Shape outer = reader.input().shape();
        if (!isKnown && (isCorrelated ? outer != Shape.COMPLETE : outer.isRows())) {
            throw Refusal.JOIN.error();
        }
        // The automatic rate judges a list of groups' figures as it does a breakdown.
        boolean isBreakdown = scaling().isJudged()
                && inner.shape().isGroups()
                && inner.meaningOf(inner.ownColumns().getFirst()).kind().isEstimate();
        if (!isKnown && !isBreakdown) {
            scaling().note(Caveat.LIST);
        }
        return new Read(rewritten(subquery, inner), isKnown ? Meaning.EXACT : Meaning.of(Kind.LIST));
    }

    private Scalar search(Subquery subquery, Lineage inner, boolean isCorrelated) {
        Lineage input = reader.input();
        boolean isList = subquery.kind() == SubqueryKind.ANY;
        if (isOnKey(subquery, inner)) {
            scaling().noteTogether(input, inner);
            return onKey(subquery, inner);
        }
        if (inner.shape() == Shape.COMPLETE || inner.shape() == Shape.LEADING_GROUPS) {
            return rewritten(subquery, inner);
        }
        if (RowPath.isMembership(subquery) && !isCorrelated && input.shape() != Shape.COMPLETE) {
            Lineage values = inner.shape() == Shape.ROWS ? reader.nested().distinct(inner) : inner;
            if (values.shape() == Shape.GROUPS) {
                if (scaling().nullsInLists().mayOverturn(subquery)) {
                    throw Refusal.NULL_IN_LIST.error();
                }
                return rewritten(subquery, ThinGroups.picked(values, Probe.Test.FILLED));
            }
        }
        if (input.shape().isRows() && isList) {
            throw Refusal.JOIN.error();
        }
        return scaling().witnessed(rewritten(subquery, inner), true);
    }

    /** The sample has all the rows of a list that can equal one of its own. It may lack those that compare as NULL. */
    private Scalar onKey(Subquery list, Lineage inner) {
        Lineage input = reader.input();
        Subquery test = rewritten(list, inner);
        if (!scaling().nullsInLists().matterTo(list)
                || input.key().isEquatedWith(inner.key(), NullsInLists.twoValuedEqualities(list, input.relation()))) {
            return test;
        }
        if (list.operands().size() > 1 || scaling().nullsInLists().mayOverturn(list)) {
            throw Refusal.NULL_IN_LIST.error();
        }
        return NullsInLists.unlessEmpty(test, scaling());
    }

    private boolean isOnKey(Subquery subquery, Lineage inner) {
        return RowPath.isMembership(subquery)
                && inner.shape() == Shape.ROWS
                && reader.input()
                        .key()
                        .isEquatedWith(
                                inner.key(),
                                RowKey.equalities(
                                        subquery.operands(), inner.relation().columns()));
    }
}
