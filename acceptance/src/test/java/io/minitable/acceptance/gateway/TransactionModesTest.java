package io.minitable.acceptance.gateway;

import static io.minitable.acceptance.gateway.Wire.BIND;
import static io.minitable.acceptance.gateway.Wire.EXECUTE;
import static io.minitable.acceptance.gateway.Wire.FLUSH;
import static io.minitable.acceptance.gateway.Wire.SYNC;
import static io.minitable.acceptance.gateway.Wire.parse;
import static io.minitable.acceptance.gateway.Wire.query;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A transaction keeps its isolation level and stays read-only, whether it is a block, a query string or a pipeline. */
class TransactionModesTest {
    private final TestCluster cluster = TestCluster.shared();

    @Test
    void aRepeatablePipelineReadsOneState() throws Exception {
        cluster.execute("CREATE TABLE read_twice (id integer PRIMARY KEY)", "INSERT INTO read_twice VALUES (1)");
        String read = parse("SELECT * FROM read_twice");
        try (Wire wire = new Wire(cluster)) {
            wire.send(query("SET default_transaction_isolation = 'repeatable read'"))
                    .readThrough('Z');
            assertThat(wire.send(read, BIND, EXECUTE, FLUSH).readThrough('C')).isEqualTo("1 2 D C");
            cluster.execute("INSERT INTO read_twice VALUES (2)");

            assertThat(wire.send(read, BIND, EXECUTE, SYNC).readThrough('Z')).isEqualTo("1 2 D C Z");
            assertThat(wire.send(read, BIND, EXECUTE, SYNC).readThrough('Z')).isEqualTo("1 2 D D C Z");
        }
    }

    @Test
    void writesOfOneRowMayFollowEachOtherAndAreSeenByALaterRead() throws Exception {
        cluster.execute("CREATE TABLE written_first (id integer PRIMARY KEY, n float8)");
        try (Wire wire = new Wire(cluster)) {
            wire.send(query("""
                    SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; SELECT count(*) FROM pg_class;
                    INSERT INTO written_first VALUES (1, 81);
                    UPDATE written_first SET n = sqrt(n) WHERE id = 1; UPDATE written_first SET n = sqrt(n) WHERE id = 1;
                    SELECT id FROM written_first WHERE n = 3"""));

            assertThat(wire.readThrough('Z')).isEqualTo("C T D C C C C T D C Z");
        }
    }

    @Test
    void theFirstQueryCannotMakeItsBlockWritable() throws Exception {
        try (Wire wire = new Wire(cluster)) {
            wire.send(query("BEGIN READ ONLY; SELECT set_config('transaction_read_only', 'off', true)"));

            assertThat(wire.readThrough('Z')).contains("25001");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '/', textBlock = """
            25001 / BEGIN READ ONLY; SELECT 1; SET TRANSACTION READ WRITE
            25001 / BEGIN READ ONLY; SAVEPOINT s; RESET transaction_read_only
            25001 / SELECT 1; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ
            25006 / SET default_transaction_read_only = on; SELECT 1; RESET ALL
            25006 / SET default_transaction_read_only = on; SELECT 1; SET default_transaction_read_only = off
            0A000 / SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT * FROM kept_modes
            """)
    void aWriteCannotSlipOutOfTheModes(String error, String before) throws Exception {
        cluster.execute("CREATE TABLE IF NOT EXISTS kept_modes (id integer PRIMARY KEY)");
        try (Wire wire = new Wire(cluster)) {
            wire.send(query(before + "; DELETE FROM kept_modes WHERE id = 1"));

            assertThat(wire.readThrough('Z')).endsWith(error + " Z");
        }
    }
}
