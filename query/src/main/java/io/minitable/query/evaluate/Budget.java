package io.minitable.query.evaluate;

import java.util.function.LongPredicate;

/** Holds the memory and the time of one run in proportion to its input. The engine can spill. Any thread may use it. */
final class Budget {
    private static final long FREE_CELLS = 100_000;
    private static final int HELD_FOR_EACH_INPUT_CELL = 8;
    private static final int STEPS_FOR_EACH_HELD_CELL = 8;
    private static final int STEPS_BETWEEN_PAUSES = 4_096;
    private static final int CELLS_BETWEEN_PAUSES = 16_384;

    private final Runnable pause;
    private final LongPredicate heap;
    private final long maxCells;
    private long cells;
    private long steps;

    /** The pause may throw, or let other threads run. The heap says whether the run may hold so many cells in all. */
    Budget(long inputCells, LongPredicate heap, Runnable pause) {
        this.pause = pause;
        this.heap = heap;
        this.maxCells = FREE_CELLS + HELD_FOR_EACH_INPUT_CELL * inputCells;
    }

    /** Accounts for values that stay in memory, or with a negative count have left it, and for work. */
    synchronized void charge(long heldCells, long moreSteps) {
        cells += heldCells;
        steps += moreSteps;
        LeftToEngine.unless(cells <= maxCells && steps <= STEPS_FOR_EACH_HELD_CELL * maxCells && heap.test(cells));
    }

    /** What one thread has spent on one task. It reports now and then, so that threads do not meet on every row. */
    final class Tally {
        private long reportedCells;
        private int newCells;
        private int newSteps;

        /** Accounts for values that stay in memory. */
        void hold(int count) {
            newCells += count;
            step();
        }

        /** Accounts for the work on one row. */
        void step() {
            if (++newSteps == STEPS_BETWEEN_PAUSES || newCells >= CELLS_BETWEEN_PAUSES) {
                charge(newCells, newSteps);
                reportedCells += newCells;
                newCells = 0;
                newSteps = 0;
                pause.run();
            }
        }

        /** The task's values have been let go of. */
        void release() {
            charge(-reportedCells, 0);
            reportedCells = 0;
            newCells = 0;
        }
    }
}
