package io.minitable.estimate;

import io.minitable.estimate.Meaning.Kind;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Side;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Decides what an aggregate of estimates needs, and attaches the probe that tests the result. */
record GroupAggregates(ScalarReader reader) {
    /** Whether its result for all the groups together is a fair estimate, however thin they are. */
    boolean isSumOfTotals(Aggregate aggregate) {
        Scalar filter = aggregate.filter();
        return aggregate.name().equals("sum")
                && !aggregate.distinct()
                && kindOf(aggregate.arguments().getFirst()) == Kind.TOTAL
                && (filter == null || !kindOf(filter).isEstimate() || kindOf(filter) == Kind.RANK);
    }

    /** Whether it adds up totals that were rounded first. */
    boolean isSumOfRounded(Aggregate aggregate) {
        return reader.input().support() != null && isSumOfTotals(aggregate) && lossOf(aggregate) > 0;
    }

    private double lossOf(Aggregate sum) {
        return reader.read(sum.arguments().getFirst()).meaning().rounding();
    }

    /** The rewritten form of an aggregate, with a doubt about its rounding if it is such a sum. */
    Aggregate withRoundingDoubted(Aggregate rewritten, Aggregate written) {
        Variable support = reader.input().support();
        if (support == null || !isSumOfRounded(written)) {
            return rewritten;
        }
        Scalar total = rewritten.arguments().getFirst();
        Scalar doubted = Rounding.doubted(
                total, lossOf(written), support, reader.nested().scaling());
        return rewritten.map(operand -> operand.equals(total) ? doubted : operand);
    }

    /** The groups, with a test of their {@link Luck} if the aggregate is the largest or the smallest estimate of each partition. */
    Relation withRivalsTested(Relation groups, Aggregate aggregate, List<Scalar> partition) {
        boolean isExtreme = Set.of("min", "max").contains(aggregate.name())
                && aggregate.filter() == null
                && Trees.isMovable(aggregate)
                && !carriesLabel(aggregate)
                && partition.stream().allMatch(Trees::isMovable);
        if (isExtreme) {
            reader.nested()
                    .scaling()
                    .absentGroups()
                    .checkExtreme(
                            aggregate.arguments().getFirst(), aggregate.name().equals("max"), reader);
        }
        return isExtreme
                ? new TopLists(reader.input(), reader.nested().scaling())
                        .underExtreme(
                                groups,
                                reader.read(aggregate.arguments().getFirst()),
                                aggregate.name().equals("max"),
                                partition)
                : groups;
    }

    /** Whether it only carries a label or a place along, as the wrappers of BI tools do to sort by them. */
    boolean carriesLabel(Aggregate aggregate) {
        Kind kind = kindOf(aggregate);
        boolean isSame = !kind.isEstimate() || reader.nested().scaling().isUniform(aggregate);
        return switch (aggregate.name()) {
            case "min" -> isSame || kind.isPlace();
            case "max" -> isSame;
            default -> false;
        };
    }

    /** The aggregate, with one row of the source supplied where a group's total or maximum has seen none. */
    Aggregate withAbsenceDoubted(Aggregate aggregate) {
        if (Scalars.contains(aggregate, Variant::isDoubt)) {
            return aggregate;
        }
        return (Aggregate) Trees.replace(
                aggregate,
                part -> part instanceof Variable
                                && Numbers.isExact(part.type())
                                && Set.of(Kind.TOTAL, Kind.MAXIMUM).contains(kindOf(part))
                        ? Variant.unlessUnseen(part, Cuts.isZero(part), Scalars.integer(1))
                        : part);
    }

    /** Absent groups leave a sum of totals fair. Any other aggregate of groups may be far off for the lack of them. */
    Exposure exposureOf(Aggregate aggregate) {
        return dependsOnGrouping(aggregate)
                        && reader.nested().scaling().absentGroups().mayBeAmong(reader.input(), aggregate.children())
                ? Exposure.ABSENT_GROUPS
                : Exposure.OPERANDS;
    }

    boolean dependsOnGrouping(Aggregate aggregate) {
        return !isSumOfTotals(aggregate)
                && !carriesLabel(aggregate)
                && aggregate.side() == Side.ESTIMATE
                && !Set.of("grouping", ScaleAggregates.SAMPLE_ROWS).contains(aggregate.name());
    }

    /** Whether the smallest group counts for as much in it as the largest, as in their number or their median. */
    boolean weighsGroupsAlike(Aggregate aggregate) {
        return !aggregate.name().equals("sum")
                && !aggregate.distinct()
                && !(aggregate.name().equals("max") && kindOf(aggregate) == Kind.TOTAL)
                && !Scalars.contains(aggregate, part -> !(part instanceof Aggregate) && kindOf(part) == Kind.RANK);
    }

    /** Whether the expression tests an estimate other than by a cut, and so picks among the groups. */
    boolean picks(Scalar value) {
        return Scalars.contains(
                value,
                part -> !(part instanceof Aggregate)
                        && part.type().equals(SqlType.BOOLEAN)
                        && kindOf(part).compareTo(Kind.RANK) > 0);
    }

    private Kind kindOf(Scalar value) {
        return reader.read(value).meaning().kind();
    }

    /** Has the results of these aggregates compared between the variants, or else a stand-in for their rows. */
    static Relation probed(
            Probe.Test test, Relation results, List<? extends Scalar> keys, Map<Variable, Boolean> isTotal) {
        List<Scalar> totals = new ArrayList<>();
        List<Scalar> statistics = new ArrayList<>();
        isTotal.forEach((column, adds) -> {
            if (Numbers.isNumber(column.type()) || column.type().equals(SqlType.BOOLEAN)) {
                (adds ? totals : statistics).add(column);
            } else if (column.type().is(PgType.INTERVAL)) {
                statistics.add(Reals.of(Scalars.call("extract", Constant.text("epoch"), column)));
            }
        });
        return totals.isEmpty() && statistics.isEmpty()
                ? results
                : Probe.of(test, results, keys, totals, statistics).attached();
    }
}
