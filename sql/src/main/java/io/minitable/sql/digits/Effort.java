package io.minitable.sql.digits;

/** Which recipes a search may find. Each level adds dearer ones. */
public enum Effort {
    /** Those that take about a microsecond. Results and keys get no others in a first run. */
    PLAIN,
    /** Also of logarithms and powers, which take about 100 µs, and are worked out only near a boundary. */
    FUNCTIONS,
    /** Also of sums, averages and extremes of quotients, which are worked out in every row. */
    AGGREGATES,
    /** The same, and results and casts to floats get them too. It is for a second run, once doubles have proved too coarse. */
    EVERYWHERE;

    boolean coversAggregates() {
        return compareTo(AGGREGATES) >= 0;
    }

    /** That for a value which is only shown, or becomes a float. */
    Effort ofResults() {
        return this == EVERYWHERE ? this : PLAIN;
    }
}
