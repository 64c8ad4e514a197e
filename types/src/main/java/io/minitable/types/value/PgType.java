package io.minitable.types.value;

import static java.util.Objects.requireNonNull;

import io.minitable.core.ColumnType;
import io.minitable.core.SqlState;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The PostgreSQL types that can cross the wire.
 *
 * <p>Columns' types have the Java values of {@link ColumnType}. Beyond those, {@code time} is a {@link LocalTime},
 * {@code interval} an {@link Interval}, {@code oid} and the {@code reg} types are {@link Long}, arrays and vectors are
 * {@link List}s of one dimension, and the rest are {@link String}.
 */
public enum PgType {
    BOOL(16, "boolean", 1),
    BYTEA(17, "bytea", -1),
    CHAR(18, "\"char\"", 1),
    NAME(19, "name", 64),
    INT8(20, "bigint", 8),
    INT2(21, "smallint", 2),
    INT4(23, "integer", 4),
    REGPROC(24, "regproc", 4),
    TEXT(25, "text", -1),
    OID(26, "oid", 4),
    JSON(114, "json", -1),
    CIDR(650, "cidr", -1),
    INET(869, "inet", -1),
    FLOAT4(700, "real", 4),
    FLOAT8(701, "double precision", 8),
    UNKNOWN(705, "unknown", -2),
    BPCHAR(1042, "character", -1),
    VARCHAR(1043, "character varying", -1),
    DATE(1082, "date", 4),
    TIME(1083, "time without time zone", 8),
    TIMESTAMP(1114, "timestamp without time zone", 8),
    TIMESTAMPTZ(1184, "timestamp with time zone", 8),
    INTERVAL(1186, "interval", 16),
    NUMERIC(1700, "numeric", -1),
    REGCLASS(2205, "regclass", 4),
    REGTYPE(2206, "regtype", 4),
    VOID(2278, "void", 4),
    UUID(2950, "uuid", 16),
    JSONB(3802, "jsonb", -1),
    REGNAMESPACE(4089, "regnamespace", 4),
    INT2VECTOR(22, "int2vector", INT2),
    OIDVECTOR(30, "oidvector", OID),
    BOOL_ARRAY(1000, BOOL),
    BYTEA_ARRAY(1001, BYTEA),
    CHAR_ARRAY(1002, CHAR),
    NAME_ARRAY(1003, NAME),
    INT8_ARRAY(1016, INT8),
    INT2_ARRAY(1005, INT2),
    INT4_ARRAY(1007, INT4),
    REGPROC_ARRAY(1008, REGPROC),
    TEXT_ARRAY(1009, TEXT),
    OID_ARRAY(1028, OID),
    JSON_ARRAY(199, JSON),
    CIDR_ARRAY(651, CIDR),
    INET_ARRAY(1041, INET),
    FLOAT4_ARRAY(1021, FLOAT4),
    FLOAT8_ARRAY(1022, FLOAT8),
    BPCHAR_ARRAY(1014, BPCHAR),
    VARCHAR_ARRAY(1015, VARCHAR),
    DATE_ARRAY(1182, DATE),
    TIME_ARRAY(1183, TIME),
    TIMESTAMP_ARRAY(1115, TIMESTAMP),
    TIMESTAMPTZ_ARRAY(1185, TIMESTAMPTZ),
    INTERVAL_ARRAY(1187, INTERVAL),
    NUMERIC_ARRAY(1231, NUMERIC),
    REGCLASS_ARRAY(2210, REGCLASS),
    REGTYPE_ARRAY(2211, REGTYPE),
    UUID_ARRAY(2951, UUID),
    JSONB_ARRAY(3807, JSONB),
    REGNAMESPACE_ARRAY(4090, REGNAMESPACE);

    private static final String ARRAY_SUFFIX = "_ARRAY";
    private static final Map<Integer, PgType> BY_OID = index(PgType::oid);
    private static final Map<String, PgType> BY_CATALOG_NAME = index(PgType::catalogName);

    private final int oid;
    private final String sqlName;
    private final int lengthBytes;
    private final @Nullable PgType element;

    PgType(int oid, String sqlName, int lengthBytes) {
        this(oid, sqlName, lengthBytes, null);
    }

    PgType(int oid, PgType element) {
        this(oid, element.sqlName + "[]", element);
    }

    PgType(int oid, String sqlName, PgType element) {
        this(oid, sqlName, -1, element);
    }

    PgType(int oid, String sqlName, int lengthBytes, @Nullable PgType element) {
        this.oid = oid;
        this.sqlName = sqlName;
        this.lengthBytes = lengthBytes;
        this.element = element;
    }

    private static <K> Map<K, PgType> index(Function<PgType, K> key) {
        return Stream.of(values()).collect(Collectors.toUnmodifiableMap(key, type -> type));
    }

    public static Optional<PgType> ofOid(int oid) {
        return Optional.ofNullable(BY_OID.get(oid));
    }

    public static Optional<PgType> ofCatalogName(String name) {
        return Optional.ofNullable(BY_CATALOG_NAME.get(name));
    }

    public static PgType of(ColumnType type) {
        return switch (type.kind()) {
            case TEXT -> TEXT;
            case VARCHAR -> VARCHAR;
            case SMALLINT -> INT2;
            case INTEGER -> INT4;
            case BIGINT -> INT8;
            case REAL -> FLOAT4;
            case DOUBLE -> FLOAT8;
            case NUMERIC -> NUMERIC;
            case BOOLEAN -> BOOL;
            case DATE -> DATE;
            case TIMESTAMP -> TIMESTAMP;
            case TIMESTAMPTZ -> TIMESTAMPTZ;
            case BYTEA -> BYTEA;
            case UUID -> UUID;
            case CHAR -> BPCHAR;
            case JSONB -> JSONB;
            case ARRAY -> of(type.element()).array();
        };
    }

    /** The type modifier of a column, as {@code pg_attribute} gives it; -1 for none. */
    public static int modifier(ColumnType type) {
        if (type.kind() == ColumnType.Kind.NUMERIC || type.elementKind() == ColumnType.Kind.NUMERIC) {
            return numericModifier(type.precision(), type.scale());
        }
        return type.precision() == 0 ? -1 : type.precision() + Integer.BYTES;
    }

    public static int numericModifier(int precision, int scale) {
        return ((precision << Short.SIZE) | scale) + Integer.BYTES;
    }

    public int oid() {
        return oid;
    }

    /** The name in messages, such as {@code integer}. */
    public String sqlName() {
        return sqlName;
    }

    /** The name in {@code pg_type}, such as {@code int4}, or {@code _int4} for its array. */
    public String catalogName() {
        return name().endsWith(ARRAY_SUFFIX) ? "_" + element().catalogName() : name().toLowerCase(Locale.ROOT);
    }

    /** The size of a value, or a negative number if it varies. */
    public int lengthBytes() {
        return lengthBytes;
    }

    /** True of the two vector types too. */
    public boolean isArray() {
        return element != null;
    }

    /** Whether this is one of the {@code reg} types, which hold an OID and show a name. */
    public boolean isObjectName() {
        return this == REGCLASS || this == REGTYPE || this == REGNAMESPACE || this == REGPROC;
    }

    /** Whether its values are {@linkplain Network#encoded encoded networks}. */
    public boolean isNetwork() {
        return this == INET || this == CIDR;
    }

    public boolean isVector() {
        return this == INT2VECTOR || this == OIDVECTOR;
    }

    public PgType element() {
        return requireNonNull(element, "not an array");
    }

    public boolean hasArray() {
        return BY_CATALOG_NAME.containsKey("_" + catalogName());
    }

    public PgType array() {
        return ofCatalogName("_" + catalogName())
                .orElseThrow(() -> SqlState.FEATURE_NOT_SUPPORTED.error("arrays of " + sqlName + " are not supported"));
    }
}
