package io.minitable.gateway.settings;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableBiMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a client carries through PgBouncer, which remembers five reported settings for each client and knows no others. So Minitable's
 * ride in the report of {@code DateStyle}, of which drivers read only the start: {@code ISO, MDY|1%||||||||}.
 *
 * <p>PgBouncer drops a value of more than 125 bytes. So they go by position, each {@linkplain KnownSettings#SWITCHES switch} takes one
 * character, and numbers that only a gateway reads are in base 36. A {@code max_error} follows the rate, as in {@code auto~2%},
 * and a {@code client_min_messages} that hides notices follows the switches, as its first letter.
 * The last two places hold what the server keeps for a client: its last
 * watermark, followed by the lead of its highest if that has one, and its receipt. A last watermark of 0 is none.
 *
 * @param values those that the client has set
 * @param receipt for its writes in doubt, or 0
 */
record PooledSettings(
        String dateStyle, Map<String, String> values, OptionalLong lastWatermark, long highestLead, long receipt) {
    static final String CARRIER = "DateStyle";

    private static final String SEPARATOR = "|";
    private static final String BEFORE_MAX_ERROR = "~";
    private static final int RADIX = Character.MAX_RADIX;

    /** How a timestamp that was set to nothing is told from one that was not set. */
    private static final String NONE = "none";

    /** A switch that was not set. Otherwise its character is the index of its choice. */
    private static final char UNSET = '-';

    private static final List<String> SPELLED = List.of(
            KnownSettings.SAMPLE,
            KnownSettings.MAX_STALENESS,
            KnownSettings.ON_STALE,
            KnownSettings.MIN_WATERMARK,
            KnownSettings.READ_AT,
            KnownSettings.ALLOW_LARGE_SCANS);

    private static final ImmutableBiMap<String, String> QUIET_LEVELS = ImmutableBiMap.of("w", "warning", "e", "error");

    static final List<String> CARRIED = Stream.concat(
                    Stream.concat(SPELLED.stream(), Stream.of(KnownSettings.MAX_ERROR)),
                    KnownSettings.SWITCHES.stream().map(KnownSettings.Switch::name))
            .toList();

    private static final String LAST_PLACES = "(?:([0-9]{1,18})(?:[+]([0-9a-z]{1,11}))?)?[|]([0-9a-z]{1,11})?";

    private static final Pattern REPORT = Pattern.compile(
            "((?:[^|]*[|]){%d})([-01][-012][-01][01]?)?([we])?[|]%s".formatted(1 + SPELLED.size(), LAST_PLACES));

    /** An optional suffix. Other poolers set a report back in their own spelling, which must work if the client has set nothing of Minitable's. */
    static final String SUFFIX_WITHOUT_SETTINGS = "(?:[|]{" + (SPELLED.size() + 1) + "}[we]?[|]" + LAST_PLACES + ")?";

    /** Whether it is a client's own spelling of the date style, which has taken the place of its pool's report. */
    boolean isBare() {
        return !dateStyle.equals(KnownSettings.DATE_STYLE)
                && values.isEmpty()
                && lastWatermark.isEmpty()
                && receipt == 0;
    }

    /** What the client is told of a setting with this value. */
    static String reported(String name, String value, SessionSettings settings) {
        if (!name.equals(CARRIER)) {
            return value;
        }
        Map<String, String> session = settings.snapshot().session();
        List<String> parts = new ArrayList<>();
        SPELLED.forEach(
                carried -> parts.add("".equals(session.get(carried)) ? NONE : session.getOrDefault(carried, "")));
        if (session.containsKey(KnownSettings.MAX_ERROR)) {
            parts.set(0, parts.getFirst() + BEFORE_MAX_ERROR + session.get(KnownSettings.MAX_ERROR));
        }
        parts.add(switches(session) + quietLevel(settings));
        parts.add(watermarks(settings));
        parts.add(settings.receipt() == 0 ? "" : Long.toString(settings.receipt(), RADIX));
        return parts.stream().allMatch(String::isEmpty) ? value : value + SEPARATOR + String.join(SEPARATOR, parts);
    }

    private static String switches(Map<String, String> session) {
        String packed = KnownSettings.SWITCHES.stream()
                .map(each -> session.containsKey(each.name())
                        ? Integer.toString(each.choices().indexOf(session.get(each.name())))
                        : Character.toString(UNSET))
                .collect(Collectors.joining());
        return packed.chars().allMatch(choice -> choice == UNSET) ? "" : packed;
    }

    private static String quietLevel(SessionSettings settings) {
        String level = settings.snapshot().session().getOrDefault(KnownSettings.MIN_MESSAGES, "");
        return QUIET_LEVELS.inverse().getOrDefault(level, "");
    }

    private static String watermarks(SessionSettings settings) {
        String last = settings.get(KnownSettings.LAST_WATERMARK);
        long base = last.isEmpty() ? 0 : Long.parseLong(last);
        return settings.highestWatermark() <= base
                ? last
                : base + "+" + Long.toString(settings.highestWatermark() - base, RADIX);
    }

    /** Empty if no gateway could have reported it. */
    static Optional<PooledSettings> parse(String report) {
        if (!report.contains(SEPARATOR)) {
            return Optional.of(new PooledSettings(report, Map.of(), OptionalLong.empty(), 0, 0));
        }
        Matcher parts = REPORT.matcher(report);
        if (!parts.matches()) {
            return Optional.empty();
        }
        List<String> spelled = new ArrayList<>(Splitter.on(SEPARATOR).splitToList(parts.group(1)));
        Map<String, String> values = new LinkedHashMap<>();
        List<String> rateAndError = Splitter.on(BEFORE_MAX_ERROR).limit(2).splitToList(spelled.get(1));
        spelled.set(1, rateAndError.getFirst());
        if (rateAndError.size() > 1) {
            values.put(KnownSettings.MAX_ERROR, rateAndError.getLast());
        }
        for (int i = 0; i < SPELLED.size(); i++) {
            if (!spelled.get(i + 1).isEmpty()) {
                values.put(SPELLED.get(i), spelled.get(i + 1));
            }
        }
        for (int i = 0; parts.group(2) != null && i < parts.group(2).length(); i++) {
            char choice = parts.group(2).charAt(i);
            if (choice != UNSET) {
                KnownSettings.Switch each = KnownSettings.SWITCHES.get(i);
                values.put(each.name(), each.choices().get(choice - '0'));
            }
        }
        Optional.ofNullable(QUIET_LEVELS.get(parts.group(3)))
                .ifPresent(level -> values.put(KnownSettings.MIN_MESSAGES, level));
        return Optional.of(new PooledSettings(
                spelled.getFirst(),
                values,
                parts.group(4) == null ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(parts.group(4))),
                parts.group(5) == null ? 0 : Long.parseLong(parts.group(5), RADIX),
                parts.group(6) == null ? 0 : Long.parseLong(parts.group(6), RADIX)));
    }
}
