package io.minitable.query.evaluate;

import com.google.common.base.Suppliers;
import io.minitable.engine.function.Recipes;
import io.minitable.sql.function.ArrayFunctions;
import io.minitable.sql.function.Builtin;
import io.minitable.sql.function.CompareKeys;
import io.minitable.sql.function.FinalFunction;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.PgType;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Compiles the expressions over the rows of one operator. */
record ScalarCompiler(Evaluator query, List<Variable> columns) {
    Computation compile(Scalar scalar) {
        query.countNode();
        return switch (scalar) {
            case Variable variable -> column(variable);
            case Scalar.Constant constant -> {
                Object value = Operands.of(constant.value(), constant.type());
                yield _ -> value;
            }
            case Scalar.Cast cast ->
                orByEngine(
                        cast,
                        () -> strict(cast.value(), Conversions.cast(cast.value().type(), cast.type())));
            case Call call
            when FinalFunction.UNROUNDED.is(call) -> compile(call.arguments().getFirst());
            case Call call
            when call.function().needsGateway() && !call.name().startsWith("final ") ->
                Functions.ofBody(call, compile(call.arguments()));
            case Scalar.Raw raw -> template(raw);
            case Call(Builtin function, List<Scalar> arguments, SqlType type)
            when function.isNamed(Templates.CAST) ->
                strict(arguments.getFirst(), value -> Conversions.engineCast(value, type));
            case Call call
            when PlanFunction.RECIPE_SEQUENCE.is(call) -> Functions.recipe(compile(call.arguments()), query);
            case Call call
            when PlanFunction.RECIPE_VALUE.is(call)
                    && Numbers.isNumber(call.type())
                    && !call.type().is(PgType.FLOAT4) ->
                strict(
                        call.arguments().getFirst(),
                        recipe -> Arithmetic.fit(Recipes.evaluate((String) recipe), call.type()));
            case Call call
            when PlanFunction.RECIPE_KEY.is(call) ->
                strict(call.arguments().getFirst(), recipe -> Recipes.sortKey((String) recipe));
            case Call call
            when PlanFunction.RECIPE_SCALE.is(call) ->
                strict(call.arguments().getFirst(), recipe ->
                        (long) Recipes.evaluate((String) recipe).scale());
            case Call call
            when ArrayFunctions.returnsSet(call) -> {
                LeftToEngine.unless(!call.type().kind().isArray());
                yield query.engineFunctions().compile(call, this);
            }
            case Call call -> PlanFunction.asTemplate(call).map(this::template).orElseGet(() -> call(call));
            case Subquery subquery -> subquery(subquery);
            default -> throw new LeftToEngine();
        };
    }

    Computation[] compile(List<? extends Scalar> scalars) {
        var computations = new Computation[scalars.size()];
        for (int i = 0; i < computations.length; i++) {
            computations[i] = compile(scalars.get(i));
        }
        return computations;
    }

    /** A value that is looked up by its key. A total that was scaled by a fraction has the key of no exact number. */
    Computation compileKey(Scalar scalar) {
        return Numbers.isExact(scalar.type()) ? strict(scalar, ScalarCompiler::requireExact) : compile(scalar);
    }

    /** A value that is only compared with the others of its expression. */
    Computation compileSortKey(Scalar key) {
        return Optional.of(key)
                .filter(PlanFunction.RECIPE_KEY::is)
                .flatMap(_ -> NearlyKnown.compile(key.children().getFirst(), this))
                .orElseGet(() -> compile(key));
    }

    private static Object requireExact(Object value) {
        LeftToEngine.unless(!(value instanceof Double));
        return value;
    }

    /** The branches of a choice. One that only the engine can compute matters only if a row takes it. */
    Computation[] compileBranches(List<Scalar> branches) {
        var computations = new Computation[branches.size()];
        for (int i = 0; i < computations.length; i++) {
            try {
                computations[i] = compile(branches.get(i));
            } catch (LeftToEngine notOrdinary) {
                computations[i] = _ -> {
                    throw notOrdinary;
                };
            }
        }
        return computations;
    }

    /** A variable of an outer query is not among the columns. */
    private Computation column(Variable variable) {
        int position = columns.indexOf(variable);
        LeftToEngine.unless(position >= 0);
        return row -> row[position];
    }

    /** The engine gives the branches of a choice one type, where here each value has its own. */
    private Computation template(Scalar.Raw raw) {
        Scalar tree = Templates.expand(raw);
        SqlType type = raw.type();
        if (tree.type().equals(type)) {
            return compile(tree);
        } else if (type.isFixedNumeric() && type.scale() > 0) {
            return strict(
                    tree, value -> value instanceof Double ? value : Arithmetic.widened(Arithmetic.exact(value), type));
        }
        return Arithmetic.isDouble(type) ? strict(tree, value -> Arithmetic.fit(value, type)) : compile(tree);
    }

    private Computation call(Call call) {
        for (Scalar argument : call.arguments()) {
            LeftToEngine.unless(!argument.type().is(PgType.JSONB)
                    && !(CompareKeys.areNeeded(argument.type()) && Conditionals.compares(call)));
        }
        Computation result =
                Conditionals.compile(call, this).orElseGet(() -> orByEngine(call, () -> Functions.compile(call, this)));
        SqlType type = call.type();
        return type.isInteger() || type.is(PgType.NUMERIC) || type.is(PgType.FLOAT8)
                ? strict(result, value -> Conversions.engineCast(value, type))
                : result;
    }

    /** The calls in templates are untyped, and cannot be printed. */
    private Computation orByEngine(Scalar call, Supplier<Computation> inJava) {
        try {
            return inJava.get();
        } catch (LeftToEngine _) {
            LeftToEngine.unless(!Scalars.contains(
                    call, part -> part instanceof Call && part.type().is(PgType.UNKNOWN)));
            return query.engineFunctions().compile(call, this);
        }
    }

    /** A function that is NULL if its argument is. */
    Computation strict(Scalar argument, UnaryOperator<Object> function) {
        return strict(compile(argument), function);
    }

    private static Computation strict(Computation argument, UnaryOperator<Object> function) {
        return row -> {
            Object value = argument.valueIn(row);
            return value == null ? null : function.apply(value);
        };
    }

    Computation strict(List<Scalar> arguments, BinaryOperator<Object> function) {
        LeftToEngine.unless(arguments.size() == 2);
        Computation first = compile(arguments.getFirst());
        Computation last = compile(arguments.getLast());
        return row -> {
            Object one = first.valueIn(row);
            Object other = last.valueIn(row);
            return one == null || other == null ? null : function.apply(one, other);
        };
    }

    /** It is run once, when the first row needs it. */
    private Computation subquery(Subquery subquery) {
        Supplier<Rows> inner = query.compile(subquery.relation());
        Supplier<List<@Nullable Object[]>> rows = Suppliers.memoize(() -> query.hold(inner.get()));
        return switch (subquery.kind()) {
            case EXISTS -> _ -> !rows.get().isEmpty();
            case SCALAR ->
                _ -> {
                    LeftToEngine.unless(rows.get().size() <= 1);
                    return rows.get().isEmpty() ? null : rows.get().getFirst()[0];
                };
            case ANY -> among(subquery, rows);
            case ARRAY -> throw new LeftToEngine();
        };
    }

    private Computation among(Subquery subquery, Supplier<List<@Nullable Object[]>> rows) {
        Scalar operand = subquery.operands().getFirst();
        LeftToEngine.unless(subquery.operator().equals("=")
                && subquery.operands().size() == 1
                && Conditionals.areEqualByKey(
                        operand, subquery.relation().columns().getFirst()));
        Computation value = compileKey(operand);
        Computation candidate = query.over(subquery.relation())
                .compileKey(subquery.relation().columns().getFirst());
        Supplier<Set<@Nullable Object>> candidates = Suppliers.memoize(() -> {
            Set<@Nullable Object> keys = new HashSet<>();
            rows.get().forEach(row -> keys.add(Operands.key(candidate.valueIn(row))));
            return keys;
        });
        return row -> Conditionals.isAmong(Operands.key(value.valueIn(row)), candidates.get());
    }
}
