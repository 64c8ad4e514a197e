package io.minitable.estimate;

import static io.minitable.estimate.Logic.all;
import static io.minitable.estimate.Logic.any;
import static io.minitable.estimate.Logic.compare;
import static io.minitable.estimate.Logic.holds;
import static io.minitable.estimate.Logic.isNull;
import static io.minitable.estimate.Logic.not;
import static io.minitable.estimate.Logic.test;
import static java.util.Objects.requireNonNull;

import io.minitable.estimate.ValueKind.Estimate;
import io.minitable.estimate.ValueKind.Measure;
import io.minitable.estimate.ValueKind.Standing;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds out whether one row that the sample lacks could turn a comparison of estimates, as it could {@code errors > 0} or {@code ok
 * < total}. The comparison is computed again with a little more and a little less in each estimate. If that turns it, it rests on a
 * tie, and a tie is believed only where the sampled rows show that it is chance.
 */
record OneMoreRow(Derivation comparison) {
    /** The distinct count of values that never repeat only comes within this share of the count of their rows. */
    static final double EXTRAPOLATION = 0.25;

    private static final double LAST_DIGITS = 1e-9;

    /** Bounds the size of a check. A test of more estimates is unsettled. */
    private static final int MOST_ESTIMATES = 24;

    /** That the comparison may lose this outcome: a condition that is never NULL. Only equality is judged if the estimates are a bar for single rows. */
    Scalar mayTurn(boolean outcome, boolean isRowsBar) {
        List<Scalar> estimates = comparison.used().stream()
                .filter(input -> comparison.inputs().get(input) instanceof Estimate)
                .toList();
        boolean isOrder = comparison.formula() instanceof Call call
                && Set.of("<", "<=", ">", ">=").contains(call.name());
        boolean isEquality = Logic.isCall(comparison.formula(), "=");
        if (estimates.isEmpty() || (isOrder && (isRowsBar || isClearOfTies(outcome)))) {
            return Logic.FALSE;
        } else if (estimates.size() > MOST_ESTIMATES || !(isOrder || isEquality)) {
            return Constant.TRUE;
        } else if (isEquality && !standsBeside(estimates, Standing.OF_PEERS)) {
            return not(holds(isDisproved(estimates)));
        }
        Scalar isTied = any(
                test("=", comparison.formula().children().toArray(Scalar[]::new)),
                any(estimates.stream().map(this::turns)));
        return holds(all(not(holds(isChance(estimates))), isTied));
    }

    /** The plain cases, such as {@code count(*) > 100}, get no check. Shards can then still leave out the groups that fail them. */
    private boolean isClearOfTies(boolean outcome) {
        if (!(Conditions.comparison(comparison.formula()).orElse(null)
                        instanceof Conditions.Comparison(Scalar operand, String operator, Number bar)
                && comparison.inputs().get(operand instanceof Cast cast ? cast.value() : operand)
                        instanceof Estimate estimate)) {
            return false;
        } else if (!isCountedUp(estimate)) {
            return outcome && !operator.endsWith("=");
        }
        boolean failsAtZero = !Thresholds.holds(0, operator, bar.doubleValue());
        boolean isFarFromZero = estimate.measure() != Measure.SUM && Math.abs(bar.doubleValue()) > 1;
        return outcome ? failsAtZero || isFarFromZero : failsAtZero && isFarFromZero;
    }

    /** Such an estimate varies with the number of its sampled rows, so by itself it ties only by chance, or at zero. */
    private static boolean isCountedUp(Estimate estimate) {
        return estimate.measure().isTotal() || estimate.measure() == Measure.DISTINCT_VALUES;
    }

    private Estimate kindOf(Scalar estimate) {
        return (Estimate) requireNonNull(comparison.inputs().get(estimate));
    }

    /** Whether a group's own estimate is compared with one of other groups. */
    private boolean standsBeside(List<Scalar> estimates, Standing others) {
        return Stream.of(Standing.OWN, others)
                .allMatch(standing ->
                        estimates.stream().anyMatch(each -> kindOf(each).standing() == standing));
    }

    private Scalar with(Scalar estimate, Scalar replacement) {
        Scalar typed = Numbers.stored(replacement, estimate.type());
        return Trees.replace(comparison.formula(), part -> part.equals(estimate) ? typed : part);
    }

    /** A count of no sampled row is 1 with one, but a sum or an average of none may be anything. */
    private Scalar turns(Scalar estimate) {
        Estimate kind = kindOf(estimate);
        SqlType type = estimate.type();
        Scalar isMissing = kind.standing() == Standing.OF_NEIGHBOUR ? Logic.FALSE : isNull(estimate);
        if (!Numbers.isNumber(type)) {
            return isMissing;
        }
        Scalar value = kind.measure().isCount() && kind.standing() != Standing.OF_NEIGHBOUR
                ? Numbers.orZero(estimate)
                : estimate;
        Scalar least = Numbers.real(
                kind.measure().isCount() ? 1 : Numbers.isExact(type) ? Math.pow(10, -type.scale()) : LAST_DIGITS);
        Scalar share = Numbers.real(kind.measure() == Measure.DISTINCT_VALUES ? EXTRAPOLATION : LAST_DIGITS);
        Scalar real = Numbers.asDouble(value);
        Scalar step = Reals.call("greatest", least, Reals.times(Reals.call("abs", real), share));
        Stream<Scalar> turned = Stream.of(
                        Reals.plus(real, step),
                        isNeverNegative(kind)
                                ? Reals.call("greatest", Reals.ZERO, Reals.minus(real, step))
                                : Reals.minus(real, step))
                .map(moved -> test("<>", with(estimate, moved), holds(comparison.formula())));
        return any(
                kind.measure().isCount() ? Logic.FALSE : isMissing,
                kind.measure() == Measure.SUM ? compare(estimate, "=", 0) : Logic.FALSE,
                all(not(isNull(value)), any(turned)));
    }

    private static boolean isNeverNegative(Estimate kind) {
        return kind.measure() != Measure.SUM && kind.measure() != Measure.OTHER;
    }

    /**
     * Noise makes equal values unequal, so an equality is disproved only if it would hold had the sample no row of some sort, and
     * the sample has one: {@code errors = 0}, {@code ok = total}.
     */
    private Scalar isDisproved(List<Scalar> estimates) {
        List<Scalar> edges = new ArrayList<>();
        for (Scalar estimate : besideTheirRows(estimates)) {
            Estimate kind = kindOf(estimate);
            if (Numbers.isNumber(estimate.type())) {
                Scalar isLeast = isNeverNegative(kind)
                        ? Constant.TRUE
                        : kind.rows() == null ? Logic.FALSE : kind.rows().areNotNegative();
                edges.add(all(isLeast, compare(estimate, ">", 0), with(estimate, Numbers.real(0))));
            }
            if (kind.measure() == Measure.SHARE) {
                edges.add(with(estimate, Numbers.real(1)));
            } else if (kind.measure() == Measure.SOME_ROWS) {
                estimates.stream()
                        .filter(rows -> countsRowsOf(rows, estimate))
                        .forEach(rows -> edges.add(with(estimate, rows)));
            }
        }
        return all(not(comparison.formula()), any(edges.stream()));
    }

    private boolean countsRowsOf(Scalar count, Scalar estimate) {
        SampledRows counted = kindOf(count).rows();
        SampledRows rows = kindOf(estimate).rows();
        return kindOf(count).measure() == Measure.ALL_ROWS
                && kindOf(estimate).measure() != Measure.ALL_ROWS
                && counted != null
                && rows != null
                && counted.count().equals(rows.count());
    }

    /** The estimates without the {@code count(*)} of another's rows, which only turns that one into an average. */
    private List<Scalar> besideTheirRows(List<Scalar> estimates) {
        return estimates.stream()
                .filter(count -> estimates.stream().noneMatch(other -> countsRowsOf(count, other)))
                .toList();
    }

    /** That a tie would be ordinary sampling error. It never is where an estimate is zero or NULL. */
    private Scalar isChance(List<Scalar> estimates) {
        Scalar areSeen = all(estimates.stream()
                .map(each -> Numbers.isNumber(each.type()) ? compare(each, "<>", 0) : not(isNull(each))));
        List<Scalar> compared = besideTheirRows(estimates);
        Estimate first = kindOf(compared.getFirst());
        if ((estimates.size() == 1 && isCountedUp(first))
                || standsBeside(estimates, Standing.OF_PEERS)
                || standsBeside(estimates, Standing.OF_NEIGHBOUR)
                || estimates.stream().allMatch(one -> estimates.stream().anyMatch(other -> areApart(one, other)))) {
            return areSeen;
        } else if (compared.size() == 1) {
            return all(
                    areSeen, first.rows() == null ? Logic.FALSE : first.rows().vary());
        }
        // Equal totals may be those of the same rows. Unequal counts are not, but unequal sums may be in a fixed ratio.
        Scalar other = compared.getLast();
        boolean areCounts =
                compared.stream().allMatch(each -> kindOf(each).measure().isCount());
        return estimates.size() > 2 || !compared.stream().allMatch(each -> Numbers.isNumber(each.type()))
                ? Logic.FALSE
                : all(
                        areSeen,
                        test("<>", Numbers.asDouble(compared.getFirst()), Numbers.asDouble(other)),
                        areCounts
                                ? Constant.TRUE
                                : first.rows() == null
                                        ? Logic.FALSE
                                        : first.rows().areFew());
    }

    private boolean areApart(Scalar one, Scalar other) {
        SampledRows own = kindOf(one).rows();
        SampledRows theirs = kindOf(other).rows();
        return !one.equals(other) && own != null && theirs != null && own.areApartFrom(theirs);
    }
}
