package io.minitable.gateway.statement;

import io.minitable.query.execute.RowExpressions;
import io.minitable.sql.function.Folding;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Gives a statement that was bound without values for its parameters those of one execution, which spares binding it again. */
public final class Arguments {
    private static final Set<PgType> NUMBERS =
            Set.of(PgType.INT2, PgType.INT4, PgType.INT8, PgType.FLOAT4, PgType.FLOAT8, PgType.NUMERIC);
    private static final Set<PgType> TEXTS = Set.of(PgType.TEXT, PgType.VARCHAR);

    private Arguments() {}

    /** Whether {@link #put} makes a constant of it. */
    public static boolean isPlain(Scalar scalar) {
        return switch (scalar) {
            case Scalar.Parameter parameter ->
                parameter.number() > 0 && !parameter.type().kind().isObjectName();
            case Scalar.Cast cast -> isFolded(cast) && isPlain(cast.value());
            default -> RowExpressions.isLiteral(scalar);
        };
    }

    /** Whether it depends only on its parameters and on the row. */
    public static boolean isSelfContained(Scalar scalar) {
        return !Scalars.isVolatile(scalar)
                && !Scalars.contains(
                        scalar,
                        part -> part instanceof Scalar.Subquery
                                || (part instanceof Scalar.Parameter && !isPlain(part)));
    }

    /** The expression with these values for its parameters. Fails if one does not fit the type that it is cast to. */
    public static Scalar put(List<@Nullable Object> values, Scalar scalar) {
        return Trees.replace(scalar, part -> switch (part) {
            case Scalar.Parameter parameter -> Scalars.constant(values.get(parameter.number() - 1), parameter.type());
            case Scalar.Cast cast
            when cast.value() instanceof Scalar.Constant constant && isFolded(cast) ->
                new Scalar.Constant(
                        constant.value() instanceof Number number
                                ? Folding.number(number, cast.type())
                                : constant.value(),
                        cast.type());
            default -> part;
        });
    }

    public static List<Scalar> putAll(List<@Nullable Object> values, List<Scalar> scalars) {
        List<Scalar> given = new ArrayList<>(scalars.size());
        for (Scalar scalar : scalars) {
            given.add(put(values, scalar));
        }
        return given;
    }

    private static boolean isFolded(Scalar.Cast cast) {
        PgType from = cast.value().type().kind();
        PgType to = cast.type().kind();
        return (NUMBERS.contains(from) && NUMBERS.contains(to)) || (TEXTS.contains(from) && TEXTS.contains(to));
    }
}
