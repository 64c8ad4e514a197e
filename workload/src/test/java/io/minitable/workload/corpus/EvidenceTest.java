package io.minitable.workload.corpus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class EvidenceTest {
    @Test
    void anArrayIsWrittenAsPostgresReadsIt() {
        assertThat(Evidence.text(Arrays.asList("a", "b, c", null))).isEqualTo("{a,\"b, c\",NULL}");
    }
}
