package io.minitable.control.plugin;

import io.minitable.core.KeyRange;
import io.minitable.protocol.Lineage;
import io.minitable.protocol.LostWrites;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.OperationRequest;
import io.minitable.protocol.OperationResponse;
import io.minitable.rpc.Futures;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** A part of the controllers with replicated state or leader's work of its own. Each controller has one instance. */
public interface ControlPlugin {
    /** Routes its commands and names its part of a snapshot, so it never changes. */
    String name();

    /** Its part of the committed state, which belongs to the loop. */
    PluginState state();

    /** Another, empty one for the draft. It shares nothing with the plug-in, since another thread uses it. */
    PluginState newDraft();

    /** Takes an operator's command a step on, if it is one of this plug-in's. Leadership has just been confirmed. */
    default Optional<CompletableFuture<OperationResponse>> operate(OperationRequest request) {
        return Optional.empty();
    }

    /** The losses of these keys' writes that it has listed. */
    default List<LostWrites> listedLosses(long tableId, KeyRange keys) {
        return List.of();
    }

    /** Commits a loss to its list, if it keeps one. */
    default CompletableFuture<?> listLoss(LostWrites loss) {
        return Futures.done();
    }

    /** The losses that it would list if these keys went on from that lineage. */
    default List<LostWrites> lossesAfter(long tableId, KeyRange keys, Lineage lineage) {
        return List.of();
    }

    /** Shows the visitor the members of each sample shard that can be read, and which of them are current. */
    default void listShards(BiConsumer<List<NodeRef>, Predicate<NodeRef>> visitor) {}

    /** This controller now leads, has applied every earlier command, and keeps the clock. */
    default void lead() {}

    /** It leads no more: stop the timers, and forget what is not replicated. */
    default void follow() {}
}
