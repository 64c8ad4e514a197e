package io.minitable.sql.function.posix;

import java.util.List;
import java.util.function.BiPredicate;

/** A compiled pattern. Any thread may use it. */
public final class PosixPattern {
    final Part whole;
    final BiPredicate<String, String> isRepeat;
    private final int groups;

    /**
     * The tokens have their sets and escapes in RE2's syntax, and their cases spelt out, so only back references
     * need {@code isRepeat}. Fails with 2201B if they are no pattern.
     */
    public PosixPattern(List<String> tokens, BiPredicate<String, String> isRepeat, boolean byLine) {
        var parser = new PartParser(tokens, byLine);
        this.whole = parser.whole();
        this.groups = parser.groups();
        this.isRepeat = isRepeat;
    }

    public int groups() {
        return groups;
    }
}
