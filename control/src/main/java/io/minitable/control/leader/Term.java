package io.minitable.control.leader;

import io.minitable.control.state.ControlState;
import io.minitable.control.state.TabletDirectory;
import io.minitable.rpc.Environment;
import io.minitable.rpc.NotLeaderException;

/** What all the parts of one leadership share. */
public record Term(
        Environment environment, ControlSettings settings, ControlState state, ControlLog log, Witnesses witnesses) {
    long nowNanos() {
        return environment.loop().nanoTime();
    }

    TabletDirectory directory() {
        return state.directory();
    }

    /** Makes a caller's channel try the same call here again shortly. */
    NotLeaderException tryAgain() {
        return new NotLeaderException(environment.self().getAddress());
    }
}
