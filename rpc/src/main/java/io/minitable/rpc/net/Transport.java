package io.minitable.rpc.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.time.Duration;

/**
 * Netty's native sockets where its library is at hand. The JDK's round every timer up to a whole millisecond. A program
 * that has not enabled native access gets those, as the JVM would warn of the mere attempt.
 */
public record Transport(
        IoHandlerFactory handlers,
        Class<? extends ServerSocketChannel> listener,
        Class<? extends SocketChannel> socket) {
    private static final String MACHINE_ID = "io.netty.machineId";

    static {
        // Netty only names its channels by this. Without one it looks for a hardware address, and warns if there is
        // none.
        System.getProperties().putIfAbsent(MACHINE_ID, "02:00:00:00:00:00");
    }

    public static final Transport BEST = Epoll.class.getModule().isNativeAccessEnabled() && Epoll.isAvailable()
            ? new Transport(EpollIoHandler.newFactory(), EpollServerSocketChannel.class, EpollSocketChannel.class)
            : new Transport(NioIoHandler.newFactory(), NioServerSocketChannel.class, NioSocketChannel.class);

    /**
     * Has the kernel hold the acknowledgement of what comes next for 40 ms, in case a request can carry it. It would do that by itself only
     * until the first time that none came. Only a native socket can.
     */
    static void delayAcknowledgement(Channel channel) {
        try {
            if (channel instanceof EpollSocketChannel socket) {
                socket.config().setTcpQuickAck(false);
            }
        } catch (ChannelException closed) {
            // Nothing more will come.
        }
    }

    /**
     * Whether the kernel has got data to the peer lately, which only a native socket can tell. It calls a socket writable
     * again only after a third of its buffer has gone, and that may be over a megabyte.
     */
    public static boolean hasSentWithin(Channel channel, Duration time) {
        try {
            return channel instanceof EpollSocketChannel socket
                    && socket.tcpInfo().lastDataSent() < time.toMillis();
        } catch (ChannelException closed) {
            return false;
        }
    }
}
