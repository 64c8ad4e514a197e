package io.minitable.gateway.session;

import io.minitable.gateway.settings.SessionSettings;
import io.minitable.gateway.wire.Frame;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;

/** The memory for the trees and values of what a session is running. It is taken before they are made, by the length of the text. */
final class StatementMemory {
    /** What the densest text takes once it is parsed, bound and planned. */
    private static final long BYTES_FOR_A_CHARACTER = 64;

    /** The same for parameters, of which arrays of keys grow most. */
    private static final long BYTES_FOR_A_PARAMETER_BYTE = 8;

    /** A batch holds a thousand short statements at once. */
    private static final long FRAME_BYTES = 512;

    /** The same for a part of a bound tree. A short text can have very many, by stars, views and common tables. */
    private static final long BYTES_FOR_A_PART = 120;

    /** What a tree that has waited may grow by, before it can be refused. */
    private static final int TREE_SLACK_BYTES = 1536 << 10;

    /** Once a statement runs, only its tree is left. */
    private static final long SHARE_LEFT_TO_KEEP = BYTES_FOR_A_CHARACTER / PreparedStatements.BYTES_PER_CHARACTER;

    private final Claim claim;
    private final Claim parked;
    private final SessionSettings settings;
    private final Activity activity;
    private long heldBytes;
    private long treeBytes;
    private long parkedBytes;

    StatementMemory(MemoryAccount memory, SessionSettings settings, Activity activity) {
        this.claim = memory.claim(Use.STATEMENTS);
        this.parked = memory.claim(Use.KEPT);
        this.settings = settings;
        this.activity = activity;
    }

    static long toAnswer(Frame frame) {
        return FRAME_BYTES
                + frame.body().length
                        * (frame.type() == Frame.BIND ? BYTES_FOR_A_PARAMETER_BYTE : BYTES_FOR_A_CHARACTER);
    }

    static long toRun(Prepared statement, long parameterBytes) {
        return BYTES_FOR_A_CHARACTER * statement.textLength() + BYTES_FOR_A_PARAMETER_BYTE * parameterBytes;
    }

    /** Waits until it holds so many bytes. The wait can be cancelled, and counts towards the statement's time limit. */
    void ensure(long bytes) {
        if (bytes <= heldBytes) {
            return;
        }
        heldBytes = bytes;
        if (Use.STATEMENTS.isSmall(heldBytes)) {
            claim.resize(heldBytes);
        } else {
            Cancellation cancellation = new Cancellation();
            activity.runAhead(cancellation, settings.statementTimeout(), () -> cancellation.obtain(claim, heldBytes));
        }
    }

    /** Covers a tree that is growing. One that holds more than a little does not wait, since others might wait for that. */
    void coverTree(int parts, Cancellation cancellation) {
        treeBytes = BYTES_FOR_A_PART * parts;
        if (treeBytes <= heldBytes) {
            return;
        }
        if (Use.STATEMENTS.isSmall(heldBytes)) {
            cancellation.obtain(claim, treeBytes + TREE_SLACK_BYTES);
            heldBytes = treeBytes + TREE_SLACK_BYTES;
        } else {
            claim.require(treeBytes, "this statement");
            heldBytes = treeBytes;
        }
    }

    /** What the tree that was bound last takes, if that is much. It is then forgotten. */
    long takeTreeBytes() {
        long bytes = treeBytes;
        treeBytes = 0;
        return bytes;
    }

    /** Takes so many bytes more, if that needs no wait. */
    boolean tryAdd(long bytes) {
        boolean hasRoom = claim.tryResize(heldBytes + bytes);
        heldBytes += hasRoom ? bytes : 0;
        return hasRoom;
    }

    /** For a wait for the client or for a lock, which may be long. What it holds then counts as kept, for which nobody waits. */
    void park() {
        long bytes = parkedBytes + heldBytes / SHARE_LEFT_TO_KEEP;
        if (!Use.STATEMENTS.isSmall(heldBytes) && parked.tryResize(bytes)) {
            parkedBytes = bytes;
            heldBytes = 0;
            claim.close();
        }
    }

    void release() {
        parkedBytes = 0;
        parked.close();
        heldBytes = 0;
        treeBytes = 0;
        claim.close();
        activity.forgetTimeAhead();
    }
}
