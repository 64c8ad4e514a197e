package io.minitable.sql.function;

import io.minitable.sql.tree.Scalar;

/**
 * The calls that an estimator leaves wherever variants of a sample, such as its two halves, compute different things. In the query's
 * answer such a call stands for its first argument.
 */
public final class VariantMarkers {
    /** What the name of each begins with. */
    public static final String PREFIX = "minitable_variant ";

    private VariantMarkers() {}

    public static boolean isMarker(Scalar scalar) {
        return scalar instanceof Scalar.Call call && call.name().startsWith(PREFIX);
    }
}
