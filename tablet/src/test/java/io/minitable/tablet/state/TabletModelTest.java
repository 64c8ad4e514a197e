package io.minitable.tablet.state;

import static io.minitable.tablet.Requests.TABLE;
import static io.minitable.tablet.Requests.describeRows;
import static io.minitable.tablet.Requests.key;
import static io.minitable.tablet.Requests.mutation;
import static io.minitable.tablet.Requests.request;
import static io.minitable.tablet.Requests.value;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.TabletCommand;
import io.minitable.tablet.Requests;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.api.Changes;
import io.minitable.tablet.api.StoredRow;
import io.minitable.tablet.storage.MemoryStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Random writes, splits, cuts of the change log and restarts, against a map and a list. */
class TabletModelTest {
    private static final int KEYS = 60;
    private static final HashBand CAPTURED = HashBand.upTo(-1L >>> 1);

    private final TreeMap<Key, StoredRow> rows = new TreeMap<>();
    private final List<Change> history = new ArrayList<>();
    private final List<TabletDriver> drivers = new ArrayList<>();
    private MemoryStore store = new MemoryStore();
    private long now;

    @Property(tries = 60)
    void rowsAndChangesMatchANaiveTable(@ForAll long seed) {
        new TabletModelTest().run(new Random(seed));
    }

    private void run(Random random) {
        drivers.add(TabletDriver.create(store));
        drivers.getFirst().capture(1, CAPTURED.last());
        for (int step = 1; step <= 150; step++) {
            now += random.nextBoolean() ? random.nextInt(3) : random.nextInt(200_000);
            TabletDriver driver = drivers.get(random.nextInt(drivers.size()));
            switch (random.nextInt(25)) {
                case 0 ->
                    Optional.ofNullable(driver.split(1 + step, random.nextInt(KEYS)))
                            .ifPresent(drivers::add);
                case 1 -> restart();
                case 2 -> cutLog(ChangeLog.periodStart(Math.max(0, now - random.nextInt(2_000_000))));
                default -> write(driver, step, random);
            }
            drivers.forEach(each -> check(each.tablet, random));
        }
    }

    private void restart() {
        store.flush();
        store = store.afterCrash();
        drivers.clear();
        StoredTablets.load(store).forEach(tablet -> drivers.add(new TabletDriver(tablet)));
    }

    private void cutLog(long cut) {
        store.write(batch -> {
            batch.delete(ChangeLog.before(TABLE, cut));
            drivers.forEach(driver -> driver.tablet.forgetChangesBefore(batch, cut));
        });
    }

    private void write(TabletDriver driver, int step, Random random) {
        List<Mutation.Kind> kinds = List.of(
                Mutation.Kind.PUT,
                Mutation.Kind.INSERT,
                Mutation.Kind.UPDATE,
                Mutation.Kind.UPSERT,
                Mutation.Kind.DELETE,
                Mutation.Kind.ERASE);
        TabletCommand.Builder entry = TabletCommand.newBuilder().setProposedTimestamp(now);
        for (int client = 0; client < 3; client++) {
            entry.addWrites(request(
                    client,
                    step,
                    random.longs(8, 0, KEYS)
                            .filter(key -> driver.tablet.range().contains(key(key)))
                            .mapToObj(key -> mutation(
                                    kinds.get(random.nextInt(kinds.size())), key, value("v" + random.nextInt())))
                            .toList()));
        }
        long lastBefore = driver.tablet.last();
        List<WriteResult> results = driver.apply(entry);
        for (int i = 0; i < results.size(); i++) {
            List<Long> timestamps = ((WriteResult.Committed) results.get(i)).timestamps();
            for (int position = 0; position < timestamps.size(); position++) {
                mirror(entry.getWrites(i).getMutations(position), timestamps.get(position), lastBefore);
            }
        }
    }

    private void mirror(Mutation mutation, long timestamp, long lastBefore) {
        Key key = Key.from(mutation.getKey());
        StoredRow before = rows.get(key);
        boolean applies = switch (mutation.getKind()) {
            case INSERT -> before == null;
            case UPDATE, DELETE -> before != null;
            default -> true;
        };
        assertThat(timestamp != 0).isEqualTo(applies);
        if (applies) {
            assertThat(timestamp).isGreaterThan(Math.max(lastBefore, before == null ? 0 : before.commitTimestamp()));
            StoredRow after = mutation.getKind() == Mutation.Kind.DELETE || mutation.getKind() == Mutation.Kind.ERASE
                    ? null
                    : new StoredRow(key, timestamp, mutation.getValue().toByteArray());
            rows.compute(key, (_, _) -> after);
            if (before != null || after != null) {
                history.add(new Change(key, key.hash(), timestamp, before, after));
            }
        }
    }

    private void check(Tablet tablet, Random random) {
        HashBand band = random.nextBoolean() ? HashBand.ALL : new HashBand(1L << 57, 1L << 62);
        assertThat(describeRows(tablet.freeze(), band))
                .isEqualTo(rows.values().stream()
                        .filter(row -> tablet.range().contains(row.key())
                                && band.contains(row.key().hash()))
                        .map(Requests::describe)
                        .toList());

        // Bounds need not be keys.
        KeyRange keys = tablet.range()
                .intersection(new KeyRange(key(random.nextInt(KEYS)).successor(), Key.EMPTY))
                .orElse(tablet.range());
        long from = random.nextLong(tablet.completeFrom(CAPTURED).orElseThrow(), tablet.last() + 1);
        Changes changes =
                tablet.changes(keys, CAPTURED, from, tablet.last(), random.nextBoolean() ? 200 : Integer.MAX_VALUE);
        assertThat(changes.to()).isBetween(Math.min(from + 1, tablet.last()), tablet.last());
        assertThat(changes.changes()).isSortedAccordingTo(Comparator.comparingLong(Change::timestamp));
        assertThat(changes.changes().stream().map(Requests::describe).sorted().toList())
                .isEqualTo(history.stream()
                        .filter(change -> changes.keys().contains(change.key()) && CAPTURED.contains(change.hash()))
                        .filter(change -> change.timestamp() > from && change.timestamp() <= changes.to())
                        .map(Requests::describe)
                        .sorted()
                        .toList());
    }
}
