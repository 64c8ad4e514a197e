package io.minitable.query.evaluate;

/** Ends the compilation or the run of a query that the engine has to answer. It never leaves this package. */
@SuppressWarnings("serial")
final class LeftToEngine extends RuntimeException {
    LeftToEngine() {
        super(null, null, false, false);
    }

    static void unless(boolean isOrdinary) {
        if (!isOrdinary) {
            throw new LeftToEngine();
        }
    }
}
