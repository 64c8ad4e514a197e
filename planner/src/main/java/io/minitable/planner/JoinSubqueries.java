package io.minitable.planner;

import com.google.common.collect.Streams;
import io.minitable.estimate.Variant;
import io.minitable.sql.fragment.Step;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.SubqueryKind;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Replaces the subqueries of one operator by joins of its input to sides.
 *
 * <pre>
 * Filter[k IN (S)](rows)             →  rows JOIN distinct(S) ON k
 * NOT EXISTS (S WHERE s = k)         →  found IS NULL, over rows LEFT JOIN (distinct(S), found = true) ON k
 * x &gt; (SELECT avg(x) …)              →  x &gt; a, over rows JOIN (a = the one value)
 * </pre>
 */
final class JoinSubqueries {
    private static final Constant FALSE = new Constant(false, SqlType.BOOLEAN);

    private final SideDrafts sides;
    private final Variables variables;
    private final List<Variant> variants;
    private final Map<Subquery, Scalar> values = new HashMap<>();
    private final Map<Subquery, Scalar> tests = new HashMap<>();
    private Relation rows;

    JoinSubqueries(SideDrafts sides, Variables variables, List<Variant> variants, Relation rows) {
        this.sides = sides;
        this.variables = variables;
        this.variants = variants;
        this.rows = rows;
    }

    /** The operator over the rows, with those of its subqueries replaced that can be. */
    Relation apply(Relation operator) {
        if (operator instanceof Filter filter) {
            List<Scalar> conditions = new ArrayList<>(Scalars.conjuncts(filter.condition()));
            conditions.removeIf(this::keepMembers);
            conditions.replaceAll(condition -> replace(asTest(condition)));
            return Conditions.filter(rows, conditions);
        }
        Relation replaced = operator.map(input -> input, scalar -> replace(withTests(scalar)));
        return replaced.map(_ -> rows, scalar -> scalar);
    }

    private boolean keepMembers(Scalar condition) {
        return condition instanceof Subquery subquery
                && members(subquery)
                        .filter(members -> !members.conditions().isEmpty())
                        .flatMap(members -> joinDistinct(JoinKind.INNER, members))
                        .isPresent();
    }

    /** The value, with the {@code FILTER} of an aggregate and the conditions of a {@code CASE} taken {@link #asTest as tests}. */
    private Scalar withTests(Scalar value) {
        if (value instanceof Call call && call.name().equals("case")) {
            List<Scalar> parts = call.arguments();
            return new Call(
                    "case",
                    IntStream.range(0, parts.size())
                            .mapToObj(i ->
                                    i % 2 == 0 && i + 1 < parts.size() ? asTest(parts.get(i)) : withTests(parts.get(i)))
                            .toList(),
                    call.type());
        }
        return switch (value) {
            case Subquery _ -> value;
            case Scalar.Aggregate aggregate
            when aggregate.filter() != null ->
                new Scalar.Aggregate(
                        aggregate.name(),
                        aggregate.arguments().stream().map(this::withTests).toList(),
                        aggregate.distinct(),
                        asTest(aggregate.filter()),
                        aggregate.order(),
                        aggregate.side(),
                        aggregate.type());
            default -> value.map(this::withTests);
        };
    }

    /** A condition that is true for the same rows. As NULL then counts as false, {@code IN} needs no second look at its list. */
    private Scalar asTest(Scalar condition) {
        if (condition instanceof Call call
                && (call.name().equals("and") || call.name().equals("or"))) {
            return call.map(this::asTest);
        }
        return condition instanceof Subquery subquery
                        && subquery.kind() == SubqueryKind.ANY
                        && !Trees.variables(subquery).isEmpty()
                ? tests.computeIfAbsent(
                        subquery,
                        _ -> members(subquery)
                                .filter(_ -> !Trees.containsScalar(subquery.relation(), Scalars::isVolatile))
                                .flatMap(members -> joinDistinct(JoinKind.LEFT, members))
                                .orElse(subquery))
                : withTests(condition);
    }

    private Scalar replace(Scalar scalar) {
        return Trees.replace(
                scalar,
                part -> part instanceof Subquery subquery
                        ? values.computeIfAbsent(
                                subquery, _ -> valueOf(subquery).orElse(subquery))
                        : part);
    }

    private Optional<Scalar> valueOf(Subquery subquery) {
        if (Trees.variables(subquery).isEmpty()) {
            return once(subquery);
        }
        return switch (subquery.kind()) {
            case EXISTS -> members(subquery).flatMap(members -> joinDistinct(JoinKind.LEFT, members));
            case ANY -> membership(subquery);
            case SCALAR -> Decorrelated.of(subquery.relation()).flatMap(this::lookUp);
            case ARRAY -> Optional.empty();
        };
    }

    /** A value that is the same for all the rows. */
    private Optional<Scalar> once(Scalar value) {
        Binding column = variables.bind("value", value);
        Relation side = value instanceof Subquery subquery
                        && subquery.kind() == SubqueryKind.SCALAR
                        && hasOneRow(subquery.relation())
                ? new Project(
                        subquery.relation(),
                        List.of(new Binding(
                                column.variable(), subquery.relation().columns().getFirst())))
                : new Project(Values.ONE_ROW, List.of(column));
        return join(JoinKind.INNER, side, JoinKeys.NONE, column.variable());
    }

    private static boolean hasOneRow(Relation relation) {
        return relation instanceof Project project
                ? hasOneRow(project.input())
                : relation instanceof Aggregation groups
                        && groups.keys().isEmpty()
                        && groups.groupingSets().isEmpty();
    }

    /** The rows of which the subquery needs one to be true. */
    private static Optional<Decorrelated> members(Subquery subquery) {
        if (subquery.kind() == SubqueryKind.EXISTS) {
            return Decorrelated.ofExistence(subquery.relation());
        }
        if (subquery.kind() != SubqueryKind.ANY || !subquery.operator().equals("=")) {
            return Optional.empty();
        }
        List<Scalar> equalities = Streams.zip(
                        subquery.operands().stream(),
                        subquery.relation().columns().stream(),
                        (operand, column) -> new Step.Join.Key(operand, false).test(column))
                .toList();
        return Decorrelated.of(subquery.relation()).map(members -> members.filtered(equalities));
    }

    /** Where {@code IN} finds no match, it is false only if the list is empty, or if neither it nor the value is NULL. */
    private Optional<Scalar> membership(Subquery subquery) {
        Relation list = subquery.relation();
        if (subquery.operands().size() != 1
                || !Trees.outerVariables(list).isEmpty()
                || Trees.containsScalar(list, Scalars::isVolatile)) {
            return Optional.empty();
        }
        Binding all = variables.bind("all", Aggregates.countRows(null));
        Binding known = variables.bind(
                "known",
                Aggregates.call("count", null, SqlType.BIGINT, list.columns().getFirst()));
        Binding forNull = variables.bind(
                "for_null", falseIf(Scalars.call("=", all.variable(), new Constant(0L, SqlType.BIGINT))));
        Binding forValue = variables.bind("for_value", falseIf(Scalars.call("=", all.variable(), known.variable())));
        Relation misses = new Project(
                new Aggregation(list, List.of(), List.of(), List.of(all, known)), List.of(forNull, forValue));
        return members(subquery)
                .flatMap(members -> joinDistinct(JoinKind.LEFT, members))
                .flatMap(isFound -> join(
                        JoinKind.INNER,
                        misses,
                        JoinKeys.NONE,
                        choice(
                                isFound,
                                Constant.TRUE,
                                Scalars.call("is null", subquery.operands().getFirst()),
                                forNull.variable(),
                                forValue.variable())));
    }

    private static Scalar falseIf(Scalar condition) {
        return choice(condition, FALSE, new Constant(null, SqlType.BOOLEAN));
    }

    private static Scalar choice(Scalar... arguments) {
        return new Call("case", List.of(arguments), SqlType.BOOLEAN);
    }

    /** Joins to each key of the members once. The result says whether a row has found its key. */
    private Optional<Scalar> joinDistinct(JoinKind kind, Decorrelated members) {
        JoinKeys on = JoinKeys.of(members.conditions(), members.rows());
        if (!on.rest().isEmpty()) {
            return Optional.empty();
        }
        List<Binding> keys = keysOf(on);
        Binding found = variables.bind("found", Constant.TRUE);
        return join(
                kind,
                new Project(
                        new Aggregation(members.rows(), keys, List.of(), List.of()),
                        Trees.append(Binding.passThrough(Binding.variables(keys)), found)),
                new JoinKeys(on.keys(), List.copyOf(Binding.variables(keys)), List.of()),
                Scalars.call("not", Scalars.call("is null", found.variable())));
    }

    /** The first column of a row's one match. A key that occurs twice fails the side, and is left to the fallback. */
    private Optional<Scalar> lookUp(Decorrelated matches) {
        JoinKeys on = JoinKeys.of(matches.conditions(), matches.rows());
        if (!on.rest().isEmpty() || on.keys().isEmpty() || Trees.containsScalar(matches.rows(), Scalars::isVolatile)) {
            return Optional.empty();
        }
        // Two subqueries may have the same variables, if one was made from the other.
        Binding column = variables.bind("value", matches.rows().columns().getFirst());
        List<Binding> keys = keysOf(on);
        Binding count = variables.bind(
                "matches", new Scalar.Window(Aggregates.countRows(null), on.partners(), List.of(), null));
        Scalar isAlone = Scalars.call("=", count.variable(), new Constant(1L, SqlType.BIGINT));
        Scalar failsUnlessAlone = Scalars.call(
                "=", Scalars.call("/", Scalars.integer(1), Scalars.cast(isAlone, SqlType.INTEGER)), Scalars.integer(1));
        return join(
                JoinKind.LEFT,
                new Project(
                        new Filter(new Relation.Windowing(matches.rows(), List.of(count)), failsUnlessAlone),
                        Trees.append(keys, column)),
                new JoinKeys(on.keys(), List.copyOf(Binding.variables(keys)), List.of()),
                column.variable());
    }

    private List<Binding> keysOf(JoinKeys on) {
        return on.partners().stream()
                .map(partner -> variables.bind("key", partner))
                .toList();
    }

    private Optional<Scalar> join(JoinKind kind, Relation side, JoinKeys on, Scalar value) {
        Optional<Relation> joined = sides.join(rows, kind, side, on, variants);
        rows = joined.orElse(rows);
        return joined.map(_ -> value);
    }
}
