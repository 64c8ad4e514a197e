package io.minitable.estimate;

import com.google.common.reflect.Reflection;
import io.minitable.sql.function.FinalFunction;

/** The functions that rewrites put into final steps. Each is declared by the class that uses it, once that is loaded. */
public final class FinalFunctions {
    private FinalFunctions() {}

    /** Makes them known by name on a node that runs parts of final steps, but plans none. One that is missing here is left to the gateway. */
    public static void declare() {
        Reflection.initialize(
                FinalFunction.class,
                Buckets.class,
                Domains.class,
                Formula.class,
                Refusal.class,
                TailSums.class,
                Thresholds.class);
    }
}
