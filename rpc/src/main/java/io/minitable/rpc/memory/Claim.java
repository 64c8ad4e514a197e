package io.minitable.rpc.memory;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import java.util.concurrent.CompletableFuture;

/** One holder's bytes in a {@link MemoryAccount}. For one thread at a time. It can be used again after it is closed. */
public final class Claim implements AutoCloseable {
    /** Sizes are rounded down to this, so that most changes, and the smallest statements, do not touch the account. */
    private static final int STEP_BYTES = 4 << 10;

    private static final int SHARE_LEFT = 4;

    private static final CompletableFuture<Boolean> GRANTED = CompletableFuture.completedFuture(true);

    final Use use;
    volatile long bytes;
    long wantedBytes;
    CompletableFuture<Boolean> grant = GRANTED;

    private final MemoryAccount account;

    Claim(MemoryAccount account, Use use) {
        this.account = account;
        this.use = use;
    }

    /** Holds so many bytes in all, if there is room. Otherwise it keeps what it had. */
    public boolean tryResize(long totalBytes) {
        return rounded(totalBytes) == bytes || account.resize(this, rounded(totalBytes), true);
    }

    /** As {@link #tryResize}, for bytes that may lie idle for long. They leave a part of their use to work that is under way. */
    public boolean tryResizeLeavingRoom(long totalBytes) {
        return (use.isSmall(totalBytes)
                        || rounded(totalBytes) <= bytes
                        || account.hasRoom(use, totalBytes - bytes + account.limitBytes(use) / SHARE_LEFT))
                && tryResize(totalBytes);
    }

    /** As {@link #tryResize}, but fails with 53200. */
    public void require(long totalBytes, String what) {
        if (!tryResize(totalBytes)) {
            throw SqlState.OUT_OF_MEMORY.error(
                    "the gateway has no memory left for " + what,
                    "Try again, or close what is not needed, in any session.");
        }
    }

    /** Holds so many bytes whether or not there is room: for those that exist already, or are fewer than before. */
    public void resize(long totalBytes) {
        if (rounded(totalBytes) != bytes) {
            boolean _ = account.resize(this, rounded(totalBytes), false);
        }
    }

    /** Gives up what it holds, and then waits in line for so many bytes. Closing it ends the wait. */
    public CompletableFuture<Boolean> request(long totalBytes) {
        if (use.isSmall(totalBytes)) {
            resize(totalBytes);
            return GRANTED;
        }
        // Even the largest leaves some room, since it may be held for long.
        return requestInFull(Math.min(totalBytes, account.limitBytes(use) / 2));
    }

    /** As {@link #request}, but it may take all of its use. */
    public CompletableFuture<Boolean> requestInFull(long totalBytes) {
        close();
        return account.request(this, rounded(totalBytes));
    }

    /** Whether it holds too little to keep any other waiting. */
    public boolean isSmall() {
        return use.isSmall(bytes);
    }

    /** The error for a request that has waited too long. */
    public MinitableException overloaded() {
        return SqlState.OVERLOADED.error(
                "the gateway is overloaded, and has found no memory for " + use.what,
                "Try again, or use another gateway.");
    }

    private static long rounded(long bytes) {
        return bytes / STEP_BYTES * STEP_BYTES;
    }

    @Override
    public void close() {
        if (!grant.isDone() || bytes != 0) {
            boolean _ = account.resize(this, 0, false);
            grant = GRANTED;
        }
    }
}
