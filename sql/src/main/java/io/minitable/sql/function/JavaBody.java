package io.minitable.sql.function;

import io.minitable.sql.tree.Scalar.Call;
import org.jspecify.annotations.Nullable;

/** Computes a call for one row, with the answer or the SQLSTATE that its DuckDB SQL has. It keeps no state. */
@FunctionalInterface
public interface JavaBody {
    /**
     * The result, in either form in which {@link Arguments} gives values of the call's type. The caller rounds a number to that
     * type and checks its range, and does not call the body of a strict function with a NULL.
     */
    @Nullable
    Object apply(Arguments row);

    /** Makes the body for one call, so that its types and constants are looked at once and not for each row. */
    @FunctionalInterface
    interface Factory {
        /** Null if only DuckDB computes this call. */
        @Nullable
        JavaBody of(Call call);
    }
}
