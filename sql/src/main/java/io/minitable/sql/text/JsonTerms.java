package io.minitable.sql.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.minitable.core.MinitableException;
import io.minitable.core.json.Json;
import io.minitable.core.json.JsonbWriter;
import io.minitable.sql.function.JavaBody.Declined;
import io.minitable.sql.function.TextFunctions;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Paths and tests of JSON whose other operands are constants. A {@code jsonb} is in its <i>normal</i> form, which has each key once and
 * one spelling for each string. A text that is cast to JSON is only checked, and just what a path finds in it is made normal.
 */
final class JsonTerms {
    private static final Pattern PATH = Pattern.compile("->>?|jsonb?_extract_path(_text)?");

    private JsonTerms() {}

    /** A step into an object, into an array, or into either. */
    @SuppressWarnings("ArrayRecordComponent")
    private record PathStep(byte @Nullable [] key, @Nullable Integer index) {}

    static boolean isPath(Scalar scalar) {
        return scalar instanceof Call call && PATH.matcher(call.name()).matches();
    }

    static Term of(Terms terms, Call call) {
        if (isPath(call)) {
            return path(terms, call);
        }
        Scalar document = call.arguments().getFirst();
        Term json = document(terms, document);
        boolean isNormal = isNormal(document);
        return terms.strict(
                switch (call.name()) {
                    case "?", "jsonb_exists" -> hasKeys(json, isNormal, List.of(operand(call)), true);
                    case "?|", "jsonb_exists_any" -> hasKeys(json, isNormal, (List<?>) operand(call), true);
                    case "?&", "jsonb_exists_all" -> hasKeys(json, isNormal, (List<?>) operand(call), false);
                    case "@>" -> {
                        JsonContainment part = JsonContainment.atTop(Json.of((String) operand(call)), isNormal);
                        yield out -> out.set(part.isIn(json.bytes, json.start, json.end));
                    }
                    case "json_typeof", "jsonb_typeof" -> {
                        Term[] names = Arrays.stream(Json.Kind.values())
                                .map(kind -> terms.constant(kind.sqlName(), SqlType.TEXT))
                                .toArray(Term[]::new);
                        List<Json.Kind> kinds = List.of(Json.Kind.values());
                        yield out -> out.set(names[kinds.indexOf(kindOf(json))]);
                    }
                    case "json_array_length", "jsonb_array_length" ->
                        out -> {
                            Declined.unless(kindOf(json) == Json.Kind.ARRAY);
                            return out.set(JsonBytes.size(json.bytes, json.start));
                        };
                    default -> {
                        Declined.unless(isNormal);
                        yield ofNormal(terms, call, json);
                    }
                },
                json);
    }

    private static Applied.Body ofNormal(Terms terms, Call call, Term json) {
        return switch (call.name()) {
            case "jsonb scalar" -> {
                Json.Kind wanted = operand(call).equals("number") ? Json.Kind.NUMBER : Json.Kind.BOOLEAN;
                yield out -> {
                    Declined.unless(kindOf(json) == wanted || kindOf(json) == Json.Kind.NULL);
                    return kindOf(json) == wanted && out.set(json);
                };
            }
            case "jsonb_array_elements" -> elements(terms, json, false);
            case "jsonb_array_elements_text" -> elements(terms, json, true);
            default -> throw new Declined();
        };
    }

    private static Json.Kind kindOf(Term json) {
        return Json.Kind.startingWith(json.bytes[json.start]);
    }

    private static Object operand(Call call) {
        return valueOf(call.arguments().getLast());
    }

    private static Object valueOf(Scalar constant) {
        if (constant instanceof Constant(Object value, var _) && value != null) {
            return value;
        }
        throw new Declined();
    }

    static byte[] quoted(String key) {
        return Json.quoted(key).getBytes(UTF_8);
    }

    private static boolean isNormal(Scalar document) {
        return (document instanceof Cast cast ? cast.value() : document).type().is(PgType.JSONB);
    }

    private static Term document(Terms terms, Scalar document) {
        if (isNormal(document)) {
            return terms.of(document);
        }
        Term text = terms.of(
                document instanceof Cast cast && Terms.isText(cast.value().type()) ? cast.value() : document);
        var check = new JsonCheck();
        return terms.strict(out -> check.check(text, out), text);
    }

    /** A string counts as a key of the array that holds it, and of itself. */
    private static Applied.Body hasKeys(Term json, boolean isNormal, List<?> keys, boolean anyWillDo) {
        Declined.unless(
                keys.size() <= JsonContainment.MAX_PARTS && keys.stream().allMatch(String.class::isInstance));
        byte[][] quoted = keys.stream().map(key -> quoted((String) key)).toArray(byte[][]::new);
        JsonContainment[] strings = keys.stream()
                .map(key -> JsonContainment.atTop(new Json(Json.quoted((String) key)), isNormal))
                .toArray(JsonContainment[]::new);
        return out -> {
            for (int i = 0; i < quoted.length; i++) {
                boolean has = json.bytes[json.start] == '{'
                        ? JsonBytes.member(json.bytes, json.start, quoted[i], false) != JsonBytes.NONE
                        : strings[i].isIn(json.bytes, json.start, json.end);
                if (has == anyWillDo) {
                    return out.set(has);
                }
            }
            return out.set(!anyWillDo);
        };
    }

    /** A chain such as {@code doc -> 'a' ->> 'b'} is one path. */
    private static Term path(Terms terms, Call call) {
        List<PathStep> chain = new ArrayList<>();
        Scalar document = call;
        while (document instanceof Call link && isPath(link)) {
            chain.addAll(
                    0,
                    link.arguments().stream()
                            .skip(1)
                            .map(step -> step(link, valueOf(step)))
                            .toList());
            document = link.arguments().getFirst();
        }
        Declined.unless(!chain.isEmpty());
        PathStep[] steps = chain.toArray(PathStep[]::new);
        Term json = document(terms, document);
        boolean isNormal = isNormal(document);
        boolean isJsonb = document.type().is(PgType.JSONB);
        boolean normalizes = isJsonb && !isNormal;
        boolean asText = call.type().is(PgType.TEXT);
        return terms.strict(
                out -> {
                    int found = follow(json, steps, isNormal, isJsonb);
                    return found != JsonBytes.NONE && show(json, found, asText, normalizes, out);
                },
                json);
    }

    private static PathStep step(Call link, Object step) {
        return step instanceof String key
                ? new PathStep(quoted(key), link.name().startsWith("->") ? null : Json.index(key))
                : new PathStep(null, ((Number) step).intValue());
    }

    private static int follow(Term document, PathStep[] steps, boolean isNormal, boolean isJsonb) {
        byte[] json = document.bytes;
        int at = document.start;
        for (int i = 0; i < steps.length && at != JsonBytes.NONE; i++) {
            PathStep step = steps[i];
            if (json[at] == '{' && step.key != null) {
                at = JsonBytes.member(json, at, step.key, !isNormal);
            } else if (json[at] == '[' && step.index != null) {
                at = JsonBytes.element(json, at, step.index);
            } else {
                // In jsonb a scalar is its own only element.
                boolean isItself = isJsonb
                        && step.key == null
                        && step.index != null
                        && (step.index == 0 || step.index == -1)
                        && json[at] != '{';
                at = isItself ? at : JsonBytes.NONE;
            }
        }
        return at;
    }

    /** Sets a value of a document, as JSON or as SQL's text. Rare spellings go through {@link Json}, as they do in DuckDB. */
    private static boolean show(Term document, int value, boolean asText, boolean normalizes, Applied out) {
        byte[] json = document.bytes;
        if (json[value] == '"') {
            int special = JsonBytes.nextSpecial(json, value + 1);
            if (json[special] == '"') {
                return asText ? out.set(json, value + 1, special) : out.set(json, value, special + 1);
            }
        } else if (json[value] == 'n' && asText) {
            return false;
        }
        out.set(json, value, JsonBytes.endOf(json, value, document.end));
        try {
            if (json[value] == '"' && asText) {
                return out.set(new Json(out.text()).string());
            }
            return !normalizes || isNormalScalar(out) || out.set(JsonbWriter.normalized(smallValue(out)));
        } catch (MinitableException invalid) {
            throw new Declined();
        }
    }

    /** Making a value normal takes memory for each level of its depth. */
    private static Json smallValue(Term json) {
        Declined.unless(json.length() <= TextFunctions.MAX_BUILT_BYTES);
        return new Json(json.text());
    }

    /** Whether it is a word, or a number with neither a sign nor an exponent. */
    private static boolean isNormalScalar(Term json) {
        int at = json.start;
        while (at < json.end && json.bytes[at] >= '.' && json.bytes[at] <= '9') {
            at++;
        }
        return at == json.end || kindOf(json) == Json.Kind.BOOLEAN || kindOf(json) == Json.Kind.NULL;
    }

    /** Makes an array of the elements of a normal JSON array. */
    static Applied.Body elements(Terms terms, Term json, boolean asText) {
        var element = new Applied(terms, _ -> true, new Term[0]);
        return out -> {
            Declined.unless(kindOf(json) == Json.Kind.ARRAY);
            out.clear();
            for (int at = JsonBytes.first(json.bytes, json.start);
                    at != JsonBytes.NONE;
                    at = JsonBytes.next(json.bytes, at)) {
                if (show(json, at, asText, false, element)) {
                    ArrayTerms.add(element.bytes, element.start, element.end, out);
                } else {
                    ArrayTerms.addNull(out);
                }
            }
            return true;
        };
    }
}
