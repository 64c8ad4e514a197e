package io.minitable.tablet.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.minitable.core.Settings;
import io.minitable.simulation.VirtualProcess;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowLoaderTest {
    private static final int KEYS = 12;

    private final World world = new World(1);
    private final VirtualProcess process = world.start("tablet", new Settings(Map.of()));
    private final MemoryStore below = new MemoryStore();
    private final BufferedStore store =
            new BufferedStore(below, task -> process.schedule(Duration.ofNanos(300_000), task), 100);
    private final RowLoader loader = new RowLoader(process, store, Duration.ofMillis(1));

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Held(byte[] key, RowLoader.Hold hold) {}

    private static Consumer<Batch> randomEdit(Random random) {
        int number = random.nextInt(KEYS);
        byte[] key = Ints.toByteArray(number);
        byte[] value = Ints.toByteArray(random.nextInt());
        return switch (random.nextInt(8)) {
            case 0 -> batch -> batch.delete(new Span(Space.ROWS, key, Ints.toByteArray(number + 3)));
            case 1 -> batch -> batch.delete(Space.ROWS, key);
            default -> batch -> batch.put(Space.ROWS, key, value);
        };
    }

    @Test
    void aLoadedRowIsTheLatestAndNeedsNoReadWhateverWritesRacedItsLoad() {
        var random = new Random(1);
        var twin = new MemoryStore();
        Deque<Held> holds = new ArrayDeque<>();
        int checked = 0;
        for (int step = 0; step < 20_000; step++) {
            Consumer<Batch> edits = randomEdit(random).andThen(randomEdit(random));
            store.write(edits);
            twin.write(edits);
            byte[] key = Ints.toByteArray(random.nextInt(KEYS));
            assertThat(store.get(Space.ROWS, key)).isEqualTo(twin.get(Space.ROWS, key));
            holds.add(new Held(key, loader.hold(List.of(key))));
            world.runFor(Duration.ofNanos(random.nextInt(600_000)));
            while (!holds.isEmpty() && holds.getFirst().hold().loaded().isDone()) {
                Held held = holds.remove();
                long reads = below.rowReads();
                assertThat(store.get(Space.ROWS, held.key())).isEqualTo(twin.get(Space.ROWS, held.key()));
                assertThat(below.rowReads()).isEqualTo(reads);
                held.hold().release().run();
                checked++;
            }
        }
        assertThat(checked).isGreaterThan(19_000);
    }

    @Test
    void aRowThatIsHeldWhileItsFileWaitsInLineIsNotTakenForAbsent() {
        byte[] key = Ints.toByteArray(1);
        Deque<Runnable> background = new ArrayDeque<>();
        var slow = new BufferedStore(below, background::add, 100);
        RowFile file = slow.newRowFile(new Span(Space.ROWS, key, Ints.toByteArray(2)));
        file.add(key, key);
        file.seal();
        file.ingest();

        world.await(new RowLoader(process, slow, Duration.ofMillis(1))
                .hold(List.of(key))
                .loaded());
        slow.drain();

        assertThat(slow.get(Space.ROWS, key)).isEqualTo(key);
    }

    @Test
    void rowsPastTheBoundAreNotKeptAndReleasingMakesRoom() {
        var row = new byte[1 << 20];
        int fitting = (int) (HeldRows.MAX_BYTES / row.length);
        List<byte[]> keys =
                IntStream.range(0, 2 * fitting).mapToObj(Ints::toByteArray).toList();
        below.write(batch -> keys.forEach(key -> batch.put(Space.ROWS, key, row)));
        for (int round = 0; round < 2; round++) {
            RowLoader.Hold hold = loader.hold(keys);
            world.await(hold.loaded());

            assertThat(keys.stream().filter(loader::isInMemory).count()).isEqualTo(fitting);
            assertThat(keys).allMatch(key -> store.get(Space.ROWS, key) != null);
            hold.release().run();
            assertThat(keys).noneMatch(loader::isInMemory);
        }
    }
}
