package io.minitable.gateway.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.rpc.memory.MemoryAccount;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Ends a session whose client is behind in reading. */
class ConnectionTest {
    private final List<ChannelPromise> unsent = new ArrayList<>();
    private final EmbeddedChannel channel = new EmbeddedChannel(new ChannelOutboundHandlerAdapter() {
        @Override
        public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
            unsent.add(promise);
        }
    });

    @BeforeEach
    void answerAndClose() {
        channel.freezeTime();
        var memory = new MemoryAccount(1 << 30);
        var connection = new Connection(channel, new FrameDecoder(memory), memory);
        connection.output().commandComplete("INSERT 0 1");
        connection.close();
    }

    @Test
    void theSocketStaysOpenUntilTheLastAnswerIsSent() {
        assertThat(channel.isOpen()).isTrue();
        unsent.forEach(ChannelPromise::trySuccess);
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void aClientThatNeverReadsCannotHoldIt() {
        channel.advanceTimeBy(1, TimeUnit.MINUTES);
        channel.runPendingTasks();
        assertThat(channel.isOpen()).isFalse();
    }
}
