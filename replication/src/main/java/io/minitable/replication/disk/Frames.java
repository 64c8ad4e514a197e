package io.minitable.replication.disk;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * Messages on a disk, each after its length and a checksum that covers both. A salt of 64 bits masks the two, so only a
 * writer that knows the salt can make a frame.
 */
public final class Frames {
    public static final int HEADER_BYTES = 8;

    private Frames() {}

    /** The bytes that the message's frame takes. */
    public static int size(MessageLite message) {
        return HEADER_BYTES + message.getSerializedSize();
    }

    /** Adds the message's frame to a buffer that has an array. */
    public static void put(ByteBuffer buffer, MessageLite message, long salt) {
        int start = buffer.position();
        int length = message.getSerializedSize();
        try {
            message.writeTo(
                    CodedOutputStream.newInstance(buffer.array(), buffer.arrayOffset() + start + HEADER_BYTES, length));
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        buffer.putInt(start + 4, length ^ lengthMask(salt)).putInt(start, checksum(buffer, start, length) ^ (int) salt);
        buffer.position(start + HEADER_BYTES + length);
    }

    /** The message in the frame at an offset of a buffer that has an array, or empty if no whole frame is there. */
    public static <M> Optional<M> get(ByteBuffer buffer, int start, Parser<M> parser, long salt) {
        int length = length(buffer, start, salt);
        return length > 0 && buffer.getInt(start) == (checksum(buffer, start, length) ^ (int) salt)
                ? getUnchecked(buffer, start, parser, salt)
                : Optional.empty();
    }

    /** Like {@link #get}, but without a look at the checksum. */
    public static <M> Optional<M> getUnchecked(ByteBuffer buffer, int start, Parser<M> parser, long salt) {
        int length = length(buffer, start, salt);
        if (length == 0) {
            return Optional.empty();
        }
        try {
            return Optional.of(parser.parseFrom(buffer.array(), buffer.arrayOffset() + start + HEADER_BYTES, length));
        } catch (InvalidProtocolBufferException _) {
            return Optional.empty();
        }
    }

    /** Where the frame that starts at an offset claims to end. */
    public static long end(ByteBuffer buffer, int start, long salt) {
        return start + HEADER_BYTES > buffer.limit()
                ? Long.MAX_VALUE
                : start + HEADER_BYTES + Integer.toUnsignedLong(buffer.getInt(start + 4) ^ lengthMask(salt));
    }

    /** The length of the frame's message, or 0 if the buffer cannot hold what it claims. */
    private static int length(ByteBuffer buffer, int start, long salt) {
        return end(buffer, start, salt) > buffer.limit() ? 0 : buffer.getInt(start + 4) ^ lengthMask(salt);
    }

    private static int lengthMask(long salt) {
        return (int) (salt >>> 32);
    }

    private static int checksum(ByteBuffer buffer, int start, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(buffer.array(), buffer.arrayOffset() + start + 4, length + 4);
        return (int) checksum.getValue();
    }
}
