package io.minitable.control.plugin;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.minitable.rpc.cluster.Catalog;
import java.util.function.Supplier;

/** A plug-in's replicated state, and the rules of its commands. The defaults suit one that only changes the catalog. */
public interface PluginState {
    /**
     * Runs a command, and returns the proposer's answer. A {@link io.minitable.core.MinitableException}, thrown before anything was
     * changed, goes to the proposer. Anything else halts the node.
     */
    ByteString apply(ByteString command, CatalogEditor catalog) throws InvalidProtocolBufferException;

    /** Follows every command that changed the catalog, as part of running it. */
    default void catalogChanged(Catalog catalog) {}

    /** The records that those two have changed since the last call, or no bytes. */
    default ByteString takeChanges() {
        return ByteString.EMPTY;
    }

    /** Stores what {@link #takeChanges} gave on the leader, and decides nothing. */
    default void store(ByteString changes) throws InvalidProtocolBufferException {
        throw new InvalidProtocolBufferException("changes to a plug-in that has no state");
    }

    /** Takes hold of the state as it is now. The supplier runs later, on another thread. */
    default Supplier<ByteString> snapshot() {
        return () -> ByteString.EMPTY;
    }

    /** Replaces all the state. */
    default void restore(ByteString snapshot) throws InvalidProtocolBufferException {}
}
