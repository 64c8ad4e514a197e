package io.minitable.types;

import static io.minitable.types.value.PgType.*;

import io.minitable.types.value.PgType;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Which types PostgreSQL converts to which, and when it does so unasked. */
public final class Coercions {
    /** Each context allows what the earlier ones do. */
    public enum Context {
        IMPLICIT,
        ASSIGNMENT,
        EXPLICIT,
        NEVER
    }

    public enum Category {
        BOOLEAN,
        NUMBER,
        STRING,
        DATETIME,
        TIMESPAN,
        NETWORK,
        ARRAY,
        OTHER
    }

    private static final List<PgType> NUMBERS_BY_WIDTH = List.of(INT2, INT4, INT8, NUMERIC, FLOAT4, FLOAT8);
    private static final List<PgType> MOMENTS_BY_WIDTH = List.of(DATE, TIMESTAMP, TIMESTAMPTZ);
    private static final Set<PgType> PREFERRED =
            EnumSet.of(BOOL, FLOAT8, OID, TEXT, TIMESTAMPTZ, INTERVAL, PgType.INET);

    private Coercions() {}

    public static Category category(PgType type) {
        return switch (type) {
            case BOOL -> Category.BOOLEAN;
            case INT2, INT4, INT8, NUMERIC, FLOAT4, FLOAT8, OID, REGCLASS, REGTYPE, REGPROC, REGNAMESPACE ->
                Category.NUMBER;
            case TEXT, VARCHAR, BPCHAR, NAME, CHAR -> Category.STRING;
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> Category.DATETIME;
            case INTERVAL -> Category.TIMESPAN;
            case INET, CIDR -> Category.NETWORK;
            default -> type.isArray() ? Category.ARRAY : Category.OTHER;
        };
    }

    public static boolean isString(PgType type) {
        return category(type) == Category.STRING;
    }

    /** Whether a {@code jsonb} can be cast to the type. */
    public static boolean isJsonScalar(PgType type) {
        return type == BOOL || NUMBERS_BY_WIDTH.contains(type);
    }

    public static boolean isPreferred(PgType type) {
        return PREFERRED.contains(type);
    }

    public static boolean allows(Context context, PgType from, PgType to) {
        return needed(from, to).compareTo(context) <= 0;
    }

    private static Context needed(PgType from, PgType to) {
        if (from == to || from == UNKNOWN) {
            return Context.IMPLICIT;
        } else if (isString(to)) {
            return isString(from) && to != CHAR ? Context.IMPLICIT : Context.ASSIGNMENT;
        } else if (isString(from)) {
            return to == REGCLASS ? Context.IMPLICIT : Context.EXPLICIT;
        } else if (from.isArray() && to.isArray()) {
            return to.isVector() ? Context.NEVER : needed(from.element(), to.element());
        } else if (to == OID || to.isObjectName()) {
            return SqlType.of(from).isInteger() || from == OID || from.isObjectName()
                    ? Context.IMPLICIT
                    : Context.NEVER;
        } else if (from == OID || from.isObjectName()) {
            return to == INT4 || to == INT8 ? Context.ASSIGNMENT : Context.NEVER;
        }
        return betweenValues(from, to);
    }

    private static Context betweenValues(PgType from, PgType to) {
        for (List<PgType> chain : List.of(NUMBERS_BY_WIDTH, MOMENTS_BY_WIDTH, List.of(PgType.CIDR, PgType.INET))) {
            if (chain.contains(from) && chain.contains(to)) {
                return chain.indexOf(from) < chain.indexOf(to) ? Context.IMPLICIT : Context.ASSIGNMENT;
            }
        }
        Set<PgType> pair = EnumSet.of(from, to);
        if (pair.equals(EnumSet.of(PgType.JSON, PgType.JSONB))) {
            return Context.ASSIGNMENT;
        } else if (from == PgType.JSONB && isJsonScalar(to)) {
            return Context.EXPLICIT;
        }
        if ((to == TIME && (from == TIMESTAMP || from == TIMESTAMPTZ)) || pair.equals(EnumSet.of(TIME, INTERVAL))) {
            return Context.ASSIGNMENT;
        }
        return pair.equals(EnumSet.of(BOOL, INT4)) ? Context.EXPLICIT : Context.NEVER;
    }

    /** The type that a value has once it is converted to a kind that was named without modifiers. */
    public static SqlType target(SqlType from, PgType kind) {
        if (from.is(kind)) {
            return from;
        } else if (kind.isArray() && from.kind().isArray() && !kind.isVector()) {
            return target(from.element(), kind.element()).array();
        } else if (kind == NUMERIC && from.isInteger()) {
            return SqlType.numeric(from.is(INT2) ? 5 : from.is(INT4) ? 10 : 19, 0);
        }
        return SqlType.of(kind);
    }

    /** The kind that the branches of {@code CASE}, {@code UNION} and the like are converted to. */
    public static Optional<PgType> commonKind(List<PgType> kinds) {
        PgType common = UNKNOWN;
        for (PgType kind : kinds) {
            boolean widens = !isPreferred(common)
                    && allows(Context.IMPLICIT, common, kind)
                    && !allows(Context.IMPLICIT, kind, common);
            if (kind != UNKNOWN && common != UNKNOWN && category(kind) != category(common)) {
                return Optional.empty();
            }
            common = widens ? kind : common;
        }
        PgType result = common == UNKNOWN ? TEXT : common;
        return kinds.stream().allMatch(kind -> allows(Context.IMPLICIT, kind, result))
                ? Optional.of(result)
                : Optional.empty();
    }

    /** A type that holds the values of two types of one kind. Only numerics and their arrays can differ. */
    public static SqlType widest(SqlType first, SqlType second) {
        if (first.precision() == 0 || second.precision() == 0) {
            return SqlType.of(first.kind());
        }
        SqlType digits = SqlType.numeric(
                Math.max(first.wholeDigits(), second.wholeDigits()), Math.max(first.scale(), second.scale()));
        return new SqlType(first.kind(), digits.precision(), digits.scale());
    }
}
