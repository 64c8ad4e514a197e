package io.minitable.gateway.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class FrameDecoderTest {
    private static final int MEMORY_BYTES = FrameDecoder.MAX_MESSAGE_BYTES;
    private static final byte[] BIND =
            HexFormat.of().parseHex("7000" + "7300" + "00010001" + "0002" + "000000020102" + "ffffffff" + "0000");

    private final MemoryAccount memory = new MemoryAccount(64L * MEMORY_BYTES);

    @Property(seed = "1")
    void framesAreTheSameHoweverTheBytesAreCut(
            @ForAll @Size(max = 8) List<@Size(max = 40) byte[]> bodies,
            @ForAll @IntRange(min = 1, max = 50) int pieceBytes) {
        ByteBuf stream = Unpooled.buffer();
        bodies.forEach(body -> stream.writeBytes(frame('Q', body)));
        EmbeddedChannel channel = channel();
        while (stream.isReadable()) {
            channel.writeInbound(stream.readRetainedSlice(Math.min(pieceBytes, stream.readableBytes())));
        }
        assertThat(frames(channel)).extracting(Frame::body).containsExactlyElementsOf(bodies);
    }

    @Property(seed = "2", tries = 5000)
    void damagedStreamsGiveMessagesOrSqlStatesAndLeakNothing(@ForAll long seed) {
        Random random = new Random(seed);
        ByteBuf stream = Unpooled.buffer();
        for (char type : "BPDECQHF".toCharArray()) {
            stream.writeBytes(frame(type, BIND));
        }
        for (int i = random.nextInt(4); i >= 0; i--) {
            stream.setByte(
                    random.nextInt(stream.writerIndex()), random.nextBoolean() ? random.nextInt(16) : random.nextInt());
        }
        EmbeddedChannel channel = channel();
        try {
            channel.writeInbound(stream);
        } catch (DecoderException lostTrack) {
            assertThat(((MinitableException) lostTrack.getCause()).state()).isEqualTo(SqlState.PROTOCOL_VIOLATION);
        }
        for (Frame frame : frames(channel)) {
            try {
                assertThat(MessageParser.parse(frame)).isNotNull();
            } catch (MinitableException refused) {
                assertThat(refused.state().code()).isIn("08P01", "22021", "22023", "0A000", "54000", "53000");
            }
        }
        channel.finishAndReleaseAll();
        assertThat(stream.refCnt()).isZero();
        assertThat(memory.usedBytes(Use.LARGE_MESSAGES)).isZero();
    }

    @Test
    void aMessageThatIsTooLargeIsSkippedAndTheNextIsRead() {
        EmbeddedChannel channel = channel();
        channel.writeInbound(frame('Q', new byte[FrameDecoder.MAX_MESSAGE_BYTES + 1]), frame('B', BIND));
        List<Frame> frames = frames(channel);
        assertThatThrownBy(() -> frames.getFirst().body()).hasMessageContaining("exceeds the limit");
        assertThat(((Message.Bind) MessageParser.parse(frames.getLast())).parameters())
                .containsExactly(new byte[] {1, 2}, null);
    }

    @Test
    void largeMessagesShareOneBudget() {
        EmbeddedChannel slow = channel();
        slow.writeInbound(frame('Q', new byte[MEMORY_BYTES]).readSlice(100));
        EmbeddedChannel second = channel();
        second.writeInbound(frame('Q', new byte[MEMORY_BYTES]));
        assertThatThrownBy(() -> frames(second).getFirst().body()).hasMessageContaining("too many large statements");
        slow.finishAndReleaseAll();
        assertThat(memory.usedBytes(Use.LARGE_MESSAGES)).isZero();
    }

    @Test
    void copyDataOfAnySizePassesInPieces() {
        EmbeddedChannel channel = channel();
        channel.writeInbound(frame(Frame.COPY_DATA, new byte[2 * FrameDecoder.MAX_MESSAGE_BYTES]));
        assertThat(frames(channel).stream().mapToInt(Frame::sizeBytes).sum())
                .isEqualTo(2 * FrameDecoder.MAX_MESSAGE_BYTES);
        assertThat(memory.usedBytes(Use.LARGE_MESSAGES)).isZero();
    }

    @Test
    void aClientThatHasNotLoggedInCannotSendALargeMessage() {
        EmbeddedChannel channel = new EmbeddedChannel(new FrameDecoder(memory));
        assertThatThrownBy(() -> channel.writeInbound(Unpooled.buffer().writeInt(20_000)))
                .hasMessageContaining("invalid message length");
    }

    private EmbeddedChannel channel() {
        FrameDecoder decoder = new FrameDecoder(memory);
        decoder.expectTypedFrames();
        decoder.allowLargeMessages();
        return new EmbeddedChannel(decoder);
    }

    private static ByteBuf frame(char type, byte[] body) {
        return Unpooled.buffer()
                .writeByte(type)
                .writeInt(body.length + Integer.BYTES)
                .writeBytes(body);
    }

    private static List<Frame> frames(EmbeddedChannel channel) {
        return Stream.generate(channel::<Frame>readInbound)
                .takeWhile(Objects::nonNull)
                .toList();
    }
}
