package io.minitable.sql.digits;

import io.minitable.core.SqlState;
import io.minitable.sql.function.Comparisons;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Quotient;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.type.Coercions;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.PgType;
import java.util.List;
import java.util.Optional;

/**
 * Rewrites the expressions that turn a floating numeric into something that is not approximate: a truth value, a rounded
 * number or text. The engine's double decides where it is clear of the boundary, and the recipe decides near it.
 *
 * <pre>
 * a / b &gt; 0.5  →  CASE WHEN a / b is nearly 0.5 THEN key("a;b;/") &gt; key("0.5") ELSE a / b &gt; 0.5 END
 * </pre>
 *
 * @param plain the same rows, with only the recipes that results get
 * @param textOnly leaves the other decisions to the doubles
 * @param effort that of the source. Unless it is plain, as for estimates, a value near a boundary is an error if it has no recipe
 * @param onDoubles is told of each comparison whose operands have no recipes
 */
record Decisions(RecipeSource source, RecipeSource plain, boolean textOnly, Effort effort, Runnable onDoubles) {
    /** A layout of {@code to_char} has fewer. */
    private static final int LAYOUT_SCALE = 16;

    private static final int DOUBLE_DIGITS = 15;

    private static final double CANCELLED = 1e-9;

    /** A float may lose its last three digits, as those of sums do. */
    private static final double MOST_CANCELLED = 1e3;

    /** Each decision inside another's operand doubles the expression. */
    private static final int MAX_PARTS = 200_000;

    Scalar apply(Scalar part) {
        Scalar decided = switch (part) {
            case Cast cast
            when cast.value().type().is(PgType.NUMERIC)
                    && Coercions.isString(cast.type().kind()) ->
                source.recipe(cast.value())
                        .map(recipe -> Recipe.valueOf(recipe, cast.type()))
                        .orElse(cast);
            case Cast cast
            when !textOnly && cast.value().type().isFloatingNumeric() && Numbers.isExact(cast.type()) ->
                rounded(cast, cast.value(), cast.type().scale());
            case Cast cast
            when !textOnly
                    && cast.value().type().isFloatingNumeric()
                    && (cast.type().is(PgType.FLOAT8) || cast.type().is(PgType.FLOAT4)) -> asFloat(cast);
            case Call call when !textOnly && placesDouble(call) -> placed(call);
            case Call call
            when !textOnly
                    && !call.arguments().isEmpty()
                    && call.arguments().getFirst().type().isFloatingNumeric() -> call(call);
            default -> part;
        };
        if (!decided.equals(part) && Trees.size(decided) > MAX_PARTS) {
            throw new SqlState("54001").error("statement is too complex: it nests too many conditions on quotients");
        }
        return decided;
    }

    private static boolean placesDouble(Call call) {
        return call.name().equals("width_bucket")
                ? call.arguments().stream().anyMatch(operand -> operand.type().isFloatingNumeric())
                : call.name().matches("[=<>@&]+|in|is distinct from|equals any|array_(positions?|remove|replace|sort)")
                        && call.arguments().stream()
                                .anyMatch(array -> array.type().is(PgType.NUMERIC_ARRAY)
                                        && array.type().element().isFloatingNumeric());
    }

    private Scalar placed(Call call) {
        if (!guards(call) || call.name().equals("array_sort")) {
            onDoubles.run();
            return call;
        }
        return switch (call.name()) {
            case "array_remove", "array_replace", "array_position", "array_positions" ->
                Scalars.isNull(call.arguments().get(1)) ? call : Placings.amongElements(call);
            case "equals any" -> new Placings(source).inArray(call);
            case "width_bucket" -> call.arguments().size() == 2 ? amongBounds(call) : new Placings(source).bucket(call);
            default -> Placings.amongElements(call);
        };
    }

    /** Of {@code width_bucket} with an array. If that is written out, it counts the bounds that the value has reached. */
    private Scalar amongBounds(Call call) {
        Scalar value = call.arguments().getFirst();
        return Placings.writtenElements(call.arguments().getLast())
                .flatMap(bounds -> bounds.stream()
                        .map(bound -> Scalars.cast(
                                compared(new Call(">=", List.of(value, bound), SqlType.BOOLEAN)), SqlType.INTEGER))
                        .reduce((one, other) -> Scalars.call("+", one, other)))
                // The call itself tells a NULL value from a NULL bound, which is an error.
                .map(count -> Scalars.call("coalesce", count, call))
                .orElseGet(() -> new Placings(source).inArray(call));
    }

    /** No digit of an estimate or of a random number is certain, so their doubles may decide. */
    private boolean guards(Scalar decision) {
        return effort != Effort.PLAIN && !Scalars.isVolatile(decision);
    }

    private Scalar call(Call call) {
        Scalar first = call.arguments().getFirst();
        return switch (call.name()) {
            case "=", "<>", "<", "<=", ">", ">=", "is distinct from", "in" -> compared(call);
            case "nullif" ->
                Scalars.isVolatile(call)
                        ? call
                        : Scalars.call(
                                "case",
                                compared(new Call("=", call.arguments(), SqlType.BOOLEAN)),
                                new Constant(null, call.type()),
                                first);
            case "floor", "ceil", "sign" -> rounded(call, first, 0);
            case "round", "trunc" ->
                call.type().isFixedNumeric() && call.arguments().getLast() instanceof Constant(Integer digits, var _)
                        ? rounded(call, first, digits)
                        : call;
            case "to_char" -> formatted(call);
            default -> call;
        };
    }

    /** Where terms have cancelled, the double has few right digits left, or none. */
    private Scalar asFloat(Cast cast) {
        RecipeSource rows = cast.value() instanceof Call call && call.name().matches("[-+]") ? source : plain;
        var bounds = new ErrorBounds(rows);
        Optional<Scalar> recipe = rows.recipe(cast.value());
        if (recipe.isEmpty()) {
            return effort == Effort.FUNCTIONS ? unlessCancelled(cast) : cast;
        } else if (bounds.keepsRelativeError(cast.value())) {
            return cast;
        }
        Scalar exact = Scalars.cast(Recipe.valueOf(recipe.get(), SqlType.DOUBLE), cast.type());

        return bounds.magnitude(cast.value())
                .map(magnitude -> Scalars.call("case", hasCancelled(cast.value(), magnitude), exact, cast))
                .orElse(exact);
    }

    /** A second run has recipes for the aggregates among the terms. */
    private Scalar unlessCancelled(Cast cast) {
        return ErrorBounds.sizeOfSum(cast.value())
                .filter(_ -> !Scalars.isVolatile(cast))
                .map(terms -> Scalars.call(
                        "case",
                        hasCancelled(cast.value(), terms),
                        Scalars.cast(
                                PlanFunction.CERTAIN_BELOW.call(SqlType.DOUBLE, terms, Numbers.real(0)), cast.type()),
                        cast))
                .orElse(cast);
    }

    private static Scalar hasCancelled(Scalar value, Scalar terms) {
        return Scalars.call(
                "<",
                PlanFunction.PRODUCT.call(
                        SqlType.DOUBLE, Numbers.real(MOST_CANCELLED), Scalars.call("abs", Numbers.asDouble(value))),
                terms);
    }

    private Scalar formatted(Call call) {
        Scalar value = call.arguments().getFirst();
        Scalar layout = call.arguments().getLast();
        if (source.recipe(value).isEmpty() && !isOfFloat(value) && layout instanceof Constant(String written, var _)) {
            value = certainTo(
                    value,
                    written.replaceFirst("^[^.dD]*", "").replaceAll("[^09]", "").length(),
                    true);
        }
        Scalar cut = Scalars.call("trunc", value, Scalars.integer(LAYOUT_SCALE));
        return Scalars.call("to_char", source.recipe(value).isEmpty() ? cut : apply(cut), layout);
    }

    private Scalar compared(Call call) {
        List<Scalar> recipes = source.operands(call.arguments()).orElse(null);
        if (recipes == null && guards(call)) {
            return Comparisons.isComparison(call.name()) ? unlessTooClose(call) : Placings.amongCandidates(call);
        } else if (recipes == null) {
            onDoubles.run();
            return call;
        }
        Scalar exact = new Call(call.name(), recipes.stream().map(Recipe::keyOf).toList(), SqlType.BOOLEAN);
        if (!Comparisons.isComparison(call.name())) {
            return exact;
        }
        Scalar left = call.arguments().getFirst();

        Scalar gap = PlanFunction.DISTANCE.call(SqlType.DOUBLE, call.arguments());
        return nearOrClear(gap, new Call("-", call.arguments(), left.type()), exact, byDoubles(call));
    }

    private static Scalar byDoubles(Call comparison) {
        return PlanFunction.COMPARE_DOUBLES.call(
                SqlType.BOOLEAN, Trees.append(comparison.arguments(), Constant.text(comparison.name())));
    }

    private Scalar unlessTooClose(Call comparison) {
        Scalar gap = PlanFunction.DISTANCE.call(SqlType.DOUBLE, comparison.arguments());
        Scalar error = PlanFunction.SUM.call(
                SqlType.DOUBLE,
                Boundaries.marginOf(comparison.arguments().getLast()),
                slack(comparison.arguments().getFirst(), 0));
        return Scalars.call(
                "case",
                Scalars.call("<", gap, error),
                PlanFunction.TOO_CLOSE.call(SqlType.BOOLEAN, gap),
                byDoubles(comparison));
    }

    /** The error of a sum whose terms cancel. It is allowed for where that costs only a second run. Those who ask for many digits have small terms. */
    private Scalar slack(Scalar value, int digits) {
        Scalar unseen = PlanFunction.SUM.call(
                SqlType.DOUBLE,
                Numbers.real(effort.coversAggregates() ? 0 : CANCELLED / Math.pow(10, digits / 2.0)),
                Boundaries.errorOf(value));
        return ErrorBounds.ofWrittenTerms(value)
                .<Scalar>map(error -> PlanFunction.SUM.call(SqlType.DOUBLE, unseen, error))
                .orElse(unseen);
    }

    /** The gap is how far the value lies from a boundary. A value whose terms are all zero has no error. */
    private Scalar nearOrClear(Scalar gap, Scalar value, Scalar near, Scalar clear) {
        return new ErrorBounds(source)
                .magnitude(value)
                .map(magnitude -> Scalars.call(
                        "<",
                        gap,
                        PlanFunction.PRODUCT.call(SqlType.DOUBLE, Numbers.real(ErrorBounds.RELATIVE), magnitude)))
                .<Scalar>map(isNear -> new Call("case", List.of(isNear, near, clear), near.type()))
                .orElse(near);
    }

    /** The boundaries are the whole and half units of the last digit. */
    private Scalar rounded(Scalar rounding, Scalar value, int digits) {
        if (Quotient.isCutExactly(value, digits) || isOfFloat(value)) {
            return rounding;
        }
        Scalar recipe = source.recipe(rounding).orElse(null);
        if (recipe == null) {
            return ofDouble(rounding, value, digits);
        }
        Scalar gap = PlanFunction.ROUNDING_GAP.call(SqlType.DOUBLE, value, Scalars.integer(digits));
        return nearOrClear(gap, value, Recipe.valueOf(recipe, rounding.type()), rounding);
    }

    /** Cutting compares the value with the whole units, which are where sums of quotients tend to land. */
    private Scalar ofDouble(Scalar rounding, Scalar value, int digits) {
        String name = rounding instanceof Call call ? call.name() : "round";
        if (name.equals("sign") && guards(value)) {
            return Boundaries.unlessNear(Boundaries.sizeOf(value), slack(value, 0), rounding);
        } else if (name.equals("sign") || (effort == Effort.PLAIN && !name.equals("round"))) {
            onDoubles.run();
        }
        return name.equals("sign")
                ? rounding
                : rounding.map(
                        operand -> operand.equals(value) ? certainTo(value, digits, name.equals("round")) : operand);
    }

    /** The double, or an error where so many digits after the point are more than it has, or it is too near a boundary. */
    private Scalar certainTo(Scalar value, int digits, boolean toNearest) {
        Scalar enough = PlanFunction.CERTAIN_BELOW.call(
                value.type(), value, Numbers.real(Math.pow(10, DOUBLE_DIGITS - digits)));
        return guards(value)
                ? PlanFunction.OFF_BOUNDARY.call(
                        value.type(),
                        enough,
                        Numbers.real(Math.pow(10, digits)),
                        Numbers.real(toNearest ? 0.5 : 0),
                        slack(value, digits))
                : enough;
    }

    /** A float that became a numeric has 15 digits, which a double tells apart. */
    private static boolean isOfFloat(Scalar value) {
        return value instanceof Cast cast
                && (cast.value().type().is(PgType.FLOAT8) || cast.value().type().is(PgType.FLOAT4));
    }
}
