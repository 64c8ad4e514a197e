package io.minitable.gateway.write;

import io.minitable.client.Write;
import io.minitable.protocol.Mutation.Kind;

/** What a held write needs of its key in order to be applied, with the kinds of write that need the same. */
enum Premise {
    NONE(Kind.PUT, Kind.ERASE),
    NO_ROW(Kind.INSERT, Kind.CHECK),
    ROW(Kind.UPDATE, Kind.DELETE);

    final Kind leavingRow;
    final Kind leavingNone;

    Premise(Kind leavingRow, Kind leavingNone) {
        this.leavingRow = leavingRow;
        this.leavingNone = leavingNone;
    }

    static Premise of(Write write) {
        return switch (write.kind()) {
            case INSERT, CHECK -> NO_ROW;
            case UPDATE, DELETE -> ROW;
            default -> NONE;
        };
    }

    boolean allows(boolean hasRow) {
        return this == NONE || hasRow == (this == ROW);
    }

    /** Whether the write applies to a row with this commit timestamp, which is 0 if there is none. */
    static boolean holds(Write write, long version) {
        return write.ifCommitTimestamp() == 0 ? of(write).allows(version != 0) : write.ifCommitTimestamp() == version;
    }
}
