package io.minitable.sql.function;

import static java.util.stream.Collectors.joining;

import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds and inspects expressions outside of any session, for those who rewrite a bound tree. */
public final class Scalars {

    private static final Typing SESSIONLESS = new Typing(new Typing.Session() {
        @Override
        public ZoneId timeZone() {
            return ZoneOffset.UTC;
        }

        @Override
        public Instant now() {
            throw new IllegalStateException("now() needs a session");
        }

        @Override
        public void infer(int parameter, PgType kind) {
            // The binder has already given every parameter its type.
        }

        @Override
        public Scalar callRoutine(String name, Scalar argument) {
            throw new IllegalStateException(name + " needs a session");
        }
    });

    private static final String ONCE = "once";

    private static final Set<String> NEVER_FAILING = Set.of(
            "and",
            "or",
            "not",
            "is null",
            "is true",
            "is false",
            "is distinct from",
            "in",
            "case",
            "coalesce",
            "nullif");

    private Scalars() {}

    /** Resolves the overload and coerces the arguments. */
    public static Scalar call(String name, Scalar... arguments) {
        return SESSIONLESS.call(name, arguments);
    }

    /** Gives the operands one type first. */
    public static Scalar compare(String operator, Scalar one, Scalar other) {
        return Comparisons.compare(SESSIONLESS, operator, List.of(one, other));
    }

    public static Scalar.Aggregate aggregate(String name, Scalar... arguments) {
        return SESSIONLESS.aggregate(name, List.of(arguments));
    }

    public static Scalar cast(Scalar value, SqlType type) {
        return SESSIONLESS.convert(value, type);
    }

    /** A numeric gets the type with just its digits. */
    public static Constant constant(@Nullable Object value, SqlType type) {
        return Folding.narrowest(new Constant(value, type));
    }

    public static Constant integer(int value) {
        return new Constant(value, SqlType.INTEGER);
    }

    public static Scalar and(List<Scalar> conditions) {
        List<Scalar> terms = conditions.stream()
                .flatMap(condition -> conjuncts(condition).stream())
                .toList();
        return terms.isEmpty()
                ? Constant.TRUE
                : terms.size() == 1 ? terms.getFirst() : new Scalar.Call("and", terms, SqlType.BOOLEAN);
    }

    /** The conditions that must all hold; none for the constant true. */
    public static List<Scalar> conjuncts(Scalar condition) {
        if (condition instanceof Scalar.Call call && call.name().equals("and")) {
            return call.arguments().stream()
                    .flatMap(term -> conjuncts(term).stream())
                    .toList();
        }
        return condition.equals(Constant.TRUE) ? List.of() : List.of(condition);
    }

    /** Whether it can raise an error although its operands have not. Every number fits a double. */
    public static boolean mayFailItself(Scalar scalar) {
        return switch (scalar) {
            case Scalar.Call call -> !NEVER_FAILING.contains(call.name()) && !Comparisons.isComparison(call.name());
            case Scalar.Cast(Scalar value, SqlType type) ->
                !(type.is(PgType.FLOAT8)
                        && (value.type().isInteger()
                                || value.type().isNumeric()
                                || value.type().is(PgType.FLOAT4)));
            default -> scalar instanceof Scalar.Raw;
        };
    }

    public static boolean isNull(Scalar scalar) {
        return scalar instanceof Constant constant && constant.value() == null;
    }

    /** Whether the expression or any operand below it passes the test. The relations of subqueries are not entered. */
    public static boolean contains(Scalar scalar, Predicate<Scalar> test) {
        if (test.test(scalar)) {
            return true;
        }
        List<Scalar> children = scalar.children();
        for (int i = 0; i < children.size(); i++) {
            if (contains(children.get(i), test)) {
                return true;
            }
        }
        return false;
    }

    /** Whether it calls a function that only rewrites use. */
    public static boolean isOfRewrite(Scalar scalar) {
        return scalar instanceof Scalar.Call call
                && (call.function().needsGateway() || PlanFunction.calledBy(call) != null);
    }

    public static boolean isVolatile(Scalar scalar) {
        return contains(scalar, each -> each instanceof Scalar.Call call && Builtin.isVolatile(call.name()));
    }

    /** The result where the subject has a value, and NULL elsewhere. */
    public static Scalar unlessNull(Scalar subject, Scalar result) {
        return call("case", call("is null", subject), new Constant(null, result.type()), result);
    }

    /** An expression that uses a value several times, and yet computes it once if it is volatile. */
    public static Scalar using(Scalar value, UnaryOperator<Scalar> expression) {
        return usingAll(List.of(value), once -> expression.apply(once.getFirst()));
    }

    /** The same for several values. */
    public static Scalar usingAll(List<Scalar> values, Function<List<Scalar>, Scalar> expression) {
        if (values.stream().noneMatch(Scalars::isVolatile)) {
            return expression.apply(values);
        }
        List<Scalar> passed = new ArrayList<>();
        List<Scalar> once = values.stream().map(value -> pass(value, passed)).toList();
        Scalar body = withoutSubqueries(expression.apply(once), passed);
        String names = IntStream.range(0, passed.size()).mapToObj(i -> ONCE + i).collect(joining(", "));
        String holes = IntStream.rangeClosed(1, passed.size())
                .mapToObj(i -> "{" + i + "}")
                .collect(joining(", "));
        return new Scalar.Raw(
                "invoke(lambda " + names + ": {0}, " + holes + ")",
                Stream.concat(Stream.of(body), passed.stream()).toList(),
                body.type());
    }

    public static boolean usesLambdaParameter(Scalar scalar) {
        return contains(
                scalar,
                part -> part instanceof Scalar.Raw raw && raw.arguments().isEmpty());
    }

    /** The parameter of a lambda that stands for the value. */
    private static Scalar pass(Scalar value, List<Scalar> passed) {
        passed.add(value);
        return new Scalar.Raw(ONCE + (passed.size() - 1), List.of(), value.type());
    }

    /** The engine takes no subquery in a lambda. Each is passed in with as much around it as can be, which may guard it. */
    private static Scalar withoutSubqueries(Scalar body, List<Scalar> passed) {
        if (!contains(body, Scalar.Subquery.class::isInstance)) {
            return body;
        }
        return usesLambdaParameter(body) ? body.map(part -> withoutSubqueries(part, passed)) : pass(body, passed);
    }
}
