package io.minitable.tablet.replica;

import com.google.protobuf.ByteString;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.DamagedRowsRequest;
import io.minitable.protocol.DamagedRowsResponse;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.TabletSnapshotChunk;
import io.minitable.protocol.TabletSnapshotHeader;
import io.minitable.replication.HeldEntries;
import io.minitable.replication.SnapshotSink;
import io.minitable.replication.StateMachine;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.methods.TabletAdminMethods;
import io.minitable.tablet.state.AdvancedCopy;
import io.minitable.tablet.state.DamagedTablet;
import io.minitable.tablet.state.StagedRows;
import io.minitable.tablet.state.WriteResult;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.Span;
import io.minitable.tablet.storage.Store;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings back a tablet whose every replica was in a store that has been set aside. It is read from this node's damaged store, as
 * a snapshot would be, and the log does the rest. Rows that cannot be read come from another member's copy with the same rows,
 * or from an earlier one that its log takes there.
 */
final class Mender {
    private static final Logger LOG = LoggerFactory.getLogger(Mender.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final Environment environment;
    private final Replicas replicas;
    private final DamagedReader stores;
    private final LogKeeper logs;

    /** What is needed on the loop of the copy that a tablet is mended from. */
    private record Source(TabletSnapshotHeader header, long index, List<Span> spans) {}

    Mender(Environment environment, Replicas replicas, Store store) {
        this.environment = environment;
        this.replicas = replicas;
        this.stores = new DamagedReader(environment, store);
        this.logs = new LogKeeper(environment.loop(), stores);
    }

    void serve() {
        environment
                .rpc()
                .serve(
                        TabletAdminMethods.READ_DAMAGED,
                        request -> give(
                                request.getCopy(),
                                new Span(
                                        Space.ROWS,
                                        request.getStart().toByteArray(),
                                        request.getEnd().toByteArray())));
    }

    /** If it fails, the log is kept with the damaged stores before that is logged, since an operator then turns to those. */
    CompletableFuture<Optional<StateMachine<List<WriteResult>>>> mend(
            long tabletId, HeldEntries log, List<NodeRef> members) {
        return transfer(tabletId, log.baseIndex(), log.lastIndex(), members)
                .exceptionallyCompose(failure ->
                        logs.keepIfGrown(tabletId, log).thenCompose(_ -> CompletableFuture.failedFuture(failure)))
                .thenCompose(machine ->
                        (machine.isEmpty() ? logs.keepIfGrown(tabletId, log) : Futures.done()).thenApply(_ -> machine))
                .exceptionally(failure -> {
                    LOG.error(
                            "Tablet {} cannot be mended: {}",
                            tabletId,
                            MinitableException.from(failure).getMessage());
                    return Optional.empty();
                });
    }

    CompletableFuture<Void> keepLog(long tabletId, HeldEntries log) {
        stores.reopen();
        return logs.keep(tabletId, log).thenAccept(_ -> {});
    }

    private CompletableFuture<Optional<StateMachine<List<WriteResult>>>> transfer(
            long tabletId, long lowestIndex, long highestIndex, List<NodeRef> members) {
        return withCopies(
                        tabletId,
                        copies -> copies.filter(copy -> lowestIndex <= copy.index() && copy.index() <= highestIndex)
                                .findFirst()
                                .map(copy -> new Source(copy.header(), copy.index(), copy.spans())))
                .thenCompose(found -> found.filter(_ -> !replicas.ids().contains(tabletId))
                        .flatMap(
                                copy -> replicas.receive(tabletId, copy.header().toByteString())
                                        .map(sink -> new Transfer(copy, sink, members).run()))
                        .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty())));
    }

    private CompletableFuture<DamagedRowsResponse> give(TabletSnapshotHeader wanted, Span span) {
        return readOwn(wanted, span)
                .thenCompose(same -> isProgress(same)
                        ? CompletableFuture.completedFuture(same)
                        : stores.call(all -> firstProgress(all.stream()
                                .flatMap(store -> AdvancedCopy.of(store, wanted).stream())
                                .map(copy -> copy.read(span)))));
    }

    private static DamagedRowsResponse firstProgress(Stream<DamagedRowsResponse> reads) {
        return reads.filter(Mender::isProgress).findFirst().orElse(DamagedRowsResponse.getDefaultInstance());
    }

    /** Retry records and staged rows, unlike rows, are the same only in a copy of the very same entry. */
    private CompletableFuture<DamagedRowsResponse> readOwn(TabletSnapshotHeader wanted, Span span) {
        return withCopies(
                wanted.getRecord().getTabletId(),
                copies -> firstProgress(
                        copies.filter(copy -> (span.space() == Space.ROWS && !StagedRows.isStaged(span.start()))
                                        ? copy.hasRowsOf(wanted)
                                        : copy.header().equals(wanted))
                                .map(copy -> copy.read(span))));
    }

    private static boolean isProgress(DamagedRowsResponse response) {
        return response.getComplete() || response.getChunk().getKeysCount() > 0;
    }

    private <T> CompletableFuture<T> withCopies(long tabletId, Function<Stream<DamagedTablet>, T> reading) {
        return stores.call(all ->
                reading.apply(all.stream().flatMap(damaged -> DamagedTablet.find(damaged, tabletId).stream())));
    }

    /** One tablet on its way back into the store. */
    private final class Transfer {
        private final TabletSnapshotHeader header;
        private final long index;
        private final SnapshotSink<List<WriteResult>> sink;
        private final List<NodeRef> others;
        private final Deque<Span> spans;
        private final CompletableFuture<Optional<StateMachine<List<WriteResult>>>> result = new CompletableFuture<>();

        Transfer(Source copy, SnapshotSink<List<WriteResult>> sink, List<NodeRef> members) {
            this.header = copy.header();
            this.index = copy.index();
            this.sink = sink;
            this.others = members.stream()
                    .filter(member -> member.getId() != environment.self().getId())
                    .toList();
            this.spans = new ArrayDeque<>(copy.spans());
        }

        CompletableFuture<Optional<StateMachine<List<WriteResult>>>> run() {
            environment.loop().execute(this::step);
            return result;
        }

        private void step() {
            CompletableFuture<Void> step = spans.isEmpty() ? finish() : copy(spans.removeFirst());
            step.whenComplete((_, failure) -> {
                if (failure != null) {
                    sink.abort();
                    result.completeExceptionally(failure);
                } else if (!result.isDone()) {
                    environment.loop().execute(this::step);
                }
            });
        }

        private CompletableFuture<Void> finish() {
            return sink.finish(index).thenAccept(machine -> {
                LOG.warn(
                        "Tablet {} had no sound replica, and was mended from damaged stores",
                        header.getRecord().getTabletId());
                result.complete(Optional.of(machine));
            });
        }

        private CompletableFuture<Void> copy(Span span) {
            CompletableFuture<DamagedRowsResponse> read = readOwn(header, span);
            for (NodeRef other : span.space() == Space.ROWS ? others : List.<NodeRef>of()) {
                read = read.thenCompose(
                        soFar -> isProgress(soFar) ? CompletableFuture.completedFuture(soFar) : ask(other, span));
            }
            return read.thenCompose(response -> {
                if (!isProgress(response)) {
                    throw SqlState.DATA_CORRUPTED.error(
                            "a part of it is damaged here, and no other server that is up has that part as of the same write");
                }
                TabletSnapshotChunk chunk = response.getChunk();
                if (!response.getComplete()) {
                    byte[] last = chunk.getKeys(chunk.getKeysCount() - 1).toByteArray();
                    spans.addFirst(new Span(span.space(), Arrays.copyOf(last, last.length + 1), span.end()));
                }
                return chunk.getKeysCount() == 0 ? Futures.done() : sink.write(chunk.toByteString());
            });
        }

        private CompletableFuture<DamagedRowsResponse> ask(NodeRef other, Span span) {
            DamagedRowsRequest request = DamagedRowsRequest.newBuilder()
                    .setCopy(header)
                    .setStart(ByteString.copyFrom(span.start()))
                    .setEnd(ByteString.copyFrom(span.end()))
                    .build();
            return environment
                    .rpc()
                    .call(other.getAddress(), TabletAdminMethods.READ_DAMAGED, request, TIMEOUT)
                    .exceptionally(_ -> DamagedRowsResponse.getDefaultInstance());
        }
    }
}
