package io.minitable.vector.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.base.Ticker;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.fragment.Shape;
import io.minitable.vector.block.ShardView;
import io.minitable.vector.block.Slice;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The groups of an aggregate, before its {@code HAVING} and its top. */
final class KeptGroups extends Kept<Groups> {
    private final WideCodes wideCodes;

    /** If not null, only these are kept. */
    private final @Nullable Leaders leaders;

    /** Until when the groups are taken to be too many to keep, if they were. */
    private volatile @Nullable Long tooManyUntilNanos;

    KeptGroups(Shape shape, WideCodes wideCodes, @Nullable Leaders leaders, Ticker clock) {
        super(shape, clock);
        this.leaders = leaders;
        this.wideCodes = wideCodes;
    }

    boolean areTooMany() {
        Long until = tooManyUntilNanos;
        return until != null && System.nanoTime() - until < 0;
    }

    void noteTooMany() {
        tooManyUntilNanos = System.nanoTime() + Duration.ofHours(1).toNanos();
        forget();
    }

    /** Mending can take long, and is done once the groups are kept again, so that a cancel only puts it off. */
    @Override
    Groups get(Scan scan, Shape wanted, ShardView view, Consumer<Rescan.Reason> onScan) {
        if (areTooMany()) {
            throw new GroupLimit.Exceeded();
        }
        Groups groups = super.get(scan, wanted, view, onScan);
        Mending.mend(groups, scan, view);
        return groups;
    }

    /** Gateways build on these groups, so a row must leave them with the values that it came with. */
    @Override
    long digest(Scan scan, ShardView view, long at) {
        return scan.digest(shape().fragment(), view, at);
    }

    @Override
    Groups build(Scan scan, Fragment fragment, ShardView view) {
        try {
            return leaders == null
                    ? scan.aggregate(fragment, view, wideCodes, null)
                    : leaders.find(scan, fragment, view, wideCodes);
        } catch (GroupLimit.Exceeded tooMany) {
            noteTooMany();
            throw tooMany;
        }
    }

    @Override
    void refresh(Groups groups, Scan scan, Move move, ShardView view) {
        if (!groups.areReadable()) {
            throw new Rescan(Rescan.Reason.HISTORY);
        }
        GroupLayout after = move.layoutAfter(groups.layout());
        if (leaders != null && (move.shifts() || leaders.rank(move.to()) == null)) {
            throw new Rescan(Rescan.Reason.WORN);
        }
        scan.finishing(() -> apply(groups, after, scan, move));
        if (!groups.isWorthKeeping() || (leaders != null && !leaders.stillLead(groups, scan))) {
            throw new Rescan(Rescan.Reason.WORN);
        }
    }

    /** States take all their new rows before they lose any, and are shifted to the parameters of the rows that they are given. */
    private void apply(Groups groups, GroupLayout after, Scan scan, Move move) {
        List<Slice> leaving = Stream.concat(move.changes().removed().stream(), move.crossing().stream())
                .toList();
        long changedRows = Stream.concat(move.changes().added().stream(), leaving.stream())
                .mapToLong(Slice::maxRows)
                .sum();
        // An index starts empty, and pays only if a group has many of the rows.
        long expectedRows = changedRows > 8L * groups.size() ? changedRows : 0;
        Supplier<Scan.Worker<Aggregator>> old =
                Suppliers.memoize(() -> worker(scan, groups, groups.layout(), expectedRows, 1));
        List<List<BigDecimal>> shifts = move.drift().shifts();

        move.changes().added().forEach(slice -> old.get().run(slice, Condition.ALWAYS));
        if (!move.crossing().isEmpty()) {
            groups.shift(shifts, 1);
            Scan.Worker<Aggregator> entering = worker(scan, groups, after, expectedRows, 1);
            move.crossing().forEach(slice -> entering.run(slice, Condition.ALWAYS));
            groups.shift(shifts, -1);
        }
        if (!leaving.isEmpty()) {
            Scan.Worker<Aggregator> remover =
                    leaders == null ? old.get() : worker(scan, groups, groups.layout(), expectedRows, -1);
            remover.sink().setRemoving();
            leaving.forEach(slice -> remover.run(slice, Condition.ALWAYS));
        }
        groups.shift(shifts, 1);
        groups.settle(after);
    }

    private Scan.Worker<Aggregator> worker(Scan scan, Groups groups, GroupLayout layout, long expectedRows, int sign) {
        var compiler = new Compiler();
        Scan.Worker<Aggregator> worker = scan.worker(
                compiler,
                layout.fragment().filter(),
                layout.fragment().steps(),
                new Aggregator(compiler, groups, layout, expectedRows));
        if (leaders != null) {
            PartialAggregate rank = requireNonNull(leaders.rank(layout.fragment()));
            worker.sink()
                    .keepBy(requireNonNull(groups.outsiders())
                            .noting(compiler, layout.fragment().outputs(), rank, sign));
        }
        worker.chargeOnlyGrowth();
        return worker;
    }

    @Override
    void trim(Groups groups) {
        groups.trim();
    }

    @Override
    long sizeBytes(Groups groups) {
        return groups.sizeBytes() + groups.poolBytes();
    }
}
