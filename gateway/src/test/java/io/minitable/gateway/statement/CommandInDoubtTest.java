package io.minitable.gateway.statement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CommandInDoubtTest {
    private static final long RECEIPT = 1_800_000_000_000_000L;

    private final CommandInDoubt first = new CommandInDoubt();
    private final CommandInDoubt second = new CommandInDoubt();
    private final CompletableFuture<Long> outcome = new CompletableFuture<>();

    @Test
    void aClientCarriesItsDoubtUntilSomeSessionHasSettledIt() {
        first.note(outcome);
        long carried = first.marked(0);

        long _ = second.takeOver(carried);

        assertThat(second.isHandedOver()).isTrue();
        assertThat(second.marked(0)).isEqualTo(carried);
        second.settle();
        assertThat(second.marked(0)).isZero();
    }

    @Test
    void theReceiptForItsWritesGoesAlong() {
        first.note(outcome);

        assertThat(Long.toString(first.marked(RECEIPT), Character.MAX_RADIX)).hasSize(11);
        assertThat(second.takeOver(first.marked(RECEIPT))).isEqualTo(RECEIPT);
    }

    @Test
    void neitherAKnownOutcomeNorTheNextClientBearsTheMark() {
        first.note(outcome);
        second.note(new CompletableFuture<>());

        outcome.complete(1L);
        long _ = second.takeOver(RECEIPT);

        assertThat(first.marked(0)).isZero();
        assertThat(second.marked(RECEIPT)).isEqualTo(RECEIPT);
    }
}
