package io.minitable.gateway.wire;

import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;
import io.minitable.rpc.net.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A client's socket as its session's thread sees it: blocking, and bounded both ways. */
public final class Connection {
    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

    /** Reading from the socket pauses while this many bytes wait for the session. */
    private static final int MAX_QUEUED_BYTES = 512 << 10;

    /** The same while the gateway is short of memory, with the frame that the session has taken. */
    private static final int ASSURED_BYTES = 32 << 10;

    /** What a frame costs beyond its body, so that empty ones count too. */
    private static final int FRAME_OVERHEAD_BYTES = 64;

    private static final long CHECK_EVERY_MILLIS = 100;
    private static final long LINGER_SECONDS = 5;

    /** A client's progress shows each time that it has taken so much. */
    private static final int SLICE_BYTES = 64 << 10;

    /** For how long a client may leave a large row unread while others wait for the memory of such rows. */
    private static final Duration STALL = Duration.ofSeconds(10);

    /** Answers frames on the socket's thread, in place of a session that is waiting for them. */
    public interface Shortcut {
        /** Says whether it has begun on the first frames. If so, it must end with {@link #finishShortcut}. */
        boolean start();
    }

    private final Channel channel;
    private final FrameDecoder decoder;
    private final MemoryAccount memory;
    private final Claim claim;
    private final Output output;
    private final Deque<Frame> frames = new ArrayDeque<>();
    private int queuedBytes;
    private long unclaimedBytes;
    private @Nullable Frame inUse;
    private @Nullable Shortcut shortcut;

    /** While a shortcut is under way, the session's thread does nothing. */
    private boolean lent;

    private boolean owesLargeRow;
    private boolean wokenWhileLent;
    private boolean released;
    private boolean stopping;
    private volatile boolean authenticated;
    private volatile Runnable whileWaiting = () -> {};
    private volatile boolean polls = true;

    Connection(Channel channel, FrameDecoder decoder, MemoryAccount memory) {
        this.claim = memory.claim(Use.MESSAGES);
        this.channel = channel;
        this.decoder = decoder;
        this.memory = memory;
        this.output = new Output(this::send);
    }

    public Output output() {
        return output;
    }

    public InetSocketAddress serverAddress() {
        return (InetSocketAddress) channel.localAddress();
    }

    public InetSocketAddress clientAddress() {
        return (InetSocketAddress) channel.remoteAddress();
    }

    public boolean isEncrypted() {
        return channel.pipeline().get(SslHandler.class) != null;
    }

    public void authenticated() {
        authenticated = true;
        decoder.allowLargeMessages();
    }

    boolean isAuthenticated() {
        return authenticated;
    }

    /** Sets a check that runs now and then during a wait for the client, and may end it by throwing. */
    public void whileWaiting(Runnable check) {
        whileWaiting = check;
        polls = true;
    }

    /** As {@link #whileWaiting}, for a check that can only fail after a {@link #wake}. An idle session then costs no CPU. */
    public void whenWoken(Runnable check) {
        whileWaiting = check;
        polls = false;
    }

    public void onDisconnect(Runnable action) {
        channel.closeFuture().addListener(closed -> action.run());
    }

    /** Waits for the next frame. The one before it no longer counts as held. */
    public synchronized Frame next() {
        releaseInUse();
        while (lent || frames.isEmpty()) {
            if (lent) {
                sleep(0);
            } else {
                pause();
            }
        }
        Frame frame = take();
        inUse = frame;
        return frame;
    }

    /** As {@link #next}, but the frames that arrive meanwhile are offered to the shortcut first. */
    public synchronized Frame nextUnless(Shortcut offered) {
        shortcut = offered;
        try {
            return next();
        } finally {
            shortcut = null;
        }
    }

    private Frame take() {
        Frame frame = frames.remove();
        queuedBytes -= frame.sizeBytes() + FRAME_OVERHEAD_BYTES;
        paceReading();
        return frame;
    }

    private void releaseInUse() {
        if (inUse != null) {
            release(inUse);
            inUse = null;
        }
    }

    private void release(Frame frame) {
        frame.release();
        unclaimedBytes -= frame.unclaimedBytes() + FRAME_OVERHEAD_BYTES;
        paceReading();
    }

    private void paceReading() {
        claim.resize(unclaimedBytes);
        channel.config()
                .setAutoRead(queuedBytes < MAX_QUEUED_BYTES
                        && (unclaimedBytes < ASSURED_BYTES || memory.hasRoom(Use.MESSAGES, 0)));
    }

    /** Hands on the frames that have been received. */
    synchronized void deliver() {
        if (lent || frames.isEmpty()) {
            return;
        }
        lent = shortcut != null && !stopping && channel.isWritable() && shortcut.start();
        if (!lent) {
            leaveToSession();
        }
    }

    /** Runs the end of a shortcut on the socket's thread. That says how many frames it answered, and none leaves them to the session. */
    public void finishShortcut(IntSupplier finish) {
        channel.eventLoop().execute(() -> giveBack(finish));
    }

    private synchronized void giveBack(IntSupplier finish) {
        int answered = 0;
        try {
            answered = finish.getAsInt();
            for (int i = 0; i < answered; i++) {
                release(take());
            }
        } finally {
            lent = false;
            if (answered == 0 || wokenWhileLent) {
                wokenWhileLent = false;
                leaveToSession();
            }
        }
        deliver();
    }

    private void leaveToSession() {
        if (!frames.isEmpty()) {
            shortcut = null;
        }
        notifyAll();
    }

    /** The first of the frames that have arrived, which stay for {@link #next} to take. */
    public synchronized List<Frame> peek(int maxFrames) {
        List<Frame> first = new ArrayList<>(Math.min(maxFrames, frames.size()));
        for (Iterator<Frame> waiting = frames.iterator(); waiting.hasNext() && first.size() < maxFrames; ) {
            first.add(waiting.next());
        }
        return first;
    }

    synchronized void received(Frame frame) {
        if (released) {
            frame.release();
            return;
        }
        frames.add(frame);
        queuedBytes += frame.sizeBytes() + FRAME_OVERHEAD_BYTES;
        unclaimedBytes += frame.unclaimedBytes() + FRAME_OVERHEAD_BYTES;
        paceReading();
    }

    /** Notes that the gateway is shutting down, for the session to see when it next waits. */
    public synchronized void markStopping() {
        stopping = true;
        wake();
    }

    public synchronized boolean isStopping() {
        return stopping;
    }

    public synchronized void wake() {
        wokenWhileLent = lent;
        notifyAll();
    }

    private void send(ByteBuf bytes, boolean awaitRoom) {
        int size = bytes.readableBytes();
        owesLargeRow = size == 0 ? owesLargeRow : size > 2 * SLICE_BYTES;
        while (bytes.readableBytes() > 2 * SLICE_BYTES) {
            channel.write(bytes.readRetainedSlice(SLICE_BYTES));
        }
        channel.writeAndFlush(bytes);
        if (awaitRoom && !channel.isWritable() && !channel.eventLoop().inEventLoop()) {
            awaitWritable();
        }
    }

    private synchronized void awaitWritable() {
        long unsentBytes = -1;
        long movedNanos = 0;
        while (!channel.isWritable()) {
            if (channel.bytesBeforeWritable() != unsentBytes) {
                unsentBytes = channel.bytesBeforeWritable();
                movedNanos = System.nanoTime();
            } else if (System.nanoTime() - movedNanos > STALL.toNanos()
                    && isInOthersWay()
                    && !Transport.hasSentWithin(channel, STALL)) {
                LOG.warn(
                        "Closing the connection of {}, which leaves large rows unread while others wait for memory",
                        clientAddress());
                channel.close();
                throw new Disconnected();
            }
            pause();
        }
    }

    private boolean isInOthersWay() {
        return owesLargeRow && (memory.isAwaited(Use.OUTPUT) || memory.isAwaited(Use.OPEN_ROWS));
    }

    private synchronized void pause() {
        if (!channel.isActive()) {
            throw new Disconnected();
        }
        whileWaiting.run();
        sleep(polls ? CHECK_EVERY_MILLIS : 0);
    }

    @SuppressWarnings("WaitNotInLoop") // All callers loop.
    private synchronized void sleep(long millis) {
        try {
            wait(millis);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new Disconnected();
        }
    }

    /** Closes the socket once what is left has been sent, or the client has failed to take it in time. */
    public synchronized void close() {
        released = true;
        releaseInUse();
        frames.forEach(this::release);
        frames.clear();
        output.flushAtClose();
        Future<?> timeout = channel.eventLoop().schedule(() -> channel.close(), LINGER_SECONDS, TimeUnit.SECONDS);
        onDisconnect(() -> timeout.cancel(false));
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }
}
