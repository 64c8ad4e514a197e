package io.minitable.sql.function;

import com.google.common.base.Ascii;
import io.minitable.core.ClusterVersion;
import io.minitable.sql.function.regex.Ctype;
import io.minitable.sql.function.regex.NamedClass;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** The functions that ask what a letter is, which depends on the {@link Ctype} of their collation. */
public final class Letters {
    /** Earlier releases ignored collations, and so do the generated columns that they made. */
    public static final ClusterVersion SINCE = new ClusterVersion(5);

    private static final String SMALL = "'abcdefghijklmnopqrstuvwxyz'";
    private static final String LOWER = "translate({0}, " + Ascii.toUpperCase(SMALL) + ", " + SMALL + ")";
    private static final String UPPER = "translate({0}, " + SMALL + ", " + Ascii.toUpperCase(SMALL) + ")";

    private Letters() {}

    static void register(Registry registry) {
        registry.define("ascii lower(text) text", LOWER);
        registry.define("ascii upper(text) text", UPPER);
        registry.implement("ascii lower(text)", row -> Ascii.toLowerCase(row.text(0)));
        registry.implement("ascii upper(text)", row -> Ascii.toUpperCase(row.text(0)));
        for (Ctype ctype : Ctype.values()) {
            registry.define(
                    initcapOf(ctype) + "(text) text",
                    call -> call.fill(capitalized(ctype.membersOf(NamedClass.ALNUM))));
            registry.implement(
                    initcapOf(ctype) + "(text)",
                    row -> capitalized(row.text(0), code -> ctype.has(NamedClass.ALNUM, code)));
        }
    }

    private static String initcapOf(Ctype ctype) {
        return Ascii.toLowerCase(ctype.name()) + " initcap";
    }

    /** DuckDB has a capital for ß, and PostgreSQL none. */
    private static String capitalized(String letters) {
        return ArrayFunctions.joined(
                """
                list_transform(regexp_extract_all({0}, %s), lambda word: CASE WHEN NOT regexp_matches(word, %s) THEN word \
                WHEN starts_with(word, 'ß') THEN lower(word) ELSE upper(left(word, 1)) || lower(substr(word, 2)) END)\
                """.formatted(Template.text("(?s)[" + letters + "]+|."), Template.text("^[" + letters + "]")), "''");
    }

    private static String capitalized(String text, IntPredicate isLetter) {
        var cased = new StringBuilder(text.length());
        boolean wasLetter = false;
        for (int code : text.codePoints().toArray()) {
            int changed = wasLetter ? Character.toLowerCase(code) : Character.toUpperCase(code);
            wasLetter = isLetter.test(code);
            cased.appendCodePoint(wasLetter ? changed : code);
        }
        return cased.toString();
    }

    /** What any call means under a collation. */
    public static Call meaningOf(Call call, Ctype ctype) {
        List<Scalar> arguments = new ArrayList<>(call.arguments());
        if (call.name().equals("initcap")) {
            return new Call(initcapOf(ctype), call.arguments(), call.type());
        } else if (ctype == Ctype.ASCII && call.name().matches("lower|upper")) {
            return new Call("ascii " + call.name(), call.arguments(), call.type());
        } else if (ctype == Ctype.ASCII && call.name().equals("~~*")) {
            return new Call("~~", arguments.stream().map(Letters::lowered).toList(), call.type());
        } else if (PatternFunctions.takesPattern(call)) {
            arguments.set(1, marked(arguments.get(1), ctype));
            return new Call(call.function(), List.copyOf(arguments), call.type());
        }
        return call;
    }

    private static Scalar lowered(Scalar text) {
        return text instanceof Constant(String written, var _)
                ? Constant.text(Ascii.toLowerCase(written))
                : Scalars.call("ascii lower", text);
    }

    /** A computed pattern is marked even for the default, or else its own start could pass for a mark. */
    private static Scalar marked(Scalar pattern, Ctype ctype) {
        return pattern instanceof Constant(String written, var _) && !ctype.mustMark(written)
                ? pattern
                : Scalars.call("||", Constant.text(ctype.mark()), pattern);
    }
}
