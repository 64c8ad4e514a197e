package io.minitable.sql.digits;

import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Says how far the engine's double can be from PostgreSQL's numeric. */
record ErrorBounds(RecipeSource source) {
    /** Times a {@link #magnitude}, this is far above the error. */
    private static final double RELATIVE = 1e-12;

    /** The words of recipes whose doubles keep their relative error. A difference, for one, can be nothing but error. */
    private static final Pattern HARMLESS_WORD =
            Pattern.compile("[*/]|negate|abs|sqrt|trim_scale|-?[0-9.]+(E[-+][0-9]+)?");

    /** Far more than the error of the value's double, if that is bounded. A volatile value would be drawn anew for its bound. */
    Optional<Scalar> of(Scalar value) {
        return Optional.of(value)
                .filter(_ -> !Scalars.isVolatile(value) && !value.type().kind().isArray())
                .flatMap(this::magnitude)
                .map(size -> PlanFunction.PRODUCT.call(SqlType.DOUBLE, Numbers.real(RELATIVE), size));
    }

    /** The size that the value would have if none of its terms cancelled, where that can be told. */
    private Optional<Scalar> magnitude(Scalar value) {
        if (keepsRelativeError(value)) {
            return Optional.of(Scalars.call("abs", Numbers.asDouble(value)));
        }
        if (value instanceof Call call && call.arguments().stream().allMatch(this::keepsRelativeError)) {
            Scalar size = Scalars.call("abs", Numbers.asDouble(value));

            if (Set.of("ln", "log").contains(call.name()) && call.arguments().size() == 1) {
                return Optional.of(plusOne(size));
            } else if (Set.of("exp", "power").contains(call.name())) {
                return Optional.of(PlanFunction.PRODUCT.call(
                        SqlType.DOUBLE,
                        size,
                        plusOne(Scalars.call(
                                "abs", Numbers.asDouble(call.arguments().getLast())))));
            }
        }
        if (!(value instanceof Call call) || call.arguments().size() != 2) {
            return Optional.empty();
        }
        return switch (call.name()) {
            case "+", "-" -> combined(PlanFunction.SUM, call);
            case "*" -> combined(PlanFunction.PRODUCT, call);
            case "/" ->
                keepsRelativeError(call.arguments().getLast())
                        ? combined(PlanFunction.QUOTIENT, call)
                        : Optional.empty();
            default -> Optional.empty();
        };
    }

    private static Scalar plusOne(Scalar size) {
        return PlanFunction.SUM.call(SqlType.DOUBLE, size, Numbers.real(1));
    }

    private Optional<Scalar> combined(PlanFunction operator, Call call) {
        return magnitude(call.arguments().getFirst())
                .flatMap(first ->
                        magnitude(call.arguments().getLast()).map(last -> operator.call(SqlType.DOUBLE, first, last)));
    }

    private boolean keepsRelativeError(Scalar value) {
        if (value instanceof Call call && Set.of("least", "greatest").contains(call.name())) {
            return call.arguments().stream().allMatch(this::keepsRelativeError);
        }
        return Numbers.isExact(value.type())
                || source.operand(value).filter(ErrorBounds::isHarmless).isPresent();
    }

    private static boolean isHarmless(Scalar recipe) {
        if (Recipe.operandOf(recipe).isPresent() || Scalars.isNull(recipe)) {
            return true;
        }
        List<Scalar> candidates = Recipe.candidatesOf(recipe);
        if (!candidates.isEmpty()) {
            return candidates.stream().allMatch(ErrorBounds::isHarmless);
        }
        return switch (recipe) {
            case Constant(String word, var _) -> HARMLESS_WORD.matcher(word).matches();
            case Call choice
            when choice.name().equals("case") || choice.name().equals("coalesce") ->
                choice.arguments().stream().allMatch(part -> part.type().is(PgType.BOOL) || isHarmless(part));
            default ->
                !Recipe.partsOf(recipe).isEmpty()
                        && Recipe.partsOf(recipe).stream().allMatch(ErrorBounds::isHarmless);
        };
    }
}
