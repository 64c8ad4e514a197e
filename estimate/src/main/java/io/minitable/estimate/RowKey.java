package io.minitable.estimate;

import io.minitable.sql.function.Builtin;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Table;
import io.minitable.types.SqlType;
import java.util.Collections;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The columns that hold a relation's key. That of sampled rows is what the sample was drawn by: the primary key, or the site.
 *
 * @param rest what tells apart the rows that have the same key, as the day does in groups by host and day; nothing if no two have
 * @param isSampled whether it is a primary key or a site that the sample is known to hold
 */
record RowKey(List<KeyPart> parts, List<KeyPart> rest, boolean isSampled) {
    static final RowKey UNKNOWN = new RowKey(List.of(KeyPart.UNKNOWN), List.of(KeyPart.UNKNOWN), false);

    static RowKey of(List<Variable> columns, boolean isSampled) {
        return new RowKey(columns.stream().map(KeyPart::of).toList(), List.of(), isSampled);
    }

    /** The key of a table's sampled rows. */
    static RowKey ofSample(Scan scan, Table.Stored table) {
        RowKey primary =
                of(table.schema().keyColumns().stream().map(scan.columns()::get).toList(), true);
        return table.by().isRows()
                ? primary
                : new RowKey(
                        table.by().columns().stream()
                                .map(position -> KeyPart.of(scan, table.schema(), position))
                                .toList(),
                        // A history has the time first, and the rest of its key is the site.
                        table.isHistory() ? primary.parts.subList(0, 1) : primary.parts,
                        true);
    }

    /** The key of groups that each have one key. */
    RowKey grouped(List<Binding> keys) {
        return new RowKey(
                projected(keys).parts,
                Binding.variables(keys).stream().map(KeyPart::of).toList(),
                true);
    }

    /** Whether the relation still has the key's values. One of URLs may have lost the hosts that they are sampled by. */
    boolean isInColumns() {
        return parts.stream().noneMatch(part -> part.copies().isEmpty());
    }

    /** Whether no two rows have the same key. */
    boolean isUnique() {
        return isUniqueWithin(List.of());
    }

    /** The same, among the rows that agree on all of these. */
    boolean isUniqueWithin(List<? extends Scalar> scalars) {
        return rest.stream().allMatch(other -> isOfKey(other) || other.followsFrom(scalars));
    }

    private boolean isOfKey(KeyPart other) {
        return parts.stream().anyMatch(part -> other.followsFrom(List.copyOf(part.copies())));
    }

    RowKey repeated() {
        return new RowKey(parts, UNKNOWN.rest, isSampled);
    }

    /** The key once each row has a copy for each of some others, which have that key. */
    RowKey repeatedBy(RowKey other) {
        return new RowKey(
                parts,
                Stream.of(rest, other.parts, other.rest)
                        .flatMap(List::stream)
                        .distinct()
                        .toList(),
                isSampled);
    }

    RowKey projected(List<Binding> bindings) {
        return map(part -> part.projected(bindings));
    }

    /** The key of the rows that pass the conditions. */
    RowKey given(List<Scalar> conditions) {
        return map(part -> part.given(conditions));
    }

    /** The key once other rows have been added, of which only the key itself is known. */
    RowKey unlabelled() {
        return map(KeyPart::unlabelled);
    }

    /** The key after an inner join with a relation that has the same key. */
    RowKey merged(RowKey other) {
        return joined(other, KeyPart::merged);
    }

    /** The key after a full join with a relation that has the same key: whichever side's is there. */
    RowKey coalesced(RowKey other) {
        return joined(other, KeyPart::coalesced);
    }

    /** The key after an outer join that keeps these rows, with a relation that has the same key. */
    RowKey beside(RowKey padded) {
        return joined(padded, KeyPart::beside);
    }

    private RowKey map(UnaryOperator<KeyPart> change) {
        return new RowKey(
                parts.stream().map(change).toList(), rest.stream().map(change).toList(), isSampled);
    }

    private RowKey joined(RowKey other, BinaryOperator<KeyPart> join) {
        return new RowKey(
                IntStream.range(0, parts.size())
                        .mapToObj(i -> join.apply(parts.get(i), other.parts.get(i)))
                        .toList(),
                Stream.concat(rest.stream(), other.rest.stream())
                        .filter(part -> !isOfKey(part) && !other.isOfKey(part))
                        .toList(),
                isSampled);
    }

    /** Whether rows that agree on all of these have one key. */
    boolean followsFrom(List<? extends Scalar> scalars) {
        return parts.stream().allMatch(part -> part.followsFrom(scalars));
    }

    /** Whether these are made of all the key's columns, so that rows which agree on them may well have one key. */
    boolean mayFollowFrom(List<? extends Scalar> scalars) {
        return isSampled && parts.stream().allMatch(part -> part.mayFollowFrom(scalars));
    }

    /** Whether no two rows agree on all of these. With none, whether there is at most one row. */
    boolean isUniqueOn(List<? extends Scalar> scalars) {
        return isUniqueWithin(scalars) && followsFrom(scalars);
    }

    /** Whether each key has at most one value of it, which is its own: it is the key, or a {@code CASE} of the key and NULL. */
    boolean isNamedBy(Scalar value) {
        if (value instanceof Call(Builtin function, List<Scalar> operands, var _) && function.isNamed("case")) {
            return IntStream.range(0, operands.size())
                    .filter(i -> i % 2 == 1 || i == operands.size() - 1)
                    .mapToObj(operands::get)
                    .allMatch(result ->
                            (result instanceof Constant constant && constant.value() == null) || isNamedBy(result));
        }
        return parts.size() == 1 && parts.getFirst().isHeldBy(value);
    }

    /** Whether the conditions make two sampled keys equal, column for column, so that they hash alike. */
    boolean isEquatedWith(RowKey other, List<Scalar> conditions) {
        return isSampled
                && other.isSampled
                && parts.size() == other.parts.size()
                && IntStream.range(0, parts.size())
                        .allMatch(i -> parts.get(i).isEquatedWith(other.parts.get(i), conditions));
    }

    /** Whether the conditions leave at most one row for each row of the other side of a join. */
    boolean isFixedBy(List<Scalar> conditions, List<Variable> ownColumns) {
        return Stream.concat(parts.stream(), rest.stream().filter(other -> !isOfKey(other)))
                .allMatch(part -> part.partners(conditions).stream()
                        .anyMatch(partner -> Collections.disjoint(Trees.variables(partner), ownColumns)));
    }

    /** Whether the conditions set every column to something from outside the rows, and not all to constants. */
    boolean isLookedUpBy(List<Scalar> conditions, List<Variable> ownColumns) {
        List<List<Scalar>> partners = parts.stream()
                .map(part -> part.labelPartners(conditions).stream()
                        .filter(partner -> Collections.disjoint(Trees.variables(partner), ownColumns))
                        .toList())
                .toList();
        return isSampled
                && partners.stream().noneMatch(List::isEmpty)
                && !partners.stream().flatMap(List::stream).allMatch(Constant.class::isInstance);
    }

    /** The conditions that two lists of columns are equal, as {@code IN} and set operations compare them. */
    static List<Scalar> equalities(List<? extends Scalar> left, List<? extends Scalar> right) {
        return IntStream.range(0, Math.min(left.size(), right.size()))
                .<Scalar>mapToObj(i -> new Call("=", List.of(left.get(i), right.get(i)), SqlType.BOOLEAN))
                .toList();
    }
}
