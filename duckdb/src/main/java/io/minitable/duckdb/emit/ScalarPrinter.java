package io.minitable.duckdb.emit;

import static java.util.stream.Collectors.joining;

import io.minitable.core.SqlState;
import io.minitable.sql.compute.PackedDoubles;
import io.minitable.sql.function.Builtins;
import io.minitable.sql.function.Casts;
import io.minitable.sql.function.FunctionKind;
import io.minitable.sql.function.Invocation;
import io.minitable.sql.function.Literals;
import io.minitable.sql.function.Percentiles;
import io.minitable.sql.function.Template;
import io.minitable.sql.lower.GuardFailures;
import io.minitable.sql.syntax.Frame;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Parameter;
import io.minitable.sql.tree.Scalar.Raw;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.sql.tree.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Prints expressions. Each result is a unit that needs no parentheses around it. */
final class ScalarPrinter {
    private static final int MAX_SQL_CHARACTERS = 32 << 20;

    private final Function<Variable, String> names;

    ScalarPrinter(Function<Variable, String> names) {
        this.names = names;
    }

    RelationPrinter relations() {
        return new RelationPrinter(this);
    }

    String print(Scalar scalar) {
        String sql = switch (scalar) {
            case Variable variable -> names.apply(variable);
            case Constant constant -> Literals.of(constant);
            case Parameter parameter -> throw new IllegalStateException("$" + parameter.number() + " has no value");
            case Call call ->
                Builtins.sql(new Invocation(call.name(), GuardFailures.argumentsOf(call), call.type(), this::print));
            case Cast cast -> Casts.sql(print(cast.value()), cast.value().type(), cast.type());
            case Raw raw ->
                "("
                        + Template.fill(
                                raw.template(),
                                raw.arguments().stream().map(this::print).toList()) + ")";
            case Subquery subquery -> subquery(subquery);
            case Aggregate aggregate ->
                Percentiles.rewritten(aggregate).map(this::print).orElseGet(() -> aggregate(aggregate, ""));
            case Window window -> aggregate(window.function(), " OVER (" + window(window) + ")");
        };
        if (sql.length() > MAX_SQL_CHARACTERS) {
            throw new SqlState("54001").error("statement is too complex");
        }
        return sql;
    }

    String list(List<? extends Scalar> scalars) {
        return scalars.stream().map(this::print).collect(joining(", "));
    }

    /** Constants order nothing, and DuckDB would take a number for a position. */
    String orderBy(List<SortKey> keys) {
        List<String> printed = keys.stream()
                .filter(key -> !(key.value() instanceof Constant))
                .map(key -> print(key.value())
                        + (key.descending() ? " DESC" : " ASC")
                        + (key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST"))
                .toList();
        return printed.isEmpty() ? "" : " ORDER BY " + String.join(", ", printed);
    }

    private String subquery(Subquery subquery) {
        String query = "(" + relations().print(subquery.relation()) + ")";
        return switch (subquery.kind()) {
            case SCALAR -> query;
            case EXISTS -> "(EXISTS " + query + ")";
            case ARRAY -> "(ARRAY" + query + ")";
            case ANY -> "((" + list(subquery.operands()) + ") " + subquery.operator() + " ANY " + query + ")";
        };
    }

    private String aggregate(Aggregate aggregate, String over) {
        List<Scalar> arguments = new ArrayList<>(aggregate.arguments());
        String order = orderBy(aggregate.order()) + ")";
        String name = aggregate.name().equals(PackedDoubles.AGGREGATE) ? "array_agg" : aggregate.name();
        if (Builtins.kindOf(name).orElseThrow() == FunctionKind.ORDERED_SET) {
            SortKey key = aggregate.order().getFirst();
            arguments.add(key.value());
            order = ") WITHIN GROUP (ORDER BY "
                    + Literals.cast(print(key.value()), key.value().type()) + (key.descending() ? " DESC)" : ")");
        }
        Scalar filter = aggregate.filter();
        String clauses = order + (filter == null ? "" : " FILTER (WHERE " + print(filter) + ")") + over;
        return Builtins.foldedSql(
                new Invocation(name, arguments, aggregate.type(), this::print), aggregate.distinct(), clauses);
    }

    private String window(Window window) {
        String sql = (window.partition().isEmpty() ? "" : "PARTITION BY " + list(window.partition()))
                + orderBy(window.order());
        Frame<Scalar> frame = window.frame();
        return frame == null
                ? sql
                : sql + " " + frame.unit() + " BETWEEN " + edge(frame.start()) + " AND " + edge(frame.end())
                        + " EXCLUDE " + keywords(frame.exclusion());
    }

    private String edge(Frame.Edge<Scalar> edge) {
        Scalar offset = edge.offset();
        return (offset == null ? "" : print(offset) + " ") + keywords(edge.position());
    }

    private static String keywords(Enum<?> constant) {
        return constant.name().replace('_', ' ');
    }
}
