package io.minitable.vector.scan;

import static java.util.Objects.requireNonNull;

import io.minitable.core.Cells;
import io.minitable.sql.compute.Bodies;
import io.minitable.sql.function.JavaBody;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Compiles the text of a time or a number as a key. It is made in place for each day, hour or integer, and is derived only if those are too many. */
final class Labels {
    private Labels() {}

    /** The texts' numbers in a pool, or null if the layout is not a constant, or shows the offset or parts of a second. */
    static @Nullable Expression ofTime(Call written, StringPool pool, Compiler compiler) {
        List<Scalar> arguments = written.arguments();
        if (!(arguments.get(1) instanceof Constant(String layout, var _)) || Grain.unitOfLayout(layout) == 1) {
            return null;
        }
        var call = new Call(
                written.name(), List.of(arguments.get(0), arguments.get(1), Constant.text("+00")), written.type());
        return numbered(call, pool, compiler);
    }

    /** Likewise for the cast of a computed number. That of a column is derived, and so kept for other queries. */
    static @Nullable Expression ofNumber(Cast cast, StringPool pool, Compiler compiler) {
        return cast.value() instanceof Variable || !compiler.isNumber(cast.value())
                ? null
                : numbered(cast, pool, compiler);
    }

    private static @Nullable Expression numbered(Scalar label, StringPool pool, Compiler compiler) {
        JavaBody body = Bodies.of(label);
        if (body == null) {
            return null;
        }
        var texts = new RowFunction(label, body, compiler);
        Expression numbered = batch -> {
            Vector vector = texts.evaluate(batch);
            for (int i = 0; i < vector.count; i++) {
                // Rows that share an object have the position of the first.
                int first = (int) vector.values[i];
                vector.values[i] = vector.isNull(i)
                        ? 0
                        : first < i
                                ? vector.values[first]
                                : pool.numberOf(Cells.encode(requireNonNull(vector.objects[i])));
            }
            vector.isBoxed = false;
            return vector;
        };
        Supplier<Expression> fromColumn = () -> pool.numbersOf(label);
        Expression table = Tabulated.of(label, compiler, numbered, fromColumn);
        return table == null ? null : new Speculation.OfExpression(RowFunction.DECLINED, table, fromColumn);
    }
}
