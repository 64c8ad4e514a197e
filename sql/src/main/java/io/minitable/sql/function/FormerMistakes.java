package io.minitable.sql.function;

import io.minitable.sql.function.regex.PatternSyntax;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import java.util.ArrayList;
import java.util.List;

/** Patterns and flags that PostgreSQL rejects, and that the views, functions and defaults of release 0.4 may have. */
public final class FormerMistakes {
    private FormerMistakes() {}

    /** The call itself if it has none, and otherwise a valid one that gives what it gave. */
    public static Call corrected(Call call) {
        if (!PatternFunctions.takesPattern(call)) {
            return call;
        }
        List<Scalar> arguments = new ArrayList<>(call.arguments());
        if (arguments.get(1) instanceof Constant(String pattern, var _)) {
            arguments.set(1, Constant.text(PatternSyntax.corrected(pattern)));
        }
        int place = PosixFunctions.placeOfFlags(call.name());
        if (place < arguments.size()
                && arguments.get(place) instanceof Constant(String flags, var _)
                && Regex.optionsIn(call.name(), flags).contains("g")) {
            arguments.set(place, Constant.text(flags.replace("g", "")));
        }
        return new Call(call.function(), List.copyOf(arguments), call.type());
    }
}
