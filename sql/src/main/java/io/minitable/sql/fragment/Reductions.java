package io.minitable.sql.fragment;

import io.minitable.protocol.PartialFunction;
import io.minitable.protocol.Reduction;
import io.minitable.protocol.TypedExpression;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.SortKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Converts <i>reductions</i> to and from their messages. A reduction is a part of a final query that the owner of a partition runs: a chain
 * of operators over one read. Variables are numbered anew, so that reductions which compute the same have equal messages.
 */
public final class Reductions {
    private final Map<Variable, Scalar> renamed = new HashMap<>();
    private final Reduction.Builder message = Reduction.newBuilder();

    private Reductions() {}

    /** Whether a reduction can have the operator, whatever its input is. It must take no variable from a query around it. */
    public static boolean canHold(Relation operator) {
        boolean isKnown = switch (operator) {
            case Relation.Raw _, Filter _, Project _, Sort _ -> true;
            case Aggregation groups -> groups.groupingSets().isEmpty();
            default -> false;
        };
        List<Variable> inputs = operator.inputs().stream()
                .flatMap(input -> input.columns().stream())
                .toList();
        return isKnown
                && operator.columns().stream().allMatch(Reductions::canHold)
                && !Trees.hasScalar(operator, part -> !canHold(part))
                && operator.scalars().stream().noneMatch(Scalars::isVolatile)
                && inputs.containsAll(Trees.variables(operator.scalars()));
    }

    private static boolean canHold(Scalar part) {
        return !part.type().kind().isArray()
                && switch (part) {
                    case Variable _, Scalar.Constant _, Scalar.Call _, Scalar.Cast _ -> true;
                    case Aggregate call ->
                        call.order().isEmpty()
                                && call.side() == Scalar.Side.ESTIMATE
                                && !call.takesRowsAsTheyCome()
                                && !call.name().equals("grouping");
                    default -> false;
                };
    }

    public static Reduction encode(Relation reduction) {
        var encoder = new Reductions();
        encoder.append(reduction);
        return encoder.message.build();
    }

    private void append(Relation relation) {
        relation.inputs().forEach(this::append);
        var operator = Reduction.Operator.newBuilder();
        switch (relation) {
            case Relation.Raw read -> read.columns().forEach(column -> message.addColumns(define(column)));
            case Filter filter -> message.addOperators(operator.setFilter(expression(filter.condition())));
            case Project project -> message.addOperators(operator.setProject(bindings(project.bindings())));
            case Aggregation groups ->
                message.addOperators(operator.setAggregation(Reduction.Aggregation.newBuilder()
                        .setAggregates(bindings(groups.aggregates()))
                        .setKeys(bindings(groups.keys()))));
            case Sort sort ->
                message.addOperators(operator.setSort(Fragments.encode(
                        new Fragment.Top(List.of(), SortKey.mapAll(sort.keys(), this::withNewNames), 0))));
            case Limit limit -> message.addOperators(operator.setLimit(limit.count()));
            default -> throw new IllegalArgumentException("a reduction cannot hold " + relation);
        }
    }

    private Reduction.Bindings.Builder bindings(List<Binding> bindings) {
        var all = Reduction.Bindings.newBuilder();
        for (Binding binding : bindings) {
            Reduction.Binding.Builder encoded = all.addBindingsBuilder();
            if (binding.value() instanceof Aggregate call) {
                encoded.setIsDistinct(call.distinct()).getAggregateBuilder().setName(call.name());
                call.arguments()
                        .forEach(argument -> encoded.getAggregateBuilder().addArguments(expression(argument)));
                if (call.filter() != null) {
                    encoded.getAggregateBuilder().setFilter(expression(call.filter()));
                }
            } else {
                encoded.setValue(expression(binding.value()));
            }
            encoded.setVariable(define(binding.variable()));
        }
        return all;
    }

    private TypedExpression define(Variable variable) {
        return Expressions.encode(renamed.computeIfAbsent(variable, _ -> Columns.of(renamed.size(), variable.type())));
    }

    private Scalar withNewNames(Scalar scalar) {
        return Trees.substitute(scalar, renamed);
    }

    private TypedExpression expression(Scalar scalar) {
        return Expressions.encode(withNewNames(scalar));
    }

    /** The reduction over the read of this name. */
    public static Relation decode(Reduction reduction, String read) {
        Relation relation = new Relation.Raw(read, Fragments.variables(reduction.getColumnsList()));
        for (Reduction.Operator operator : reduction.getOperatorsList()) {
            relation = switch (operator.getKindCase()) {
                case FILTER -> new Filter(relation, Expressions.decode(operator.getFilter()));
                case PROJECT -> new Project(relation, decode(operator.getProject()));
                case AGGREGATION ->
                    new Aggregation(
                            relation,
                            decode(operator.getAggregation().getKeys()),
                            List.of(),
                            decode(operator.getAggregation().getAggregates()));
                case SORT ->
                    new Sort(relation, Fragments.decode(operator.getSort()).order());
                case LIMIT -> new Limit(relation, operator.getLimit(), 0);
                case KIND_NOT_SET -> throw new IllegalArgumentException("an operator of no known kind");
            };
        }
        return relation;
    }

    private static List<Binding> decode(Reduction.Bindings all) {
        return all.getBindingsList().stream().map(Reductions::decode).toList();
    }

    private static Binding decode(Reduction.Binding binding) {
        var variable = (Variable) Expressions.decode(binding.getVariable());
        if (!binding.hasAggregate()) {
            return new Binding(variable, Expressions.decode(binding.getValue()));
        }
        PartialFunction call = binding.getAggregate();
        return new Binding(
                variable,
                new Aggregate(
                        call.getName(),
                        Expressions.decode(call.getArgumentsList()),
                        binding.getIsDistinct(),
                        call.hasFilter() ? Expressions.decode(call.getFilter()) : null,
                        List.of(),
                        Scalar.Side.ESTIMATE,
                        variable.type()));
    }
}
