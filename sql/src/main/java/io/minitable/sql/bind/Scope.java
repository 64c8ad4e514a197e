package io.minitable.sql.bind;

import io.minitable.core.SqlState;
import io.minitable.sql.bind.Output.Named;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.tree.Scalar;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names that an expression can see: those of its own {@code FROM}, then those of the queries around it.
 *
 * @param columns what an unqualified name can mean
 * @param arguments what {@code $1} means inside an inlined routine
 */
record Scope(
        @Nullable Scope parent,
        Map<String, List<Named>> tables,
        List<Named> columns,
        Map<String, CommonTableUse> commonTables,
        @Nullable List<Scalar> arguments) {
    static final Scope EMPTY = new Scope(null, Map.of(), List.of(), Map.of(), null);

    /** The hidden column that a table's own name means, if it is a function with one column. No name that is written is empty. */
    static final String LONE_VALUE = "";

    /** The second key of a table or view that has no alias, and so may be named with its schema. */
    static String qualified(String table) {
        return "\0" + table;
    }

    static Scope ofRoutine(List<Scalar> arguments) {
        return new Scope(null, Map.of(), List.of(), Map.of(), arguments);
    }

    Scope enter(Map<String, List<Named>> innerTables, List<Named> innerColumns) {
        return new Scope(this, innerTables, innerColumns, commonTables, arguments);
    }

    /** For a clause that has no rows of its own, such as {@code VALUES}. */
    Scope enterEmpty() {
        return enter(Map.of(), List.of());
    }

    Scope with(String name, CommonTableUse table) {
        return with(Map.of(name, table));
    }

    Scope with(Map<String, CommonTableUse> more) {
        Map<String, CommonTableUse> extended = new HashMap<>(commonTables);
        extended.putAll(more);
        return new Scope(parent, tables, columns, extended, arguments);
    }

    Scalar resolve(List<String> parts) {
        String name = parts.getLast();
        if (parts.size() > 1) {
            String table = parts.get(parts.size() - 2);
            List<Named> found =
                    findTable(parts.size() > 2 ? qualified(table) : table).orElseGet(() -> table(table));
            return find(found, name).orElseThrow(() -> Failures.noColumn(table + "." + name));
        }
        for (Scope scope = this; scope != null; scope = scope.parent) {
            Optional<Scalar> found = find(scope.columns, name);
            if (found.isPresent()) {
                return found.get();
            }
        }
        if (!isWholeRow(name)) {
            throw Failures.noColumn(name);
        }
        return loneValueOf(name).orElseThrow(() -> Errors.unsupported("a whole row as a value"));
    }

    Optional<Scalar> loneValueOf(String table) {
        return find(table(table), LONE_VALUE);
    }

    /** Whether the value uses columns, and only those of the queries around this one. */
    boolean isOuter(Scalar value) {
        Set<Scalar.Variable> used = Trees.variables(value);
        List<Scalar> own = Stream.concat(
                        columns.stream(), tables.values().stream().flatMap(List::stream))
                .map(Named::value)
                .toList();
        return !used.isEmpty() && Collections.disjoint(used, Trees.variables(own));
    }

    /** Whether the name is that of a table and of no column. */
    boolean isWholeRow(String name) {
        return !hasColumn(name) && findTable(name).isPresent();
    }

    boolean hasColumn(String name) {
        return find(columns, name).isPresent() || (parent != null && parent.hasColumn(name));
    }

    List<Named> expandStar(@Nullable String table) {
        if (table == null && tables.isEmpty() && columns.isEmpty()) {
            throw Errors.syntax("SELECT * with no tables specified is not valid");
        }
        return (table == null ? columns : table(table))
                .stream().filter(column -> !column.hidden()).toList();
    }

    private List<Named> table(String name) {
        return findTable(name)
                .orElseThrow(
                        () -> SqlState.UNDEFINED_TABLE.error("missing FROM-clause entry for table \"" + name + "\""));
    }

    private Optional<List<Named>> findTable(String name) {
        return Optional.ofNullable(tables.get(name))
                .or(() -> parent == null ? Optional.empty() : parent.findTable(name));
    }

    static Optional<Scalar> find(List<Named> columns, String name) {
        List<Scalar> found = columns.stream()
                .filter(column -> column.name().equals(name))
                .map(Named::value)
                .toList();
        if (found.size() > 1) {
            throw Failures.ambiguous(name);
        }
        return found.stream().findFirst();
    }
}
