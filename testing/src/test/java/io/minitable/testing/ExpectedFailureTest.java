package io.minitable.testing;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.junit.jupiter.api.Test;

class ExpectedFailureTest {
    @Test
    @KnownBug(value = "an example", failsWith = "rows are missing")
    void theNamedFailurePassesAlsoAsACause() {
        throw new UncheckedIOException("wrapped", new IOException("two rows are missing"));
    }

    @Test
    void anotherFailureFails() {
        assertThatThrownBy(() -> ExpectedFailure.expect("an example", "rows are missing", () -> {
                    throw new IOException("no connection");
                }))
                .hasMessageContaining("another reason")
                .hasRootCauseMessage("no connection");
    }

    @Test
    void aTestThatPassesSaysSo() {
        assertThatThrownBy(() -> ExpectedFailure.expect("an example", "rows are missing", () -> {}))
                .hasMessageContaining("remove @KnownBug");
    }
}
