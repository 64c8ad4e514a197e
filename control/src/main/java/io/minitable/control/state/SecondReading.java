package io.minitable.control.state;

import com.google.protobuf.InvalidProtocolBufferException;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.ControlSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the second release makes of the first one's commands, which it applied by its own rules, at times with other
 * ids. If its commands follow in the log, they rest on that state. Only the next writer's first command tells.
 */
final class SecondReading {
    private static final Logger LOG = LoggerFactory.getLogger(SecondReading.class);
    private static final int MAX_UNREAD = 1_024;

    private final ControlState state;
    private final List<ControlCommand> unread = new ArrayList<>();
    private @Nullable ControlSnapshot reached;

    SecondReading(ControlState state) {
        this.state = state;
    }

    /** Call it before the command is applied. */
    void before(ControlCommand command, Release writer) throws InvalidProtocolBufferException {
        if (writer == Release.FIRST) {
            if (reached == null || unread.size() == MAX_UNREAD) {
                reached = save().orElseGet(state::saveOwn);
            }
            unread.add(command);
            return;
        }
        Optional<ControlSnapshot> basis = writer == Release.SECOND ? save() : Optional.empty();
        if (basis.isPresent()) {
            state.restoreOwn(basis.get());
        }
        restore(null);
    }

    /** Empty unless the last command was the first release's. */
    Optional<ControlSnapshot> save() {
        if (reached != null && !unread.isEmpty()) {
            try {
                restore(read(reached));
            } catch (InvalidProtocolBufferException impossible) {
                throw new IllegalStateException("the controllers cannot read their own state", impossible);
            }
        }
        return Optional.ofNullable(reached);
    }

    void restore(@Nullable ControlSnapshot saved) {
        reached = saved;
        unread.clear();
    }

    /** Borrows the state, as its plug-ins exist only once. No controller leads before it has written a command itself. */
    private @Nullable ControlSnapshot read(ControlSnapshot from) throws InvalidProtocolBufferException {
        ControlSnapshot own = state.saveOwn();
        try {
            state.restoreOwn(from);
            for (ControlCommand command : unread) {
                var _ = state.apply(command, Release.SECOND);
            }
            return state.saveOwn();
        } catch (RuntimeException halt) {
            LOG.debug("The second release would have halted at this log, so it cannot have gone on with it", halt);
            return null;
        } finally {
            state.restoreOwn(own);
        }
    }
}
