package io.minitable.core;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/**
 * A release of Minitable, and the {@linkplain ClusterVersion cluster versions} under which it can work.
 *
 * @param version such as {@code 0.4.1}
 * @param oldest the first of those. The last is that of its own number.
 */
public record Build(String version, ClusterVersion oldest) {
    /** This program. */
    public static final Build CURRENT = new Build(readVersion(), new ClusterVersion(6));

    /** The cluster version under which this program may use all that it has. */
    public static final ClusterVersion NEWEST = CURRENT.newest();

    private static String readVersion() {
        try (InputStream file = Objects.requireNonNull(Build.class.getResourceAsStream("version.txt"))) {
            return new String(file.readAllBytes(), StandardCharsets.UTF_8).strip();
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
    }

    public ClusterVersion newest() {
        return ClusterVersion.parse(version);
    }

    /** Whether there is a cluster version that both can work under. */
    public boolean canTalkTo(Build other) {
        return newest().isAtLeast(other.oldest) && other.newest().isAtLeast(oldest);
    }
}
