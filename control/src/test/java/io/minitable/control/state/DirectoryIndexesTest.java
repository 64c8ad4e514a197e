package io.minitable.control.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.TabletEntry;
import io.minitable.rpc.Messages;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The directory answers from indexes. Here walks over all tablets are their twins, under random changes. */
class DirectoryIndexesTest {
    private static final int KEYS = 12;
    private static final int NODES = 5;

    private final Random random = new Random(1);
    private final TabletDirectory directory = new TabletDirectory(new ChangeRecorder());
    private long lastId;

    @Test
    void theyAgreeWithWalks() {
        for (int step = 0; step < 5_000; step++) {
            change();
            directory.tables().forEach(this::compare);
            compareWhole();
        }
    }

    private void change() {
        List<TableTablets> tables = List.copyOf(directory.tables());
        if (tables.size() < 3) {
            put(directory.add(++lastId, "table", 0), Key.EMPTY);
            return;
        }
        TableTablets table = tables.get(random.nextInt(tables.size()));
        switch (random.nextInt(40)) {
            case 0 -> directory.forget(table.id());
            case 1 -> directory.retire(table.id(), true);
            case 2 ->
                directory.restore(
                        directory.capture().stream().map(Supplier::get).toList());
            case 3, 4, 5 -> directory.reclaim(table.tabletAt(anyKey()).getTablet());
            default -> put(table, anyKey());
        }
    }

    private Key anyKey() {
        return Key.of((long) random.nextInt(KEYS));
    }

    private void put(TableTablets table, Key start) {
        Key end = anyKey();
        TabletEntry.Builder entry = TabletEntry.newBuilder().setStarted(random.nextInt(8) > 0);
        entry.getTabletBuilder()
                .setTableId(table.id())
                .setTabletId(table.startingAt(start)
                        .map(old -> old.getTablet().getTabletId())
                        .orElseGet(() -> ++lastId))
                .setKeys(Messages.of(new KeyRange(start, end.compareTo(start) > 0 ? end : Key.EMPTY)))
                .addVoters(NodeRef.newBuilder().setId(random.nextInt(NODES)))
                .addLearners(NodeRef.newBuilder().setId(random.nextInt(NODES)));
        if (random.nextInt(8) == 0) {
            entry.addPlannedSplitsBuilder().setChildId(1);
        }
        directory.put(entry);
    }

    private void compare(TableTablets table) {
        Collection<TabletEntry> all = table.tablets();
        assertThat(table.hasStarted()).isEqualTo(all.stream().allMatch(TabletEntry::getStarted));
        assertThat(table.mayHaveUnreported(1))
                .isEqualTo(all.stream()
                        .anyMatch(entry ->
                                table.isFollowedByGap(entry.getTablet()) || entry.getPlannedSplitsCount() > 0));
        assertThat(Set.copyOf(table.some(KEYS + 1))).isEqualTo(Set.copyOf(all));
    }

    private void compareWhole() {
        assertThat(directory.slice(TabletDirectory.Place.FIRST, Integer.MAX_VALUE))
                .isEqualTo(directory.tables().stream()
                        .flatMap(table -> table.tablets().stream())
                        .toList());
        List<Long> members = directory.tables().stream()
                .filter(table -> !table.isRetired())
                .flatMap(table -> table.tablets().stream())
                .map(TabletEntry::getTablet)
                .flatMap(tablet -> Stream.of(
                        tablet.getVoters(0).getId(), tablet.getLearners(0).getId()))
                .toList();
        for (long nodeId = 0; nodeId < NODES; nodeId++) {
            assertThat(directory.replicasOn(nodeId)).isEqualTo(Collections.frequency(members, nodeId));
        }
    }
}
