package io.minitable.tablet.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.protobuf.ByteString;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.BackupManifest;
import io.minitable.protocol.BackupRange;
import io.minitable.protocol.BackupRef;
import io.minitable.protocol.BackupTable;
import io.minitable.protocol.BackupTask;
import io.minitable.protocol.BackupTaskResult;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.Messages;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.tablet.api.RowCursor;
import io.minitable.tablet.api.StoredRow;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** Chains of backups of a table that is a map, in a store that is another. */
class ChainTest {
    private static final int KEYS = 600;

    private final Bucket bucket = new Bucket();
    private final Random random = new Random(1);
    private NavigableMap<Key, StoredRow> table = new TreeMap<>();
    private TaskMemory memory = memoryOfHeap(512 << 20);
    private long clock;
    private long partBytes = 1_000;
    private final List<String> notices = new ArrayList<>();

    private static TaskMemory memoryOfHeap(long bytes) {
        return new TaskMemory(new MemoryAccount(bytes), new TaskMemory.Lane(), new Cancellation());
    }

    private void put(int key) {
        byte[] value = new byte[random.nextInt(40)];
        random.nextBytes(value);
        table.put(Key.of(key), new StoredRow(Key.of(key), ++clock, value));
    }

    private void fill(int rows) {
        IntStream.range(0, rows).forEach(this::put);
    }

    private RowCursor rowsOf(KeyRange keys) {
        Iterator<StoredRow> rows =
                table.values().stream().filter(row -> keys.contains(row.key())).iterator();
        return new RowCursor() {
            @Override
            public StoredRow next() {
                return rows.hasNext() ? rows.next() : null;
            }

            @Override
            public long rowsRead() {
                return 0;
            }

            @Override
            public void close() {}
        };
    }

    private Tally unpaced() {
        return new Tally(_ -> {}, memory, new Cancellation());
    }

    private Chain chainAt(String location, List<BackupRef> bases) {
        return new Chain(bucket::at, location, location.hashCode(), bases);
    }

    private static List<KeyRange> cut(KeyRange keys, Stream<Key> cuts) {
        List<KeyRange> ranges = new ArrayList<>(List.of(keys));
        cuts.sorted()
                .distinct()
                .forEach(key -> ranges.addAll(ranges.removeLast().splitAt(key)));
        return ranges;
    }

    /** Does what a gateway and the servers do together. The base is null for a full backup. */
    private void backUp(String location, String baseLocation, int... splits) throws IOException {
        List<BackupRef> bases = new ArrayList<>();
        Chain chain = chainAt(location, bases);
        chain.own().begin();
        BackupTask.WriteRange.Builder request =
                BackupTask.WriteRange.newBuilder().setPartBytes(partBytes).setMaxCuts(3);
        List<BackupRange> baseRanges = List.of();
        if (baseLocation != null) {
            BackupManifest base = chain.claimBase(baseLocation);
            bases.addAll(base.getBasesList());
            bases.add(BackupRef.newBuilder()
                    .setId(base.getId())
                    .setLocation(baseLocation)
                    .build());
            request.setBaseId(base.getId());
            baseRanges = base.getTables(0).getRangesList();
        }
        BackupManifest.Builder manifest =
                BackupManifest.newBuilder().setId(chain.own().id()).addAllBases(bases);
        BackupTable.Builder ranges = manifest.addTablesBuilder();
        for (KeyRange keys : cut(KeyRange.ALL, IntStream.of(splits).mapToObj(split -> Key.of(split)))) {
            request.clearBaseRanges()
                    .addAllBaseRanges(baseRanges.stream()
                            .filter(range -> keys.overlaps(Messages.range(range.getKeys())))
                            .toList());
            request.getRangeBuilder().setNumber(ranges.getRangesCount() + 1).setKeys(Messages.of(keys));
            BackupTaskResult.Builder result =
                    new RangeWriter(chain, request.build(), () -> rowsOf(keys), unpaced()).write();
            assertThat(result.getRange().getCutsCount()).isLessThanOrEqualTo(request.getMaxCuts());
            ranges.addRanges(result.getRange());
            notices.add(result.getNotice());
        }
        chain.own().finish(manifest.build());
    }

    /** Reads each range whole, as a verification does, and in shares, as a restore does. */
    private void assertHolds(String location, Map<Key, StoredRow> expected) throws IOException {
        BackupManifest manifest = chainAt(location, List.of()).own().readManifest();
        var chain = new Chain(bucket::at, location, manifest.getId(), manifest.getBasesList());
        for (boolean inShares : new boolean[] {false, true}) {
            List<Object> found = new ArrayList<>();
            for (BackupRange range : manifest.getTables(0).getRangesList()) {
                for (KeyRange keys : cut(
                        Messages.range(range.getKeys()),
                        range.getCutsList().stream().filter(_ -> inShares).map(Key::from))) {
                    var request =
                            BackupTask.ReadRange.newBuilder().setRange(range).setKeys(Messages.of(keys));
                    try (var rows = new CheckedRows(chain, request.build(), unpaced())) {
                        for (var row = rows.next(); row != null; row = rows.next()) {
                            found.add(row);
                        }
                    }
                }
            }
            assertThat(found)
                    .as(location)
                    .isEqualTo(
                            expected.values().stream().map(StoredRow::toMessage).toList());
        }
    }

    private static void assertFails(SqlState state, ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        failure -> assertThat(failure.state()).isEqualTo(state));
    }

    private long bytesAt(String location) {
        return bucket.under(location).values().stream()
                .mapToLong(ByteString::size)
                .sum();
    }

    private List<String> filesAt(String location, String ending) {
        return bucket.under(location).keySet().stream()
                .filter(name -> name.endsWith(ending))
                .toList();
    }

    @Test
    void everyBackupOfARandomTreeHoldsItsRowsThoughTabletsAreRecutAndGoBackInTime() throws IOException {
        for (int seed = 0; seed < 20; seed++) {
            random.setSeed(seed);
            bucket.objects.clear();
            fill(KEYS);
            List<NavigableMap<Key, StoredRow>> states = new ArrayList<>();
            for (int step = 0; step < 12; step++) {
                change(states);
                int base = random.nextInt(4) == 0 && step > 0 ? random.nextInt(step) : step - 1;
                backUp(
                        "/%d/%d".formatted(seed, step),
                        step == 0 ? null : "/%d/%d".formatted(seed, base),
                        random.ints(random.nextInt(6), 0, KEYS).toArray());
                states.add(new TreeMap<>(table));
            }
            for (int step = 0; step < states.size(); step++) {
                assertHolds("/%d/%d".formatted(seed, step), states.get(step));
            }
        }
    }

    private void change(List<NavigableMap<Key, StoredRow>> earlier) {
        int from = random.nextInt(KEYS);
        Key start = Key.of(from);
        Key end = Key.of(from + random.nextInt(KEYS));
        switch (random.nextInt(6)) {
            case 0 -> table.subMap(start, end).clear();
            case 1 -> IntStream.range(from, KEYS).forEach(this::put);
            case 2 ->
                table = earlier.isEmpty()
                        ? new TreeMap<>()
                        : new TreeMap<>(earlier.get(random.nextInt(earlier.size())));
            // Two histories of a tablet can give one timestamp to different values.
            case 3 ->
                table.subMap(start, end)
                        .replaceAll((key, row) -> new StoredRow(key, row.commitTimestamp(), new byte[] {(byte) from}));
            case 4 -> table.subMap(start, end).replaceAll((key, row) -> new StoredRow(key, ++clock, row.value()));
            default -> {}
        }
        random.ints(random.nextInt(30), 0, KEYS).forEach(this::put);
        random.ints(random.nextInt(30), 0, KEYS).forEach(key -> table.remove(Key.of(key)));
    }

    @Test
    void aLongChainOfScatteredChangesStaysSmallUntilItsTabletIsWrittenWhole() throws IOException {
        partBytes = 1 << 20;
        fill(5_000);
        backUp("/0", null);
        List<Integer> whole = new ArrayList<>();
        for (int step = 1; step <= 70; step++) {
            random.ints(20, 0, 5_000).forEach(this::put);
            backUp("/" + step, "/" + (step - 1));
            if (bytesAt("/" + step) > bytesAt("/0") / 10) {
                whole.add(step);
            }
        }
        assertThat(whole).hasSize(1);
        assertHolds("/70", table);
    }

    @Test
    void aChainThatIsTooDeepForTheHeapIsNotReadButWrittenWhole() throws IOException {
        fill(KEYS);
        backUp("/0", null);
        for (int step = 1; step <= 10; step++) {
            put(step);
            backUp("/" + step, "/" + (step - 1));
        }
        memory = memoryOfHeap(32 << 20);

        assertFails(SqlState.OUT_OF_MEMORY, () -> assertHolds("/10", table));
        backUp("/11", "/10");
        assertHolds("/11", table);
    }

    @Test
    void noChainGrowsDeeperThanItsServersCanRestore() throws IOException {
        memory = memoryOfHeap(64 << 20);
        fill(KEYS);
        backUp("/0", null);
        for (int step = 1; step <= 20; step++) {
            put(step);
            backUp("/" + step, "/" + (step - 1));

            BackupFiles files = chainAt("/" + step, List.of()).own();
            long bytesToRead = LayeredRows.bytesToRead(
                    files.partsOf(files.readManifest().getTables(0).getRanges(0)));
            assertThat(bytesToRead + PartLoader.MAX_HELD_BYTES).isLessThanOrEqualTo(memory.maxBytes());
        }
    }

    @Test
    void anIncrementOverADamagedBaseCopiesThatTabletWhole() throws IOException {
        for (String ending : List.of(".zst", ".index")) {
            bucket.objects.clear();
            notices.clear();
            fill(KEYS);
            backUp("/full", null, 100, 200);
            bucket.objects.put(filesAt("/full", ending).getFirst(), ByteString.copyFromUtf8("rot"));

            backUp("/next", "/full", 100, 200);

            assertFails(SqlState.DATA_CORRUPTED, () -> assertHolds("/full", table));
            assertHolds("/next", table);
            assertThat(notices)
                    .filteredOn(notice -> notice.contains("copied whole"))
                    .hasSize(1);
        }
    }

    @Test
    void anIndexThatHasLostAPartOrIsAnothersIsFoundOut() throws IOException {
        fill(KEYS);
        backUp("/full", null);
        put(7);
        backUp("/next", "/full");
        String name = filesAt("/next", ".index").getFirst();
        BackupRange index = ManifestFormat.decode(bucket.objects.get(name), BackupRange.parser(), name);

        for (ByteString wrong : List.of(
                ManifestFormat.encode(
                        index.toBuilder().removeParts(index.getPartsCount() - 1).build()),
                bucket.objects.get(filesAt("/full", ".index").getFirst()))) {
            bucket.objects.put(name, wrong);
            assertFails(SqlState.DATA_CORRUPTED, () -> assertHolds("/next", table));
        }
    }

    @Test
    void aChainHoldsAfterItIsMovedFromAFolderToABucket() throws IOException {
        fill(KEYS);
        backUp("/mnt/full/sunday", null);
        put(7);
        backUp("/mnt/daily/monday", "/mnt/full/sunday");

        Map.copyOf(bucket.objects)
                .forEach((name, _) ->
                        bucket.objects.put(name.replace("/mnt", "s3://vault/a/b"), bucket.objects.remove(name)));

        assertHolds("s3://vault/a/b/daily/monday", table);
    }

    @Test
    void aBaseIsDeletedOnlyAfterItsIncrementAndOtherFilesStay() throws IOException {
        fill(KEYS);
        backUp("/full", null);
        backUp("/full/nested", "/full");
        bucket.objects.put("/full/notes.txt", ByteString.EMPTY);

        assertFails(SqlState.DEPENDENT_OBJECTS_EXIST, chainAt("/full", List.of())::delete);
        new Chain(bucket::at, "/full", 99, List.of()).delete();
        chainAt("/full", List.of()).own().discard();
        assertHolds("/full", table);

        chainAt("/full/nested", List.of()).delete();
        chainAt("/full", List.of()).delete();
        assertThat(bucket.objects).containsOnlyKeys("/full/notes.txt");
    }

    @Test
    void anIncrementThatSlipsInWhileItsBaseIsBeingDeletedKeepsItsRows() throws IOException {
        fill(KEYS);
        backUp("/full", null);
        bucket.duringDelete = () -> assertDoesNotThrow(() -> backUp("/late", "/full"));

        assertFails(SqlState.DEPENDENT_OBJECTS_EXIST, chainAt("/full", List.of())::delete);

        assertHolds("/late", table);
    }

    /** The last backup hides all that the middle one added, and so needs only the first. */
    private void backUpThreeAndRemoveTheMiddle(String last) throws IOException {
        fill(KEYS);
        backUp("/b/monday", null);
        put(7);
        backUp("/b/tuesday", "/b/monday");
        put(7);
        backUp(last, "/b/tuesday");
        bucket.under("/b/tuesday").clear();
        // Otherwise the middle one's claim would hold the first, whatever the last needs.
        filesAt("/b/monday", ".firm").forEach(bucket.objects::remove);
    }

    private void assertMondayStaysFor(String increment) throws IOException {
        assertFails(SqlState.DEPENDENT_OBJECTS_EXIST, chainAt("/b/monday", List.of())::delete);
        assertHolds(increment, table);

        long id = chainAt(increment, List.of()).own().readManifest().getId();
        new Chain(bucket::at, increment, id, List.of()).delete();
        chainAt("/b/monday", List.of()).delete();
        assertThat(bucket.objects).isEmpty();
    }

    @Test
    void aBaseStaysForAnIncrementOfAnIncrementThatWasRemovedByHand() throws IOException {
        backUpThreeAndRemoveTheMiddle("/elsewhere/wednesday");

        assertMondayStaysFor("/elsewhere/wednesday");
    }

    @Test
    void soItDoesInAChainThatClaimsOnlyItsNearestBases() throws IOException {
        backUpThreeAndRemoveTheMiddle("/b/wednesday");
        String claim = HexFormat.of()
                .toHexDigits(chainAt("/b/wednesday", List.of()).own().id());
        filesAt("/b/monday", claim).forEach(bucket.objects::remove);

        assertMondayStaysFor("/b/wednesday");
    }

    @Test
    void aBaseStaysForAnIncrementThatWasRenamedOrHasLostItsMarker() throws IOException {
        for (String name : List.of("/c/renamed", "/c/tuesday")) {
            fill(KEYS);
            backUp("/b/monday", null);
            backUp("/c/tuesday", "/b/monday");
            filesAt("/c/tuesday", "/begun").forEach(bucket.objects::remove);
            filesAt("/c/tuesday", "")
                    .forEach(file -> bucket.objects.put(file.replace("/c/tuesday", name), bucket.objects.remove(file)));

            assertMondayStaysFor(name);
        }
    }

    @Test
    void aBackupOutlivesALateDeleteOfTheManifestBeforeIt() throws IOException {
        fill(KEYS);
        var earlier = new Chain(bucket::at, "/monday", 99, List.of());
        earlier.own().begin();
        earlier.own().finish(BackupManifest.newBuilder().setId(99).build());
        bucket.duringDelete = () -> {
            earlier.delete();
            assertDoesNotThrow(() -> backUp("/monday", null));
        };

        earlier.delete();

        assertHolds("/monday", table);
        assertFails(SqlState.DUPLICATE_FILE, earlier.own()::begin);
        chainAt("/monday", List.of()).delete();
        assertThat(bucket.objects).isEmpty();
    }

    @Test
    void soItDoesIfTheStoreWasTooFullForAWarning() throws IOException {
        fill(KEYS);
        var earlier = new Chain(bucket::at, "/monday", 99, List.of());
        earlier.own().begin();
        earlier.own().finish(BackupManifest.newBuilder().setId(99).build());
        bucket.isFull = () -> bucket.objects.keySet().stream()
                .anyMatch(name -> name.contains(earlier.own().folder()));
        bucket.duringDelete = () -> {
            earlier.delete();
            assertDoesNotThrow(() -> backUp("/monday", null));
        };

        earlier.delete();

        assertHolds("/monday", table);
    }
}
