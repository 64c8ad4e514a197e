package io.minitable.sql.function;

import io.minitable.sql.function.regex.PatternSyntax;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.Coercions;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Patterns, flags and literals that PostgreSQL rejects, and that the views, functions and defaults of release 0.4 may have. */
public final class FormerMistakes {
    /** What is quoted or escaped in an array's text, or else the space and control characters around a bare element. */
    private static final Pattern AROUND_ELEMENT = Pattern.compile(
            "(?s)(\"(?:[^\"\\\\]|\\\\.)*+\"|(?:\\\\.)[\\x01- ]*+(?![,}])|\\\\.)|(?<=^|[{,}])[\\x01- ]++|[\\x01- ]++(?=[,}])");

    private FormerMistakes() {}

    /** A constant that is cast to a type, without the control characters that were taken for space around its value. */
    public static Constant trimmed(Constant value, SqlType type) {
        if (!(value.value() instanceof String text) || Coercions.isString(type.kind()) || type.is(PgType.BYTEA)) {
            return value;
        }
        return new Constant(
                type.kind().isArray() ? AROUND_ELEMENT.matcher(text).replaceAll("$1") : text.trim(), value.type());
    }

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
