package io.minitable.sample.query;

import io.minitable.core.ColumnType;
import io.minitable.core.SqlState;
import io.minitable.duckdb.emit.FragmentSql;
import io.minitable.duckdb.worker.WorkerSession;
import io.minitable.protocol.WorkerPage;
import io.minitable.scheduling.PageSource;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.function.Sql;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.vector.block.Block;
import io.minitable.vector.block.BlockRows;
import io.minitable.vector.block.ShardView;
import io.minitable.vector.scan.ScanExecutor;
import java.util.List;

/** Answers any fragment, by feeding the visible rows of the columns that it reads to DuckDB in a worker process. */
final class FallbackQuery {
    /** DuckDB needs up to 2 kB of uncounted memory to plan a character, and cannot always be interrupted meanwhile. */
    private static final int MAX_CODE_CHARACTERS = 256 << 10;

    private FallbackQuery() {}

    /** The session gives the later pages, while the view is open. */
    static WorkerPage firstPage(WorkerSession session, Fragment fragment, ShardView view) {
        List<Variable> read =
                fragment.columnsRead().isEmpty() ? List.of(Columns.COMMIT_TIMESTAMP) : fragment.columnsRead();
        List<BlockRows.Field> fields =
                read.stream().map(column -> field(column, view)).toList();
        return session.isolating(() -> {
            FragmentSql.loadSides(fragment, session::load);
            String sql = FragmentSql.select(
                    fragment, session.scan(BlockRows.scan(ScanExecutor.slicesToRead(fragment, view), fields)));
            if (sql.length() > MAX_CODE_CHARACTERS && Sql.codeLength(sql) > MAX_CODE_CHARACTERS) {
                throw new SqlState("54001")
                        .error(
                                "statement is too complex to run on a sample",
                                "Write long chains of conditions as IN lists of constants, or join to a table.");
            }
            return session.query(sql, PageSource.PAGE_BYTES);
        });
    }

    private static BlockRows.Field field(Variable column, ShardView view) {
        if (Columns.isStored(column)) {
            ColumnType type = view.schema().columns().get(column.id()).type();
            return BlockRows.Field.stored(Columns.name(column), type, column.id());
        }
        int columnId = column.equals(Columns.HASH) ? Block.HASH : Block.COMMIT_TIMESTAMP;
        return BlockRows.Field.stored(Columns.name(column), ColumnType.BIGINT, columnId);
    }
}
