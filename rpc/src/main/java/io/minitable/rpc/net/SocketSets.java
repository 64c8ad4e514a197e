package io.minitable.rpc.net;

import io.netty.channel.Channel;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.util.concurrent.ThreadAwareExecutor;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One thread's sockets, in two sets. The thread sleeps on the <i>prompt</i> set. The <i>waiting</i> set never wakes it, and is read
 * only by {@link #readWaiting}. A socket waits if it has said that it may, and turns are being taken. On that thread only.
 */
final class SocketSets implements IoHandler {
    private static final IoHandlerContext WITHOUT_SLEEP = new IoHandlerContext() {
        @Override
        public boolean canBlock() {
            return false;
        }

        @Override
        public long delayNanos(long currentTimeNanos) {
            return 0;
        }

        @Override
        public long deadlineNanos() {
            return 0;
        }
    };

    private final IoHandler prompt;
    private final IoHandler waiting;
    private final IdentityHashMap<IoHandle, Member> members = new IdentityHashMap<>();

    /** Those that may be in the wrong set. They move between readings, never during one. */
    private final List<Member> misplaced = new ArrayList<>();

    private final ClientLine clients = new ClientLine(System::nanoTime);

    private boolean takesTurns;

    SocketSets(ThreadAwareExecutor thread) {
        this.prompt = Transport.BEST.handlers().newHandler(thread);
        this.waiting = Transport.BEST.handlers().newHandler(thread);
    }

    ClientLine clients() {
        return clients;
    }

    /** Null unless the channel is registered with this thread. */
    @Nullable
    Member memberOf(Channel channel) {
        return members.get((IoHandle) channel.unsafe());
    }

    /** Whoever calls it must call it again soon, or {@link #endTurns}. Call it from a task, not from a channel's handler. */
    void readWaiting() {
        takesTurns = true;
        var _ = waiting.run(WITHOUT_SLEEP);
    }

    void endTurns() {
        takesTurns = false;
        members.values().forEach(Member::review);
    }

    @Override
    public int run(IoHandlerContext context) {
        for (int i = 0; i < misplaced.size(); i++) {
            misplaced.get(i).move();
        }
        misplaced.clear();
        clients.beginPass();
        return prompt.run(clients.isSpent() ? WITHOUT_SLEEP : context);
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        Member member = new Member(handle, prompt.register(handle));
        members.put(handle, member);
        return member;
    }

    @Override
    public void initialize() {
        prompt.initialize();
        waiting.initialize();
    }

    @Override
    public void prepareToDestroy() {
        prompt.prepareToDestroy();
        waiting.prepareToDestroy();
    }

    @Override
    public void destroy() {
        prompt.destroy();
        waiting.destroy();
    }

    @Override
    public void wakeup() {
        prompt.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> type) {
        return prompt.isCompatible(type);
    }

    /** What a channel holds in place of its registration with one of the sets, so that it does not notice a move. */
    final class Member implements IoRegistration {
        private final IoHandle handle;
        private IoRegistration registration;
        private @Nullable IoOps interests;
        private boolean mayWait;
        private boolean waits;
        private boolean isMisplaced;

        private Member(IoHandle handle, IoRegistration registration) {
            this.handle = handle;
            this.registration = registration;
        }

        void allowWaiting(boolean isAllowed) {
            mayWait = isAllowed;
            review();
        }

        private void review() {
            if (!isMisplaced && waits != (mayWait && takesTurns)) {
                isMisplaced = true;
                misplaced.add(this);
            }
        }

        private void move() {
            isMisplaced = false;
            if (waits == (mayWait && takesTurns) || !registration.isValid()) {
                return;
            }
            waits = !waits;
            var _ = registration.cancel();
            try {
                registration = (waits ? waiting : prompt).register(handle);
                if (interests != null) {
                    var _ = registration.submit(interests);
                }
            } catch (Exception unusable) {
                closeQuietly();
            }
        }

        /** Its connection hears of that, and its peer dials again. */
        private void closeQuietly() {
            try {
                handle.close();
            } catch (Exception closed) {
                // It is no more use either way.
            }
        }

        @Override
        @SuppressWarnings("TypeParameterUnusedInFormals") // Netty's signature.
        public <T> T attachment() {
            return registration.attachment();
        }

        @Override
        public long submit(IoOps ops) {
            interests = ops;
            return registration.submit(ops);
        }

        @Override
        public boolean isValid() {
            return registration.isValid();
        }

        @Override
        public boolean cancel() {
            members.remove(handle);
            return registration.cancel();
        }
    }
}
