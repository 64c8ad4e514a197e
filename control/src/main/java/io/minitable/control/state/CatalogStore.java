package io.minitable.control.state;

import com.google.protobuf.MessageLite;
import io.minitable.control.plugin.CatalogEditor;
import io.minitable.core.SqlState;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.SqlRole;
import io.minitable.protocol.TableDescriptor;
import io.minitable.rpc.cluster.Catalog;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** The replicated catalog, and the counter that all ids come from. */
final class CatalogStore implements CatalogEditor {
    /** The catalog travels whole to every node. */
    private static final int MAX_CATALOG_BYTES = 8 << 20;

    private Catalog catalog =
            new Catalog(CatalogState.newBuilder().setVersion(1).build());
    private long nextId = 1;

    @Override
    public Catalog catalog() {
        return catalog;
    }

    @Override
    public long nextId() {
        return nextId++;
    }

    long peekNextId() {
        return nextId;
    }

    @Override
    public void put(TableDescriptor table) {
        List<TableDescriptor> tables = new ArrayList<>(catalog.state().getTablesList());
        tables.removeIf(other -> other.getName().equals(table.getName()));
        tables.add(table);
        tables.sort(Comparator.comparing(TableDescriptor::getName));
        publish(catalog.state().toBuilder().clearTables().addAllTables(tables));
    }

    void remove(TableDescriptor table) {
        publish(catalog.state().toBuilder()
                .removeTables(catalog.state().getTablesList().indexOf(table)));
    }

    void setRoles(Collection<SqlRole> roles) {
        publish(catalog.state().toBuilder().clearRoles().addAllRoles(roles));
    }

    void requireRoomFor(MessageLite addition) {
        if (catalog.state().getSerializedSize() + addition.getSerializedSize() > MAX_CATALOG_BYTES) {
            throw SqlState.LIMIT_EXCEEDED.error(
                    "the catalog would exceed its limit of " + (MAX_CATALOG_BYTES >> 20) + " MiB",
                    "Drop the tables and roles that are no longer needed.");
        }
    }

    /** Moves the id counter and the version past any that a lost part of the log may have given out. */
    void skip(long count) {
        nextId += count;
        catalog = new Catalog(catalog.state().toBuilder()
                .setVersion(catalog.version() + count)
                .build());
    }

    void restore(CatalogState state, long restoredNextId) {
        catalog = new Catalog(state);
        nextId = restoredNextId;
    }

    private void publish(CatalogState.Builder next) {
        if (!next.build().equals(catalog.state())) {
            catalog = new Catalog(next.setVersion(catalog.version() + 1).build());
        }
    }
}
