package io.minitable.sample.refresh;

import static java.util.Objects.requireNonNull;

import io.minitable.engine.EngineSession;
import io.minitable.engine.TableName;
import io.minitable.protocol.Leaders;
import io.minitable.protocol.PartialQuery;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Cells in a DuckDB table, which can be many and of any type. New ones are appended, and merged now and then. */
final class TableCells implements Cells {
    /** About what DuckDB takes for a table with a few rows. */
    static final long EMPTY_BYTES = 64 << 10;

    private final KeptResults owner;
    private final CellSql sql;
    private TableName table;
    private long count;
    private long compactCount;
    private long bytesPerCell = Long.BYTES * 8L;
    private @Nullable Contenders contenders;

    /** Stores the cells that a statement selects. */
    TableCells(KeptResults owner, CellSql sql, EngineSession session, String select) {
        this.owner = owner;
        this.sql = sql;
        this.table = store(session, select);
    }

    private TableName store(EngineSession session, String select) {
        TableName created = owner.newTableName();
        try {
            // Planned and run at one snapshot, for the reason given at EngineSession.querySnapshot.
            session.inTransaction(() -> session.execute("CREATE TABLE " + created + " AS " + select));
            var size = session.queryAll(sql.size(created.toString())).getFirst();
            count = (Long) requireNonNull(size[0]);
            compactCount = count;
            bytesPerCell = count == 0 ? bytesPerCell : Math.ceilDiv((Long) requireNonNull(size[1]), count);
            return created;
        } catch (RuntimeException failure) {
            owner.dropLater(created);
            throw failure;
        }
    }

    @Override
    public boolean suit(PartialQuery query) {
        return true;
    }

    @Override
    public boolean advance(EngineSession session, Changes changes) {
        Reach reach = changes.reach();
        count += session.execute("INSERT INTO " + table + " " + sql.cellsOf(changes.rows(), reach));
        if (count > compactCount * 3 / 2 + owner.spareCells()) {
            owner.countCompaction();
            TableName previous = table;
            table = store(session, sql.compacted(previous.toString(), reach));
            owner.dropLater(previous);
        }
        return true;
    }

    @Override
    public Optional<Partial> read(EngineSession session, PartialQuery query) {
        String cells = table.toString();
        if (sql.doubt(cells, query.getWindow())
                .filter(doubt -> !session.queryAll(doubt).isEmpty())
                .isPresent()) {
            return Optional.empty();
        }
        return Optional.of(new Partial.Pending(
                !query.hasWindow() && compactCount > owner.spareCells()
                        ? answerByJoin(session, query)
                        : sql.answer(cells, query.getWindow())));
    }

    private String answerByJoin(EngineSession session, PartialQuery query) {
        String merged = "(FROM " + table + " WHERE rowid < " + compactCount + ")";
        String later = sql.byGroup("(FROM " + table + " WHERE rowid >= " + compactCount + ")");
        return contending(session, query)
                .map(contending -> sql.answerByJoin("(FROM " + merged + " WHERE " + contending + ")", "LEFT", later))
                .orElseGet(() -> sql.answerByJoin(merged, "FULL", later));
    }

    private Optional<String> contending(EngineSession session, PartialQuery query) {
        Leaders leaders = query.hasLeaders() ? query.getLeaders() : query.getFinishNeeds();
        Optional<Totals.Stored> stored = leaders.getCount() == 0
                ? Optional.empty()
                : sql.totals().stored(leaders.getColumn() - query.getOutputsCount());
        // Without later cells there is no join to save, and a panel that is asked only once pays nothing.
        if (stored.isEmpty() || count == compactCount) {
            return Optional.empty();
        }
        if (contenders == null || !contenders.areFor(table, leaders)) {
            contenders = new Contenders(session, sql, table, compactCount, leaders, stored.get());
        }
        return contenders.condition(session, count);
    }

    @Override
    public long bytes() {
        return EMPTY_BYTES + count * bytesPerCell;
    }

    @Override
    public void drop() {
        owner.dropLater(table);
    }
}
