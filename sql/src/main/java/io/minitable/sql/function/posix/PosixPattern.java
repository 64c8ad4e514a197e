package io.minitable.sql.function.posix;

import java.util.List;

/** A compiled pattern. Any thread may use it. */
public final class PosixPattern {
    final Part whole;
    final boolean ignoreCase;
    private final int groups;

    /**
     * The tokens have their sets and escapes in RE2's syntax, and their cases spelt out, so {@code ignoreCase} is only for
     * back references. Fails with 2201B if they are no pattern.
     */
    public PosixPattern(List<String> tokens, boolean ignoreCase, boolean byLine) {
        var parser = new PartParser(tokens, byLine);
        this.whole = parser.whole();
        this.groups = parser.groups();
        this.ignoreCase = ignoreCase;
    }

    public int groups() {
        return groups;
    }
}
