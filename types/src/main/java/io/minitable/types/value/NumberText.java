package io.minitable.types.value;

import io.minitable.core.Spaces;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Integers, floats and numerics as text. */
final class NumberText {
    static final int MAX_INTEGER_DIGITS = 131_072;
    static final int MAX_SCALE = 16_383;

    private static final Pattern INTEGER = Pattern.compile("[+-]?[0-9]+");
    private static final Pattern DECIMAL = Pattern.compile("[+-]?([0-9]++\\.?[0-9]*+|\\.[0-9]++)(?:[eE][+-]?[0-9]++)?");
    private static final Pattern NONZERO = Pattern.compile("[1-9]");
    private static final int DOUBLE_DIGITS = 15;
    private static final int FLOAT_DIGITS = 6;

    /** Less than lies between any large float and the middle to its neighbour. */
    private static final BigDecimal NUDGE = new BigDecimal("0.1");

    private NumberText() {}

    static long parseInteger(String typeName, String text, long min, long max) {
        String digits = Spaces.trim(text);
        if (!INTEGER.matcher(digits).matches()) {
            throw BadInput.syntax(typeName, text);
        }
        try {
            long value = Long.parseLong(digits);
            if (value < min || value > max) {
                throw BadInput.range(typeName, text);
            }
            return value;
        } catch (NumberFormatException tooLong) {
            throw BadInput.range(typeName, text);
        }
    }

    static double parseDouble(String text) {
        return parseFloating("double precision", text, Double::parseDouble);
    }

    static float parseFloat(String text) {
        return (float) parseFloating("real", text, digits -> (double) Float.parseFloat(digits));
    }

    private static double parseFloating(String typeName, String text, Function<String, Double> convert) {
        Matcher decimal = DECIMAL.matcher(Spaces.trim(text));
        if (!decimal.matches()) {
            return parseNotFinite(typeName, text);
        }
        double value = convert.apply(decimal.group());
        boolean underflow = value == 0 && NONZERO.matcher(decimal.group(1)).find();
        if (underflow || Double.isInfinite(value)) {
            throw BadInput.range(typeName, text);
        }
        return value;
    }

    private static double parseNotFinite(String typeName, String text) {
        return switch (Spaces.trim(text).toLowerCase(Locale.ROOT)) {
            case "nan" -> Double.NaN;
            case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
            case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
            default -> throw BadInput.syntax(typeName, text);
        };
    }

    static BigDecimal parseNumeric(String text) {
        String digits = Spaces.trim(text);
        if (!DECIMAL.matcher(digits).matches()) {
            parseNotFinite("numeric", text);
            throw BadInput.notFinite("numeric");
        }
        if (digits.length() > MAX_INTEGER_DIGITS + MAX_SCALE) {
            throw BadInput.range("numeric", text);
        }
        try {
            BigDecimal value = new BigDecimal(digits);
            if (value.scale() > MAX_SCALE || (long) value.precision() - value.scale() > MAX_INTEGER_DIGITS) {
                throw BadInput.range("numeric", text);
            }
            return value.scale() < 0 ? value.setScale(0, RoundingMode.UNNECESSARY) : value;
        } catch (NumberFormatException hugeExponent) {
            throw BadInput.range("numeric", text);
        }
    }

    static String formatDouble(double value) {
        String shortest = Math.abs(value) < Double.MIN_NORMAL
                ? orOneDigit(value, Double.toString(value), Double::parseDouble)
                : Math.abs(value) < 0x1p53
                        ? Double.toString(value)
                        : offTheMiddle(value, Double.toString(value), Double::parseDouble);
        return formatFloating(value, shortest, DOUBLE_DIGITS);
    }

    static String formatFloat(float value) {
        String shortest = Math.abs(value) < Float.MIN_NORMAL
                ? orOneDigit(value, Float.toString(value), Float::parseFloat)
                : Math.abs(value) < 0x1p24
                        ? Float.toString(value)
                        : offTheMiddle(value, Float.toString(value), Float::parseFloat);
        return formatFloating(value, shortest, FLOAT_DIGITS);
    }

    /** Java prints two digits at least, though one can tell the smallest floats apart. */
    private static String orOneDigit(double value, String text, ToDoubleFunction<String> parse) {
        String digit = new BigDecimal(value).round(new MathContext(1)).toString();
        return value != 0 && parse.applyAsDouble(digit) == value ? digit : text;
    }

    /** The shortest digits of a large float can lie just between it and its neighbour. PostgreSQL then prints more. */
    private static String offTheMiddle(double value, String text, ToDoubleFunction<String> parse) {
        if (!Double.isFinite(value)) {
            return text;
        }
        BigDecimal digits = new BigDecimal(text).stripTrailingZeros();
        for (int count = digits.precision();
                parse.applyAsDouble(digits.add(NUDGE).toString()) != value
                        || parse.applyAsDouble(digits.subtract(NUDGE).toString()) != value;
                count++) {
            digits = new BigDecimal(value).round(new MathContext(count, RoundingMode.HALF_EVEN));
        }
        return digits.toString();
    }

    /** Java finds the shortest digits; PostgreSQL differs only in where it puts the exponent. */
    private static String formatFloating(double value, String shortest, int plainDigits) {
        if (!Double.isFinite(value)) {
            return shortest;
        }
        if (value == 0) {
            return shortest.startsWith("-") ? "-0" : "0";
        }
        if (Math.abs(value) < 1e6 && shortest.indexOf('E') < 0) {
            return shortest.endsWith(".0") ? shortest.substring(0, shortest.length() - 2) : shortest;
        }
        BigDecimal decimal = new BigDecimal(shortest).stripTrailingZeros();
        int exponent = decimal.precision() - decimal.scale() - 1;
        if (exponent >= -4 && exponent < plainDigits) {
            return decimal.toPlainString();
        }
        return decimal.scaleByPowerOfTen(-exponent).toPlainString()
                + (exponent < 0 ? "e-" : "e+")
                + (Math.abs(exponent) < 10 ? "0" : "")
                + Math.abs(exponent);
    }
}
