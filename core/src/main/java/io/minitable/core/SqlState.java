package io.minitable.core;

/** A PostgreSQL error code. The constants are those that several modules raise; any five characters will do. */
public record SqlState(String code) {
    public static final SqlState CONNECTION_FAILURE = new SqlState("08006");
    public static final SqlState PROTOCOL_VIOLATION = new SqlState("08P01");
    public static final SqlState FEATURE_NOT_SUPPORTED = new SqlState("0A000");
    public static final SqlState CARDINALITY_VIOLATION = new SqlState("21000");
    public static final SqlState STRING_TOO_LONG = new SqlState("22001");
    public static final SqlState NUMERIC_OUT_OF_RANGE = new SqlState("22003");
    public static final SqlState INVALID_DATETIME_FORMAT = new SqlState("22007");
    public static final SqlState DATETIME_OVERFLOW = new SqlState("22008");
    public static final SqlState INVALID_CHARACTER = new SqlState("22021");
    public static final SqlState INVALID_PARAMETER_VALUE = new SqlState("22023");
    public static final SqlState INVALID_TEXT_REPRESENTATION = new SqlState("22P02");
    public static final SqlState NOT_NULL_VIOLATION = new SqlState("23502");
    public static final SqlState UNIQUE_VIOLATION = new SqlState("23505");
    public static final SqlState INVALID_AUTHORIZATION = new SqlState("28000");
    public static final SqlState DEPENDENT_OBJECTS_EXIST = new SqlState("2BP01");
    public static final SqlState SERIALIZATION_FAILURE = new SqlState("40001");
    public static final SqlState OUTCOME_UNKNOWN = new SqlState("40003");
    public static final SqlState INSUFFICIENT_PRIVILEGE = new SqlState("42501");
    public static final SqlState SYNTAX_ERROR = new SqlState("42601");
    public static final SqlState GENERATED_ALWAYS = new SqlState("428C9");
    public static final SqlState DUPLICATE_COLUMN = new SqlState("42701");
    public static final SqlState UNDEFINED_COLUMN = new SqlState("42703");
    public static final SqlState UNDEFINED_OBJECT = new SqlState("42704");
    public static final SqlState DUPLICATE_OBJECT = new SqlState("42710");
    public static final SqlState DATATYPE_MISMATCH = new SqlState("42804");
    public static final SqlState WRONG_OBJECT_TYPE = new SqlState("42809");
    public static final SqlState UNDEFINED_FUNCTION = new SqlState("42883");
    public static final SqlState UNDEFINED_TABLE = new SqlState("42P01");
    public static final SqlState DUPLICATE_TABLE = new SqlState("42P07");
    public static final SqlState INVALID_TABLE_DEFINITION = new SqlState("42P16");
    public static final SqlState OVERLOADED = new SqlState("53000");
    public static final SqlState DISK_FULL = new SqlState("53100");
    public static final SqlState OUT_OF_MEMORY = new SqlState("53200");
    public static final SqlState TOO_MANY_LOCKS = new SqlState("53400");
    public static final SqlState LIMIT_EXCEEDED = new SqlState("54000");
    public static final SqlState NOT_IN_PREREQUISITE_STATE = new SqlState("55000");
    public static final SqlState OBJECT_IN_USE = new SqlState("55006");
    public static final SqlState QUERY_CANCELED = new SqlState("57014");
    public static final SqlState UNAVAILABLE = new SqlState("57P03");
    public static final SqlState IO_ERROR = new SqlState("58030");
    public static final SqlState UNDEFINED_FILE = new SqlState("58P01");
    public static final SqlState DUPLICATE_FILE = new SqlState("58P02");
    public static final SqlState TOO_STALE = new SqlState("72000");
    public static final SqlState CONFIGURATION_ERROR = new SqlState("F0000");
    public static final SqlState INTERNAL_ERROR = new SqlState("XX000");
    public static final SqlState DATA_CORRUPTED = new SqlState("XX001");

    /** Whether a value was at fault, as in a division by zero. */
    public boolean isDataException() {
        return code.startsWith("22");
    }

    /** An error of this kind, for {@code throw SqlState.X.error("...")}. */
    public MinitableException error(String message) {
        return new MinitableException(this, message);
    }

    /** An error of this kind, with a hint that says what to do about it. */
    public MinitableException error(String message, String hint) {
        return new MinitableException(this, message, hint);
    }
}
