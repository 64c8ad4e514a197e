package io.minitable.control.leader;

import io.minitable.control.state.TableTablets;
import io.minitable.core.KeyRange;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Messages;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Takes a step at the tablets of a table until it has succeeded for every key of a range. It counts keys, since tablets split and merge meanwhile:
 * if the tablet that was listed with [a, z) answers for [a, m), then [m, z) is still to do.
 *
 * <p>A few hundred ranges are under way at a time, and no task of the loop is longer for a larger table.
 */
final class TableSweep {
    private static final Duration PAUSE = Duration.ofMillis(100);

    private final Term term;
    private final Loop loop;
    private final long tableId;
    private final Function<TabletDescriptor, CompletableFuture<Optional<TabletDescriptor>>> step;
    private final CompletableFuture<Void> done = new CompletableFuture<>();
    private final SequencedSet<KeyRange> underWay = new LinkedHashSet<>();
    private Optional<KeyRange> notBegun;
    private long progressNanos;

    /** The step completes with the tablet as it was when the step succeeded, or with nothing if it is to be repeated. */
    TableSweep(
            Term term,
            long tableId,
            KeyRange keys,
            Function<TabletDescriptor, CompletableFuture<Optional<TabletDescriptor>>> step) {
        this.term = term;
        this.loop = term.environment().loop();
        this.tableId = tableId;
        this.step = step;
        this.notBegun = Optional.of(keys);
        this.progressNanos = term.nowNanos();
        loop.execute(this::beginMore);
    }

    /** Cancelling it stops the sweep. It never completes if the table is forgotten first. */
    CompletableFuture<Void> done() {
        return done;
    }

    /** When a step last succeeded, or the sweep began. */
    long progressNanos() {
        return progressNanos;
    }

    /** The tablet for which it has waited longest. */
    Optional<TabletDescriptor> slowest() {
        return table().flatMap(table -> underWay.stream().findFirst().map(keys -> tabletOf(table, keys)));
    }

    private Optional<TableTablets> table() {
        return term.directory().table(tableId).filter(_ -> !done.isDone());
    }

    private static TabletDescriptor tabletOf(TableTablets table, KeyRange keys) {
        return table.tabletAt(keys.start()).getTablet();
    }

    private void beginMore() {
        table().ifPresent(table -> {
            while (notBegun.isPresent() && underWay.size() < Survey.TABLETS_PER_TASK) {
                KeyRange rest = notBegun.get();
                KeyRange first = rest.intersection(Messages.range(table.rangeOf(tabletOf(table, rest))))
                        .orElseThrow();
                notBegun = rest.after(first);
                underWay.add(first);
                attempt(first);
            }
        });
        if (notBegun.isEmpty() && underWay.isEmpty()) {
            Futures.complete(done);
        }
    }

    private void attempt(KeyRange keys) {
        table().ifPresent(table -> step.apply(tabletOf(table, keys))
                .thenAcceptAsync(
                        answer -> answer.map(tablet -> Messages.range(tablet.getKeys()))
                                .filter(covered -> covered.contains(keys.start()))
                                .ifPresentOrElse(
                                        covered -> advance(keys, covered),
                                        () -> loop.schedule(PAUSE, () -> attempt(keys))),
                        loop));
    }

    private void advance(KeyRange keys, KeyRange covered) {
        progressNanos = term.nowNanos();
        underWay.remove(keys);
        keys.after(covered).ifPresent(rest -> {
            underWay.add(rest);
            loop.schedule(PAUSE, () -> attempt(rest));
        });
        beginMore();
    }
}
