package io.minitable.types.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetDecoder;

/** Strict decoding: Java's default would replace bad bytes, and so store another key. */
public final class Utf8 {
    private static final char REPLACEMENT = 0xFFFD;

    private Utf8() {}

    public static String decode(byte[] bytes) {
        return decode(bytes, 0, bytes.length);
    }

    public static String decode(byte[] bytes, int offset, int length) {
        String text = new String(bytes, offset, length, UTF_8);
        if (text.indexOf(REPLACEMENT) >= 0) {
            requireWellFormed(ByteBuffer.wrap(bytes, offset, length));
        }
        if (text.indexOf(0) >= 0) {
            throw invalid(0);
        }
        return text;
    }

    private static void requireWellFormed(ByteBuffer bytes) {
        CharsetDecoder decoder = UTF_8.newDecoder();
        try {
            decoder.decode(bytes);
        } catch (CharacterCodingException malformed) {
            throw invalid(bytes.get(bytes.position()) & 0xff);
        }
    }

    private static MinitableException invalid(int firstByte) {
        return SqlState.INVALID_CHARACTER.error(
                "invalid byte sequence for encoding \"UTF8\": 0x%02x".formatted(firstByte));
    }
}
