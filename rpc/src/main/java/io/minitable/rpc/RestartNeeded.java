package io.minitable.rpc;

/** A cause for {@link Environment#halt}: the fault has passed, but only a new start clears what it has left behind. */
public final class RestartNeeded extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public RestartNeeded() {
        super("the node must start again");
    }
}
