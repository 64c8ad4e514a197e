package io.minitable.gateway.statement;

import io.minitable.protocol.ViewDescriptor;
import io.minitable.rpc.cluster.Catalog;

/** The OIDs by which clients know users' tables. */
public final class TableOids {
    private static final long FIRST = 16_384;

    /** One each for the table, its index and its constraint. */
    private static final long PER_TABLE = 3;

    private TableOids() {}

    public static long of(ViewDescriptor view) {
        return FIRST + PER_TABLE * view.getOrdinal();
    }

    public static long of(Catalog.Table table) {
        long ordinal = table.descriptor().getOrdinal();
        return FIRST + PER_TABLE * (ordinal == 0 ? table.id() : ordinal);
    }
}
