package io.minitable.tablet.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.TableSchema;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.Mutation.Refusal;
import io.minitable.protocol.WriteRequest;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** Rows that are on their way while a column to which they give a default is dropped. */
class ScreeningTest {
    private static final ColumnType NUMBER = ColumnType.of(ColumnType.Kind.BIGINT);
    private static final Column HITS = new Column("hits", NUMBER, false, 1L);
    private static final Column WIDER = new Column("wider", NUMBER, false, null);
    private static final TableSchema BEFORE =
            TableSchema.of(Arrays.asList(new Column("k", NUMBER, true, null), HITS, WIDER), "k");
    private static final TableSchema AFTER = BEFORE.withColumn(1, HITS.asDropped(1));

    @Test
    void theyPassIfNoOtherDefaultHasChanged() {
        assertThat(screened(AFTER).getKind()).isEqualTo(Mutation.Kind.INSERT);
    }

    @Test
    void theyAreRefusedIfTheyGiveAnotherColumnItsFormerDefault() {
        assertThat(screened(AFTER.withColumn(2, WIDER.withDefaultSql("1"))).getRefusal())
                .isEqualTo(Refusal.DROPPED_COLUMN);
    }

    @Test
    void orLackADefaultOfTheirOwnSession() {
        Column added = new Column("hour", NUMBER, false, null).withDefaultSql("extract(hour FROM now())");

        assertThat(screened(AFTER.withColumn(added)).getRefusal()).isEqualTo(Refusal.DROPPED_COLUMN);
    }

    private static Mutation screened(TableSchema schema) {
        WriteRequest.Builder request = WriteRequest.newBuilder().setFollowsCatalog(true);
        request.addMutationsBuilder()
                .setKind(Mutation.Kind.INSERT)
                .setValue(BEFORE.imageOf(Arrays.asList(7L, 1L, null)))
                .setNamedCells(BEFORE.cellsOf(_ -> false).bits());
        return Screening.forReplacedDefaults(request.build(), schema).getMutations(0);
    }
}
