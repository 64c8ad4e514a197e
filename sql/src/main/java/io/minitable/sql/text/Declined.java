package io.minitable.sql.text;

/** A term leaves the current row to DuckDB. */
@SuppressWarnings("serial")
public final class Declined extends RuntimeException {
    public Declined() {
        super(null, null, false, false);
    }

    public static void unless(boolean isOrdinary) {
        if (!isOrdinary) {
            throw new Declined();
        }
    }
}
