package io.minitable.rpc.cluster;

import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.TableDescriptor;
import io.minitable.rpc.Messages;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** One version of the catalog, indexed for look-up. Immutable. */
public final class Catalog {
    public static final Catalog EMPTY = new Catalog(CatalogState.getDefaultInstance());

    private final CatalogState state;
    private final Map<Long, Table> byId = new LinkedHashMap<>();
    private final Map<String, Table> byName = new HashMap<>();

    /** A table's descriptor, with its schema decoded. */
    public record Table(TableDescriptor descriptor, TableSchema schema) {
        public static Table of(TableDescriptor descriptor) {
            return new Table(descriptor, Messages.schema(descriptor.getSchema()));
        }

        public long id() {
            return descriptor.getId();
        }

        public String name() {
            return descriptor.getName();
        }

        /** The rates of its samples, ready or not, smallest first. */
        public List<Rate> sampleRates() {
            return descriptor.getSampleRatesList().stream().map(Rate::parse).toList();
        }
    }

    public Catalog(CatalogState state) {
        this.state = state;
        for (TableDescriptor descriptor : state.getTablesList()) {
            Table table = Table.of(descriptor);
            byId.put(table.id(), table);
            byName.put(table.name(), table);
        }
    }

    public CatalogState state() {
        return state;
    }

    public long version() {
        return state.getVersion();
    }

    public Collection<Table> tables() {
        return Collections.unmodifiableCollection(byId.values());
    }

    public Optional<Table> table(long id) {
        return Optional.ofNullable(byId.get(id));
    }

    public Optional<Table> table(String name) {
        return Optional.ofNullable(byName.get(name));
    }

    public Table requireTable(String name) {
        return table(name)
                .orElseThrow(() -> SqlState.UNDEFINED_TABLE.error("relation \"" + name + "\" does not exist"));
    }
}
