package io.minitable.replication;

import io.minitable.protocol.GroupEntry;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The entries in a replica's log, committed or not. They can be read until its state has been destroyed. */
public interface HeldEntries {
    /** The index before the first. */
    long baseIndex();

    long lastIndex();

    /** The next few after an index, or none if the log does not have the very next. */
    CompletableFuture<List<GroupEntry>> after(long index);
}
