package io.minitable.gateway.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.Key;
import io.minitable.core.RowValue;
import io.minitable.gateway.statement.SpoolSpace;
import io.minitable.protocol.Mutation;
import io.minitable.rpc.memory.MemoryAccount;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpoolTest {
    @TempDir
    Path folder;

    @Test
    void changesComeBackInOrderFromDisk() {
        List<Change> changes = IntStream.range(0, 3 * Spool.BATCH_ROWS + 5)
                .mapToObj(SpoolTest::change)
                .toList();
        try (Spool spool = new Spool(
                new SpoolSpace(folder, () -> 1 << 30, new SimpleMeterRegistry()), new MemoryAccount(1 << 30))) {
            changes.forEach(spool::add);
            assertThat(Stream.generate(spool::takeBatch)
                            .takeWhile(batch -> !batch.isEmpty())
                            .flatMap(List::stream)
                            .toList())
                    .isEqualTo(changes);
        }
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void interleavedBatchesComeFromFarApartAndLoseNothing() {
        List<Change> changes = IntStream.range(0, 7 * Spool.BATCH_ROWS + 5)
                .mapToObj(SpoolTest::change)
                .toList();
        List<List<Change>> batches = Lists.partition(changes, Spool.BATCH_ROWS);
        try (Spool spool = new Spool(
                new SpoolSpace(folder, () -> 1 << 30, new SimpleMeterRegistry()), new MemoryAccount(1 << 30))) {
            changes.forEach(spool::add);

            spool.interleave();

            assertThat(Stream.generate(spool::takeBatch)
                            .takeWhile(batch -> !batch.isEmpty())
                            .map(batches::indexOf))
                    .containsExactly(0, 3, 6, 1, 4, 2, 5, 7);
        }
    }

    @Test
    void aFullSpoolRefusesAndItsSpaceIsFreeAgainAfterwards() {
        SpoolSpace space = new SpoolSpace(folder, () -> 1 << 20, new SimpleMeterRegistry());
        try (Spool spool = new Spool(space, new MemoryAccount(1 << 30))) {
            assertThatThrownBy(() -> IntStream.range(0, 100_000)
                            .mapToObj(SpoolTest::change)
                            .forEach(spool::add))
                    .hasMessageContaining("exceed the gateway's spool");
        }
        assertThatNoException().isThrownBy(() -> space.reserve(1 << 20));
    }

    private static Change change(int number) {
        var patch = new RowValue.Builder(16);
        patch.add("value " + number);
        return Change.of(Mutation.Kind.UPDATE, Key.of((long) number), patch.build(), number)
                .withImage(ByteString.copyFromUtf8("image"))
                .committedAt(number + 1);
    }

    @Test
    void oneUsersShareLeavesHalfOfTheSpaceToOthers() {
        var space = new SpoolSpace(folder, () -> 1_000, new SimpleMeterRegistry());
        SpoolSpace share = space.share(Long.MAX_VALUE);
        share.reserve(500);

        assertThatThrownBy(() -> share.reserve(1)).hasMessageContaining("this user's share");
        space.reserve(500);
        assertThatThrownBy(() -> space.reserve(1)).hasMessageContaining("the gateway's spool");
        share.release(500);
        space.reserve(500);
    }
}
