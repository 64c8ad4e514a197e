package io.minitable.replication.log;

import java.util.HexFormat;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * One file of the log. Its frames are salted with a secret and their offset, so bytes inside a user's value never pass
 * for a record. The secret is in the file's name, where damage to the content cannot reach it.
 *
 * @param secret absent in format 1, whose salt is the number
 */
public record SegmentFile(int number, OptionalLong secret) {
    public static final int HEADER_BYTES = 8;

    private static final String PREFIX = "log-";
    private static final int NUMBER_END = PREFIX.length() + 10;

    /** The segment that a file of this name is, if it is one. */
    public static Optional<SegmentFile> named(String name) {
        if (!name.startsWith(PREFIX)) {
            return Optional.empty();
        }
        return Optional.of(new SegmentFile(
                Integer.parseInt(name, PREFIX.length(), NUMBER_END, 10),
                name.length() == NUMBER_END
                        ? OptionalLong.empty()
                        : OptionalLong.of(HexFormat.fromHexDigitsToLong(name.substring(NUMBER_END + 1)))));
    }

    public String name() {
        String digits = Integer.toString(number);
        String name = PREFIX + "0".repeat(10 - digits.length()) + digits;
        return secret.isEmpty() ? name : name + "-" + HexFormat.of().toHexDigits(secret.getAsLong());
    }

    /** The salt of the frame at an offset. */
    public long salt(int offset) {
        return secret.isEmpty() ? number : secret.getAsLong() ^ offset;
    }
}
