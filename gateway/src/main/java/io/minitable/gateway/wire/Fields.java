package io.minitable.gateway.wire;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.types.value.Utf8;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the fields of one frame, and turns running past its end into a protocol error. */
public final class Fields {
    private final ByteBuffer body;

    public Fields(Frame frame) {
        body = ByteBuffer.wrap(frame.body());
    }

    public String string() {
        int start = body.position();
        int length = 0;
        while (int8() != 0) {
            length++;
        }
        return Utf8.decode(body.array(), start, length);
    }

    byte int8() {
        return need(Byte.BYTES).get();
    }

    int unsigned16() {
        return Short.toUnsignedInt(need(Short.BYTES).getShort());
    }

    int int32() {
        return need(Integer.BYTES).getInt();
    }

    /** Bytes after their length; a length of -1 is NULL. */
    public byte @Nullable [] value() {
        int length = int32();
        if (length == -1) {
            return null;
        }
        need(length);
        byte[] value = new byte[length];
        body.get(value);
        return value;
    }

    /** Items after their 16-bit count. */
    <T extends @Nullable Object> List<T> list(Supplier<T> item) {
        List<T> items = new ArrayList<>();
        for (int left = unsigned16(); left > 0; left--) {
            items.add(item.get());
        }
        return items;
    }

    void end() {
        if (body.hasRemaining()) {
            throw violation("invalid message format: bytes are left over");
        }
    }

    private ByteBuffer need(int bytes) {
        if (bytes < 0 || body.remaining() < bytes) {
            throw violation("insufficient data left in message");
        }
        return body;
    }

    static MinitableException violation(String message) {
        return SqlState.PROTOCOL_VIOLATION.error(message);
    }
}
