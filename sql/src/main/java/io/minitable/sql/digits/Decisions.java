package io.minitable.sql.digits;

import io.minitable.core.SqlState;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Quotient;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.Coercions;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.List;
import java.util.Optional;

/**
 * Rewrites the expressions that turn a floating numeric into something else: a truth value, a rounded number, a float or text. The
 * engine's double decides where {@link ErrorBounds} puts it clear of the boundary, and the recipe decides everywhere else.
 *
 * <pre>
 * a / b &gt; 0.5  →  CASE WHEN a / b is nearly 0.5 THEN key("a;b;/") &gt; key("0.5") ELSE a / b &gt; 0.5 END
 * </pre>
 */
record Decisions(RecipeSource source, Demand demand) {
    /** A layout of {@code to_char} has fewer. */
    private static final int LAYOUT_SCALE = 16;

    /** From so many bytes, {@code pg_size_pretty} shows no fraction. */
    private static final int LEAST_ROUNDED_SIZE = 10_240;

    /** Each has a comparison of its own. */
    private static final int MAX_WRITTEN_BOUNDS = 200;

    /** Each decision inside another's operand doubles the expression. */
    private static final int MAX_PARTS = 200_000;

    /** Any part of an expression, whose operands have been through here. */
    Scalar apply(Scalar part) {
        Optional<Scalar> decided = switch (part) {
            case Cast cast when cast.value().type().isNumeric() && isText(cast.type()) -> spelled(cast);
            case Scalar _ when demand == Demand.NONE -> Optional.of(part);
            case Scalar.Raw raw -> demand == Demand.ALL ? ofTexts(raw) : Optional.of(part);
            case Scalar _ when part.children().stream().noneMatch(Decisions::isFloating) -> Optional.of(part);
            case Cast cast when !isFloating(cast) -> cast(cast);
            case Call call -> call(call);
            default -> Optional.of(part);
        };
        Scalar result = demand.orDouble(decided, part, "rounded, compared or converted");
        if (!result.equals(part) && Trees.size(result) > MAX_PARTS) {
            throw new SqlState("54001").error("statement is too complex: it nests too many conditions on quotients");
        }
        return result;
    }

    private static boolean isFloating(Scalar value) {
        return value.type().isFloating();
    }

    private static boolean isText(SqlType type) {
        return Coercions.isString((type.kind().isArray() ? type.element() : type).kind());
    }

    private Optional<Scalar> spelled(Cast cast) {
        Scalar value = cast.value();
        if (value.type().kind().isArray()) {
            return isFloating(value)
                    ? source.digits(value).map(digits -> Scalars.cast(digits, cast.type()))
                    : Optional.of(cast);
        }
        return source.recipe(value)
                .map(recipe -> Recipe.valueOf(recipe, cast.type()))
                .or(() -> Optional.<Scalar>of(cast).filter(_ -> !isFloating(value)));
    }

    /** The binder's lambdas take floating numerics as texts. A parameter is a template without arguments. */
    private Optional<Scalar> ofTexts(Scalar.Raw raw) {
        boolean hasFloating = isFloating(raw) || raw.arguments().stream().anyMatch(Decisions::isFloating);
        if (!hasFloating || !(raw.arguments().isEmpty() || raw.template().contains("lambda "))) {
            return Optional.<Scalar>of(raw).filter(_ -> !hasFloating);
        }
        return source.withDigits(raw)
                .map(spelled -> isFloating(raw)
                        ? Recipe.valueOf(
                                new Scalar.Raw(raw.template(), spelled.children(), Recipe.typeFor(raw.type())),
                                raw.type())
                        : spelled);
    }

    private Optional<Scalar> cast(Cast cast) {
        Scalar value = cast.value();
        if (cast.type().kind().isArray()) {
            SqlType read = cast.type().element().isInteger()
                    ? SqlType.numeric(SqlType.MAX_DIGITS, 0).array()
                    : cast.type();
            return source.digits(value).map(digits -> Scalars.cast(new Cast(digits, read), cast.type()));
        } else if (Numbers.isExact(cast.type())) {
            return rounded(cast, value, cast.type().scale());
        }
        return Numbers.isNumber(cast.type()) ? asFloat(cast) : Optional.empty();
    }

    /** The double of one division is as near to its numeric as floats are to anything. Longer chains gather error, or cancel. */
    private Optional<Scalar> asFloat(Cast cast) {
        if (demand != Demand.ALL) {
            return Optional.of(cast);
        }
        return source.operand(cast.value())
                .map(recipe -> Recipe.isOneStep(recipe)
                        ? cast
                        : Scalars.cast(Recipe.valueOf(recipe, SqlType.DOUBLE), cast.type()));
    }

    private Optional<Scalar> call(Call call) {
        Scalar first = call.arguments().getFirst();
        return switch (call.name()) {
            case "=", "<>", "<", "<=", ">", ">=" -> compared(call);
            case "is distinct from", "in", "in rows", "row key", "equals any", "@>", "&&" -> byKeys(call);
            case "array_position", "array_positions" -> byKeys(call);
            case "array_remove", "array_replace", "array_sort" -> asJson(call);
            case "greatest", "least" -> call.type().kind().isArray() ? asJson(call) : Optional.of(call);
            case "nullif" -> unlessEqual(call);
            case "floor", "ceil", "sign" -> rounded(call, first, 0);
            case "round", "trunc" ->
                call.type().isFixedNumeric() && call.arguments().getLast() instanceof Constant(Integer digits, var _)
                        ? rounded(call, first, digits)
                        : Optional.of(call);
            case "width_bucket" -> call.arguments().size() == 2 ? amongBounds(call) : bucket(call);
            case "to_char" ->
                Optional.of(Scalars.call(
                        "to_char",
                        apply(Scalars.call("trunc", first, Scalars.integer(LAYOUT_SCALE))),
                        call.arguments().getLast()));
            case "pg_size_pretty" ->
                Optional.of(call).filter(_ -> Trees.isMovable(first)).map(_ -> prettySize(first));
            case "is null", "is unknown", "num_nulls", "num_nonnulls" -> source.forNulls(call, demand);
            case "cardinality", "array_length", "array_lower", "array_upper", "array_ndims", "generate_subscripts" ->
                source.forNulls(call, demand);
            case "array_to_string", "_pg_expandarray" -> source.withDigits(call);
            // Its double is not read, unless one of the rules above finds its recipe and its error.
            default -> Optional.<Scalar>of(call).filter(Decisions::isFloating);
        };
    }

    private Optional<Scalar> byKeys(Call call) {
        return source.mapNumbers(call, Recipe::keyOf);
    }

    /** Digits are numbers in {@code jsonb}, whose arrays are searched and sorted by value. */
    private Optional<Scalar> asJson(Call call) {
        SqlType json = SqlType.of(PgType.JSONB);
        return source.mapNumbers(
                        call,
                        recipe -> Recipe.valueOf(recipe, recipe.type().kind().isArray() ? json.array() : json))
                .map(spelled -> Recipe.valueOf(
                        new Cast(new Call(call.name(), spelled.children(), json.array()), SqlType.TEXT.array()),
                        call.type()));
    }

    private Optional<Scalar> unlessEqual(Call call) {
        Scalar value = call.arguments().getFirst();
        if (Scalars.isVolatile(call) && isFloating(call)) {
            return source.operands(call.arguments())
                    .map(recipes -> Recipe.valueOf(
                            PlanFunction.RECIPE_NULLIF.call(recipes.getFirst().type(), recipes), call.type()));
        }
        return compared(new Call("=", call.arguments(), SqlType.BOOLEAN))
                .filter(_ -> !Scalars.isVolatile(value))
                .map(isEqual -> Scalars.call("case", isEqual, new Constant(null, call.type()), value));
    }

    private Scalar prettySize(Scalar bytes) {
        Scalar whole = apply(Scalars.call("trunc", bytes));
        return Scalars.call(
                "case",
                Scalars.call("<", Scalars.call("abs", whole), Scalars.integer(LEAST_ROUNDED_SIZE)),
                Scalars.call("||", apply(new Cast(bytes, SqlType.TEXT)), Constant.text(" bytes")),
                Scalars.call("pg_size_pretty", whole));
    }

    /** Of {@code width_bucket} with an array. If that is written out, it counts the bounds that the value has reached. */
    private Optional<Scalar> amongBounds(Call call) {
        Scalar value = call.arguments().getFirst();
        Scalar array = call.arguments().getLast();
        Scalar written =
                array instanceof Cast(Constant exact, var _) && exact.type().isNumeric() ? exact : array;
        if (!(written instanceof Constant(List<?> bounds, SqlType type))
                || bounds.stream().anyMatch(bound -> bound == null)
                || bounds.size() > MAX_WRITTEN_BOUNDS
                || !Trees.isMovable(value)) {
            return byKeys(call);
        }
        return bounds.stream()
                .map(bound -> Scalars.cast(
                        apply(Scalars.call(">=", value, Scalars.constant(bound, type.element()))), SqlType.INTEGER))
                .reduce((one, other) -> Scalars.call("+", one, other))
                .or(() -> byKeys(call));
    }

    /** Of {@code width_bucket} with two bounds and a count. */
    private Optional<Scalar> bucket(Call call) {
        List<Scalar> given = call.arguments();
        Scalar gap = PlanFunction.BUCKET_GAP.call(
                SqlType.DOUBLE, given.stream().map(Numbers::asDouble).toList());
        Scalar terms = given.subList(0, 3).stream()
                .reduce((one, other) -> new Call("+", List.of(one, other), SqlType.FLOATING_NUMERIC))
                .orElseThrow();
        return source.operands(given)
                .map(recipes ->
                        Recipe.valueOf(Recipe.sequence(Trees.append(recipes, Recipe.word(call.name()))), call.type()))
                .map(exact -> nearOrClear(gap, terms, exact, call));
    }

    private Optional<Scalar> compared(Call call) {
        Scalar left = call.arguments().getFirst();
        if (left.type().kind().isArray()) {
            return byKeys(call);
        }
        Scalar gap = PlanFunction.DISTANCE.call(SqlType.DOUBLE, call.arguments());
        Scalar byDoubles = PlanFunction.COMPARE_DOUBLES.call(
                SqlType.BOOLEAN, Trees.append(call.arguments(), Constant.text(call.name())));
        return byKeys(call)
                .map(exact -> nearOrClear(gap, new Call("-", call.arguments(), left.type()), exact, byDoubles));
    }

    /** The gap is how far the value lies from a boundary. A value whose terms are all zero has no error. */
    private Scalar nearOrClear(Scalar gap, Scalar value, Scalar near, Scalar clear) {
        return new ErrorBounds(source)
                .of(value)
                .<Scalar>map(
                        error -> new Call("case", List.of(Scalars.call("<", gap, error), near, clear), near.type()))
                .orElse(near);
    }

    /** The boundaries are the whole and half units of the last digit. */
    private Optional<Scalar> rounded(Scalar rounding, Scalar value, int digits) {
        if (Quotient.isCutExactly(value, digits) || isCutByEngine(rounding, value)) {
            return Optional.of(rounding);
        }
        Scalar gap = PlanFunction.ROUNDING_GAP.call(SqlType.DOUBLE, value, Scalars.integer(digits));
        // Rounding to 15 places first adds the error of a term of about 1.
        Scalar terms =
                isCutInTwoSteps(rounding) ? new Call("+", List.of(value, Scalars.integer(1)), value.type()) : value;
        return source.recipe(rounding)
                .map(recipe -> nearOrClear(gap, terms, Recipe.valueOf(recipe, rounding.type()), rounding));
    }

    /** A float that became a numeric has 15 digits, which the engine rounds exactly, and sooner than it prints them. */
    static boolean isCutByEngine(Scalar rounding, Scalar value) {
        return value instanceof Cast cast
                && (cast.value().type().is(PgType.FLOAT8) || cast.value().type().is(PgType.FLOAT4))
                && !isFloating(rounding)
                && !isCutInTwoSteps(rounding);
    }

    /** Whether the engine makes the double a decimal of 15 places before it cuts that. */
    private static boolean isCutInTwoSteps(Scalar rounding) {
        return rounding instanceof Call call
                && call.arguments().getLast() instanceof Constant(Integer digits, var _)
                && (call.name().equals("trunc") ? digits != 0 : digits < 0);
    }
}
