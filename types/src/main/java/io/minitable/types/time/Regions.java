package io.minitable.types.time;

import static java.util.stream.Collectors.toUnmodifiableMap;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneOffsetTransitionRule.TimeDefinition;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The named time zones. Their rules are those that ThreeTen-Backport carries, so every node of a release has the same. The
 * JDK's and DuckDB's own tables are of other years, and must decide nothing.
 */
public final class Regions {
    /** {@code java.time} lets no provider replace an id of the JDK's, so these have a prefix. */
    private static final String PREFIX = "minitable/";

    /** The library has these only under {@code Etc/}. */
    private static final Set<String> UNIVERSAL = Set.of("UTC", "GMT", "GMT0", "GMT+0", "GMT-0");

    /** The one abbreviation whose offset has changed lately. It has no summers, and Moscow has had none since it changed. */
    private static final String MOSCOW_STANDARD = "MSK";

    private static final List<String> NAMES = Stream.of(
                    org.threeten.bp.ZoneId.getAvailableZoneIds(), UNIVERSAL, Set.of(MOSCOW_STANDARD))
            .flatMap(Set::stream)
            .sorted()
            .toList();

    /** What abbreviations have meant in single zones: the first offset, and then each change's instant and offset. */
    private static final Map<String, String> HISTORIES = Map.of(
            "HST/Honolulu", "-10:30 1947-06-08T12:30:00Z -10",
            "KST/Pyongyang", "+08:30 1945-08-23T15:00:00Z +09 2015-08-14T15:00:00Z +08:30 2018-05-04T15:00:00Z +09",
            "KST/Seoul", "+08:30 1945-09-07T15:00:00Z +09 1954-03-20T15:00:00Z +08:30 1961-08-09T15:30:00Z +09",
            "MSK/Simferopol", "+03 2014-03-29T22:00:00Z +04 2014-10-25T22:00:00Z +03",
            "NZST/Auckland", "+12:30 1928-10-13T14:30:00Z +12");

    /** All that {@link #find} knows, in order. */
    static final List<String> ALL =
            Stream.concat(NAMES.stream(), HISTORIES.keySet().stream()).sorted().toList();

    private static final Map<String, String> IDS =
            ALL.stream().collect(toUnmodifiableMap(name -> name.toLowerCase(Locale.ROOT), name -> PREFIX + name));

    /** It parts the label of a fixed offset from its seconds. */
    private static final String AFTER_LABEL = "~";

    private static final Map<String, ZoneId> LABELLED = new ConcurrentHashMap<>();

    static {
        ZoneRulesProvider.registerProvider(new Provider(Set.copyOf(IDS.values()), Regions::rulesOf));
    }

    private Regions() {}

    /** In order. */
    public static List<String> names() {
        return NAMES;
    }

    /** The case of the name's letters does not matter. */
    public static Optional<ZoneId> find(String name) {
        return Optional.ofNullable(IDS.get(name.toLowerCase(Locale.ROOT))).map(ZoneId::of);
    }

    public static ZoneId named(String name) {
        return find(name).orElseThrow(() -> unknown(name));
    }

    public static MinitableException unknown(String name) {
        return SqlState.INVALID_PARAMETER_VALUE.error(
                "time zone " + MinitableException.quote(name) + " not recognized");
    }

    /** What users call the zone. Its id is not that. */
    public static String nameOf(ZoneId zone) {
        return nameOf(zone.getId());
    }

    /** The zone, or the offset, that {@link #nameOf} was given. */
    public static ZoneId restored(String name) {
        String[] parts = name.split(AFTER_LABEL, -1);
        return parts.length == 2
                ? labelled(parts[0], ZoneOffset.ofTotalSeconds(Integer.parseInt(parts[1])))
                : find(name).orElseGet(() -> ZoneId.of(name));
    }

    /** A fixed offset that carries a label of letters. Each is kept for good, so the caller must bound their number. */
    public static ZoneId labelled(String label, ZoneOffset offset) {
        return LABELLED.computeIfAbsent(PREFIX + label + AFTER_LABEL + offset.getTotalSeconds(), id -> {
            ZoneRulesProvider.registerProvider(new Provider(Set.of(id), _ -> offset.getRules()));
            return ZoneId.of(id);
        });
    }

    public static boolean hasLabel(ZoneId zone, String label) {
        return zone.getId().startsWith(PREFIX + label + AFTER_LABEL);
    }

    private static String nameOf(String id) {
        return id.startsWith(PREFIX) ? id.substring(PREFIX.length()) : id;
    }

    /** A local time that occurs twice is the later one, as in PostgreSQL. */
    public static Instant toInstant(LocalDateTime local, ZoneId zone) {
        return local.atZone(zone).withLaterOffsetAtOverlap().toInstant();
    }

    /** The rules of the zones above have only the offsets of the clock, and cannot tell. */
    public static boolean isSummer(String name, Instant instant) {
        return carried(name).isDaylightSavings(org.threeten.bp.Instant.ofEpochSecond(instant.getEpochSecond()));
    }

    private static org.threeten.bp.zone.ZoneRules carried(String name) {
        if (name.equals(MOSCOW_STANDARD)) {
            var changes = carried("Europe/Moscow").getTransitions().stream()
                    .filter(change -> change.getDateTimeBefore().getYear() > 2010)
                    .toList();
            var first = changes.getFirst().getOffsetBefore();
            return org.threeten.bp.zone.ZoneRules.of(first, first, changes, changes, List.of());
        }
        return org.threeten.bp.zone.ZoneRulesProvider.getRules(UNIVERSAL.contains(name) ? "Etc/UTC" : name, true);
    }

    private static ZoneRules rulesOf(String name) {
        String history = HISTORIES.get(name);
        if (history == null) {
            return Provider.rules(carried(name));
        }
        String[] words = history.split(" ", -1);
        List<ZoneOffsetTransition> changes = new ArrayList<>();
        for (int i = 1; i < words.length; i += 2) {
            ZoneOffset before = ZoneOffset.of(words[i - 1]);
            changes.add(ZoneOffsetTransition.of(
                    LocalDateTime.ofInstant(Instant.parse(words[i]), before), before, ZoneOffset.of(words[i + 1])));
        }
        ZoneOffset first = ZoneOffset.of(words[0]);
        return ZoneRules.of(first, first, List.of(), changes, List.of());
    }

    private static final class Provider extends ZoneRulesProvider {
        private final Set<String> ids;
        private final Function<String, ZoneRules> rulesByName;
        private final Map<String, ZoneRules> converted = new ConcurrentHashMap<>();

        Provider(Set<String> ids, Function<String, ZoneRules> rulesByName) {
            this.ids = ids;
            this.rulesByName = rulesByName;
        }

        @Override
        protected Set<String> provideZoneIds() {
            return ids;
        }

        @Override
        protected ZoneRules provideRules(String id, boolean forCaching) {
            return converted.computeIfAbsent(id, _ -> rulesByName.apply(nameOf(id)));
        }

        @Override
        protected NavigableMap<String, ZoneRules> provideVersions(String id) {
            return new TreeMap<>(Map.of(PREFIX, provideRules(id, false)));
        }

        private static ZoneRules rules(org.threeten.bp.zone.ZoneRules rules) {
            ZoneOffset first = offset(rules.getOffset(org.threeten.bp.Instant.MIN));
            return ZoneRules.of(
                    first,
                    first,
                    List.of(),
                    rules.getTransitions().stream().map(Provider::transition).toList(),
                    rules.getTransitionRules().stream().map(Provider::yearly).toList());
        }

        private static ZoneOffsetTransition transition(org.threeten.bp.zone.ZoneOffsetTransition change) {
            ZoneOffset before = offset(change.getOffsetBefore());
            return ZoneOffsetTransition.of(
                    LocalDateTime.ofEpochSecond(change.toEpochSecond(), 0, before),
                    before,
                    offset(change.getOffsetAfter()));
        }

        private static ZoneOffsetTransitionRule yearly(org.threeten.bp.zone.ZoneOffsetTransitionRule rule) {
            return ZoneOffsetTransitionRule.of(
                    Month.of(rule.getMonth().getValue()),
                    rule.getDayOfMonthIndicator(),
                    rule.getDayOfWeek() == null
                            ? null
                            : DayOfWeek.of(rule.getDayOfWeek().getValue()),
                    LocalTime.ofSecondOfDay(rule.getLocalTime().toSecondOfDay()),
                    rule.isMidnightEndOfDay(),
                    TimeDefinition.valueOf(rule.getTimeDefinition().name()),
                    offset(rule.getStandardOffset()),
                    offset(rule.getOffsetBefore()),
                    offset(rule.getOffsetAfter()));
        }

        private static ZoneOffset offset(org.threeten.bp.ZoneOffset offset) {
            return ZoneOffset.ofTotalSeconds(offset.getTotalSeconds());
        }
    }
}
