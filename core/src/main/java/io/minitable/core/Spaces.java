package io.minitable.core;

/** What PostgreSQL takes for space around a value. {@link String#trim} would take every control character. */
public final class Spaces {
    private Spaces() {}

    public static boolean is(char character) {
        return character == ' ' || (character >= '\t' && character <= '\r');
    }

    public static String trim(String text) {
        int start = 0;
        int end = text.length();
        while (start < end && is(text.charAt(start))) {
            start++;
        }
        while (start < end && is(text.charAt(end - 1))) {
            end--;
        }
        return text.substring(start, end);
    }
}
