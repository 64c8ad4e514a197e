package io.minitable.sql.bind;

import io.minitable.core.Column;
import io.minitable.sql.bind.Collations.Derived;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Table;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * A relation, and named expressions over it. A query stays in this form until its user is known, because a literal in
 * its select list takes its type from the other side of a {@code UNION}, or from the column that it is inserted into.
 */
record Output(Relation relation, List<Named> columns) {
    /** A hidden column can be named, but {@code *} leaves it out. */
    record Named(String name, Scalar value, boolean hidden, Derived collation) {
        Named(String name, Scalar value) {
            this(name, value, false);
        }

        Named(String name, Scalar value, boolean hidden) {
            this(name, value, hidden, Derived.DEFAULT);
        }

        Named withValue(Scalar replacement) {
            return new Named(name, replacement, hidden, collation);
        }

        Named withCollation(Derived derived) {
            return new Named(name, value, hidden, derived);
        }
    }

    static Output of(Relation relation) {
        List<Variable> variables = relation.columns();
        List<Named> columns = new ArrayList<>();
        if (relation instanceof Relation.Scan scan && scan.table() instanceof Table.Stored table) {
            for (int position : table.schema().liveColumns()) {
                Variable each = variables.get(position);
                Column column = table.schema().columns().get(position);
                if (!column.equals(Column.SOURCE_COMMIT_TIMESTAMP)) {
                    columns.add(new Named(each.name(), each, column.hidden()));
                }
            }
            columns.add(new Named(variables.getLast().name(), variables.getLast(), true));
        } else {
            variables.forEach(each -> columns.add(new Named(each.name(), each)));
        }
        return new Output(relation, columns);
    }

    List<Scalar> values() {
        return columns.stream().map(Named::value).toList();
    }

    Output withHidden(String name, Scalar value) {
        return new Output(relation, Trees.append(columns, new Named(name, value, true)));
    }

    Output mapValues(UnaryOperator<Scalar> mapper) {
        return new Output(
                relation,
                columns.stream()
                        .map(column -> column.withValue(mapper.apply(column.value)))
                        .toList());
    }

    Output convert(BindContext context, List<SqlType> types) {
        return new Output(
                relation,
                IntStream.range(0, types.size())
                        .mapToObj(index -> columns.get(index)
                                .withValue(context.typing().widen(columns.get(index).value, types.get(index))))
                        .toList());
    }

    /** Renames the first columns, as {@code AS alias (a, b)} does. */
    Output renamed(String alias, List<String> names) {
        long available = columns.stream().filter(column -> !column.hidden).count();
        if (names.size() > available) {
            throw Failures.invalidReference("table \"" + alias + "\" has " + available + " columns available but "
                    + names.size() + " columns specified");
        }
        return new Output(
                relation,
                IntStream.range(0, columns.size())
                        .mapToObj(index -> index < names.size()
                                ? new Named(
                                        names.get(index), columns.get(index).value, false, columns.get(index).collation)
                                : columns.get(index))
                        .toList());
    }

    Relation project(BindContext context) {
        Relation projected = new Relation.Project(
                relation,
                columns.stream()
                        .map(column -> context.variables()
                                .bind(column.name, context.typing().resolved(column.value)))
                        .toList());
        passCollationsTo(projected.columns(), context);
        return projected;
    }

    /** For the variables that hold these values. A value that is a variable has the collation of that column too. */
    void passCollationsTo(List<Variable> holders, BindContext context) {
        Collations collations = context.collations();
        for (int index = 0; index < columns.size(); index++) {
            Named column = columns.get(index);
            collations.passTo(
                    holders.get(index),
                    column.value instanceof Variable
                            ? column.collation.and(collations.of(column.value))
                            : column.collation);
        }
    }
}
