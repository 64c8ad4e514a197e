package io.minitable.types.json;

import io.minitable.core.SqlState;
import io.minitable.core.json.Json;
import io.minitable.core.json.JsonbWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A change at the end of a path into a {@code jsonb}. Nothing changes if a step before the last is missing. */
public record JsonbEdit(Action action, List<@Nullable String> path, Json value) {

    enum Action {
        REPLACE,
        REPLACE_OR_ADD,
        INSERT_BEFORE,
        INSERT_AFTER,
        DELETE;

        boolean adds() {
            return this != REPLACE && this != DELETE;
        }
    }

    /** The arguments are a document in its normal form, a path as an array of strings, a value and an action's name. */
    public static String apply(String[] given) {
        var edit = new JsonbEdit(Action.valueOf(given[3]), Json.parseStrings(given[1]), Json.of(given[2]));
        Json document = Json.of(given[0]);
        if (document.isScalar()) {
            throw SqlState.INVALID_PARAMETER_VALUE.error("cannot set or delete a path in a scalar");
        }
        boolean isEmpty = document.text().length() == "{}".length();
        return edit.path.isEmpty() || (isEmpty && !edit.action.adds())
                ? document.text()
                : edit.in(document, 0).text();
    }

    private Json in(Json part, int level) {
        String step = path.get(level);
        if (step == null) {
            throw new SqlState("22004").error("path element at position " + (level + 1) + " is null");
        }
        return switch (part.kind()) {
            case OBJECT -> inObject(part.sortedMembers(), step, level);
            case ARRAY -> inArray(new ArrayList<>(part.elements()), step, level);
            default -> part;
        };
    }

    private Json inObject(Map<String, Json> members, String key, int level) {
        if (level < path.size() - 1) {
            members.computeIfPresent(key, (_, member) -> in(member, level + 1));
        } else {
            Json _ = switch (action) {
                case DELETE -> members.remove(key);
                case REPLACE -> members.replace(key, value);
                case REPLACE_OR_ADD -> members.put(key, value);
                case INSERT_BEFORE, INSERT_AFTER ->
                    members.merge(key, value, (_, _) -> {
                        throw SqlState.INVALID_PARAMETER_VALUE.error("cannot replace existing key");
                    });
            };
        }
        return new Json(JsonbWriter.object(members));
    }

    private Json inArray(List<Json> elements, String step, int level) {
        Integer written = Json.index(step);
        if (written == null) {
            throw SqlState.INVALID_TEXT_REPRESENTATION.error(
                    "path element at position " + (level + 1) + " is not an integer");
        }
        int index = written < 0 ? written + elements.size() : written;
        boolean isLast = level == path.size() - 1;
        if (index < 0 || index >= elements.size()) {
            if (isLast && action.adds()) {
                elements.add(index < 0 ? 0 : elements.size(), value);
            }
        } else if (!isLast) {
            elements.set(index, in(elements.get(index), level + 1));
        } else {
            switch (action) {
                case DELETE -> elements.remove(index);
                case REPLACE, REPLACE_OR_ADD -> elements.set(index, value);
                case INSERT_BEFORE -> elements.add(index, value);
                case INSERT_AFTER -> elements.add(index + 1, value);
            }
        }
        return new Json(JsonbWriter.array(elements));
    }
}
