package io.minitable.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.util.function.Function;

/**
 * One kind of call between nodes.
 *
 * @param name unique, such as {@code tablet.write}; the wire carries its hash, so it is part of the protocol
 * @param isForClients whether Java clients call it. They may be older than the cluster, so they skip what they do not know in an answer.
 */
public record Method<Q extends MessageLite, R extends MessageLite>(
        String name,
        Lane lane,
        Parser<Q> requestParser,
        Parser<R> responseParser,
        boolean isForClients,
        Function<Q, Urgency> urgency) {
    public Method(String name, Lane lane, Parser<Q> requestParser, Parser<R> responseParser) {
        this(name, lane, requestParser, responseParser, false, _ -> lane == Lane.PROBE ? Urgency.SOME : Urgency.HIGH);
    }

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

    public Method<Q, R> forClients() {
        return new Method<>(name, lane, requestParser, responseParser, true, urgency);
    }

    public Method<Q, R> withUrgency(Function<Q, Urgency> ofRequest) {
        return new Method<>(name, lane, requestParser, responseParser, isForClients, ofRequest);
    }

    /** Refuses what {@link KnownFields} does. The message shares nothing with the bytes. */
    public Q parseRequest(ByteString bytes) throws InvalidProtocolBufferException {
        return KnownFields.parse(requestParser, bytes);
    }

    public R parseResponse(ByteString bytes) throws InvalidProtocolBufferException {
        return isForClients ? responseParser.parseFrom(bytes) : KnownFields.parse(responseParser, bytes);
    }

    public int id() {
        return name.hashCode();
    }
}
