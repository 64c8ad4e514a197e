package io.minitable.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/**
 * The bytes of one value. Integers, dates (days) and times (microseconds) are big-endian two's complement: eight bytes
 * in a key, as the hash demands, and as few as will do in a row.
 */
public final class Cells {
    private Cells() {}

    /** The cell of a value that {@link ColumnType#coerce} has passed. */
    public static byte[] encode(Object value) {
        return switch (value) {
            case String text -> text.getBytes(UTF_8);
            case byte[] bytes -> bytes;
            case List<?> elements -> encode(ArrayCells.format(elements));
            case Boolean flag -> new byte[] {(byte) (flag ? 1 : 0)};
            case UUID id ->
                ByteBuffer.allocate(16)
                        .putLong(id.getMostSignificantBits())
                        .putLong(id.getLeastSignificantBits())
                        .array();
            case Float real -> bigEndian(Float.floatToIntBits(real), Float.BYTES);
            case Double real -> bigEndian(Double.doubleToLongBits(real), Double.BYTES);
            case BigDecimal decimal -> decimal.unscaledValue().toByteArray();
            default -> {
                long number = asLong(value);
                int bits = Long.SIZE - Long.numberOfLeadingZeros(number < 0 ? ~number : number);
                yield bigEndian(number, bits / Byte.SIZE + 1);
            }
        };
    }

    public static Object decode(ColumnType type, byte[] bytes, int offset, int length) {
        return switch (type.kind()) {
            case TEXT, VARCHAR, CHAR, JSONB -> new String(bytes, offset, length, UTF_8);
            case ARRAY -> ArrayCells.parse(type.element(), new String(bytes, offset, length, UTF_8));
            case BYTEA -> Arrays.copyOfRange(bytes, offset, offset + length);
            case BOOLEAN -> bytes[offset] != 0;
            case UUID -> new UUID(readLong(bytes, offset, 8), readLong(bytes, offset + 8, 8));
            case REAL -> Float.intBitsToFloat((int) readLong(bytes, offset, length));
            case DOUBLE -> Double.longBitsToDouble(readLong(bytes, offset, length));
            case NUMERIC ->
                length <= Long.BYTES
                        ? BigDecimal.valueOf(readLong(bytes, offset, length), type.scale())
                        : new BigDecimal(new BigInteger(bytes, offset, length), type.scale());
            case SMALLINT -> (short) readLong(bytes, offset, length);
            case INTEGER -> (int) readLong(bytes, offset, length);
            case BIGINT -> readLong(bytes, offset, length);
            case DATE -> LocalDate.ofEpochDay(readLong(bytes, offset, length));
            case TIMESTAMP ->
                LocalDateTime.ofInstant(Micros.toInstant(readLong(bytes, offset, length)), ZoneOffset.UTC);
            case TIMESTAMPTZ -> Micros.toInstant(readLong(bytes, offset, length));
        };
    }

    /** The number in the cell of an integer, date or time, without boxing it. */
    public static long readLong(byte[] bytes, int offset, int length) {
        long number = bytes[offset];
        for (int i = 1; i < length; i++) {
            number = (number << Byte.SIZE) | (bytes[offset + i] & 0xFF);
        }
        return number;
    }

    static byte[] encodeForKey(Object value) {
        return switch (value) {
            case String _, byte[] _, Boolean _, UUID _ -> encode(value);
            default -> bigEndian(asLong(value), Long.BYTES);
        };
    }

    static Object decodeFromKey(ColumnType type, byte[] cell) {
        return decode(type, cell, 0, cell.length);
    }

    static long asLong(Object value) {
        return switch (value) {
            case Short _, Integer _, Long _ -> ((Number) value).longValue();
            case LocalDate date -> date.toEpochDay();
            case LocalDateTime time -> Micros.of(time.toInstant(ZoneOffset.UTC));
            case Instant instant -> Micros.of(instant);
            default ->
                throw SqlState.DATATYPE_MISMATCH.error(
                        "a " + value.getClass().getSimpleName() + " cannot be part of a key");
        };
    }

    private static byte[] bigEndian(long number, int length) {
        byte[] bytes = new byte[length];
        for (int i = 0; i < length; i++) {
            bytes[i] = (byte) (number >> (Byte.SIZE * (length - 1 - i)));
        }
        return bytes;
    }
}
