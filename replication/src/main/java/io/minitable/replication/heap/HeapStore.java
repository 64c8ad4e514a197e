package io.minitable.replication.heap;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.minitable.core.DurableFiles;
import io.minitable.core.SqlState;
import io.minitable.protocol.GroupEntry;
import io.minitable.protocol.GroupMembers;
import io.minitable.protocol.HeapCheckpoint;
import io.minitable.protocol.NodeRef;
import io.minitable.replication.DroppedEntries;
import io.minitable.replication.HeldEntries;
import io.minitable.replication.ReplicatedGroup;
import io.minitable.replication.SnapshotSink;
import io.minitable.replication.SnapshotSource;
import io.minitable.replication.StateMachine;
import io.minitable.replication.StateStore;
import io.minitable.replication.disk.Disk;
import io.minitable.replication.disk.Frames;
import io.minitable.replication.disk.ReadableContent;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps each group's {@link HeapState} in one checksummed file, which a flush replaces. Its groups do not split. */
public final class HeapStore<R> implements StateStore<R> {
    /** Starts the name of a file of entries that were set aside. */
    public static final String ENTRIES_PREFIX = "entries-";

    private static final Logger LOGGER = LoggerFactory.getLogger(HeapStore.class);
    private static final String PREFIX = "state-";
    private static final int VERSION = 1;
    private static final int CHUNK_BYTES = 1 << 20;
    private static final int MAX_UNLISTED_FILES = 64;

    private final Environment environment;
    private final Disk disk;
    private final Worker worker;
    private final Function<Long, HeapState<R>> states;
    private final Map<Long, Machine> machines = new TreeMap<>();
    private final Set<Long> receiving = new HashSet<>();
    private final Set<Long> unread = new HashSet<>();

    /**
     * Uses files that the log does not, so the two may share a disk.
     *
     * @param states gives a group's state whenever one is created or about to be restored; it may be the same object
     */
    public HeapStore(Environment environment, Disk disk, Function<Long, HeapState<R>> states) {
        this.environment = environment;
        this.disk = disk;
        this.worker = environment.newWorker("checkpoint", 1);
        this.states = states;
    }

    /** Whether the group has state here, or is getting it. */
    public boolean has(long groupId) {
        return machines.containsKey(groupId) || receiving.contains(groupId);
    }

    /** The machine of a new group, for {@link io.minitable.replication.ReplicationHost#create}. */
    public StateMachine<R> create(long groupId, List<NodeRef> voters) {
        checkState(!has(groupId), "group %s exists", groupId);
        Machine machine = new Machine(
                states.apply(groupId),
                HeapCheckpoint.newBuilder()
                        .setFounders(GroupMembers.newBuilder().addAllVoters(voters))
                        .build());
        machine.savedIndex = -1;
        machines.put(groupId, machine);
        return machine;
    }

    /** Leaves out a state that fails its checksum or cannot be read, so that its replica fetches another's. */
    @Override
    public Map<Long, StateMachine<R>> load() {
        for (String name : disk.list()) {
            if (name.startsWith(PREFIX)) {
                var _ = restore(Long.parseLong(name.substring(PREFIX.length())), ReadableContent.of(disk, name));
            }
        }
        return new TreeMap<>(machines);
    }

    /** Tries again a file that could not be read. */
    @Override
    public CompletableFuture<Optional<StateMachine<R>>> mend(long groupId, HeldEntries log, List<NodeRef> members) {
        if (!unread.contains(groupId)) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return worker.call(() -> Optional.of(ReadableContent.withoutWaiting(disk, PREFIX + groupId)))
                .exceptionally(_ -> Optional.empty())
                .thenApply(content ->
                        content.filter(_ -> unread.remove(groupId)).flatMap(found -> restore(groupId, found)));
    }

    @Override
    public CompletableFuture<Void> flush() {
        Map<Long, Supplier<HeapCheckpoint>> changed = new TreeMap<>();
        machines.forEach((groupId, machine) -> {
            if (machine.savedIndex != machine.appliedIndex) {
                machine.savedIndex = machine.appliedIndex;
                Supplier<ByteString> state = machine.state.save();
                HeapCheckpoint.Builder checkpoint = checkpoint(machine.appliedIndex, machine.appliedTerm);
                machine.founders().ifPresent(checkpoint::setFounders);
                changed.put(groupId, () -> checkpoint.setState(state.get()).build());
            }
        });
        return worker.run(() -> changed.forEach((groupId, checkpoint) -> write(groupId, checkpoint.get())));
    }

    @Override
    public Optional<SnapshotSink<R>> receive(long groupId, ByteString header) {
        machines.remove(groupId);
        receiving.add(groupId);
        return Optional.of(new Sink(groupId, header.isEmpty() ? 0 : Longs.fromByteArray(header.toByteArray())));
    }

    /** Any election can drop entries that were never committed, so only suspect ones are listed, and stay for good. */
    @Override
    public CompletableFuture<Void> setAside(List<DroppedEntries> dropped) {
        long dateMicros = environment.wallClockMicros();
        return worker.run(() -> {
            for (DroppedEntries part : dropped) {
                if (part.suspect()) {
                    putAside(part, "", "");
                } else if (part.entries().stream()
                        .anyMatch(entry -> !entry.getCommand().isEmpty())) {
                    putUnlisted(part, dateMicros);
                }
            }
        });
    }

    private void putUnlisted(DroppedEntries part, long dateMicros) throws IOException {
        try {
            disk.pruneAside(DurableFiles.UNLISTED_SUFFIX, MAX_UNLISTED_FILES - 1);
            putAside(part, "%016d-of-".formatted(dateMicros), DurableFiles.UNLISTED_SUFFIX);
        } catch (UncheckedIOException failure) {
            // On a full disk they would keep the log from making room, for ever.
            LOGGER.warn("entries that group {} has dropped are not kept: {}", part.groupId(), failure.getMessage());
        }
    }

    private void putAside(DroppedEntries part, String date, String ending) throws IOException {
        if (part.entries().isEmpty()) {
            return;
        }
        ByteString.Output out = ByteString.newOutput();
        for (GroupEntry entry : part.entries()) {
            entry.writeDelimitedTo(out);
        }
        GroupEntry first = part.entries().getFirst();
        var _ = disk.putAside(
                ENTRIES_PREFIX
                        + date
                        + "%d-from-%d-%x".formatted(part.groupId(), first.getIndex(), first.getTerm())
                        + ending,
                out.toByteString().asReadOnlyByteBuffer(),
                "Entries of the replication log that were not applied, and may be their last copy; `minitable salvage FILE` prints them");
    }

    @Override
    public void destroy(long groupId) {
        unread.remove(groupId);
        Optional.ofNullable(machines.remove(groupId)).ifPresent(machine -> machine.state.onRemoved());
        // A file that outlives its replica is found, and destroyed again, at the next start.
        var _ = worker.run(() -> disk.delete(PREFIX + groupId));
    }

    private Optional<StateMachine<R>> restore(long groupId, ReadableContent content) {
        Optional<HeapCheckpoint> checkpoint = Frames.get(content.bytes(), 0, HeapCheckpoint.parser(), 0);
        if (checkpoint.isEmpty() && content.unread().isEmpty()) {
            LOGGER.error("{}{} fails its checksum, and will be fetched from another replica", PREFIX, groupId);
        } else if (checkpoint.isEmpty()) {
            LOGGER.error(
                    "{}{} cannot be read, and will be fetched from another replica or tried again", PREFIX, groupId);
            unread.add(groupId);
        }
        return checkpoint.map(sound -> restore(groupId, sound));
    }

    private StateMachine<R> restore(long groupId, HeapCheckpoint checkpoint) {
        if (checkpoint.getVersion() != VERSION) {
            throw SqlState.CONFIGURATION_ERROR.error(PREFIX + groupId + " has format " + checkpoint.getVersion()
                    + ", and this build reads format " + VERSION);
        }
        HeapState<R> state = states.apply(groupId);
        state.restore(checkpoint.getState());
        Machine machine = new Machine(state, checkpoint);
        machines.put(groupId, machine);
        unread.remove(groupId);
        return machine;
    }

    private static HeapCheckpoint.Builder checkpoint(long index, long term) {
        return HeapCheckpoint.newBuilder()
                .setVersion(VERSION)
                .setAppliedIndex(index)
                .setAppliedTerm(term);
    }

    private void write(long groupId, HeapCheckpoint checkpoint) {
        ByteBuffer bytes = ByteBuffer.allocate(Frames.size(checkpoint));
        Frames.put(bytes, checkpoint, 0);
        disk.replace(PREFIX + groupId, bytes.flip());
    }

    private final class Machine implements StateMachine<R> {
        private final HeapState<R> state;
        private final @Nullable GroupMembers founders;
        private long appliedIndex;
        private long appliedTerm;
        private long savedIndex;

        /** Kept here, since a later machine may restore the same state object. */
        private long appliedTime;

        Machine(HeapState<R> state, HeapCheckpoint origin) {
            this.state = state;
            this.founders = origin.hasFounders() ? origin.getFounders() : null;
            this.appliedIndex = origin.getAppliedIndex();
            this.appliedTerm = origin.getAppliedTerm();
            this.appliedTime = state.time();
            this.savedIndex = appliedIndex;
        }

        @Override
        public long appliedIndex() {
            return appliedIndex;
        }

        @Override
        public long appliedTerm() {
            return appliedTerm;
        }

        @Override
        public long appliedTime() {
            return appliedTime;
        }

        @Override
        public void enterTerm(long term) {
            appliedTerm = term;
        }

        @Override
        public Optional<GroupMembers> founders() {
            return Optional.ofNullable(founders);
        }

        @Override
        public R apply(long index, ByteString command) {
            appliedIndex = index;
            R result = state.apply(index, command);
            appliedTime = state.time();
            return result;
        }

        @Override
        public void skip(long index) {
            appliedIndex = index;
        }

        @Override
        public SnapshotSource snapshot() {
            return new Source(appliedTerm, worker.call(state.save()::get));
        }

        @Override
        public void onChange(ReplicatedGroup<R> group) {
            state.onChange(group);
        }
    }

    private static final class Source implements SnapshotSource {
        private final long term;
        private final CompletableFuture<ByteString> saved;
        private int sentBytes;

        Source(long term, CompletableFuture<ByteString> saved) {
            this.term = term;
            this.saved = saved;
        }

        @Override
        public CompletableFuture<ByteString> header() {
            return CompletableFuture.completedFuture(ByteString.copyFrom(Longs.toByteArray(term)));
        }

        @Override
        public CompletableFuture<Optional<ByteString>> next() {
            return saved.thenApply(all -> {
                ByteString chunk = all.substring(sentBytes, Math.min(sentBytes + CHUNK_BYTES, all.size()));
                sentBytes += chunk.size();
                return chunk.isEmpty() ? Optional.empty() : Optional.of(chunk);
            });
        }

        @Override
        public void close() {}
    }

    private final class Sink implements SnapshotSink<R> {
        private final long groupId;
        private final long term;
        private ByteString saved = ByteString.EMPTY;

        Sink(long groupId, long term) {
            this.groupId = groupId;
            this.term = term;
        }

        @Override
        public CompletableFuture<Void> write(ByteString chunk) {
            saved = saved.concat(chunk);
            return Futures.done();
        }

        @Override
        public CompletableFuture<StateMachine<R>> finish(long index) {
            HeapCheckpoint checkpoint = checkpoint(index, term).setState(saved).build();
            return worker.run(() -> HeapStore.this.write(groupId, checkpoint)).thenApply(_ -> {
                receiving.remove(groupId);
                return restore(groupId, checkpoint);
            });
        }

        @Override
        public void abort() {
            receiving.remove(groupId);
        }
    }
}
