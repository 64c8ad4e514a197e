package io.minitable.sample.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.core.KeyRange;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FallbackTest {
    @Test
    void duckDbAnswersWhatTheExecutorCannotAndOnlyThatIsCounted(@TempDir Path folder) {
        var source = new SourceModel(new Random(1));
        source.write(100);
        try (var replica = new TestReplica(folder, source)) {
            long now = replica.snapshotAll();
            MeterRegistry meters = replica.process.meters();
            Consumer<String> check = sql -> replica.assertAnswers(Panels.of(sql), KeyRange.ALL, TestReplica.LARGE, now);

            check.accept("SELECT upper(language), sum(bytes * 1.5) FROM t WHERE url LIKE '%1%' GROUP BY 1");
            check.accept("SELECT url, 1, -2.50, 0.5::float8, 'new', true, NULL::int, DATE '2026-01-02' FROM t");
            check.accept("SELECT bytes * interval '1 second', sum(bytes * 900000000000000000.0) FROM t GROUP BY 1");
            assertThat(meters.find("minitable.sample.fallbacks").counters()).isEmpty();

            check.accept("SELECT (bytes || ' seconds')::interval, count(*) FROM t GROUP BY 1");
            check.accept("SELECT bytes * 900000000000000000.0, count(*) FROM t GROUP BY 1");
            for (String reason : List.of("type", "wide numeric")) {
                assertThat(meters.get("minitable.sample.fallbacks")
                                .tag("reason", reason)
                                .counter()
                                .count())
                        .isOne();
            }
        }
    }
}
