package io.minitable.acceptance.gateway;

import static io.minitable.acceptance.gateway.Wire.BIND;
import static io.minitable.acceptance.gateway.Wire.EXECUTE;
import static io.minitable.acceptance.gateway.Wire.FLUSH;
import static io.minitable.acceptance.gateway.Wire.SYNC;
import static io.minitable.acceptance.gateway.Wire.parse;
import static io.minitable.acceptance.gateway.Wire.query;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query's portal reads as of its Bind. */
class BoundPortalsTest {
    private static final String READ = parse("SELECT id FROM bound_early WHERE t = 'old'");
    private static final String CHANGE = "UPDATE bound_early SET t = 'new'";

    private final TestCluster cluster = TestCluster.shared();
    private Wire wire;

    @BeforeEach
    void connect() throws Exception {
        cluster.execute("CREATE TABLE bound_early AS SELECT 1 id, 'old' t");
        wire = new Wire(cluster);
    }

    @AfterEach
    void disconnect() throws Exception {
        wire.close();
        cluster.execute("DROP TABLE bound_early");
    }

    @Test
    void itMissesItsSessionsLaterWrite() throws Exception {
        wire.send(
                READ, BIND.replace("B", "Bearly"), parse(CHANGE), BIND, EXECUTE, EXECUTE.replace("E", "Eearly"), SYNC);

        assertThat(wire.readThrough('Z')).isEqualTo("1 2 1 2 C D C Z");
    }

    @ParameterizedTest
    @ValueSource(strings = {FLUSH, SYNC})
    void andAnotherSessions(String pause) throws Exception {
        wire.send(query("BEGIN")).readThrough('Z');
        wire.send(READ, BIND, pause).readThrough(pause.equals(SYNC) ? 'Z' : '2');
        cluster.execute(CHANGE);

        assertThat(wire.send(EXECUTE, SYNC).readThrough('Z')).isEqualTo("D C Z");
    }

    @Test
    void itsErrorWaitsForItsExecute() throws Exception {
        wire.send(query("BEGIN")).readThrough('Z');

        assertThat(wire.send(parse("SELECT 1 / (id - 1) FROM bound_early"), BIND, SYNC)
                        .readThrough('Z'))
                .isEqualTo("1 2 Z");
        assertThat(wire.send(EXECUTE, SYNC).readThrough('Z')).isEqualTo("22012 Z");
    }
}
