package io.minitable.gateway.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.SqlState;
import io.minitable.rpc.NoAnswerException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class AgreementTest {
    private static final List<String> SERVERS = List.of("a", "b", "c", "d");

    private final Agreement agreement = new Agreement();

    private void silence(String server) {
        agreement.noteFailure(server, new NoAnswerException(server, "timed out", true));
    }

    @Test
    void anyNumberOfServersMayBeSilentButNotAll() {
        List.of("c", "d").forEach(this::silence);
        assertThat(agreement.isReachedAmong(SERVERS, Set.of("a", "b"))).isFalse();

        List.of("a", "b").forEach(agreement::add);
        assertThat(agreement.isReachedAmong(SERVERS, Set.of())).isTrue();
    }

    @Test
    void everyServerThatAnswersMustBeHeard() {
        List.of("a", "b", "c").forEach(agreement::add);
        assertThat(agreement.isReachedAmong(SERVERS, Set.of())).isFalse();
        assertThat(agreement.isReachedAmong(SERVERS, Set.of("d"))).isTrue();

        silence("d");
        agreement.noteFailure("d", SqlState.OVERLOADED.error("busy"));
        assertThat(agreement.isReachedAmong(SERVERS, Set.of())).isFalse();
    }
}
