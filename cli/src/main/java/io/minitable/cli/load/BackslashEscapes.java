package io.minitable.cli.load;

import java.io.IOException;
import java.io.PushbackReader;
import java.io.Reader;

/**
 * Gives the CSV that Spark writes as standard CSV: inside quotes, {@code \"} becomes {@code ""} and {@code \\} becomes {@code \}. The
 * parser's own escape character would also apply outside quotes and before letters, where Spark's backslashes are text.
 */
final class BackslashEscapes extends Reader {
    private final PushbackReader text;
    private boolean isQuoted;

    BackslashEscapes(Reader text) {
        this.text = new PushbackReader(text);
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
        for (int count = 0; count < length; count++) {
            int next = nextCharacter();
            if (next < 0) {
                return count == 0 ? -1 : count;
            }
            buffer[offset + count] = (char) next;
        }
        return length;
    }

    /** An escaped quote closes the quotes, and the quote that is left to read opens them again. */
    private int nextCharacter() throws IOException {
        int next = text.read();
        if (next == '\\' && isQuoted) {
            int escaped = text.read();
            if (escaped >= 0 && escaped != '\\') {
                text.unread(escaped);
            }
            next = escaped == '"' ? '"' : '\\';
        }
        isQuoted ^= next == '"';
        return next;
    }

    @Override
    public void close() throws IOException {
        text.close();
    }
}
