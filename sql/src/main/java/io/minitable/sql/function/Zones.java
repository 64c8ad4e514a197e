package io.minitable.sql.function;

import io.minitable.sql.syntax.Errors;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.time.Regions;
import io.minitable.types.time.ZoneFunction;
import io.minitable.types.value.Interval;
import io.minitable.types.value.PgType;
import io.minitable.types.value.TimeZones;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;

/** Moves between instants and local times. A fixed offset is an addition; only a region needs the rules of {@link Regions}. */
final class Zones {

    private Zones() {}

    static void register(Registry registry) {
        registry.define("to local(timestamptz, text) timestamp", call -> inJava(ZoneFunction.TO_LOCAL, call));
        registry.define("to instant(timestamp, text) timestamptz", call -> inJava(ZoneFunction.TO_INSTANT, call));
        registry.define(
                "offset text(int8) text",
                "(printf('%s%02d', CASE WHEN {0} < 0 THEN '-' ELSE '+' END, abs({0}) // 3600)"
                        + " || regexp_replace(printf(':%02d:%02d', abs({0}) // 60 % 60, abs({0}) % 60), '(:00)+$', ''))");
        registry.define(
                "with offset(text, text) text",
                "CASE WHEN ends_with({0}, ' BC') THEN left({0}, -3) || {1} || ' BC' ELSE {0} || {1} END");
        // The engine knows no abbreviations or offsets, so a computed zone must name a region.
        registry.define(
                "region name(text) text",
                "CASE WHEN contains({0}, '/') OR upper({0}) = 'UTC' THEN {0}"
                        + " ELSE error('0A000: a computed time zone must be a name such as Europe/Paris, not ' || left({0}, 100)) END");
        registry.define(
                "has offset(text) bool",
                "regexp_full_match({0}, " + Template.text(Casts.ISO_TIMESTAMP + Casts.ISO_OFFSET + "\\s*") + ")");
        registry.define(
                "is local time(text) bool",
                "regexp_full_match({0}, " + Template.text(Casts.ISO_TIMESTAMP + "\\s*") + ")");
        registry.define("read instant(text, text) timestamptz", Casts.inAnyLayout(SqlType.TIMESTAMPTZ, "{1}"));
        registry.define(
                "parse instant(text) timestamptz",
                "timezone('UTC', CAST(regexp_replace({0}, '\\s+$', '') AS TIMESTAMPTZ))");
        registry.expand(
                "timezone(T, timestamptz) timestamp T=text|interval",
                (typing, arguments) -> atZone(typing.zone(), arguments, SqlType.TIMESTAMP));
        registry.expand(
                "timezone(T, timestamp) timestamptz T=text|interval",
                (typing, arguments) -> atZone(typing.zone(), arguments, SqlType.TIMESTAMPTZ));
    }

    private static String inJava(ZoneFunction conversion, Invocation call) {
        return call.fill(conversion.sql("{0}", JavaFunction.ZONE_NUMBER.sql("{1}")));
    }

    private static Scalar atZone(ZoneId session, List<Scalar> arguments, SqlType result) {
        Scalar zone = arguments.getFirst();
        Scalar value = arguments.getLast();
        boolean toLocal = result.is(PgType.TIMESTAMP);
        if (zone.type().is(PgType.INTERVAL)) {
            return Scalars.cast(
                    Scalars.call(toLocal ? "+" : "-", Scalars.cast(value, SqlType.TIMESTAMP), zone), result);
        } else if (zone instanceof Constant(String name, var _)) {
            ZoneId named = TimeZones.parseInValue(name, session);
            return toLocal ? toLocal(value, named) : toInstant(value, named);
        } else if (Regions.hasLabel(session, "utc") && !session.normalized().equals(ZoneOffset.UTC)) {
            throw Errors.unsupported(
                    "a computed time zone in a session whose own zone redefines UTC",
                    "Set the session's zone to a name such as Europe/Paris, or to a number of hours.");
        }
        return Scalars.call(toLocal ? "to local" : "to instant", value, Scalars.call("region name", zone));
    }

    static boolean isFixed(ZoneId zone) {
        return zone.getRules().isFixedOffset();
    }

    static Scalar toLocal(Scalar instant, ZoneId zone) {
        if (instant instanceof Constant(Instant value, var _)) {
            return new Constant(LocalDateTime.ofInstant(value, zone), SqlType.TIMESTAMP);
        }
        return isFixed(zone)
                ? shifted("+", relabel(instant, SqlType.TIMESTAMP), zone)
                : Scalars.call("to local", instant, Constant.text(Regions.nameOf(zone)));
    }

    static Scalar toInstant(Scalar local, ZoneId zone) {
        if (local instanceof Constant(LocalDateTime value, var _)) {
            return new Constant(Regions.toInstant(value, zone), SqlType.TIMESTAMPTZ);
        }
        return isFixed(zone)
                ? relabel(shifted("-", local, zone), SqlType.TIMESTAMPTZ)
                : Scalars.call("to instant", local, Constant.text(Regions.nameOf(zone)));
    }

    /**
     * The same microseconds under the other type: an instant's local time in UTC, or the reverse. It prints as nothing. The
     * value stays whole even if it was relabelled itself, since it may be a key of {@code GROUP BY}.
     */
    static Scalar relabel(Scalar value, SqlType type) {
        return new Scalar.Cast(value, type);
    }

    private static Scalar shifted(String operator, Scalar local, ZoneId zone) {
        long micros = zone.getRules().getOffset(Instant.EPOCH).getTotalSeconds() * 1_000_000L;
        return micros == 0
                ? local
                : Scalars.call(operator, local, new Constant(new Interval(0, 0, micros), SqlType.INTERVAL));
    }

    /** How far east of Greenwich the zone is at that instant. */
    static Scalar offsetSeconds(Scalar instant, ZoneId zone) {
        Scalar difference = Scalars.using(
                instant, once -> Scalars.call("-", toLocal(once, zone), relabel(once, SqlType.TIMESTAMP)));
        return Scalars.cast(Scalars.call("extract", Constant.text("epoch"), difference), SqlType.BIGINT);
    }

    static Scalar offsetText(Scalar instant, ZoneId zone) {
        return Scalars.call("offset text", offsetSeconds(instant, zone));
    }

    static Scalar parse(Scalar text, ZoneId zone) {
        return Scalars.call(
                "case",
                Scalars.call("has offset", text),
                Scalars.call("parse instant", text),
                Scalars.call("is local time", text),
                toInstant(new Scalar.Cast(text, SqlType.TIMESTAMP), zone),
                Scalars.call("read instant", text, Constant.text(Regions.nameOf(zone))));
    }
}
