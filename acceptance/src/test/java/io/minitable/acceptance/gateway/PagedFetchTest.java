package io.minitable.acceptance.gateway;

import static io.minitable.acceptance.gateway.Wire.SYNC;
import static io.minitable.acceptance.gateway.Wire.parse;
import static io.minitable.acceptance.gateway.Wire.query;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A driver with a fetch size reads the rows of a FETCH in pages, and may run other statements between them. */
class PagedFetchTest {
    private static final String TWO_ROWS = "Epaged\0\0\0\0\2";
    private static final String THE_REST = "Epaged\0\0\0\0\0";

    @Test
    void itKeepsItsRowsWhenTheCursorIsClosed() throws IOException {
        try (Wire wire = afterOnePageOf("FETCH ALL FROM c")) {
            assertThat(wire.send(query("CLOSE c")).readThrough('Z')).isEqualTo("C Z");
            assertThat(wire.send(THE_REST, SYNC).readThrough('Z')).isEqualTo("D D D D D C Z");
        }
    }

    @Test
    void aLaterFetchStartsBehindIt() throws IOException {
        try (Wire wire = afterOnePageOf("FETCH 5 FROM c")) {
            assertThat(wire.value("FETCH 1 FROM c")).isEqualTo("6");
            assertThat(wire.value("FETCH 1 FROM paged")).isEqualTo("3");
            assertThat(wire.send(THE_REST, SYNC).readThrough('Z')).isEqualTo("D D C Z");
            assertThat(wire.value("FETCH 1 FROM c")).isEqualTo("7");
        }
    }

    @Test
    void itMovesTheCursorAllTheWayEvenIfItIsLeftEarly() throws IOException {
        try (Wire wire = afterOnePageOf("FETCH 5 FROM c")) {
            wire.send("CPpaged\0", SYNC).readThrough('Z');
            assertThat(wire.value("FETCH 0 FROM c")).isEqualTo("5");
        }
    }

    @Test
    void executingTheCursorItselfTakesNoneOfItsRows() throws IOException {
        try (Wire wire = afterOnePageOf("FETCH 5 FROM c")) {
            assertThat(wire.send("Ec\0\0\0\0\0", THE_REST, SYNC).readThrough('Z'))
                    .isEqualTo("D D C D D D C Z");
        }
    }

    @Test
    void itFailsIfTheCursorsPortalIsTakenAway() throws IOException {
        try (Wire wire = afterOnePageOf("FETCH 5 FROM c")) {
            assertThat(wire.send("CPc\0", THE_REST, SYNC).readThrough('Z')).isEqualTo("3 34000 Z");
        }
    }

    private static Wire afterOnePageOf(String fetch) throws IOException {
        Wire wire = new Wire(TestCluster.shared());
        wire.send(query("BEGIN; DECLARE c CURSOR FOR SELECT generate_series(1, 7)"))
                .readThrough('Z');
        assertThat(wire.send(parse(fetch), "Bpaged\0\0\0\0\0\0\0\0", TWO_ROWS, SYNC)
                        .readThrough('Z'))
                .isEqualTo("1 2 D D s Z");
        return wire;
    }
}
