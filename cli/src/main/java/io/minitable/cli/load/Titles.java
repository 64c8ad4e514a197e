package io.minitable.cli.load;

import java.util.List;
import java.util.regex.Pattern;

/** Tells the titles above a header from the rows that sorting or joining files has left there. */
final class Titles {
    private static final Pattern LABEL = Pattern.compile("(?s)#(\\s.*)?|.*:|sep=");

    private Titles() {}

    /** Stops at the first line that may be a row. The lines are given as their values, and the last is above the header. */
    static void require(List<List<String>> lines, long firstLine, RowShape shape) {
        for (int i = 0; i < lines.size(); i++) {
            List<String> values = lines.get(i);
            boolean isSetOff = lines.stream().skip(i + 1L).anyMatch(below -> filled(below) == 0);
            int columns = shape.names().size();
            // A row may have a bad value, or start like a label.
            boolean isFull = values.size() >= columns && filled(values) > Math.max(1, columns / 2);
            if ((isFull && !isSetOff)
                    || (filled(values) > 0 && shape.fits(values) && !readsAsTitle(values, columns, isSetOff))) {
                throw RowSource.badFile(
                        "line " + (firstLine + i),
                        "it looks like a row, but the header is below it",
                        "Move the header up. If the lines above it are titles, pass --skip-lines "
                                + (firstLine + lines.size() - 1) + ".");
            }
        }
    }

    /** A spreadsheet pads its titles to the width of a row. In a file of one column every row has one value too. */
    private static boolean readsAsTitle(List<String> values, int columns, boolean isSetOff) {
        String first = values.stream()
                .filter(value -> !value.isBlank())
                .findFirst()
                .orElseThrow()
                .strip();
        boolean isPhrase = first.contains(" ");
        boolean standsApart = columns == 1 ? isPhrase && isSetOff : isPhrase || isSetOff;
        return LABEL.matcher(first).matches() || (filled(values) == 1 && standsApart);
    }

    private static long filled(List<String> values) {
        return values.stream().filter(value -> !value.isBlank()).count();
    }
}
