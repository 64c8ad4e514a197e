package io.minitable.sql.execute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.Rate;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.sql.fetch.Cancellation;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SampleTurnsTest {
    private static final Duration FOREVER = Duration.ofDays(1);

    private final SampleTurns turns = new SampleTurns(
            Rate.WHOLE, new Settings(Map.of("gateway.sample_queries_at_once", "1")), new SimpleMeterRegistry());

    @Test
    void aQueryThatNeverEndsDoesNotKeepOthersWaiting() {
        var cancellation = new Cancellation();
        assertThat(turns.inTurn(FOREVER, cancellation, () -> turns.inTurn(FOREVER, cancellation, () -> "ran")))
                .isEqualTo("ran");
    }

    @Test
    void onlyABoundedNumberOfSlowQueriesRunBesideThoseWhoseTurnItIs() {
        var wide = new SampleTurns(
                Rate.WHOLE, new Settings(Map.of("gateway.sample_queries_at_once", "16")), new SimpleMeterRegistry());
        var started = new AtomicInteger();
        var end = new CompletableFuture<Boolean>();
        for (int query = 0; query < 40; query++) {
            Thread.startVirtualThread(() -> wide.inTurn(FOREVER, new Cancellation(), () -> {
                started.incrementAndGet();
                return end.join();
            }));
        }

        await().atMost(Duration.ofMinutes(1)).during(Duration.ofMillis(1500)).until(() -> started.get() == 32);
        end.complete(true);
        await().until(() -> started.get() == 40);
    }

    @Test
    void failuresAndCancellationsLoseNoTurn() {
        var cancelled = new Cancellation();
        cancelled.cancel(SqlState.QUERY_CANCELED.error("stop"));
        for (int i = 0; i < 3; i++) {
            assertThatThrownBy(() -> turns.inTurn(
                            FOREVER,
                            new Cancellation(),
                            () -> turns.inTurn(FOREVER, cancelled, () -> {
                                cancelled.check();
                                return "ran";
                            })))
                    .hasMessage("stop");
        }
        await().until(() -> turns.inTurn(FOREVER, new Cancellation(), () -> true));
    }
}
