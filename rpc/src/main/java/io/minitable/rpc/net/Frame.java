package io.minitable.rpc.net;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import io.minitable.core.Build;
import io.minitable.core.ClusterVersion;
import io.minitable.rpc.Rpc;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The unit on the wire: length (4 bytes), protocol version (1), kind (1), method (4), call id (8), then a message. */
record Frame(byte kind, int methodId, long callId, ByteBuf body) {
    /** Of the framing alone. It stays as it is, since releases tell from {@link #HELLO} whether they can work together. */
    static final byte VERSION = 7;

    static final byte REQUEST = 1;
    static final byte ONE_WAY = 2;
    static final byte RESPONSE = 3;
    static final byte FAILURE = 4;
    static final byte NOT_SERVED = 5;
    static final byte PING = 6;

    /** A caller's first frame, and the answer to it. Each has its sender's build. Calls follow without waiting. */
    static final byte HELLO = 7;

    private static final int HEADER_BYTES = 14;

    /** The peer is of a release that this one cannot work with. */
    static final class OtherVersionException extends IOException {
        private static final long serialVersionUID = 1L;

        /** Those before 0.4 all give the same number. */
        private static final Build BEFORE_VERSIONS = new Build("0.1.0", new ClusterVersion(1));

        final transient Build peer;

        OtherVersionException(byte version) {
            super("it speaks protocol version " + version + ", and this program version " + VERSION
                    + "; releases before 0.4 work with no other");
            this.peer = BEFORE_VERSIONS;
        }

        OtherVersionException(Build peer) {
            super(
                    "it is Minitable %s, for cluster versions %s to %s, and this program is %s, for %s to %s; upgrade the older one, one release at a time or with every node stopped"
                            .formatted(
                                    peer.version(),
                                    peer.oldest(),
                                    peer.newest(),
                                    Build.CURRENT.version(),
                                    Build.CURRENT.oldest(),
                                    Build.NEWEST));
            this.peer = peer;
        }
    }

    static ChannelHandler splitter() {
        return new LengthFieldBasedFrameDecoder(
                Integer.BYTES + HEADER_BYTES + Rpc.MAX_MESSAGE_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
    }

    static Frame read(ByteBuf bytes) throws OtherVersionException {
        byte version = bytes.readByte();
        if (version != VERSION) {
            throw new OtherVersionException(version);
        }
        return new Frame(bytes.readByte(), bytes.readInt(), bytes.readLong(), bytes);
    }

    static int size(MessageLite message) {
        return Integer.BYTES + HEADER_BYTES + message.getSerializedSize();
    }

    static void write(ByteBuf out, byte kind, int methodId, long callId, MessageLite message) {
        int size = message.getSerializedSize();
        out.writeInt(HEADER_BYTES + size).writeByte(VERSION).writeByte(kind);
        out.writeInt(methodId).writeLong(callId);
        try {
            CodedOutputStream coded = CodedOutputStream.newInstance(out.nioBuffer(out.writerIndex(), size));
            message.writeTo(coded);
            coded.flush();
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        out.writerIndex(out.writerIndex() + size);
    }

    ByteString message() {
        return UnsafeByteOperations.unsafeWrap(ByteBufUtil.getBytes(body));
    }
}
