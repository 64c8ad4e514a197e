package io.minitable.core;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How the values of one kind of setting are written.
 *
 * @param expected for errors, as in "must be a size such as 64MB"
 * @param parser gives nothing for a text of another form
 * @param printer gives a text that the parser reads back, in the largest unit that divides the value
 */
record Measure<T>(String expected, Function<String, Optional<T>> parser, Function<T, String> printer) {
    private static final Pattern QUANTITY = Pattern.compile("(\\d+) ?([a-zA-Z]*)");
    private static final Map<String, Long> BYTES =
            Map.of("B", 1L, "kB", 1L << 10, "MB", 1L << 20, "GB", 1L << 30, "TB", 1L << 40);
    private static final Map<String, Long> MICROS = Map.of(
            "us", 1L, "ms", 1_000L, "s", 1_000_000L, "min", 60_000_000L, "h", 3_600_000_000L, "d", 86_400_000_000L);
    private static final Map<String, Boolean> FLAGS = Map.of("on", true, "true", true, "off", false, "false", false);

    static final Measure<String> TEXT = new Measure<>("text", Optional::of, text -> text);
    static final Measure<Boolean> FLAG = new Measure<>(
            "on or off",
            text -> Optional.ofNullable(FLAGS.get(text.toLowerCase(Locale.ROOT))),
            isOn -> isOn ? "on" : "off");
    static final Measure<Integer> COUNT = new Measure<>(
            "a whole number",
            text -> quantity(text, Map.of("", 1L))
                    .filter(count -> count <= Integer.MAX_VALUE)
                    .map(Long::intValue),
            String::valueOf);
    static final Measure<Long> SIZE = new Measure<>(
            "a size such as 64MB",
            text -> quantity(text, BYTES).or(() -> quantity(text, Map.of("", 1L))),
            bytes -> print(bytes, BYTES, "B"));
    static final Measure<Duration> TIME = new Measure<>(
            "a time such as 100ms, 5s or 2min",
            text -> quantity(text, MICROS).map(micros -> Duration.of(micros, ChronoUnit.MICROS)),
            time -> print(TimeUnit.MICROSECONDS.convert(time), MICROS, "s"));

    T parse(String name, String text, SqlState refusal) {
        return parser.apply(text)
                .orElseThrow(
                        () -> refusal.error("setting " + name + " must be " + expected + ", not \"" + text + "\""));
    }

    private static Optional<Long> quantity(String text, Map<String, Long> units) {
        Matcher matcher = QUANTITY.matcher(text);
        if (!matcher.matches()) {
            return Optional.empty();
        }
        try {
            return units.entrySet().stream()
                    .filter(unit -> unit.getKey().equalsIgnoreCase(matcher.group(2)))
                    .findAny()
                    .map(unit -> Math.multiplyExact(Long.parseLong(matcher.group(1)), unit.getValue()));
        } catch (NumberFormatException | ArithmeticException tooLarge) {
            return Optional.empty();
        }
    }

    private static String print(long quantity, Map<String, Long> units, String unitOfZero) {
        return units.entrySet().stream()
                .filter(unit -> quantity != 0 && quantity % unit.getValue() == 0)
                .max(Map.Entry.comparingByValue())
                .map(unit -> quantity / unit.getValue() + unit.getKey())
                .orElse("0" + unitOfZero);
    }
}
