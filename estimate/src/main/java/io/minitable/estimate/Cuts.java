package io.minitable.estimate;

import io.minitable.estimate.Meaning.Kind;
import io.minitable.estimate.ScalarReader.Read;
import io.minitable.estimate.ValueKind.Bound;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Casts doubt on a comparison of a group's estimate with a bar. A cut by size is sound for thin groups if they fall below
 * it, so a doubting variant makes them small and keeps them: their totals still belong in the sum of "the rest". And a test
 * that some row exists is sound only if it succeeds, so the variant supplies the row.
 */
record Cuts(Scaling scaling, Lineage input) {
    static final Set<String> ORDERINGS = Set.of("<", "<=", ">", ">=");

    /** A comparison, with its operands swapped if need be so that the estimate comes first. */
    private record Test(Read estimate, String operator, Read bar) {
        static Optional<Test> of(Call call, List<Read> operands, Scaling scaling) {
            if (operands.size() != 2 || Conditions.mirrored(call.name()).isEmpty()) {
                return Optional.empty();
            }
            return Optional.of(
                            isBar(operands.getLast(), scaling)
                                    ? new Test(operands.getFirst(), call.name(), operands.getLast())
                                    : new Test(
                                            operands.getLast(),
                                            Conditions.mirrored(call.name()).orElseThrow(),
                                            operands.getFirst()))
                    .filter(test -> test.kind().isEstimate() && isBar(test.bar, scaling));
        }

        /** An exact value, or an estimate that is the same for all the groups. */
        private static boolean isBar(Read value, Scaling scaling) {
            return !value.meaning().kind().isEstimate() || scaling.isUniform(value.scalar());
        }

        Kind kind() {
            return estimate.meaning().kind();
        }

        boolean isFloor() {
            return operator.startsWith(">");
        }

        /** Whether one row on the source would decide it, as in {@code sum(errors) > 0}. */
        boolean asksForPresence() {
            return bar.scalar() instanceof Constant(Number limit, var _)
                    && (limit.doubleValue() <= 0
                            || (limit.doubleValue() <= 1 && Set.of(">=", "<").contains(operator)));
        }

        /** As in a fall by more than some amount. */
        boolean isBelowZero() {
            return bar.scalar() instanceof Constant(Number limit, var _) && limit.doubleValue() < 0;
        }

        /** Whether one sampled row passes it, though one row of the source would not. */
        boolean isLowFloor() {
            Meaning.OneRow count = estimate.meaning().oneRow();
            return isFloor()
                    && count != null
                    && bar.scalar() instanceof Constant(Number limit, var _)
                    && Thresholds.splitsOneRow(count, operator, limit.doubleValue());
        }

        Scalar of(Scalar value, String comparison) {
            return new Call(comparison, List.of(value, bar.scalar()), SqlType.BOOLEAN);
        }
    }

    /** Whether the condition keeps only large groups, which a sample finds well. */
    static boolean keepsLeaders(Scalar condition, ScalarReader reader) {

        return testIn(condition, reader)
                .filter(test -> test.kind() == Kind.TOTAL
                        ? test.isFloor() && !test.asksForPresence()
                        : test.kind() == Kind.RANK && Set.of("<", "<=", "=").contains(test.operator))
                .isPresent();
    }

    private static Optional<Test> testIn(Scalar condition, ScalarReader reader) {
        return condition instanceof Call call
                        && Conditions.mirrored(call.name()).isPresent()
                ? Test.of(
                        call,
                        call.arguments().stream().map(reader::read).toList(),
                        reader.nested().scaling())
                : Optional.empty();
    }

    /** The groups, with a test of their {@link Rivals} for each cut by size in these expressions. */
    static Relation withBarsTested(Relation groups, List<Scalar> expressions, ScalarReader reader) {
        if (!reader.input().shape().isGroups()) {
            return groups;
        }
        Relation tested = groups;
        for (Scalar expression : expressions) {
            tested = withBarsTested(withBarTested(tested, expression, reader), expression.children(), reader);
        }
        return tested;
    }

    private static Relation withBarTested(Relation groups, Scalar condition, ScalarReader reader) {
        return barIn(condition, reader)
                .map(test -> new Rivals(reader.input(), reader.nested().scaling())
                        .testedAtBar(groups, test.estimate, test.bar.scalar(), test.isFloor()))
                .orElse(groups);
    }

    /**
     * The groups, with a test that those which pass a bar on an average or the like are not mostly lifted over it by luck.
     *
     * @param given what holds of the groups for which the condition decides
     */
    static Relation withPassersTested(
            Relation groups, Scalar condition, boolean isNegated, List<Scalar> given, ScalarReader reader) {
        List<Scalar> parts = condition.children();
        String operator = condition instanceof Call call && Trees.isMovable(call) ? call.name() : "";
        if (operator.equals("not")) {
            return withPassersTested(groups, parts.getFirst(), !isNegated, given, reader);
        } else if (operator.equals("and") || operator.equals("or")) {
            Relation tested = groups;
            for (Scalar part : parts) {
                Stream<Scalar> leaveItOpen = parts.stream()
                        .filter(other -> !other.equals(part))
                        .map(other -> Logic.not(Logic.test(operator.equals("or") ? "is true" : "is false", other)));
                tested = withPassersTested(
                        tested,
                        part,
                        isNegated,
                        Stream.concat(given.stream(), leaveItOpen).toList(),
                        reader);
            }
            return tested;
        }
        Scalar numeric = inSeconds(condition);
        return barIn(numeric, reader)
                .or(() -> leadIn(numeric, reader))
                .map(test -> new Rivals(reader.input(), reader.nested().scaling())
                        .testedPassing(groups, test.estimate, test.bar.scalar(), test.isFloor() != isNegated, given))
                .orElse(groups);
    }

    /** A comparison of intervals, as one of numbers. */
    private static Scalar inSeconds(Scalar condition) {
        return condition instanceof Call call
                        && ORDERINGS.contains(call.name())
                        && call.arguments().stream()
                                .allMatch(side -> side.type().is(PgType.INTERVAL))
                ? call.map(side -> Scalars.call("extract", Constant.text("epoch"), side))
                : condition;
    }

    /** A comparison of two estimates of one group, as a bar of zero on the share by which the first leads. */
    private static Optional<Test> leadIn(Scalar condition, ScalarReader reader) {
        if (!(condition instanceof Call call && ORDERINGS.contains(call.name()) && Trees.isMovable(call))) {
            return Optional.empty();
        }
        List<Read> sides = call.arguments().stream().map(reader::read).toList();
        Scalar first = sides.getFirst().scalar();
        Scalar last = sides.getLast().scalar();
        Scalar lead =
                Reals.over(Reals.minus(first, last), Reals.plus(Reals.call("abs", first), Reals.call("abs", last)));
        return Optional.of(new Test(
                        new Read(lead, Meaning.STATISTIC), call.name(), new Read(Numbers.real(0), Meaning.EXACT)))
                .filter(_ -> !reader.derive(call).uses(kind -> kind instanceof Bound bound && !bound.isQuantile()))
                .filter(_ -> sides.stream()
                        .allMatch(side -> !Test.isBar(side, reader.nested().scaling())
                                && Numbers.isNumber(side.scalar().type())));
    }

    private static Optional<Test> barIn(Scalar condition, ScalarReader reader) {
        return testIn(condition, reader)
                .filter(test -> ORDERINGS.contains(test.operator)
                        && (!test.asksForPresence() || test.isBelowZero())
                        && Numbers.isNumber(test.bar.scalar().type()));
    }

    /** Whether it is a threshold that no sample could apply to thin groups, and which is left for the data to decide. */
    boolean isLowFloor(Call call, List<Read> operands) {
        return hasGroups()
                && Test.of(call, operands, scaling).filter(Test::isLowFloor).isPresent();
    }

    private boolean hasGroups() {
        return input.shape().isGroups() && input.support() != null;
    }

    /** The comparison with its markers, and what it then means. */
    Read doubted(Call call, List<Read> operands, Meaning meaning) {
        Test test = Test.of(call, operands, scaling).orElse(null);
        if (test == null || !(hasGroups() || meaning.isPerGroup())) {
            return new Read(call, meaning);
        }
        Scalar doubted = switch (test.kind()) {
            case TOTAL -> total(test);

            case STATISTIC -> statistic(test);
            default -> call;
        };
        boolean isCut = test.kind() == Kind.TOTAL && !meaning.isPerGroup() && ORDERINGS.contains(test.operator);
        return new Read(
                test.isLowFloor() ? Variant.suspect(doubted) : doubted, isCut ? Meaning.of(Kind.RANK) : meaning);
    }

    private Scalar total(Test test) {
        Scalar total = test.estimate.scalar();
        Variable support = input.support();
        if (!Numbers.isNumber(total.type())) {
            return test.of(total, test.operator);
        }
        Meaning.OneRow count = test.estimate.meaning().oneRow();
        double oneRow = (count == null ? scaling.oneRow() : count).onSample();
        Scalar doubted = test.of(total, test.operator);
        if (support != null && hasGroups() && !test.asksForPresence()) {
            // A count of some of a group's rows can be thin where the group is not.
            Scalar rows = count == null
                    ? support
                    : Reals.call("least", support, Reals.call("abs", Reals.over(total, Numbers.real(oneRow))));
            doubted = Variant.unlessThin(doubted, ThinGroups.isThin(rows), outcome(test, Numbers.real(0)));
        }
        return Variant.unlessUnseen(doubted, isZero(total), outcome(test, Numbers.real(oneRow)));
    }

    /** A mean of zero may be a rate too low to be sampled, and a small distinct count may lack a rare value. */
    private Scalar statistic(Test test) {
        Scalar value = test.estimate.scalar();
        Scalar usual = test.of(value, test.operator);
        Variable support = input.support();
        if (test.isLowFloor()) {
            return Variant.unlessUnseen(usual, Constant.TRUE, Constant.TRUE);
        }
        return support == null || !hasGroups() || !Numbers.isNumber(value.type())
                ? usual
                : Variant.unlessUnseen(usual, isZero(value), outcome(test, Reals.over(Numbers.real(3), support)));
    }

    private static Scalar outcome(Test test, Scalar value) {
        return Reals.compare(value, test.operator, test.bar.scalar());
    }

    static Scalar isZero(Scalar value) {
        return Reals.compare(Numbers.orZero(Reals.of(value)), "=", 0);
    }
}
