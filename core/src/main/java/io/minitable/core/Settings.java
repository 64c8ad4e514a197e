package io.minitable.core;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A node's {@code --set name=value} options. A name starts with the part of the node that reads it, as in
 * {@code tablet.cache_bytes}. Parts read all of theirs at start, so a name that nobody read is a typing mistake.
 */
public final class Settings {
    private static final Pattern QUANTITY = Pattern.compile("(\\d+) ?([a-z]*)");
    private static final Map<String, Long> BYTES =
            Map.of("", 1L, "b", 1L, "kb", 1L << 10, "mb", 1L << 20, "gb", 1L << 30);
    private static final Map<String, Long> MICROS =
            Map.of("us", 1L, "ms", 1_000L, "s", 1_000_000L, "min", 60_000_000L, "h", 3_600_000_000L);
    private static final Map<String, Boolean> FLAGS = Map.of("on", true, "true", true, "off", false, "false", false);

    private final Map<String, String> values;
    private final Set<String> namesRead;
    private final boolean takesZero;

    public Settings(Map<String, String> values) {
        this(Map.copyOf(values), ConcurrentHashMap.newKeySet(), false);
    }

    private Settings(Map<String, String> values, Set<String> namesRead, boolean takesZero) {
        this.values = values;
        this.namesRead = namesRead;
        this.takesZero = takesZero;
    }

    public static Settings defaults() {
        return new Settings(Map.of());
    }

    /** For a quantity of which none makes sense, such as a delay. A period, pace or capacity of zero would stall the node. */
    public Settings orZero() {
        return new Settings(values, namesRead, true);
    }

    public String text(String name, String fallback) {
        return read(name, fallback, "text", text -> text);
    }

    public int count(String name, int fallback) {
        return read(name, fallback, "a whole number", text -> Math.toIntExact(quantity(name, text, Map.of("", 1L))));
    }

    public boolean flag(String name, boolean fallback) {
        return read(name, fallback, "on or off", text -> choose(FLAGS, text));
    }

    public long bytes(String name, long fallback) {
        return read(name, fallback, "a size such as 64MB", text -> quantity(name, text, BYTES));
    }

    public Duration duration(String name, Duration fallback) {
        return read(
                name,
                fallback,
                "a time such as 100ms, 5s or 2min",
                text -> Duration.of(quantity(name, text, MICROS), ChronoUnit.MICROS));
    }

    /** The names that were given and never read. */
    public SortedSet<String> unread() {
        SortedSet<String> names = new TreeSet<>(values.keySet());
        names.removeAll(namesRead);
        return names;
    }

    private <T> T read(String name, T fallback, String expected, Function<String, T> parser) {
        namesRead.add(name);
        String text = values.get(name);
        try {
            return text == null ? fallback : parser.apply(text);
        } catch (IllegalArgumentException | ArithmeticException invalid) {
            throw SqlState.CONFIGURATION_ERROR.error(
                    "setting " + name + " must be " + expected + ", not \"" + text + "\"");
        }
    }

    private long quantity(String name, String text, Map<String, Long> units) {
        Matcher matcher = QUANTITY.matcher(text.toLowerCase(Locale.ROOT));
        if (!matcher.matches()) {
            throw new IllegalArgumentException(text);
        }
        long quantity = Math.multiplyExact(Long.parseLong(matcher.group(1)), choose(units, matcher.group(2)));
        if (quantity == 0 && !takesZero) {
            throw SqlState.CONFIGURATION_ERROR.error("setting " + name + " must be above zero");
        }
        return quantity;
    }

    private static <T> T choose(Map<String, T> choices, String text) {
        T choice = choices.get(text);
        if (choice == null) {
            throw new IllegalArgumentException(text);
        }
        return choice;
    }
}
