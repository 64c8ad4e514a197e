package io.minitable.tablet.state;

import static io.minitable.tablet.Requests.key;
import static io.minitable.tablet.Requests.put;
import static io.minitable.tablet.Requests.request;
import static io.minitable.tablet.Requests.value;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.CellSet;
import io.minitable.core.HashBand;
import io.minitable.core.KeyRange;
import io.minitable.core.Sampling;
import io.minitable.protocol.Empty;
import io.minitable.protocol.FrozenState;
import io.minitable.protocol.Lineage;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.WriteRequest;
import io.minitable.rpc.Messages;
import io.minitable.tablet.Requests;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.storage.MemoryStore;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two halves of a split, of which the left absorbs the right. */
class AbsorptionTest {
    private static final long MIDDLE = 10;

    private final MemoryStore store = new MemoryStore();
    private final TabletDriver left = capturing(TabletDriver.create(store));
    private final TabletDriver right = requireNonNull(left.split(2, MIDDLE));

    private static TabletDriver capturing(TabletDriver driver) {
        driver.tick(10);
        driver.capture(1, -1L);
        return driver;
    }

    @Test
    void aFrozenTabletTakesNoWriteAndItsTimeAndLineageStop() {
        right.write(100, request(1, 1, put(MIDDLE, "a")));
        freeze(right, Long.MAX_VALUE);
        Lineage frozen = right.tablet.lineage();

        assertThat(right.attempt(200, request(1, 2, put(MIDDLE, "b")))).isInstanceOf(WriteResult.Elsewhere.class);
        right.apply(TabletCommand.newBuilder().setProposedTimestamp(300).setBranchId(7));

        assertThat(right.split(3, MIDDLE + 1)).isNull();
        assertThat(right.tablet.lineage()).isEqualTo(frozen);
        assertThat(right.valueOf(MIDDLE)).isEqualTo(value("a"));
    }

    @Test
    void theMergedTabletHasTheRowsChangesAndLaterTimeOfBothAfterARestart() {
        left.write(100, request(1, 1, put(1, "l")));
        right.write(5_000, request(2, 1, put(MIDDLE, "r")));

        absorb(freezeAndErase(Long.MAX_VALUE));

        TabletDriver merged = new TabletDriver(StoredTablets.load(store).getFirst());
        assertThat(merged.tablet.range()).isEqualTo(KeyRange.ALL);
        assertThat(merged.valueOf(MIDDLE)).isEqualTo(value("r"));
        assertThat(merged.write(200, request(2, 2, put(MIDDLE, "s")))).containsExactly(5_001L);
        assertThat(merged.tablet
                        .changes(KeyRange.ALL, HashBand.ALL, 10, merged.tablet.last(), 1 << 20)
                        .changes())
                .extracting(Change::timestamp)
                .containsExactlyInAnyOrder(100L, 5_000L, 5_001L);
        assertThat(merged.tablet.epoch(0)).isGreaterThan(right.tablet.epoch(0));
    }

    @Test
    void sitesAreCompleteOnlyFromWhenBothHalvesCapturedThemWhateverRowsTheyCaptured() {
        var sites = new HashBand(new Sampling(List.of(new Sampling.KeyPart(0, 0))), 0, 100);
        assertThat(left.tablet.completeFrom(sites)).isEmpty();
        left.tick(50);
        left.apply(TabletCommand.newBuilder()
                .setCapture(TabletCommand.Capture.newBuilder()
                        .setCatalogVersion(2)
                        .setLastHash(-1L)
                        .addSiteHashes(Messages.of(sites))));
        assertThat(left.tablet.completeFrom(HashBand.ALL)).hasValue(10);
        assertThat(left.tablet.completeFrom(sites)).hasValue(50);
        right.write(200, request(1, 1, put(MIDDLE, "a")));

        absorb(freezeAndErase(Long.MAX_VALUE));

        assertThat(StoredTablets.load(store).getFirst().completeFrom(sites)).hasValue(200);
    }

    @Test
    void aCellIsCompleteOnlyFromWhenBothHalvesLoggedItAgain() {
        CellSet first = CellSet.of(IntStream.of(0));
        leaveOut(left, 2, first);
        leaveOut(right, 2, first);
        assertThat(left.tablet.completeFrom(HashBand.ALL, CellSet.NONE)).isEmpty();
        left.tick(50);
        leaveOut(left, 3, CellSet.NONE);
        assertThat(left.tablet.completeFrom(HashBand.ALL, CellSet.NONE)).hasValue(50);
        right.write(200, request(1, 1, put(MIDDLE, "a")));

        absorb(freezeAndErase(Long.MAX_VALUE));

        Tablet merged = StoredTablets.load(store).getFirst();
        assertThat(merged.completeFrom(HashBand.ALL, CellSet.NONE)).hasValue(200);
        assertThat(merged.completeFrom(HashBand.ALL, first)).hasValue(10);
        assertThat(merged.unsampledCells()).isEqualTo(CellSet.NONE);
    }

    private static void leaveOut(TabletDriver driver, long catalogVersion, CellSet cells) {
        driver.apply(TabletCommand.newBuilder()
                .setCapture(TabletCommand.Capture.newBuilder()
                        .setCatalogVersion(catalogVersion)
                        .setLastHash(-1L)
                        .setUnsampledCells(cells.bits())));
    }

    @Test
    void changesThatDidNotFitAreNotOffered() {
        right.write(100, request(1, 1, put(MIDDLE, "a")));
        right.write(200, request(1, 2, put(MIDDLE, "b")));

        absorb(freezeAndErase(1));

        assertThat(left.tablet.completeFrom(HashBand.ALL)).hasValue(200);
    }

    @Test
    void aRetryOfARequestThatTheSplitHadCutGetsTheAnswersOfBothHalves() {
        WriteRequest whole = request(1, 1, put(1, "l"), put(MIDDLE, "r"));
        left.write(100, Requests.part(whole, left.tablet.id(), left.tablet.range()));
        right.write(300, Requests.part(whole, right.tablet.id(), right.tablet.range()));

        absorb(freezeAndErase(Long.MAX_VALUE));

        assertThat(new TabletDriver(StoredTablets.load(store).getFirst()).write(400, whole))
                .containsExactly(100L, 300L);
    }

    @Test
    void lateCopiesOfTheMergeAndOfTheSplitBeforeItDoNothing() {
        FrozenState frozen = freezeAndErase(Long.MAX_VALUE);
        absorb(frozen);
        left.apply(TabletCommand.newBuilder()
                .setSplit(TabletCommand.Split.newBuilder()
                        .setChildId(2)
                        .setKey(key(MIDDLE).toByteString())));
        assertThat(left.tablet.range()).isEqualTo(KeyRange.ALL);
        assertThat(left.split(3, MIDDLE)).isNotNull();

        absorb(frozen);

        assertThat(left.tablet.range().end()).isEqualTo(key(MIDDLE));
    }

    private FrozenState freezeAndErase(long maxChangeBytes) {
        FrozenState state = freeze(right, maxChangeBytes);
        StoredTablets.erase(store, right.tablet.record());
        return state;
    }

    private static FrozenState freeze(TabletDriver driver, long maxChangeBytes) {
        driver.apply(TabletCommand.newBuilder().setFreeze(Empty.getDefaultInstance()));
        try (FrozenTablet view = driver.tablet.freeze()) {
            return Absorption.read(view, maxChangeBytes);
        }
    }

    private void absorb(FrozenState state) {
        left.apply(TabletCommand.newBuilder().setAbsorb(state).setBranchId(left.tablet.appliedIndex()));
    }
}
