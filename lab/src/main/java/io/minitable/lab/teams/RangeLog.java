package io.minitable.lab.teams;

import com.google.protobuf.ByteString;
import io.minitable.protocol.GroupMembers;
import io.minitable.replication.ReplicatedGroup;
import io.minitable.replication.SnapshotSource;
import io.minitable.replication.StateMachine;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The state of one log: some tablets, each only a count of its rows, so that no store's cost is measured. An entry
 * is a run of operations. A tablet changes logs by leaving one, whose result the other then adopts.
 */
final class RangeLog implements StateMachine<Long> {
    static final int ROW_BYTES = 240;
    static final byte WRITE = 0;
    static final byte LEAVE = 1;
    static final byte ADOPT = 2;

    final Map<Integer, long[]> rowsByTablet = new HashMap<>();
    private final GroupMembers founders;
    private long appliedIndex;

    RangeLog(GroupMembers founders) {
        this.founders = founders;
    }

    /** Gives the rows of the last tablet that left. */
    @Override
    public Long apply(long index, ByteString command) {
        appliedIndex = index;
        long left = 0;
        for (ByteBuffer in = command.asReadOnlyByteBuffer(); in.hasRemaining(); ) {
            byte kind = in.get();
            int tablet = in.getInt();
            long argument = in.getLong();
            long[] rows = rowsByTablet.computeIfAbsent(tablet, _ -> new long[1]);
            if (kind == LEAVE) {
                left = rows[0];
                rowsByTablet.remove(tablet);
            } else {
                rows[0] += kind == ADOPT ? argument : 1;
                in.position(in.position() + (kind == WRITE ? ROW_BYTES : 0));
            }
        }
        return left;
    }

    @Override
    public long appliedIndex() {
        return appliedIndex;
    }

    @Override
    public Optional<GroupMembers> founders() {
        return Optional.of(founders);
    }

    @Override
    public void skip(long index) {
        appliedIndex = index;
    }

    @Override
    public SnapshotSource snapshot() {
        throw new UnsupportedOperationException("no replica of the prototype falls that far behind");
    }

    @Override
    public void onChange(ReplicatedGroup<Long> group) {}
}
