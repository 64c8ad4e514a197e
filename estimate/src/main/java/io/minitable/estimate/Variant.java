package io.minitable.estimate;

import io.minitable.sql.function.FinalFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.function.VariantMarkers;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One way to read a sample: all of it or half, at face value or with doubt. A rewritten query has markers wherever variants
 * differ. They survive planning, so one plan and one read of the shards serve all the variants.
 */
public enum Variant {
    /** The query's answer. */
    WHOLE(0b1111),
    /** Thin groups are left out, or ranked last. */
    WITHOUT_THIN_GROUPS(0b1111),
    /** The same, and a group that has no sampled row of some kind is given one. */
    SKEPTICAL(0b1111),
    // The six ways to keep two parts out of four. Each is a sample of half the rate.
    FIRST_HALF(0b0011),
    SECOND_HALF(0b1100),
    EVEN_PARTS(0b0101),
    ODD_PARTS(0b1010),
    OUTER_PARTS(0b1001),
    INNER_PARTS(0b0110);

    /** How many parts the hashes of a sample are split into. */
    static final int PARTS = 4;

    private static final String PREFIX = VariantMarkers.PREFIX;
    private static final String WEIGHTED = PREFIX + "weighted";
    private static final String SHARE = PREFIX + "share";
    private static final String INCLUDES = PREFIX + "includes";
    private static final String ADMITS = PREFIX + "admits";
    private static final String UNLESS_THIN = PREFIX + "unless thin";
    private static final String UNLESS_UNSEEN = PREFIX + "unless unseen";
    private static final String BOUND = PREFIX + "bound";
    private static final String OF_SUBSET = PREFIX + "of subset";
    private static final String SUSPECT = PREFIX + "suspect";

    /** A bit for each part that is kept. */
    private final int parts;

    Variant(int parts) {
        this.parts = parts;
    }

    boolean isHalf() {
        return Integer.bitCount(parts) < PARTS;
    }

    /** A scaled total, which half of the sample doubles. */
    static Scalar weighted(Scalar total) {
        return marker(WEIGHTED, total);
    }

    /** The sampled fraction, which is halved for half of the sample. */
    static Scalar share(Scalar fraction) {
        return marker(SHARE, fraction);
    }

    /** Whether the rows of this hash part are kept. */
    public static Scalar includes(Variable part) {
        return marker(INCLUDES, Constant.TRUE, part);
    }

    public boolean includes(long part) {
        return (parts >> part & 1) == 1;
    }

    /** How much of the sample it keeps. */
    public double share() {
        return isHalf() ? 0.5 : 1;
    }

    /** The variants that keep different rows, with the whole first. */
    public static List<Variant> subsets() {
        return Stream.of(values())
                .filter(variant -> variant == WHOLE || variant.isHalf())
                .toList();
    }

    /** A value that cannot be merged from those of the parts, given its value in each of the {@link #subsets}. */
    public static Scalar ofSubset(List<? extends Scalar> values) {
        return marker(OF_SUBSET, values.toArray(Scalar[]::new));
    }

    /** Whether a row is kept, given the {@link #bit bits} of the variants that lack it. NULL stands for none. */
    public static Scalar admits(Variable excluded) {
        return marker(ADMITS, WHOLE.isNotIn(excluded), excluded);
    }

    /** The operand of a condition that {@link #admits} made. */
    public static Optional<Scalar> exclusionIn(Scalar condition) {
        return condition instanceof Call call && call.name().equals(ADMITS)
                ? Optional.of(call.arguments().getLast())
                : Optional.empty();
    }

    @SuppressWarnings("EnumOrdinal") // The bits never leave the query.
    public int bit() {
        return 1 << ordinal();
    }

    private Scalar isNotIn(Scalar excluded) {
        Scalar none = Scalars.integer(0);
        return Scalars.call(
                "=", Scalars.call("&", Scalars.call("coalesce", excluded, none), Scalars.integer(bit())), none);
    }

    static Scalar unlessThin(Scalar value, Scalar isThin, Scalar replacement) {
        return marker(UNLESS_THIN, value, isThin, replacement);
    }

    static Scalar unlessUnseen(Scalar value, Scalar isUnseen, Scalar replacement) {
        return marker(UNLESS_UNSEEN, value, isUnseen, replacement);
    }

    /** Marks a value whose doubts must be tested even if it is only listed. */
    static Scalar suspect(Scalar value) {
        return marker(SUSPECT, value);
    }

    /** The expression without the marks of {@link #suspect}, which every variant fills in alike. */
    public static Scalar withoutSuspects(Scalar scalar) {
        return Trees.replace(scalar, part -> isSuspect(part) ? part.children().getFirst() : part);
    }

    /** A bound, which a part of the sample draws in towards its estimate, so that it does not drift with the rate. */
    static Scalar bound(Scalar bound, Scalar estimate) {
        return Numbers.isNumber(bound.type()) ? marker(BOUND, bound, estimate) : bound;
    }

    private static Scalar marker(String name, Scalar... arguments) {
        return new Call(name, List.of(arguments), arguments[0].type());
    }

    static boolean isDoubt(Scalar scalar) {
        return isSuspect(scalar)
                || (scalar instanceof Call call
                        && Set.of(UNLESS_THIN, UNLESS_UNSEEN).contains(call.name()));
    }

    static boolean isBound(Scalar scalar) {
        return scalar instanceof Call call && call.name().equals(BOUND);
    }

    static boolean isSuspect(Scalar scalar) {
        return scalar instanceof Call call && call.name().equals(SUSPECT);
    }

    /** The relation as this variant sees it, with no markers or probes left. */
    public Relation apply(Relation relation) {
        return Trees.rewrite(
                relation, operator -> Probe.at(operator).map(Probe::rows).orElseGet(() -> fill(operator)));
    }

    /** Fills in the markers of the operator's own expressions. */
    Relation fill(Relation operator) {
        Relation filled = operator.map(input -> input, scalar -> Trees.replace(scalar, this::fill));
        return filled instanceof Filter filter && filter.condition().equals(Constant.TRUE) ? filter.input() : filled;
    }

    private Scalar fill(Scalar scalar) {
        if (!(scalar instanceof Call call && VariantMarkers.isMarker(call))) {
            return scalar;
        }
        List<Scalar> arguments = call.arguments();
        if (call.name().equals(ADMITS)) {
            return isNotIn(arguments.getLast());
        }
        Scalar value = arguments.getFirst();
        if ((call.name().equals(UNLESS_THIN) && this == WITHOUT_THIN_GROUPS)
                || (isDoubt(call) && !isSuspect(call) && this == SKEPTICAL)) {
            return FinalFunction.IF.call(call.type(), arguments.get(1), arguments.get(2), value);
        }
        return switch (isHalf() ? call.name() : "") {
            case WEIGHTED -> Numbers.scaled(value, BigDecimal.TWO);
            case OF_SUBSET -> arguments.get(subsets().indexOf(this));
            case SHARE -> Reals.times(value, Numbers.real(share()));
            case BOUND ->
                Numbers.stored(
                        Reals.plus(
                                arguments.getLast(),
                                Reals.over(Reals.minus(value, arguments.getLast()), Numbers.real(Math.sqrt(2)))),
                        call.type());
            case INCLUDES -> {
                Scalar part = arguments.getLast();
                Stream<Scalar> kept = IntStream.range(0, PARTS)
                        .filter(this::includes)
                        .mapToObj(each -> Scalars.cast(Scalars.integer(each), part.type()));
                yield new Call("in", Stream.concat(Stream.of(part), kept).toList(), SqlType.BOOLEAN);
            }
            default -> value;
        };
    }
}
