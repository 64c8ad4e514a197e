package io.minitable.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.nio.charset.CharsetEncoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The rows of a JSON Lines file: a sequence of objects, which may also stand in one array. */
final class JsonRows implements RowSource {
    private final CharsetEncoder utf8 = UTF_8.newEncoder();
    private final FileOptions options;
    private final Target target;
    private final TextFile text;
    private final JsonParser parser;
    private List<String> names = List.of();
    private List<Integer> positions = List.of();
    private long line;
    private long rows;
    private boolean mayBeColumns;

    JsonRows(Path file, FileOptions options, Target target) throws IOException {
        this.options = options;
        this.target = target;
        this.text = new TextFile(file, options, options.skipLines);
        this.parser = NestedJson.LENIENT.createParser(text.reader());
    }

    @Override
    public @Nullable Map<Integer, Value> next() throws IOException {
        try {
            JsonToken token = parser.nextToken();
            while (token == JsonToken.END_ARRAY
                    || (token == JsonToken.START_ARRAY
                            && parser.getParsingContext().getNestingDepth() == 1)) {
                token = parser.nextToken();
            }
            if (token == null && rows == 1 && mayBeColumns) {
                throw RowSource.badFile(
                        place(),
                        "the file's only object seems to hold whole columns",
                        "Save an object for each row, as pandas does with orient='records'. If this is one row, put it"
                                + " in [ and ].");
            }
            if (token == null) {
                return null;
            }
            line = parser.currentTokenLocation().getLineNr();
            if (token != JsonToken.START_OBJECT) {
                throw RowSource.badFile(place(), "it is not an object", "Write each row as {\"column\": value}.");
            }
            return row();
        } catch (JsonProcessingException failure) {
            // A row that was cut short is only noticed on a later line.
            if (parser.getParsingContext().inRoot()
                    || parser.getParsingContext().inArray()) {
                line = parser.currentLocation().getLineNr();
            }
            String cause = failure.getOriginalMessage();
            throw cause.contains("code 0)")
                    ? text.notText(place())
                    : RowSource.badFile(
                            place(), "it is not valid JSON: " + cause, "Write one JSON object on each line.");
        }
    }

    private Map<Integer, Value> row() throws IOException {
        List<String> keys = new ArrayList<>();
        List<Value> values = new ArrayList<>();
        boolean allNested = true;
        for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
            keys.add(key);
            allNested &= parser.nextToken().isStructStart();
            values.add(value(parser.currentToken()));
        }
        rows++;
        mayBeColumns =
                allNested && !keys.isEmpty() && parser.getParsingContext().inRoot();
        if (!keys.equals(names)) {
            positions = target.positionsOf(keys, options, place());
            names = keys;
        }
        Map<Integer, Value> row = new HashMap<>();
        for (int i = 0; i < positions.size(); i++) {
            String value = values.get(i).text();
            if (positions.get(i) != Target.UNKNOWN && value != null && !utf8.canEncode(value)) {
                throw RowSource.badFile(
                        place() + ", column " + keys.get(i),
                        "it has half of a character: an escape from \\ud800 to \\udfff without its partner",
                        "The text was probably cut short there. Remove the escape.");
            }
            row.put(positions.get(i), values.get(i));
        }
        return row;
    }

    /** A number keeps the digits that it was written with, and an object or array is stored as its JSON. */
    private Value value(JsonToken token) throws IOException {
        if (token.isStructStart()) {
            return Value.ofText(NestedJson.read(parser));
        }
        return new Value(
                token == JsonToken.VALUE_NULL ? null : parser.getText(),
                token.isNumeric()
                        ? Value.Kind.NUMBER
                        : token == JsonToken.VALUE_STRING ? Value.Kind.JSON_STRING : Value.Kind.TEXT);
    }

    @Override
    public String place() {
        return "line " + (options.skipLines + line);
    }

    @Override
    public double progress() {
        return text.progress();
    }

    @Override
    public void close() throws IOException {
        parser.close();
    }
}
