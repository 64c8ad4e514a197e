package io.minitable.tablet.state;

import static io.minitable.tablet.Requests.delete;
import static io.minitable.tablet.Requests.mutation;
import static io.minitable.tablet.Requests.request;
import static io.minitable.tablet.Requests.value;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.minitable.core.HashBand;
import io.minitable.core.KeyRange;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.WriteRequest;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.api.Changes;
import io.minitable.tablet.storage.MemoryStore;
import io.minitable.tablet.storage.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Small entries that touch far more bytes of rows than one batch may hold. */
class LargeRowsTest {
    private static final int ROWS = 60;
    private static final String BODY = "x".repeat(400_000);
    private static final long NOW = 1_000_000;

    private final MemoryStore memory = new MemoryStore();

    /** What a crash would leave after each batch. */
    private final List<MemoryStore> crashes = new ArrayList<>();

    private final TabletDriver driver = TabletDriver.create(watched());

    private Store watched() {
        return Reflection.newProxy(Store.class, (_, method, arguments) -> {
            Object result = method.invoke(memory, arguments);
            if (method.getName().equals("write")) {
                memory.flush();
                crashes.add(memory.afterCrash());
            }
            return result;
        });
    }

    @BeforeEach
    void fill() {
        driver.capture(1, HashBand.ALL.last());
        for (int key = 0; key < ROWS; key++) {
            driver.write(key + 1, request(1, key + 1, mutation(Mutation.Kind.PUT, key, value("old", BODY))));
        }
        driver.tick(NOW);
        crashes.clear();
    }

    private static List<Mutation> updates(String... cells) {
        return LongStream.range(0, ROWS)
                .mapToObj(key -> mutation(Mutation.Kind.UPDATE, key, value(cells)))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    @Test
    void anEntryIsStoredInBatchesAndIsWholeAfterACrashBetweenAnyTwo() {
        List<Mutation> mutations = updates("first");
        mutations.addAll(List.of(delete(ROWS - 1), mutation(Mutation.Kind.UPSERT, ROWS - 1, value("anew"))));
        WriteRequest first = request(2, 1, mutations);

        List<WriteResult> results =
                driver.apply(TabletCommand.newBuilder().addWrites(first).addWrites(request(3, 1, updates("second"))));

        assertThat(crashes).hasSizeGreaterThan((int) (3L * ROWS * BODY.length() / ChangeWriter.BATCH_BYTES));
        for (MemoryStore crashed : crashes) {
            var restarted = new TabletDriver(StoredTablets.load(crashed).getFirst());
            for (int key = 0; key < ROWS; key++) {
                assertThat(restarted.valueOf(key)).isEqualTo(key < ROWS - 1 ? value("second", BODY) : value("second"));
            }
            assertThat(restarted.tablet.appliedIndex()).isEqualTo(driver.tablet.appliedIndex());
            assertThat(restarted.attempt(NOW, first)).isEqualTo(results.getFirst());
        }
    }

    @Test
    void aRequestThatIsRefusedAtItsLastRowChangesNoneOfThem() {
        List<Mutation> tooLarge = updates("refused");
        tooLarge.add(mutation(Mutation.Kind.UPDATE, ROWS - 1, value(BODY + BODY)));

        List<WriteResult> results = driver.apply(TabletCommand.newBuilder()
                .addWrites(request(2, 1, updates("kept")))
                .addWrites(request(3, 1, tooLarge)));

        assertThat(results.getLast()).isInstanceOf(WriteResult.Refused.class);
        for (int key = 0; key < ROWS; key++) {
            assertThat(driver.valueOf(key)).isEqualTo(value("kept", BODY));
        }
    }

    @Test
    void theChangesOfOneRequestAreReadInPartsOfBoundedSize() {
        driver.apply(TabletCommand.newBuilder().setTimestampBytes(1 << 20).addWrites(request(2, 1, updates("new"))));

        assertThat(readInParts()).hasSize(ROWS).allSatisfy(change -> {
            assertThat(ByteString.copyFrom(change.before().value())).isEqualTo(value("old", BODY));
            assertThat(ByteString.copyFrom(change.after().value())).isEqualTo(value("new", BODY));
        });
    }

    @Test
    void anEntryOfFormatOneKeepsItsOneTimestampWhoseChangesAreNeverHeldTogether() {
        assertThat(driver.write(NOW, request(2, 1, updates("new")))).containsOnly(NOW + 1);

        assertThat(readInParts()).extracting(Change::key).hasSize(ROWS).doesNotHaveDuplicates();
    }

    private List<Change> readInParts() {
        List<Change> all = new ArrayList<>();
        KeyRange keys = KeyRange.ALL;
        for (long from = NOW; from < driver.tablet.last(); ) {
            // The rest of a timestamp's keys are read no further than the first ones were.
            long to = keys.equals(KeyRange.ALL) ? driver.tablet.last() : from + 1;
            Changes part = driver.tablet.changes(keys, HashBand.ALL, from, to, 1 << 20);
            assertThat(part.changes()).hasSizeBetween(1, 2);
            all.addAll(part.changes());
            Optional<KeyRange> rest = keys.after(part.keys());
            keys = rest.orElse(KeyRange.ALL);
            from = rest.isPresent() ? from : part.to();
        }
        return all;
    }
}
