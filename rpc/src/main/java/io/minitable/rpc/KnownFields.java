package io.minitable.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.minitable.core.Build;
import io.minitable.core.ClusterVersion;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.CommonFile;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Refuses, with 0A000, a message that has a field or an enum value which this build does not know. Protocol Buffers would skip it, and
 * a replica that skipped, say, a write's new condition would silently differ from the others. A {@code reserved} number counts as known.
 *
 * <p>It walks the encoded bytes, which costs less than parsing them, and far less than reflection on the parsed message.
 */
public final class KnownFields {
    private static final ClusterVersion ANY = new ClusterVersion(Integer.MAX_VALUE);
    private static final Map<Descriptor, KnownFields> BY_TYPE = new ConcurrentHashMap<>();

    private final Descriptor type;
    private final @Nullable Field[] byNumber;

    private record Field(
            FieldDescriptor descriptor,
            int since,
            boolean isEnum,
            @Nullable KnownFields inner) {}

    private KnownFields(Descriptor type, Map<Descriptor, KnownFields> begun) {
        this.type = type;
        this.byNumber = new Field
                [type.getFields().stream()
                                .mapToInt(FieldDescriptor::getNumber)
                                .max()
                                .orElse(0)
                        + 1];
        begun.put(type, this);
        for (FieldDescriptor field : type.getFields()) {
            KnownFields inner = null;
            if (field.getType() == FieldDescriptor.Type.MESSAGE) {
                inner = begun.containsKey(field.getMessageType())
                        ? begun.get(field.getMessageType())
                        : new KnownFields(field.getMessageType(), begun);
            }
            byNumber[field.getNumber()] = new Field(
                    field,
                    field.getOptions().getExtension(CommonFile.since),
                    field.getType() == FieldDescriptor.Type.ENUM,
                    inner);
        }
    }

    public static <M extends MessageLite> M parse(Parser<M> parser, ByteString bytes)
            throws InvalidProtocolBufferException {
        return require(parser.parseFrom(bytes), bytes.newCodedInput());
    }

    public static <M extends MessageLite> M parse(Parser<M> parser, byte[] bytes)
            throws InvalidProtocolBufferException {
        return parse(parser, UnsafeByteOperations.unsafeWrap(bytes));
    }

    /** Takes a message, and the bytes that it was parsed from. */
    public static <M extends MessageLite> M require(M message, CodedInputStream encoded) {
        check(message, encoded, ANY);
        return message;
    }

    /** Refuses a field whose {@code since} option names a later cluster version than this one. It costs nothing outside an upgrade. */
    public static void requireAllowed(MessageLite message, ClusterVersion version) {
        if (!version.isAtLeast(Build.NEWEST)) {
            check(message, message.toByteString().newCodedInput(), version);
        }
    }

    private static void check(MessageLite message, CodedInputStream encoded, ClusterVersion version) {
        try {
            BY_TYPE.computeIfAbsent(
                            ((Message) message).getDescriptorForType(), type -> new KnownFields(type, new HashMap<>()))
                    .walk(encoded, version);
        } catch (IOException impossible) {
            throw new IllegalStateException("a message that was parsed cannot be read again", impossible);
        }
    }

    private void walk(CodedInputStream in, ClusterVersion version) throws IOException {
        for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
            int number = WireFormat.getTagFieldNumber(tag);
            Field field = number < byNumber.length ? byNumber[number] : null;
            if (field != null) {
                walkValue(field, tag, in, version);
            } else if (type.isReservedNumber(number)) {
                in.skipField(tag);
            } else {
                throw unknown("field " + number + " of " + type.getName());
            }
        }
    }

    private void walkValue(Field field, int tag, CodedInputStream in, ClusterVersion version) throws IOException {
        if (field.since > version.number()) {
            throw version.refusalOf(type.getName() + "." + field.descriptor.getName(), new ClusterVersion(field.since));
        }
        boolean hasLength = WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED;
        if (hasLength && (field.inner != null || field.isEnum)) {
            int outerLimit = in.pushLimit(in.readRawVarint32());
            if (field.inner != null) {
                field.inner.walk(in, version);
            }
            while (field.isEnum && !in.isAtEnd()) {
                requireValue(field, in.readEnum());
            }
            in.popLimit(outerLimit);
        } else if (field.isEnum) {
            requireValue(field, in.readEnum());
        } else {
            in.skipField(tag);
        }
    }

    private static void requireValue(Field field, int value) {
        if (field.descriptor.getEnumType().findValueByNumber(value) == null
                && !field.descriptor.getEnumType().isReservedNumber(value)) {
            throw unknown(
                    "value " + value + " of " + field.descriptor.getEnumType().getName());
        }
    }

    private static MinitableException unknown(String what) {
        return SqlState.FEATURE_NOT_SUPPORTED.error(
                what + " is from a later version of Minitable", "Run that version on every node.");
    }
}
