package io.minitable.sql.digits;

import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.PgType;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Says how far the engine's double can be from PostgreSQL's numeric. */
record ErrorBounds(RecipeSource source) {
    /** Times a {@link #magnitude}, this is far above the error. */
    static final double RELATIVE = 1e-12;

    private static final double LAST_DIGIT = 1e-15;

    /** The words of recipes whose doubles keep their relative error. A difference, for one, can be nothing but error. */
    private static final Pattern HARMLESS_WORD = Pattern.compile("[*/]|negate|abs|sqrt|trim_scale|-?\\d.*");

    /** The size that the value would have if none of its terms cancelled, where that can be told. */
    Optional<Scalar> magnitude(Scalar value) {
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

    /** The error that a sum or a difference has from the last digits of its terms, for one that has no recipe. */
    static Optional<Scalar> ofWrittenTerms(Scalar value) {
        return sizeOfSum(value).map(size -> PlanFunction.PRODUCT.call(SqlType.DOUBLE, Numbers.real(LAST_DIGIT), size));
    }

    static Optional<Scalar> sizeOfSum(Scalar value) {
        return isSum(value) ? Optional.of(sizeOfTerms(value)) : Optional.empty();
    }

    private static boolean isSum(Scalar value) {
        return value instanceof Call call
                && call.arguments().size() == 2
                && call.name().matches("[-+]");
    }

    private static Scalar sizeOfTerms(Scalar value) {
        return isSum(value)
                ? PlanFunction.SUM.call(
                        SqlType.DOUBLE,
                        value.children().stream().map(ErrorBounds::sizeOfTerms).toList())
                : Scalars.call("abs", Numbers.asDouble(value));
    }

    private static Scalar plusOne(Scalar size) {
        return PlanFunction.SUM.call(SqlType.DOUBLE, size, Numbers.real(1));
    }

    private Optional<Scalar> combined(PlanFunction operator, Call call) {
        return magnitude(call.arguments().getFirst())
                .flatMap(first ->
                        magnitude(call.arguments().getLast()).map(last -> operator.call(SqlType.DOUBLE, first, last)));
    }

    boolean keepsRelativeError(Scalar value) {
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
