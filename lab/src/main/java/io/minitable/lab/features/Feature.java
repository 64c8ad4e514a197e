package io.minitable.lab.features;

import java.util.Set;

/**
 * One line of the report.
 *
 * @param operations what the time of a trial is divided by
 * @param changedTable the table whose rows must be alike afterwards, or empty
 */
record Feature(String name, int operations, Set<Side> sides, String changedTable, Trial trial) {
    interface Trial {
        /** Prepares, gives the timed part to the timer, and returns an answer that all the sides must agree on. */
        long run(Side side, int round, Timer timer) throws Exception;
    }

    interface Timer {
        long time(Work work) throws Exception;
    }

    interface Work {
        long run() throws Exception;
    }
}
