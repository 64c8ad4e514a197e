package io.minitable.types.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.minitable.core.ArrayText;
import io.minitable.core.Micros;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.json.JsonbWriter;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's send and receive functions. Its dates and times count from the start of 2000. */
public final class BinaryValues {
    private static final LocalDate EPOCH_DAY = LocalDate.of(2000, 1, 1);
    private static final long EPOCH_MICROS = EPOCH_DAY.toEpochDay() * IntervalText.MICROS_PER_DAY;
    private static final Instant EPOCH = Micros.toInstant(EPOCH_MICROS);
    private static final Set<Interval> INFINITE_INTERVALS = Set.of(
            new Interval(Integer.MAX_VALUE, Integer.MAX_VALUE, Long.MAX_VALUE),
            new Interval(Integer.MIN_VALUE, Integer.MIN_VALUE, Long.MIN_VALUE));
    private static final String JSONB_VERSION = "\1";
    private static final SqlState INVALID_BINARY_REPRESENTATION = new SqlState("22P03");

    private BinaryValues() {}

    public static byte[] encode(PgType type, Object value) {
        return switch (type) {
            case TEXT, VARCHAR, BPCHAR, NAME, UNKNOWN, JSON, VOID, CHAR -> ((String) value).getBytes(UTF_8);
            case JSONB -> (JSONB_VERSION + value).getBytes(UTF_8);
            case BOOL -> new byte[] {(byte) ((Boolean) value ? 1 : 0)};
            case BYTEA -> (byte[]) value;
            case INET, CIDR -> Network.decode((String) value).toBinary(type);
            case INT2 -> room(type).putShort(((Number) value).shortValue()).array();
            case INT4, OID, REGPROC, REGCLASS, REGTYPE, REGNAMESPACE ->
                room(type).putInt(((Number) value).intValue()).array();
            case INT8 -> room(type).putLong(((Number) value).longValue()).array();
            case FLOAT4 -> room(type).putFloat(((Number) value).floatValue()).array();
            case FLOAT8 -> room(type).putDouble(((Number) value).doubleValue()).array();
            case NUMERIC -> NumericBinary.encode((BigDecimal) value);
            case DATE -> encode(PgType.INT4, ChronoUnit.DAYS.between(EPOCH_DAY, (LocalDate) value));
            case TIME -> encode(PgType.INT8, ((LocalTime) value).toNanoOfDay() / 1000);
            case TIMESTAMP -> encode(PgType.TIMESTAMPTZ, ((LocalDateTime) value).toInstant(ZoneOffset.UTC));
            case TIMESTAMPTZ -> encode(PgType.INT8, Micros.of((Instant) value) - EPOCH_MICROS);
            case INTERVAL -> {
                Interval interval = (Interval) value;
                yield room(type)
                        .putLong(interval.micros())
                        .putInt(interval.days())
                        .putInt(interval.months())
                        .array();
            }
            case UUID -> {
                UUID uuid = (UUID) value;
                yield room(type)
                        .putLong(uuid.getMostSignificantBits())
                        .putLong(uuid.getLeastSignificantBits())
                        .array();
            }
            default -> encodeArray(type, (List<?>) value);
        };
    }

    private static ByteBuffer room(PgType type) {
        return ByteBuffer.allocate(type.lengthBytes());
    }

    private static byte[] encodeArray(PgType type, List<?> elements) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        IntConsumer putInt = number -> out.writeBytes(encode(PgType.INT4, number));
        putInt.accept(elements.isEmpty() ? 0 : 1);
        putInt.accept(elements.stream().anyMatch(Objects::isNull) ? 1 : 0);
        putInt.accept(type.element().oid());
        if (!elements.isEmpty()) {
            putInt.accept(elements.size());
            putInt.accept(type.isVector() ? 0 : 1);
        }
        for (Object element : elements) {
            byte[] bytes = element == null ? new byte[0] : encode(type.element(), element);
            putInt.accept(element == null ? -1 : bytes.length);
            out.writeBytes(bytes);
        }
        return out.toByteArray();
    }

    public static Object decode(PgType type, byte[] bytes) {
        return decodeAll(type, ByteBuffer.wrap(bytes));
    }

    private static Object decodeAll(PgType type, ByteBuffer in) {
        try {
            Object value = read(type, in);
            if (in.hasRemaining()) {
                throw malformed("too many bytes for a binary " + type.sqlName());
            }
            return value;
        } catch (BufferUnderflowException truncated) {
            throw malformed("too few bytes for a binary " + type.sqlName());
        } catch (DateTimeException outOfRange) {
            throw SqlState.DATETIME_OVERFLOW.error(type.sqlName() + " out of range");
        }
    }

    private static Object read(PgType type, ByteBuffer in) {
        return switch (type) {
            case TEXT, VARCHAR, BPCHAR, NAME, UNKNOWN, JSON, VOID, CHAR -> Utf8.decode(rest(in));
            case JSONB -> {
                if (in.get() != JSONB_VERSION.charAt(0)) {
                    throw malformed("unsupported version of binary jsonb");
                }
                yield JsonbWriter.normalize(Utf8.decode(rest(in)));
            }
            case BOOL -> in.get() != 0;
            case BYTEA -> rest(in);
            case INET, CIDR ->
                Network.ofBinary(rest(in))
                        .orElseThrow(() -> malformed("invalid binary " + type.sqlName()))
                        .encoded();
            case INT2 -> in.getShort();
            case INT4 -> in.getInt();
            case OID, REGPROC, REGCLASS, REGTYPE, REGNAMESPACE -> Integer.toUnsignedLong(in.getInt());
            case INT8 -> in.getLong();
            case FLOAT4 -> in.getFloat();
            case FLOAT8 -> in.getDouble();
            case NUMERIC -> NumericBinary.decode(in);
            case DATE -> DateTimeParser.requireInRange(EPOCH_DAY.plusDays(in.getInt()));
            case TIME -> LocalTime.ofNanoOfDay(Math.clamp(in.getLong(), -1, IntervalText.MICROS_PER_DAY) * 1000);
            case TIMESTAMP -> timestamp(in.getLong());
            case TIMESTAMPTZ -> timestamp(in.getLong()).toInstant(ZoneOffset.UTC);
            case INTERVAL -> {
                long micros = in.getLong();
                int days = in.getInt();
                var interval = new Interval(in.getInt(), days, micros);
                if (INFINITE_INTERVALS.contains(interval)) {
                    throw BadInput.notFinite("interval");
                }
                yield interval;
            }
            case UUID -> new UUID(in.getLong(), in.getLong());
            default -> readArray(type, in);
        };
    }

    private static LocalDateTime timestamp(long micros) {
        LocalDateTime local = LocalDateTime.ofInstant(EPOCH.plus(micros, ChronoUnit.MICROS), ZoneOffset.UTC);
        DateTimeParser.requireInRange(local.toLocalDate());
        return local;
    }

    private static List<@Nullable Object> readArray(PgType type, ByteBuffer in) {
        PgType element = type.element();
        int dimensions = in.getInt();
        int unusedHasNulls = in.getInt();
        if (dimensions < 0 || in.getInt() != element.oid()) {
            throw malformed("the binary array does not hold " + element.sqlName());
        }
        if (dimensions > 1) {
            throw ArrayText.manyDimensions();
        }
        List<@Nullable Object> elements = new ArrayList<>();
        if (dimensions == 1) {
            int count = in.getInt();
            if (in.getInt() != (type.isVector() ? 0 : 1) && count > 0) {
                throw ArrayText.explicitBounds();
            }
            for (int i = 0; i < count; i++) {
                int length = in.getInt();
                elements.add(length == -1 ? null : decode(element, take(in, length)));
            }
        }
        return elements;
    }

    private static byte[] rest(ByteBuffer in) {
        return take(in, in.remaining());
    }

    private static byte[] take(ByteBuffer in, int length) {
        if (length < 0 || length > in.remaining()) {
            throw new BufferUnderflowException();
        }
        byte[] bytes = new byte[length];
        in.get(bytes);
        return bytes;
    }

    static MinitableException malformed(String message) {
        return INVALID_BINARY_REPRESENTATION.error(message);
    }
}
