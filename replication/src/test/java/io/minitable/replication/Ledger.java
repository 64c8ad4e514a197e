package io.minitable.replication;

import com.google.protobuf.ByteString;
import io.minitable.protocol.GroupMembers;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A state machine for tests, over a range of numbers. Its state is a digest of all its commands. The command {@code split
 * CHILD} gives the upper half of the range to a new group.
 */
final class Ledger implements StateMachine<Long> {

    private final LedgerStore store;
    private final long groupId;
    private final GroupMembers founders;
    private ReplicatedGroup<Long> group;
    private long nextTerm;
    State state;
    boolean retired;

    record State(long index, long term, long digest, long low, long high) {
        boolean overlaps(State other) {
            return low < other.high && other.low < high;
        }

        ByteString encode() {
            return ByteString.copyFrom(ByteBuffer.allocate(40)
                    .putLong(index)
                    .putLong(term)
                    .putLong(digest)
                    .putLong(low)
                    .putLong(high)
                    .flip());
        }

        static State decode(ByteString bytes) {
            ByteBuffer buffer = bytes.asReadOnlyByteBuffer();
            return new State(buffer.getLong(), buffer.getLong(), buffer.getLong(), buffer.getLong(), buffer.getLong());
        }
    }

    Ledger(LedgerStore store, long groupId, State state, GroupMembers founders) {
        this.store = store;
        this.groupId = groupId;
        this.state = state;
        this.founders = founders;
        store.history.nextGroupId = Math.max(store.history.nextGroupId, groupId + 1);
    }

    @Override
    public long appliedIndex() {
        return state.index();
    }

    @Override
    public long appliedTerm() {
        return state.term();
    }

    @Override
    public void enterTerm(long term) {
        nextTerm = term;
    }

    @Override
    public Optional<GroupMembers> founders() {
        return Optional.ofNullable(founders);
    }

    @Override
    public CompletableFuture<Void> prepare(long index, ByteString command) {
        return store.prepared;
    }

    @Override
    public Long apply(long index, ByteString command) {
        String text = command.toStringUtf8();
        State before = state;
        long middle = text.startsWith("split ") ? (before.low() + before.high()) / 2 : before.high();
        advance(new State(index, nextTerm, before.digest() * 31 + text.hashCode(), before.low(), middle));
        if (middle != before.high()) {
            long childId = Long.parseLong(text.substring("split ".length()));
            group.split(
                    index,
                    childId,
                    store.add(
                            childId, new State(0, 0, before.digest(), middle, before.high()), group.membersAt(index)));
        }
        return index;
    }

    @Override
    public void skip(long index) {
        advance(new State(index, nextTerm, state.digest(), state.low(), state.high()));
    }

    @Override
    public boolean isBacklogged() {
        return store.backlogged;
    }

    @Override
    public SnapshotSource snapshot() {
        ByteString frozen = state.encode();
        return new SnapshotSource() {
            private int sent;

            @Override
            public CompletableFuture<ByteString> header() {
                return store.worker.call(() -> frozen);
            }

            @Override
            public CompletableFuture<Optional<ByteString>> next() {
                Optional<ByteString> chunk = sent < store.chunkCount
                        ? Optional.of(ByteString.copyFromUtf8("chunk " + sent++))
                        : Optional.empty();
                store.chunksGiven = sent;
                return store.process.after(store.chunkTime).thenApply(_ -> chunk);
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public void onChange(ReplicatedGroup<Long> changed) {
        group = changed;
        if (changed.isLeader()) {
            store.history.led(groupId, changed.term(), store.process.self().getId());
        }
    }

    private void advance(State next) {
        History.check(!retired && next.index() > state.index(), "group " + groupId + " applied out of turn");
        state = next;
        store.history.applied(groupId, next);
    }
}
