package io.minitable.sql.function;

import com.google.common.base.Ascii;
import io.minitable.core.ClusterVersion;
import io.minitable.sql.function.regex.AsciiPatterns;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.value.PgType;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** The functions that ask what a letter is, under a collation such as "C", to which no character beyond ASCII is one. */
final class AsciiLetters {
    /** Earlier releases ignored collations, and so do the generated columns that they made. */
    static final ClusterVersion SINCE = new ClusterVersion(5);

    private static final String SMALL = "'abcdefghijklmnopqrstuvwxyz'";
    private static final String LOWER = "translate({0}, " + Ascii.toUpperCase(SMALL) + ", " + SMALL + ")";
    private static final String UPPER = "translate({0}, " + SMALL + ", " + Ascii.toUpperCase(SMALL) + ")";
    private static final Pattern INITIAL = Pattern.compile("(?<![a-z0-9])[a-z]");

    private AsciiLetters() {}

    static void register(Registry registry) {
        registry.define("ascii lower(text) text", LOWER);
        registry.define("ascii upper(text) text", UPPER);
        registry.define(
                "ascii initcap(text) text",
                ArrayFunctions.joined(
                        "list_transform(regexp_extract_all(" + LOWER + ", '[a-z0-9]+|[^a-z0-9]+'), lambda word: "
                                + UPPER.replace("{0}", "left(word, 1)") + " || substr(word, 2))",
                        "''"));
        registry.implement("ascii lower(text)", row -> Ascii.toLowerCase(row.text(0)));
        registry.implement("ascii upper(text)", row -> Ascii.toUpperCase(row.text(0)));
        registry.implement(
                "ascii initcap(text)",
                row -> INITIAL.matcher(Ascii.toLowerCase(row.text(0)))
                        .replaceAll(letter -> Ascii.toUpperCase(letter.group())));
    }

    /** What any call means under such a collation. */
    static Call meaningOf(Call call) {
        List<Scalar> arguments = new ArrayList<>(call.arguments());
        if (call.name().matches("lower|upper|initcap")) {
            return new Call("ascii " + call.name(), call.arguments(), call.type());
        } else if (call.name().equals("~~*")) {
            return new Call("~~", arguments.stream().map(AsciiLetters::lowered).toList(), call.type());
        } else if (call.name().matches("~\\*?|substring|(nth )?regexp_.*")
                && arguments.get(1).type().is(PgType.TEXT)) {
            arguments.set(1, marked(arguments.get(1)));
            return new Call(call.function(), List.copyOf(arguments), call.type());
        }
        return call;
    }

    private static Scalar lowered(Scalar text) {
        return text instanceof Constant(String written, var _)
                ? Constant.text(Ascii.toLowerCase(written))
                : Scalars.call("ascii lower", text);
    }

    private static Scalar marked(Scalar pattern) {
        return pattern instanceof Constant(String written, var _) && !AsciiPatterns.mayDiffer(written)
                ? pattern
                : Scalars.call("||", Constant.text(AsciiPatterns.MARK), pattern);
    }
}
