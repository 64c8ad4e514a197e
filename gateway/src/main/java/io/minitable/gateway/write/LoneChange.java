package io.minitable.gateway.write;

import com.google.common.base.Suppliers;
import io.minitable.core.Key;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The one mutation that a statement comes to.
 *
 * @param isGuess whether it is made from a row that was read before the statement's turn, for which {@code change} waits
 */
record LoneChange(Key key, int sizeBytes, Miss miss, boolean isGuess, Supplier<Change> change) {
    /** What it means if the mutation's condition does not hold. */
    enum Miss {
        IMPOSSIBLE,
        /** The statement has succeeded, with a count of 0. */
        CHANGES_NO_ROW,
        /** The statement has to be run in the ordinary way, before any behind it. */
        STOPS
    }

    static LoneChange known(Change change, Miss miss) {
        return new LoneChange(change.key(), change.sizeBytes(), miss, false, () -> change);
    }

    static Optional<LoneChange> guessed(RowChanges fromRows, Change wanted) {
        return fromRows.guess(wanted)
                .map(guess -> new LoneChange(
                        wanted.key(), wanted.sizeBytes(), Miss.STOPS, true, Suppliers.memoize(guess::get)));
    }
}
