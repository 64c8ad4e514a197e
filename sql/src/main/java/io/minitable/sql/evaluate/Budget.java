package io.minitable.sql.evaluate;

/** Holds the memory and the time of one run in proportion to its input. The engine can spill, and has threads. */
final class Budget {
    private static final long FREE_CELLS = 100_000;
    private static final int HELD_FOR_EACH_INPUT_CELL = 8;
    private static final int STEPS_FOR_EACH_HELD_CELL = 8;
    private static final int STEPS_BETWEEN_PAUSES = 4_096;

    private final Runnable pause;
    private long cells;
    private long steps;

    /** The pause may throw, or let other threads run. */
    Budget(long inputCells, Runnable pause) {
        this.pause = pause;
        this.cells = FREE_CELLS + HELD_FOR_EACH_INPUT_CELL * inputCells;
        this.steps = STEPS_FOR_EACH_HELD_CELL * cells;
    }

    /** Accounts for values that stay in memory. */
    void hold(int count) {
        cells -= count;
        LeftToEngine.unless(cells >= 0);
        step();
    }

    /** Accounts for the work on one row. */
    void step() {
        if (--steps % STEPS_BETWEEN_PAUSES == 0) {
            LeftToEngine.unless(steps > 0);
            pause.run();
        }
    }
}
