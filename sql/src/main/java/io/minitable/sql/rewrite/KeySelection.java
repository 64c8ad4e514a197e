package io.minitable.sql.rewrite;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.TableSchema;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.generated.GeneratedColumns;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The primary keys that conditions on a table allow.
 *
 * @param ranges in order and apart
 * @param isPoints whether each range is one whole key
 * @param fixedColumns how many leading key columns have just one value
 * @param residual the conditions that the rows in the ranges must still pass
 */
public record KeySelection(List<KeyRange> ranges, boolean isPoints, int fixedColumns, List<Scalar> residual) {
    public static final int MAX_RANGES = 100_000;

    /** The functions that test how their first argument starts. */
    public static final Set<String> PREFIX_TESTS = Set.of("~~", "starts_with", "^@");

    public static final KeySelection ALL = new KeySelection(List.of(KeyRange.ALL), false, 0, List.of());

    public static KeySelection of(TableSchema schema, List<Variable> columns, List<Scalar> conditions) {
        Set<Scalar> ofKey = Stream.concat(schema.keyColumns().stream(), schema.generatedColumns().stream())
                .map(columns::get)
                .collect(Collectors.toSet());
        List<Scalar> computed = conditions.stream()
                .map(condition -> Scalars.contains(condition, part -> part instanceof Variable && ofKey.contains(part))
                        ? ComputeConstants.in(condition)
                        : condition)
                .toList();
        KeySelection keys = ofComputed(schema, columns, computed);
        if (computed.equals(conditions)) {
            return keys;
        }
        // The rest of the plan knows the conditions as they were given.
        List<Scalar> residual = IntStream.range(0, conditions.size())
                .filter(index -> keys.residual.contains(computed.get(index)))
                .mapToObj(conditions::get)
                .toList();
        return new KeySelection(keys.ranges, keys.isPoints, keys.fixedColumns, residual);
    }

    private static KeySelection ofComputed(TableSchema schema, List<Variable> columns, List<Scalar> conditions) {
        if (conditions.stream().anyMatch(Conditions::neverHolds)) {
            return new KeySelection(List.of(), true, 0, conditions);
        }
        List<Scalar> residual = new ArrayList<>(conditions);
        List<List<Object>> prefixes = List.of(List.of());
        int fixedColumns = 0;
        Map<Variable, Scalar> generated = generatedIn(schema, columns);
        for (int position : schema.keyColumns()) {
            var column = new KeyColumn(
                    columns.get(position), schema.columns().get(position).type(), generated);
            int maxForEach = MAX_RANGES / Math.max(1, prefixes.size());
            Optional<List<Object>> values = column.takeValues(residual, maxForEach);
            if (values.isEmpty()) {
                return new KeySelection(
                        KeyRanges.union(column.takeRanges(residual, prefixes, maxForEach)),
                        false,
                        fixedColumns,
                        residual);
            }
            prefixes = prefixes.stream()
                    .flatMap(prefix -> values.get().stream().map(value -> Trees.append(prefix, value)))
                    .toList();
            fixedColumns += prefixes.size() == 1 ? 1 : 0;
        }
        List<KeyRange> points = prefixes.stream()
                .map(key -> KeyRange.only(Key.of(key.toArray())))
                .toList();
        return new KeySelection(KeyRanges.union(points), true, fixedColumns, residual);
    }

    /** The expression of each of a scan's generated columns, over its key columns. */
    public static Map<Variable, Scalar> generatedIn(TableSchema schema, List<Variable> columns) {
        Map<Variable, Scalar> expressions = new HashMap<>();
        for (int position : schema.generatedColumns()) {
            expressions.put(
                    columns.get(position),
                    Trees.replace(
                            GeneratedColumns.of(schema).expressionAt(position),
                            part -> part instanceof Variable ofKey
                                    ? columns.get(schema.keyColumns().get(ofKey.id()))
                                    : part));
        }
        return expressions;
    }

    /** Whether a test of this expression against a constant would leave fewer keys. */
    public boolean isNarrowedBy(TableSchema schema, List<Variable> columns, Scalar operand, boolean isEquality) {
        if (isPoints || ranges.isEmpty()) {
            return false;
        }
        var next = new KeyColumn(
                columns.get(schema.keyColumns().get(fixedColumns)),
                schema.keyTypes().get(fixedColumns),
                generatedIn(schema, columns));
        return isEquality
                ? next.cutOf(operand).isPresent()
                : Conditions.unwidened(operand).equals(next.variable());
    }

    /** Those of its keys that the other has too. */
    public KeySelection within(KeySelection other) {
        return new KeySelection(
                KeyRanges.intersection(ranges, other.ranges), isPoints || other.isPoints, fixedColumns, residual);
    }

    /** The keys themselves, if {@link #isPoints}. */
    public List<Key> keys() {
        return ranges.stream().map(KeyRange::start).toList();
    }

    /** The smallest range that holds all the others. There must be one. */
    public KeyRange span() {
        return new KeyRange(ranges.getFirst().start(), ranges.getLast().end());
    }
}
