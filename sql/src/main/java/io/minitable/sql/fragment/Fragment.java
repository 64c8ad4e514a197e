package io.minitable.sql.fragment;

import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.SortKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A partial query over one table. Its parts apply in the order of the components.
 *
 * <p>Its expressions are made of {@link Columns variables}, constants, calls and casts, and of nothing else. Projections
 * are written out where they are used, and constant expressions are folded, unless they fail.
 *
 * @param filter conditions on the table's columns, all of which must be true
 * @param outputs the columns to list, or the keys of the groups
 * @param aggregated whether the outputs are keys. With no keys there is exactly one group, even of no rows
 * @param having conditions on the {@link #results}, all of which must be true
 */
public record Fragment(
        List<Scalar> filter,
        List<Step> steps,
        List<Scalar> outputs,
        boolean aggregated,
        List<PartialAggregate> aggregates,
        List<Scalar> having,
        @Nullable Top top) {

    /**
     * Keeps the first rows or groups, with any choice among equal ones. They may be sent in any order.
     *
     * @param partition the results within whose equal values the rows are counted; empty to count them all together
     * @param order of results, or of arithmetic on them; empty if any rows will do
     */
    public record Top(List<Variable> partition, List<SortKey> order, long count) {}

    /** The columns of the result: the outputs, and then the aggregates. */
    public List<Variable> results() {
        List<Variable> results = new ArrayList<>();
        outputs.forEach(output -> results.add(Columns.result(results.size(), output.type())));
        aggregates.forEach(aggregate -> results.add(Columns.result(results.size(), aggregate.type())));
        return results;
    }

    /** A copy with each expression over the rows replaced. */
    public Fragment map(UnaryOperator<Scalar> mapper) {
        return new Fragment(
                filter.stream().map(mapper).toList(),
                steps.stream().map(step -> step.map(mapper)).toList(),
                outputs.stream().map(mapper).toList(),
                aggregated,
                aggregates.stream().map(aggregate -> aggregate.map(mapper)).toList(),
                having,
                top);
    }

    /** The expressions over the rows. */
    public List<Scalar> scalars() {
        List<Scalar> scalars = new ArrayList<>();
        Fragment _ = map(scalar -> {
            scalars.add(scalar);
            return scalar;
        });
        return scalars;
    }

    /** The table's columns that it reads, hidden ones included. */
    public List<Variable> columnsRead() {
        Set<Variable> read = Trees.variables(scalars());
        steps.forEach(step -> step.columns().forEach(read::remove));
        return List.copyOf(read);
    }

    /** The positions in the schema of the columns that it reads. */
    public BitSet positionsRead() {
        var positions = new BitSet();
        columnsRead().stream().filter(Columns::isStored).forEach(column -> positions.set(column.id()));
        return positions;
    }

    public Fragment withFilter(List<Scalar> replacement) {
        return new Fragment(replacement, steps, outputs, aggregated, aggregates, having, top);
    }

    public List<Step.Join> joins() {
        return steps.stream()
                .filter(Step.Join.class::isInstance)
                .map(Step.Join.class::cast)
                .toList();
    }

    public Fragment mapJoins(UnaryOperator<Step.Join> mapper) {
        return withSteps(
                filter,
                steps.stream()
                        .map(step -> step instanceof Step.Join join ? mapper.apply(join) : step)
                        .toList());
    }

    public Fragment withSteps(List<Scalar> conditions, List<Step> replacement) {
        return new Fragment(conditions, replacement, outputs, aggregated, aggregates, having, top);
    }

    public Fragment withAggregates(List<PartialAggregate> replacement) {
        return new Fragment(filter, steps, outputs, aggregated, replacement, having, top);
    }

    /** The aggregates without the states of counted values, which come last. */
    public List<PartialAggregate> totals() {
        return aggregates.stream().filter(aggregate -> !aggregate.isState()).toList();
    }

    public Fragment withHaving(List<Scalar> replacement) {
        return new Fragment(filter, steps, outputs, aggregated, aggregates, replacement, top);
    }

    public Fragment withTop(@Nullable Top replacement) {
        return new Fragment(filter, steps, outputs, aggregated, aggregates, having, replacement);
    }
}
