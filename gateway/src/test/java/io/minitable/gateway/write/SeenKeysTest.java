package io.minitable.gateway.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.Key;
import io.minitable.gateway.statement.SpoolSpace;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;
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
        var memory = new MemoryAccount(4L * memoryBytes);
        var disk = new SpoolSpace(folder, () -> 1 << 30, new SimpleMeterRegistry());
        try (SeenKeys keys = new SeenKeys(memory, disk)) {
            assertThat(countNew(keys)).isEqualTo(200_000);
        }
        assertThat(memory.usedBytes(Use.SPARE) + memory.usedBytes(Use.SMALL)).isZero();
        assertThatNoException().isThrownBy(() -> disk.reserve(1 << 30));
    }

    @Test
    void withNeitherMemoryNorDiskItFailsInsteadOfForgetting() {
        var disk = new SpoolSpace(folder, () -> 1 << 20, new SimpleMeterRegistry());
        try (SeenKeys keys = new SeenKeys(new MemoryAccount(0), disk)) {
            assertThatThrownBy(() -> countNew(keys)).hasMessageContaining("exceed the gateway's spool");
        }
    }

    private static long countNew(SeenKeys keys) {
        return IntStream.range(0, 300_000)
                .filter(number -> keys.add(Key.of(number % 200_000L)))
                .count();
    }
}
