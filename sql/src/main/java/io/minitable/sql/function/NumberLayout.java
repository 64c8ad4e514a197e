package io.minitable.sql.function;

import com.google.common.base.Strings;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.tree.Scalar;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** {@code to_char} of numbers, for constant layouts of digits, commas, a point and a sign, with fixed text around them. */
final class NumberLayout {
    private static final Pattern LAYOUT = Pattern.compile(
            "(?<fill>FM|fm)?(?<before>[$€£]?)(?<leadingSign>S)?(?<whole>[90](?:[90,G]{0,30}[90])?)(?:[.D](?<fraction>[90]{1,15}))?(?<trailingSign>S|MI|PR)?(?<after>([ %]|\"[^\"\\\\]{0,99}\"){0,99})");

    /** What stands on each side of a negative number, and of any other. */
    private record Sign(String minusBefore, String plusBefore, String minusAfter, String plusAfter) {
        static Sign of(Matcher layout, boolean fill) {
            String blank = fill ? "" : " ";
            return switch (layout.group("trailingSign")) {
                case null -> new Sign("-", layout.group("leadingSign") == null ? "" : "+", "", "");
                case "S" -> new Sign("", "", "-", "+");
                case "MI" -> new Sign("", "", "-", blank);
                default -> new Sign("<", "", ">", blank);
            };
        }
    }

    private NumberLayout() {}

    static void register(Registry registry) {
        registry.define("to_char(T, text) text T=int4|int8|numeric|float8|float4", NumberLayout::format);
        registry.specialize("to_char(T, text) T=int4|int8|numeric|float8|float4", NumberLayout::inJava);
    }

    private static boolean isValid(Matcher layout) {
        return layout.matches() && (layout.group("leadingSign") == null || layout.group("trailingSign") == null);
    }

    private static @Nullable JavaBody inJava(Scalar.Call call) {
        Matcher layout =
                LAYOUT.matcher(call.arguments().getLast() instanceof Scalar.Constant(String text, var _) ? text : "");
        if (!isValid(layout)) {
            return null;
        }
        Scalar value = call.arguments().getFirst();
        int scale = Objects.requireNonNullElse(layout.group("fraction"), "").length();
        if (!value.type().is(PgType.FLOAT4) && !value.type().is(PgType.FLOAT8)) {
            return new JavaBody.Over(
                    List.of(new Scalar.Cast(value, SqlType.numeric(SqlType.MAX_DIGITS, scale))),
                    row -> laidOut(layout, row.decimal(0).abs(), row.decimal(0).signum() < 0));
        }
        double limit = Math.pow(10, (value.type().is(PgType.FLOAT4) ? 6 : 15) - scale);
        return row -> {
            JavaBody.Declined.unless(Math.abs(row.real(0)) < limit);
            BigDecimal size = new BigDecimal(Math.abs(row.real(0))).setScale(scale, RoundingMode.HALF_EVEN);
            return laidOut(layout, size, Double.compare(row.real(0), 0) < 0);
        };
    }

    /** The size has as many digits after its point as the layout has. */
    private static String laidOut(Matcher layout, BigDecimal size, boolean isNegative) {
        String whole = layout.group("whole").replace('G', ',');
        String places = size.scale() == 0 ? whole : whole + "." + layout.group("fraction");
        boolean fill = layout.group("fill") != null;
        String digits = size.unscaledValue().toString();
        char[] laid = places.toCharArray();
        int left = digits.length();
        for (int i = laid.length - 1; i >= 0; i--) {
            laid[i] = !Character.isDigit(laid[i]) ? laid[i] : left > 0 ? digits.charAt(--left) : '0';
        }
        int start = 0;
        int end = laid.length;
        while (start < whole.length() - forced(whole, size.scale() == 0)
                && (laid[start] == '0' || laid[start] == ',')) {
            start++;
        }
        while (fill && size.scale() > 0 && laid[end - 1] == '0' && places.charAt(end - 1) == '9') {
            end--;
        }
        String number = left > 0 ? places.replaceAll("[90]", "#") : new String(laid, start, end - start);
        Sign sign = Sign.of(layout, fill);
        String signed = (isNegative ? sign.minusBefore : sign.plusBefore) + (number.equals(".") ? "0." : number);
        return layout.group("before")
                + Strings.padStart(signed, fill ? 0 : sign.minusBefore.length() + places.length(), ' ')
                + (isNegative ? sign.minusAfter : sign.plusAfter)
                + layout.group("after").replace("\"", "");
    }

    /** How many places before the point are shown even if they are leading zeros. */
    private static int forced(String whole, boolean keepsZero) {
        return whole.contains("0") ? whole.length() - whole.indexOf('0') : keepsZero ? 1 : 0;
    }

    private static String format(Invocation call) {
        Matcher layout = LAYOUT.matcher(call.text(1));
        if (!isValid(layout)) {
            throw Errors.unsupported(
                    "the number layout \"" + call.text(1) + "\"", "Use FM, 9, 0, commas, one point, and S, MI or PR.");
        }
        String whole = layout.group("whole").replace('G', ',');
        String fraction = Objects.requireNonNullElse(layout.group("fraction"), "");
        boolean fill = layout.group("fill") != null;
        int digits = whole.replace(",", "").length();
        String wholeDigits = "split_part(ltrim({0}, '-'), '.', 1)";
        String number = "regexp_replace(" + grouped(wholeDigits, whole, fraction.isEmpty())
                + fractionSql(fraction, fill) + ", '^\\.$', '0.')";
        String overflow = "'" + (whole + (fraction.isEmpty() ? "" : "." + fraction)).replaceAll("[90]", "#") + "'";
        Sign sign = Sign.of(layout, fill);
        String chosen = bySign(sign.minusBefore, sign.plusBefore) + " || CASE WHEN length(" + wholeDigits + ") > "
                + digits + " THEN " + overflow + " ELSE " + number + " END";
        int width = sign.minusBefore.length() + whole.length() + (fraction.isEmpty() ? 0 : fraction.length() + 1);
        return Template.fill(
                "(" + Template.text(layout.group("before")) + " || "
                        + (fill ? chosen : "lpad(" + chosen + ", " + width + ", ' ')") + " || "
                        + bySign(sign.minusAfter, sign.plusAfter) + " || "
                        + Template.text(layout.group("after").replace("\"", "")) + ")",
                rounded(call, fraction.length()));
    }

    private static String bySign(String negative, String otherwise) {
        return "CASE WHEN starts_with({0}, '-') THEN '" + negative + "' ELSE '" + otherwise + "' END";
    }

    private static String rounded(Invocation call, int scale) {
        Scalar value = call.argument(0);
        if (value.type().is(PgType.FLOAT4) || value.type().is(PgType.FLOAT8)) {
            int wholeDigits = (value.type().is(PgType.FLOAT4) ? 6 : 15) - scale;
            return call.fill("CASE WHEN abs({0}) >= 1e" + wholeDigits + " THEN "
                    + Template.error("0A000", "to_char of more digits than a float holds is not supported")
                    + " ELSE printf('%." + scale + "f', CAST({0} AS DOUBLE)) END");
        }
        return call.printer()
                .apply(Scalars.cast(Scalars.cast(value, SqlType.numeric(SqlType.MAX_DIGITS, scale)), SqlType.TEXT));
    }

    /** Lays the digits into the places, and then drops the leading ones that the layout does not force. */
    private static String grouped(String digits, String whole, boolean keepsZero) {
        int places = whole.replace(",", "").length();
        int forced = forced(whole, keepsZero);
        String padded = "lpad(" + digits + ", " + places + ", '0')";
        StringJoiner laid = new StringJoiner(" || ',' || ");
        int start = 1;
        for (String group : whole.split(",", -1)) {
            laid.add("substr(" + padded + ", " + start + ", " + group.length() + ")");
            start += group.length();
        }
        return "regexp_replace(" + laid + ", '^[0,]{{0," + (whole.length() - forced) + "}', '')";
    }

    private static String fractionSql(String fraction, boolean fill) {
        if (fraction.isEmpty()) {
            return "";
        }
        int optional = fill ? fraction.length() - fraction.lastIndexOf('0') - 1 : 0;
        return " || '.' || regexp_replace(split_part({0}, '.', 2), '0{{0," + optional + "}$', '')";
    }
}
