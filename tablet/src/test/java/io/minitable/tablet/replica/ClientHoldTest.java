package io.minitable.tablet.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Settings;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.WriteRequest;
import io.minitable.rpc.Futures;
import io.minitable.simulation.VirtualProcess;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ClientHoldTest {
    private final World world = new World(1);
    private final VirtualProcess server = world.start("server", Settings.defaults());
    private final WriteWindow window = new WriteWindow(server, server.meters());
    private boolean isHeld;
    private final ClientHold clientHold = new ClientHold(server, window, held -> isHeld = held);

    private CompletableFuture<Void> takeABacklog() {
        var result = new CompletableFuture<Void>();
        clientHold.track(largeWrite().build(), result);
        return result;
    }

    private WriteRequest.Builder largeWrite() {
        return WriteRequest.newBuilder()
                .addAllMutations(Collections.nCopies(10 * window.size(), Mutation.getDefaultInstance()));
    }

    private void refuseAt(long... tabletIds) {
        LongStream.of(tabletIds)
                .forEach(id -> clientHold.noteRefusal(
                        WriteRequest.newBuilder().setTabletId(id).build()));
    }

    @Test
    void theRowsOfAHoldOrASweepHoldNoClient() {
        refuseAt(1, 2, 3);
        WriteRequest.Builder staged = largeWrite();
        var _ = staged.getStageBuilder().getHoldBuilder();
        WriteRequest.Builder swept = largeWrite();
        var _ = swept.getSweptKeysBuilder();

        clientHold.track(staged.build(), new CompletableFuture<>());
        clientHold.track(swept.build(), new CompletableFuture<>());

        assertThat(isHeld).isFalse();
    }

    @Test
    void oneTabletThatRefusesWritesHoldsNoClient() {
        refuseAt(1, 1, 1, 1);

        var _ = takeABacklog();

        assertThat(isHeld).isFalse();
    }

    @Test
    void onceSeveralHaveClientsAreReadAsWritesEndForAsLongAsTabletsWait() {
        refuseAt(1, 2, 3);

        for (int round = 0; round < 30; round++) {
            window.track(window.size(), new CompletableFuture<>());
            assertThat(window.admits(() -> {})).isFalse();
            CompletableFuture<Void> backlog = takeABacklog();
            assertThat(isHeld).isTrue();
            Futures.complete(backlog);
            assertThat(isHeld).isFalse();
            world.runFor(Duration.ofMillis(100));
        }
    }

    @Test
    void writesThatAreStuckElsewhereDoNotHoldClientsForGood() {
        refuseAt(1, 2, 3);
        var _ = takeABacklog();

        world.runFor(Duration.ofSeconds(2));

        assertThat(isHeld).isFalse();
    }
}
