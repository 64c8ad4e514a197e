package io.minitable.sql.digits;

/** Which recipes a search may find. */
public enum Effort {
    /** Those that take about a microsecond. Results and keys get no others in a first run. */
    PLAIN,
    /** Also of logarithms and powers, which take about 100 µs, and are worked out only near a boundary. */
    FUNCTIONS,
    /** The plain ones, and those of sums, averages and extremes of quotients, which are worked out in every row. */
    TOTALS,
    /** Of both functions and totals. */
    AGGREGATES,
    /** The same, and results, keys and casts to floats get totals. It is for a second run, once doubles have proved too coarse. */
    SHOWN_TOTALS,
    /** The same, and those get functions too, which may be slow or have too many digits. It is for a third run. */
    EVERYWHERE;

    boolean coversFunctions() {
        return this != PLAIN && this != TOTALS;
    }

    boolean coversAggregates() {
        return compareTo(TOTALS) >= 0;
    }

    /** That for a value which is only shown, or becomes a float. */
    Effort ofResults() {
        return this == EVERYWHERE ? this : this == SHOWN_TOTALS ? TOTALS : PLAIN;
    }
}
