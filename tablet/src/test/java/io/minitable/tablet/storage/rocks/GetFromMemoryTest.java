package io.minitable.tablet.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.Store;
import io.minitable.tablet.storage.StoreOptions;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GetFromMemoryTest {
    private static final int ROWS = 20_000;

    /** A newer file that is not cached must never let an older one answer, nor pass for having no row. */
    @Test
    void itAgreesWithAGetOrSaysNothingWhateverIsCached(@TempDir Path folder) {
        var random = new Random(1);
        var options = new StoreOptions(StoreOptions.DEFAULT.writeBufferBytes(), 2 << 20, 0);
        try (var store = new RocksStore(folder, options)) {
            for (int file = 0; file < 4; file++) {
                writeSome(store, random);
                store.flush();
            }
        }
        Multiset<String> outcomes = HashMultiset.create();
        try (var store = new RocksStore(folder, options)) {
            writeSome(store, random);
            for (int step = 0; step < ROWS; step++) {
                byte[] key = Ints.toByteArray(random.nextInt(ROWS));
                Optional<Store.Found> found = store.getFromMemory(Space.ROWS, key);
                byte[] value = store.get(Space.ROWS, key);
                found.ifPresent(row -> assertThat(row.value()).isEqualTo(value));
                outcomes.add(found.isEmpty() ? "unknown" : value == null ? "absent" : "present");
            }
        }
        assertThat(outcomes.entrySet()).hasSize(3).allMatch(outcome -> outcome.getCount() > ROWS / 20);
    }

    private static void writeSome(Store store, Random random) {
        store.write(batch -> random.ints(ROWS / 4, 0, ROWS)
                .mapToObj(Ints::toByteArray)
                .forEach(key -> {
                    byte[] value = new byte[300];
                    random.nextBytes(value);
                    if (value[0] > 64) {
                        batch.delete(Space.ROWS, key);
                    } else {
                        batch.put(Space.ROWS, key, value);
                    }
                }));
    }
}
