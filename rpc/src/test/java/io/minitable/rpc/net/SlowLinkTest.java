package io.minitable.rpc.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.Settings;
import io.minitable.protocol.Empty;
import io.minitable.protocol.NodeRef;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Method;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A frame that takes many seconds to arrive is no silence, in either direction. */
class SlowLinkTest {
    private final ProcessEnvironment process = ProcessEnvironment.start(
            NodeRef.getDefaultInstance(), Settings.defaults(), new SimpleMeterRegistry(), (_, _) -> {});

    @AfterEach
    void close() {
        process.close();
    }

    @Test
    void aCallerKeepsAConnectionOnWhichAnAnswerIsArriving() {
        OutboundConnection connection = new OutboundConnection("peer", process.loop());
        EmbeddedChannel channel = beginAFrame(connection);

        for (int second = 0; second < 10; second++) {
            connection.send(Method.live("any", Empty.parser(), Empty.parser()), Empty.getDefaultInstance());
            connection.check();
            channel.writeInbound(Unpooled.wrappedBuffer(new byte[1]));
        }

        assertThat(connection.isClosed()).isFalse();
        channel.finishAndReleaseAll();
    }

    @Test
    void aServerSaysThatARequestIsArriving() {
        EmbeddedChannel channel = beginAFrame(new InboundConnection(
                Map.of(), (ThreadLoop) process.loop(), new ClientLine(System::nanoTime), process.memory()));

        Futures.await(process.loop().after(OutboundConnection.CHECK_INTERVAL));
        channel.writeInbound(Unpooled.wrappedBuffer(new byte[1]));

        assertThat(channel.outboundMessages()).isNotEmpty();
        channel.finishAndReleaseAll();
    }

    private static EmbeddedChannel beginAFrame(Connection connection) {
        EmbeddedChannel channel = new EmbeddedChannel(Frame.splitter(), connection);
        channel.writeInbound(Unpooled.buffer().writeInt(1 << 20));
        return channel;
    }
}
