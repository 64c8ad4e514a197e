package io.minitable.tablet.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.minitable.core.Key;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.PartRecord;
import io.minitable.protocol.StagedRow;
import io.minitable.tablet.storage.LockPages;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Locks that outgrow their share of the heap. */
class MappedLocksTest {
    private static final int KEYS = 100_000;
    private static final List<CommitId> COMMITS = List.of(
            CommitId.newBuilder().setHigh(1).build(),
            CommitId.newBuilder().setHigh(2).build());

    private final AtomicInteger files = new AtomicInteger();

    @TempDir
    private Path folder;

    @ParameterizedTest
    @ValueSource(strings = {".", "a folder that takes no files"})
    void everyKeyKeepsItsOwnerThroughASplitAndADrain(String place) {
        Parts lower = lockAll(pagesIn(folder.resolve(place)));
        assertThat(files).hasPositiveValue();
        assertThat(folder).isEmptyDirectory();
        assertThat(lower.all().stream().mapToLong(CommitPart::leastHeapBytes).sum())
                .isLessThan(KEYS);

        Parts upper = lower.cutAt(Key.of(KEYS / 3L));
        drain(upper, COMMITS.getFirst());

        for (long key = 0; key < KEYS; key++) {
            CommitId owner = ownerOf(key);
            boolean isLower = key < KEYS / 3;
            assertThat(lower.locking(Key.of(key))).isSameAs(isLower ? lower.get(owner) : null);
            assertThat(upper.locking(Key.of(key))).isSameAs(isLower ? null : upper.get(owner));
        }
    }

    @Test
    void pagesComeFromTheHeapAgainOnceTheLocksHaveEnded() {
        LockPages pages = pagesIn(folder);
        Parts parts = lockAll(pages);
        assertThat(pages.newAccount().take(1 << 20).isDirect()).isTrue();

        COMMITS.forEach(commit -> drain(parts, commit));

        assertThat(parts.isEmpty()).isTrue();
        assertThat(pages.newAccount().take(1 << 20).isDirect()).isFalse();
    }

    private LockPages pagesIn(Path place) {
        return new LockPages(100_000, () -> place.resolve("pages" + files.incrementAndGet()));
    }

    private static CommitId ownerOf(long key) {
        return COMMITS.get((int) key % 2);
    }

    private static Parts lockAll(LockPages pages) {
        var parts = new Parts(pages.newAccount());
        COMMITS.forEach(
                commit -> parts.load(PartRecord.newBuilder().setCommit(commit).build()));
        Capture nothing = Capture.of(List.of());
        for (long step = 0; step < KEYS; step++) {
            long key = step * 7_919 % KEYS;
            parts.load(
                    Key.of(key), StagedRow.newBuilder().setCommit(ownerOf(key)).build(), nothing);
        }
        return parts;
    }

    private static void drain(Parts parts, CommitId commit) {
        CommitPart part = parts.get(commit);
        parts.lapse(part);
        while (part.size() > 0) {
            PartKeys keys = part.keys(false);
            parts.release(part, keys, ImmutableList.copyOf(Iterables.limit(keys.entries(), 1_000)), 0);
        }
    }
}
