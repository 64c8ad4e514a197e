package io.minitable.sql.fragment;

import com.google.common.collect.Streams;
import io.minitable.protocol.PartialFunction;
import io.minitable.protocol.PartialQuery;
import io.minitable.protocol.PartialStep;
import io.minitable.protocol.TopRows;
import io.minitable.protocol.TypedExpression;
import io.minitable.sql.fragment.Fragment.Top;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.SortKey;
import java.util.List;
import java.util.Optional;

/** Converts fragments to and from their messages. */
public final class Fragments {
    /** A larger broadcast is only named, and a server {@link BroadcastCache#complete completes} the message. */
    private static final int MAX_INLINE_BYTES = 8 << 10;

    private Fragments() {}

    public static PartialQuery encode(Fragment fragment) {
        var query = PartialQuery.newBuilder()
                .addAllFilter(Expressions.encode(fragment.filter()))
                .addAllOutputs(Expressions.encode(fragment.outputs()))
                .setAggregated(fragment.aggregated())
                .addAllHaving(Expressions.encode(fragment.having()));
        fragment.steps().forEach(step -> query.addSteps(encode(step)));
        fragment.aggregates().forEach(aggregate -> query.addAggregates(encode(aggregate)));
        Optional.ofNullable(fragment.top()).ifPresent(top -> query.setTop(encode(top)));
        return query.build();
    }

    public static Fragment decode(PartialQuery query) {
        return new Fragment(
                Expressions.decode(query.getFilterList()),
                query.getStepsList().stream().map(Fragments::decode).toList(),
                Expressions.decode(query.getOutputsList()),
                query.getAggregated(),
                query.getAggregatesList().stream().map(Fragments::decode).toList(),
                Expressions.decode(query.getHavingList()),
                query.hasTop() ? decode(query.getTop()) : null);
    }

    private static PartialStep.Builder encode(Step step) {
        var message = PartialStep.newBuilder();
        return switch (step) {
            case Step.Filter filter -> message.setFilter(Expressions.encode(filter.condition()));
            case Step.Join join ->
                message.setJoin(PartialStep.Join.newBuilder()
                        .setKeepsUnmatched(join.keepsUnmatched())
                        .addAllConditions(Expressions.encode(join.conditions()))
                        .addAllColumns(Expressions.encode(join.columns()))
                        .setName(join.side().name())
                        .setBatchCount(join.side().batches().size())
                        .addAllBatches(
                                join.side().bytes() <= MAX_INLINE_BYTES
                                        ? join.side().batches()
                                        : List.of()));
            case Step.Unnest unnest ->
                message.setUnnest(PartialStep.Unnest.newBuilder()
                        .addAllColumns(Expressions.encode(unnest.columns()))
                        .addAllArrays(Expressions.encode(
                                unnest.arrays().stream().map(Binding::value).toList())));
        };
    }

    private static Step decode(PartialStep step) {
        return switch (step.getKindCase()) {
            case FILTER -> new Step.Filter(Expressions.decode(step.getFilter()));
            case UNNEST ->
                new Step.Unnest(Streams.zip(
                                variables(step.getUnnest().getColumnsList()).stream(),
                                Expressions.decode(step.getUnnest().getArraysList()).stream(),
                                Binding::new)
                        .toList());
            case JOIN ->
                new Step.Join(
                        step.getJoin().getKeepsUnmatched(),
                        Expressions.decode(step.getJoin().getConditionsList()).stream()
                                .map(Step.Join.Key::of)
                                .toList(),
                        variables(step.getJoin().getColumnsList()),
                        new Broadcast(step.getJoin().getName(), step.getJoin().getBatchesList()));
            case KIND_NOT_SET -> throw new IllegalArgumentException("a step of no known kind");
        };
    }

    private static PartialFunction.Builder encode(PartialAggregate aggregate) {
        var message = PartialFunction.newBuilder()
                .setName(aggregate.function().name())
                .addAllArguments(Expressions.encode(aggregate.arguments()));
        Scalar filter = aggregate.filter();
        return filter == null ? message : message.setFilter(Expressions.encode(filter));
    }

    private static PartialAggregate decode(PartialFunction aggregate) {
        return new PartialAggregate(
                PartialAggregate.Function.valueOf(aggregate.getName()),
                Expressions.decode(aggregate.getArgumentsList()),
                aggregate.hasFilter() ? Expressions.decode(aggregate.getFilter()) : null);
    }

    static TopRows.Builder encode(Top top) {
        var message = TopRows.newBuilder()
                .addAllPartition(Expressions.encode(top.partition()))
                .setCount(top.count());
        top.order()
                .forEach(key -> message.addOrder(TopRows.Order.newBuilder()
                        .setValue(Expressions.encode(key.value()))
                        .setDescending(key.descending())
                        .setNullsFirst(key.nullsFirst())));
        return message;
    }

    static Top decode(TopRows top) {
        return new Top(
                variables(top.getPartitionList()),
                top.getOrderList().stream()
                        .map(key -> new SortKey(
                                Expressions.decode(key.getValue()), key.getDescending(), key.getNullsFirst()))
                        .toList(),
                top.getCount());
    }

    static List<Variable> variables(List<TypedExpression> expressions) {
        return Expressions.decode(expressions).stream()
                .map(Variable.class::cast)
                .toList();
    }
}
