package io.minitable.estimate;

import com.google.common.collect.Iterables;
import io.minitable.sql.function.Percentiles;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.CommonUse;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.SubqueryKind;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the sampled rows that the figures of each row of an answer rest on. A group of a thousand may have three errors, and then
 * its error count and its error rate rest on three.
 *
 * <p>An aggregate rests on the rows that pass its filter and have a value, which for a sum or an average must not be zero. A
 * percentile rests on those beyond it, doubled so that a median has them all. Extremes and lists have {@link Caveat caveats}
 * whatever their rows.
 */
final class Support extends Companions {
    private final Scaling scaling;
    private final Map<Variable, Variable> ofSharedColumns = new HashMap<>();

    Support(Scaling scaling) {
        super(scaling.variables());
        this.scaling = scaling;
    }

    /** The answer, with one more column if its first so many have estimates. */
    Relation addedTo(Relation answer, int shown) {
        if (scaling.rate().isWhole()) {
            return answer;
        }
        Widened supported = of(
                Trees.rewrite(
                        answer,
                        operator -> CommonUse.at(operator)
                                .map(this::withAllSupports)
                                .orElse(operator)),
                Set.copyOf(answer.columns().subList(0, shown)));
        return supported.companions().isEmpty() ? answer : after(answer.columns(), supported);
    }

    /** One copy of a common table will serve all its uses, so each gets the same columns, under the name by which they are shared. */
    private Relation withAllSupports(CommonUse use) {
        Relation rows = use.rows();
        List<Binding> columns = new ArrayList<>(Binding.passThrough(rows.columns()));
        for (Variable column : use.rows().columns().subList(0, use.width())) {
            Widened supported = of(rows, Set.of(column));
            rows = supported.rows();
            if (!supported.companions().isEmpty()) {
                columns.add(variables.bind("support", supported.least()));
                ofSharedColumns.put(column, columns.getLast().variable());
            }
        }
        return new CommonUse(
                        use.table(),
                        use.width(),
                        use.recipes(),
                        rows.equals(use.rows()) ? rows : new Project(rows, columns))
                .marked();
    }

    @Override
    List<Scalar> ofShared(Set<Variable> figures) {
        return figures.stream()
                .<Scalar>map(ofSharedColumns::get)
                .filter(Objects::nonNull)
                .toList();
    }

    @Override
    void read(Scalar figure, List<Scalar> companions, Set<Variable> columns) {
        switch (figure) {
            case Variable column -> columns.add(column);
            case Subquery subquery
            when subquery.kind() == SubqueryKind.SCALAR -> ofSubquery(subquery).ifPresent(companions::add);
            case Call _ when Formula.is(figure) -> {}
            case Call bound
            when Variant.isBound(bound) -> read(bound.arguments().getLast(), companions, columns);
            case Call marker
            when Variant.isDoubt(marker) -> read(marker.arguments().getFirst(), companions, columns);
            default -> figure.children().forEach(part -> read(part, companions, columns));
        }
    }

    private Optional<Scalar> ofSubquery(Subquery value) {
        Widened inner = of(value.relation(), Set.copyOf(value.relation().columns()));
        return inner.companions().isEmpty()
                ? Optional.empty()
                : Optional.of(Numbers.orZero(
                        new Subquery(SubqueryKind.SCALAR, List.of(), "", after(List.of(), inner), SqlType.BIGINT)));
    }

    @Override
    Scalar orMissing(Scalar rows, Relation padded) {
        return Numbers.orZero(rows);
    }

    /** An aggregate of groups rests on what all of them do. */
    @Override
    Widened ofAggregates(Aggregation groups, Set<Variable> figures) {
        var added = new AddedAggregates(groups, null, variables);
        List<Scalar> companions = new ArrayList<>();
        Relation input = groups.input();
        boolean isOfRows = scaling.aggregatesSampledRows(groups);
        for (Binding column : Iterables.concat(groups.keys(), groups.aggregates())) {
            Aggregate aggregate = column.value() instanceof Aggregate own ? own : null;
            if (!figures.contains(column.variable()) || !Trees.isMovable(column.value())) {
                continue;
            } else if (isOfRows && aggregate != null) {
                ofRows(aggregate, added).ifPresent(companions::add);
                continue;
            }
            Widened below = over(input, aggregate == null ? List.of(column.value()) : operandsOf(aggregate));
            if (!isOfRows && !below.companions().isEmpty()) {
                input = below.rows();
                companions.add(Numbers.orZero(added.add(Aggregates.call(
                        "sum", aggregate == null ? null : aggregate.filter(), SqlType.BIGINT, below.least()))));
            }
        }
        return new Widened(added.over(input), companions);
    }

    private static Optional<Scalar> ofRows(Aggregate aggregate, AddedAggregates added) {
        String name = aggregate.name();
        List<Scalar> operands = operandsOf(aggregate);
        if (name.equals("grouping") || RowAggregates.EXTREMES.contains(name) || ScaleAggregates.LISTS.contains(name)) {
            return Optional.empty();
        } else if (operands.isEmpty()) {
            return Optional.of(added.add(aggregate));
        }
        Scalar value = operands.getFirst();
        if (Set.of("sum", "avg").contains(name) && Numbers.isNumber(value.type())) {
            value = value.type().isInteger()
                    ? Scalars.call("nullif", value, Scalars.integer(0))
                    : Scalars.call("nullif", Numbers.asDouble(value), Numbers.real(0));
        }
        Scalar rows = added.add(Aggregates.call("count", aggregate.filter(), SqlType.BIGINT, value));
        OptionalDouble beyond = Stream.concat(Stream.of(aggregate), Percentiles.separately(aggregate).stream())
                .flatMapToDouble(percentile -> Aggregates.quantileOf(percentile).stream())
                .map(quantile -> 2 * Math.min(quantile, 1 - quantile))
                .min();
        return Optional.of(
                beyond.isEmpty()
                        ? rows
                        : Numbers.stored(
                                Reals.call("floor", Reals.times(rows, Numbers.real(beyond.getAsDouble()))),
                                SqlType.BIGINT));
    }

    /** The values that it takes from each row. */
    private static List<Scalar> operandsOf(Aggregate aggregate) {
        boolean isOrderedSet =
                aggregate.name().startsWith("percentile_") || aggregate.name().equals("mode");
        return isOrderedSet ? List.of(aggregate.order().getFirst().value()) : aggregate.arguments();
    }
}
