package io.minitable.tablet.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.query.fetch.Cancellation;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PaceTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private final Settings settings = Settings.defaults();
    private final MeterRegistry meters = new SimpleMeterRegistry();
    private final Cancellation cancellation = new Cancellation();

    /** It would take ten minutes. */
    private CompletableFuture<Void> startSlowWork() {
        settings.alter(Map.of("backup.bytes_per_second", "16kB"));
        var pace = new Pace(settings, meters);
        CompletableFuture<Void> work = CompletableFuture.runAsync(
                () -> {
                    pace.await(10 << 20, cancellation);
                    pace.await(1, cancellation);
                },
                Thread::startVirtualThread);
        await().atMost(PATIENCE)
                .until(() -> meters.counter("minitable.backup.read.bytes").count() > 0);
        return work;
    }

    @Test
    void aLowPaceLeavesNoDebtOnceItIsReset() {
        CompletableFuture<Void> work = startSlowWork();

        settings.alter(Map.of());

        assertThat(work).succeedsWithin(PATIENCE);
    }

    @Test
    void aCancelEndsTheWait() {
        CompletableFuture<Void> work = startSlowWork();

        cancellation.cancel(SqlState.QUERY_CANCELED.error("cancelled"));

        await().atMost(PATIENCE).until(work::isCompletedExceptionally);
    }
}
