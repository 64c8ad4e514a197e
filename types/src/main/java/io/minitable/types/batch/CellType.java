package io.minitable.types.batch;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.UUID;

/**
 * How values of a DuckDB type are written in a batch.
 *
 * <p>Outside it they are <em>raw</em>: dates and times are DuckDB's own numbers. The driver's
 * conversions go through the machine's time zone, and lose an hour each year.
 */
public enum CellType {
    BOOLEAN,
    SMALLINT,
    INTEGER,
    BIGINT,
    HUGEINT,
    FLOAT,
    DOUBLE,
    DECIMAL,
    DATE,
    TIMESTAMP,
    TIMESTAMPTZ,
    VARCHAR,
    BLOB,
    UUID,
    /** This and the following types travel as DuckDB's text for them, which casts back exactly. */
    INTERVAL,
    TIME,
    LIST,
    SMALL_INTEGER,
    OTHER;

    public static CellType[] of(List<String> types) {
        return types.stream().map(CellType::of).toArray(CellType[]::new);
    }

    public static CellType of(String type) {
        if (type.endsWith("]")) {
            return LIST;
        }
        return switch (type) {
            case "BOOLEAN",
                    "SMALLINT",
                    "INTEGER",
                    "BIGINT",
                    "HUGEINT",
                    "FLOAT",
                    "DOUBLE",
                    "DATE",
                    "TIMESTAMP",
                    "TIMESTAMPTZ",
                    "VARCHAR",
                    "BLOB",
                    "UUID",
                    "INTERVAL",
                    "TIME" -> valueOf(type);
            case "TIMESTAMP WITH TIME ZONE" -> TIMESTAMPTZ;
            case "TINYINT", "UTINYINT", "USMALLINT", "UINTEGER" -> SMALL_INTEGER;
            default -> type.startsWith("DECIMAL(") ? DECIMAL : OTHER;
        };
    }

    /** Whether a value is written as one {@code long}: an integer, days or microseconds. */
    public boolean isWhole() {
        return switch (this) {
            case SMALLINT, INTEGER, BIGINT, DATE, TIMESTAMP, TIMESTAMPTZ -> true;
            default -> false;
        };
    }

    public boolean travelsAsText() {
        return compareTo(INTERVAL) >= 0;
    }

    void encode(CodedOutputStream out, Object raw) throws IOException {
        switch (this) {
            case BOOLEAN -> out.writeBoolNoTag((Boolean) raw);
            case SMALLINT, INTEGER, DATE, BIGINT, TIMESTAMP, TIMESTAMPTZ ->
                out.writeSInt64NoTag(((Number) raw).longValue());
            case FLOAT -> out.writeFloatNoTag((Float) raw);
            case DOUBLE -> out.writeDoubleNoTag((Double) raw);
            case HUGEINT -> out.writeByteArrayNoTag(((BigInteger) raw).toByteArray());
            case DECIMAL -> {
                out.writeSInt32NoTag(((BigDecimal) raw).scale());
                out.writeByteArrayNoTag(((BigDecimal) raw).unscaledValue().toByteArray());
            }
            case BLOB -> out.writeByteArrayNoTag((byte[]) raw);
            case UUID -> {
                out.writeFixed64NoTag(((UUID) raw).getMostSignificantBits());
                out.writeFixed64NoTag(((UUID) raw).getLeastSignificantBits());
            }
            case VARCHAR, INTERVAL, TIME, LIST, SMALL_INTEGER, OTHER -> out.writeStringNoTag((String) raw);
        }
    }

    public Object decode(CodedInputStream in) throws IOException {
        return switch (this) {
            case BOOLEAN -> in.readBool();
            case SMALLINT -> (short) in.readSInt64();
            case INTEGER, DATE -> (int) in.readSInt64();
            case BIGINT, TIMESTAMP, TIMESTAMPTZ -> in.readSInt64();
            case FLOAT -> in.readFloat();
            case DOUBLE -> in.readDouble();
            case HUGEINT -> new BigInteger(in.readByteArray());
            case DECIMAL -> decimal(in);
            case BLOB -> in.readByteArray();
            case UUID -> new UUID(in.readFixed64(), in.readFixed64());
            case VARCHAR, INTERVAL, TIME, LIST, SMALL_INTEGER, OTHER -> in.readString();
        };
    }

    private static BigDecimal decimal(CodedInputStream in) throws IOException {
        int scale = in.readSInt32();
        int length = in.readRawVarint32();
        if (length > Long.BYTES) {
            return new BigDecimal(new BigInteger(in.readRawBytes(length)), scale);
        }
        long unscaled = in.readRawByte();
        for (int i = 1; i < length; i++) {
            unscaled = unscaled << Byte.SIZE | Byte.toUnsignedLong(in.readRawByte());
        }
        return BigDecimal.valueOf(unscaled, scale);
    }
}
