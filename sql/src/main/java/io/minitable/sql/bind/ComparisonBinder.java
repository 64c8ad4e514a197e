package io.minitable.sql.bind;

import io.minitable.sql.function.Builtins;
import io.minitable.sql.function.Comparisons;
import io.minitable.sql.function.LongLists;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.function.Typing;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Expression;
import io.minitable.sql.syntax.Expression.InList;
import io.minitable.sql.syntax.Expression.Quantified;
import io.minitable.sql.syntax.Expression.Row;
import io.minitable.sql.syntax.Expression.Subquery;
import io.minitable.sql.syntax.Expression.SubqueryKind;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.Coercions;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Binds comparisons of values and of rows, {@code IN}, {@code ANY} and {@code ALL}. */
final class ComparisonBinder {
    /** Values that differ can be equal once they have one of these types. */
    private static final Set<PgType> LOSSY = Set.of(PgType.BPCHAR, PgType.FLOAT4, PgType.FLOAT8);

    private final BindContext context;
    private final Typing typing;
    private final ExpressionBinder expressions;

    ComparisonBinder(BindContext context, ExpressionBinder expressions) {
        this.context = context;
        this.typing = context.typing();
        this.expressions = expressions;
    }

    private List<Scalar> fields(Expression expression) {
        return expressions.bindAll(expression instanceof Row row ? row.fields() : List.of(expression));
    }

    Scalar compare(String operator, Expression left, Expression right) {
        if (left instanceof Row row
                && row.fields().size() > 1
                && right instanceof Subquery subquery
                && subquery.kind() == SubqueryKind.SCALAR) {
            throw Errors.unsupported("comparing a row with a subquery", "Use IN, or put the comparison inside EXISTS.");
        }
        return compare(operator, fields(left), fields(right));
    }

    private Scalar compare(String operator, List<Scalar> left, List<Scalar> right) {
        if (left.size() != right.size()) {
            throw Errors.syntax("unequal number of entries in row expressions");
        }
        IntFunction<List<Scalar>> pair = index -> List.of(left.get(index), right.get(index));
        if (!operator.startsWith(">") && !operator.equals("<") && !operator.equals("<=")) {
            return junction(
                    operator.equals("="),
                    IntStream.range(0, left.size())
                            .mapToObj(index -> Comparisons.compare(typing, operator, pair.apply(index)))
                            .toList());
        }
        Scalar first =
                Comparisons.compare(typing, left.size() == 1 ? operator : operator.substring(0, 1), pair.apply(0));
        if (left.size() == 1) {
            return first;
        }
        Scalar rest = context.budget()
                .enter(() -> compare(operator, left.subList(1, left.size()), right.subList(1, right.size())));
        return typing.call("or", first, typing.call("and", Comparisons.compare(typing, "=", pair.apply(0)), rest));
    }

    private Scalar junction(boolean all, List<Scalar> conditions) {
        if (conditions.isEmpty()) {
            return new Constant(all, SqlType.BOOLEAN);
        }
        return conditions.size() == 1 ? conditions.getFirst() : typing.call(all ? "and" : "or", conditions);
    }

    /** Two periods overlap if they start together, or if the later start is before the end of the other. */
    Scalar overlaps(Expression left, Expression right) {
        List<List<Scalar>> periods = List.of(fields(left), fields(right));
        if (periods.stream().anyMatch(period -> period.size() != 2)) {
            throw Errors.syntax("each side of OVERLAPS must be a start and an end, or a start and a length");
        }
        PgType kind = kindOfMoments(periods.stream().flatMap(List::stream).toList());
        List<Scalar> moments =
                periods.stream().flatMap(period -> ends(period, kind).stream()).toList();
        SqlType common = typing.commonType("OVERLAPS", moments);
        if (Coercions.category(common.kind()) != Coercions.Category.DATETIME) {
            throw Builtins.undefined("overlaps", Typing.kinds(moments));
        }
        return typing.call(
                "overlaps",
                moments.stream().map(moment -> typing.convert(moment, common)).toList());
    }

    /** As in PostgreSQL, dates and values without a type are instants, unless a time without a zone is beside them. */
    private static PgType kindOfMoments(List<Scalar> parts) {
        return Stream.of(PgType.TIMESTAMPTZ, PgType.TIMESTAMP, PgType.TIME)
                .filter(Typing.kinds(parts)::contains)
                .findFirst()
                .orElse(PgType.TIMESTAMPTZ);
    }

    private List<Scalar> ends(List<Scalar> period, PgType kind) {
        Scalar given = period.getFirst();
        Scalar start = Coercions.allows(Coercions.Context.IMPLICIT, given.type().kind(), kind)
                ? typing.convert(given, kind)
                : given;
        Scalar end = period.getLast();
        return List.of(start, end.type().is(PgType.INTERVAL) ? typing.call("+", start, end) : end);
    }

    Scalar in(InList list) {
        List<Scalar> value = fields(list.value());
        if (value.size() > 1) {
            List<List<Scalar>> rows =
                    list.candidates().stream().map(this::fields).toList();
            return LongLists.rowIn(typing, value, rows)
                    .orElseGet(() -> junction(
                            false,
                            rows.stream()
                                    .map(candidate -> compare("=", value, candidate))
                                    .toList()));
        }
        List<Scalar> candidates = expressions.bindAll(list.candidates());
        return Collections.disjoint(Typing.kinds(Trees.append(candidates, value.getFirst())), LOSSY)
                        && !mayTypeByColumn(value.getFirst(), candidates)
                ? among(value.getFirst(), candidates)
                : amongLossy(value.getFirst(), candidates);
    }

    /** Whether a candidate without a type could take that of a column among the others, which it never does in PostgreSQL. */
    private static boolean mayTypeByColumn(Scalar value, List<Scalar> candidates) {
        return Typing.kinds(candidates).contains(PgType.UNKNOWN)
                && candidates.stream()
                        .anyMatch(candidate -> !candidate.type().is(value.type().kind())
                                && !Trees.variables(candidate).isEmpty());
    }

    /**
     * Whether trailing spaces or last digits count depends on the types of each pair. PostgreSQL gives one type to the candidates that use no
     * column, if there are several, and compares the others one by one.
     */
    private Scalar amongLossy(Scalar value, List<Scalar> candidates) {
        List<Scalar> listed = new ArrayList<>(List.of(value));
        List<Scalar> tests = new ArrayList<>();
        for (Scalar candidate : candidates) {
            if (Trees.variables(candidate).isEmpty()) {
                listed.add(candidate);
            } else {
                tests.add(among(value, List.of(candidate)));
            }
        }
        if (listed.size() > 1) {
            List<Scalar> typed = listed.size() > 2
                            && Coercions.commonKind(Typing.kinds(listed)).isPresent()
                    ? typing.unify("IN", listed)
                    : listed;
            tests.addFirst(among(value, typed.subList(1, typed.size())));
        }
        return junction(false, tests);
    }

    private Scalar among(Scalar value, List<Scalar> candidates) {
        return Comparisons.compare(
                typing,
                candidates.size() == 1 ? "=" : "in",
                Stream.concat(Stream.of(value), candidates.stream()).toList());
    }

    Scalar quantified(Quantified quantified) {
        String operator = quantified.operator();
        if (quantified.right() instanceof Subquery subquery && subquery.kind() == SubqueryKind.SCALAR) {
            List<Scalar> left = fields(quantified.left());
            return againstRows(quantified, left, expressions.subqueryOutput(subquery.query(), left.size()));
        }
        Scalar left = expressions.bind(quantified.left());
        Scalar given = expressions.bind(quantified.right());
        Scalar array = given.type().is(PgType.UNKNOWN)
                ? typing.convert(given, typing.resolved(left).type().kind().array())
                : given;
        if (!array.type().kind().isArray()) {
            throw Failures.wrongKind("ANY and ALL require an array or a subquery on the right side");
        } else if (array instanceof Constant(List<?> elements, SqlType type)) {
            return againstList(
                    quantified,
                    left,
                    elements.stream()
                            .<Scalar>map(element -> new Constant(element, type.element()))
                            .toList());
        } else if (array instanceof Scalar.Call call && call.name().equals("array")) {
            return againstList(quantified, left, call.arguments());
        } else if (array instanceof Scalar.Parameter) {
            return againstList(
                    quantified,
                    left,
                    List.of(BindContext.unknownYet(array.type().element())));
        } else if (Scalars.isNull(array)) {
            return new Constant(null, SqlType.BOOLEAN);
        } else if (isMembership(quantified)) {
            return negateIf(quantified.all(), equalsAny(left, array));
        }
        Binding element = context.variables().bind(operator, typing.call("unnest", array));
        Scalar result = againstRows(
                quantified, List.of(left), Output.of(new Relation.Unnest(Relation.Values.ONE_ROW, List.of(element))));
        return typing.call("case", typing.call("is null", array), new Constant(null, SqlType.BOOLEAN), result);
    }

    private Scalar equalsAny(Scalar value, Scalar array) {
        List<PgType> kinds = List.of(value.type().kind(), array.type().kind().element());
        if (Collections.disjoint(kinds, LOSSY) || Coercions.commonKind(kinds).isEmpty()) {
            return typing.call("equals any", value, array);
        }
        PgType common = Comparisons.ignoresPadding(kinds)
                ? PgType.BPCHAR
                : Comparisons.unify(
                                typing,
                                "=",
                                List.of(
                                        value,
                                        BindContext.unknownYet(array.type().element())))
                        .getFirst()
                        .type()
                        .kind();
        return typing.call("equals any", typing.convert(value, common), typing.convert(array, common.array()));
    }

    private static boolean isMembership(Quantified quantified) {
        return quantified.operator().equals(quantified.all() ? "<>" : "=");
    }

    private Scalar negateIf(boolean negated, Scalar condition) {
        return negated ? typing.call("not", condition) : condition;
    }

    private Scalar againstList(Quantified quantified, Scalar left, List<Scalar> elements) {
        context.budget().spend(elements.size());
        if (isMembership(quantified) && !elements.isEmpty()) {
            return negateIf(quantified.all(), among(left, elements));
        }
        String operator = quantified.operator();
        return Scalars.using(
                left,
                once -> junction(
                        quantified.all(),
                        elements.stream()
                                .map(element -> Comparisons.isComparison(operator)
                                        ? compare(operator, List.of(once), List.of(element))
                                        : typing.call(operator, once, element))
                                .map(condition -> typing.require("result of " + operator, condition, PgType.BOOL))
                                .toList()));
    }

    private Scalar againstRows(Quantified quantified, List<Scalar> left, Output rows) {
        String operator = quantified.operator();
        if (!Comparisons.isComparison(operator) || (left.size() > 1 && !isMembership(quantified))) {
            throw Errors.unsupported(operator + " with ANY or ALL of a subquery or a computed array");
        }
        List<Scalar> operands = new ArrayList<>();
        List<Output.Named> columns = new ArrayList<>();
        for (Output.Named column : rows.columns()) {
            List<Scalar> pair = Comparisons.unify(typing, operator, List.of(left.get(operands.size()), column.value()));
            operands.add(pair.getFirst());
            columns.add(column.withValue(pair.getLast()));
        }
        return negateIf(
                quantified.all(),
                new Scalar.Subquery(
                        Scalar.SubqueryKind.ANY,
                        operands,
                        quantified.all() ? Comparisons.opposite(operator) : operator,
                        new Output(rows.relation(), columns).project(context),
                        SqlType.BOOLEAN));
    }
}
