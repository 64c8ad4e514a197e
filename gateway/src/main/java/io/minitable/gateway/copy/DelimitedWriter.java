package io.minitable.gateway.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the lines of COPY's text and CSV formats. */
final class DelimitedWriter {
    private static final int USUAL_LINE_CHARACTERS = 512;
    private static final String CONTROLS = "\b\f\n\r\t\013\\";
    private static final String CONTROL_LETTERS = "bfnrtv\\";

    /** At the start of the input, a reader would take this character for a byte-order mark unless it is escaped. */
    private static final String BYTE_ORDER_MARK = "\ufeff";

    private final CopyOptions options;
    private final BitSet alwaysQuoted;

    DelimitedWriter(CopyOptions options, List<String> columns) {
        this.options = options;
        this.alwaysQuoted = CopyOptions.positions(options.forceQuote(), columns);
    }

    byte[] header(List<String> names) {
        return line(names, new BitSet());
    }

    byte[] row(List<@Nullable String> fields) {
        return line(fields, alwaysQuoted);
    }

    private byte[] line(List<? extends @Nullable String> fields, BitSet quoted) {
        StringBuilder out = new StringBuilder(USUAL_LINE_CHARACTERS);
        for (int i = 0; i < fields.size(); i++) {
            String field = fields.get(i);
            if (i > 0) {
                out.append(options.delimiter());
            }
            if (field == null) {
                out.append(options.nullText());
            } else if (options.format() == CopyOptions.Format.TEXT) {
                out.append(i == 0 && field.startsWith(BYTE_ORDER_MARK) ? "\\" : "");
                appendEscaped(out, field);
            } else if (quoted.get(i) || needsQuotes(field) || (i == 0 && field.startsWith(BYTE_ORDER_MARK))) {
                appendQuoted(out, field);
            } else {
                out.append(field);
            }
        }
        return out.append('\n').toString().getBytes(UTF_8);
    }

    private void appendEscaped(StringBuilder out, String field) {
        for (int i = 0; i < field.length(); i++) {
            char next = field.charAt(i);
            int control = next < ' ' || next == '\\' ? CONTROLS.indexOf(next) : -1;
            if (control >= 0 || next == options.delimiter()) {
                out.append('\\');
            }
            out.append(control >= 0 ? CONTROL_LETTERS.charAt(control) : next);
        }
    }

    private boolean needsQuotes(String field) {
        return field.equals(options.nullText())
                || field.equals("\\.")
                || field.indexOf(options.delimiter()) >= 0
                || field.indexOf(options.quote()) >= 0
                || field.indexOf('\n') >= 0
                || field.indexOf('\r') >= 0;
    }

    private void appendQuoted(StringBuilder out, String field) {
        out.append(options.quote());
        for (int i = 0; i < field.length(); i++) {
            char next = field.charAt(i);
            if (next == options.quote() || next == options.escape()) {
                out.append(options.escape());
            }
            out.append(next);
        }
        out.append(options.quote());
    }
}
