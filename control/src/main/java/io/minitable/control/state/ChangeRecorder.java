package io.minitable.control.state;

import io.minitable.protocol.Outcome;
import io.minitable.protocol.StateChange;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Hears of each record that is put or removed in the large parts of the state, and lists those of a command that is being decided. */
final class ChangeRecorder {
    private Outcome.@Nullable Builder outcome;

    void begin(Outcome.Builder decided) {
        outcome = decided;
    }

    void end() {
        outcome = null;
    }

    void note(Consumer<StateChange.Builder> description) {
        if (outcome != null) {
            StateChange.Builder change = StateChange.newBuilder();
            description.accept(change);
            outcome.addChanges(change);
        }
    }
}
