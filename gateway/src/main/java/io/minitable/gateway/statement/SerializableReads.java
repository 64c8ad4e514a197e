package io.minitable.gateway.statement;

import io.minitable.core.ClusterVersion;
import io.minitable.core.Gate;
import io.minitable.core.SqlState;
import io.minitable.query.execute.ReadSettings;
import io.minitable.query.fetch.BlockSnapshot;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.TemporaryName;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Table;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps SERIALIZABLE for a batch that reads tables after it has written. Its rows take effect later than its snapshot, so what it reads must
 * stay as it is until then.
 */
final class SerializableReads {
    private static final String FEATURE = "a SERIALIZABLE read after a write";

    private SerializableReads() {}

    /** Locks the query's tables, if the transaction is such a one. Even a query of a sample may read the source. Call it before the query takes its snapshot. */
    static void lock(StatementContext context, Relation query, ReadSettings reads) {
        Transaction transaction = context.session().transaction();
        BlockSnapshot snapshot = transaction.snapshot();
        if (!transaction.isSerializable()
                || reads.readAt().isPresent()
                || context.held().due().values().stream()
                        .allMatch(written -> TemporaryName.is(written.table().name()))) {
            return;
        }
        Locks locks = context.held().locks();
        List<Catalog.Table> tables = Trees.scans(query).stream()
                .flatMap(scan -> scan.table() instanceof Table.Stored stored
                        ? Stream.of(context.definitionOf(stored.id(), stored.name()))
                        : Stream.empty())
                .filter(table -> !TemporaryName.is(table.name()) && !locks.hasTable(table.id()))
                .sorted(Comparator.comparing(Catalog.Table::name))
                .toList();
        for (Catalog.Table table : tables) {
            if ((snapshot != null && snapshot.hasBegun()) || table.isHistory()) {
                throw SqlState.FEATURE_NOT_SUPPORTED.error(
                        "at the isolation level SERIALIZABLE, \"" + table.name()
                                + "\" cannot be read at this point after a write",
                        "Nothing was written. Put a COMMIT after the write, or use READ COMMITTED.");
            }
            context.session().require(Privilege.WRITER, FEATURE);
            ClusterVersion version = context.services().cluster().version();
            if (!Gate.TRANSACTION_LOCKS.isOpenAt(version)) {
                throw version.refusalOf(FEATURE, Gate.TRANSACTION_LOCKS.since());
            }
            locks.lockTableToRead(context, table);
        }
    }
}
