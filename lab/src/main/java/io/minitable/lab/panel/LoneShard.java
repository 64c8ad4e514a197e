package io.minitable.lab.panel;

import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.Rate;
import io.minitable.core.Settings;
import io.minitable.protocol.FetchPageRequest;
import io.minitable.protocol.PartialQuery;
import io.minitable.protocol.QueryPage;
import io.minitable.protocol.RowBatch;
import io.minitable.protocol.RowChange;
import io.minitable.protocol.SampleQueryRequest;
import io.minitable.protocol.StoredRow;
import io.minitable.protocol.Subscription;
import io.minitable.rpc.Messages;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.sample.query.QueryService;
import io.minitable.sample.replica.PinnedRead;
import io.minitable.sample.replica.ShardStore;
import io.minitable.sample.store.ColumnStorage;
import io.minitable.simulation.VirtualProcess;
import io.minitable.simulation.World;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** A replica of one band with its query service. Its loop is virtual, so nothing runs but what is being measured. */
final class LoneShard implements AutoCloseable {
    private static final long BAND = 1;
    private static final int CHUNK_NUMBERS = 10_000;

    private final World world = new World(1);
    private final VirtualProcess process;
    private final ColumnStorage storage;
    private final ShardStore store;
    private final QueryService service;

    /** Real threads, since a query holds the world's only one while it waits for them. */
    private final ExecutorService longScans;

    private long queries;

    private record Pin(ShardStore store, List<Long> bandIds) implements PinnedRead {
        @Override
        public void verify() {}

        @Override
        public void close() {}
    }

    LoneShard(Path folder, int threads) {
        process = world.start("sample", new Settings(Map.of("sample.scan_threads", Integer.toString(threads))));
        storage = new ColumnStorage(process, folder);
        store = storage.open(1, ChurningPages.SCHEMA);
        store.addBand(BAND, HashBand.ALL);
        longScans = Executors.newFixedThreadPool(threads);
        service = QueryService.start(
                process,
                (_, _) -> CompletableFuture.completedFuture(new Pin(store, List.of(BAND))),
                folder.resolve("engine"),
                _ -> longScans);
    }

    void backfill(ChurningPages pages) {
        for (int first = 0; first < pages.numbers(); first += CHUNK_NUMBERS) {
            int end = Math.min(first + CHUNK_NUMBERS, pages.numbers());
            List<StoredRow> rows = IntStream.range(first, end)
                    .parallel()
                    .filter(number -> pages.committed(number) != ChurningPages.ABSENT)
                    .mapToObj(number -> StoredRow.newBuilder()
                            .setKey(pages.key(number).toByteString())
                            .setValue(ChurningPages.SCHEMA.encode(pages.row(number, pages.committed(number))))
                            .setCommitTimestamp(pages.committed(number))
                            .build())
                    .toList();
            var keys = new KeyRange(
                    first == 0 ? Key.EMPTY : pages.key(first), end == pages.numbers() ? Key.EMPTY : pages.key(end));
            store.replace(BAND, keys, ChurningPages.START, rows);
            world.runFor(Duration.ofSeconds(1));
        }
    }

    /** Appends changes, and does the background work that follows. */
    void apply(List<RowChange> changes) {
        store.append(BAND, changes);
        world.runFor(Duration.ofSeconds(1));
    }

    /** Folds, compacts and makes a checkpoint, as a server does once an interval. */
    void fold(long cut) {
        store.fold(BAND, cut);
        world.runFor(Duration.ofSeconds(1));
        try (ShardStore.Checkpoint checkpoint = store.checkpoint(store.floors())) {
            checkpoint.save();
        }
    }

    long rowCount() {
        return store.rowCount(List.of(BAND));
    }

    /** The pages of the answer to a query. */
    List<RowBatch> ask(PartialQuery query, Subscription subscription, long watermark, boolean reuse) {
        var request = SampleQueryRequest.newBuilder()
                .setQueryId(++queries)
                .setRate(Rate.WHOLE.toString())
                .setKeys(Messages.of(KeyRange.ALL))
                .setWatermark(watermark)
                .setColumnCount(ChurningPages.SCHEMA.columns().size())
                .setQuery(query)
                .setSubscription(subscription)
                .setNoReuse(!reuse)
                .build();
        QueryPage page = world.await(process.rpc()
                .call(process.self().getAddress(), QueryMethods.SAMPLE_QUERY, request, Duration.ofMinutes(1)));
        List<RowBatch> pages = new ArrayList<>(List.of(page.getRows()));
        while (page.getMore()) {
            var next = FetchPageRequest.newBuilder()
                    .setQueryId(queries)
                    .setPage(pages.size())
                    .build();
            page = world.await(process.rpc()
                    .call(
                            process.self().getAddress(),
                            QueryMethods.SAMPLE_PAGING.fetch(),
                            next,
                            Duration.ofMinutes(1)));
            pages.add(page.getRows());
        }
        return pages;
    }

    @Override
    public void close() {
        service.close();
        longScans.close();
        storage.close();
    }
}
