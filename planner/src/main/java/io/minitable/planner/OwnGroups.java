package io.minitable.planner;

import io.minitable.estimate.Probe;
import io.minitable.estimate.ProbesOfGroups;
import io.minitable.sql.fragment.Step;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Unnest;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.sql.tree.SortKey;
import io.minitable.sql.tree.Variables;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The groups of a sample's rows by some keys, on which the windows and filters of those rows are repeated. The rows of a group are peers
 * in every window and pass the same filters, so a group stands for them all.
 *
 * <pre>
 * avg(x) OVER (PARTITION BY k)   →  avg(x), of the group
 * cume_dist() OVER (ORDER BY k)  →  sum(n) OVER (ORDER BY k) / sum(n) OVER (), where n = count(*)
 * </pre>
 */
final class OwnGroups {
    private static final Set<String> TOTALS = Set.of("count", "sum", "min", "max");

    private final Relation rows;
    private final Variables variables;
    private final Map<Scalar, Variable> keys = new LinkedHashMap<>();
    private final Aggregates aggregates;

    /** What is done to the groups, in order. None drops a column. */
    private final List<UnaryOperator<Relation>> operators = new ArrayList<>();

    private Scalar rowCount;
    private boolean isFiltered;
    private boolean isCut;
    private boolean isJoined;

    OwnGroups(Relation rows, Collection<Scalar> keyValues, Variables variables) {
        this.rows = rows;
        this.variables = variables;
        this.aggregates = new Aggregates(variables);
        this.rowCount = aggregates.add(Aggregates.countRows(null));
        keyValues.forEach(value -> keys.put(value, variables.create("key", value.type())));
    }

    Relation relation() {
        Relation groups = new Aggregation(rows, bindings(keys), List.of(), aggregates.bindings());
        for (UnaryOperator<Relation> operator : operators) {
            groups = operator.apply(groups);
        }
        return groups;
    }

    static List<Binding> bindings(Map<Scalar, Variable> keys) {
        return keys.entrySet().stream()
                .map(key -> new Binding(key.getValue(), key.getKey()))
                .toList();
    }

    List<Variable> keyColumns() {
        return List.copyOf(keys.values());
    }

    /** The condition that matches a row with its group. */
    Scalar matches() {
        return matches(keys);
    }

    /** The condition that each value equals its variable, or both are NULL. */
    static Scalar matches(Map<? extends Scalar, Variable> keys) {
        return Scalars.and(keys.entrySet().stream()
                .map(key -> new Step.Join.Key(key.getKey(), true).test(key.getValue()))
                .toList());
    }

    /** How many rows a group stands for. */
    Scalar rowCount() {
        return rowCount;
    }

    /** Whether groups have been cut at the edges of tiles, so that a row no longer has one that is its own. */
    boolean isCut() {
        return isCut;
    }

    /** The expression over the groups, if it uses no more of a row than the keys. */
    Optional<Scalar> overGroups(Scalar scalar) {
        return Optional.of(Substitution.of(keys).apply(scalar))
                .filter(replaced -> Collections.disjoint(Trees.variables(replaced), rows.columns()));
    }

    /** Repeats a filter or a probe, and says whether that was possible. */
    boolean filter(Scalar condition) {
        boolean isProbe = Probe.isMarker(condition);
        Optional<Scalar> repeated = overGroups(condition)
                .flatMap(test -> isProbe ? ProbesOfGroups.weighted(test, rowCount) : Optional.of(test));
        repeated.ifPresent(test -> operators.add(groups -> new Filter(groups, test)));
        isFiltered |= repeated.isPresent() && !isProbe;
        return repeated.isPresent();
    }

    /** Repeats a lateral join, and says whether that was possible. */
    boolean join(JoinKind kind, Relation lateral) {
        Relation repeated = Substitution.of(keys).apply(lateral);
        operators.add(groups -> new Join(kind, groups, repeated, Constant.TRUE));
        isJoined = true;
        return Collections.disjoint(Trees.outerVariables(repeated), rows.columns());
    }

    /** The value of a window, whose partition and order are among the keys, for each of a group's rows. */
    Optional<Scalar> valueOf(Window window) {
        Aggregate function = window.function();
        List<Scalar> partition = window.partition().stream().map(this::keyOf).toList();
        List<SortKey> order = SortKey.mapAll(window.order(), this::keyOf);
        if (window.frame() != null || isJoined) {
            return Optional.empty();
        } else if (function.equals(Aggregates.countRows(null))) {
            return Optional.of(count(partition, order));
        }
        return switch (function.name()) {
            case "cume_dist" -> Optional.of(Reals.over(count(partition, order), count(partition, List.of())));
            case "percent_rank" ->
                Optional.of(Reals.call(
                        "coalesce",
                        Reals.over(rowsBefore(partition, order), Reals.minus(count(partition, List.of()), Reals.ONE)),
                        Reals.ZERO));
            case "ntile" -> tile(function, partition, order);
            default -> isCut ? Optional.empty() : aggregate(window, partition, order);
        };
    }

    /** A constant is no key, and stays. */
    private Scalar keyOf(Scalar value) {
        return overGroups(value).orElseThrow();
    }

    private Optional<Scalar> aggregate(Window window, List<Scalar> partition, List<SortKey> order) {
        Aggregate function = window.function();
        boolean isMergeable = SplitAggregates.isPlain(function) || CoMoments.covers(function);
        if (!isMergeable) {
            return Optional.empty();
        } else if (partition.containsAll(keys.values())) {
            return Optional.of(aggregates.add(function));
        } else if (TOTALS.contains(function.name()) && Numbers.isNumber(function.type())) {
            String merge = function.name().equals("count") ? "sum" : function.name();
            return Optional.of(over(merge, aggregates.add(function), partition, order));
        }
        return order.isEmpty() && !isFiltered ? Optional.of(ofCoarserGroups(window)) : Optional.empty();
    }

    /** An aggregate of a partition that several groups share is read by itself, and joined to them. */
    private Scalar ofCoarserGroups(Window window) {
        Map<Scalar, Variable> coarse = new LinkedHashMap<>();
        window.partition().forEach(value -> coarse.put(value, variables.create("key", value.type())));
        Binding value = variables.bind("value", window.function());
        var partitions = new Aggregation(rows, bindings(coarse), List.of(), List.of(value));
        operators.add(groups -> new Join(JoinKind.INNER, groups, partitions, keyOf(matches(coarse))));
        return value.variable();
    }

    /** The rows of the partition, or with an order those up to the group's last peer. */
    private Scalar count(List<Scalar> partition, List<SortKey> order) {
        return partition.containsAll(keys.values()) && !isCut ? rowCount : over("sum", rowCount, partition, order);
    }

    private Scalar rowsBefore(List<Scalar> partition, List<SortKey> order) {
        List<Scalar> peers = Stream.concat(partition.stream(), order.stream().map(SortKey::value))
                .toList();
        return Scalars.call("-", count(partition, order), count(peers, List.of()));
    }

    private Scalar over(String function, Scalar part, List<Scalar> partition, List<SortKey> order) {
        Binding total = variables.bind(
                "total", new Window(Aggregates.call(function, null, part.type(), part), partition, order, null));
        operators.add(groups -> new Windowing(groups, List.of(total)));
        return Numbers.stored(total.variable(), part.type());
    }

    /** Repeats each group for the tiles that it reaches into. SQL lets peers come in any order, and here they come by the other keys. */
    private Optional<Scalar> tile(Aggregate ntile, List<Scalar> partition, List<SortKey> order) {
        if (isCut
                || isFiltered
                || !(ntile.arguments().getFirst() instanceof Constant(Integer tileCount, var _))
                || tileCount < 1) {
            return Optional.empty();
        }
        List<SortKey> strict = new ArrayList<>(order);
        keys.values().stream()
                .filter(key -> !partition.contains(key)
                        && order.stream().noneMatch(each -> each.value().equals(key)))
                .forEach(key -> strict.add(new SortKey(key, false, false)));
        var tiles = new Tiles(count(partition, List.of()), Numbers.whole(tileCount));
        Scalar end = count(partition, strict);
        Scalar start = Scalars.call("-", end, rowCount);
        Binding tile = variables.bind("tile", tiles.between(start, end));
        operators.add(groups -> new Unnest(groups, List.of(tile)));
        rowCount = tiles.rowsIn(tile.variable(), start, end);
        isCut = true;
        return Optional.of(Numbers.stored(Scalars.call("+", tile.variable(), Numbers.whole(1)), ntile.type()));
    }
}
