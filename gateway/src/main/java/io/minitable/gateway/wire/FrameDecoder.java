package io.minitable.gateway.wire;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Cuts the byte stream into frames. A message that is too large is skipped and reported, so the
 * session survives it. COPY data is a stream, and is passed on in pieces whatever its size.
 *
 * <p>Whoever takes a frame releases it.
 */
final class FrameDecoder extends ByteToMessageDecoder {
    static final int MAX_MESSAGE_BYTES = 16 << 20;

    /** Messages up to this size are always taken. Their connection reads no further while memory is short. */
    private static final int SMALL_BYTES = 256 << 10;

    /** A stranger may make the server hold no more than this. */
    private static final int MAX_LOGIN_BYTES = 10_000;

    private static final String TYPES = "QPBDECHSXFpdcf";

    private enum Body {
        NONE,
        COLLECTED,
        STREAMED,
        SKIPPED
    }

    private final MemoryAccount memory;
    private @Nullable Claim claim;
    private volatile boolean authenticated;
    private boolean typed;
    private boolean broken;
    private Body body = Body.NONE;
    private char type = Frame.STARTUP;
    private int bodyBytes;

    FrameDecoder(MemoryAccount memory) {
        this.memory = memory;
    }

    /** Only the packets before and including the startup message lack a type byte. */
    void expectTypedFrames() {
        typed = true;
    }

    void allowLargeMessages() {
        authenticated = true;
    }

    boolean hasUnreadBytes() {
        return actualReadableBytes() > 0;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        if (broken) {
            in.skipBytes(in.readableBytes());
            return;
        }
        if (body == Body.NONE && in.readableBytes() >= Integer.BYTES + (typed ? 1 : 0)) {
            readHeader(in, out);
        }
        switch (body) {
            case NONE -> {}
            case COLLECTED -> {
                if (in.readableBytes() >= bodyBytes) {
                    out.add(take(in, bodyBytes));
                }
            }
            case STREAMED -> {
                if (in.isReadable()) {
                    int available = Math.min(in.readableBytes(), SMALL_BYTES);
                    out.add(take(in, Math.min(available, bodyBytes)));
                }
            }
            case SKIPPED -> {
                int bytes = Math.min(in.readableBytes(), bodyBytes);
                in.skipBytes(bytes);
                consumed(bytes);
            }
        }
    }

    private void readHeader(ByteBuf in, List<Object> out) {
        type = typed ? (char) in.readUnsignedByte() : Frame.STARTUP;
        int length = in.readInt();
        bodyBytes = length - Integer.BYTES;
        if (typed && TYPES.indexOf(type) < 0) {
            throw lostTrack("invalid frontend message type " + (int) type);
        }
        if (length < Integer.BYTES || (!authenticated && length > MAX_LOGIN_BYTES)) {
            throw lostTrack("invalid message length");
        }
        if (type == Frame.COPY_DATA && bodyBytes > SMALL_BYTES) {
            body = Body.STREAMED;
        } else if (bodyBytes <= MAX_MESSAGE_BYTES && findsRoom()) {
            body = Body.COLLECTED;
        } else {
            body = Body.SKIPPED;
            claim = null;
            out.add(Frame.refused(type, refusal()));
        }
    }

    private boolean findsRoom() {
        claim = bodyBytes > SMALL_BYTES ? memory.claim(Use.LARGE_MESSAGES) : null;
        return claim == null || claim.tryResize(bodyBytes);
    }

    private MinitableException refusal() {
        if (bodyBytes > MAX_MESSAGE_BYTES) {
            return SqlState.LIMIT_EXCEEDED.error(
                    "a message of %d bytes exceeds the limit of %d".formatted(bodyBytes, MAX_MESSAGE_BYTES),
                    "Send fewer rows in one statement, or use COPY.");
        }
        return SqlState.OVERLOADED.error(
                "the gateway is holding too many large statements", "Try again, or send smaller statements.");
    }

    private Frame take(ByteBuf in, int bytes) {
        byte[] taken = new byte[bytes];
        in.readBytes(taken);
        consumed(bytes);
        Frame frame = new Frame(type, taken, claim);
        claim = null;
        return frame;
    }

    private void consumed(int bytes) {
        bodyBytes -= bytes;
        if (bodyBytes == 0) {
            body = Body.NONE;
        }
    }

    private MinitableException lostTrack(String message) {
        broken = true;
        return Fields.violation(message);
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        if (claim != null) {
            claim.close();
        }
    }
}
