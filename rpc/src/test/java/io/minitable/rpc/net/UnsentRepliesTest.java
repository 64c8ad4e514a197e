package io.minitable.rpc.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.Settings;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.StoredRow;
import io.minitable.rpc.memory.Use;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A server whose caller takes nothing. */
class UnsentRepliesTest {
    private static final int REPLY_BYTES = 1 << 20;

    private final ProcessEnvironment process = ProcessEnvironment.start(
            NodeRef.getDefaultInstance(), Settings.defaults(), new SimpleMeterRegistry(), (_, _) -> {});
    private final List<ChannelPromise> unsent = new ArrayList<>();
    private final InboundConnection connection = new InboundConnection(
            Map.of(), (ThreadLoop) process.loop(), new ClientLine(System::nanoTime), process.memory());
    private final EmbeddedChannel channel = new EmbeddedChannel(
            new ChannelOutboundHandlerAdapter() {
                @Override
                public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
                    ReferenceCountUtil.release(bytes);
                    unsent.add(promise);
                }
            },
            connection);

    @BeforeEach
    void reply() {
        channel.freezeTime();
        connection.write(
                Frame.RESPONSE,
                0,
                1,
                StoredRow.newBuilder()
                        .setValue(ByteString.copyFrom(new byte[REPLY_BYTES]))
                        .build());
        channel.runPendingTasks();
    }

    @AfterEach
    void close() {
        channel.finishAndReleaseAll();
        process.close();
    }

    private void passAMinute() {
        for (int second = 0; second < 60; second++) {
            channel.advanceTimeBy(1, TimeUnit.SECONDS);
            channel.runPendingTasks();
        }
    }

    @Test
    void aReplyCountsUntilItHasLeft() {
        assertThat(process.memory().usedBytes(Use.REPLIES)).isGreaterThanOrEqualTo(REPLY_BYTES);

        unsent.forEach(ChannelPromise::trySuccess);
        passAMinute();

        assertThat(process.memory().usedBytes(Use.REPLIES)).isZero();
        assertThat(channel.isOpen()).isTrue();
    }

    @Test
    void theCallerIsCutOffAtLast() {
        passAMinute();

        assertThat(channel.isOpen()).isFalse();
    }
}
