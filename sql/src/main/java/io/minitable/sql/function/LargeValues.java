package io.minitable.sql.function;

import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;

/** The calls whose results DuckDB builds outside its memory limit. Each checks its size in the SQL. */
public final class LargeValues {
    private LargeValues() {}

    /** Whether a replacement can make the text longer by more than a small factor. */
    static boolean lengthens(Scalar replacement) {
        return !(replacement instanceof Constant(String text, var _) && text.length() <= 1);
    }

    /** Whether the call can give a value far larger than its arguments. */
    public static boolean builds(Call call) {
        return switch (call.name()) {
            case "repeat", "lpad", "rpad", "generate_series", ArrayFunctions.CALENDAR_SERIES -> true;
            case "replace", "regexp_replace" -> lengthens(call.arguments().get(2));
            default -> false;
        };
    }
}
