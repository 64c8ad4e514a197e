package io.minitable.gateway.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.minitable.core.SqlState;
import io.minitable.sql.tree.Table;
import io.minitable.types.value.BinaryValues;
import io.minitable.types.value.PgType;
import io.minitable.types.value.TextValues;
import io.minitable.types.value.Utf8;
import java.time.Clock;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Which values of a row, or which parameters, are binary: none, all, or as listed one by one. */
public record Formats(List<Boolean> binary) {
    public static final Formats TEXT = new Formats(List.of());
    public static final Formats BINARY = new Formats(List.of(true));

    public boolean isBinary(int index) {
        return !binary.isEmpty() && binary.get(binary.size() == 1 ? 0 : index);
    }

    public @Nullable Object decode(int index, PgType type, byte @Nullable [] bytes, Clock clock) {
        if (bytes == null) {
            return null;
        }
        return isBinary(index) ? BinaryValues.decode(type, bytes) : TextValues.parse(type, Utf8.decode(bytes), clock);
    }

    public byte[][] encode(List<Table.Field> columns, @Nullable Object[] row, ZoneId zone) {
        byte[][] encoded = new byte[columns.size()][];
        for (int i = 0; i < encoded.length; i++) {
            PgType type = columns.get(i).type().kind();
            Object value = row[i];
            if (value != null) {
                encoded[i] = isBinary(i)
                        ? BinaryValues.encode(type, value)
                        : TextValues.format(type, value, zone).getBytes(UTF_8);
            }
        }
        return encoded;
    }

    public void requireFits(int count, String what) {
        if (binary.size() > 1 && binary.size() != count) {
            throw SqlState.PROTOCOL_VIOLATION.error(
                    "bind message has %d formats for %d %s".formatted(binary.size(), count, what));
        }
    }
}
