package io.minitable.replication.consensus;

import com.google.protobuf.ByteString;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.statemachine.StateMachine;
import io.minitable.protocol.GroupEntry;
import io.minitable.protocol.GroupMembers;
import io.minitable.protocol.GroupMessage;
import io.minitable.replication.log.GroupLog;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * MicroRaft's store and state machine. Its entries go to the group's log with their commands put back. Its flushes do
 * nothing, as messages wait for the sync instead, and its snapshots are empty marks that only shorten its own log.
 */
final class LogBridge implements RaftStore, StateMachine {
    private final GroupLog log;
    private final Failures failures;
    private ByteString proposed = ByteString.EMPTY;
    private GroupMessage.@Nullable Append received;

    LogBridge(GroupLog log, Failures failures) {
        this.failures = failures;
        this.log = log;
    }

    /** Runs MicroRaft while it appends this command as the leader. */
    void proposing(ByteString command, Runnable work) {
        proposed = command;
        work.run();
        proposed = ByteString.EMPTY;
    }

    /** Runs MicroRaft while it handles this append as a follower. */
    void receiving(GroupMessage.Append append, Runnable work) {
        received = append;
        work.run();
        received = null;
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        for (LogEntry entry : entries) {
            failures.guard(() -> log.append(
                    received == null
                            ? own(entry)
                            : received.getEntries((int) (entry.getIndex() - received.getPreviousIndex() - 1))));
        }
    }

    private GroupEntry own(LogEntry entry) {
        GroupEntry.Builder content = GroupEntry.newBuilder()
                .setIndex(entry.getIndex())
                .setTerm(entry.getTerm())
                .setCommand(proposed);
        if (entry.getOperation() instanceof Model.MembersChange(GroupMembers members)) {
            content.setMembers(members.toBuilder().setIndex(entry.getIndex()));
        }
        return content.build();
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
        failures.guard(
                () -> log.vote(state.getTerm(), state.getVotedFor() == null ? 0 : Model.id(state.getVotedFor())));
    }

    @Override
    public void truncateLogEntriesFrom(long index) {
        failures.guard(() -> log.truncateFrom(index));
    }

    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {}

    @Override
    public void truncateLogEntriesUntil(long index) {}

    @Override
    public void deleteSnapshotChunks(long index, int count) {}

    @Override
    public void flush() {}

    @Override
    public Object runOperation(long index, Object operation) {
        return operation;
    }

    @Override
    public void takeSnapshot(long index, Consumer<Object> chunks) {}

    @Override
    public void installSnapshot(long index, List<Object> chunks) {}

    @Override
    public Object getNewTermOperation() {
        return Model.COMMAND;
    }
}
