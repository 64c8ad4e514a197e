package io.minitable.rpc.net;

import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.ThreadFactory;

/** A thread that serves sockets, and runs tasks between them. */
final class IoThread extends SingleThreadIoEventLoop {
    @SuppressWarnings("NullAway") // It belongs to no group.
    IoThread(ThreadFactory factory) {
        super(null, factory, SocketSets::new);
    }

    /** For use on this thread. */
    SocketSets sockets() {
        return (SocketSets) ioHandler();
    }
}
