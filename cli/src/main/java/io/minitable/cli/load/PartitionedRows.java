package io.minitable.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.sql.Types;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A file's rows with the values that its folders give, as {@code lang=de/} does where Spark or Hive has partitioned a table. */
record PartitionedRows(RowSource rows, Map<Integer, Value> ofFolders, Target target) implements RowSource {
    private static final Pattern PARTITION = Pattern.compile("(?s)([^=]+)=(.*)");
    private static final Pattern ESCAPES = Pattern.compile("(%\\p{XDigit}{2})+");
    private static final String HIVE_NULL = "__HIVE_DEFAULT_PARTITION__";

    /** The folders right above the file must name columns. Those further up count only if they do. */
    static Map<Integer, Value> valuesIn(Path file, FileOptions options, Target target) {
        Map<Integer, Value> values = new HashMap<>();
        Path path = file.toAbsolutePath().normalize();
        boolean isRightAbove = true;
        for (int level = path.getNameCount() - 2; level >= 0; level--) {
            Matcher folder = PARTITION.matcher(path.getName(level).toString());
            if (!folder.matches()) {
                isRightAbove = false;
                continue;
            }
            String place = "folder " + folder.group();
            String name = unescaped(folder.group(1), place);
            int position = isRightAbove
                    ? target.positionsOf(List.of(name), options, place).getFirst()
                    : target.positionOf(name);
            if (position != Target.UNKNOWN) {
                Value value = valueOf(unescaped(folder.group(2), place), options, place);
                if (!value.equals(values.computeIfAbsent(position, _ -> value))) {
                    throw RowSource.badFile(place, "a folder below it has another value", "Move the file.");
                }
            }
        }
        return values;
    }

    private static Value valueOf(String text, FileOptions options, String place) {
        if (text.equalsIgnoreCase("null") && !options.nulls.contains(text)) {
            throw RowSource.badFile(
                    place,
                    "some writers mean NULL by it, and others text",
                    "If it means NULL, pass --null " + text + ".");
        }
        return new Value(text.equals(HIVE_NULL) ? null : text, Value.Kind.NUMBER);
    }

    /** A plus sign stands for itself, and so does a percent sign that starts no escape. */
    private static String unescaped(String text, String place) {
        return ESCAPES.matcher(text).replaceAll(escapes -> {
            byte[] bytes = HexFormat.of().withPrefix("%").parseHex(escapes.group());
            try {
                return Matcher.quoteReplacement(
                        UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString());
            } catch (CharacterCodingException _) {
                throw RowSource.badFile(place, "its escapes are not UTF-8", "Rename it. A percent sign is %25.");
            }
        });
    }

    /** If the file has the column too, its value is the more exact: a folder may name only the day of a time. */
    @Override
    public @Nullable Map<Integer, Value> next() throws IOException {
        Map<Integer, Value> row = rows.next();
        if (row != null) {
            ofFolders.forEach((position, value) -> requireSame(position, value, row.putIfAbsent(position, value)));
        }
        return row;
    }

    private void requireSame(int position, Value ofFolder, @Nullable Value ofFile) {
        // Hive gives empty text the folder of NULL.
        if (ofFile != null
                && target.types().get(position) == Types.VARCHAR
                && !Objects.toString(ofFile.text(), "").equals(Objects.toString(ofFolder.text(), ""))
                && !(ofFile.text() == null && "null".equalsIgnoreCase(ofFolder.text()))) {
            throw RowSource.badFile(
                    place() + ", column " + target.columns().get(position),
                    "the file has another value than its folder's name",
                    "If the file is right, move it out of that folder.");
        }
    }

    @Override
    public String place() {
        return rows.place();
    }

    @Override
    public double progress() {
        return rows.progress();
    }

    @Override
    public List<String> notes() {
        return rows.notes();
    }

    @Override
    public List<String> closingNotes() {
        return rows.closingNotes();
    }

    @Override
    public void close() throws IOException {
        rows.close();
    }
}
