package io.minitable.client;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.CommitKeys;
import io.minitable.protocol.Decide;
import io.minitable.protocol.TabletRoute;
import io.minitable.rpc.Messages;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartListsTest {
    @Test
    void aListThatFitsKeepsItsRoutes() {
        List<CommitKeys> parts = List.of(part(1, 0), part(1, 1));

        assertThat(PartLists.bounded(parts)).isEqualTo(parts);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 1_201})
    void aLongListIsMadeToFitAndStillCoversEachPart(int tables) {
        List<CommitKeys> parts = IntStream.range(0, 1_201)
                .mapToObj(i -> part(1 + i % tables, i * 37 % 1_201))
                .toList();

        List<CommitKeys> bounded = PartLists.bounded(parts);

        assertThat(Decide.newBuilder().addAllParts(bounded).build().getSerializedSize())
                .isLessThan(PartLists.MAX_BYTES + (1 << 20));
        Map<Long, List<KeyRange>> byTable = bounded.stream()
                .collect(groupingBy(
                        CommitKeys::getTableId, mapping(range -> Messages.range(range.getKeys()), toList())));
        assertThat(parts).allMatch(part -> covers(byTable.getOrDefault(part.getTableId(), List.of()), part));
    }

    private static boolean covers(List<KeyRange> ranges, CommitKeys part) {
        KeyRange keys = Messages.range(part.getKeys());
        return ranges.stream().anyMatch(range -> range.encloses(keys));
    }

    private static CommitKeys part(long tableId, long number) {
        KeyRange keys = KeyRange.only(Key.of(number, "x".repeat(8_000)));
        return CommitKeys.newBuilder()
                .setTableId(tableId)
                .setKeys(Messages.of(keys))
                .addRoutes(TabletRoute.newBuilder().setKeys(Messages.of(keys)))
                .build();
    }
}
