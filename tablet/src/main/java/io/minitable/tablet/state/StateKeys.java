package io.minitable.tablet.state;

import io.minitable.protocol.CommitId;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.Span;
import java.nio.ByteBuffer;

/** The keys of the state space: a tablet's id, a kind, and the id of a retry record's client, or of a part's or an outcome's commit. */
final class StateKeys {
    private static final byte RECORD = 0;
    private static final byte PROGRESS = 1;
    private static final byte CLIENT = 2;
    private static final byte UNFINISHED = 3;
    private static final byte ABANDONMENT = 4;
    private static final byte PART = 5;
    private static final byte OUTCOME = 6;
    private static final byte END = 7;

    /** The kind of the recollections, under the tablet id -1. */
    private static final byte RECOLLECTION = 5;

    static final Span ALL = new Span(Space.STATE, new byte[0], key(-1L, RECOLLECTION));

    /** What destroyed replicas had seen. It belongs to no tablet, and follows them all. */
    static final Span RECOLLECTIONS =
            new Span(Space.STATE, key(-1L, RECOLLECTION), key(-1L, (byte) (RECOLLECTION + 1)));

    private StateKeys() {}

    static byte[] recollection(long id) {
        return ByteBuffer.allocate(2 * Long.BYTES + 1)
                .put(RECOLLECTIONS.start())
                .putLong(id)
                .array();
    }

    static byte[] record(long tabletId) {
        return key(tabletId, RECORD);
    }

    static byte[] progress(long tabletId) {
        return key(tabletId, PROGRESS);
    }

    static byte[] unfinished(long tabletId) {
        return key(tabletId, UNFINISHED);
    }

    static byte[] client(long tabletId, long clientId) {
        return ByteBuffer.allocate(2 * Long.BYTES + 1)
                .putLong(tabletId)
                .put(CLIENT)
                .putLong(clientId)
                .array();
    }

    static Span clients(long tabletId) {
        return new Span(Space.STATE, key(tabletId, CLIENT), key(tabletId, UNFINISHED));
    }

    static byte[] part(long tabletId, CommitId commit) {
        return key(tabletId, PART, commit);
    }

    static byte[] outcome(long tabletId, CommitId commit) {
        return key(tabletId, OUTCOME, commit);
    }

    /** Its parts and its outcomes. */
    static Span commits(long tabletId) {
        return new Span(Space.STATE, key(tabletId, PART), key(tabletId, END));
    }

    static boolean isPart(byte[] key) {
        return key[Long.BYTES] == PART;
    }

    static boolean isOutcome(byte[] key) {
        return key[Long.BYTES] == OUTCOME;
    }

    static byte[] abandonment(long tabletId) {
        return key(tabletId, ABANDONMENT);
    }

    static Span everything(long tabletId) {
        return new Span(Space.STATE, key(tabletId, RECORD), key(tabletId, END));
    }

    private static byte[] key(long tabletId, byte kind, CommitId commit) {
        return ByteBuffer.allocate(3 * Long.BYTES + 1)
                .put(key(tabletId, kind))
                .putLong(commit.getHigh())
                .putLong(commit.getLow())
                .array();
    }

    private static byte[] key(long tabletId, byte kind) {
        return ByteBuffer.allocate(Long.BYTES + 1).putLong(tabletId).put(kind).array();
    }
}
