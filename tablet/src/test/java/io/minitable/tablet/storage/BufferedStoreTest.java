package io.minitable.tablet.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BufferedStoreTest {
    private static final int RUN_BYTES = 1000;
    private static final byte[] COUNTER = Longs.toByteArray(0);

    private final MemoryStore below = new MemoryStore();
    private final List<Runnable> background = new ArrayList<>();
    private final BufferedStore store = new BufferedStore(below, background::add, RUN_BYTES);

    /** Each batch has a row and that row's number. */
    private void fill(int from, int to) {
        for (int i = from; i < to; i++) {
            byte[] number = Longs.toByteArray(i);
            store.write(batch -> {
                batch.put(Space.ROWS, number, number);
                batch.put(Space.STATE, COUNTER, number);
            });
        }
    }

    private static void assertEndsWith(StoreReader reader, long number) {
        assertThat(reader.get(Space.STATE, COUNTER)).isEqualTo(Longs.toByteArray(number));
        assertThat(reader.get(Space.ROWS, Longs.toByteArray(number))).isNotNull();
        assertThat(reader.get(Space.ROWS, Longs.toByteArray(number + 1))).isNull();
    }

    @Test
    void aSnapshotShowsTheMomentWhenItWasAskedForThoughItIsTakenLater() {
        fill(0, 10);
        StoreSnapshot first = store.snapshot();
        fill(10, 40);
        StoreSnapshot second = store.snapshot();
        fill(40, 50);
        assertThat(below.get(Space.STATE, COUNTER)).isNull();

        assertEndsWith(second, 39);
        background.forEach(Runnable::run);
        assertEndsWith(first, 9);
        assertEndsWith(store, 49);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 7, 299})
    void keysThatAreGotTogetherHaveTheirLatestValuesInAnyOrder(int stride) {
        fill(0, 250);
        store.drain();
        store.write(batch -> {
            batch.put(Space.ROWS, Longs.toByteArray(21), COUNTER);
            batch.delete(Space.ROWS, Longs.toByteArray(42));
        });
        List<byte[]> keys = LongStream.range(0, 300)
                .mapToObj(step -> Longs.toByteArray(step * stride % 300))
                .toList();

        assertThat(store.forAnyThread().getAll(Space.ROWS, keys))
                .containsExactlyElementsOf(store.getAll(Space.ROWS, keys));
        assertThat(below.get(Space.ROWS, Longs.toByteArray(42)))
                .as("it passes nothing on")
                .isNotNull();
    }

    @Test
    void aWriterWhoseBackgroundHangsPassesOnWholeBatchesItself() {
        fill(0, 1000);

        assertThat(store.waitingBytes()).isLessThan(5 * RUN_BYTES);
        assertEndsWith(below, Longs.fromByteArray(below.get(Space.STATE, COUNTER)));
        assertEndsWith(store, 999);
    }

    @Test
    void aFlushCoversWhatWasBuffered() {
        fill(0, 50);
        store.flush();

        assertEndsWith(below.afterCrash(), 49);
    }

    @Test
    void nothingFromBeforeAResetComesBack() {
        fill(0, 50);
        StoreSnapshot snapshot = store.snapshot();
        store.reset();
        background.forEach(Runnable::run);
        store.flush();

        assertThat(store.get(Space.STATE, COUNTER)).isNull();
        assertThatThrownBy(() -> snapshot.get(Space.STATE, COUNTER)).isInstanceOf(StoreException.class);
    }
}
