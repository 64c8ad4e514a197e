package io.minitable.query.fetch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.protocol.RowBatch;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;
import io.minitable.types.batch.EngineInterval;
import io.minitable.types.batch.RowBatches;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpoolsTest {
    private static final int ROW_BYTES = 900_000;
    private static final RowBatch LARGE_ROW =
            RowBatches.of(List.of("VARCHAR"), List.<Object[]>of(new Object[] {"x".repeat(ROW_BYTES)}));

    private final MemoryAccount memory = new MemoryAccount(128 << 20);
    private final Settings settings = new Settings(Map.of("gateway.spool_memory", "0"));
    private final List<Spools.Spool> open = new ArrayList<>();

    @TempDir
    private Path folder;

    private Spools.Spool newSpool(Cancellation cancellation) {
        var spools = new Spools(folder, memory, settings, new SimpleMeterRegistry());
        open.add(spools.new Spool(cancellation));
        return open.getLast();
    }

    @AfterEach
    void allMemoryIsGivenBack() {
        open.forEach(Spools.Spool::close);
        assertThat(Use.values())
                .allSatisfy(use -> assertThat(memory.usedBytes(use)).isZero());
    }

    @Test
    void theBoundOnTheDiskIsLive() {
        Spools.Spool spool = newSpool(new Cancellation());
        var _ = settings.alter(Map.of("gateway.spool_disk", "1MB"));

        assertThatThrownBy(() -> {
                    for (int row = 0; row < 40; row++) {
                        spool.addPacked(LARGE_ROW, 1, bytes -> new Feed.Chunk.Encoded(RowBatch.parseFrom(bytes)));
                    }
                })
                .hasMessageContaining("exceed 1 MB");
    }

    @Test
    void packedRowsAreDecodedOneAtATimeFromMemoryAndFromTheDisk() {
        Spools.Spool spool = newSpool(new Cancellation());
        var decoded = new AtomicInteger();
        int rows = 40;
        for (int row = 0; row < rows; row++) {
            spool.addPacked(LARGE_ROW, 1, bytes -> {
                decoded.incrementAndGet();
                return new Feed.Chunk.Encoded(RowBatch.parseFrom(bytes));
            });
        }
        assertThat(memory.usedBytes(Use.SPARE)).isBetween((long) ROW_BYTES, (rows - 1L) * ROW_BYTES);

        for (int row = 0; row < rows; row++) {
            assertThat(decoded).hasValue(row);
            assertThat(spool.next()).isEqualTo(new Feed.Chunk.Encoded(LARGE_ROW));
            assertThat(memory.usedBytes(Use.OPEN_ROWS)).isBetween(ROW_BYTES / 2L, 2L * ROW_BYTES);
        }
        assertThat(spool.next()).isNull();
    }

    @Test
    void aChunkThatIsGivenBackIsNotCountedAndComesAgain() {
        Spools.Spool spool = newSpool(new Cancellation());
        RowBatch small = RowBatches.of(List.of("VARCHAR"), List.<Object[]>of(new Object[] {"y"}));
        List<RowBatch> pages = List.of(small, LARGE_ROW, small);
        pages.forEach(spool::addWhole);

        for (RowBatch page : pages) {
            Feed again = spool.givingBack(spool.next());

            assertThat(memory.usedBytes(Use.OPEN_ROWS)).isZero();
            assertThat(again.next()).isEqualTo(new Feed.Chunk.Encoded(page));
        }
        assertThat(spool.next()).isNull();
    }

    @Test
    void cursorsThatRestOnLargeRowsKeepNoOtherWaiting() throws InterruptedException {
        var spools = new Spools(folder, memory, settings, new SimpleMeterRegistry());
        List<Object[]> rows =
                List.of(new Object[] {"a", null}, new Object[] {"x".repeat(ROW_BYTES), new EngineInterval(1, 2, 3)});
        List<FeedRows> cursors = new ArrayList<>();
        while (cursors.size() < 40) {
            open.add(spools.new Spool(new Cancellation()));
            open.getLast()
                    .write(
                            RowBatches.of(List.of("VARCHAR", "INTERVAL"), rows),
                            bytes -> new Feed.Chunk.Encoded(RowBatch.parseFrom(bytes)),
                            false);
            cursors.add(new FeedRows(open.getLast(), false, spools, new Cancellation()));
            assertThat(cursors.getLast().next()).isEqualTo(rows.getFirst());

            cursors.getLast().rest();

            assertThat(memory.usedBytes(Use.OPEN_ROWS)).isZero();
        }
        var cancellation = new Cancellation();
        Spools.Spool rival = newSpool(cancellation);
        rival.add(LARGE_ROW);
        var fetch = new FutureTask<>(rival::next);
        Thread reader = Thread.startVirtualThread(fetch);
        await().atMost(Duration.ofMinutes(2)).until(() -> fetch.isDone() || memory.waitingCount() > 0);
        int waiting = memory.waitingCount();
        cancellation.cancel(SqlState.QUERY_CANCELED.error("the test has seen enough"));
        reader.join();

        assertThat(waiting).as("readers that wait").isZero();
        assertThat(fetch.resultNow()).isNotNull();
        for (FeedRows cursor : cursors) {
            try (cursor) {
                assertThat(cursor.toList()).containsExactly(rows.getLast());
            }
        }
    }
}
