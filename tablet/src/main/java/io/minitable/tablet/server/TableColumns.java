package io.minitable.tablet.server;

import io.minitable.core.TableSchema;
import io.minitable.protocol.KnownColumns;
import io.minitable.protocol.TabletRecord;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import java.util.Optional;

/**
 * What a leader knows of its table's columns. A node forgets its catalog when it stops, and takes writes before the controllers
 * are back, so each tablet keeps the columns of an altered table in its own record.
 */
final class TableColumns {
    private TableColumns() {}

    /** The newer of the catalog's and the tablet's. */
    static Optional<TableSchema> of(TabletRecord tablet, Catalog catalog) {
        return listed(tablet, catalog)
                .map(Catalog.Table::schema)
                .or(() -> Optional.of(tablet)
                        .filter(TabletRecord::hasColumns)
                        .map(record -> Messages.schema(record.getColumns().getSchema())));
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
                        .setSchema(table.getSchema())
                        .build())
                .filter(columns ->
                        columns.getCatalogVersion() > tablet.getColumns().getCatalogVersion());
    }

    private static Optional<Catalog.Table> listed(TabletRecord tablet, Catalog catalog) {
        return catalog.table(tablet.getTableId())
                .filter(_ -> catalog.version() >= tablet.getColumns().getCatalogVersion());
    }
}
