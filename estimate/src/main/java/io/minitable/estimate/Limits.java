package io.minitable.estimate;

import io.minitable.estimate.ValueKind.Bound;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Side;
import io.minitable.sql.tree.Table;
import io.minitable.types.Coercions;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The least and the greatest that an exact expression is in any row of the source, from the {@link ColumnLimits} of its columns. */
final class Limits {
    /** Nested queries could double an expression at each level. */
    private static final int MAX_PARTS = 200;

    private static final Set<String> LENGTHS = Set.of("length", "char_length", "character_length", "octet_length");

    private static final Bound ANY_TRUTH = new Bound(side -> Logic.truth(side == Side.HIGH), false);

    private final Inquiry inquiry;
    private final Map<Scalar, StoredColumn> stored = new HashMap<>();
    private final Map<Scalar, Scalar> definitions = new HashMap<>();

    Limits(Inquiry inquiry) {
        this.inquiry = inquiry;
    }

    /** Takes in the columns that an operator makes, as it was written. */
    void note(Relation operator) {
        switch (operator) {
            case Scan scan
            when scan.table() instanceof Table.Stored table -> {
                for (int i = 0; i < scan.columns().size(); i++) {
                    stored.put(scan.columns().get(i), new StoredColumn(table, i));
                }
            }
            case Project project -> define(project.bindings());
            case Aggregation groups -> {
                define(groups.keys());
                groups.aggregates().forEach(this::defineByOperand);
            }
            case Relation.Windowing windowing -> windowing.windows().forEach(this::defineByOperand);
            default -> {}
        }
    }

    /** A function that picks one of its operand's values, or takes their mean, stays within their limits. A default of {@code lag} may not. */
    private void defineByOperand(Binding fold) {
        Scalar.Aggregate function = Aggregates.functionOf(fold.value());
        String name = function.name();
        if ((Figures.PICKING.contains(name) || Figures.picksFromGroup(name) || name.equals("avg"))
                && function.side() == Side.ESTIMATE
                && function.arguments().size() < 3) {
            definitions.put(fold.variable(), Scalars.cast(function.arguments().getFirst(), function.type()));
        }
    }

    private void define(List<Binding> columns) {
        columns.stream()
                .filter(column -> !column.value().equals(column.variable()))
                .forEach(column -> definitions.put(column.variable(), column.value()));
    }

    /** A constant expression, which is NULL if there is no known limit on that side. */
    Scalar of(Scalar value, Side side) {
        var expansion = new Expansion();
        Scalar formula = expansion.of(value);
        return new Ends(new Derivation(formula, expansion.inputs), false).ofValue(formula, side);
    }

    /** Writes an expression in terms of stored columns. Any row may take any branch of a choice. */
    private final class Expansion {
        private final Map<Scalar, ValueKind> inputs = new HashMap<>();
        private int parts;

        Scalar of(Scalar value) {
            StoredColumn column = stored.get(value);
            if (value instanceof Constant) {
                return value;
            } else if (value.type().equals(SqlType.BOOLEAN)) {
                return input(value, ANY_TRUTH);
            } else if (column != null) {
                return input(
                        value,
                        new Bound(
                                side -> inquiry.limits(column)
                                        .<Scalar>map(limits -> side == Side.LOW ? limits.low() : limits.high())
                                        .orElse(Logic.nothing(value.type())),
                                false));
            } else if (++parts > MAX_PARTS || !Trees.isMovable(value)) {
                return input(value, ValueKind.UNKNOWN);
            }
            return switch (value) {
                case Call call when call.name().equals("case") -> either(Logic.resultsOf(call.arguments()), call);
                case Call call when call.name().equals("coalesce") -> either(call.arguments(), call);
                case Call call
                when LENGTHS.contains(call.name()) ->
                    input(call, lengthOf(call.arguments().getFirst()));
                case Call _, Cast _ -> value.map(this::of);
                default ->
                    definitions.containsKey(value) ? of(definitions.get(value)) : input(value, ValueKind.UNKNOWN);
            };
        }

        private ValueKind lengthOf(Scalar text) {
            boolean isWidened = text instanceof Cast cast
                    && Coercions.isString(cast.value().type().kind())
                    && cast.type().is(PgType.TEXT);
            return Optional.ofNullable(stored.get(isWidened ? text.children().getFirst() : text))
                    .flatMap(StoredColumn::mostBytes)
                    .<ValueKind>map(most -> new Bound(side -> Scalars.integer(side == Side.LOW ? 0 : most), false))
                    .orElse(ValueKind.UNKNOWN);
        }

        private Scalar either(List<Scalar> results, Call choice) {
            List<Scalar> expanded = results.stream()
                    .filter(result -> !Scalars.isNull(result))
                    .map(this::of)
                    .toList();
            var ends = new Ends(new Derivation(choice, inputs), false);
            return input(
                    choice,
                    expanded.isEmpty()
                            ? ValueKind.UNKNOWN
                            : new Bound(
                                    side -> Ends.hull(
                                            expanded.stream()
                                                    .map(result -> ends.ofValue(result, side))
                                                    .toList(),
                                            side,
                                            choice.type()),
                                    false));
        }

        private Scalar input(Scalar value, ValueKind kind) {
            inputs.put(value, kind);
            return value;
        }
    }
}
