package io.minitable.query.evaluate;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A compiled expression. */
interface Computation {
    @Nullable
    Object valueIn(@Nullable Object[] row);

    default boolean holdsIn(@Nullable Object[] row) {
        return Boolean.TRUE.equals(valueIn(row));
    }

    static @Nullable Object[] valuesIn(Computation[] computations, @Nullable Object[] row) {
        @Nullable Object[] values = new Object[computations.length];
        for (int i = 0; i < values.length; i++) {
            values[i] = computations[i].valueIn(row);
        }
        return values;
    }

    /** An object that is equal for two rows exactly when none of these values is distinct. */
    static @Nullable Object keyIn(Computation[] computations, @Nullable Object[] row) {
        if (computations.length == 1) {
            return Operands.key(computations[0].valueIn(row));
        }
        @Nullable Object[] keys = valuesIn(computations, row);
        for (int i = 0; i < keys.length; i++) {
            keys[i] = Operands.key(keys[i]);
        }
        return Arrays.asList(keys);
    }
}
