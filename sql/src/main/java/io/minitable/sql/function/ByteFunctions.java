package io.minitable.sql.function;

import io.minitable.sql.syntax.Errors;
import io.minitable.sql.tree.Scalar.Constant;
import java.util.Locale;

/** Functions on {@code bytea}. */
final class ByteFunctions {
    private ByteFunctions() {}

    static void register(Registry registry) {
        registry.same("md5(T) text T=text|bytea");
        registry.define("length,octet_length(bytea) int4", "octet_length({0})");
        registry.define(
                "get_byte(bytea, int4) int4",
                "CASE WHEN {1} < 0 OR {1} >= octet_length({0}) THEN "
                        + Template.error("2202E", "byte index out of range")
                        + " ELSE CAST('0x' || substr(hex({0}), 2 * {1} + 1, 2) AS INTEGER) END");
        registry.define(
                "substr,substring(bytea, int4, int4) bytea",
                call -> "unhex("
                        + call.printer()
                                .apply(Scalars.call(
                                        "substr",
                                        Scalars.call("encode", call.argument(0), Constant.text("hex")),
                                        Scalars.call(
                                                "-",
                                                Scalars.call("*", call.argument(1), Scalars.integer(2)),
                                                Scalars.integer(1)),
                                        Scalars.call("*", call.argument(2), Scalars.integer(2))))
                        + ")");
        registry.define("sha256(bytea) bytea", "unhex(sha256({0}))");
        registry.define(
                "encode(bytea, text) text",
                call -> call.fill(
                        switch (call.text(1).toLowerCase(Locale.ROOT)) {
                            case "hex" -> "lower(hex({0}))";
                            case "base64" -> "regexp_replace(base64({0}), '.{{75}[^=]', '\\0' || chr(10), 'g')";
                            default -> throw Errors.unsupported("an encoding other than hex and base64");
                        }));
        registry.define(
                "decode(text, text) bytea",
                call -> call.fill(
                        switch (call.text(1).toLowerCase(Locale.ROOT)) {
                            case "hex" ->
                                "CASE WHEN length({0}) % 2 = 1 THEN "
                                        + Template.error("22023", "invalid hexadecimal data: odd number of digits")
                                        + " ELSE unhex({0}) END";
                            case "base64" -> "from_base64(regexp_replace({0}, '\\s', '', 'g'))";
                            default -> throw Errors.unsupported("an encoding other than hex and base64");
                        }));
        registry.define("convert_to(text, text) bytea", call -> utf8(call, "encode({0})"));
        registry.define("convert_from(bytea, text) text", call -> utf8(call, "decode({0})"));
    }

    private static String utf8(Invocation call, String template) {
        if (!call.text(1).matches("(?i)utf-?8")) {
            throw Errors.unsupported("an encoding other than UTF8");
        }
        return call.fill(template);
    }
}
