package io.minitable.sql.digits;

import io.minitable.sql.function.Builtins;
import io.minitable.sql.function.CompareKeys;
import io.minitable.sql.function.FunctionKind;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.function.TextFunctions;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Frame;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.sql.tree.SortKey;
import io.minitable.sql.tree.Table;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Rewrites what is sorted, grouped or counted by, where the engine's value does not compare as PostgreSQL's does: a
 * floating numeric, {@code jsonb}, in which 1.0 equals 1, and {@code char(n)}, whose padding does not count. A text that does compare so takes its place.
 *
 * <pre>
 * Aggregation[k = a / b](rows)  →  Project[k = value(r)](Aggregation[key("a;b;/"), r = min("a;b;/")](rows))
 * </pre>
 */
record Keys(RecipeSource source, Variables variables, Demand demand) {
    /** A value's key, the value as text, and the way back from that text. */
    private record Key(Scalar compared, Scalar text, UnaryOperator<Scalar> restore) {}

    private Optional<Key> of(Scalar value) {
        if (CompareKeys.areNeeded(value.type())) {
            return Optional.of(new Key(
                    CompareKeys.of(value),
                    value.type().is(PgType.BPCHAR)
                            ? TextFunctions.withPadding(value)
                            : new Scalar.Cast(value, SqlType.TEXT),
                    text -> new Scalar.Cast(text, value.type())));
        }
        if (demand == Demand.NONE || !value.type().isFloating()) {
            return Optional.empty();
        }
        // An array's recipes travel as its text, since not every aggregate takes arrays.
        Optional<Key> key = source.operand(value)
                .map(recipe -> new Key(
                        Recipe.keyOf(recipe),
                        Scalars.cast(recipe, SqlType.TEXT),
                        text -> Recipe.valueOf(Scalars.cast(text, recipe.type()), value.type())));
        demand.check(key.isPresent(), "grouped, sorted or looked up");
        return key;
    }

    private Scalar compared(Scalar value) {
        return of(value).map(Key::compared).orElse(value);
    }

    List<SortKey> order(List<SortKey> order) {
        return SortKey.mapAll(order, this::compared);
    }

    /** Any part of an expression. */
    Scalar apply(Scalar part) {
        return switch (part) {
            case Aggregate aggregate -> aggregate(aggregate);
            case Window window -> window(window);
            case Subquery any when any.kind() == Scalar.SubqueryKind.ANY -> amongRows(any);
            default -> part;
        };
    }

    /** One that gives a floating numeric is left as it is, since whoever reads that needs its recipe. */
    private Aggregate aggregate(Aggregate aggregate) {
        if (aggregate.name().equals("count") && !aggregate.arguments().isEmpty()) {
            return aggregate.distinct()
                    ? aggregate.map(this::compared)
                    : (Aggregate) demand.orDouble(
                            source.forNulls(aggregate.orderedBy(List.of()), demand), aggregate, "counted");
        } else if (aggregate.distinct()
                || Builtins.kindOf(aggregate.name()).equals(Optional.of(FunctionKind.ORDERED_SET))) {
            List<Scalar> compared = aggregate.distinct() ? aggregate.arguments() : aggregate.children();
            requirePlain(compared.stream()
                    .filter(value -> !value.type().is(PgType.BPCHAR))
                    .toList());
            Aggregate checked = aggregate.map(value -> value.type().is(PgType.BPCHAR) ? unlessPadded(value) : value);
            return checked.type().isFloating() ? checked : withoutDoubles(checked, checked.children());
        }
        Aggregate sorted = aggregate.orderedBy(order(aggregate.order()));
        return aggregate.type().isFloating() || aggregate.name().equals("grouping")
                ? sorted
                : withoutDoubles(sorted, sorted.arguments());
    }

    /** A {@code char} without padding, such as {@code N'a'}, is its own key. */
    private static Scalar unlessPadded(Scalar value) {
        Scalar refusal = PlanFunction.FAILURE.call(
                value.type(),
                Scalar.Constant.text(
                        "0A000: this comparison of padded character values is not supported; cast them to text"));
        return Scalars.call(
                "case", Scalars.call("<>", CompareKeys.of(value), TextFunctions.withPadding(value)), refusal, value);
    }

    /** {@code IN} and its kin compare keys if both sides have them. */
    private Scalar amongRows(Subquery any) {
        var inner = new Keys(source.of(any.relation()), variables, demand);
        List<Scalar> operands = new ArrayList<>();
        List<Binding> columns = new ArrayList<>();
        for (Variable column : any.relation().columns()) {
            Scalar operand = any.operands().get(columns.size());
            Optional<Key> outside = of(operand);
            Optional<Key> inside = inner.of(column);
            boolean byKeys = outside.isPresent() && inside.isPresent();
            operands.add(byKeys ? outside.get().compared : withoutDoubles(operand, List.of(operand, column)));
            columns.add(variables.bind(column.name(), byKeys ? inside.get().compared : column));
        }
        return operands.equals(any.operands())
                ? any
                : new Subquery(
                        any.kind(), operands, any.operator(), new Project(inner.source.rows(), columns), any.type());
    }

    /** A frame that reaches some distance needs the number itself. */
    private Scalar window(Window window) {
        Frame<Scalar> frame = window.frame();
        boolean measures = frame != null
                && frame.unit() == Frame.Unit.RANGE
                && (frame.start().offset() != null || frame.end().offset() != null);
        return new Window(
                aggregate(window.function()),
                window.partition().stream().map(this::compared).toList(),
                measures
                        ? unchanged(
                                window.order(),
                                window.order().stream().map(SortKey::value).toList())
                        : order(window.order()),
                frame);
    }

    /** For a construct that compares these values and has no place for their keys. */
    <T> T unchanged(T construct, List<? extends Scalar> values) {
        requirePlain(values);
        return withoutDoubles(construct, values);
    }

    private static void requirePlain(List<? extends Scalar> values) {
        for (Scalar value : values) {
            if (CompareKeys.areNeeded(value.type())) {
                throw Errors.unsupported("this comparison of " + value.type() + " values", "Cast them to text.");
            }
        }
    }

    private <T> T withoutDoubles(T construct, List<? extends Scalar> values) {
        demand.check(values.stream().noneMatch(value -> value.type().isFloating()), "compared or measured");
        return construct;
    }

    /** The {@code n} of a stored {@code char(n)} column. All its values are padded alike, so a group's key tells its value. */
    private Optional<Integer> paddedWidth(Scalar value) {
        return Trees.scans(source.rows()).stream()
                .filter(scan -> value.type().is(PgType.BPCHAR) && scan.columns().contains(value))
                .flatMap(scan -> scan.table() instanceof Table.Stored table
                        ? Stream.of(table.schema()
                                .columns()
                                .get(scan.columns().indexOf(value))
                                .type()
                                .precision())
                        : Stream.empty())
                .findFirst();
    }

    /** The groups, over the source's rows. */
    Relation grouped(Aggregation groups) {
        List<Binding> keys = new ArrayList<>();
        List<Binding> aggregates = new ArrayList<>();
        Map<Variable, Scalar> renamed = new HashMap<>();
        Map<Variable, Scalar> restored = new HashMap<>();
        for (Binding written : groups.keys()) {
            Key key = of(written.value()).orElse(null);
            keys.add(key == null ? written : variables.bind("key", key.compared));
            if (key != null) {
                Variable replacement = keys.getLast().variable();
                renamed.put(written.variable(), replacement);
                Optional<Integer> width = paddedWidth(written.value());
                if (width.isPresent()) {
                    restored.put(
                            written.variable(),
                            key.restore.apply(Scalars.call(
                                    "rpad", replacement, Scalars.integer(width.get()), Scalar.Constant.text(" "))));
                    continue;
                }
                aggregates.add(variables.bind("member", Scalars.aggregate("min", key.text)));
                // A grouping set that leaves the key out has rows, and yet no value of it.
                restored.put(
                        written.variable(),
                        key.restore.apply(Scalars.unlessNull(
                                replacement, aggregates.getLast().variable())));
            }
        }
        for (Binding each : groups.aggregates()) {
            boolean namesKeys = each.value() instanceof Aggregate aggregate
                    && aggregate.name().equals("grouping");
            aggregates.add(namesKeys ? new Binding(each.variable(), Trees.substitute(each.value(), renamed)) : each);
        }
        List<List<Variable>> sets = groups.groupingSets().stream()
                .map(set -> set.stream()
                        .map(key -> (Variable) renamed.getOrDefault(key, key))
                        .toList())
                .toList();
        Relation regrouped = new Aggregation(source.rows(), keys, sets, aggregates);
        return restored.isEmpty()
                ? regrouped
                : new Project(
                        regrouped,
                        groups.columns().stream()
                                .map(column -> new Binding(column, restored.getOrDefault(column, column)))
                                .toList());
    }
}
