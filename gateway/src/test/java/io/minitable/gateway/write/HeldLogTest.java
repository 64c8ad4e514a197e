package io.minitable.gateway.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.Key;
import io.minitable.core.RowValue;
import io.minitable.gateway.statement.SpoolSpace;
import io.minitable.gateway.write.HeldLog.Entry;
import io.minitable.protocol.Mutation;
import io.minitable.rpc.memory.MemoryAccount;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeldLogTest {
    private static final int KEYS = 300;

    @TempDir
    Path folder;

    /** Entries of every size go to the heap and to the file, and savepoints fall in both. */
    @ParameterizedTest
    @ValueSource(ints = {1 << 30, 0})
    void itAgreesWithAListThroughAppendsAndTruncations(int memoryBytes) {
        var random = new Random(memoryBytes);
        var disk = new SpoolSpace(folder, () -> 1 << 30, new SimpleMeterRegistry());
        NavigableMap<Long, Entry> byPosition = new TreeMap<>();
        try (HeldLog log = new HeldLog(disk, new MemoryAccount(memoryBytes))) {
            for (int step = 1; step <= 6_000; step++) {
                Key key = Key.of((long) random.nextInt(KEYS));
                Change change = change(key, random);
                var entry = new Entry(key, step, random.nextInt(4) == 0 ? null : change.write());
                byPosition.put(log.length(), entry);
                log.append(entry);
                if (step % 500 == 0) {
                    long savepoint = byPosition.floorKey(random.nextLong(log.length() / 2, log.length()));
                    byPosition.tailMap(savepoint).clear();
                    log.truncate(savepoint);
                    requireSame(log, byPosition.values());
                }
            }
        }
        assertThatNoException().isThrownBy(() -> disk.reserve(1 << 30));
    }

    private static Change change(Key key, Random random) {
        var cells = new RowValue.Builder(1);
        cells.add("x".repeat(random.nextInt(400) == 0 ? random.nextInt(700_000) : random.nextInt(200)));
        return Change.of(Mutation.Kind.PUT, key, cells.build(), 0);
    }

    private static void requireSame(HeldLog log, Collection<Entry> entries) {
        Map<Key, Entry> lasts =
                entries.stream().collect(Collectors.toMap(Entry::key, entry -> entry, (_, later) -> later));
        for (long number = 0; number < KEYS; number++) {
            assertThat(log.last(Key.of(number))).isEqualTo(Optional.ofNullable(lasts.get(Key.of(number))));
        }
        List<Change> nets = new ArrayList<>();
        log.latest(entry -> Optional.ofNullable(entry.net())).forEach(nets::addAll);
        assertThat(nets)
                .map(Change::write)
                .isEqualTo(lasts.values().stream()
                        .sorted(Comparator.comparingLong(Entry::version))
                        .map(Entry::net)
                        .filter(Objects::nonNull)
                        .toList());
    }
}
