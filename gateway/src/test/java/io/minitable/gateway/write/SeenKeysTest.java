package io.minitable.gateway.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.Key;
import io.minitable.gateway.statement.MemoryBudget;
import io.minitable.gateway.statement.SpoolSpace;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeenKeysTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(ints = {1 << 30, 1 << 20, 0})
    void aRepeatedKeyIsFoundAmongManyWhateverMemoryIsLeft(int memoryBytes) {
        var memory = new MemoryBudget(memoryBytes, new SimpleMeterRegistry());
        var disk = new SpoolSpace(folder, 1 << 30, new SimpleMeterRegistry());
        try (SeenKeys keys = new SeenKeys(memory, disk)) {
            assertThat(countNew(keys)).isEqualTo(200_000);
        }
        assertThat(memory.tryReserve(memoryBytes)).isTrue();
        assertThatNoException().isThrownBy(() -> disk.reserve(1 << 30));
    }

    @Test
    void withNeitherMemoryNorDiskItFailsInsteadOfForgetting() {
        var disk = new SpoolSpace(folder, 1 << 20, new SimpleMeterRegistry());
        try (SeenKeys keys = new SeenKeys(new MemoryBudget(0, new SimpleMeterRegistry()), disk)) {
            assertThatThrownBy(() -> countNew(keys)).hasMessageContaining("exceed the gateway's spool");
        }
    }

    private static long countNew(SeenKeys keys) {
        return IntStream.range(0, 300_000)
                .filter(number -> keys.add(Key.of(number % 200_000L)))
                .count();
    }
}
