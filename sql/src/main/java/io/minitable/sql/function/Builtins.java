package io.minitable.sql.function;

import com.google.common.base.Preconditions;
import io.minitable.core.ClusterVersion;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.sql.compute.Bodies;
import io.minitable.sql.function.Builtin.Emitted;
import io.minitable.sql.function.Builtin.Folded;
import io.minitable.sql.syntax.Expression;
import io.minitable.sql.tree.Scalar;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The allow-list of functions and operators. */
public final class Builtins {
    private static final Registry REGISTRY = new Registry();
    private static final Map<String, Builtin> OF_FINAL_STEPS = new ConcurrentHashMap<>();

    /** Choosing among overloads takes microseconds, and every rewrite of a call repeats the choice. */
    private static final Map<Choice, Builtin> CHOSEN = new ConcurrentHashMap<>();

    private static final int MAX_CHOSEN = 10_000;
    private static final int MAX_CHOSEN_ARGUMENTS = 8;

    private record Choice(String name, List<PgType> kinds) {}

    static {
        REGISTRY.since(ClusterVersion.FIRST);
        LogicFunctions.register(REGISTRY);
        MathFunctions.register(REGISTRY);
        NumericFunctions.register(REGISTRY);
        TextFunctions.register(REGISTRY);
        TextLayout.register(REGISTRY);
        ByteFunctions.register(REGISTRY);
        NumberLayout.register(REGISTRY);
        PatternFunctions.register(REGISTRY);
        TimeFunctions.register(REGISTRY);
        TimeFields.register(REGISTRY);
        TimeLayout.register(REGISTRY);
        Zones.register(REGISTRY);
        ArrayFunctions.register(REGISTRY);
        JsonFunctions.register(REGISTRY);
        JsonOperators.register(REGISTRY);
        JsonPathFunctions.register(REGISTRY);
        NetworkFunctions.register(REGISTRY);
        TextDigests.register(REGISTRY);
        AggregateFunctions.register(REGISTRY);
        IntervalAggregates.register(REGISTRY);
        PlanFunction.register(REGISTRY);
        Bodies.register(REGISTRY);
        REGISTRY.since(TextLayout.NAME_CHECK_SINCE);
        TextLayout.registerNameCheck(REGISTRY);
        REGISTRY.since(Letters.SINCE);
        Letters.register(REGISTRY);
        REGISTRY.since(new ClusterVersion(6));
        MathFunctions.registerPrecision(REGISTRY);
    }

    private Builtins() {}

    public static Optional<FunctionKind> kindOf(String name) {
        return REGISTRY.named(name).stream()
                .findFirst()
                .map(first -> first.body() instanceof Folded folded ? folded.kind() : FunctionKind.SCALAR);
    }

    /** Every overload that a query may call, in the order of their names. */
    public static List<Builtin> all() {
        return REGISTRY.all();
    }

    static void declare(Builtin function) {
        Preconditions.checkState(OF_FINAL_STEPS.putIfAbsent(function.name(), function) == null, function);
    }

    /** The overload that takes these arguments, or else a marker, which cannot be computed. */
    public static Builtin find(String name, List<Scalar> arguments) {
        Builtin function = choose(name, arguments);
        function = function == null ? OF_FINAL_STEPS.get(name) : function;
        return function == null ? Builtin.marker(name) : function;
    }

    /** The function of a bound aggregate or window. */
    public static Builtin of(Scalar.Aggregate call) {
        List<Scalar> arguments = new ArrayList<>(call.arguments());
        if (kindOf(call.name()).orElseThrow() == FunctionKind.ORDERED_SET) {
            arguments.add(call.order().getFirst().value());
        }
        return resolve(call.name(), arguments);
    }

    /** The same for a call that a user may have written. */
    static Builtin resolve(String name, List<Scalar> arguments) {
        Builtin function = choose(name, arguments);
        if (function == null) {
            throw undefined(name, Typing.kinds(arguments));
        }
        return function;
    }

    /** See {@link Overload#rivalTypesAt}. */
    static List<PgType> rivalTypesAt(int index, String name, Builtin chosen, List<Scalar> arguments) {
        List<Overload> all =
                REGISTRY.named(name).stream().map(Builtin::overload).toList();
        return chosen.overload().rivalTypesAt(index, all, Typing.kinds(arguments), isOperator(name));
    }

    private static @Nullable Builtin choose(String name, List<Scalar> arguments) {
        List<Builtin> overloads = REGISTRY.named(name);
        if (overloads.isEmpty()) {
            return null;
        }
        var choice = new Choice(name, Typing.kinds(arguments));
        Builtin function = CHOSEN.get(choice);
        if (function == null) {
            function = Overload.choose(overloads, Builtin::overload, choice.kinds, isOperator(name))
                    .orElse(null);
            if (function != null && CHOSEN.size() < MAX_CHOSEN && arguments.size() <= MAX_CHOSEN_ARGUMENTS) {
                CHOSEN.put(choice, function);
            }
        }
        return function;
    }

    private static boolean isOperator(String name) {
        return Expression.Operator.CHARACTERS.indexOf(name.charAt(0)) >= 0;
    }

    public static MinitableException undefined(String name, List<PgType> kinds) {
        List<String> types = kinds.stream().map(PgType::sqlName).toList();
        String message = isOperator(name) && !types.isEmpty()
                ? "operator does not exist: " + (types.size() == 2 ? types.getFirst() + " " : "") + name + " "
                        + types.getLast()
                : "function " + name + "(" + String.join(", ", types) + ") does not exist";
        return SqlState.UNDEFINED_FUNCTION.error(
                message, "It may need explicit casts, or be one that Minitable lacks.");
    }

    /** A number is cast to its type, since DuckDB's functions return wider or narrower ones than PostgreSQL's. */
    public static String sql(Invocation call) {
        Builtin function = find(call.name(), call.arguments());
        boolean isSet = ArrayFunctions.returnsSet(new Scalar.Call(function, call.arguments(), call.type()));
        String sql = switch (function.body()) {
            case Emitted emitted
            when emitted.strict() && isSet && call.arguments().stream().anyMatch(Scalars::isNull) -> "[]";
            case Emitted emitted -> emitted.sql().apply(call);
            case Builtin.Marker _ -> throw undefined(call.name(), Typing.kinds(call.arguments()));
            default -> throw new IllegalStateException(call.name() + " is not a bound scalar function");
        };
        if (function.needsGateway()) {
            return "(" + sql + ")";
        } else if (isSet) {
            return "CAST(" + sql + " AS " + Literals.type(call.type()) + "[])";
        }
        return call.type().isInteger() || call.type().is(PgType.NUMERIC) ? Literals.cast(sql, call.type()) : sql;
    }

    /** An aggregate or window function, with the SQL that follows its arguments, from the closing parenthesis on. */
    public static String foldedSql(Invocation call, boolean distinct, String clauses) {
        Builtin.Body body = find(call.name(), call.arguments()).body();
        if (body instanceof Builtin.Marker && call.name().matches("min|max|any_value")) {
            // A merge of partial results takes these of any type, though users cannot.
            return call.name() + "(" + call.join(", ") + clauses;
        }
        if (!(body instanceof Folded folded)) {
            throw undefined(call.name(), Typing.kinds(call.arguments()));
        }
        String start = folded.call().apply(call);
        String whole = (distinct ? start.replaceFirst("\\(", "(DISTINCT ") : start) + clauses;
        return Literals.cast(folded.finish().apply(call, whole), call.type());
    }
}
