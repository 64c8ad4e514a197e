package io.minitable.control.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.TableSchema;
import io.minitable.protocol.TableDescriptor;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TableRecallTest {
    private static final TableDescriptor TABLE = TableDescriptor.newBuilder()
            .setId(1)
            .setSchema(Messages.of(TableSchema.of(
                    List.of(
                            Column.of("id", ColumnType.BIGINT),
                            Column.of("a", ColumnType.BIGINT),
                            Column.of("b", ColumnType.BIGINT)),
                    "id")))
            .build();

    @Test
    void everyFieldHasARule() {
        assertThat(TableRecall.RULES.keySet())
                .containsExactlyInAnyOrderElementsOf(TableDescriptor.getDescriptor().getFields().stream()
                        .map(FieldDescriptor::getName)
                        .toList());
    }

    /** Its record has the version 0, which every catalog accounts for. */
    @Test
    void theEndOfARestoreIsRecalledWithItsOwnerAndItsHistory() {
        TableDescriptor.Builder restored = TABLE.toBuilder().setAlteredVersion(7);
        restored.getOwnerBuilder().setName("ada");
        restored.getHistoryBuilder().setRate("10%").addTimesBuilder().setAsOf(100);

        assertThat(merged(TABLE.toBuilder().setRestoringAs("past"), restored)).isEqualTo(restored.build());
    }

    @Test
    void theVersionsAtWhichColumnsWereAddedAreRecalled() {
        TableDescriptor merged = merged(
                TABLE.toBuilder().putColumnsAddedVersion(1, 9),
                TABLE.toBuilder().putAllColumnsAddedVersion(Map.of(1, 5L, 2, 6L, 3, 7L)));

        assertThat(merged.getColumnsAddedVersionMap()).isEqualTo(Map.of(1, 9L, 2, 6L));
    }

    @Test
    void aTabletCountsAsUnstartedOnlyIfNeitherSideGaveItUpAfterItsStart() {
        TableDescriptor merged = merged(
                TABLE.toBuilder().addAllAbandonedTabletIds(List.of(1L, 2L)).addAllUnstartedTabletIds(List.of(1L, 2L)),
                TABLE.toBuilder().addAllAbandonedTabletIds(List.of(2L, 3L)).addUnstartedTabletIds(3));

        assertThat(merged.getAbandonedTabletIdsList()).containsExactly(1L, 2L, 3L);
        assertThat(merged.getUnstartedTabletIdsList()).containsExactly(1L);
    }

    private static TableDescriptor merged(TableDescriptor.Builder present, TableDescriptor.Builder remembered) {
        var histories = new HistoryRecall(CatalogStore.forTrial(Catalog.EMPTY, 1), Catalog.EMPTY, Catalog.EMPTY);
        return new TableRecall(present.build(), remembered.build(), false).merged(histories, false);
    }
}
