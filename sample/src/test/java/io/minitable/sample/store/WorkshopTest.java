package io.minitable.sample.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.SqlState;
import io.minitable.engine.Engine;
import io.minitable.engine.EngineSession;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The store's own work, when memory is short. */
class WorkshopTest {
    private static final long LIMIT_BYTES = 64L << 20;

    /** Needs between one and two times the limit. */
    private static final String OVER_THE_LIMIT = "SELECT len(list(i)) FROM range(4000000) AS t(i)";

    private Engine engine;

    @BeforeEach
    void open(@TempDir Path folder) {
        engine = Engine.open(folder, LIMIT_BYTES, 1);
    }

    @AfterEach
    void close() {
        engine.close();
    }

    @Test
    void aStepWithHeadroomGetsMemoryThatQueriesAreRefusedBeforeAndAfter() {
        var headroom = new Headroom(engine, LIMIT_BYTES);
        assertThatThrownBy(this::exceedTheLimit).hasMessageContaining("allocate");

        assertThat(headroom.during(this::exceedTheLimit)).isTrue();

        assertThatThrownBy(this::exceedTheLimit).hasMessageContaining("allocate");
    }

    private boolean exceedTheLimit() {
        try (EngineSession session = engine.session()) {
            return session.query(OVER_THE_LIMIT).next() != null;
        }
    }

    @Test
    void workThatRunsShortBeforeItsCommitIsTriedAgainAndCountsOnce() {
        var workshop = new Workshop(engine, LIMIT_BYTES, LIMIT_BYTES, new SimpleMeterRegistry());
        workshop.commit(session -> session.execute("CREATE TABLE numbers AS FROM range(10)"));
        var attempts = new AtomicInteger();

        workshop.commit(session -> {
            session.execute("DELETE FROM numbers WHERE range < 3");
            session.execute("INSERT INTO numbers FROM range(100, 105)");
            if (attempts.incrementAndGet() < 3) {
                throw SqlState.OUT_OF_MEMORY.error("out of memory");
            }
            return true;
        });

        long rows = workshop.commit(session -> ShardFile.count(session, "numbers"));
        assertThat(rows).isEqualTo(12);
    }
}
