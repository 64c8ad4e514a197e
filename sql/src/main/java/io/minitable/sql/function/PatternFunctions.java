package io.minitable.sql.function;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Pattern;

/** {@code LIKE}, {@code SIMILAR TO} and regular expressions. {@code SIMILAR TO} needs a constant pattern. */
final class PatternFunctions {
    private static final Pattern TAKING_PATTERNS = Pattern.compile("~\\*?|substring|(nth )?regexp_.*");

    private PatternFunctions() {}

    static void register(Registry registry) {
        registry.define("~~,~~*(text, text) bool", PatternFunctions::like);
        define(
                registry,
                "~(text, text) bool",
                call -> Regex.of(call.text(1), "").matches(call));
        define(
                registry,
                "~*(text, text) bool",
                call -> Regex.of(call.text(1), "i").matches(call));
        for (String operator : List.of("~~", "~~*", "~", "~*")) {
            registry.expand(
                    operator + "(bpchar, text) bool",
                    (typing, arguments) -> typing.call(
                            operator, TextFunctions.withPadding(arguments.getFirst()), arguments.getLast()));
            registry.expand(
                    "!" + operator + "(T, text) bool T=text|bpchar",
                    (typing, arguments) -> typing.call("not", typing.call(operator, arguments)));
        }
        rewriting(registry, "like_escape", PatternFunctions::withBackslashEscapes);
        rewriting(registry, "similar_to_escape", PatternFunctions::similarToRegex);
        for (String flags : List.of("", ", text")) {
            define(
                    registry,
                    "regexp_like(text, text" + flags + ") bool",
                    call -> regex(call, 2).matches(call));
            define(registry, "regexp_replace(text, text, text" + flags + ") text", PatternFunctions::replace);
            define(
                    registry,
                    "regexp_match(text, text" + flags + ") _text",
                    call -> call.fill(regex(call, 2).allGroups() + "[1]"));
            define(
                    registry,
                    "regexp_split_to_array(text, text" + flags + ") _text",
                    call -> call.fill(regex(call, 2).split()));
            registry.expand(
                    "regexp_split_to_table(text, text" + flags + ") text",
                    (typing, arguments) -> typing.call("unnest", typing.call("regexp_split_to_array", arguments)));
            define(
                    registry,
                    "regexp_matches(text, text" + flags + ") _text",
                    call -> call.fill(
                            call.textOr(2, "").contains("g")
                                    ? regex(call, 2).repeatedly().allGroups()
                                    : regex(call, 2).allGroups() + "[1:1]"));
        }
        define(registry, "substring(text, text) text", call -> {
            Regex regex = regex(call, 2);
            return call.fill(regex.first(Math.min(regex.groups(), 1)));
        });
        define(
                registry,
                "regexp_substr(text, text) text",
                call -> call.fill(regex(call, 2).first(0)));
        for (String rest : List.of("", ", text", ", text, int4")) {
            define(registry, "regexp_substr(text, text, int4, int4" + rest + ") text", PatternFunctions::occurrence);
        }
        define(
                registry,
                "regexp_count(text, text) int4",
                call -> call.fill("len(" + regex(call, 2).repeatedly().all(0) + ")"));
        for (String rest : List.of(
                "",
                ", int4",
                ", int4, int4",
                ", int4, int4, int4",
                ", int4, int4, int4, text",
                ", int4, int4, int4, text, int4")) {
            registry.define("regexp_instr(text, text" + rest + ") int4", PatternFunctions::inWorker);
        }
        for (String rest : List.of("", ", int4", ", int4, text")) {
            registry.define("nth regexp_replace(text, text, text, int4" + rest + ") text", PatternFunctions::inWorker);
            registry.alias("regexp_replace(text, text, text, int4" + rest + ") text", "nth regexp_replace");
        }
        for (String signature : List.of(
                "regexp_count(text, text, int4) int4",
                "regexp_count(text, text, int4, text) int4",
                "regexp_substr(text, text, int4) text")) {
            registry.define(signature, PatternFunctions::inWorker);
        }
    }

    /** Whether the second argument is a regular expression. */
    static boolean takesPattern(Scalar.Call call) {
        return TAKING_PATTERNS.matcher(call.name()).matches()
                && call.arguments().size() > 1
                && call.arguments().get(1).type().is(PgType.TEXT);
    }

    /** RE2 is several times faster, and so takes each call whose SQL for it is not refused. */
    private static void define(Registry registry, String signature, Function<Invocation, String> inRe2) {
        registry.define(signature, written -> {
            // The arguments are printed first, and once, since a refusal of theirs is final.
            List<String> printed = written.sql();
            var call = new Invocation(
                    written.name(),
                    written.arguments(),
                    written.type(),
                    argument -> printed.get(written.arguments().indexOf(argument)));
            try {
                return inRe2.apply(call);
            } catch (MinitableException refusal) {
                if (!refusal.is(SqlState.FEATURE_NOT_SUPPORTED)) {
                    throw refusal;
                }
                return inWorker(call);
            }
        });
    }

    private static String inWorker(Invocation call) {
        if (call.argument(1) instanceof Constant(String pattern, var _)) {
            var _ = Regex.posix(pattern, "");
        }
        String sql = InWorker.PATTERN.call(call);
        return call.name().equals("regexp_matches")
                ? "list_transform(" + sql + ", lambda found: " + ArrayFunctions.ofStrings("found", "item") + ")"
                : sql;
    }

    /** After the pattern come a start, an occurrence, flags and a group. */
    private static String occurrence(Invocation call) {
        if (!call.constant(2).equals(1)) {
            throw Errors.unsupported("regexp_substr with a start other than 1", "Apply it to substr(text, start).");
        }
        int occurrence = (Integer) call.constant(3);
        int group = call.arguments().size() > 5 ? (Integer) call.constant(5) : 0;
        if (occurrence < 1 || group < 0) {
            throw SqlState.INVALID_PARAMETER_VALUE.error("invalid occurrence or group for regexp_substr");
        }
        Regex regex = occurrence == 1 ? regex(call, 4) : regex(call, 4).repeatedly();
        return group > Math.max(regex.groups(), 1)
                ? Literals.cast("NULL", SqlType.TEXT)
                : call.fill(regex.all(Math.min(group, regex.groups())) + "[" + occurrence + "]");
    }

    private static Regex regex(Invocation call, int flagsIndex) {
        return Regex.of(call.text(1), Regex.optionsIn(call.name(), call.textOr(flagsIndex, "")));
    }

    /** Without an escape clause DuckDB turns simple patterns into prefix and substring tests. */
    private static String like(Invocation call) {
        boolean plain = call.argument(1) instanceof Constant(String pattern, var _) && !pattern.contains("\\");
        return call.fill(
                "({0} " + (call.name().equals("~~") ? "LIKE" : "ILIKE") + " {1}" + (plain ? ")" : " ESCAPE '\\')"));
    }

    /** A function that rewrites a constant pattern during binding, given its escape character or -1. */
    private static void rewriting(Registry registry, String name, BiFunction<String, Integer, String> rewrite) {
        registry.expand(name + "(text, text) text", (_, arguments) -> {
            if (arguments.stream().anyMatch(Scalars::isNull)) {
                return new Constant(null, SqlType.TEXT);
            } else if (arguments.getLast() instanceof Constant(String escape, var _)) {
                if (escape.codePointCount(0, escape.length()) > 1) {
                    throw new SqlState("22025").error("invalid escape string", "It must be empty or one character.");
                } else if (arguments.getFirst() instanceof Constant(String pattern, var _)) {
                    return Constant.text(rewrite.apply(pattern, escape.isEmpty() ? -1 : escape.codePointAt(0)));
                } else if (escape.equals("\\") && name.equals("like_escape")) {
                    return arguments.getFirst();
                }
            }
            return new Scalar.Call("computed pattern", arguments, SqlType.TEXT);
        });
        registry.define("computed pattern(text, text) text", _ -> {
            throw Errors.unsupported("ESCAPE or SIMILAR TO with a pattern that is not a constant");
        });
    }

    private static String withBackslashEscapes(String pattern, int escape) {
        StringBuilder result = new StringBuilder();
        boolean escaped = false;
        for (int character : pattern.codePoints().toArray()) {
            boolean starts = !escaped && character == escape;
            result.append(starts ? "\\" : character == '\\' && !escaped ? "\\\\" : Character.toString(character));
            escaped = starts;
        }
        return result.toString();
    }

    private static String similarToRegex(String pattern, int escape) {
        StringBuilder regex = new StringBuilder("^(?:");
        boolean escaped = false;
        boolean inClass = false;
        for (int character : pattern.codePoints().toArray()) {
            String text = Character.toString(character);
            if (escaped) {
                regex.append('\\').append(text);
            } else if (character != escape) {
                regex.append(
                        switch (text) {
                            case "\\" -> "\\\\";
                            case "%" -> inClass ? text : ".*";
                            case "_" -> inClass ? text : ".";
                            case ".", "^", "$" -> inClass ? text : "\\" + text;
                            default -> text;
                        });
                inClass = character == '[' || (inClass && character != ']');
            }
            escaped = !escaped && character == escape;
        }
        return regex.append(")$").toString();
    }

    private static String replace(Invocation call) {
        boolean global = call.textOr(3, "").contains("g");
        Regex regex = global && !call.argument(2).equals(Constant.text(""))
                ? regex(call, 3).repeatedly()
                : regex(call, 3);
        String replacement = call.argument(2) instanceof Constant(String text, var _)
                ? Template.text(regex.replacement(text))
                : "CASE WHEN contains({2}, '\\') THEN "
                        + Template.error("0A000", "a computed replacement with a backslash is not supported")
                        + " ELSE {2} END";
        String start = "regexp_replace({0}, " + regex.forExtraction() + ", " + replacement;
        String template = start + (global ? ", 'g')" : ")");
        long copies = call.argument(2) instanceof Constant(String text, var _) ? Regex.mostCopies(text) : 0;
        return call.fill(
                global || copies > 1
                        ? TextFunctions.boundedReplacement(
                                call, template, global ? "len(" + regex.all(0) + ")" : "1", copies)
                        : template);
    }
}
