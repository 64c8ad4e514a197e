package io.minitable.sql.estimate;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.type.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Tells {@link Ties} whether the many sampled rows behind a group's sum or average all have one value. The aggregates for that are
 * added once the whole query is rewritten, so that only one that asks pays for them.
 */
record AlikeRows(Scaling scaling) {
    /** False wherever the estimate cannot be followed to its rows. */
    private static final String QUESTION = "(FALSE AND {0} IS NULL)";

    static Scalar behind(Scalar estimate) {
        return Witnesses.truth(QUESTION, estimate);
    }

    Relation apply(Relation query) {
        return Trees.containsScalar(query, AlikeRows::isQuestion) ? Trees.rewrite(query, this::answered) : query;
    }

    private static boolean isQuestion(Scalar part) {
        return part instanceof Scalar.Raw raw && raw.template().equals(QUESTION);
    }

    private Relation answered(Relation operator) {
        Set<Scalar> questions = new LinkedHashSet<>();
        operator.scalars()
                .forEach(scalar -> Trees.replace(scalar, part -> {
                    if (isQuestion(part)) {
                        questions.add(part);
                    }
                    return part;
                }));
        Relation wider = operator;
        Map<Scalar, Scalar> answers = new HashMap<>();
        for (Scalar question : questions) {
            Variable areAlike = scaling.variables().create("alike", SqlType.BOOLEAN);
            wider = wider.map(input -> withAnswer(input, question, areAlike).orElse(input), scalar -> scalar);
            if (wider.inputs().stream().anyMatch(input -> input.columns().contains(areAlike))) {
                answers.put(question, areAlike);
            }
        }
        return answers.isEmpty()
                ? operator
                : Carried.dropped(
                        wider.map(
                                input -> input,
                                scalar -> Trees.replace(scalar, part -> answers.getOrDefault(part, part))),
                        operator);
    }

    private Optional<Relation> withAnswer(Relation groups, Scalar question, Variable areAlike) {
        return onlyColumnOf(question)
                .filter(groups.columns()::contains)
                .map(column -> sourceOf(column, groups))
                .map(aggregate -> Trees.rewrite(
                        groups,
                        operator -> operator instanceof Aggregation aggregation
                                        && Trees.definitions(aggregation.aggregates())
                                                        .get(aggregate)
                                                instanceof Aggregate amount
                                        && Set.of("sum", "avg").contains(amount.name())
                                        && !Scalars.isVolatile(amount)
                                ? compared(aggregation, amount, areAlike)
                                : operator))
                .flatMap(compared -> Carried.upTo(compared, List.of(areAlike)));
    }

    private static Optional<Variable> onlyColumnOf(Scalar value) {
        Set<Variable> columns = Trees.variables(value);
        return columns.stream().findFirst().filter(_ -> columns.size() == 1 && Trees.isMovable(value));
    }

    /** The column that projections have made this one of. */
    private static Variable sourceOf(Variable column, Relation rows) {
        Variable below = rows instanceof Project project
                ? onlyColumnOf(Trees.definitions(project.bindings()).getOrDefault(column, column))
                        .orElse(column)
                : column;
        return rows.inputs().stream()
                .filter(input -> input.columns().contains(below))
                .findFirst()
                .map(input -> sourceOf(below, input))
                .orElse(below);
    }

    private Relation compared(Aggregation groups, Aggregate amount, Variable areAlike) {
        Scalar value = amount.arguments().getFirst();
        var added = new Aggregates(scaling.variables());
        Scalar test = Witnesses.truth(
                "{0} >= " + Ties.FEWEST_ROWS + " AND {1} = {2}",
                added.add(Aggregates.call("count", amount.filter(), SqlType.BIGINT, value)),
                added.add(Aggregates.call("min", amount.filter(), value.type(), value)),
                added.add(Aggregates.call("max", amount.filter(), value.type(), value)));
        List<Binding> all = new ArrayList<>(groups.aggregates());
        all.addAll(added.bindings());
        return new Project(
                new Aggregation(groups.input(), groups.keys(), groups.groupingSets(), all),
                Trees.append(Binding.passThrough(groups.columns()), new Binding(areAlike, test)));
    }
}
