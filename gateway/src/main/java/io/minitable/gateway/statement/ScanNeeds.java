package io.minitable.gateway.statement;

import io.minitable.core.KeyRange;
import io.minitable.core.TableSchema;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.KeySelection;
import io.minitable.sql.rewrite.PushFiltersDown;
import io.minitable.sql.rewrite.SettleCommonTables;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.SortKey;
import io.minitable.sql.tree.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Which rows and columns of a stored table's scan a query can use. It may name more rows than that, but never fewer.
 *
 * <p>The conditions and the order are also tried on stored rows that the transaction has deleted or changed. So they include nothing that
 * could fail there: after {@code DELETE FROM t WHERE n = 0}, a query may ask for {@code 10 / n > 1}.
 *
 * @param positions of the columns that the query names, and of the key's
 * @param conditions no other rows matter
 * @param count of the rows that pass those, only so many matter, the first in this order. It is {@link Long#MAX_VALUE} for all
 */
record ScanNeeds(List<Integer> positions, List<Scalar> conditions, List<SortKey> order, long count) {
    /** These fail, if at all, for their constant operands. */
    private static final Set<String> TESTS = Set.of("in", "equals any", "~~", "!~~", "~~*", "starts_with");

    /** For each scan of one of these. */
    static Map<Relation.Scan, ScanNeeds> of(Relation query, Set<Relation.Scan> scans) {
        List<Relation> operators = Trees.operators(PushFiltersDown.apply(SettleCommonTables.apply(query)));
        Map<Relation.Scan, ScanNeeds> needs = new HashMap<>();
        for (Relation.Scan scan : scans) {
            List<Integer> positions = IntStream.range(0, scan.columns().size())
                    .filter(position -> schemaOf(scan).keyColumns().contains(position)
                            || Trees.containsScalar(query, scan.columns().get(position)::equals))
                    .boxed()
                    .toList();
            needs.put(scan, of(scan, positions, operators));
        }
        return needs;
    }

    private static ScanNeeds of(Relation.Scan scan, List<Integer> positions, List<Relation> operators) {
        List<List<Scalar>> byUse = operators.stream()
                .filter(operator -> operator instanceof Relation.Filter filter
                        && filter.input().equals(scan))
                .map(filter -> Scalars.conjuncts(((Relation.Filter) filter).condition()))
                .toList();
        // The binder may put one subquery in several places.
        long uses = operators.stream().filter(scan::equals).count();
        List<Scalar> conditions = byUse.isEmpty() || byUse.size() < uses
                ? List.of()
                : harmless(
                        scan,
                        byUse.getFirst().stream()
                                .filter(condition -> byUse.stream().allMatch(use -> use.contains(condition)))
                                .toList());
        var all = new ScanNeeds(positions, conditions, List.of(), Long.MAX_VALUE);
        return operators.stream()
                .filter(operator -> uses == 1 && operator instanceof Relation.Limit)
                .map(limit -> all.under((Relation.Limit) limit, scan))
                .filter(needs -> needs.count < Long.MAX_VALUE)
                .findFirst()
                .orElse(all);
    }

    /** Those that cannot fail, and those that narrow the keys. */
    private static List<Scalar> harmless(Relation.Scan scan, List<Scalar> conditions) {
        List<Scalar> kept = conditions.stream()
                .filter(condition ->
                        Trees.isMovable(condition) && scan.columns().containsAll(Trees.variables(condition)))
                .toList();
        List<KeyRange> ranges = keysOf(scan, kept).ranges();
        for (Scalar condition : List.copyOf(kept)) {
            if (Scalars.contains(condition, ScanNeeds::mayFailForSomeRow)) {
                List<Scalar> others = new ArrayList<>(kept);
                others.remove(condition);
                kept = keysOf(scan, others).ranges().equals(ranges) ? others : kept;
            }
        }
        return kept;
    }

    private static boolean mayFailForSomeRow(Scalar part) {
        return Scalars.mayFailItself(part)
                && !Trees.variables(part).isEmpty()
                && Conditions.unwidened(part).equals(part)
                && !(part instanceof Scalar.Call call
                        && TESTS.contains(call.name())
                        && Trees.variables(call.arguments()
                                        .subList(1, call.arguments().size()))
                                .isEmpty());
    }

    /** With the limit's count, if only projections, one sort by columns and these very conditions stand between it and the scan. */
    private ScanNeeds under(Relation.Limit limit, Relation.Scan scan) {
        List<SortKey> keys = List.of();
        Relation input = limit.input();
        for (; ; input = input.inputs().getFirst()) {
            if (input instanceof Relation.Project project) {
                Map<Scalar.Variable, Scalar> definitions = Trees.definitions(project.bindings());
                keys = SortKey.mapAll(keys, key -> definitions.containsKey(key) ? definitions.get(key) : key);
            } else if (input instanceof Relation.Sort sort && keys.isEmpty()) {
                keys = sort.keys();
            } else {
                break;
            }
        }
        if (input instanceof Relation.Filter filter && conditions.containsAll(Scalars.conjuncts(filter.condition()))) {
            input = filter.input();
        }
        return input.equals(scan)
                        && keys.stream().allMatch(key -> scan.columns().contains(key.value()))
                        && Math.max(limit.count(), limit.offset()) <= Integer.MAX_VALUE
                ? new ScanNeeds(positions, conditions, keys, limit.count() + limit.offset())
                : this;
    }

    KeySelection keysOf(Relation.Scan scan) {
        return keysOf(scan, conditions);
    }

    private static KeySelection keysOf(Relation.Scan scan, List<Scalar> conditions) {
        return KeySelection.of(schemaOf(scan), scan.columns(), conditions);
    }

    static TableSchema schemaOf(Relation.Scan scan) {
        return ((Table.Stored) scan.table()).schema();
    }
}
