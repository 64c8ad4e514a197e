package io.minitable.sql.text;

import java.util.Arrays;

/**
 * Steps through valid JSON without building anything. A value is known by the place of its first byte. Nothing reads past
 * the end of a valid value, except a number or a word that is the whole document.
 */
final class JsonBytes {
    static final int NONE = -1;

    private JsonBytes() {}

    private static boolean isContainer(byte first) {
        return first == '{' || first == '[';
    }

    private static int skipSpaces(byte[] json, int from) {
        int at = from;
        while (json[at] <= ' ') {
            at++;
        }
        return at;
    }

    /** The high bit of each of eight bytes that is a quote or a backslash. */
    static long specialsOf(long word) {
        return Utf8Bytes.zerosOf(word ^ ('"' * Utf8Bytes.ONES)) | Utf8Bytes.zerosOf(word ^ ('\\' * Utf8Bytes.ONES));
    }

    /** The next quote or backslash. */
    static int nextSpecial(byte[] json, int from) {
        int at = from;
        for (; at <= json.length - Long.BYTES; at += Long.BYTES) {
            long found = specialsOf(Utf8Bytes.wordAt(json, at));
            if (found != 0) {
                return at + (Long.numberOfTrailingZeros(found) >>> 3);
            }
        }
        while (json[at] != '"' && json[at] != '\\') {
            at++;
        }
        return at;
    }

    static int endOfString(byte[] json, int string) {
        int at = nextSpecial(json, string + 1);
        while (json[at] == '\\') {
            at = nextSpecial(json, at + 2);
        }
        return at + 1;
    }

    static int endOf(byte[] json, int value, int documentEnd) {
        if (json[value] == '"') {
            return endOfString(json, value);
        } else if (isContainer(json[value])) {
            return endOfContainer(json, value);
        }
        int at = value + 1;
        while (at < documentEnd && json[at] != ',' && json[at] > ' ' && !closes(json[at])) {
            at++;
        }
        return at;
    }

    private static boolean closes(byte next) {
        return next == '}' || next == ']';
    }

    private static int endOfContainer(byte[] json, int container) {
        int at = container + 1;
        for (int depth = 1; depth > 0; ) {
            byte next = json[at];
            if (next == '"') {
                at = endOfString(json, at);
            } else {
                depth += isContainer(next) ? 1 : closes(next) ? -1 : 0;
                at++;
            }
        }
        return at;
    }

    /** An array's first element or an object's first key, if it has any. */
    static int first(byte[] json, int container) {
        int at = skipSpaces(json, container + 1);
        return closes(json[at]) ? NONE : at;
    }

    /** The element or key that follows a value in its container, if any does. */
    static int next(byte[] json, int value) {
        int at = skipSpaces(json, endOf(json, value, json.length));
        return json[at] == ',' ? skipSpaces(json, at + 1) : NONE;
    }

    static int valueAfter(byte[] json, int endOfKey) {
        return skipSpaces(json, skipSpaces(json, endOfKey) + 1);
    }

    /** An object's value for a key, which is given in its quotes. If keys can repeat, the last one counts. */
    static int member(byte[] json, int object, byte[] key, boolean canRepeat) {
        int found = NONE;
        for (int at = first(json, object); at != NONE; ) {
            int end = endOfString(json, at);
            int value = valueAfter(json, end);
            if (end - at == key.length && Arrays.equals(json, at, end, key, 0, key.length)) {
                found = value;
                if (!canRepeat) {
                    break;
                }
            }
            at = next(json, value);
        }
        return found;
    }

    static int size(byte[] json, int array) {
        int size = 0;
        for (int at = first(json, array); at != NONE; at = next(json, at)) {
            size++;
        }
        return size;
    }

    /** An array's element. A negative index counts from the end. */
    static int element(byte[] json, int array, int index) {
        int skipped = index < 0 ? index + size(json, array) : index;
        int at = skipped < 0 ? NONE : first(json, array);
        for (; skipped > 0 && at != NONE; skipped--) {
            at = next(json, at);
        }
        return at;
    }
}
