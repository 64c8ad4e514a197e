package io.minitable.gateway.wire;

import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.net.Certificates;
import io.minitable.rpc.net.Transport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Listens for PostgreSQL clients. */
public final class SqlServer implements AutoCloseable {

    private static final WriteBufferWaterMark UNSENT_BYTES = new WriteBufferWaterMark(128 << 10, 512 << 10);

    private final EventLoopGroup threads;

    /** Binds the address. Without certificates, requests for encryption are declined. */
    public SqlServer(
            InetSocketAddress address, @Nullable Certificates certificates, Sessions sessions, MemoryAccount memory) {
        threads = new MultiThreadIoEventLoopGroup(
                Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4),
                new DefaultThreadFactory("sql-io", true),
                Transport.BEST.handlers());
        new ServerBootstrap()
                .group(threads)
                .channel(Transport.BEST.listener())
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, UNSENT_BYTES)
                .childHandler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        FrameDecoder decoder = new FrameDecoder(memory);
                        Connection connection = new Connection(channel, decoder, memory);
                        SslContext tls = certificates == null ? null : certificates.forSqlServer();
                        if (tls != null) {
                            channel.pipeline().addLast(new DirectTls(tls));
                        }
                        channel.pipeline().addLast(decoder, new Handshake(decoder, connection, sessions, tls));
                    }
                })
                .bind(address)
                .syncUninterruptibly();
    }

    @Override
    public void close() {
        threads.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    }
}
