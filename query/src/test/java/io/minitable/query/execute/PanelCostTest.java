package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Rate;
import io.minitable.query.fetch.ShardWork;
import io.minitable.scheduling.Lane;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class PanelCostTest {
    private static final Instant NOW = Instant.parse("2027-01-08T12:00:00Z");
    private static final Rate RATE = Rate.parse("1%");

    private final Panels panels = LocalTables.newPanels();

    private PanelCost panel(String value, Instant end, Duration window) {
        List<Scalar> arguments = List.of(
                Constant.text(value),
                new Constant(end.minus(window), SqlType.TIMESTAMPTZ),
                new Constant(end, SqlType.TIMESTAMPTZ));
        return panels.recognize(new BoundQuery(new Values(List.of(), List.of(arguments)), List.of(), new Variables()))
                .costAt(RATE);
    }

    private PanelCost panel(String value) {
        return panel(value, NOW, Duration.ofHours(1));
    }

    private static ShardWork.Spent build(long millis) {
        return new ShardWork.Spent(1_000_000, millis * 1_000_000, 1_000_000, true);
    }

    private static ShardWork.Spent repeat(long millis) {
        return new ShardWork.Spent(1_000_000, millis * 1_000_000, millis * 1_000_000, false);
    }

    @Test
    void aWindowThatMovesKeepsItsShapeAndALongerOneDoesNot() {
        assertThat(panel("en", NOW.plusSeconds(60), Duration.ofHours(1))).isSameAs(panel("en"));
        assertThat(panel("en", NOW, Duration.ofDays(1))).isNotSameAs(panel("en"));
    }

    @Test
    void aBuildTellsWhatItsFamilysCostButLeavesItsShapeLight() {
        assertThat(panel("en").buildLane()).isEqualTo(Lane.UNTRIED);

        panel("en").finished(build(5_000));

        assertThat(panel("en").repeatLane()).isEqualTo(Lane.LIGHT);
        assertThat(panel("de").isKnown()).isFalse();
        assertThat(panel("de").buildLane()).isEqualTo(Lane.HUGE_BUILD);
    }

    @Test
    void aShapeThatIsNotKeptIsDearAtOnceButCountsAsARepeatOnlyOnceItsFirstRunIsForgotten() {
        panel("en").finished(repeat(500));
        assertThat(panel("en").repeatLane()).isEqualTo(Lane.LONG_BUILD);
        assertThat(panel("de").repeatLane()).isEqualTo(Lane.LIGHT);

        panel("en").finished(repeat(500));
        panel("en").finished(repeat(500));

        assertThat(panel("en").repeatLane()).isEqualTo(Lane.LONG_REPEAT);
    }

    @Test
    void aRerunIsHopedToBeLightAfterALongMergeUntilOneHasBeenDear() {
        var merge = new ShardWork.Spent(8_000_000_000L, 9_000_000_000L, 8_000_000_000L, true);
        panel("en").finished(merge);
        assertThat(panel("en").rerunNanos()).isZero();

        panel("en").reran(merge.ownNanos());
        panel("de").finished(merge);
        assertThat(panel("de").rerunNanos()).isEqualTo(merge.ownNanos());

        panel("fr").reran(1_000);
        assertThat(panel("de").rerunNanos()).isEqualTo(1_000);
        assertThat(panel("en").rerunNanos()).isEqualTo(merge.ownNanos());
    }

    @Test
    void oneRebuildIsForgivenAndTwoInARowAreNot() {
        PanelCost shape = panel("en");
        shape.finished(repeat(2));

        shape.finished(build(500));
        assertThat(shape.repeatLane()).isEqualTo(Lane.LIGHT);
        shape.finished(build(500));
        assertThat(shape.repeatLane()).isEqualTo(Lane.LONG_REPEAT);
        shape.finished(repeat(2));
        assertThat(shape.repeatLane()).isEqualTo(Lane.LIGHT);
    }

    @Test
    void aPanelThatIsRepeatedOutlastsAHundredThousandOthers() {
        panel("en").finished(repeat(2));
        for (int i = 0; i < 100_000; i++) {
            panel(i % 1_000 == 0 ? "en" : "other " + i).finished(repeat(2));
        }

        assertThat(panel("en").isKnown()).isTrue();
        assertThat(panel("other 1").isKnown()).isFalse();
    }
}
