package io.minitable.core;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What is hashed to decide whether a sample holds a row: its whole key, or some columns that the key determines. The
 * rows that agree in those columns are a <em>site</em>, and a sample has all of a site or none of it.
 *
 * <p>The columns are hashed as a key with their values would be. So {@code links (src, dst)} by {@code src} holds the
 * links of exactly those pages that {@code docs (url)} holds at the same rate.
 *
 * <p>It has all that hashing a key takes, and stays equal to itself when columns are renamed or added.
 */
public record Sampling(List<Part> parts) implements Comparable<Sampling> {
    /** Each row is drawn by itself. */
    public static final Sampling ROWS = new Sampling(List.of());

    /** One of the hashed columns. */
    public sealed interface Part {
        /** Its position in the table. */
        int column();
    }

    public record KeyPart(int column, int keyIndex) implements Part {}

    public record GeneratedPart(int column, ColumnType type, Generation generation, List<ColumnType> keyTypes)
            implements Part {
        /** A table that has only the key's columns, and then this one. */
        public TableSchema schema() {
            List<Integer> key = IntStream.range(0, keyTypes.size()).boxed().toList();
            List<Column> columns = key.stream()
                    .map(i -> Column.of(generation.keyNames().get(i), keyTypes.get(i)))
                    .toList();
            return new TableSchema(columns, key).withColumn(Column.of("", type).generatedAs(generation));
        }
    }

    public Sampling {
        parts = List.copyOf(parts);
    }

    /** The sampling by the named columns, in that order. No columns, and the whole key, are both {@link #ROWS}. */
    public static Sampling of(TableSchema schema, List<String> columnNames) {
        List<Part> parts = new ArrayList<>();
        for (String name : columnNames) {
            Part part = partAt(schema, schema.positionOf(name)).orElseThrow(() -> undetermined(name));
            ColumnType type = schema.columns().get(part.column()).type();
            if (!type.canBeKey()) {
                throw SqlState.FEATURE_NOT_SUPPORTED.error(
                        "cannot sample by column \"" + name + "\" of type " + type,
                        "Use an integer, text, date, timestamp, boolean, bytea or uuid column.");
            }
            if (parts.contains(part)) {
                throw SqlState.DUPLICATE_COLUMN.error("column \"" + name + "\" appears twice in by");
            }
            parts.add(part);
        }
        var sampling = new Sampling(parts);
        return sampling.columns().equals(schema.keyColumns()) ? ROWS : sampling;
    }

    private static Optional<Part> partAt(TableSchema schema, int position) {
        if (schema.keyColumns().contains(position)) {
            return Optional.of(new KeyPart(position, schema.keyColumns().indexOf(position)));
        }
        if (!schema.generatedColumns().contains(position)) {
            return Optional.empty();
        }
        Column column = schema.columns().get(position);
        return Optional.of(new GeneratedPart(
                position, column.type(), Objects.requireNonNull(column.generation()), schema.keyTypes()));
    }

    private static MinitableException undetermined(String name) {
        return SqlState.INVALID_PARAMETER_VALUE.error(
                "cannot sample by column \"" + name + "\", because the primary key does not determine it",
                "An update must not move a row into or out of a sample. Name columns of the primary key, or add one such as"
                        + " host text GENERATED ALWAYS AS (split_part(url, '/', 1)) STORED.");
    }

    /** Whether the table still has the columns that it was made by. */
    public boolean fits(TableSchema schema) {
        return parts.stream().allMatch(part -> partAt(schema, part.column()).equals(Optional.of(part)));
    }

    public boolean isRows() {
        return parts.isEmpty();
    }

    /** The positions of its columns in the table. {@link #ROWS} has none. */
    public List<Integer> columns() {
        return parts.stream().map(Part::column).toList();
    }

    /** The present names of its columns, such as {@code host} or {@code tenant,day}. */
    public String describe(TableSchema schema) {
        return parts.stream()
                .map(part -> schema.columns().get(part.column()).name())
                .collect(Collectors.joining(","));
    }

    /** Orders the samplings of one table, with {@link #ROWS} first. */
    @Override
    public int compareTo(Sampling other) {
        return Arrays.compare(columns().toArray(Integer[]::new), other.columns().toArray(Integer[]::new));
    }
}
