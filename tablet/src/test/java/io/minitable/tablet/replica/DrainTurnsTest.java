package io.minitable.tablet.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Settings;
import io.minitable.rpc.Futures;
import io.minitable.simulation.VirtualProcess;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DrainTurnsTest {
    private final World world = new World(1);
    private final VirtualProcess process = world.start("tablet", Settings.defaults());
    private final DrainTurns turns = new DrainTurns(process.loop());
    private final List<CompletableFuture<Void>> begun = new ArrayList<>();

    @Test
    void twoDrainsRunAtOnceAndOneThatIsStuckLosesItsTurn() {
        List<CompletableFuture<Void>> drains =
                Stream.generate(CompletableFuture<Void>::new).limit(5).toList();
        process.execute(() -> drains.forEach(drain -> turns.take(() -> {
            begun.add(drain);
            return drain;
        })));
        world.runFor(Duration.ofMillis(10));
        assertThat(begun).isEqualTo(drains.subList(0, 2));

        process.execute(() -> Futures.complete(drains.get(1)));
        world.runFor(Duration.ofMillis(10));
        assertThat(begun).isEqualTo(drains.subList(0, 3));

        world.runFor(Duration.ofSeconds(1));
        assertThat(begun).isEqualTo(drains);
    }
}
