package io.minitable.tablet.server;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.minitable.client.Write;
import io.minitable.core.Key;
import io.minitable.core.Micros;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.TabletRecord;
import io.minitable.protocol.WriteRequest;
import io.minitable.protocol.WriteResponse;
import io.minitable.replication.ReplicatedGroup;
import io.minitable.rpc.Environment;
import io.minitable.rpc.KnownFields;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.ClusterClock;
import io.minitable.rpc.methods.TabletMethods;
import io.minitable.sql.generated.GeneratedColumns;
import io.minitable.tablet.commit.LockQueues;
import io.minitable.tablet.replica.Replica;
import io.minitable.tablet.replica.Replicas;
import io.minitable.tablet.replica.TabletSettings;
import io.minitable.tablet.state.Mutations;
import io.minitable.tablet.state.Overrun;
import io.minitable.tablet.state.WriteResult;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Takes clients' writes, within a bound on the bytes that the whole node has in hand. */
public final class WriteService {

    /** With the requests that share its entry, the largest must fit in one command. */
    public static final int MAX_REQUEST_BYTES = ReplicatedGroup.MAX_COMMAND_BYTES - (1 << 20);

    private static final long REQUEST_OVERHEAD_BYTES = 1024;

    private final Environment environment;
    private final Cluster cluster;
    private final ClusterClock clock;
    private final Replicas replicas;
    private final Loads loads;
    private final DefaultEngine engine;
    private final BooleanSupplier diskFull;
    private final long maxPendingBytes;
    private final StageAdmission stages;
    private final AtomicLong pendingBytes = new AtomicLong();
    private final RepeatedAttempts repeats;
    private final LockQueues lockQueues;
    private final Counter mutations;

    public WriteService(
            Environment environment,
            Cluster cluster,
            Replicas replicas,
            Loads loads,
            DefaultEngine engine,
            BooleanSupplier diskFull,
            TabletSettings settings) {
        this.environment = environment;
        this.cluster = cluster;
        this.clock = cluster.clock();
        this.replicas = replicas;
        this.loads = loads;
        this.repeats = new RepeatedAttempts(environment::entropy, replicas::rewinds);
        this.lockQueues = new LockQueues(environment.loop(), replicas);
        this.engine = engine;
        this.diskFull = () -> diskFull.getAsBoolean() || replicas.drainRoom().isTaken();
        this.maxPendingBytes = settings.pendingWriteBytes();
        this.stages = new StageAdmission(environment.self().getName(), cluster, replicas, settings.lockBytes());
        this.mutations = Counter.builder("minitable.tablet.mutations")
                .description("Mutations that this node answered as a leader")
                .register(environment.meters());
        Gauge.builder("minitable.tablet.pending.write.bytes", pendingBytes::get)
                .description("Writes accepted and not yet answered")
                .register(environment.meters());
    }

    public void serve() {
        environment.rpc().serve(TabletMethods.WRITE, request -> repeats.answer(request, this::write));
    }

    private CompletableFuture<WriteResponse> write(WriteRequest request) {
        validate(request);
        Duration delay = Overrun.delayFor(Overrun.carriedBy(request), clock);
        return delay.isZero()
                ? submitInTurn(request)
                : environment.loop().after(delay).thenCompose(_ -> submitInTurn(request));
    }

    private CompletableFuture<WriteResponse> submitInTurn(WriteRequest request) {
        return request.hasStage()
                ? lockQueues.admit(request, () -> submit(request, Map.of()))
                : submit(request, Map.of());
    }

    private CompletableFuture<WriteResponse> submit(
            WriteRequest request, Map<AddedColumns.Default, List<@Nullable Object>> defaults) {
        Replica replica = replicas.serving(request.getTabletId());
        if (replica == null || replica.tableId() != request.getTableId() || !replica.leading()) {
            return CompletableFuture.completedFuture(redirect(request));
        }
        MinitableException refusal = replica.tablet().refusalOfWrites();
        if (refusal == null && request.hasStage()) {
            refusal = stages.refusalOf(request.getStage(), replica);
        }
        if (refusal != null) {
            // Its replicas may be destroyed at any moment, which would leave an entry in doubt.
            throw counted(refusal);
        }
        if (!request.hasStage() && request.getFirstSentTimestamp() == 0) {
            return CompletableFuture.completedFuture(tooOld(replica));
        }
        Catalog catalog = cluster.catalog();
        TabletRecord tablet = replica.tablet().record();
        TableSchema schema = TableColumns.of(tablet, catalog).orElse(null);
        WriteRequest unmarked = Screening.forForgottenColumns(
                Screening.forOldNames(stages.completed(request, replica), TableColumns.renamedVersion(tablet, catalog)),
                mark -> TableColumns.refuse(mark, tablet, catalog));
        if (diskFull.getAsBoolean() || (request.hasStage() && stages.lacksRoomToDrain(request.getStage()))) {
            return propose(request, Screening.forFullDisk(TableColumns.stamped(unmarked, tablet, catalog)), replica);
        }
        WriteRequest checked = TableColumns.stamped(unmarked, tablet, catalog);
        if (schema != null) {
            checked = Screening.forGeneratedColumns(Screening.forDroppedColumns(checked, schema), schema);
            checked = Screening.forReplacedDefaults(checked, schema);
        }
        for (TableSchema coming : TableColumns.keyChecks(tablet, catalog)) {
            checked = Screening.forKeys(checked, GeneratedColumns.of(coming));
        }
        if (schema == null
                || (request.getFollowsCatalog() && !Screening.hasDefaultForDroppedColumn(checked, schema))
                || Screening.fits(checked, schema)) {
            return propose(request, checked, replica);
        }
        Instant now = Micros.toInstant(Math.max(clock.lowerBoundMicros(), replica.last()));
        var added = new AddedColumns(schema, now, cluster.version(), environment.random(), defaults);
        WriteRequest screened = Screening.forColumns(checked, added);
        if (!added.needsEngine()) {
            return propose(request, screened, replica);
        }
        // The leader and the columns may change meanwhile, so it all begins again.
        long bytes = takeRoom(request, request);
        return added.computeIn(engine).thenCompose(computed -> {
            pendingBytes.addAndGet(-bytes);
            return submit(request, computed);
        });
    }

    private long takeRoom(WriteRequest request, WriteRequest held) {
        long bytes = held.getSerializedSize() + REQUEST_OVERHEAD_BYTES;
        requireRoom(request, bytes);
        pendingBytes.addAndGet(bytes);
        return bytes;
    }

    private CompletableFuture<WriteResponse> propose(WriteRequest request, WriteRequest screened, Replica replica) {
        KnownFields.requireAllowed(screened, cluster.version());
        long bytes = takeRoom(request, screened);
        return replica.write(screened).thenApply(result -> {
            pendingBytes.addAndGet(-bytes);
            return switch (result) {
                case WriteResult.Committed committed -> {
                    mutations.increment(committed.timestamps().size());
                    loads.record(request);
                    yield WriteResponse.newBuilder()
                            .addAllCommitTimestamps(committed.timestamps())
                            .build();
                }
                case WriteResult.Staged staged -> {
                    if (!staged.results().isEmpty()) {
                        mutations.increment(staged.results().size());
                        loads.record(request);
                    }
                    yield WriteResponse.newBuilder()
                            .addAllCommitTimestamps(staged.results())
                            .addAllLockedKeys(staged.locked())
                            .setStaged(staged.state())
                            .build();
                }
                case WriteResult.TooOld _ -> tooOld(replica);
                case WriteResult.SequenceTaken _ ->
                    WriteResponse.newBuilder().setSequenceTaken(true).build();
                case WriteResult.TooEarly _ ->
                    WriteResponse.newBuilder().setTooEarly(true).build();
                case WriteResult.Late late ->
                    WriteResponse.newBuilder().setLateAt(late.nowMicros()).build();
                case WriteResult.Elsewhere _ -> redirect(request);
                case WriteResult.LeftOut _ -> throw new IllegalStateException("a request was not proposed again");
                case WriteResult.Refused refused -> throw counted(refused.error());
            };
        });
    }

    private static WriteResponse tooOld(Replica replica) {
        return WriteResponse.newBuilder()
                .setTooOldAt(Math.max(1, replica.last()))
                .build();
    }

    private void validate(WriteRequest request) {
        if (request.getMutationsCount() == 0) {
            throw SqlState.INVALID_PARAMETER_VALUE.error("a write needs at least one mutation");
        }
        if (request.getSerializedSize() > MAX_REQUEST_BYTES) {
            throw SqlState.LIMIT_EXCEEDED.error("a write request of " + request.getSerializedSize()
                    + " bytes is over the limit of " + MAX_REQUEST_BYTES);
        }
        Overrun.requirePlausible(Overrun.carriedBy(request), clock);
        if (request.hasStage()) {
            CommitValidation.validate(request, clock);
        }
        if (request.hasSweptKeys() || request.hasExpiredBy()) {
            throw SqlState.INVALID_PARAMETER_VALUE.error("only a tablet's leader can sweep its rows");
        }
        if (request.getOrder() == WriteRequest.Order.UNRECOGNIZED) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error("writes in order " + request.getOrderValue() + " are not known");
        }
        for (Mutation mutation : request.getMutationsList()) {
            if (mutation.getKind() == Mutation.Kind.UNRECOGNIZED) {
                throw SqlState.FEATURE_NOT_SUPPORTED.error(
                        "mutations of kind " + mutation.getKindValue() + " are not known");
            }
            if (mutation.getRefusalValue() != 0) {
                throw SqlState.INVALID_PARAMETER_VALUE.error("only a tablet's leader can refuse a mutation");
            }
            // It fails on bytes that are malformed or too many, as it would have in the client.
            var _ = new Write(mutation.getKind(), Key.from(mutation.getKey()), mutation.getValue(), 0);
        }
    }

    private void requireRoom(WriteRequest request, long bytes) {
        if (diskFull.getAsBoolean() && request.getMutationsList().stream().allMatch(Mutations::storesValue)) {
            throw counted(SqlState.DISK_FULL.error(
                    "the disk of tablet server " + environment.self().getName() + " is full",
                    "Nothing was written. Free some space, delete rows, drop a table or add a tablet server."));
        }
        if (pendingBytes.get() > 0 && pendingBytes.get() + bytes > maxPendingBytes) {
            throw counted(SqlState.OVERLOADED.error(
                    "tablet server " + environment.self().getName() + " has too many writes in hand",
                    "Nothing was written. Try again."));
        }
    }

    private MinitableException counted(MinitableException refusal) {
        Counter.builder("minitable.tablet.writes.refused")
                .description("Write requests refused")
                .tag("sqlstate", refusal.state().code())
                .register(environment.meters())
                .increment();
        return refusal;
    }

    private WriteResponse redirect(WriteRequest request) {
        List<Key> keys = request.getMutationsList().stream()
                .map(mutation -> Key.from(mutation.getKey()))
                .toList();
        return WriteResponse.newBuilder()
                .setRedirect(
                        Redirects.to(replicas, request.getTableId(), request.getTabletId(), Redirects.around(keys)))
                .build();
    }
}
