package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.SqlState;
import io.minitable.query.fetch.Cancellation;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class VainLookupsTest {
    private final VainLookups lookups = new VainLookups();

    private Optional<String> run(int hash, Supplier<Optional<String>> lookup) {
        return lookups.unlessVain(hash, lookup, new Cancellation());
    }

    @Test
    void onlyALookupThatGaveNothingIsNotRunAgain() {
        assertThatThrownBy(() -> run(1, () -> {
                    throw SqlState.QUERY_CANCELED.error("planted");
                }))
                .hasMessage("planted");
        assertThat(run(1, () -> Optional.of("a"))).contains("a");
        assertThat(run(1, () -> Optional.of("b"))).contains("b");
        assertThat(run(1, Optional::empty)).isEmpty();
        assertThat(run(1, () -> Optional.of("c"))).isEmpty();
        assertThat(run(2, () -> Optional.of("c"))).contains("c");
    }
}
