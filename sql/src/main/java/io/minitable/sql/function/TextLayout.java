package io.minitable.sql.function;

import io.minitable.core.ClusterVersion;
import io.minitable.core.SqlState;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** {@code format}, with a constant layout. */
final class TextLayout {
    private static final Pattern FORMAT_PART = Pattern.compile("%([0-9]{1,4}\\$)?(-?[1-9][0-9]{0,2})?([sIL%]?)|[^%]+");

    /** The generated columns of earlier releases go without the check. */
    static final ClusterVersion NAME_CHECK_SINCE = new ClusterVersion(5);

    private TextLayout() {}

    static void register(Registry registry) {
        registry.expand("format(text) text", TextLayout::format);
        registry.expand("format(text, any...) text", TextLayout::format);
        // A negative width pads on the right, and no width cuts.
        registry.define(
                "in width(text, int4) text",
                "CASE WHEN length({0}) >= abs({1}) THEN {0} WHEN {1} < 0 THEN rpad({0}, -{1}, ' ') ELSE lpad({0}, {1}, ' ') END");
    }

    static void registerNameCheck(Registry registry) {
        registry.defineLenient(
                "checked name(text) text",
                call -> call.fill("CASE WHEN {0} IS NULL THEN "
                        + Template.error("22004", "null values cannot be formatted as an SQL identifier")
                        + " ELSE {0} END"));
    }

    private static Scalar format(Typing typing, List<Scalar> arguments) {
        if (arguments.getFirst() instanceof Scalar.Parameter) {
            return arguments.getFirst();
        } else if (!(arguments.getFirst() instanceof Constant(String layout, var _))) {
            throw Errors.unsupported("format with a layout that is not a constant");
        } else {
            List<Scalar> texts = arguments.stream()
                    .skip(1)
                    .map(value -> TextFunctions.output(typing, value))
                    .toList();
            return Scalars.usingAll(texts, once -> filled(typing, layout, once));
        }
    }

    private static Scalar filled(Typing typing, String layout, List<Scalar> texts) {
        List<Scalar> parts = new ArrayList<>(List.of(Constant.text("")));
        int position = 0;
        for (Matcher part = FORMAT_PART.matcher(layout); part.find(); ) {
            if (part.group(3) == null || part.group().equals("%%")) {
                parts.add(Constant.text(part.group(3) == null ? part.group() : "%"));
                continue;
            }
            position = part.group(1) == null
                    ? position + 1
                    : Integer.parseInt(part.group(1).replace("$", ""));
            if (position < 1 || position > texts.size()) {
                throw SqlState.INVALID_PARAMETER_VALUE.error("too few arguments for format()");
            }
            Scalar text = formatted(typing, part.group(3), texts.get(position - 1));
            parts.add(
                    part.group(2) == null
                            ? text
                            : typing.call(
                                    "in width",
                                    typing.call("concat", text),
                                    Scalars.integer(Integer.parseInt(part.group(2)))));
        }
        return typing.call("concat", parts);
    }

    private static Scalar formatted(Typing typing, String conversion, Scalar text) {
        return switch (conversion) {
            case "s" -> text;
            case "I" ->
                typing.call(
                        "quote_ident",
                        typing.clusterVersion().isAtLeast(NAME_CHECK_SINCE) ? typing.call("checked name", text) : text);
            case "L" -> typing.call("quote_nullable", text);
            default -> throw Errors.unsupported("a format specifier other than %s, %I and %L");
        };
    }
}
