package io.minitable.rpc.cluster;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name in the catalog of a temporary table, such as {@code pg_temp_5e1_9f3.urls}. It says whose the table is, so that any gateway can
 * tell when to drop it.
 *
 * @param session random, so that no other session has had it
 * @param name as its session calls it
 */
public record TemporaryName(long gatewayId, long session, String name) {
    private static final String PREFIX = "pg_temp_";
    private static final Pattern FORM =
            Pattern.compile(PREFIX + "([0-9a-f]{1,16})_([0-9a-f]{1,16})\\.(.+)", Pattern.DOTALL);

    /** Empty for the name of any other table. */
    public static Optional<TemporaryName> parse(String inCatalog) {
        return Optional.of(inCatalog)
                .filter(text -> text.startsWith(PREFIX))
                .map(FORM::matcher)
                .filter(Matcher::matches)
                .map(parts -> new TemporaryName(
                        Long.parseUnsignedLong(parts.group(1), 16),
                        Long.parseUnsignedLong(parts.group(2), 16),
                        parts.group(3)));
    }

    public static boolean is(String inCatalog) {
        return parse(inCatalog).isPresent();
    }

    @Override
    public String toString() {
        return PREFIX + Long.toHexString(gatewayId) + "_" + Long.toHexString(session) + "." + name;
    }
}
