package io.minitable.cli.cluster;

import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Rows under a heading, in columns that are as wide as their widest cell. */
final class TextTable {
    private static final int GAP = 2;

    private final List<List<String>> rows = new ArrayList<>();
    private final int[] widths;

    TextTable(String... heading) {
        widths = new int[heading.length];
        add((Object[]) heading);
    }

    /** A cell that is null shows as a dash. Names are users' text, so they get no say over the terminal. */
    void add(@Nullable Object... cells) {
        List<String> row = Arrays.stream(cells)
                .map(cell -> Objects.toString(cell, "-").replaceAll("\\p{Cc}", "?"))
                .toList();
        Arrays.setAll(widths, column -> Math.max(widths[column], row.get(column).length()));
        rows.add(row);
    }

    boolean isEmpty() {
        return rows.size() == 1;
    }

    @Override
    public String toString() {
        return rows.stream().map(this::line).collect(Collectors.joining("\n"));
    }

    private String line(List<String> row) {
        StringBuilder line = new StringBuilder();
        for (int column = 0; column < widths.length; column++) {
            line.append(Strings.padEnd(row.get(column), widths[column] + GAP, ' '));
        }
        return line.toString().stripTrailing();
    }
}
