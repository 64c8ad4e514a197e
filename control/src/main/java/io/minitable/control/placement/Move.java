package io.minitable.control.placement;

import java.util.List;

/** A decision that a tablet should be held by {@code replicas}. */
public record Move(long tabletId, List<Long> replicas, Reason reason) {

    /** Why a tablet moves, for logs and metrics. */
    public enum Reason {
        REPAIR,
        DRAIN,
        SPREAD,
        DISK,
        BALANCE,
        OPERATOR
    }

    public Move {
        replicas = List.copyOf(replicas);
    }
}
