package io.minitable.gateway.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.Key;
import io.minitable.gateway.statement.MemoryBudget;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SeenKeysTest {
    @Test
    void aRepeatedKeyIsFoundAmongMany() {
        try (SeenKeys keys = new SeenKeys(new MemoryBudget(1 << 30, new SimpleMeterRegistry()))) {
            assertThat(IntStream.range(0, 300_000)
                            .filter(number -> keys.add(Key.of(number % 200_000L)))
                            .count())
                    .isEqualTo(200_000);
        }
    }
}
