package io.minitable.node;

import java.io.PrintStream;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A node's standard error. The logger prints each message, and the JVM each line of a stack trace, by one {@code println}. That stays one
 * line of plain text here, whatever names and values of users it quotes.
 */
final class EscapingLog extends PrintStream {
    /** Line breaks, terminals' escapes, and marks that turn the direction of text. */
    private static final Pattern UNPRINTABLE = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}&&[^\\t]]");

    EscapingLog(PrintStream target) {
        super(target, true, target.charset());
    }

    @Override
    public void println(@Nullable String line) {
        super.println(UNPRINTABLE
                .matcher(String.valueOf(line))
                .replaceAll(found -> Matcher.quoteReplacement(
                        "\\u%04x".formatted(found.group().codePointAt(0)))));
    }

    @Override
    public void println(@Nullable Object line) {
        println(String.valueOf(line));
    }
}
