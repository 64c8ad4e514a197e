package io.minitable.estimate;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import io.minitable.core.TableSchema;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.generated.GeneratedColumns;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What is known of one column of a {@link RowKey}.
 *
 * @param copies the expressions that equal it and hash as it does; none once it is projected away
 * @param labels other expressions that tell its values apart, such as its text. A constant here is its only value.
 * @param traces other columns that were computed from it, and may or may not tell its values apart
 */
record KeyPart(Set<Scalar> copies, Set<Scalar> labels, Set<Scalar> traces) {
    static final KeyPart UNKNOWN = new KeyPart(Set.of(), Set.of(), Set.of());

    static KeyPart of(Variable column) {
        return new KeyPart(Set.of(column), Set.of(), Set.of());
    }

    /** A column of a table. One that is generated equals its expression, and rows that agree in a URL agree in its host. */
    static KeyPart of(Scan scan, TableSchema schema, int position) {
        Variable column = scan.columns().get(position);
        if (!schema.columns().get(position).isGenerated()) {
            return of(column);
        }
        Scalar expression = Trees.replace(
                GeneratedColumns.of(schema).expressionAt(position),
                part -> part instanceof Variable place
                        ? scan.columns().get(schema.keyColumns().get(place.id()))
                        : part);
        Set<Scalar> operands = Set.copyOf(Trees.variables(expression));
        return new KeyPart(Set.of(column, expression), operands.size() == 1 ? operands : Set.of(), Set.of());
    }

    /** One of its copies, and always the same, so that a repeated query gets the same plan. */
    Scalar value() {
        return Collections.min(copies, Comparator.comparingInt(Trees::size).thenComparing(Scalar::toString));
    }

    boolean isHeldBy(Scalar scalar) {
        return copies.contains(Conditions.unwidened(scalar));
    }

    /** Whether rows that agree on these expressions agree on this column. */
    boolean followsFrom(List<? extends Scalar> scalars) {
        return labels.stream().anyMatch(KeyPart::isFixed) || scalars.stream().anyMatch(this::isIdentifiedBy);
    }

    /** Whether the rows' values may make it so, as they may for {@code lower(url)}. */
    boolean mayFollowFrom(List<? extends Scalar> scalars) {
        return followsFrom(scalars) || scalars.stream().anyMatch(this::isTracedBy);
    }

    private boolean isTracedBy(Scalar scalar) {
        return !scalar.type().is(PgType.BOOL)
                && Scalars.contains(scalar, part -> traces.contains(part) || isIdentifiedBy(part));
    }

    private static boolean isFixed(Scalar value) {
        return Trees.variables(value).isEmpty() && !Scalars.isVolatile(value);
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
                || (from.isInteger()
                        && (cast.type().is(PgType.NUMERIC) || cast.type().isInteger()));
    }

    private static boolean losesNothing(Call call) {
        List<Scalar> varying = call.arguments().stream()
                .filter(argument -> !(argument instanceof Constant constant && constant.value() != null))
                .toList();
        return switch (call.name()) {
            case "md5", "row key", "reverse" -> true;
            case "||", "concat" -> call.type().is(PgType.TEXT) && varying.size() == 1;
            case "+", "-" -> varying.size() == 1 && Numbers.isExact(call.type());
            case "*" ->
                varying.size() == 1
                        && Numbers.isExact(call.type())
                        && call.arguments().stream().noneMatch(Growth::isNothing);
            default -> false;
        };
    }

    KeyPart projected(List<Binding> bindings) {
        return new KeyPart(
                Stream.concat(
                                columnsOf(bindings, this::isHeldBy),
                                expressionsOver(column -> bindings.stream()
                                        .filter(binding -> binding.value().equals(column))
                                        .map(Binding::variable)))
                        .collect(toSet()),
                Stream.concat(
                                columnsOf(bindings, this::isIdentifiedBy),
                                labels.stream().filter(KeyPart::isFixed))
                        .collect(toSet()),
                columnsOf(bindings, this::isTracedBy).collect(toSet()));
    }

    /** The copies that are expressions, with a twin in place of each of their columns. */
    private Stream<Scalar> expressionsOver(Function<Variable, Stream<? extends Scalar>> twinsOf) {
        return copies.stream().filter(copy -> !(copy instanceof Variable)).flatMap(copy -> {
            Map<Variable, Scalar> twins = new HashMap<>();
            Set<Variable> columns = Trees.variables(copy);
            columns.forEach(column -> twinsOf.apply(column).findFirst().ifPresent(twin -> twins.put(column, twin)));
            return twins.size() == columns.size() ? Stream.of(Trees.substitute(copy, twins)) : Stream.empty();
        });
    }

    /** Whether the conditions equate the two, or what they are computed from: a page and its links have one host. */
    boolean isEquatedWith(KeyPart other, List<Scalar> conditions) {
        return Stream.concat(
                        partners(conditions).stream(),
                        expressionsOver(column -> of(column).partners(conditions).stream()))
                .anyMatch(value -> other.isHeldBy(value) || other.isCutOutBy(value));
    }

    /** Whether the value is the first part of a text that begins with this one: the host of {@code host || '/robots.txt'} is the host. */
    private boolean isCutOutBy(Scalar value) {
        String separator = separatorOf(value);
        if (separator.length() != 1
                || copies.stream().noneMatch(copy -> separatorOf(copy).equals(separator))) {
            return false;
        }
        for (Scalar text = value.children().getFirst();
                Logic.isCall(text, "||");
                text = text.children().getFirst()) {
            if (isHeldBy(text.children().getFirst())) {
                return text.children().getLast() instanceof Constant(String rest, var _) && rest.startsWith(separator);
            }
        }
        return false;
    }

    /** The {@code s} of {@code split_part(x, s, 1)}, and otherwise nothing. */
    private static String separatorOf(Scalar value) {
        return Logic.isCall(value, "split_part")
                        && value.children().getLast().equals(Scalars.integer(1))
                        && value.children().get(1) instanceof Constant(String separator, var _)
                ? separator
                : "";
    }

    private static Stream<Scalar> columnsOf(List<Binding> bindings, Predicate<Scalar> test) {
        return bindings.stream().filter(binding -> test.test(binding.value())).map(Binding::variable);
    }

    /** The column in the rows that pass the conditions. */
    KeyPart given(List<Scalar> conditions) {
        return merged(new KeyPart(
                Set.of(),
                labelPartners(conditions).stream().map(Conditions::unwidened).collect(toSet()),
                Set.of()));
    }

    KeyPart merged(KeyPart other) {
        return new KeyPart(union(copies, other.copies), union(labels, other.labels), union(traces, other.traces));
    }

    /** After an outer join that keeps these rows, the other side's columns are NULL in some of them. */
    KeyPart beside(KeyPart padded) {
        return new KeyPart(copies, labels, union(traces, padded.columns()));
    }

    private Set<Scalar> columns() {
        return Stream.of(copies, labels, traces)
                .flatMap(Set::stream)
                .filter(value -> !isFixed(value))
                .collect(toSet());
    }

    private static Set<Scalar> union(Set<Scalar> some, Set<Scalar> others) {
        return Set.copyOf(Sets.union(some, others));
    }

    KeyPart coalesced(KeyPart other) {
        return new KeyPart(
                Sets.cartesianProduct(copies, other.copies).stream()
                        .map(pair -> new Call("coalesce", pair, pair.getFirst().type()))
                        .collect(toSet()),
                Set.of(),
                union(columns(), other.columns()));
    }

    KeyPart unlabelled() {
        return new KeyPart(Set.copyOf(Sets.filter(copies, Variable.class::isInstance)), Set.of(), columns());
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
