package io.minitable.acceptance.dialect;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;

/** Seeded tests that have a PostgreSQL of their own beside the shared cluster. */
abstract class BesidePostgres {
    static final long SEED = Long.getLong("dialect.seed", 1);

    private static Postgres postgres;

    final Random random = new Random(SEED);

    @BeforeAll
    static void start() throws IOException {
        assumeTrue(Postgres.isInstalled(), "needs .ci/install-postgres");
        postgres = new Postgres();
    }

    @AfterAll
    static void stop() throws IOException {
        if (postgres != null) {
            postgres.close();
        }
    }

    static Pair connect() throws SQLException {
        return Pair.connect(postgres);
    }

    final <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
