package io.minitable.types.value;

import static java.nio.charset.StandardCharsets.UTF_8;

/** The length of identifiers, and of values of the type {@code name}. */
public final class Names {
    public static final int MAX_BYTES = 63;

    private Names() {}

    /** The whole characters that fit. */
    public static String cut(String name) {
        String kept = name.length() > MAX_BYTES ? name.substring(0, MAX_BYTES + 1) : name;
        while (kept.getBytes(UTF_8).length > MAX_BYTES) {
            kept = kept.substring(0, kept.offsetByCodePoints(kept.length(), -1));
        }
        return kept;
    }
}
