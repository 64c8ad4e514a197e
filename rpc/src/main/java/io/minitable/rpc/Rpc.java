package io.minitable.rpc;

import com.google.protobuf.MessageLite;
import io.minitable.protocol.Empty;
import io.minitable.protocol.Roster;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Calls between nodes, which may be lost, repeated, delayed or reordered. Any thread may make one. Handlers run, and
 * futures complete, on the loop that this instance belongs to. A node may call itself.
 */
public interface Rpc {
    int MAX_MESSAGE_BYTES = 64 * 1024 * 1024;

    /**
     * Asks the node at {@code host:port}. Fails with what its handler threw, as a {@link NotLeaderException} or a plain
     * {@link io.minitable.core.MinitableException}, or with a {@link NoAnswerException}.
     */
    <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
            String address, Method<Q, R> method, Q request, Duration timeout);

    /** Sends a message that has no answer. It is dropped if the peer is unreachable or far behind. */
    <Q extends MessageLite> void send(String address, Method<Q, Empty> method, Q message);

    /** Answers the method on this node. Until then, callers get a {@link NoAnswerException}. */
    <Q extends MessageLite, R extends MessageLite> void serve(
            Method<Q, R> method, Function<Q, CompletableFuture<R>> handler);

    /**
     * Reads the sockets whose requests can wait, and leaves them unread until the next call of this or of {@link #readAllPromptly}.
     * It is for {@link ReadTurns}, and only ever delays messages, so an implementation may ignore both.
     */
    default void readWaitingSockets() {}

    default void readAllPromptly() {}

    /** Begins none of the clients' requests that can wait, until it is called with false. It too only delays, and may be ignored. */
    default void holdClients(boolean isHeld) {}

    /** For how long clients' requests have been waiting without a break because this process lacks the time for them, or 0. */
    default long clientBacklogNanos() {
        return 0;
    }

    /**
     * Tells the listener, on this loop, of each address that refuses a connection, as that of a process that has died does. It is only a
     * hint, so an implementation may ignore it.
     */
    default void onRefusal(Consumer<String> listener) {}

    /** Names the controllers. They relay calls round a cut link to each other, and to nobody else. */
    default void nameControllers(Collection<String> addresses) {}

    /** Names all nodes, and says whether this one has a role other than controller. Those that do relay calls to all. */
    default void nameNodes(Roster roster, boolean isServer) {}

    /** Names the controllers and some relays of last resort to a client, which may have no roster. */
    default void introduce(Roster some) {}

    /** The controllers in the last roster. */
    default List<String> controllers() {
        return List.of();
    }

    /** Names nodes that talk to the address anyway, and so are the best relays to it. */
    default void nameNeighbours(String address, List<String> neighbours) {}

    /** Whether the last calls of this process to the address have had no answer. Only a hint, and it may be old. */
    default boolean isSilent(String address) {
        return false;
    }

    /** The addresses that this process reaches only through a relay, each with the relay's. */
    default SortedMap<String, String> detours() {
        return Collections.emptySortedMap();
    }

    /** Takes the messages that peers {@link #send}. */
    default <Q extends MessageLite> void receive(Method<Q, Empty> method, Consumer<Q> handler) {
        CompletableFuture<Empty> received = CompletableFuture.completedFuture(Empty.getDefaultInstance());
        serve(method, message -> {
            handler.accept(message);
            return received;
        });
    }
}
