package io.minitable.sql.digits;

/** Which recipes a search may find. Each level adds dearer ones. */
public enum Effort {
    /** Those that take about a microsecond. Results and keys get no others. */
    PLAIN,
    /** Also of logarithms and powers, which take about 100 µs, and are worked out only near a boundary. */
    FUNCTIONS,
    /** Also of sums, averages and extremes of quotients, which are worked out in every row. */
    AGGREGATES
}
