package io.minitable.estimate;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.function.TimeFields;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.value.PgType;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Knows what all the times in a span have in common, as those of a day have their weekday. */
final class TimeSpans {
    /** Each lies within one of the next. A week lies within none of them. */
    private static final List<String> NESTED = List.of("second", "minute", "hour", "day", "month", "quarter", "year");

    private static final Set<String> OF_DAYS = Set.of("dow", "isodow", "doy", "week", "isoyear");

    private record Part(Scalar time, String unit) {}

    private TimeSpans() {}

    /** Whether the key is a span of some time, and the value a part of that time which is the same throughout it. */
    static boolean fixes(Scalar key, Scalar value) {
        return partOf(spanIn(key), "date_trunc")
                .flatMap(span -> partOf(value, "date_trunc")
                        .or(() -> partOf(value, "extract"))
                        .filter(part -> part.time.equals(span.time) && holds(part.unit, span.unit)))
                .isPresent();
    }

    /** The start of the longest span around a time in which a call of it stays the same, or else the time itself. */
    static Scalar spanThatFixes(Scalar call, Scalar time) {
        Optional<String> unit =
                Logic.isCall(call, "zoned to_char") && call.children().get(1) instanceof Constant(String layout, var _)
                        ? Optional.of("day").filter(_ -> !layout.matches("(?is).*(HH|MI|SS|[MU]S|FF|[AP]\\.?M).*"))
                        : partOf(call, "extract")
                                .flatMap(part -> NESTED.reversed().stream()
                                        .filter(span -> holds(part.unit, span))
                                        .findFirst());
        return unit.filter(_ -> time.type().is(PgType.TIMESTAMP))
                .map(span -> Scalars.call("date_trunc", Constant.text(span), time))
                .orElse(time);
    }

    private static boolean holds(String unit, String span) {
        // The field of that name has the fraction too.
        int level = unit.equals("second") ? -1 : NESTED.indexOf(OF_DAYS.contains(unit) ? "day" : unit);
        return NESTED.contains(span) && NESTED.indexOf(span) <= level;
    }

    /** A span is the same in any form of its start. */
    private static Scalar spanIn(Scalar key) {
        return switch (key) {
            case Call call
            when call.name().equals("to instant") -> call.arguments().getFirst();
            case Cast cast when cast.type().is(PgType.TIMESTAMPTZ) -> cast.value();
            default -> key;
        };
    }

    private static Optional<Part> partOf(Scalar value, String function) {
        return switch (value) {
            case Cast cast
            when cast.type().is(PgType.DATE) && cast.value().type().is(PgType.TIMESTAMP) ->
                Optional.of(new Part(cast.value(), "day"));
            case Call call
            when call.name().equals(function)
                    && call.arguments().getLast().type().is(PgType.TIMESTAMP) ->
                Optional.of(new Part(
                        call.arguments().getLast(),
                        TimeFields.field(call.arguments().getFirst())));
            default -> Optional.empty();
        };
    }
}
