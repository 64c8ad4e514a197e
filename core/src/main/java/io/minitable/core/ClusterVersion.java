package io.minitable.core;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The release whose commands, functions and formats a cluster may use. A node of 0.7 sends and stores only what 0.6 knows until an
 * operator raises the cluster's version, so until then it can work beside nodes of 0.6, and go back to that release.
 *
 * @param number 4 for 0.4, and 1,002 for 1.2
 */
public record ClusterVersion(int number) {
    /** The first release that has one. The data of earlier releases counts as this. */
    public static final ClusterVersion FIRST = new ClusterVersion(4);

    private static final int MINORS = 1_000;
    private static final Pattern TEXT = Pattern.compile("(\\d{1,3})\\.(\\d{1,3})(\\.\\d+)?");

    /** Reads a message's field, which is 0 in the data of the earliest releases. */
    public static ClusterVersion stored(int number) {
        return number == 0 ? FIRST : new ClusterVersion(number);
    }

    /** Takes {@code 0.4}, or a build's number such as {@code 0.4.1}. */
    public static ClusterVersion parse(String text) {
        Matcher parts = TEXT.matcher(text);
        if (!parts.matches()) {
            throw SqlState.INVALID_PARAMETER_VALUE.error(
                    "\"" + text + "\" is not a version", "Give a release's first two numbers, as in '0.4'.");
        }
        return new ClusterVersion(Integer.parseInt(parts.group(1)) * MINORS + Integer.parseInt(parts.group(2)));
    }

    public boolean isAtLeast(ClusterVersion other) {
        return number >= other.number;
    }

    /** The error for the use of a feature that came with a later version than this. */
    public MinitableException refusalOf(String feature, ClusterVersion since) {
        return SqlState.FEATURE_NOT_SUPPORTED.error(
                feature + " needs cluster version " + since + ", and the cluster is at " + this,
                "Upgrade every node, and then CALL minitable.finish_upgrade('" + since + "').");
    }

    @Override
    public String toString() {
        return number / MINORS + "." + number % MINORS;
    }
}
