package io.minitable.rpc;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/**
 * One kind of call between nodes.
 *
 * @param name unique, such as {@code tablet.write}; the wire carries its hash, so it is part of the protocol
 */
public record Method<Q extends MessageLite, R extends MessageLite>(
        String name, Lane lane, Parser<Q> requestParser, Parser<R> responseParser) {

    /** The live and bulk lanes each have a connection to a peer, so large transfers never stand in front of small messages. */
    public enum Lane {
        LIVE,
        BULK,
        /** For asking whether the live connection works. It shares that one, and a backlog does not make it fail at once. */
        PROBE
    }

    public static <Q extends MessageLite, R extends MessageLite> Method<Q, R> live(
            String name, Parser<Q> requestParser, Parser<R> responseParser) {
        return new Method<>(name, Lane.LIVE, requestParser, responseParser);
    }

    public static <Q extends MessageLite, R extends MessageLite> Method<Q, R> bulk(
            String name, Parser<Q> requestParser, Parser<R> responseParser) {
        return new Method<>(name, Lane.BULK, requestParser, responseParser);
    }

    public int id() {
        return name.hashCode();
    }
}
