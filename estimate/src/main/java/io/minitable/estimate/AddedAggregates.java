package io.minitable.estimate;

import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Side;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Table;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What bounds and checks add to one aggregation: its aggregates' bounds and supports, and the sums behind their covariances. */
final class AddedAggregates {
    private final Aggregation aggregation;
    private final Aggregates added;
    private final @Nullable AddedAggregates finer;

    /** If this aggregation adds up the groups of another, that one is the {@code finer}. */
    AddedAggregates(Aggregation aggregation, @Nullable AddedAggregates finer, Variables variables) {
        this.aggregation = aggregation;
        this.finer = finer;
        this.added = new Aggregates(variables);
    }

    /** The aggregation, over this input, with the additions. */
    Aggregation over(Relation input) {
        List<Binding> all = new ArrayList<>(aggregation.aggregates());
        all.addAll(added.bindings());
        return new Aggregation(input, aggregation.keys(), aggregation.groupingSets(), all);
    }

    /** The column of an aggregate, which the aggregation may have already. */
    Variable add(Aggregate aggregate) {
        return aggregation.aggregates().stream()
                .filter(known -> known.value().equals(aggregate))
                .map(Binding::variable)
                .findFirst()
                .orElseGet(() -> added.add(aggregate));
    }

    Aggregation aggregation() {
        return aggregation;
    }

    Term term(Aggregate aggregate) {
        if (aggregate.side() != Side.ESTIMATE
                || Set.of("grouping", ScaleAggregates.SAMPLE_ROWS).contains(aggregate.name())) {
            return Term.exact(added.add(aggregate));
        }
        return new Term(
                added.add(aggregate),
                added.add(aggregate.withSide(Side.LOW)),
                added.add(aggregate.withSide(Side.HIGH)),
                isLinear(aggregate) ? new Term.Fold(aggregate, this) : null);
    }

    /** Whether its error is a sum over the sampled rows, which one more sum can measure. */
    boolean isLinear(Aggregate aggregate) {
        return Set.of("count", "sum", "avg").contains(aggregate.name())
                && !aggregate.distinct()
                && Numbers.isNumber(aggregate.type())
                && aggregate.children().stream().noneMatch(Scalars::isVolatile)
                && (isPlainRows(aggregation.input()) || isSites(aggregation.input()));
    }

    /** Whether the rows are sampled by site, and each grouping of them is by something made of a sampled key. */
    private static boolean isSites(Relation rows) {
        List<Scan> scans = Trees.scans(rows);
        Predicate<Scalar> isKey = value -> scans.stream()
                .anyMatch(scan -> scan.table() instanceof Table.Stored table
                        && RowKey.ofSample(scan, table).parts().getFirst().isHeldBy(value));
        return scans.stream().anyMatch(Scan::isBySite)
                && !Trees.contains(
                        rows,
                        operator -> operator instanceof Aggregation groups
                                && groups.keys().stream()
                                        .noneMatch(key -> Definitions.in(groups).reaches(key.value(), isKey)));
    }

    private static boolean isPlainRows(Relation rows) {
        return !(rows instanceof Aggregation || (rows instanceof Join join && join.kind() != JoinKind.INNER))
                && rows.inputs().stream().allMatch(AddedAggregates::isPlainRows);
    }

    /** Whether it is a count, or a sum with no negative value. */
    Scalar isPositiveTotal(Aggregate aggregate) {
        if (aggregate.name().equals("avg")) {
            return Reals.ZERO;
        }
        Scalar negatives = sum(Scalars.call("least", valueOf(aggregate), Reals.ZERO), aggregate, aggregate);
        return Reals.minus(Reals.ONE, PlanFunction.SIZE_POWER.call(SqlType.DOUBLE, negatives, Reals.ZERO));
    }

    static Optional<Scalar> products(Term.Fold one, Term.Fold other) {
        if (one.owner().equals(other.owner()) || one.owner().equals(other.owner().finer)) {
            return Optional.of(one.owner().products(one.aggregate(), other.aggregate()));
        }
        return other.owner().equals(one.owner().finer) ? products(other, one) : Optional.empty();
    }

    /** A row adds its value to a total, and its distance from the mean, over the count, to an average. */
    private Scalar products(Aggregate one, Aggregate other) {
        if (other.name().equals("avg") && !one.name().equals("avg")) {
            return products(other, one);
        }
        Scalar both = sum(PlanFunction.PRODUCT.call(SqlType.DOUBLE, valueOf(one), valueOf(other)), one, other);
        if (!one.name().equals("avg")) {
            return both;
        }
        Scalar centred = Reals.minus(both, Reals.times(added.add(one), sum(valueOf(other), one, other)));
        if (other.name().equals("avg")) {
            Scalar mean = added.add(other);
            Scalar offsets =
                    Reals.minus(sum(valueOf(one), one, other), Reals.times(added.add(one), sum(Reals.ONE, one, other)));
            centred = Reals.over(Reals.minus(centred, Reals.times(mean, offsets)), sum(Reals.ONE, other, other));
        }
        return Reals.over(centred, sum(Numbers.real(1), one, one));
    }

    private static Scalar valueOf(Aggregate aggregate) {
        return aggregate.name().equals("count")
                ? Numbers.real(1)
                : Numbers.asDouble(aggregate.arguments().getFirst());
    }

    /** Over the rows that count for both. */
    private Scalar sum(Scalar value, Aggregate one, Aggregate other) {
        List<Scalar> conditions = Stream.of(one, other)
                .flatMap(aggregate -> Stream.concat(
                        Stream.of(aggregate.filter()).filter(Objects::nonNull),
                        aggregate.arguments().stream()
                                .map(argument -> Scalars.call("not", Scalars.call("is null", argument)))))
                .distinct()
                .toList();
        Scalar filter = conditions.isEmpty() ? null : Scalars.and(conditions);
        Scalar term =
                value instanceof Constant ? value : PlanFunction.POWER.call(SqlType.DOUBLE, value, Numbers.real(1));
        return Numbers.orZero(added.add(Aggregates.call("sum", filter, SqlType.DOUBLE, term)));
    }
}
