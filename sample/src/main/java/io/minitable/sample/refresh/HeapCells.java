package io.minitable.sample.refresh;

import io.minitable.core.Micros;
import io.minitable.engine.EngineSession;
import io.minitable.engine.ResultCursor;
import io.minitable.protocol.PartialQuery;
import io.minitable.sample.store.SignedPart;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Cells of counts and sums, in Java's heap. Planning a statement costs DuckDB more than a minute of changes does, and with
 * these a refresh is one statement that writes nothing, or none if no row has changed. DuckDB still evaluates every
 * expression: this only adds whole numbers and decimals.
 */
final class HeapCells implements Cells {
    /** An answer is sent as one page, which takes about a sixth as much as its cells do. */
    private static final long MAX_BYTES = 8 << 20;

    /** About as many as fit. More would also take longer to fetch into Java than to group in DuckDB. */
    static final long MAX_CELLS = 40_000;

    /** Changes are listed instead of totalled if this many are expected, and unless there turn out to be the next. */
    private static final int FEW_ROWS = 500;

    private static final int MAX_LISTED_ROWS = 2000;

    private final KeptResults owner;
    private final CellSql sql;
    private final HeapSql statements;
    private final WindowTotals cells;
    private final int groupCount;
    private final int signColumn;
    private long accountedBytes;

    /** The signed rows that refreshes have added, and the time that those span, which tell how many to expect. */
    private long changedRows;

    private long changedMicros;

    /** Makes empty cells for the shape and the window of a query. */
    HeapCells(KeptResults owner, CellSql sql, PartialQuery query) {
        this.owner = owner;
        this.sql = sql;
        this.statements = new HeapSql(query, sql.totals());
        this.cells = new WindowTotals(query.getWindow());
        this.groupCount = query.getOutputsCount();
        this.signColumn = groupCount + (query.hasWindow() ? 1 : 0);
    }

    /** Finishing needs the rows in DuckDB, which is worth it only for a few of them. */
    @Override
    public boolean suit(PartialQuery query) {
        return (query.getFinish().isEmpty() || query.getCutCase() != PartialQuery.CutCase.CUT_NOT_SET)
                && (!query.hasOnlyGroups()
                        || query.getOnlyGroups()
                                .getTypesList()
                                .equals(sql.resultTypes().subList(0, groupCount)));
    }

    /** Adds the result of {@link HeapSql#totalled} for all rows. Returns false, and is of no more use, if it does not fit. */
    boolean fill(EngineSession session, String totalled, Reach reach) {
        boolean fits = addTotalled(session, totalled, reach);
        changedRows = 0;
        return fits;
    }

    @Override
    public boolean advance(EngineSession session, Changes changes) {
        Reach reach = changes.reach();
        cells.moveTo(changes.window());
        cells.narrowTo(reach);
        boolean areFew = (double) changedRows * changes.micros() <= (double) FEW_ROWS * changedMicros;
        changedMicros += changes.micros();
        Optional<List<@Nullable Object[]>> few = areFew ? list(session, changes.rows(), reach) : Optional.empty();
        return few.isPresent()
                ? few.get().stream().allMatch(row -> add(row, reach))
                : addTotalled(session, statements.totalled(List.of(changes.rows()), reach), reach);
    }

    private Optional<List<@Nullable Object[]>> list(EngineSession session, SignedPart changes, Reach reach) {
        List<@Nullable Object[]> listed = new ArrayList<>();
        long listedBytes = 0;
        try (ResultCursor rows = session.query(statements.listed(changes, reach))) {
            for (var row = rows.next(); row != null; row = rows.next()) {
                listedBytes += GroupTotals.bytesOf(groupOf(row), totalsOf(row));
                if (listed.size() == MAX_LISTED_ROWS || listedBytes > MAX_BYTES) {
                    return Optional.empty();
                }
                listed.add(row);
            }
        }
        return Optional.of(listed);
    }

    private boolean addTotalled(EngineSession session, String totalled, Reach reach) {
        try (ResultCursor rows = session.query(totalled)) {
            for (var row = rows.next(); row != null; row = rows.next()) {
                if (!add(row, reach)) {
                    return false;
                }
            }
        }
        return true;
    }

    private boolean add(@Nullable Object[] row, Reach reach) {
        Number[] totals = totalsOf(row);
        Long time = signColumn > groupCount ? micros(row[groupCount]) : null;
        boolean isRemoved = ((Number) Objects.requireNonNull(row[signColumn])).longValue() < 0;
        cells.add(
                groupOf(row),
                time == null || WindowTotals.contains(reach.inner(), time) ? null : time,
                totals,
                isRemoved);
        changedRows += totals[0].longValue();
        return fits();
    }

    private List<@Nullable Object> groupOf(@Nullable Object[] row) {
        return Arrays.asList(Arrays.copyOf(row, groupCount));
    }

    private Number[] totalsOf(@Nullable Object[] row) {
        var totals = new Number[row.length - signColumn - 1];
        // A sum of no values is NULL. Its count says so, and here it is a zero that adds to any type.
        Arrays.setAll(totals, i -> row[signColumn + 1 + i] instanceof Number total ? total : (Number) 0L);
        return totals;
    }

    /** An infinite time has passed the filter only if the window is open on that side, and so needs no edge. */
    private static @Nullable Long micros(@Nullable Object time) {
        if (time instanceof LocalDateTime local) {
            boolean isInfinite = local.equals(LocalDateTime.MAX) || local.equals(LocalDateTime.MIN);
            return isInfinite ? null : Micros.of(local.toInstant(ZoneOffset.UTC));
        }
        return (Long) time;
    }

    /** Counts what the cells take against the heap's budget. */
    private boolean fits() {
        long grownBytes = cells.bytes() - accountedBytes;
        accountedBytes += grownBytes;
        return grownBytes == 0 || (owner.accountHeap(grownBytes) && accountedBytes <= MAX_BYTES);
    }

    @Override
    public Optional<Partial> read(EngineSession session, PartialQuery query) {
        cells.moveTo(query.getWindow());
        // Whether they still fit is left to the next changes: a move only repeats groups that the edges have.
        boolean _ = fits();
        return !sql.totals().doubts().isEmpty() && isInDoubt()
                ? Optional.empty()
                : Optional.of(new Partial.Ready(new HeapAnswer(query, sql, cells.within()).rows()));
    }

    private boolean isInDoubt() {
        return sql.totals().additives().stream()
                .anyMatch(result -> cells.within().groups().values().stream().anyMatch(result::isInDoubt));
    }

    @Override
    public long bytes() {
        return accountedBytes;
    }

    @Override
    public void drop() {
        boolean _ = owner.accountHeap(-accountedBytes);
    }
}
