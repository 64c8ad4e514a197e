package io.minitable.gateway.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.testing.KnownBug;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MessageMemoryTest {
    private static final int CAPACITY_BYTES = 16 << 20;
    private static final int STATEMENT_BYTES = 200 << 10;

    @Test
    @KnownBug(
            value = "statements of up to 256 KiB are outside every budget, so hundreds at once end the gateway",
            failsWith = "bytes of statements admitted at once")
    void manyStatementsOfMiddlingSizeShareTheBudget() {
        MessageMemory memory = new MessageMemory(CAPACITY_BYTES);

        long admitted = IntStream.range(0, 600)
                .filter(_ -> memory.tryReserve(STATEMENT_BYTES))
                .count();

        assertThat(admitted * STATEMENT_BYTES)
                .as("bytes of statements admitted at once")
                .isLessThanOrEqualTo(CAPACITY_BYTES);
    }
}
