package io.minitable.tablet.server;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Lists;
import io.minitable.core.CellSet;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.ColumnsMark;
import io.minitable.protocol.KnownColumns;
import io.minitable.protocol.SchemaDescriptor;
import io.minitable.protocol.TabletRecord;
import io.minitable.protocol.WriteRequest;
import io.minitable.rpc.ColumnMarks;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import java.util.List;
import java.util.Optional;

/**
 * What a leader knows of its table's columns. A node forgets its catalog when it stops, and takes writes before the controllers
 * are back, so each tablet keeps the columns of an altered table in its own record.
 */
public final class TableColumns {
    /** By identity, so that generated columns are not compiled for each request. */
    private static final LoadingCache<SchemaDescriptor, TableSchema> DECODED =
            CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(Messages::schema));

    private static final LoadingCache<SchemaDescriptor, ColumnMarks> MARKS =
            CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(ColumnMarks::new));

    private TableColumns() {}

    /** The newer of the catalog's and the tablet's. */
    static Optional<TableSchema> of(TabletRecord tablet, Catalog catalog) {
        return listed(tablet, catalog)
                .map(Catalog.Table::schema)
                .or(() -> Optional.of(tablet)
                        .filter(TabletRecord::hasColumns)
                        .map(record -> DECODED.getUnchecked(record.getColumns().getSchema())));
    }

    /** Whether those show that the cluster has forgotten one of a client's columns. */
    static boolean contradict(ColumnsMark mark, TabletRecord tablet, Catalog catalog) {
        long version = listed(tablet, catalog).isPresent()
                ? catalog.version()
                : tablet.getColumns().getCatalogVersion();
        return marks(tablet, catalog).contradict(mark, version);
    }

    private static ColumnMarks marks(TabletRecord tablet, Catalog catalog) {
        return MARKS.getUnchecked(listed(tablet, catalog)
                .map(table -> table.descriptor().getSchema())
                .orElse(tablet.getColumns().getSchema()));
    }

    /**
     * Whether a write is for a column that the cluster has forgotten, or would clear one that a rollback has brought back. A tablet is fenced
     * from before a drop until it has logged that, so while it takes writes it has missed none. Fails with 53000, after which writers try
     * again, while the server cannot tell: a column that it has not heard of may be new, or may never come.
     */
    static boolean refuse(ColumnsMark mark, TabletRecord tablet, Catalog catalog) {
        if (contradict(mark, tablet, catalog)) {
            return true;
        }
        TableSchema columns = of(tablet, catalog).orElse(null);
        var dropped = new CellSet(mark.getDroppedCells());
        if (marks(tablet, catalog).areFewerThan(mark) || (columns == null && !dropped.isEmpty())) {
            throw SqlState.OVERLOADED.error(
                    "the tablet's server has not yet heard which columns the table has",
                    "Nothing was written. Check that most of the controllers are up, and try again.");
        }
        return columns != null && columns.keepsAnyOf(dropped);
    }

    /** The version of the catalog that last renamed the table, or 0. A tablet is fenced from before a rename until it has logged that. */
    public static long renamedVersion(TabletRecord tablet, Catalog catalog) {
        return listed(tablet, catalog)
                .map(table -> table.descriptor().getRenamedVersion())
                .orElse(tablet.getColumns().getRenamedVersion());
    }

    /** Of the same version: the generated columns that are about to be added, each time with the key's. */
    static List<TableSchema> keyChecks(TabletRecord tablet, Catalog catalog) {
        return Lists.transform(
                listed(tablet, catalog)
                        .map(table -> table.descriptor().getKeyChecksList())
                        .orElse(tablet.getColumns().getKeyChecksList()),
                check -> DECODED.getUnchecked(check.getSchema()));
    }

    /** Marks a request as checked by the columns {@link #of} these two. It may wait for its place in the log while they change. */
    public static WriteRequest stamped(WriteRequest request, TabletRecord tablet, Catalog catalog) {
        return request.toBuilder()
                .setScreenedVersion(
                        Math.max(catalog.version(), tablet.getColumns().getCatalogVersion()))
                .build();
    }

    /** What the tablet should put in its log, if the table has been altered since it last did. */
    static Optional<KnownColumns> change(TabletRecord tablet, Catalog catalog) {
        return listed(tablet, catalog)
                .map(Catalog.Table::descriptor)
                .filter(table ->
                        table.getAlteredVersion() != tablet.getColumns().getAlteredVersion())
                .map(table -> KnownColumns.newBuilder()
                        .setCatalogVersion(catalog.version())
                        .setAlteredVersion(table.getAlteredVersion())
                        .setRenamedVersion(table.getRenamedVersion())
                        .setSchema(table.getSchema())
                        .addAllKeyChecks(table.getKeyChecksList())
                        .build())
                .filter(columns ->
                        columns.getCatalogVersion() > tablet.getColumns().getCatalogVersion());
    }

    private static Optional<Catalog.Table> listed(TabletRecord tablet, Catalog catalog) {
        return catalog.table(tablet.getTableId())
                .filter(_ -> catalog.version() >= tablet.getColumns().getCatalogVersion());
    }
}
