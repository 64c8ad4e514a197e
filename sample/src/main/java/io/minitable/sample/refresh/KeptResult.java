package io.minitable.sample.refresh;

import io.minitable.engine.EngineSession;
import io.minitable.protocol.PartialQuery;
import io.minitable.protocol.TimeWindow;
import io.minitable.sample.store.Lineage;
import io.minitable.sample.store.ShardView;
import io.minitable.sample.store.SignedPart;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** The cells of one shape, as of one timestamp. One query at a time has it, from {@link KeptResults#claim} until it closes it. */
public final class KeptResult implements AutoCloseable {
    /** About what a shape and its plan take. */
    static final long EMPTY_BYTES = 8 << 10;

    private final KeptResults owner;
    private final Semaphore turn = new Semaphore(0);
    private volatile Reach reach;
    private long bytes = EMPTY_BYTES;
    private volatile boolean removed;
    private volatile @Nullable Cells cells;
    private @Nullable CellSql sql;
    private @Nullable Lineage lineage;
    private long at;
    private boolean outgrewTheHeap;

    /** Set when the shape has failed or is too large, so that it is scanned until this expires. */
    private boolean givenUp;

    /** The partial result, and whether it took no scan. */
    public record Answer(Partial partial, boolean refreshed) {}

    /** Makes one that its maker has claimed. */
    KeptResult(KeptResults owner, Reach reach) {
        this.owner = owner;
        this.reach = reach;
    }

    /** Brings the cells to the view's timestamp, or builds them. The answer is empty if the caller has to scan. */
    public Optional<Answer> answer(EngineSession session, PartialQuery query, ShardView view, String columns) {
        boolean current =
                lineage != null && lineage.isSameAs(view.lineage()) && lineage.hasChangesAfter(Math.min(at, view.at()));
        if (current && givenUp) {
            return Optional.empty();
        }
        try {
            CellSql planned = sql == null ? CellSql.plan(session, query, view.prototype()) : sql;
            sql = planned;
            Cells kept = cells;
            if (current && kept != null) {
                if (kept.suit(query) && advance(session, kept, query.getWindow(), view, columns)) {
                    Optional<Partial> partial = kept.read(session, query);
                    // A scan clears the doubt about an extreme, but not that about a sum of doubles.
                    if (partial.isPresent() || !planned.totals().hasExtremes()) {
                        return partial.map(found -> new Answer(found, true));
                    }
                }
                outgrewTheHeap |= kept instanceof HeapCells;
            }
            return build(session, planned, query, view, columns)
                    .read(session, query)
                    .map(found -> new Answer(found, false));
        } catch (RuntimeException failure) {
            // Whether the last statement took effect is unknown.
            keep(null);
            throw failure;
        }
    }

    /** Whether its next answer will probably take one small statement at most. */
    public boolean isOnHeap() {
        return cells instanceof HeapCells;
    }

    /** Makes queries of this shape scan, for as long as the view's timestamp is above the floors. */
    public void giveUp(ShardView view) {
        keep(null);
        givenUp = true;
        lineage = view.lineage();
        at = view.at();
    }

    private Cells build(EngineSession session, CellSql planned, PartialQuery query, ShardView view, String columns) {
        lineage = view.lineage();
        at = view.at();
        givenUp = false;
        keep(null);
        var heap = new HeapCells(owner, planned, query);
        if (outgrewTheHeap || !planned.isPlain() || !heap.suit(query) || !owner.hasHeapRoom()) {
            return inTable(session, planned, planned.cellsOf(allRows(planned, view, columns), reach));
        }
        String totalled = new HeapSql(query, planned.totals()).totalled(view.signedParts(columns), reach);
        if (view.storedRows() <= owner.unstagedRows() || (query.getOutputsCount() == 0 && !query.hasWindow())) {
            return fill(session, heap, totalled)
                    ? heap
                    : inTable(session, planned, planned.cellsOfTotalled("(" + totalled + ")"));
        }
        // Where a second scan would be dear, the cells wait in a temporary table until it is known whether they fit.
        session.inTransaction(() -> session.execute("CREATE OR REPLACE TEMP TABLE staged AS " + totalled));
        boolean areFew = session.queryAll("FROM staged LIMIT 1 OFFSET " + HeapCells.MAX_CELLS)
                .isEmpty();
        return areFew && fill(session, heap, "FROM staged")
                ? heap
                : inTable(session, planned, planned.cellsOfTotalled("staged"));
    }

    /** An extreme would be in doubt from the start if its cells began with rows taken away. */
    private static SignedPart allRows(CellSql planned, ShardView view, String columns) {
        return SignedPart.of(
                planned.totals().hasExtremes()
                        ? "(SELECT 1::BIGINT AS _sign, " + columns + " FROM " + view.liveRows(columns) + ")"
                        : view.signedRows(columns));
    }

    private boolean fill(EngineSession session, HeapCells heap, String totalled) {
        keep(heap);
        session.begin();
        try {
            return heap.fill(session, totalled, reach);
        } finally {
            session.rollBack();
        }
    }

    private Cells inTable(EngineSession session, CellSql planned, String select) {
        keep(null);
        var table = new TableCells(owner, planned, session, select);
        keep(table);
        return table;
    }

    private boolean advance(EngineSession session, Cells kept, TimeWindow window, ShardView view, String columns) {
        Optional<SignedPart> changes = view.changesSince(at, columns);
        long micros = Math.abs(view.at() - at);
        at = view.at();
        if (changes.isEmpty()) {
            return true;
        }
        reach = reach.movedTo(window);
        return kept.advance(session, new Cells.Changes(changes.get(), micros, window, reach));
    }

    private void keep(@Nullable Cells newer) {
        Cells older = cells;
        cells = newer;
        if (older != null) {
            older.drop();
        }
    }

    private void resize() {
        Cells kept = cells;
        long before = bytes;
        bytes = EMPTY_BYTES + (kept == null ? 0 : kept.bytes());
        owner.account(bytes - before);
    }

    boolean covers(TimeWindow window) {
        return !removed && reach.covers(window);
    }

    boolean hasCells() {
        return cells != null;
    }

    Semaphore turn() {
        return turn;
    }

    /** Frees it for good if no query has it, and no query can use it again. */
    boolean removeIfExpired() {
        if (!turn.tryAcquire()) {
            return false;
        }
        if (lineage == null || !lineage.hasChangesAfter(at)) {
            keep(null);
            owner.account(-bytes);
            removed = true;
        }
        turn.release();
        return removed;
    }

    /** Lets the next query have it. The statement that reads the answer must have begun. */
    @Override
    public void close() {
        resize();
        if (cells != null && !owner.mayKeep(bytes)) {
            keep(null);
            resize();
            givenUp = true;
        }
        turn.release();
    }
}
