package io.minitable.types.value;

import static io.minitable.core.MinitableException.quote;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;

/** The errors of input functions, which quote only the start of a long value. */
final class BadInput {

    private BadInput() {}

    static MinitableException syntax(String typeName, String text) {
        return SqlState.INVALID_TEXT_REPRESENTATION.error(
                "invalid input syntax for type " + typeName + ": " + quote(text));
    }

    static MinitableException dateSyntax(String typeName, String text) {
        return SqlState.INVALID_DATETIME_FORMAT.error("invalid input syntax for type " + typeName + ": " + quote(text));
    }

    static MinitableException range(String typeName, String text) {
        return SqlState.NUMERIC_OUT_OF_RANGE.error("value " + quote(text) + " is out of range for type " + typeName);
    }

    static MinitableException dateRange(String text) {
        return SqlState.DATETIME_OVERFLOW.error("date/time field value out of range: " + quote(text));
    }

    static MinitableException notFinite(String typeName) {
        return SqlState.FEATURE_NOT_SUPPORTED.error("values of type " + typeName + " must be finite");
    }
}
