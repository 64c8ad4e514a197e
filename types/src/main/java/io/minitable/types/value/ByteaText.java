package io.minitable.types.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** Bytea as text: hex both ways, and the older escape format as input. */
final class ByteaText {
    private static final String HEX_PREFIX = "\\x";
    private static final Pattern SPACE = Pattern.compile("\\s");

    private ByteaText() {}

    static String format(byte[] bytes) {
        return HEX_PREFIX + HexFormat.of().formatHex(bytes);
    }

    static byte[] parse(String text) {
        if (!text.startsWith(HEX_PREFIX)) {
            return parseEscaped(text);
        }
        try {
            return HexFormat.of().parseHex(SPACE.matcher(text.substring(2)).replaceAll(""));
        } catch (IllegalArgumentException notHex) {
            throw SqlState.INVALID_PARAMETER_VALUE.error("invalid hexadecimal data: " + MinitableException.quote(text));
        }
    }

    private static byte[] parseEscaped(String text) {
        ByteBuffer in = ByteBuffer.wrap(text.getBytes(UTF_8));
        ByteArrayOutputStream out = new ByteArrayOutputStream(in.remaining());
        while (in.hasRemaining()) {
            byte next = in.get();
            out.write(next == '\\' ? unescape(in, text) : next);
        }
        return out.toByteArray();
    }

    private static int unescape(ByteBuffer in, String text) {
        int value = 0;
        for (int i = 0; i < 3; i++) {
            int next = in.hasRemaining() ? in.get() : 0;
            if (i == 0 && next == '\\') {
                return next;
            }
            if (next < '0' || next > (i == 0 ? '3' : '7')) {
                throw BadInput.syntax("bytea", text);
            }
            value = value * 8 + next - '0';
        }
        return value;
    }
}
