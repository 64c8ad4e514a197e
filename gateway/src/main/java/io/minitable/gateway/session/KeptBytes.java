package io.minitable.gateway.session;

import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;

/** What a session's portals, or its prepared statements, hold between its statements. */
final class KeptBytes {
    /** A small unnamed one is never refused, so that plain use goes on when others have spent the memory. */
    private static final int SMALL_UNNAMED_BYTES = 256 << 10;

    private final Claim claim;
    private final String what;
    private long totalBytes;

    KeptBytes(MemoryAccount memory, String what) {
        this.claim = memory.claim(Use.KEPT);
        this.what = what;
    }

    /** Fails with 53200 if there is no room. */
    void add(String name, long bytes) {
        if (!name.isEmpty() || bytes > SMALL_UNNAMED_BYTES) {
            claim.require(totalBytes + name.length() + bytes, what);
        }
        totalBytes += name.length() + bytes;
        claim.resize(totalBytes);
    }

    void grow(long bytes) {
        claim.require(totalBytes + bytes, what);
        totalBytes += bytes;
    }

    void remove(String name, long bytes) {
        totalBytes -= name.length() + bytes;
        claim.resize(totalBytes);
    }
}
