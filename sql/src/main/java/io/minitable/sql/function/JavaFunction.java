package io.minitable.sql.function;

import static java.util.stream.Collectors.joining;

import io.minitable.core.ArrayText;
import io.minitable.core.Micros;
import io.minitable.core.json.Json;
import io.minitable.core.json.Json.Flavor;
import io.minitable.core.json.JsonbWriter;
import io.minitable.types.json.Jsonb;
import io.minitable.types.json.JsonbEdit;
import io.minitable.types.numeric.Limbs;
import io.minitable.types.numeric.Recipes;
import io.minitable.types.time.CalendarSeries;
import io.minitable.types.time.Regions;
import io.minitable.types.time.ZoneFunction;
import io.minitable.types.value.SortKeys;
import java.time.Instant;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions in Java that DuckDB calls. Each takes and gives text, and gives NULL if an argument is NULL. */
@SuppressWarnings("ImmutableEnumChecker") // The bodies have no state.
public enum JavaFunction {
    /** Microseconds since 1970 on this server's clock. */
    CLOCK(_ -> Long.toString(Micros.of(Instant.now()))),

    /** A number that is larger each time. */
    TICK(_ -> tick()),

    /** A {@link CalendarSeries}: its four components, and then the three arguments of its method. */
    CALENDAR_SERIES(given -> new CalendarSeries(
                    Regions.named(given[0]),
                    Integer.parseInt(given[1]),
                    Integer.parseInt(given[2]),
                    Long.parseLong(given[3]))
            .between(Long.parseLong(given[4]), Long.parseLong(given[5]), Long.parseLong(given[6]))
            .toString()),

    /** The {@linkplain ZoneFunction#numberOf number} of a named time zone. */
    ZONE_NUMBER(given -> Integer.toString(ZoneFunction.numberOf(given[0]))),
    /** One of the {@link InWorker} functions, whose name comes first. */
    PROVIDED(given -> InWorker.valueOf(given[0]).apply(Arrays.asList(given).subList(1, given.length))),
    /** The digits of a {@linkplain Recipes recipe}. */
    NUMERIC(given -> Recipes.evaluate(given[0]).toPlainString()),
    NUMERIC_SCALE(given -> Integer.toString(Recipes.evaluate(given[0]).scale())),
    NUMERIC_KEY(given -> Recipes.sortKey(given[0])),
    NUMERIC_RANKED(given -> Recipes.ranked(given[0])),
    NUMERIC_LIMBS(
            given -> Limbs.cut(Recipes.evaluate(given[0]), Integer.parseInt(given[1]), Integer.parseInt(given[2]))),

    /** The value at the end of a {@linkplain Json#follow path}, whose steps come after the document. */
    JSON_AT(given -> follow(Flavor.JSON, given, found -> asWritten(given, found))),
    JSONB_AT(given -> follow(Flavor.JSONB, given, JsonbWriter::normalized)),
    JSON_TEXT_AT(given -> follow(Flavor.JSON, given, found -> found.unquoted(value -> asWritten(given, value)))),
    JSONB_TEXT_AT(given -> follow(Flavor.JSONB, given, found -> found.unquoted(JsonbWriter::normalized))),
    JSON_STRING(given -> Json.quoted(given[0])),
    JSON_VALID(given -> Boolean.toString(Json.isValid(given[0]))),
    JSON_TYPE(given -> Json.of(given[0]).kind().sqlName()),
    /** The texts of an array's elements, as an array of strings. */
    JSON_ELEMENTS(given -> Json.strings(Json.of(given[0]).elements().stream().map(Json::text))),
    JSON_KEYS(given -> Json.strings(Json.of(given[0]).members().stream().map(Json.Member::key))),
    JSON_VALUES(given -> Json.strings(
            Json.of(given[0]).members().stream().map(member -> member.value().text()))),

    JSONB_KEY(given -> SortKeys.of(Json.of(given[0]))),
    JSONB_HAS(given -> Boolean.toString(Jsonb.has(Json.checked(given[0]), given[1]))),
    JSONB_CONTAINS(given -> Boolean.toString(Jsonb.contains(Json.checked(given[0]), Json.of(given[1])))),
    JSONB_JOINED(given -> Jsonb.joined(Json.of(given[0]), Json.of(given[1]))),
    JSONB_WITHOUT(given -> Jsonb.without(
            Json.of(given[0]),
            Json.parseStrings(given[1]).stream().filter(Objects::nonNull).toList())),
    JSONB_WITHOUT_ELEMENT(given -> Jsonb.withoutElement(Json.of(given[0]), Integer.parseInt(given[1]))),
    JSONB_EDITED(JsonbEdit::apply),
    /** The elements of an array's text, such as <code>{a,NULL}</code>, as a JSON array of strings. */
    ARRAY_ELEMENTS(given ->
            Json.strings(ArrayText.parse(given[0], element -> element).stream().map(element -> (String) element))),
    JSONB_WITHOUT_NULLS(given -> JsonbWriter.withoutNulls(Json.of(given[0]))),
    JSONB_PRETTY(given -> JsonbWriter.pretty(Json.of(given[0])));

    private static final AtomicLong TICKS = new AtomicLong();

    /** As long as the largest row. */
    public static final int MAX_ARGUMENT_CHARACTERS = 1 << 20;

    private interface Body {
        @Nullable
        String apply(String[] given);
    }

    private final Body body;

    JavaFunction(Body body) {
        this.body = body;
    }

    private static @Nullable String follow(Flavor flavor, String[] given, Function<Json, @Nullable String> show) {
        Json found = Json.follow(flavor, given[0], Arrays.asList(given).subList(1, given.length));
        return found == null ? null : show.apply(found);
    }

    /** At the end of an empty path, PostgreSQL keeps the spaces before a scalar, though not those before a bracket. */
    private static String asWritten(String[] given, Json found) {
        return given.length == 1 && found.isScalar() ? given[0].stripTrailing() : found.text();
    }

    /** The SQL of a call. An argument that is too long is cut just past the limit, so that it never reaches the heap. */
    public String sql(String... arguments) {
        return Stream.of(arguments)
                .map(argument -> "left(" + argument + ", " + (MAX_ARGUMENT_CHARACTERS + 1) + ")")
                .collect(joining(", ", sqlName() + "(", ")"));
    }

    private static String tick() {
        return Long.toString(TICKS.incrementAndGet());
    }

    /** Whether two calls with the same arguments may differ. */
    public boolean isVolatile() {
        return this == CLOCK || this == TICK;
    }

    public @Nullable String apply(String[] given) {
        return body.apply(given);
    }

    public String sqlName() {
        return "java_" + name().toLowerCase(Locale.ROOT);
    }
}
