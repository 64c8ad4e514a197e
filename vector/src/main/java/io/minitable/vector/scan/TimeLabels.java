package io.minitable.vector.scan;

import static java.util.Objects.requireNonNull;

import io.minitable.core.Cells;
import io.minitable.sql.compute.Bodies;
import io.minitable.sql.function.JavaBody;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Compiles {@code to_char} of a time as a key. Its text is made in place for each day, hour or minute, and is derived only if those are too many. */
final class TimeLabels {
    private TimeLabels() {}

    /** The texts' numbers in a pool, or null if the layout is not a constant, or shows the offset or parts of a second. */
    static @Nullable Expression numbered(Call written, StringPool pool, Compiler compiler) {
        List<Scalar> arguments = written.arguments();
        if (!(arguments.get(1) instanceof Constant(String layout, var _)) || Grain.unitOfLayout(layout) == 1) {
            return null;
        }
        var call = new Call(
                written.name(), List.of(arguments.get(0), arguments.get(1), Constant.text("+00")), written.type());
        JavaBody body = Bodies.of(call);
        if (body == null) {
            return null;
        }
        var texts = new RowFunction(call, body, compiler);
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
        Supplier<Expression> fromColumn = () -> pool.numbersOf(call);
        Expression table = Tabulated.of(call, compiler, numbered, fromColumn);
        return table == null ? null : new Speculation.OfExpression(RowFunction.DECLINED, table, fromColumn);
    }
}
