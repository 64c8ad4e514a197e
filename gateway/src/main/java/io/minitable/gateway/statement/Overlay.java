package io.minitable.gateway.statement;

import static java.util.Objects.requireNonNull;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.syntax.Query.SetOperator;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.SortKey;
import io.minitable.sql.tree.Table;
import io.minitable.sql.tree.Variables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction has written among the keys of one scan, and the relation that takes the scan's place. The stored side repeats what
 * the query {@linkplain ScanNeeds needs} of the scan, so that it reads no more than the scan would have.
 *
 * <pre>
 * Filter[id &lt; 9]            Filter[id &lt; 9]
 *   Scan(t)           →       UNION ALL
 *                               Filter[id &lt; 9](Scan(t)), without the held keys
 *                               the held rows
 * </pre>
 *
 * @param positions the scan's columns that the rows have
 * @param keys the values of each key that was written, whether or not it still has a row. Empty without a stored side
 * @param hasStoredSide false if the table has no stored rows, or all the keys that the scan can use were written
 */
record Overlay(
        Relation.Scan scan,
        List<Integer> positions,
        List<@Nullable Object[]> rows,
        List<@Nullable Object[]> keys,
        boolean hasStoredSide) {

    Relation relation(ScanNeeds needs, Variables variables) {
        if (!hasStoredSide) {
            return held(pick(scan.columns(), positions), rows);
        }
        List<Variable> stored = copyOfColumns(variables);
        List<Variable> own = copyOfColumns(variables);
        return new Relation.SetOperation(
                SetOperator.UNION,
                true,
                project(withoutHeldKeys(storedRows(stored, needs), stored, variables), stored, needs),
                project(held(pick(own, positions), rows), own, needs),
                pick(scan.columns(), needs.positions()));
    }

    private Relation storedRows(List<Variable> columns, ScanNeeds needs) {
        Map<Variable, Scalar> renamed = new HashMap<>();
        for (int i = 0; i < columns.size(); i++) {
            renamed.put(scan.columns().get(i), columns.get(i));
        }
        Relation passing = Conditions.filter(
                new Relation.Scan(scan.table(), columns, null),
                needs.conditions().stream()
                        .map(condition -> Trees.substitute(condition, renamed))
                        .toList());
        if (needs.count() == Long.MAX_VALUE) {
            return passing;
        }
        List<SortKey> order = SortKey.mapAll(needs.order(), key -> requireNonNull(renamed.get(key)));
        // Each held key may take one of the first rows away.
        return new Relation.Limit(
                order.isEmpty() ? passing : new Relation.Sort(passing, order), needs.count() + keys.size(), 0);
    }

    private Relation withoutHeldKeys(Relation stored, List<Variable> columns, Variables variables) {
        List<Integer> keyColumns = ScanNeeds.schemaOf(scan).keyColumns();
        List<Variable> heldKey = pick(copyOfColumns(variables), keyColumns);
        List<Scalar> same = new ArrayList<>();
        for (int i = 0; i < heldKey.size(); i++) {
            same.add(Scalars.compare("=", columns.get(keyColumns.get(i)), heldKey.get(i)));
        }
        return new Relation.Filter(
                new Relation.Join(JoinKind.LEFT, stored, held(heldKey, keys), Scalars.and(same)),
                Scalars.call("is null", heldKey.getFirst()));
    }

    private Relation held(List<Variable> columns, List<@Nullable Object[]> values) {
        return new Relation.Scan(
                new Table.Virtual(scan.table().name(), Plan.fields(columns), () -> values, true), columns, null);
    }

    private static Relation project(Relation input, List<Variable> columns, ScanNeeds needs) {
        return new Relation.Project(input, Binding.passThrough(pick(columns, needs.positions())));
    }

    private List<Variable> copyOfColumns(Variables variables) {
        return scan.columns().stream()
                .map(column -> variables.create(column.name(), column.type()))
                .toList();
    }

    private static List<Variable> pick(List<Variable> columns, List<Integer> positions) {
        return positions.stream().map(columns::get).toList();
    }
}
