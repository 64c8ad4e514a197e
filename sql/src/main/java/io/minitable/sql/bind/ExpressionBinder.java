package io.minitable.sql.bind;

import com.google.common.collect.Iterables;
import io.minitable.core.SqlState;
import io.minitable.sql.bind.Output.Named;
import io.minitable.sql.function.ArrayFunctions;
import io.minitable.sql.function.Comparisons;
import io.minitable.sql.function.JsonFunctions;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.function.Typing;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Expression;
import io.minitable.sql.syntax.Expression.ArrayOf;
import io.minitable.sql.syntax.Expression.Call;
import io.minitable.sql.syntax.Expression.Case;
import io.minitable.sql.syntax.Expression.Cast;
import io.minitable.sql.syntax.Expression.ColumnName;
import io.minitable.sql.syntax.Expression.Default;
import io.minitable.sql.syntax.Expression.Field;
import io.minitable.sql.syntax.Expression.Grouping;
import io.minitable.sql.syntax.Expression.InList;
import io.minitable.sql.syntax.Expression.Literal;
import io.minitable.sql.syntax.Expression.NamedArgument;
import io.minitable.sql.syntax.Expression.Operator;
import io.minitable.sql.syntax.Expression.Parameter;
import io.minitable.sql.syntax.Expression.Quantified;
import io.minitable.sql.syntax.Expression.Row;
import io.minitable.sql.syntax.Expression.Star;
import io.minitable.sql.syntax.Expression.Subquery;
import io.minitable.sql.syntax.Expression.SubqueryKind;
import io.minitable.sql.syntax.Expression.Window;
import io.minitable.sql.syntax.Query;
import io.minitable.sql.syntax.TypeName;
import io.minitable.sql.syntax.TypeNames;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.Coercions;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import io.minitable.types.value.TextValues;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds the expressions of one scope. Aggregates, windows and sets stay in place, for the select to lift out. */
final class ExpressionBinder {
    private final BindContext context;
    private final Typing typing;
    private final Collations collations;
    private final Scope scope;
    private final Map<String, Window> windows;
    private final @Nullable TwinExpressions twins;
    private final LikeSubqueries subqueries = new LikeSubqueries();

    private boolean sawAggregate;

    ExpressionBinder(BindContext context, Scope scope) {
        this(context, scope, Map.of());
    }

    ExpressionBinder(BindContext context, Scope scope, Map<String, Window> windows) {
        this(context, scope, windows, null);
    }

    /** @param twins given only where grouping sets can tell equal expressions apart */
    ExpressionBinder(BindContext context, Scope scope, Map<String, Window> windows, @Nullable TwinExpressions twins) {
        this.twins = twins;
        this.context = context;
        this.typing = context.typing();
        this.collations = context.collations();
        this.scope = scope;
        this.windows = windows;
    }

    Scalar bind(Expression expression) {
        Supplier<Scalar> operand = () -> collations.operand(() -> dispatch(expression));
        return context.budget()
                .enter(() -> context.budget().measured(twins == null ? operand.get() : twins.operand(operand)));
    }

    /** An item of the select list or a key. */
    Scalar whole(Expression expression) {
        return twins == null ? bind(expression) : twins.whole(() -> bind(expression));
    }

    void noteAggregate() {
        sawAggregate = true;
    }

    /** True even if the aggregate was folded away, as in {@code count(*) + NULL}, since it still makes the rows one group. */
    boolean sawAggregate() {
        return sawAggregate;
    }

    List<Scalar> bindAll(List<Expression> expressions) {
        return expressions.stream().map(this::bind).toList();
    }

    /** An expression of a clause that sees one row at a time. */
    Scalar plain(String clause, Expression expression) {
        return requirePlain(clause, bind(expression));
    }

    Scalar requirePlain(String clause, Scalar value) {
        requireNoAggregate(clause, value);
        return requireNoWindow(clause, value);
    }

    /** One that belongs to an outer query would be allowed, if it were supported. */
    void requireNoAggregate(String clause, Scalar value) {
        if (Scalars.contains(value, part -> part instanceof Scalar.Aggregate && scope.isOuter(part))) {
            throw Failures.outerAggregate();
        } else if (Scalars.contains(value, Scalar.Aggregate.class::isInstance)) {
            throw Failures.grouping("aggregate functions are not allowed in " + clause);
        }
    }

    static Scalar requireNoWindow(String clause, Scalar value) {
        if (Scalars.contains(value, Scalar.Window.class::isInstance)) {
            throw Failures.windowing("window functions are not allowed in " + clause);
        } else if (Scalars.contains(value, ArrayFunctions::returnsSet)) {
            throw Errors.unsupported("a set-returning function in " + clause);
        }
        return value;
    }

    Scalar condition(String clause, @Nullable Expression expression) {
        return expression == null
                ? Constant.TRUE
                : typing.require("argument of " + clause, plain(clause, expression), PgType.BOOL);
    }

    /** The value of a clause that must be constant; empty if it is NULL, or a parameter that has no value yet. */
    Optional<Object> constant(String clause, Expression expression, PgType kind) {
        Scalar value = typing.require("argument of " + clause, plain(clause, expression), kind);
        if (value instanceof Constant constant) {
            return Optional.ofNullable(constant.value());
        } else if (context.describing()) {
            return Optional.empty();
        }
        throw Errors.unsupported("an expression in " + clause, "Write a constant or a parameter.");
    }

    List<Named> item(Query.Item item) {
        if (item.value() instanceof Star star) {
            List<Named> columns = expanded(star.table());
            columns.forEach(column -> context.relations().noteRead(column.value()));
            return columns.stream()
                    .map(column -> column.withCollation(collations.of(column.value())))
                    .toList();
        }
        Scalar value = whole(item.value());
        String name = Objects.requireNonNullElseGet(item.alias(), () -> ColumnNames.of(item.value()));
        context.spelling().add(value instanceof Constant ? List.of(name, value) : name);
        return List.of(new Named(name, value).withCollation(collations.ofLatest()));
    }

    private List<Named> expanded(@Nullable String table) {
        List<Named> columns = scope.expandStar(table);
        context.budget().spend(columns.size());
        return columns;
    }

    /** A column that is NULL only where an outer join found no row of the table, for {@code count(table.*)}. */
    Scalar presenceOf(String table) {
        if (scope.expandStar(table).stream().findFirst().map(Named::value).orElse(null) instanceof Variable column
                && !context.primaryKeyOf(column).isEmpty()) {
            return context.primaryKeyOf(column).getFirst();
        }
        throw Errors.unsupported("counting the whole rows of a subquery", "Count one of its columns.");
    }

    /** The expression's value, or if it names a table, the table's row as {@code json}. A function's lone value is a row only if it must be. */
    Scalar valueOrJsonOfRow(Expression expression, boolean takesValues) {
        String table = switch (expression) {
            case Star star -> star.table();
            case ColumnName(List<String> parts)
            when parts.size() == 1 && scope.isWholeRow(parts.getFirst()) -> parts.getFirst();
            default -> null;
        };
        if (table == null) {
            return bind(expression);
        }
        List<Named> columns = context.relations().wholeRow(expanded(table));
        if (takesValues && scope.loneValueOf(table).isPresent()) {
            return columns.getFirst().value();
        }
        return JsonFunctions.row(
                typing,
                columns.stream()
                        .flatMap(column -> Stream.of(Constant.text(column.name()), column.value()))
                        .toList(),
                columns.stream()
                        .anyMatch(column -> column.value() instanceof Variable variable
                                && !context.primaryKeyOf(variable).isEmpty()));
    }

    private Scalar dispatch(Expression expression) {
        return switch (expression) {
            case Literal literal -> literal(literal);
            case Parameter parameter ->
                scope.arguments() == null
                        ? context.parameter(parameter.number())
                        : collations.noteRead(scope.arguments().get(parameter.number() - 1));
            case ColumnName name -> collations.noteRead(context.relations().noteRead(scope.resolve(name.parts())));
            case Operator operator -> operator(operator);
            case Call call ->
                noted(
                        new CallBinder(context, this, windows).bind(call),
                        call.name().name(),
                        List.of());
            case Cast cast -> cast(cast);
            case Case choice -> choice(choice);
            case InList list -> comparisons().in(list);
            case Quantified quantified ->
                remembered(quantified, () -> comparisons().quantified(quantified));
            case Subquery subquery -> remembered(subquery, () -> subquery(subquery));
            case ArrayOf array -> array(bindAll(array.elements()));
            case Field field -> field(field);
            case Row _, Star _ -> throw Errors.unsupported("a whole row as a value");
            case Default _, NamedArgument _, Grouping _ ->
                throw Errors.syntax("DEFAULT, a named argument or a grouping is not allowed here");
        };
    }

    private Scalar remembered(Expression written, Supplier<Scalar> binding) {
        List<Object> spelling = context.spelling();
        int start = spelling.size();
        Scalar value = binding.get();
        if (Scalars.contains(value, Scalar.Subquery.class::isInstance)) {
            subqueries.add(written, value, spelling.subList(start, spelling.size()));
        }
        return value;
    }

    /** See {@link LikeSubqueries#identityOf}. */
    Scalar identityOf(Scalar value) {
        return subqueries.identityOf(value);
    }

    private ComparisonBinder comparisons() {
        return new ComparisonBinder(context, this);
    }

    private Scalar literal(Literal literal) {
        return switch (literal.kind()) {
            case NULL -> new Constant(null, SqlType.UNKNOWN);
            case BOOLEAN -> new Constant(literal.text().equals("true"), SqlType.BOOLEAN);
            case STRING -> new Constant(literal.text(), SqlType.UNKNOWN);
            case NUMBER -> number(literal.text());
        };
    }

    private Scalar number(String text) {
        BigDecimal value = (BigDecimal) TextValues.parse(PgType.NUMERIC, text, ZoneOffset.UTC);
        boolean whole = text.chars().allMatch(character -> character == '-' || Character.isDigit(character));
        int bits = whole ? value.toBigInteger().bitLength() : Long.SIZE;
        if (bits < Integer.SIZE) {
            return Scalars.integer(value.intValue());
        }
        return bits < Long.SIZE
                ? new Constant(value.longValue(), SqlType.BIGINT)
                : new Constant(value, SqlType.of(value));
    }

    private Scalar operator(Operator operator) {
        String name = operator.name();
        List<Expression> operands = operator.operands();
        if (operands.size() == 2 && (Comparisons.isComparison(name) || name.equals("is distinct from"))) {
            return comparisons().compare(name, operands.getFirst(), operands.getLast());
        }
        if (name.equals("overlaps")) {
            return comparisons().overlaps(operands.getFirst(), operands.getLast());
        }
        List<Scalar> values = bindAll(operands);
        if (operator.isCollate()) {
            collations.noteWritten(operator);
            return values.getFirst();
        } else if (name.equals("[]") && values.getFirst().type().is(PgType.JSONB)) {
            return typing.call("jsonb_extract_path", values.getFirst(), typing.convert(values.getLast(), SqlType.TEXT));
        }
        return switch (name) {
            case "and", "or", "not", "is true", "is false", "is unknown" ->
                typing.call(
                        name,
                        values.stream()
                                .map(value -> typing.require(
                                        "argument of " + name.toUpperCase(Locale.ROOT), value, PgType.BOOL))
                                .toList());
            case "[]", "[:]" ->
                typing.call(
                        name,
                        Stream.concat(
                                        values.stream().limit(1),
                                        values.stream()
                                                .skip(1)
                                                .map(index -> typing.require("array subscript", index, PgType.INT4)))
                                .toList());
            // A sign is part of its number, in PostgreSQL too.
            default -> values.size() == 1 ? typing.call(name, values) : noted(typing.call(name, values), name, values);
        };
    }

    /** Keeps the spelling of an operator or a function that has become a constant. */
    private Scalar noted(Scalar result, String name, List<Scalar> operands) {
        if (result instanceof Constant) {
            context.spelling().add(name);
            operands.forEach(operand -> context.spelling()
                    .add(operand instanceof Constant constant ? String.valueOf(constant.value()) : operand));
        }
        return result;
    }

    /** There are no strings of bits, but {@code ('x' || md5(url))::bit(32)::int} is how a hash is made a number. */
    private Scalar bitsAsInteger(Cast bits, TypeName target) {
        Scalar text = typing.resolved(bind(bits.value()));
        SqlType type = TypeNames.resolve(target);
        int count = Iterables.getFirst(bits.type().modifiers(), 1);
        if (!Coercions.isString(text.type().kind()) || count < 1 || bits.type().array() || target.array()) {
            return cast(bits);
        } else if (count > type.kind().lengthBytes() * Byte.SIZE) {
            throw SqlState.NUMERIC_OUT_OF_RANGE.error(type + " out of range");
        }
        return typing.call("bits as " + target.name(), text, Scalars.integer(count));
    }

    private Scalar cast(Cast cast) {
        if (cast.type().name().matches("int[48]")
                && cast.value() instanceof Cast bits
                && bits.type().name().equals("bit")) {
            return bitsAsInteger(bits, cast.type());
        }
        SqlType type = TypeNames.resolve(cast.type());
        if (cast.value() instanceof ArrayOf array && type.kind().isArray()) {
            TypeName element = new TypeName(
                    type.kind().element().catalogName(), cast.type().modifiers(), false);
            return array.elements().isEmpty()
                    ? new Constant(List.of(), type)
                    : array(array.elements().stream()
                            .map(each -> bind(new Cast(each, element)))
                            .toList());
        }
        Scalar value = bind(cast.value());
        if (cast.type().modifiers().isEmpty()) {
            return typing.convert(value, type.kind());
        }
        boolean rounds = type.isFixedNumeric()
                && !(value instanceof Constant)
                && (value.type().isInteger() || value.type().is(PgType.NUMERIC));
        Scalar converted =
                typing.convert(rounds ? typing.call("round", value, Scalars.integer(type.scale())) : value, type);
        Constant size = Scalars.integer(cast.type().modifiers().getFirst());
        return switch (type.kind()) {
            case VARCHAR -> typing.convert(typing.call("left", converted, size), type);
            case BPCHAR -> typing.convert(typing.call("rpad", converted, size), type);
            case TIMESTAMP, TIMESTAMPTZ, INTERVAL -> typing.call("round seconds", converted, size);
            case NUMERIC -> converted;
            case NUMERIC_ARRAY -> typing.call(ArrayFunctions.WITH_SCALE, converted);
            default -> throw Errors.unsupported("a modifier on a cast to " + type);
        };
    }

    private Scalar choice(Case choice) {
        Expression subject = choice.operand();
        Scalar operand = subject == null ? null : typing.resolved(collations.apart(() -> bind(subject)));
        if (operand != null && Scalars.isVolatile(operand)) {
            throw Errors.unsupported("random() as the operand of CASE", "Compute it in a subquery.");
        }
        List<Scalar> tests = new ArrayList<>();
        List<Scalar> results = new ArrayList<>();
        for (var branch : choice.branches()) {
            Scalar test = collations.apart(() -> bind(branch.condition()));
            tests.add(
                    operand == null
                            ? typing.require("argument of CASE/WHEN", test, PgType.BOOL)
                            : Comparisons.compare(typing, "=", List.of(operand, test)));
            results.add(bind(branch.result()));
        }
        // PostgreSQL chooses the type from the ELSE first.
        results.addFirst(choice.otherwise() == null ? new Constant(null, SqlType.UNKNOWN) : bind(choice.otherwise()));
        List<Scalar> unified = typing.unify("CASE", results);
        List<Scalar> arguments = new ArrayList<>();
        for (int index = 0; index < tests.size(); index++) {
            arguments.add(tests.get(index));
            arguments.add(unified.get(index + 1));
        }
        arguments.add(unified.getFirst());
        return typing.call("case", arguments);
    }

    Output subqueryOutput(Query query, int columns) {
        Output output = new QueryBinder(context).bind(query, scope).mapValues(typing::resolved);
        if (output.columns().size() != columns) {
            throw Errors.syntax("subquery must return " + (columns == 1 ? "only one column" : columns + " columns"));
        }
        return output;
    }

    private Scalar subquery(Subquery subquery) {
        if (subquery.kind() == SubqueryKind.EXISTS) {
            Output output = new QueryBinder(context).bind(subquery.query(), scope);
            Relation rows = output.relation();
            // The items that its rows do not compute are dropped here.
            List<Scalar> dropped = output.columns().stream()
                    .map(Output.Named::value)
                    .filter(item -> !Scalars.contains(item, rows.columns()::contains))
                    .map(Outlines::of)
                    .toList();
            context.spelling().addAll(dropped);
            return new Scalar.Subquery(
                    Scalar.SubqueryKind.EXISTS, List.of(), "", subqueries.withoutItems(rows, dropped), SqlType.BOOLEAN);
        }
        Relation relation = subqueryOutput(subquery.query(), 1).project(context);
        SqlType type = collations.noteRead(relation.columns().getFirst()).type();
        return subquery.kind() == SubqueryKind.SCALAR
                ? new Scalar.Subquery(Scalar.SubqueryKind.SCALAR, List.of(), "", relation, type)
                : new Scalar.Subquery(Scalar.SubqueryKind.ARRAY, List.of(), "", relation, type.array());
    }

    private Scalar array(List<Scalar> elements) {
        if (elements.isEmpty()) {
            throw new SqlState("42P18")
                    .error("cannot determine type of empty array", "Cast it, for example ARRAY[]::integer[].");
        }
        List<Scalar> unified = typing.unify("ARRAY", elements);
        return unified.stream().allMatch(Constant.class::isInstance)
                ? new Constant(
                        unified.stream()
                                .<@Nullable Object>map(each -> ((Constant) each).value())
                                .toList(),
                        unified.getFirst().type().array())
                : typing.call("array", unified);
    }

    /** The only records are those of {@code information_schema._pg_expandarray}, which JDBC's catalog queries use. */
    private Scalar field(Field field) {
        Scalar record = bind(field.value());
        if (!record.type().is(PgType.JSON) || !field.name().matches("x|n")) {
            throw Errors.unsupported("selecting a field of a value");
        }
        return typing.convert(typing.call("->>", record, Constant.text(field.name())), SqlType.INTEGER);
    }
}
