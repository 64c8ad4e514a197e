package io.minitable.sql.function;

import static java.util.stream.Collectors.joining;

import io.minitable.core.Build;
import io.minitable.core.ClusterVersion;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.sql.function.Builtin.Emitted;
import io.minitable.sql.function.Builtin.Expanded;
import io.minitable.sql.function.Overload.Shape;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.Coercions;
import io.minitable.types.Coercions.Context;
import io.minitable.types.SqlType;
import io.minitable.types.value.Interval;
import io.minitable.types.value.PgType;
import io.minitable.types.value.TextValues;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;

/** Builds well-typed expressions for one session: resolves overloads, inserts casts and folds constants. */
public final class Typing {
    /** What typing needs from the statement that is being bound. */
    public interface Session {
        ZoneId timeZone();

        Instant now();

        default Instant statementStart() {
            return now();
        }

        default Clock sessionClock() {
            return ((InstantSource) this::now).withZone(timeZone());
        }

        /** The zone and the moment that give a quoted literal its value. */
        default Clock literalClock() {
            return sessionClock();
        }

        default ClusterVersion clusterVersion() {
            return Build.NEWEST;
        }

        /** What a call means where it is being bound, as under its collation. */
        default Scalar.Call meaningOf(Scalar.Call call) {
            return call;
        }

        /** False for text that was accepted once, perhaps by an earlier release. */
        default boolean refusesAmbiguity() {
            return false;
        }

        /** What is read of a constant that is cast. */
        default Constant beforeCast(Constant value, SqlType type) {
            return value;
        }

        /** Is told the value that a quoted literal was given. */
        default void noteLiteral(String text, Constant value) {}

        /** Notes the type that a parameter was found to have. */
        void infer(int parameter, PgType kind);

        /** Calls a function that is not built in. */
        Scalar callRoutine(String name, Scalar argument);

        /** The name that a {@code regclass} literal stands for here. */
        default String relationLiteral(String text) {
            return text;
        }
    }

    /** The routine that gives the names in an array of {@code regclass} or its like. */
    public static final String OBJECT_NAMES = "regarrayout";

    private final Session session;

    public Typing(Session session) {
        this.session = session;
    }

    ClusterVersion clusterVersion() {
        return session.clusterVersion();
    }

    Constant statementStart() {
        return new Constant(session.statementStart().truncatedTo(ChronoUnit.MICROS), SqlType.TIMESTAMPTZ);
    }

    Constant now() {
        return new Constant(session.now().truncatedTo(ChronoUnit.MICROS), SqlType.TIMESTAMPTZ);
    }

    ZoneId zone() {
        return session.timeZone();
    }

    /** Whether the value may be an interval with months or days, whose length varies in the session's time zone. */
    public boolean dependsOnClockChanges(Scalar value) {
        return value.type().is(PgType.INTERVAL)
                && !Zones.isFixed(zone())
                && !(value instanceof Constant(Interval span, var _) && span.months() == 0 && span.days() == 0);
    }

    public static List<PgType> kinds(List<? extends Scalar> scalars) {
        var kinds = new PgType[scalars.size()];
        Arrays.setAll(kinds, index -> scalars.get(index).type().kind());
        return List.of(kinds);
    }

    public Scalar call(String name, Scalar... arguments) {
        return call(name, List.of(arguments));
    }

    public Scalar call(String name, List<Scalar> given) {
        List<Scalar> arguments = name.equals("array_to_string")
                ? given.stream().map(this::byName).toList()
                : given;
        Builtin builtin = resolve(name, arguments);
        List<Scalar> coerced = coerceArguments(name, builtin.overload(), arguments);
        if (builtin.body() instanceof Expanded expanded) {
            return expanded.expression().apply(this, coerced);
        }
        Scalar.Call call = new Scalar.Call(name, coerced, builtin.result().apply(coerced));
        if (builtin.body() instanceof Emitted emitted
                && emitted.strict()
                && !ArrayFunctions.returnsSet(call)
                && coerced.stream().anyMatch(Scalars::isNull)) {
            return new Constant(null, call.type());
        }
        return Folding.call(session.meaningOf(call));
    }

    /** An aggregate or window function with its arguments coerced, and no clauses yet. */
    public Scalar.Aggregate aggregate(String name, List<Scalar> arguments) {
        Builtin builtin = resolve(name, arguments);
        List<Scalar> coerced = coerceArguments(name, builtin.overload(), arguments);
        return new Scalar.Aggregate(
                name,
                coerced,
                false,
                null,
                List.of(),
                Scalar.Side.ESTIMATE,
                builtin.result().apply(coerced));
    }

    /** As in PostgreSQL, {@code day + $1} is refused, since it could add days or an interval. A literal that is only one of them passes. */
    private Builtin resolve(String name, List<Scalar> arguments) {
        Builtin builtin = Builtins.resolve(name, arguments).requireAllowed(session.clusterVersion());
        for (int index = 0; index < arguments.size() && session.refusesAmbiguity(); index++) {
            Scalar argument = arguments.get(index);
            if (argument.type().is(PgType.UNKNOWN)
                    && Builtins.rivalTypesAt(index, name, builtin, arguments).stream()
                            .anyMatch(rival -> mayBe(argument, rival))) {
                throw new SqlState("42725")
                        .error(
                                "\"" + name + "\" is not unique, since its argument " + (index + 1) + " has no type",
                                "Add an explicit cast.");
            }
        }
        return builtin;
    }

    private boolean mayBe(Scalar untyped, PgType kind) {
        try {
            return !(untyped instanceof Constant literal)
                    || (literal.value() != null
                            && Folding.cast(literal, SqlType.of(kind), true, session.literalClock())
                                    .isPresent());
        } catch (MinitableException _) {
            return false;
        }
    }

    private List<Scalar> coerceArguments(String name, Overload overload, List<Scalar> arguments) {
        List<Scalar> elements = new ArrayList<>();
        for (int index = 0; index < arguments.size(); index++) {
            Scalar argument = arguments.get(index);
            if (overload.parameter(index).shape() == Shape.ELEMENT) {
                elements.add(argument);
            } else if (overload.parameter(index).shape() == Shape.ARRAY
                    && argument.type().kind().isArray()) {
                elements.add(new Variable(-1, "", argument.type().element()));
            }
        }
        SqlType element = elements.isEmpty() ? SqlType.TEXT : commonType(name, elements);
        return IntStream.range(0, arguments.size())
                .mapToObj(index -> {
                    Scalar argument = arguments.get(index);
                    return switch (overload.parameter(index).shape()) {
                        case EXACT ->
                            convert(argument, overload.parameter(index).kind());
                        case ELEMENT -> widen(argument, element);
                        case ARRAY -> argument.type().kind().isVector() ? argument : convert(argument, element.array());
                        case ANY -> argument;
                    };
                })
                .toList();
    }

    /** The type that all of the values can take, as for the branches of {@code CASE}. */
    public SqlType commonType(String construct, List<? extends Scalar> values) {
        PgType kind = Coercions.commonKind(kinds(values))
                .orElseThrow(() -> SqlState.DATATYPE_MISMATCH.error(construct.toUpperCase(Locale.ROOT) + " types "
                        + kinds(values).stream()
                                .filter(each -> each != PgType.UNKNOWN)
                                .distinct()
                                .map(PgType::sqlName)
                                .collect(joining(" and "))
                        + " cannot be matched"));
        if (kind != PgType.NUMERIC && kind != PgType.NUMERIC_ARRAY) {
            return SqlType.of(kind);
        }
        return values.stream()
                .filter(value -> !Scalars.isNull(value))
                .map(value -> convert(value, kind).type())
                .reduce(Coercions::widest)
                .orElse(SqlType.of(kind));
    }

    public List<Scalar> unify(String construct, List<Scalar> values) {
        SqlType common = commonType(construct, values);
        return values.stream().map(value -> widen(value, common)).toList();
    }

    /** A numeric constant takes the common type but keeps its digits, which is how PostgreSQL would print it. */
    public Scalar widen(Scalar value, SqlType common) {
        return common.is(PgType.NUMERIC)
                        && value instanceof Constant
                        && convert(value, PgType.NUMERIC) instanceof Constant number
                ? new Constant(number.value(), common)
                : convert(value, common);
    }

    /** A literal or parameter that nothing gave a type is text. */
    public Scalar resolved(Scalar value) {
        return value.type().is(PgType.UNKNOWN) ? convert(value, SqlType.TEXT) : value;
    }

    /** A {@code regclass} and its like are shown by name, also in an array. Any other value stays as it is. */
    public Scalar byName(Scalar value) {
        PgType kind = value.type().kind();
        return (kind.isArray() ? kind.element() : kind).isObjectName()
                ? convert(value, kind.isArray() ? PgType.TEXT_ARRAY : PgType.TEXT)
                : value;
    }

    /** Converts as PostgreSQL does where a clause or a column demands a type. */
    public Scalar require(String subject, Scalar value, PgType kind) {
        if (!Coercions.allows(Context.ASSIGNMENT, value.type().kind(), kind)) {
            throw SqlState.DATATYPE_MISMATCH.error(
                    subject + " must be of type " + kind.sqlName() + ", not " + value.type(),
                    "Rewrite or cast the expression.");
        }
        return convert(value, kind);
    }

    /** Converts to a kind with no modifiers. A numeric constant keeps the digits that it has. */
    public Scalar convert(Scalar value, PgType kind) {
        Scalar converted = convert(value, Coercions.target(value.type(), kind), true);
        return converted instanceof Constant constant && !value.type().is(kind)
                ? Folding.narrowest(constant)
                : converted;
    }

    public Scalar convert(Scalar value, SqlType type) {
        return convert(value, type, false);
    }

    private Scalar convert(Scalar value, SqlType type, boolean keepDigits) {
        PgType from = value.type().kind();
        if (value.type().equals(type)) {
            return value;
        } else if ((from == PgType.BYTEA && type.isInteger()) || (value.type().isInteger() && type.is(PgType.BYTEA))) {
            throw Errors.unsupported(
                    "a cast of " + value.type() + " to " + type, "Use get_byte, or decode and to_hex.");
        } else if (from == PgType.BOOL && type.is(PgType.NAME)) {
            return convert(TextFunctions.output(this, value), type);
        } else if (!Coercions.allows(Context.EXPLICIT, from, type.kind())) {
            throw new SqlState("42846").error("cannot cast type " + value.type() + " to " + type);
        } else if (Scalars.isNull(value)) {
            return new Constant(null, type);
        } else if (value instanceof Scalar.Parameter parameter && from == PgType.UNKNOWN) {
            session.infer(parameter.number(), type.kind());
            return new Scalar.Parameter(parameter.number(), type);
        } else if (type.is(PgType.REGCLASS)
                && from == PgType.UNKNOWN
                && value instanceof Constant(String text, SqlType _)) {
            return convert(new Constant(session.relationLiteral(text), SqlType.TEXT), type);
        } else if (type.kind().isObjectName() && (from == PgType.UNKNOWN || Coercions.isString(from))) {
            return session.callRoutine(type.kind().catalogName() + "in", convert(value, SqlType.TEXT));
        } else if (type.kind().isArray()
                && type.kind().element().isObjectName()
                && value instanceof Constant(String text, SqlType _)) {
            return objectNames(text, value.type(), type);
        } else if (from.isObjectName() && Coercions.isString(type.kind())) {
            return convert(session.callRoutine(from.catalogName() + "out", value), type);
        } else if (from.isArray()
                && from.element().isObjectName()
                && Coercions.isString(type.kind().isArray() ? type.kind().element() : type.kind())) {
            return convert(session.callRoutine(OBJECT_NAMES, value), type);
        }
        if (NetworkFunctions.converts(value, type)) {
            return NetworkFunctions.convert(this, value, type);
        }
        if (from == PgType.UNKNOWN && type.is(PgType.JSON)) {
            return new Scalar.Cast(resolved(value), type);
        }
        Optional<Constant> folded = value instanceof Constant constant
                ? Folding.cast(
                        session.beforeCast(constant, type),
                        type,
                        keepDigits,
                        from == PgType.UNKNOWN ? session.literalClock() : session.sessionClock())
                : Optional.empty();
        if (from == PgType.UNKNOWN && value instanceof Constant(String text, SqlType _)) {
            folded.ifPresent(read -> session.noteLiteral(text, read));
        }
        return folded.isPresent() ? folded.get() : computed(value, type);
    }

    private Scalar objectNames(String arrayText, SqlType from, SqlType type) {
        List<?> names = (List<?>) TextValues.parse(PgType.TEXT_ARRAY, arrayText, zone());
        return names.isEmpty()
                ? new Constant(names, type)
                : call(
                        "array",
                        names.stream()
                                .map(name -> convert(new Constant(name, from), type.element()))
                                .toList());
    }

    private Scalar computed(Scalar value, SqlType type) {
        if (value.type().is(PgType.TIMESTAMPTZ)) {
            return convert(
                    Coercions.isString(type.kind())
                            ? Scalars.using(value, this::instantText)
                            : Zones.toLocal(value, zone()),
                    type);
        } else if (value.type().is(PgType.JSONB) && Coercions.isJsonScalar(type.kind())) {
            return JsonOperators.toScalar(this, value, type);
        } else if (type.is(PgType.TIMESTAMPTZ)) {
            return Coercions.isString(value.type().kind())
                    ? Zones.parse(convert(value, SqlType.TEXT), zone())
                    : Zones.toInstant(convert(value, SqlType.TIMESTAMP), zone());
        }

        return new Scalar.Cast(type.isInteger() && Quotient.of(value).isPresent() ? call("round", value) : value, type);
    }

    private Scalar instantText(Scalar instant) {
        return call(
                "with offset",
                convert(Zones.toLocal(instant, zone()), SqlType.TEXT),
                Zones.offsetText(instant, zone()));
    }
}
