package io.minitable.core;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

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

    /** The column at a position of the table, which is the key's column at {@code keyIndex}. */
    public record Part(int column, int keyIndex) {}

    public Sampling {
        parts = List.copyOf(parts);
    }

    /** The sampling by the named columns, in that order. No columns, and the whole key, are both {@link #ROWS}. */
    public static Sampling of(TableSchema schema, List<String> columnNames) {
        List<Part> parts = new ArrayList<>();
        for (String name : columnNames) {
            Part part = partAt(schema, schema.positionOf(name)).orElseThrow(() -> undetermined(name));
            if (parts.contains(part)) {
                throw SqlState.DUPLICATE_COLUMN.error("column \"" + name + "\" appears twice in by");
            }
            parts.add(part);
        }
        var sampling = new Sampling(parts);
        return sampling.columns().equals(schema.keyColumns()) ? ROWS : sampling;
    }

    private static Optional<Part> partAt(TableSchema schema, int position) {
        return Optional.of(new Part(position, schema.keyColumns().indexOf(position)))
                .filter(part -> part.keyIndex >= 0);
    }

    private static MinitableException undetermined(String name) {
        return SqlState.INVALID_PARAMETER_VALUE.error(
                "cannot sample by column \"" + name + "\", because the primary key does not determine it",
                "An update must not move a row into or out of a sample. Name columns of the primary key.");
    }

    /** Whether the table still has the columns that it was made by. */
    public boolean fits(TableSchema schema) {
        return parts.stream().allMatch(part -> partAt(schema, part.column).equals(Optional.of(part)));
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
                .map(part -> schema.columns().get(part.column).name())
                .collect(Collectors.joining(","));
    }

    /** Orders the samplings of one table, with {@link #ROWS} first. */
    @Override
    public int compareTo(Sampling other) {
        return Arrays.compare(columns().toArray(Integer[]::new), other.columns().toArray(Integer[]::new));
    }
}
