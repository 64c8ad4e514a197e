package io.minitable.sql.parse;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;

/** A syntax error at a known place in the text that a client sent. */
public final class SyntaxError extends MinitableException {
    private final int position;

    SyntaxError(String message, String text, int index) {
        super(SqlState.SYNTAX_ERROR, message);
        this.position = text.codePointCount(0, index) + 1;
    }

    /** In characters, from 1. */
    public int position() {
        return position;
    }
}
