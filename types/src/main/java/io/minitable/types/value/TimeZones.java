package io.minitable.types.value;

import com.google.common.base.Strings;
import com.google.common.collect.Sets;
import com.google.common.io.Resources;
import io.minitable.core.SqlState;
import io.minitable.types.time.Regions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's names for time zones. */
public final class TimeZones {
    private static final Pattern HOURS = Pattern.compile("[+-]?[0-9]{1,2}(\\.[0-9]{1,4})?");
    private static final Pattern POSIX =
            Pattern.compile("([a-z]{3,}|<[^>]*>)?([+-]?)([0-9]{1,2})(?::([0-9]{2}))?(?::([0-9]{2}))?");
    private static final int QUARTER_HOUR_SECONDS = 900;

    private static final Map<String, Integer> ABBREVIATION_MINUTES =
            abbreviations("z 0 utc 0 gmt 0 ut 0 wet 0 west 60 bst 60 cet 60 cest 120 met 60 mest 120 eet 120 eest 180"
                    + " jst 540 kst 540 hkt 480 aest 600 aedt 660 nzst 720 nzdt 780 est -300"
                    + " edt -240 cst -360 cdt -300 mst -420 mdt -360 pst -480 pdt -420 hst -600");

    private static final Set<String> ABBREVIATIONS = Sets.union(ABBREVIATION_MINUTES.keySet(), Set.of("msk", "sgt"));

    /** What an abbreviation means to a session in one of these zones, which have used it themselves. */
    private record LocalMeaning(String abbreviation, String meaning, String zones) {}

    private static final String CHINA = "Asia/(Shanghai|Chongqing|Chungking|Harbin|Macao|Macau|Taipei)|PRC|ROC";
    private static final String CUBA = "America/Havana|Cuba";
    private static final List<LocalMeaning> LOCAL_MEANINGS = List.of(
            new LocalMeaning("cst", "+08", CHINA),
            new LocalMeaning("cdt", "+09", CHINA),
            new LocalMeaning("cst", "-05", CUBA),
            new LocalMeaning("cdt", "-04", CUBA),
            new LocalMeaning("pst", "+08", "Asia/Manila"),
            new LocalMeaning("pdt", "+09", "Asia/Manila"),
            new LocalMeaning("mst", "+03:31:19", "Europe/Moscow|W-SU"),
            new LocalMeaning("bst", "-11", "America/(Adak|Atka|Nome)|US/Aleutian"),
            new LocalMeaning("bst", "-03:19:18", "Atlantic/Bermuda"),
            new LocalMeaning("bst", "-03:32:36", "America/La_Paz"),
            new LocalMeaning("hst", "HST/Honolulu", "Pacific/(Honolulu|Johnston)|US/Hawaii|HST"),
            new LocalMeaning("kst", "KST/Seoul", "Asia/Seoul|ROK"),
            new LocalMeaning("kst", "KST/Pyongyang", "Asia/Pyongyang"),
            new LocalMeaning("nzst", "NZST/Auckland", "Pacific/Auckland|NZ|Antarctica/(McMurdo|South_Pole)"),
            new LocalMeaning("msk", "MSK/Simferopol", "Europe/Simferopol"),
            new LocalMeaning(
                    "msk",
                    "+03",
                    "Europe/(Chisinau|Kaliningrad|Kiev|Kyiv|Minsk|Riga|Tallinn|Tiraspol|Uzhgorod|Vilnius|Zaporozhye)"));

    /** For an abbreviation such as {@code -03}, the zones that have used it. */
    private static final Properties NUMERIC_ABBREVIATIONS = numericAbbreviations();

    private TimeZones() {}

    /** Reads the setting {@code TimeZone}. One in POSIX's form defines its abbreviation, which an offset alone has in its own digits. */
    public static ZoneId parse(String name) {
        String lower = name.trim().toLowerCase(Locale.ROOT);
        Matcher posix = POSIX.matcher(lower);
        ZoneId zone = zone(name);
        if (!(zone instanceof ZoneOffset offset) || HOURS.matcher(lower).matches() || !posix.matches()) {
            return zone;
        }
        String label = Strings.nullToEmpty(posix.group(1)).replaceAll("[<>]", "");
        boolean isKnown = ABBREVIATIONS.contains(label);
        if (label.equals(shown(offset.getTotalSeconds(), '+'))) {
            return offset;
        } else if (offset.getTotalSeconds() % QUARTER_HOUR_SECONDS == 0 && !label.matches("z|[-+][0-9]{2}")) {
            return Regions.labelled(isKnown ? label : "", offset);
        } else if (isKnown || NUMERIC_ABBREVIATIONS.containsKey(label)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    "a time zone that gives \"" + label + "\" this meaning is not supported",
                    "Give the zone another abbreviation.");
        }
        return offset;
    }

    /** As in POSIX, {@code UTC+3} lies west of Greenwich. */
    private static ZoneId zone(String name) {
        String lower = name.trim().toLowerCase(Locale.ROOT);
        Optional<ZoneId> region = Regions.find(lower);
        if (region.isPresent()) {
            return region.get();
        }
        try {
            if (HOURS.matcher(lower).matches()) {
                return ZoneOffset.ofTotalSeconds((int) Math.round(Double.parseDouble(lower) * 3600));
            }
            Matcher posix = POSIX.matcher(lower);
            if (posix.matches()) {
                int seconds = seconds(posix.group(3), posix.group(4), posix.group(5));
                return ZoneOffset.ofTotalSeconds(posix.group(2).equals("-") ? seconds : -seconds);
            }
        } catch (DateTimeException outOfRange) {
            throw Regions.unknown(name);
        }
        Integer minutes = ABBREVIATION_MINUTES.get(lower);
        if (lower.equals("sgt")) {
            return Regions.named("Asia/Singapore");
        } else if (minutes == null) {
            throw Regions.unknown(name);
        }
        return ZoneOffset.ofTotalSeconds(minutes * 60);
    }

    /** The setting as it is shown. Hours east of Greenwich are given in POSIX's form, in which they mean the same everywhere. */
    public static String settingFor(String name) {
        ZoneId zone = parse(name);
        if (!(zone(name) instanceof ZoneOffset offset)) {
            return Regions.nameOf(zone);
        }
        return HOURS.matcher(name.trim()).matches()
                ? "<" + shown(offset.getTotalSeconds(), '+') + ">" + shown(-offset.getTotalSeconds(), '-')
                : name;
    }

    private static String shown(int seconds, char signOfZero) {
        return seconds == 0
                ? signOfZero + "00"
                : ZoneOffset.ofTotalSeconds(seconds).getId().replaceFirst("^(...):00$", "$1");
    }

    /** Reads a zone inside a value or after AT TIME ZONE, where CET is an offset with no summer, and {@code +03} is POSIX's. */
    public static ZoneId parseInValue(String name, ZoneId session) {
        String lower = name.trim().toLowerCase(Locale.ROOT);
        if (ABBREVIATIONS.contains(lower) && Regions.hasLabel(session, lower)) {
            return session.normalized();
        } else if (isNumericAbbreviation(lower, session)) {
            return ZoneOffset.of(lower);
        }
        for (LocalMeaning local : LOCAL_MEANINGS) {
            if (local.abbreviation.equals(lower) && Regions.nameOf(session).matches(local.zones)) {
                return Regions.restored(local.meaning);
            }
        }
        Integer minutes = ABBREVIATION_MINUTES.get(lower);
        return minutes == null
                ? zone(name.matches("[-+0-9:.]+") ? "UTC" + name : name)
                : ZoneOffset.ofTotalSeconds(minutes * 60);
    }

    private static boolean isNumericAbbreviation(String name, ZoneId session) {
        return session instanceof ZoneOffset offset
                ? name.equals(shown(offset.getTotalSeconds(), '+'))
                : NUMERIC_ABBREVIATIONS.containsKey(name)
                        && List.of(NUMERIC_ABBREVIATIONS.getProperty(name).split(" "))
                                .contains(Regions.nameOf(session));
    }

    /** Whether the text has an abbreviation that means something else to sessions in some zones. */
    public static boolean hasLocalMeaning(String text) {
        return Stream.of(text.toLowerCase(Locale.ROOT).split("[^a-z]+"))
                .anyMatch(word -> word.length() > 1 && ABBREVIATIONS.contains(word));
    }

    private static Properties numericAbbreviations() {
        try (var file = Resources.getResource(TimeZones.class, "numeric-abbreviations.properties")
                .openStream()) {
            var zones = new Properties();
            zones.load(file);
            return zones;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    static int seconds(String hours, @Nullable String minutes, @Nullable String seconds) {
        return Integer.parseInt(hours) * 3600
                + (minutes == null ? 0 : Integer.parseInt(minutes) * 60)
                + (seconds == null ? 0 : Integer.parseInt(seconds));
    }

    private static Map<String, Integer> abbreviations(String pairs) {
        String[] words = pairs.split(" ", -1);
        Map<String, Integer> minutes = new HashMap<>();
        for (int i = 0; i < words.length; i += 2) {
            minutes.put(words[i], Integer.parseInt(words[i + 1]));
        }
        return Map.copyOf(minutes);
    }
}
