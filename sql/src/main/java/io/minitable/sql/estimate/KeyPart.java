package io.minitable.sql.estimate;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.PgType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What is known of one column of a {@link RowKey}.
 *
 * @param copies the expressions that equal it and hash as it does; none once it is projected away
 * @param labels other expressions that tell its values apart, such as its text. A constant here is its only value.
 */
record KeyPart(Set<Scalar> copies, Set<Scalar> labels) {
    static final KeyPart UNKNOWN = new KeyPart(Set.of(), Set.of());

    static KeyPart of(Variable column) {
        return new KeyPart(Set.of(column), Set.of());
    }

    boolean isHeldBy(Scalar scalar) {
        return copies.contains(Conditions.unwidened(scalar));
    }

    /** Whether rows that agree on these expressions agree on this column. */
    boolean followsFrom(List<? extends Scalar> scalars) {
        return labels.stream().anyMatch(Constant.class::isInstance)
                || scalars.stream().anyMatch(this::isIdentifiedBy);
    }

    private boolean isIdentifiedBy(Scalar scalar) {
        return isHeldBy(scalar)
                || labels.contains(Conditions.unwidened(scalar))
                || switch (scalar) {
                    case Cast cast -> losesNothing(cast) && isIdentifiedBy(cast.value());
                    case Call call ->
                        losesNothing(call) && call.arguments().stream().anyMatch(this::isIdentifiedBy);
                    default -> false;
                };
    }

    private static boolean losesNothing(Cast cast) {
        SqlType from = cast.value().type();
        return cast.type().is(PgType.TEXT)
                || cast.type().is(PgType.VARCHAR)
                || (from.isInteger() && cast.type().is(PgType.NUMERIC));
    }

    private static boolean losesNothing(Call call) {
        return switch (call.name()) {
            case "md5", "row key" -> true;
            case "||" ->
                call.type().is(PgType.TEXT) && call.arguments().stream().anyMatch(Constant.class::isInstance);
            default -> false;
        };
    }

    KeyPart projected(List<Binding> bindings) {
        return new KeyPart(
                columnsOf(bindings, this::isHeldBy).collect(toSet()),
                Stream.concat(
                                columnsOf(bindings, this::isIdentifiedBy),
                                labels.stream().filter(Constant.class::isInstance))
                        .collect(toSet()));
    }

    private static Stream<Scalar> columnsOf(List<Binding> bindings, Predicate<Scalar> test) {
        return bindings.stream().filter(binding -> test.test(binding.value())).map(Binding::variable);
    }

    /** The column in the rows that pass the conditions. */
    KeyPart given(List<Scalar> conditions) {
        return merged(new KeyPart(
                Set.of(),
                labelPartners(conditions).stream().map(Conditions::unwidened).collect(toSet())));
    }

    KeyPart merged(KeyPart other) {
        return new KeyPart(Set.copyOf(Sets.union(copies, other.copies)), Set.copyOf(Sets.union(labels, other.labels)));
    }

    KeyPart coalesced(KeyPart other) {
        return new KeyPart(
                Sets.cartesianProduct(copies, other.copies).stream()
                        .map(pair -> new Call("coalesce", pair, pair.getFirst().type()))
                        .collect(toSet()),
                Set.of());
    }

    KeyPart unlabelled() {
        return new KeyPart(copies, Set.of());
    }

    /** The expressions that the conditions set equal to a copy of this column. */
    List<Scalar> partners(List<Scalar> conditions) {
        return equated(conditions, this::isHeldBy);
    }

    /** Those that they set equal to anything that tells its values apart. */
    List<Scalar> labelPartners(List<Scalar> conditions) {
        return equated(conditions, this::isIdentifiedBy);
    }

    private static List<Scalar> equated(List<Scalar> conditions, Predicate<Scalar> isOwnSide) {
        List<Scalar> others = new ArrayList<>();
        for (Scalar condition : conditions) {
            if (condition instanceof Call call && call.name().equals("=")) {
                for (int side = 0; side < 2; side++) {
                    if (isOwnSide.test(call.arguments().get(side))) {
                        others.add(call.arguments().get(1 - side));
                    }
                }
            }
        }
        return others;
    }
}
