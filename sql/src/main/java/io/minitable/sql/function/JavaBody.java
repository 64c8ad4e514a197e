package io.minitable.sql.function;

import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes a call for one row, with the answer or the SQLSTATE that its DuckDB SQL has. One thread uses it. */
@FunctionalInterface
public interface JavaBody {
    /**
     * The result, in any form in which {@link Arguments} gives values of the call's type. The caller rounds a number to that type
     * and checks its range, takes an {@link ArithmeticException} for an overflow of it, and passes no NULL to a strict function.
     */
    @Nullable
    Object apply(Arguments row);

    /** The expressions whose values it takes. */
    default List<Scalar> operandsOf(Scalar call) {
        return call.children();
    }

    /** A body that looks through an argument, as that of {@code round(a / b)} takes {@code a} and {@code b}. */
    record Over(List<Scalar> operands, JavaBody body) implements JavaBody {
        @Override
        public @Nullable Object apply(Arguments row) {
            return body.apply(row);
        }

        @Override
        public List<Scalar> operandsOf(Scalar call) {
            return operands;
        }
    }

    /** Makes the body for one call, so that its types and constants are looked at once and not for each row. */
    @FunctionalInterface
    interface Factory {
        /** Null if only DuckDB computes this call. */
        @Nullable
        JavaBody of(Call call);
    }

    /** Takes bodies for overloads that are defined already. A signature has no result: {@code +,-(T, T) T=int4|int8}. */
    interface Registrar {
        void specialize(String signature, Factory factory);

        default void implement(String signature, JavaBody body) {
            specialize(signature, _ -> body);
        }
    }

    /** A body leaves a rare value to DuckDB, such as a time that is written in words. */
    @SuppressWarnings("serial")
    final class Declined extends RuntimeException {
        public Declined() {
            super(null, null, false, false);
        }

        public static void unless(boolean isOrdinary) {
            if (!isOrdinary) {
                throw new Declined();
            }
        }
    }
}
