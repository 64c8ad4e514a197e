package io.minitable.tablet.server;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.protobuf.UnsafeByteOperations;
import io.micrometer.core.instrument.Gauge;
import io.minitable.core.CellSet;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.RowValue;
import io.minitable.core.SqlState;
import io.minitable.protocol.ColumnsMark;
import io.minitable.protocol.GetRequest;
import io.minitable.protocol.GetResponse;
import io.minitable.protocol.PinRef;
import io.minitable.protocol.PinStep;
import io.minitable.protocol.Redirect;
import io.minitable.protocol.ScanRequest;
import io.minitable.protocol.ScanResponse;
import io.minitable.protocol.SchemaDescriptor;
import io.minitable.protocol.TableCells;
import io.minitable.protocol.TabletVersion;
import io.minitable.protocol.VersionRequest;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Messages;
import io.minitable.rpc.NotLeaderException;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.Worker;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.ClusterClock;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;
import io.minitable.rpc.methods.TabletMethods;
import io.minitable.sql.generated.GeneratedColumns;
import io.minitable.tablet.api.RowCursor;
import io.minitable.tablet.api.StoredRow;
import io.minitable.tablet.api.TabletView;
import io.minitable.tablet.pin.ReadKeys;
import io.minitable.tablet.replica.Replica;
import io.minitable.tablet.replica.Replicas;
import io.minitable.tablet.state.CommitPart;
import io.minitable.tablet.state.LoggedCells;
import io.minitable.tablet.state.Overrun;
import io.minitable.tablet.storage.RowLoader;
import io.minitable.tablet.storage.StoreException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Answers clients' reads, which are linearizable or of a pin. The smallest have their rows loaded, and the others run on a view. */
public final class ReadService {
    private static final int MAX_KEYS_ON_LOOP = 8;
    private static final int PAGE_BYTES = 1 << 20;
    private static final int MAX_GET_BYTES = Rpc.MAX_MESSAGE_BYTES / 2;
    private static final int THREADS = 2;

    /** Replies up to this size have room of their own, so that large ones cannot crowd them out. */
    private static final int SMALL_REPLY_BYTES = 64 << 10;

    private static final int SMALL_REPLIES_ROOM_BYTES = 32 << 20;

    private static final int MAX_READS_OFF_LOOP = 256;
    private static final int MAX_READS_LOADING = 16_384;
    private static final int MAX_KEPT_SCHEMAS = 256;

    private final Environment environment;
    private final Cluster cluster;
    private final ClusterClock clock;
    private final Replicas replicas;
    private final Loads loads;
    private final Worker worker;
    private final AtomicInteger readsOffLoop = new AtomicInteger();
    private final LoadingCache<SchemaDescriptor, GeneratedColumns> generated = CacheBuilder.newBuilder()
            .maximumSize(MAX_KEPT_SCHEMAS)
            .build(CacheLoader.from(schema -> GeneratedColumns.of(Messages.schema(schema))));
    private int readsLoading;

    public ReadService(Environment environment, Cluster cluster, Replicas replicas, Loads loads) {
        this.loads = loads;
        this.environment = environment;
        this.cluster = cluster;
        this.clock = cluster.clock();
        this.replicas = replicas;
        this.worker = environment.newWorker("tablet-read", THREADS);
        Gauge.builder("minitable.tablet.pending.reads", readsOffLoop::get)
                .description("Scans and large gets accepted and not yet answered")
                .register(environment.meters());
    }

    public void serve() {
        environment.rpc().serve(TabletMethods.GET, this::get);
        environment.rpc().serve(TabletMethods.SCAN, request -> replying(reply -> scan(request, reply)));
        environment.rpc().serve(TabletMethods.VERSION, this::version);
    }

    private CompletableFuture<TabletVersion> version(VersionRequest request) {
        return read(
                request.getTableId(),
                request.getTabletId(),
                KeyRange.only(Key.from(request.getKey())),
                List.of(),
                replica -> replica.last() >= request.getCompleteTo()
                        ? completeVersion(replica, request.getCompleteTo())
                        : raiseTime(replica, request.getCompleteTo()).thenCompose(_ -> version(request)),
                redirect -> TabletVersion.newBuilder().setRedirect(redirect).build());
    }

    /** A reader at a watermark has no use for the commits above it, and does not wait for them. */
    private static CompletableFuture<TabletVersion> completeVersion(Replica replica, long completeTo) {
        List<CommitPart> pending =
                ReadKeys.all().pendingUpTo(replica.tablet().parts(), completeTo == 0 ? Long.MAX_VALUE : completeTo);
        return replica.awaitParts(ReadKeys.all(), pending)
                .thenApply(_ -> replica.tablet().version());
    }

    /** Fixing a pin does that, also one that nobody holds. */
    private CompletableFuture<Void> raiseTime(Replica replica, long timestamp) {
        Overrun.requirePlausible(timestamp, clock);
        return replica.commit(PinStep.newBuilder().setFixAt(timestamp).build());
    }

    private CompletableFuture<GetResponse> get(GetRequest request) {
        List<Key> keys = request.getKeysList().stream().map(Key::from).toList();
        if (keys.isEmpty()) {
            return CompletableFuture.completedFuture(GetResponse.getDefaultInstance());
        }
        loads.recordReads(request.hasPin() ? request.getPin().getTabletId() : request.getTabletId(), keys.size());
        return replying(reply -> get(request, keys, reply));
    }

    private CompletableFuture<GetResponse> get(GetRequest request, List<Key> keys, Claim reply) {
        Function<TabletView, GetResponse> ofView = view -> rows(request, keys, view::get, view.cells(), reply);
        if (request.hasPin()) {
            return pinned(request.getPin(), Redirects.around(keys), ofView);
        }
        boolean few = keys.size() <= MAX_KEYS_ON_LOOP;
        var points = new ReadKeys.Points(keys);
        return read(
                request.getTableId(),
                request.getTabletId(),
                Redirects.around(keys),
                few ? keys : List.of(),
                withColumns(
                        request.getColumnsMark(),
                        replica ->
                                few && points.pending(replica.tablet().parts()).isEmpty()
                                        ? CompletableFuture.completedFuture(rows(
                                                request,
                                                keys,
                                                replica.tablet()::get,
                                                LoggedCells.of(replica.tablet().record()),
                                                reply))
                                        : unpinned(replica, points, Redirects.around(keys), ofView)),
                redirect -> GetResponse.newBuilder().setRedirect(redirect).build());
    }

    private GetResponse rows(
            GetRequest request,
            List<Key> keys,
            Function<Key, @Nullable StoredRow> lookUp,
            TableCells cells,
            Claim reply) {
        int maxBytes = limit(request.getMaxBytes());
        GetResponse.Builder response = GetResponse.newBuilder().setCells(cells);
        UnaryOperator<StoredRow> whole = withGenerated(request.getGenerating());
        long bytes = 0;
        for (Key key : keys) {
            StoredRow row = lookUp.apply(key);
            if (row != null && row.value().length >= request.getMinValueBytes()) {
                row = whole.apply(row);
                bytes += size(row);
                makeRoom(reply, bytes, maxBytes);
                response.addRows(row.toMessage());
            }
        }
        return response.build();
    }

    private CompletableFuture<ScanResponse> scan(ScanRequest request, Claim reply) {
        loads.recordReads(request.hasPin() ? request.getPin().getTabletId() : request.getTabletId(), 1);
        KeyRange keys = Messages.range(request.getKeys());
        if (request.hasPin()) {
            return pinned(request.getPin(), keys, view -> page(view, request, reply));
        }
        return read(
                request.getTableId(),
                request.getTabletId(),
                KeyRange.only(keys.start()),
                List.of(),
                withColumns(
                        request.getColumnsMark(),
                        replica -> unpinned(
                                replica,
                                new ReadKeys.Range(keys),
                                KeyRange.only(keys.start()),
                                view -> page(view, request, reply))),
                redirect -> ScanResponse.newBuilder().setRedirect(redirect).build());
    }

    private ScanResponse page(TabletView tablet, ScanRequest request, Claim reply) {
        KeyRange keys = Messages.range(request.getKeys());
        int maxRows = request.getMaxRows() > 0 ? request.getMaxRows() : Integer.MAX_VALUE;
        int maxBytes = limit(request.getMaxBytes());
        ScanResponse.Builder page = ScanResponse.newBuilder().setCells(tablet.cells());
        UnaryOperator<StoredRow> whole = withGenerated(request.getGenerating());
        long bytes = 0;
        var leftOut = new CellSet(request.getUnsampledCells());
        HashBand hashes = request.hasHashes() ? Messages.band(request.getHashes()) : HashBand.ALL;
        try (RowCursor rows = tablet.rows(keys.intersection(tablet.range()).orElseThrow(), hashes)) {
            for (StoredRow stored = rows.next(); stored != null; stored = rows.next()) {
                StoredRow row = whole.apply(without(stored, leftOut));
                if (page.getRowsCount() == maxRows
                        || bytes >= PAGE_BYTES
                        || (bytes > 0 && bytes + size(row) > maxBytes)) {
                    return page.setResumeKey(row.key().toByteString()).build();
                }
                bytes += size(row);
                makeRoom(reply, bytes, maxBytes);
                page.addRows(row.toMessage());
            }
        }
        keys.after(tablet.range())
                .ifPresent(rest -> page.setResumeKey(rest.start().toByteString()));
        return page.build();
    }

    private <R> Function<Replica, R> withColumns(ColumnsMark mark, Function<Replica, R> reader) {
        return mark.getCount() == 0
                ? reader
                : replica -> {
                    if (TableColumns.contradict(mark, replica.tablet().record(), cluster.catalog())) {
                        throw SqlState.UNDEFINED_COLUMN.error(
                                "the table was opened with a column that the cluster has forgotten",
                                "Open the table again.");
                    }
                    return reader.apply(replica);
                };
    }

    /** The reader's schema is used, and not the catalog's, which a server that has just started may lack. */
    private UnaryOperator<StoredRow> withGenerated(SchemaDescriptor schema) {
        if (schema.getColumnsCount() == 0) {
            return UnaryOperator.identity();
        }
        GeneratedColumns columns = generated.getUnchecked(schema);
        return row -> new StoredRow(
                row.key(),
                row.commitTimestamp(),
                columns.fill(row.key(), UnsafeByteOperations.unsafeWrap(row.value()))
                        .toByteArray());
    }

    private static StoredRow without(StoredRow row, CellSet cells) {
        return cells.isEmpty()
                ? row
                : new StoredRow(row.key(), row.commitTimestamp(), RowValue.without(row.value(), cells));
    }

    private static int limit(int askedBytes) {
        return askedBytes > 0 ? Math.min(askedBytes, MAX_GET_BYTES) : MAX_GET_BYTES;
    }

    /** Counts a reply while it is made. From then on the transport does, until it is sent. */
    private <R> CompletableFuture<R> replying(Function<Claim, CompletableFuture<R>> reader) {
        Claim reply = environment.memory().claim(Use.REPLIES);
        return CompletableFuture.completedFuture(reply).thenCompose(reader).whenComplete((_, _) -> reply.close());
    }

    private void makeRoom(Claim reply, long bytes, int maxBytes) {
        if (bytes > maxBytes) {
            throw SqlState.LIMIT_EXCEEDED.error(
                    "the rows take more than " + maxBytes + " bytes", "Ask for fewer keys at once.");
        }
        MemoryAccount memory = environment.memory();
        if (!reply.tryResize(bytes)
                && (bytes > SMALL_REPLY_BYTES
                        || memory.usedBytes(Use.REPLIES) > memory.limitBytes(Use.REPLIES) + SMALL_REPLIES_ROOM_BYTES)) {
            throw tooManyReads();
        }
    }

    private <R> CompletableFuture<R> read(
            long tableId,
            long tabletId,
            KeyRange needed,
            List<Key> toLoad,
            Function<Replica, CompletableFuture<R>> reader,
            Function<Redirect, R> redirected) {
        Supplier<R> redirect = () -> redirected.apply(Redirects.to(replicas, tableId, tabletId, needed));
        Replica replica = replicas.serving(tabletId);
        if (replica == null || replica.tableId() != tableId || !replica.leading()) {
            return CompletableFuture.completedFuture(redirect.get());
        }
        if (readsLoading >= MAX_READS_LOADING) {
            throw tooManyReads();
        }
        RowLoader.Hold rows = replica.hold(toLoad);
        readsLoading++;
        rows.loaded().thenRun(() -> readsLoading--);
        return replica.awaitReadable(rows.loaded())
                // The range is checked after the barrier, as a split may have come before it.
                .thenCompose(_ -> replica.range().encloses(needed)
                        ? reader.apply(replica)
                        : CompletableFuture.completedFuture(redirect.get()))
                .whenComplete((_, _) -> rows.release().run())
                .exceptionally(failure -> {
                    MinitableException error = MinitableException.from(failure);
                    if (error instanceof NotLeaderException || !replica.isServing()) {
                        return redirect.get();
                    }
                    throw error.getCause() instanceof StoreException unread ? unread.forReader() : error;
                });
    }

    private <R> CompletableFuture<R> unpinned(
            Replica replica, ReadKeys keys, KeyRange needed, Function<TabletView, R> reader) {
        return replica.wholeView(keys).thenCompose(view -> {
            // The tablet may have split while the read waited.
            if (!view.range().encloses(needed)) {
                view.close();
                throw replica.notLeader();
            }
            return offLoop(view, reader);
        });
    }

    private <R> CompletableFuture<R> pinned(PinRef pin, KeyRange needed, Function<TabletView, R> reader) {
        return offLoop(replicas.pinnedView(pin), view -> {
            if (!view.range().encloses(needed)) {
                throw SqlState.INVALID_PARAMETER_VALUE.error(needed + " reaches outside the pin's " + view.range());
            }
            try {
                return reader.apply(view);
            } catch (StoreException failure) {
                throw failure.forReader();
            }
        });
    }

    private <R> CompletableFuture<R> offLoop(TabletView frozen, Function<TabletView, R> reader) {
        if (readsOffLoop.get() >= MAX_READS_OFF_LOOP) {
            frozen.close();
            throw tooManyReads();
        }
        readsOffLoop.incrementAndGet();
        return worker.call(() -> {
            try (frozen) {
                return reader.apply(frozen);
            } finally {
                readsOffLoop.decrementAndGet();
            }
        });
    }

    private MinitableException tooManyReads() {
        return SqlState.OVERLOADED.error(
                "tablet server " + environment.self().getName() + " has too many reads in hand");
    }

    private static long size(StoredRow row) {
        return row.key().bytes().length + row.value().length + 2L * Long.BYTES;
    }
}
