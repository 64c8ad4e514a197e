package io.minitable.sql.rewrite;

import io.minitable.core.MinitableException;
import io.minitable.sql.compute.EngineValues;
import io.minitable.sql.function.JavaBody;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.generated.KeyFunction;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import java.time.DateTimeException;
import java.util.List;

/**
 * Computes the parts of a condition that use no column, so that keys can be read off it.
 *
 * <pre>
 * 'x' = 'All' OR url = lower('A/' || md5('1'))  →  url = 'a/c4ca…'
 * </pre>
 *
 * <p>A part stays as it is if it has no body in Java, or if it fails, since it may lie in a branch that no row takes.
 */
public final class ComputeConstants {
    private static final Constant FALSE = new Constant(false, SqlType.BOOLEAN);

    private ComputeConstants() {}

    public static Scalar in(Scalar expression) {
        if (isComputedConstant(expression)) {
            return computed(expression);
        }
        Scalar folded = expression.map(ComputeConstants::in);
        if (!(folded instanceof Call call)) {
            return folded;
        } else if (Conditions.mirrored(call.name()).isPresent()
                && call.arguments().stream().anyMatch(Scalars::isNull)) {
            return new Constant(null, call.type());
        } else if (call.name().equals("or") && call.arguments().contains(FALSE)) {
            List<Scalar> open = call.arguments().stream()
                    .filter(each -> !each.equals(FALSE))
                    .toList();
            return open.size() > 1 ? new Call("or", open, call.type()) : open.isEmpty() ? FALSE : open.getFirst();
        }
        return call;
    }

    /** Whether it is a call or a cast that has one value for the whole statement. */
    public static boolean isComputedConstant(Scalar expression) {
        return (expression instanceof Call || expression instanceof Scalar.Cast)
                && !Scalars.contains(
                        expression,
                        part -> !(part instanceof Call || part instanceof Scalar.Cast || part instanceof Constant))
                && !Scalars.isVolatile(expression);
    }

    private static Scalar computed(Scalar expression) {
        try {
            Object value = KeyFunction.of(expression).apply(List.of());
            return new Constant(EngineValues.toSql(value, expression.type()), expression.type());
        } catch (MinitableException | ArithmeticException | DateTimeException | JavaBody.Declined _) {
            return expression;
        }
    }
}
