package io.minitable.replication.group;

import io.minitable.protocol.GroupEntry;
import io.minitable.replication.HeldEntries;
import io.minitable.replication.log.GroupLog;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A group's log as its store may see it. */
record LogEntries(GroupLog log) implements HeldEntries {
    @Override
    public long baseIndex() {
        return log.baseIndex();
    }

    @Override
    public long lastIndex() {
        return log.lastIndex();
    }

    @Override
    public CompletableFuture<List<GroupEntry>> after(long index) {
        if (index < log.baseIndex()) {
            return CompletableFuture.completedFuture(List.of());
        }
        CompletableFuture<List<GroupEntry>> result = new CompletableFuture<>();
        log.read(index + 1, log.lastIndex(), GroupLog.READ_BYTES, result::complete);
        return result;
    }
}
