package io.minitable.tablet.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.minitable.core.SqlState;
import io.minitable.rpc.KnownFields;
import io.minitable.tablet.storage.StoreException;

/** The version of what tablets store and log, and the reading of it. */
public final class Formats {
    public static final int VERSION = 1;

    private Formats() {}

    static void requireKnown(int version, String what) {
        if (version != VERSION) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    what + " has format " + version + ", and this program reads only format " + VERSION);
        }
    }

    /** Parses without copying: the message's byte strings share the input. An unknown field is refused, and is not taken for damage. */
    public static <M extends MessageLite> M parse(Parser<M> parser, ByteString bytes) {
        try {
            CodedInputStream input = bytes.newCodedInput();
            input.enableAliasing(true);
            return KnownFields.require(parser.parseFrom(input), bytes.newCodedInput());
        } catch (InvalidProtocolBufferException e) {
            throw new StoreException(StoreException.Kind.CORRUPT, "a stored message cannot be read", e);
        }
    }

    /** For a part of a log entry that is to be kept. It would otherwise keep all the entry's bytes in memory. */
    static <M extends MessageLite> M copy(Parser<M> parser, M message) {
        return parse(parser, message.toByteString());
    }

    static <M extends MessageLite> M parse(Parser<M> parser, byte[] bytes) {
        return parse(parser, UnsafeByteOperations.unsafeWrap(bytes));
    }
}
