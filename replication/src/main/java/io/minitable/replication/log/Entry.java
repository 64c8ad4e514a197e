package io.minitable.replication.log;

import io.minitable.protocol.GroupEntry;
import io.minitable.protocol.GroupMembers;
import org.jspecify.annotations.Nullable;

/** Where one entry lies in the shared log, with its content for as long as that is on the heap. */
public final class Entry {
    private final long index;
    private final long term;
    private final @Nullable GroupMembers members;
    final long position;
    final int sizeBytes;

    @Nullable
    GroupEntry content;

    Entry(GroupEntry entry, long position, int sizeBytes) {
        this.index = entry.getIndex();
        this.term = entry.getTerm();
        this.members = entry.hasMembers() ? entry.getMembers() : null;
        this.position = position;
        this.sizeBytes = sizeBytes;
    }

    public long index() {
        return index;
    }

    public long term() {
        return term;
    }

    /** The new members, if the entry changes them. */
    public @Nullable GroupMembers members() {
        return members;
    }
}
