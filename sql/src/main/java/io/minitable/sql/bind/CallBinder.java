package io.minitable.sql.bind;

import io.minitable.core.ClusterVersion;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.sql.function.ArrayFunctions;
import io.minitable.sql.function.Builtins;
import io.minitable.sql.function.Comparisons;
import io.minitable.sql.function.FunctionKind;
import io.minitable.sql.function.IntervalAggregates;
import io.minitable.sql.function.JsonFunctions;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.function.TextFunctions;
import io.minitable.sql.function.Typing;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Expression;
import io.minitable.sql.syntax.Expression.Call;
import io.minitable.sql.syntax.Expression.Literal;
import io.minitable.sql.syntax.Expression.NamedArgument;
import io.minitable.sql.syntax.Expression.Ordering;
import io.minitable.sql.syntax.Expression.Row;
import io.minitable.sql.syntax.Expression.Star;
import io.minitable.sql.syntax.Expression.Window;
import io.minitable.sql.syntax.Frame;
import io.minitable.sql.syntax.Name;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.SortKey;
import io.minitable.types.Coercions;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** Binds calls of scalar, aggregate and window functions. */
final class CallBinder {
    private static final ClusterVersion CONVERT_FROM_COLLATES = new ClusterVersion(6);

    private static final List<String> INTERVAL_PARTS =
            List.of("years", "months", "weeks", "days", "hours", "mins", "secs");

    private final BindContext context;
    private final Typing typing;
    private final ExpressionBinder expressions;
    private final Map<String, Window> windows;

    CallBinder(BindContext context, ExpressionBinder expressions, Map<String, Window> windows) {
        this.context = context;
        this.typing = context.typing();
        this.expressions = expressions;
        this.windows = windows;
    }

    /** The names with a space in them are those of keyword forms and of rewrites, and cannot be called. */
    static Optional<FunctionKind> builtinKind(Name name) {
        boolean visible = name.schema() == null
                || name.schema().equals("pg_catalog")
                || name.schema().equals("information_schema");
        return visible && name.name().matches("(?!(case|in|array)$)\\w+")
                ? Builtins.kindOf(name.name())
                : Optional.empty();
    }

    Scalar bind(Call call) {
        FunctionKind kind = builtinKind(call.name()).orElse(FunctionKind.SCALAR);
        if (kind != FunctionKind.SCALAR) {
            return folded(call, kind);
        } else if (call.distinct() || !call.order().isEmpty() || call.filter() != null || call.over() != null) {
            throw builtinKind(call.name()).isEmpty()
                    ? Builtins.undefined(call.name().toString(), Typing.kinds(expressions.bindAll(call.arguments())))
                    : Failures.wrongKind(call.name() + " is not an aggregate or window function");
        }
        if (context.effects().skips(call) && !context.describing()) {
            return new Constant(null, SqlType.TEXT);
        }
        context.effects().check(call);
        String name = call.name().name();
        if (name.matches("_pg_truetyp(id|mod)")
                && call.arguments().size() == 2
                && call.arguments().getFirst() instanceof Star(String attributes)
                && attributes != null) {
            // These look through a column's domain to its type, and there are no domains.
            return expressions.bind(Expression.ColumnName.of(attributes, name.replace("_pg_true", "att")));
        }
        List<Scalar> arguments =
                name.equals("make_interval") ? expressions.bindAll(intervalParts(call.arguments())) : arguments(call);

        return arguments.size() == 1 ? unary(call.name(), arguments.getFirst()) : scalar(call.name(), arguments);
    }

    private Scalar unary(Name name, Scalar argument) {
        return switch (name.name()) {
            case "minitable_low", "minitable_high" ->
                argument instanceof Aggregate aggregate && aggregate.side() == Scalar.Side.ESTIMATE
                        ? aggregate.withSide(name.name().equals("minitable_low") ? Scalar.Side.LOW : Scalar.Side.HIGH)
                        : scalar(name, List.of(typing.resolved(argument)));
            case "json_value", "json_query", "json_exists" ->
                name.schema() == null ? argument : scalar(name, List.of(argument));
            case "pg_typeof" -> {
                if (Scalars.contains(argument, ArrayFunctions::returnsSet)) {
                    throw Errors.unsupported("pg_typeof of a set");
                }
                yield new Constant((long) argument.type().kind().oid(), SqlType.of(PgType.REGTYPE));
            }
            case "date" ->
                typing.convert(
                        argument instanceof Scalar.Parameter && argument.type().is(PgType.UNKNOWN)
                                ? typing.convert(argument, PgType.TIMESTAMPTZ)
                                : argument,
                        PgType.DATE);
            case "text", "bool", "int2", "int4", "int8", "float4", "float8", "timestamptz", "inet", "cidr" ->
                typing.convert(argument, PgType.ofCatalogName(name.name()).orElseThrow());
            default -> scalar(name, List.of(argument));
        };
    }

    private Scalar scalar(Name name, List<Scalar> arguments) {
        if (builtinKind(name).isEmpty()) {
            return new RoutineBinder(context).scalar(name, arguments);
        } else if (name.name().equals("nullif") && arguments.size() == 2) {
            return nullIf(arguments);
        } else if (name.name().matches("concat(_ws)?")) {
            // The overload for texts would take a char(n) too, without its padding.
            return typing.call(
                    name.name(),
                    arguments.stream()
                            .map(each -> each.type().is(PgType.BPCHAR) ? TextFunctions.withPadding(each) : each)
                            .toList());
        }
        if (name.name().equals("convert_from")
                && arguments.size() == 2
                && arguments.getLast().type().is(PgType.UNKNOWN)
                && context.relations().hasMeaningsOf(CONVERT_FROM_COLLATES)) {
            // In PostgreSQL the encoding is a name. No other function takes one and gives text.
            context.collations().noteLiteralOf(SqlType.NAME);
        }
        Scalar call;
        try {
            call = typing.call(name.name(), arguments);
        } catch (MinitableException misfit) {
            // A user's function may have the name of a built-in one for other types, as host(text) does.
            if (context.relations().routines(name).stream().noneMatch(Routine.Defined.class::isInstance)) {
                throw misfit;
            }
            return new RoutineBinder(context).scalar(name, arguments);
        }
        return name.name().matches("random|gen_random_uuid")
                ? PlanFunction.DRAW.call(call.type(), call, Scalars.integer(context.nextDraw()))
                : call;
    }

    /** PostgreSQL compares integers of two sizes without converting the first, which is the result. */
    private Scalar nullIf(List<Scalar> arguments) {
        if (Comparisons.ignoresPadding(Typing.kinds(arguments))
                && Coercions.commonKind(Typing.kinds(arguments)).isPresent()) {
            return typing.call(
                    "nullif",
                    arguments.stream()
                            .map(each -> typing.convert(each, PgType.BPCHAR))
                            .toList());
        }
        List<Scalar> compared = Comparisons.unify(typing, "=", arguments);
        Scalar first = arguments.getFirst();
        SqlType result = compared.getFirst().type();
        if (Coercions.category(first.type().kind()) == Coercions.Category.DATETIME
                && !first.type().equals(result)
                && !context.hasFormerMeanings()) {
            // A local time that the clocks skip does not come back from an instant.
            return Scalars.using(
                    first,
                    once -> typing.call(
                            "case",
                            Comparisons.compare(typing, "=", List.of(once, arguments.getLast())),
                            new Constant(null, once.type()),
                            once));
        }
        boolean keeps = first.type().is(result.kind())
                || first.type().is(PgType.FLOAT4)
                || (first.type().isInteger() && result.isInteger());
        return typing.convert(
                typing.call("nullif", compared),
                keeps && !first.type().is(PgType.VARCHAR)
                        ? first.type()
                        : result.is(PgType.VARCHAR) ? SqlType.TEXT : result);
    }

    private static List<Expression> intervalParts(List<Expression> arguments) {
        List<Expression> parts = new ArrayList<>(
                Collections.nCopies(Math.max(INTERVAL_PARTS.size(), arguments.size()), Literal.number(0)));
        for (int index = 0; index < arguments.size(); index++) {
            if (arguments.get(index) instanceof NamedArgument named && INTERVAL_PARTS.contains(named.name())) {
                parts.set(INTERVAL_PARTS.indexOf(named.name()), named.value());
            } else {
                parts.set(index, arguments.get(index));
            }
        }
        return parts;
    }

    private Scalar folded(Call call, FunctionKind kind) {
        checkClauses(call, kind);
        if (call.over() == null) {
            expressions.noteAggregate();
        }
        List<Scalar> arguments = new ArrayList<>(aggregateArguments(call));
        List<SortKey> order = call.withinGroup()
                ? sortKeys(call.order())
                : context.collations().apart(() -> sortKeys(call.order()));
        if (call.name().name().equals("mode")
                && order.stream().anyMatch(key -> Scalars.contains(key.value(), Scalar.Subquery.class::isInstance))) {
            throw Errors.unsupported("a subquery inside mode()");
        }
        if (call.withinGroup()) {
            arguments.add(order.getFirst().value());
        }
        BiFunction<String, List<Scalar>, Scalar> fold = (name, operands) -> {
            Aggregate function = aggregate(call, name, operands, order);
            Window over = call.over();
            return over == null ? function : context.collations().apart(() -> window(function, over));
        };
        String name = call.name().name();
        if (JsonFunctions.isAggregate(name, arguments)) {
            return JsonFunctions.aggregated(typing, name, call.distinct(), arguments, fold);
        } else if (name.matches("min|max") && Typing.kinds(arguments).equals(List.of(PgType.BPCHAR))) {
            return paddedExtreme(name, arguments.getFirst(), fold);
        }
        return !call.distinct() && IntervalAggregates.covers(name, arguments)
                ? IntervalAggregates.fromNumbers(name, arguments, fold)
                : fold.apply(name, arguments);
    }

    /** The values are compared without their padding, which the result gets back. Only those of a stored column are all equally wide. */
    private Scalar paddedExtreme(String name, Scalar value, BiFunction<String, List<Scalar>, Scalar> fold) {
        Scalar padded = TextFunctions.withPadding(value);
        Scalar extreme = fold.apply(name, List.of(value));
        Scalar result = typing.call("rpad", extreme, fold.apply("max", List.of(typing.call("length", padded))));
        if (!(value instanceof Variable column) || context.primaryKeyOf(column).isEmpty()) {
            Scalar byText = fold.apply(name, List.of(padded));
            result = typing.call("case", typing.call("=", typing.call("rtrim", byText), extreme), byText, result);
        }
        return typing.convert(result, PgType.BPCHAR);
    }

    private Aggregate aggregate(Call call, String name, List<Scalar> arguments, List<SortKey> written) {
        List<SortKey> order = written;
        Aggregate bare = typing.aggregate(name, arguments);
        List<Scalar> direct = bare.arguments().stream().map(typing::resolved).toList();
        if (call.withinGroup()) {
            order = List.of(new SortKey(direct.getLast(), order.getFirst().descending(), false));
            direct = direct.subList(0, direct.size() - 1);
        } else if (call.distinct()) {
            // PostgreSQL finds distinct values by sorting, and queries rely on getting them in that order.
            boolean ordered = order.isEmpty() && bare.name().matches("array_agg|string_agg");
            order = ordered
                    ? List.of(new SortKey(direct.getFirst(), false, false))
                    : orderOfDistinct(order, arguments, direct);
        }
        Scalar filter = call.filter() == null
                ? null
                : typing.require("argument of FILTER", expressions.bind(call.filter()), PgType.BOOL);
        if (filter != null && !call.withinGroup() && !call.distinct() && !direct.isEmpty()) {
            direct = Stream.concat(
                            Stream.of(guarded(filter, direct.getFirst())),
                            direct.stream().skip(1))
                    .toList();
        }
        Aggregate aggregate =
                new Aggregate(bare.name(), direct, call.distinct(), filter, order, bare.side(), bare.type());
        if (call.over() == null) {
            aggregate.children().forEach(child -> expressions.requirePlain("the arguments of an aggregate", child));
        }
        return aggregate;
    }

    /** DuckDB computes the argument for rows that the filter drops too, and there it may fail: {@code a / b}, where b is 0. */
    private Scalar guarded(Scalar filter, Scalar argument) {
        boolean safe = argument instanceof Variable
                || argument instanceof Constant
                || (argument instanceof Scalar.Cast cast
                        && cast.value() instanceof Variable column
                        && !Coercions.isString(column.type().kind()));
        return safe || Scalars.isVolatile(filter)
                ? argument
                : typing.call("case", filter, argument, new Constant(null, argument.type()));
    }

    private static void checkClauses(Call call, FunctionKind kind) {
        if (call.withinGroup() && kind == FunctionKind.WINDOW) {
            throw Errors.unsupported(
                    call.name() + " with WITHIN GROUP", "Count the rows that come first, with FILTER.");
        } else if (call.withinGroup() != (kind == FunctionKind.ORDERED_SET)
                || (call.withinGroup() && call.order().size() != 1)) {
            throw Failures.wrongKind(
                    "WITHIN GROUP with one key is for percentile_cont, percentile_disc and mode, which require it");
        } else if (kind == FunctionKind.WINDOW && (call.over() == null || call.filter() != null)) {
            throw Failures.wrongKind("window function " + call.name() + " requires an OVER clause and takes no FILTER");
        } else if (call.over() != null
                && (call.distinct()
                        || !call.order().isEmpty()
                        || call.name().name().matches("grouping|minitable_sample_rows"))) {
            throw Errors.unsupported("OVER on this aggregate, or on one with DISTINCT or ORDER BY");
        } else if (call.distinct() && (call.withinGroup() || call.arguments().isEmpty())) {
            throw Errors.syntax("DISTINCT cannot be used with this aggregate");
        }
    }

    private List<Scalar> aggregateArguments(Call call) {
        if (call.name().name().equals("count") && call.arguments().size() == 1) {
            if (call.arguments().getFirst() instanceof Star star && (star.table() == null || !call.distinct())) {
                return star.table() == null ? List.of() : List.of(expressions.presenceOf(star.table()));
            } else if (call.arguments().getFirst() instanceof Row row) {
                return List.of(typing.call("row key", expressions.bindAll(row.fields())));
            }
        }
        return arguments(call);
    }

    /** The functions that make JSON also take whole rows. */
    private List<Scalar> arguments(Call call) {
        boolean takesRows =
                call.name().name().matches("(row_)?to_jsonb?|jsonb?_(agg|object_agg|build_array|build_object)");
        return call.arguments().stream()
                .map(each -> takesRows
                        ? expressions.valueOrJsonOfRow(each, !call.name().name().startsWith("row_"))
                        : expressions.bind(each))
                .toList();
    }

    private static List<SortKey> orderOfDistinct(List<SortKey> order, List<Scalar> given, List<Scalar> coerced) {
        return SortKey.mapAll(order, key -> {
            if (!given.contains(key)) {
                throw Failures.invalidReference(
                        "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
            }
            return coerced.get(given.indexOf(key));
        });
    }

    private List<SortKey> sortKeys(List<Ordering> order) {
        return order.stream()
                .map(key ->
                        new SortKey(typing.resolved(expressions.bind(key.value())), key.descending(), key.nullsFirst()))
                .toList();
    }

    private Scalar window(Aggregate function, Window written) {
        if (function.name().equals("ntile") && Scalars.contains(function, Variable.class::isInstance)) {
            // PostgreSQL reads it in a partition's first row, and DuckDB in every row.
            throw Errors.unsupported("a column in the argument of ntile", "Write a constant or a subquery.");
        }
        Window window = inherited(written);
        List<SortKey> order = sortKeys(window.order());
        Frame<Expression> frame = window.frame();
        var frames = new FrameBinder(context, expressions, order);
        Scalar.Window bound = new Scalar.Window(
                function,
                expressions.bindAll(window.partition()).stream()
                        .map(typing::resolved)
                        .toList(),
                frame == null ? order : frames.measuredOrder(frame),
                frame == null ? null : frames.bind(frame));
        bound.children().forEach(child -> ExpressionBinder.requireNoWindow("a window function", child));
        return bound;
    }

    private Window inherited(Window window) {
        if (window.base() == null) {
            return window;
        }
        Window named = windows.get(window.base());
        if (named == null) {
            throw SqlState.UNDEFINED_OBJECT.error("window \"" + window.base() + "\" does not exist");
        }
        Window base = context.budget().enter(() -> inherited(named));
        if (!window.partition().isEmpty()
                || (!window.order().isEmpty() && !base.order().isEmpty())
                || (window.frame() != null && base.frame() != null)) {
            throw Failures.windowing("cannot override a clause of window \"" + window.base() + "\"");
        }
        return new Window(
                null,
                base.partition(),
                window.order().isEmpty() ? base.order() : window.order(),
                window.frame() == null ? base.frame() : window.frame());
    }
}
