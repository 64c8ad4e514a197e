package io.minitable.sql.plan;

import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Fragment.Top;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Merge;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.SortKey;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.PgType;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Has a read leave out the groups that a limit or a {@code HAVING} above its merge would drop.
 *
 * <pre>
 * Limit(Sort[k](Aggregation[k](read)))             →  each server sends its first groups
 * Limit(Sort[n DESC](Aggregation[k; n](read)))     →  rounds find the leading groups
 * Filter[n &gt;= 100](Aggregation[k; n](read))        →  likewise
 * </pre>
 */
record CutGroups(Reads reads) {
    private static final int MAX_LEADERS = 5_000;

    /** Some expressions, in terms of the merge of a read that lies below projections. */
    private record Merged(List<Scalar> values, Aggregation groups, Read.Partial read) {
        /** The merge that a value grows with. */
        Optional<Scalar> mergeOf(Scalar value) {
            return Optional.ofNullable(Trees.definitions(groups.aggregates()).get(Numbers.unscaled(value)))
                    .filter(merge -> Merge.in(merge).isPresent());
        }

        int columnOf(Scalar merge) {
            return groups.input().columns().indexOf(merge.children().getFirst());
        }
    }

    private Optional<Merged> merged(List<Scalar> values, Relation relation) {
        if (relation instanceof Project project) {
            Map<Variable, Scalar> definitions = Trees.definitions(project.bindings());
            return values.stream().allMatch(Trees::isMovable)
                    ? merged(
                            values.stream()
                                    .map(value -> Trees.substitute(value, definitions))
                                    .toList(),
                            project.input())
                    : Optional.empty();
        }
        if (!(relation instanceof Aggregation groups)
                || !groups.groupingSets().isEmpty()
                || groups.keys().isEmpty()) {
            return Optional.empty();
        }
        List<Scalar> keys = groups.keys().stream().map(Binding::value).toList();
        return reads.partialOf(groups.input())
                .filter(read -> read.fragment().aggregated()
                        && keys.equals(groups.input()
                                .columns()
                                .subList(0, read.fragment().outputs().size())))
                .map(read -> new Merged(values, groups, read));
    }

    /** Only so many of the relation's first rows are used. */
    void first(Relation relation, long count) {
        if (count == Long.MAX_VALUE) {
            return;
        }
        if (relation instanceof Sort sort) {
            merged(sort.scalars(), sort.input()).ifPresent(merged -> {
                byKeys(merged, sort.keys(), count);
                byAggregate(merged, sort.keys().getFirst(), count);
            });
        } else {
            merged(List.of(), relation)
                    .map(Merged::read)
                    .filter(read -> read.fragment().aggregates().isEmpty())
                    .ifPresent(read ->
                            reads.replace(read.with(read.fragment().withTop(new Top(List.of(), List.of(), count)))));
        }
    }

    /** With ties, one server might send a group that another leaves out. So the order must have all the keys. */
    private void byKeys(Merged merged, List<SortKey> order, long count) {
        List<Variable> keys = Binding.variables(merged.groups.keys());
        if (!keys.containsAll(merged.values) || !merged.values.containsAll(keys)) {
            return;
        }
        Fragment fragment = merged.read.fragment();
        Iterator<Scalar> values = merged.values.iterator();
        List<SortKey> ofResults = SortKey.mapAll(order, _ -> fragment.results().get(keys.indexOf(values.next())));
        reads.replace(merged.read.with(fragment.withTop(new Top(List.of(), ofResults, count))));
    }

    private void byAggregate(Merged merged, SortKey rank, long count) {
        merged.mergeOf(merged.values.getFirst()).ifPresent(total -> {
            Merge merge = Merge.in(total).orElseThrow();
            if (count > 0 && count <= MAX_LEADERS && rank.descending() == (merge != Merge.MIN)) {
                gather(merged, new Gathering.Leaders(merged.columnOf(total), merge, (int) count, 0));
            }
        });
    }

    void having(Filter filter) {
        for (Scalar condition : Scalars.conjuncts(filter.condition())) {
            Conditions.comparison(condition)
                    .filter(test -> test.operator().startsWith(">") && test.constant() instanceof Number)
                    .ifPresent(test -> merged(List.of(test.operand()), filter.input())
                            .ifPresent(merged -> atLeast(merged, ((Number) test.constant()).doubleValue())));
        }
    }

    private void atLeast(Merged merged, double bound) {
        Scalar scaled = merged.values.getFirst();
        double weight = Numbers.weightOf(scaled);
        // A scaled total may have been rounded up.
        double least = (weight % 1 == 0 ? bound : bound - 1) / weight;
        merged.mergeOf(scaled)
                .filter(total -> Merge.in(total).equals(Optional.of(Merge.SUM)) && least > 0 && Double.isFinite(least))
                .ifPresent(total -> gather(merged, new Gathering.Leaders(merged.columnOf(total), Merge.SUM, 0, least)));
    }

    /** The source cannot be read twice at one time. */
    private void gather(Merged merged, Gathering.Leaders leaders) {
        Read.Partial read = merged.read;
        List<Variable> results = read.fragment().results();
        if (read.rate() == null
                || leaders.column() >= results.size()
                || !canRank(results.get(leaders.column()).type())
                || !GroupKeys.canIdentify(read.fragment())) {
            return;
        }
        reads.replace(read.with(
                read.gathering() instanceof Gathering.Summarized states
                        ? new Gathering.Summarized(states.stateCount(), states.summaries(), states.subsets(), leaders)
                        : leaders));
    }

    private static boolean canRank(SqlType type) {
        return Numbers.isNumber(type) || type.is(PgType.TIMESTAMP) || type.is(PgType.TIMESTAMPTZ);
    }
}
