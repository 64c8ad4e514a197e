package io.minitable.sql.bind;

import com.google.common.collect.Streams;
import io.minitable.core.Column;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.rpc.cluster.KeptTimes;
import io.minitable.sql.bind.BoundWrite.Action;
import io.minitable.sql.bind.BoundWrite.Assignment;
import io.minitable.sql.bind.BoundWrite.Delete;
import io.minitable.sql.bind.BoundWrite.Insert;
import io.minitable.sql.bind.BoundWrite.OnConflict;
import io.minitable.sql.bind.BoundWrite.Update;
import io.minitable.sql.bind.Output.Named;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Expression;
import io.minitable.sql.syntax.Query;
import io.minitable.sql.syntax.Statement;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Table;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Binds {@code INSERT}, {@code UPDATE} and {@code DELETE}. */
final class WriteBinder {
    private final BindContext context;
    private final Statement.Write write;
    private final Table.Stored table;
    private final List<Column> columns;
    private final Relation.Scan target;
    private final String alias;
    private final Map<Integer, Scalar> defaults = new HashMap<>();

    WriteBinder(BindContext context, Statement.Write write) {
        this.context = context;
        this.write = write;
        if (context.namespace().view(write.table()).isPresent()) {
            throw Errors.unsupported("writing through the view \"" + write.table() + "\"", "Write to its table.");
        }
        this.table = Optional.of(
                        context.namespace().table(write.table()).orElseThrow(() -> Failures.noTable(write.table())))
                .filter(Table.Stored.class::isInstance)
                .map(Table.Stored.class::cast)
                .orElseThrow(() -> SqlState.INSUFFICIENT_PRIVILEGE.error("\"" + write.table() + "\" is read-only"));
        if (table.isHistory()) {
            throw KeptTimes.readOnly(table.name());
        }
        this.columns = table.schema().columns();
        this.target = context.scan(table, null);
        this.alias = Objects.requireNonNullElse(write.alias(), write.table().name());
    }

    BoundWrite bind() {
        ExpressionBinder row = new ExpressionBinder(
                context, FromBinder.Source.stored(alias, Output.of(target)).enter(Scope.EMPTY));
        Action action = switch (write) {
            case Statement.Insert insert -> insert(insert);
            case Statement.Update update -> {
                var condition = row.condition("WHERE", update.where());
                yield new Update(assignments(update.assignments(), row, List.of()), condition);
            }
            case Statement.Delete delete -> new Delete(row.condition("WHERE", delete.where()));
        };
        List<Binding> returning = write.returning().stream()
                .flatMap(item -> row.item(item).stream())
                .map(column -> context.variables()
                        .bind(column.name(), context.forClient(row.requirePlain("RETURNING", column.value()))))
                .toList();
        return new BoundWrite(table, target, action, returning, context.parameterTypes(), context.variables());
    }

    private List<Integer> positions(List<String> names) {
        Set<Integer> positions = new LinkedHashSet<>();
        for (String name : names) {
            if (name.equals(TableSchema.COMMIT_TIMESTAMP)) {
                throw Errors.unsupported("assigning to " + name);
            }
            int position = table.schema().positionOf(name);
            if (!positions.add(position)) {
                throw SqlState.DUPLICATE_COLUMN.error("column \"" + name + "\" specified more than once");
            }
        }
        return List.copyOf(positions);
    }

    private Insert insert(Statement.Insert insert) {
        Query query = insert.source();
        if (query.body() instanceof Query.Values values && query.equals(Query.of(values))) {
            List<Integer> positions = targets(insert, QueryBinder.rowWidth(values));
            ExpressionBinder expressions = new ExpressionBinder(context, Scope.EMPTY);
            Relation source = new Relation.Values(
                    proposedRow(),
                    values.rows().stream()
                            .map(row -> wholeRow(positions, values(positions, row, expressions)))
                            .toList());
            return insert(insert, source, positions);
        }
        Output output = new QueryBinder(context).bind(query, Scope.EMPTY);
        List<Integer> positions = targets(insert, output.columns().size());
        List<Scalar> row = wholeRow(
                positions,
                index -> assigned(
                        positions.get(index), output.columns().get(index).value()));
        Relation source = new Output(
                        output.relation(),
                        IntStream.range(0, row.size())
                                .mapToObj(index -> new Named(columns.get(index).name(), row.get(index)))
                                .toList())
                .project(context);
        return insert(insert, source, positions);
    }

    private Insert insert(Statement.Insert insert, Relation source, List<Integer> positions) {
        return new Insert(source, positions, insert.onConflict() == null ? null : onConflict(insert.onConflict()));
    }

    private List<Integer> targets(Statement.Insert insert, int width) {
        List<Integer> positions = insert.columns().isEmpty()
                ? table.schema().visibleColumns().stream().limit(width).toList()
                : positions(insert.columns());
        if (positions.size() != width) {
            throw Errors.syntax(
                    width > positions.size()
                            ? "INSERT has more expressions than target columns"
                            : "INSERT has more target columns than expressions");
        }
        return positions;
    }

    private List<Variable> proposedRow() {
        return columns.stream()
                .map(column -> context.variables().create(column.name(), SqlType.of(column.type())))
                .toList();
    }

    private List<Scalar> wholeRow(List<Integer> positions, IntFunction<Scalar> given) {
        context.budget().spend(columns.size() - positions.size());
        Scalar[] row = new Scalar[columns.size()];
        for (int index = 0; index < positions.size(); index++) {
            row[positions.get(index)] = given.apply(index);
        }
        Arrays.setAll(row, position -> row[position] == null ? defaultOf(position) : row[position]);
        return List.of(row);
    }

    private Scalar defaultOf(int position) {
        return defaults.computeIfAbsent(position, _ -> Defaults.bind(context, columns.get(position)));
    }

    /** All are bound before any takes its column's type, so that parameters get the types that PostgreSQL gives them. */
    private IntFunction<Scalar> values(
            List<Integer> positions, List<Expression> written, ExpressionBinder expressions) {
        List<Optional<Scalar>> bound = written.stream()
                .map(each -> each instanceof Expression.Default
                        ? Optional.<Scalar>empty()
                        : Optional.of(expressions.plain("a write", each)))
                .toList();
        return index -> bound.get(index)
                .map(value -> assigned(positions.get(index), value))
                .orElseGet(() -> defaultOf(positions.get(index)));
    }

    private Scalar assigned(int position, Scalar value) {
        if (columns.get(position).isGenerated()) {
            throw columns.get(position).notWritable();
        }
        return assigned(context, columns.get(position), value);
    }

    static Scalar assigned(BindContext context, Column column, Scalar value) {
        SqlType type = SqlType.of(column.type());
        context.requireOneType(value, type.kind());
        Scalar converted =
                context.typing().require("the value of column \"" + column.name() + "\"", value, type.kind());
        return context.typing().convert(converted, type);
    }

    private OnConflict onConflict(Statement.OnConflict clause) {
        if (!clause.columns().isEmpty()
                && !Set.copyOf(positions(clause.columns()))
                        .equals(Set.copyOf(table.schema().keyColumns()))) {
            throw Failures.invalidReference(
                    "there is no unique or exclusion constraint matching the ON CONFLICT specification");
        }
        List<Variable> excluded = proposedRow();
        Streams.forEachPair(
                excluded.stream(),
                columns.stream(),
                (variable, column) -> context.collations().passTo(variable, Collations.Derived.of(column)));
        List<Named> proposed = table.schema().visibleColumns().stream()
                .map(excluded::get)
                .map(variable -> new Named(variable.name(), variable))
                .toList();
        List<Named> existing = Output.of(target).columns();
        Map<String, List<Named>> tables = new HashMap<>(Map.of(alias, existing));
        tables.put("excluded", proposed);
        ExpressionBinder both = new ExpressionBinder(
                context,
                Scope.EMPTY.enter(
                        tables,
                        Stream.concat(existing.stream(), proposed.stream()).toList()));
        return new OnConflict(
                excluded, assignments(clause.assignments(), both, excluded), both.condition("WHERE", clause.where()));
    }

    /** A key may be set to itself, as object mappers do. If nothing else is set, the row is rewritten as it is. */
    private List<Assignment> assignments(
            List<Statement.Assignment> written, ExpressionBinder expressions, List<Variable> excluded) {
        List<Integer> positions =
                positions(written.stream().map(Statement.Assignment::column).toList());
        IntFunction<Scalar> values = values(
                positions, written.stream().map(Statement.Assignment::value).toList(), expressions);
        List<Assignment> assignments = new ArrayList<>();
        for (int index = 0; index < written.size(); index++) {
            int position = positions.get(index);
            Scalar value = values.apply(index);
            if (columns.get(position).isGenerated()) {
                continue;
            }
            if (!table.schema().keyColumns().contains(position)) {
                assignments.add(new Assignment(position, value));
            } else if (!value.equals(target.columns().get(position))
                    && (excluded.isEmpty() || !value.equals(excluded.get(position)))) {
                if (!excluded.isEmpty() || columns.get(position).hidden()) {
                    throw Errors.unsupported(
                            "changing the primary key column \""
                                    + columns.get(position).name() + "\"",
                            "Insert the new row and delete the old one.");
                }
                assignments.add(new Assignment(position, value));
            }
        }
        if (assignments.isEmpty() && !written.isEmpty()) {
            int unchanged = table.schema().valueColumns().stream()
                    .filter(position -> !columns.get(position).isGenerated())
                    .findFirst()
                    .orElseThrow(
                            () -> Errors.unsupported("updating a table that has only key columns", "Use DO NOTHING."));
            assignments.add(new Assignment(unchanged, target.columns().get(unchanged)));
        }
        return assignments;
    }
}
