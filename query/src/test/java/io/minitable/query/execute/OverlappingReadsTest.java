package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.KeyRange;
import io.minitable.core.Rate;
import io.minitable.core.TableSchema;
import io.minitable.estimate.Refusal;
import io.minitable.estimate.Unsettled;
import io.minitable.planner.Gathering;
import io.minitable.planner.JoinedPlan;
import io.minitable.planner.Plan;
import io.minitable.planner.Read;
import io.minitable.planner.Side;
import io.minitable.query.fetch.Cancellation;
import io.minitable.query.fetch.Feed;
import io.minitable.rpc.memory.CacheBudget;
import io.minitable.sql.fragment.Broadcast;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Table;
import io.minitable.types.batch.RowBatches;
import io.minitable.vector.scan.Lifetime;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Phaser;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Reads that must overlap wait for one another here, so they would hang if they came in turn. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OverlappingReadsTest implements KeptSides.Versions {
    private static final Table.Stored TABLE =
            new Table.Stored("t", 1, TableSchema.of(List.of(Column.of("id", ColumnType.BIGINT)), "id"));

    private final JoinedPlan plan = new JoinedPlan(
            planOf("first", "second"),
            List.of(
                    new Side("cities", new JoinedPlan(planOf("of cities")), null, true),
                    new Side("leaders", new JoinedPlan(planOf("of leaders")), null, false)));
    private final ManualClock clock = new ManualClock();
    private final KeptSides kept = new KeptSides(1 << 20, CacheBudget.unlimited(), new SimpleMeterRegistry(), clock);
    private volatile Supplier<Object> version = () -> 1;

    @Test
    void theReadsOfAPlanAndOfItsSidesRunTogetherAndOnce() {
        var together = new Phaser(3);
        List<String> fetched = new CopyOnWriteArrayList<>();
        try (var reads = new ReadAhead(
                read -> {
                    fetched.add(read.name());
                    together.arriveAndAwaitAdvance();
                    return Feed.of(List.of());
                },
                new Cancellation())) {
            reads.expectUnjoined(plan);
            plan.allReads().stream().skip(1).forEach(read -> reads.fetch(read).close());
        }
        assertThat(fetched).containsExactlyInAnyOrder("of leaders", "first", "second");
    }

    @Test
    void noReadStartsBeforeALaterOneHasPassedItsSpotCheck() {
        var plain = (Read.Partial) planOf("plain").reads().getFirst();
        var thin = new Read.Partial(
                "thin",
                TABLE,
                Rate.WHOLE,
                plain.ranges(),
                plain.fragment(),
                Read.Enough.ALL,
                new Gathering.Filled(List.of(), List.of(), null));
        List<Read> fetched = new CopyOnWriteArrayList<>();
        try (var reads = new ReadAhead(
                read -> {
                    fetched.add(read);
                    throw Refusal.THIN_GROUPS.error();
                },
                new Cancellation())) {
            reads.expect(plain);
            reads.expect(thin);
            assertThatThrownBy(() -> reads.fetch(plain)).isInstanceOf(Unsettled.class);
        }
        assertThat(fetched).containsExactly(thin.with(Read.Enough.NONE));
    }

    @Test
    void aSteadyDimensionIsCheckedWhileItsRowsAreUsed() {
        Map<String, Broadcast> rows = readDimensions();
        assertThat(guess()).isEmpty();
        readDimensions();

        var together = new Phaser(2);
        version = () -> {
            together.arriveAndAwaitAdvance();
            return 1;
        };
        assertThat(guess().orElseThrow().provesRightAfter(guessed -> {
                    together.arriveAndAwaitAdvance();
                    assertThat(guessed).isEqualTo(rows);
                }))
                .isTrue();
    }

    @Test
    void workOnAChangedDimensionIsDroppedWithItsFailure() {
        readDimensions();
        readDimensions();
        assertThatThrownBy(() -> guess().orElseThrow().provesRightAfter(this::fail))
                .isInstanceOf(Sides.Unfit.class);

        for (Consumer<Map<String, Broadcast>> work : List.<Consumer<Map<String, Broadcast>>>of(this::fail, _ -> {})) {
            version = () -> work;
            assertThat(guess().orElseThrow().provesRightAfter(work)).isFalse();
            assertThat(guess()).isEmpty();
            readDimensions();
            assertThat(guess()).isEmpty();
            readDimensions();
        }
    }

    @Test
    void aDimensionInConstantUseIsReadAgainThoughItNeverChanges() {
        Broadcast first = readDimensions().get("cities");
        for (int minute = 1; minute < Lifetime.OF_SIDES.toMinutes(); minute++) {
            clock.advance(Duration.ofMinutes(1));
            assertThat(readDimensions().get("cities")).isSameAs(first);
        }
        clock.advance(Duration.ofMinutes(1));
        assertThat(guess()).isEmpty();
        assertThat(readDimensions().get("cities")).isNotSameAs(first);
    }

    private void fail(Map<String, Broadcast> rows) {
        throw new Sides.Unfit("division by zero in " + rows.keySet());
    }

    private Optional<KeptSides.Guess> guess() {
        return kept.guess(plan, this, new Cancellation());
    }

    private Map<String, Broadcast> readDimensions() {
        return kept.rows(
                plan,
                this,
                _ -> Broadcast.of(List.of(RowBatches.of(List.of("VARCHAR"), List.<Object[]>of(new Object[] {"Oslo"})))),
                new Cancellation());
    }

    private static Plan planOf(String... names) {
        var fragment = new Fragment(List.of(), List.of(), List.of(), true, List.of(), List.of(), null);
        return new Plan(
                List.of(names).stream()
                        .<Read>map(name -> new Read.Partial(
                                name, TABLE, Rate.WHOLE, List.of(KeyRange.ALL), fragment, Read.Enough.ALL, null))
                        .toList(),
                new Relation.Values(List.of(), List.of()));
    }

    @Override
    public boolean isSourceCurrent() {
        return true;
    }

    @Override
    public Object ofSource(Table.Stored table) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Object ofSample(Table.Stored table) {
        return version.get();
    }
}
