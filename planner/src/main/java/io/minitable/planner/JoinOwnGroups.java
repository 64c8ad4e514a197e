package io.minitable.planner;

import com.google.common.collect.Iterables;
import io.minitable.estimate.Probe;
import io.minitable.estimate.Refusal;
import io.minitable.sql.digits.Recipe;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.sql.tree.Variables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Turns what a sample's row learns from other rows, by a window or a correlated aggregate, into a join with the sample's
 * {@linkplain OwnGroups own groups}. Such a value depends on a row only through some keys, so it is computed once for each of those. The
 * join then runs as any other does, and no row goes to the gateway.
 *
 * <pre>
 * Aggregation(Filter[x &gt; m](Windowing[m = avg(x) OVER (PARTITION BY k)](rows)))
 *   →  Aggregation(Filter[x &gt; m](rows JOIN[k] Aggregation[k; m = avg(x)](rows)))
 * </pre>
 */
final class JoinOwnGroups {
    private final RowChain chain;
    private final OwnGroups groups;
    private final Variables variables;

    /** The windows' variables, in terms of the groups. */
    private final Map<Variable, Scalar> values = new HashMap<>();

    /** The conditions that are left for the joined rows. */
    private final List<Scalar> conditions = new ArrayList<>();

    private JoinOwnGroups(RowChain chain, Set<Scalar> keys, Variables variables) {
        this.chain = chain;
        this.groups = new OwnGroups(chain.rows(), keys, variables);
        this.variables = variables;
    }

    /**
     * Two forms of the operator.
     *
     * @param forGateway computes no value that the query would not
     * @param forShards computes for every group all that needs no more than the group, so it may fail where the query does not. As a
     *     {@link Side}, it is then given up
     */
    record Forms(Relation forGateway, Relation forShards) {}

    /** The operator is an aggregation or a sort. */
    static Optional<Forms> apply(Relation operator, Predicate<Scan> isSampled, Variables variables) {
        return RowChain.below(operator, isSampled)
                .flatMap(chain -> keysOf(chain, operator).map(keys -> new JoinOwnGroups(chain, keys, variables)))
                .filter(JoinOwnGroups::repeatSteps)
                .flatMap(join -> join.formsOf(operator));
    }

    /** Empty if there would be a group for nearly every row. */
    private static Optional<Set<Scalar>> keysOf(RowChain chain, Relation operator) {
        Set<Scalar> keys = new LinkedHashSet<>();
        var collector = new Substitution(part -> Optional.of(part)
                .filter(chain::isOfRow)
                .filter(key -> key instanceof Variable || GroupKeys.canIdentify(key.type()))
                .map(key -> {
                    keys.add(key);
                    return key;
                }));
        chain.steps().stream().filter(Join.class::isInstance).forEach(join -> collector.apply(((Join) join).right()));
        List<Scalar> scalars = Stream.concat(
                        chain.steps().stream().flatMap(step -> step.scalars().stream()),
                        operator.scalars().stream().map(chain::inline))
                .toList();
        for (Scalar scalar : scalars) {
            if (scalar instanceof Window window) {
                if (!Trees.isMovable(window) || !chain.rows().columns().containsAll(Trees.variables(window))) {
                    return Optional.empty();
                }
                window.partition().forEach(collector::apply);
                window.order().forEach(key -> collector.apply(key.value()));
                if (window.function().name().equals("ntile") && operator instanceof Aggregation top) {
                    // A key must not be computed for a row that a filter drops, since it may fail there.
                    boolean dropsRows =
                            chain.steps().stream().anyMatch(step -> step instanceof Filter && !needsAllRows(step));
                    top.keys().stream()
                            .map(key -> chain.inline(key.value()))
                            .filter(key -> !dropsRows || key instanceof Variable)
                            .forEach(collector::apply);
                }
            }
            Scalar _ = Trees.replace(scalar, part -> RowChain.readsOtherRows(part) ? collector.apply(part) : part);
        }
        Optional<Pipeline> pipeline = Pipeline.of(chain.rows());
        return Optional.of(keys)
                .filter(_ -> keys.stream()
                        .noneMatch(key -> !GroupKeys.canIdentify(key.type())
                                || (EarlyGroups.isMeasurement(key)
                                        && !key.type().isFixedNumeric())
                                || pipeline.filter(rows -> rows.isUnique(key)).isPresent()));
    }

    /** Every step up to the last window, join or probe must be repeated on the groups, since it decides which rows those see. */
    private boolean repeatSteps() {
        int last = Iterables.indexOf(chain.steps().reversed(), JoinOwnGroups::needsAllRows);
        int repeated = last < 0 ? 0 : chain.steps().size() - last;
        for (int i = 0; i < chain.steps().size(); i++) {
            Relation step = chain.steps().get(i);
            if (step instanceof Windowing windowing) {
                if (!repeat(windowing)) {
                    return false;
                }
            } else if (step instanceof Join join) {
                if (!groups.join(join.kind(), Substitution.of(values).apply(join.right()))) {
                    return false;
                }
            } else if (i >= repeated) {
                conditions.addAll(Scalars.conjuncts(withValues(step.scalars().getFirst())));
            } else if (!groups.filter(withValues(step.scalars().getFirst()))) {
                return false;
            }
        }
        return true;
    }

    private static boolean needsAllRows(Relation step) {
        return !(step instanceof Filter) || Trees.hasScalar(step, Probe::isMarker);
    }

    /** Tiles cut the groups, so they come last. */
    private boolean repeat(Windowing windowing) {
        List<Binding> windows = new ArrayList<>(windowing.windows());
        windows.sort(Comparator.comparing(
                each -> Aggregates.functionOf(each.value()).name().equals("ntile")));
        for (Binding window : windows) {
            groups.valueOf((Window) window.value()).ifPresent(value -> values.put(window.variable(), value));
        }
        return values.keySet().containsAll(Binding.variables(windows));
    }

    private Scalar withValues(Scalar scalar) {
        return Substitution.of(values).apply(scalar);
    }

    private Optional<Forms> formsOf(Relation operator) {
        if (operator instanceof Relation.Sort && onlyShowsTotals(operator)) {
            return Optional.empty();
        } else if (groups.isCut()) {
            return Optional.of(operator)
                    .filter(Aggregation.class::isInstance)
                    .flatMap(top -> overGroupsAlone((Aggregation) top))
                    .map(form -> new Forms(form, form));
        }
        Relation forGateway = over(operator, conditions, scalar -> scalar, groups::relation);

        // A refusal, unlike an error, would not make a side be given up.
        if (Trees.containsScalar(operator, Refusal::mayBeRaisedBy)) {
            return Optional.of(new Forms(forGateway, forGateway));
        }
        conditions.removeIf(groups::filter);
        Relation filtered = groups.relation();
        var computed = new Aggregates(variables);
        Set<Variable> ofGroups = Set.copyOf(filtered.columns());
        Predicate<Scalar> isShared = part -> !(part instanceof Aggregate)
                && (Scalars.contains(part, ofGroups::contains) || Scalars.contains(part, RowChain::readsOtherRows))
                && groups.overGroups(part).isPresent();
        var once = new Substitution(part ->
                Optional.of(part).filter(isShared).flatMap(groups::overGroups).map(computed::add));
        return Optional.of(new Forms(
                forGateway,
                over(
                        operator,
                        conditions,
                        scalar -> once.apply(Trees.replace(scalar, part -> Recipe.simplified(part, isShared))),
                        () -> new Project(
                                filtered,
                                Stream.concat(
                                                Binding.passThrough(groups.keyColumns()).stream(),
                                                computed.bindings().stream())
                                        .toList()))));
    }

    /** {@link LimitBeforeWindows} reads such totals beside the list, which then stays the same read when they change. */
    private boolean onlyShowsTotals(Relation sort) {
        return groups.keyColumns().isEmpty()
                && conditions.isEmpty()
                && sort.scalars().stream()
                        .map(chain::inline)
                        .allMatch(key -> Collections.disjoint(Trees.variables(key), values.keySet()));
    }

    /** The operator over the join. The right input is asked for once every expression has been mapped. */
    private Relation over(
            Relation operator, List<Scalar> tests, UnaryOperator<Scalar> mapper, Supplier<Relation> right) {
        UnaryOperator<Scalar> joined =
                scalar -> SplitAggregates.isGrouping(scalar) ? scalar : mapper.apply(withValues(chain.inline(scalar)));
        List<Scalar> mappedTests = tests.stream().map(mapper).toList();
        // A sort passes its columns on, so they are defined below it.
        Relation mapped = (operator instanceof Relation.Sort
                        ? new Project(operator, Binding.passThrough(operator.columns()))
                        : operator)
                .map(input -> input, joined);
        // The groups have the same rows below them, and the projection tells the two uses apart.
        var left = new Project(chain.rows(), Binding.passThrough(chain.rows().columns()));
        Relation rows = Conditions.filter(new Join(JoinKind.INNER, left, right.get(), groups.matches()), mappedTests);
        Relation result = mapped.map(_ -> rows, scalar -> scalar);
        return operator instanceof Relation.Sort sort ? new Relation.Sort(result, sort.keys()) : result;
    }

    /** An aggregation that uses only the keys of the rows needs no join: each group counts as so many equal rows. */
    private Optional<Relation> overGroupsAlone(Aggregation written) {
        UnaryOperator<Scalar> resolved = scalar -> withValues(chain.inline(scalar));
        Aggregation top = written.map(input -> input, resolved);
        if (!Stream.concat(
                                top.scalars().stream().filter(each -> !SplitAggregates.isGrouping(each)),
                                conditions.stream())
                        .allMatch(scalar -> groups.overGroups(scalar).isPresent())
                || !top.aggregates().stream().allMatch(each -> SplitAggregates.isPlain((Aggregate) each.value()))) {
            return Optional.empty();
        }
        conditions.forEach(groups::filter);
        var split = new SplitAggregates(variables, top.keys());
        List<Binding> results = Binding.mapAll(top.aggregates(), aggregate -> split.merged((Aggregate) aggregate));
        List<Binding> parts = new ArrayList<>(
                Binding.mapAll(top.keys(), key -> groups.overGroups(key).orElseThrow()));
        parts.addAll(Binding.mapAll(
                split.partials(),
                partial -> EqualRows.aggregate(
                        (Aggregate) groups.overGroups(partial).orElseThrow(), groups.rowCount())));
        return Optional.of(split.over(new Project(groups.relation(), parts), top.groupingSets(), results));
    }
}
