package io.minitable.types.value;

import io.minitable.core.Cells;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/** SQL's order of values, for the code that compares them without an engine. */
public final class ValueOrder {
    private ValueOrder() {}

    /** Both values are exact numbers, or floating ones, or of one other type. */
    @SuppressWarnings("unchecked") // The values of each other type are of one comparable class.
    public static int compare(Object one, Object other) {
        return switch (one) {
            case Double _, Float _ -> compareReals(((Number) one).doubleValue(), ((Number) other).doubleValue());
            case Number number when other instanceof Double real -> compareReals(number.doubleValue(), real);
            case Long whole when other instanceof Long otherWhole -> Long.compare(whole, otherWhole);
            case Number number -> exact(number).compareTo(exact((Number) other));
            case String text -> compareCodePoints(text, (String) other);
            case UUID _, byte[] _ -> Arrays.compareUnsigned(Cells.encode(one), Cells.encode(other));
            case Interval span -> span.lengthMicros().compareTo(((Interval) other).lengthMicros());
            case List<?> elements -> compareLists(elements, (List<?>) other);
            default -> ((Comparable<Object>) one).compareTo(other);
        };
    }

    /** NaN is above all else. Adding zero turns -0 into 0, which SQL takes as equal. */
    public static int compareReals(double one, double other) {
        return Double.compare(one + 0.0, other + 0.0);
    }

    /** A NULL element is above any other. */
    private static int compareLists(List<?> one, List<?> other) {
        for (int i = 0; i < Math.min(one.size(), other.size()); i++) {
            Object first = one.get(i);
            Object last = other.get(i);
            int order =
                    first == null || last == null ? Boolean.compare(first == null, last == null) : compare(first, last);
            if (order != 0) {
                return order;
            }
        }
        return Integer.compare(one.size(), other.size());
    }

    /** The value of an integer or a fixed-point number, in whichever class it is held. */
    public static BigDecimal exact(Number number) {
        return switch (number) {
            case BigDecimal decimal -> decimal;
            case BigInteger huge -> new BigDecimal(huge);
            default -> BigDecimal.valueOf(number.longValue());
        };
    }

    /** Java's own order, by UTF-16 units, would put an emoji before U+FFFD. */
    private static int compareCodePoints(String one, String other) {
        for (int i = 0; i < Math.min(one.length(), other.length()); i++) {
            if (one.charAt(i) != other.charAt(i)) {
                return Integer.compare(one.codePointAt(i), other.codePointAt(i));
            }
        }
        return Integer.compare(one.length(), other.length());
    }
}
