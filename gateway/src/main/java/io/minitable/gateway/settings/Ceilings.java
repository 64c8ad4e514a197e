package io.minitable.gateway.settings;

import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.protocol.SqlRole;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/**
 * The limits that an admin has set on a user's role. A session may tighten them, and never lift them.
 *
 * @param byName the role's settings, of which only those that limit a query's cost are ceilings
 */
record Ceilings(Map<String, String> byName) {
    /** An admin has none. */
    static Ceilings of(SqlRole role) {
        return new Ceilings(role.getKind() == SqlRole.Kind.ADMIN ? Map.of() : role.getSettingsMap());
    }

    /** The largest rate that the user may read, if there is one. */
    Optional<Rate> onSample() {
        return Optional.ofNullable(byName.get(KnownSettings.SAMPLE)).flatMap(KnownSettings::rateOf);
    }

    /** The value, or its ceiling if that was lowered after it was chosen. */
    String cap(String name, String value) {
        String ceiling = byName.get(name);
        return ceiling != null && exceeds(name, value, ceiling) ? ceiling : value;
    }

    /** Both the name and the value are in the form in which they are shown. */
    void requireWithin(String name, String value) {
        String ceiling = byName.get(name);
        if (ceiling != null && exceeds(name, value, ceiling)) {
            throw SqlState.INSUFFICIENT_PRIVILEGE.error(
                    "permission denied to set " + name + " to " + value + ": this user's limit is " + ceiling,
                    "An admin can change it with ALTER ROLE … SET.");
        }
    }

    private static boolean exceeds(String name, String value, String ceiling) {
        return switch (name) {
            case KnownSettings.STATEMENT_TIMEOUT, KnownSettings.IDLE_TIMEOUT ->
                isLonger(Durations.parse(value), Durations.parse(ceiling));
            case KnownSettings.ALLOW_LARGE_SCANS -> ceiling.equals("off") && value.equals("on");
            case KnownSettings.SAMPLE ->
                !KnownSettings.isAutomatic(value)
                        && KnownSettings.rateOf(ceiling)
                                .filter(most ->
                                        value.equals("off") || Rate.parse(value).compareTo(most) > 0)
                                .isPresent();
            default -> false;
        };
    }

    /** Zero is no limit. */
    private static boolean isLonger(Duration limit, Duration ceiling) {
        return !ceiling.isZero() && (limit.isZero() || limit.compareTo(ceiling) > 0);
    }
}
