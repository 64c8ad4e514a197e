package io.minitable.gateway.wire;

import io.minitable.core.MinitableException;
import io.minitable.rpc.memory.Claim;
import org.jspecify.annotations.Nullable;

/** One message as it came off the socket, or the reason why its body was skipped. */
public final class Frame {
    public static final char STARTUP = 0;
    public static final char QUERY = 'Q';
    public static final char PARSE = 'P';
    public static final char BIND = 'B';
    public static final char EXECUTE = 'E';
    public static final char SYNC = 'S';
    public static final char FLUSH = 'H';
    public static final char TERMINATE = 'X';
    public static final char PASSWORD = 'p';
    public static final char FUNCTION_CALL = 'F';
    public static final char COPY_DATA = 'd';
    public static final char COPY_DONE = 'c';
    public static final char COPY_FAIL = 'f';

    private final char type;
    private final byte[] body;
    private final @Nullable MinitableException refusal;
    private final @Nullable Claim claim;

    /** Only a large frame has a claim of its own. */
    Frame(char type, byte[] body, @Nullable Claim claim) {
        this(type, body, claim, null);
    }

    private Frame(char type, byte[] body, @Nullable Claim claim, @Nullable MinitableException refusal) {
        this.claim = claim;
        this.type = type;
        this.body = body;
        this.refusal = refusal;
    }

    static Frame refused(char type, MinitableException refusal) {
        return new Frame(type, new byte[0], null, refusal);
    }

    public char type() {
        return type;
    }

    /** The bytes after the length. Throws the refusal if they were skipped. */
    public byte[] body() {
        if (refusal != null) {
            throw refusal;
        }
        return body;
    }

    /** The bytes that its connection has to count. */
    int unclaimedBytes() {
        return claim == null ? body.length : 0;
    }

    void release() {
        if (claim != null) {
            claim.close();
        }
    }

    int sizeBytes() {
        return body.length;
    }
}
