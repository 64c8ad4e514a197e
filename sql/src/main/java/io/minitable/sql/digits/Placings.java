package io.minitable.sql.digits;

import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.PgType;
import java.util.List;
import java.util.Optional;

/** The {@link Decisions} that place a floating numeric among several others: in a list, an array or buckets. */
record Placings(RecipeSource source) {
    /** Each has a test of its own. */
    private static final int MAX_CANDIDATES = 200;

    /** Of {@code IN} or {@code IS DISTINCT FROM}, whose operands have no recipes. */
    static Scalar amongCandidates(Call call) {
        Scalar value = call.arguments().getFirst();
        List<Scalar> candidates = call.arguments().subList(1, call.arguments().size());
        if (candidates.size() > MAX_CANDIDATES) {
            return Boundaries.refusedFromZero(Boundaries.sizeOf(value), call);
        }
        Scalar[] gaps = candidates.stream()
                .map(candidate -> PlanFunction.DISTANCE.call(SqlType.DOUBLE, value, candidate))
                .toArray(Scalar[]::new);
        return Boundaries.unlessNear(
                gaps.length == 1 ? gaps[0] : Scalars.call("least", gaps), Boundaries.marginOf(value), call);
    }

    /** The elements of a short array that is written out. */
    static Optional<List<Scalar>> writtenElements(Scalar array) {
        List<Scalar> elements = switch (array) {
            case Call written when written.name().equals("array") -> written.arguments();
            case Scalar.Constant(List<?> values, SqlType type) ->
                values.stream()
                        .<Scalar>map(value -> new Scalar.Constant(value, type.element()))
                        .toList();
            default -> List.of();
        };
        return Optional.of(elements).filter(found -> !found.isEmpty() && found.size() <= MAX_CANDIDATES);
    }

    /** Of arrays with each other or with one value. An empty one compares nothing. */
    static Scalar amongElements(Call call) {
        Scalar[] lengths = call.arguments().stream()
                .filter(operand -> operand.type().kind().isArray())
                .map(array -> Scalars.call("coalesce", Scalars.call("cardinality", array), Scalars.integer(0)))
                .toArray(Scalar[]::new);
        Scalar fewest = lengths.length == 1 ? lengths[0] : Scalars.call("least", lengths);
        return Boundaries.refusedFromZero(Scalars.call("-", fewest, Scalars.integer(1)), call);
    }

    /** Of {@code = ANY} or {@code width_bucket}. Beside exact elements, the value is cut to their scale, with a 5 after it if that has dropped anything. */
    Scalar inArray(Call call) {
        Scalar value = call.arguments().getFirst();
        Scalar array = call.arguments().getLast();
        if (array instanceof Cast(Scalar exact, var _)
                && exact.type().kind().isArray()
                && Numbers.isExact(exact.type().element())) {
            int scale = exact.type().element().scale();
            SqlType finer = SqlType.numeric(SqlType.MAX_DIGITS, scale + 1);
            Optional<Scalar> marked = source.operand(value).map(recipe -> {
                Scalar cut = Recipe.sequence(recipe, Recipe.word(scale + ";trunc"));
                return Recipe.valueOf(
                        Recipe.sequence(cut, recipe, cut, Recipe.word("-;sign;5E-" + (scale + 1) + ";*;+")), finer);
            });
            if (marked.isPresent()) {
                return new Call(call.name(), List.of(marked.get(), new Cast(exact, finer.array())), call.type());
            }
        }
        if (call.name().equals("equals any")
                && array instanceof Cast(Scalar texts, var _)
                && texts.type().is(PgType.TEXT_ARRAY)) {
            // The cast checks that the texts are numbers.
            Scalar keys = Scalars.unlessNull(array, PlanFunction.RECIPE_KEYS.call(texts.type(), texts));
            Optional<Scalar> key = source.operand(value).map(Recipe::keyOf);
            if (key.isPresent()) {
                return new Call(call.name(), List.of(key.get(), keys), call.type());
            }
        }
        return Boundaries.unlessNear(
                PlanFunction.GAP_TO_ELEMENTS.call(SqlType.DOUBLE, call.arguments()),
                Boundaries.marginOf(call.arguments().getFirst()),
                call);
    }

    /** Of {@code width_bucket} with two bounds and a count. */
    Scalar bucket(Call call) {
        List<Scalar> given = call.arguments();
        Scalar gap = PlanFunction.BUCKET_GAP.call(
                SqlType.DOUBLE, given.stream().map(Numbers::asDouble).toList());
        Scalar margin = given.subList(0, 3).stream()
                .map(Boundaries::marginOf)
                .reduce((one, other) -> PlanFunction.SUM.call(SqlType.DOUBLE, one, other))
                .orElseThrow();
        return source.operands(given)
                .<Scalar>map(recipes -> new Call(
                        "case",
                        List.of(
                                Scalars.call("<", gap, margin),
                                Recipe.valueOf(
                                        Recipe.sequence(Recipe.sequence(recipes), Recipe.word("width_bucket")),
                                        call.type()),
                                call),
                        call.type()))
                .orElseGet(() -> Boundaries.unlessNear(gap, margin, call));
    }
}
