package io.minitable.gateway.statement;

import io.minitable.core.Column;
import io.minitable.core.SqlState;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.bind.Namespace;
import io.minitable.sql.syntax.Name;
import io.minitable.sql.tree.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What names mean in one {@code REPEATABLE READ} block, whose rows are those of its first read. DDL does not wait for the
 * block, so a name that has come to mean something else since then is refused. A table keeps the columns with which the block first read it.
 */
final class BlockDefinitions {
    private final Map<Long, Table.Stored> read = new HashMap<>();

    /** The catalog of the block's first read. */
    private @Nullable Catalog first;

    private @Nullable Checked latest;

    /** The names for one attempt at a statement, given what they mean in this catalog. */
    Namespace check(Namespace names, Catalog catalog, boolean readsSamples) {
        latest = new Checked(names, catalog, readsSamples);
        return latest;
    }

    /** Notes that the latest attempt has read its tables. One that failed sooner may have had too old a catalog. */
    void keepLatest() {
        if (latest != null && !latest.named.isEmpty()) {
            first = first == null ? latest.catalog : first;
            read.putAll(latest.named);
        }
    }

    private Table.Stored asFirstRead(Table.Stored table) {
        if (first != null) {
            requireSame(
                    table.name(),
                    first.views().named(table.name()).isEmpty()
                            && first.table(table.name()).stream().allMatch(then -> then.id() == table.id())
                            && first.table(table.id()).stream()
                                    .allMatch(then -> keeps(then.schema().columns(), table)));
        }
        Table.Stored earlier = read.getOrDefault(table.id(), table);
        requireSame(table.name(), keeps(earlier.schema().columns(), table));
        return new Table.Stored(table.name(), table.id(), earlier.schema(), table.by(), table.isHistory());
    }

    /** Whether none of the columns has been dropped or renamed. Either changes the name at its position. */
    private static boolean keeps(List<Column> columns, Table.Stored table) {
        List<Column> now = table.schema().columns();
        return columns.size() <= now.size()
                && IntStream.range(0, columns.size())
                        .allMatch(position -> columns.get(position)
                                .name()
                                .equals(now.get(position).name()));
    }

    private static boolean hasSample(Catalog catalog, Table.Stored table) {
        return catalog.table(table.id())
                .filter(known -> !known.samples().isEmpty())
                .isPresent();
    }

    private static void requireSame(String relation, boolean isSame) {
        if (!isSame) {
            throw SqlState.SERIALIZATION_FAILURE.error(
                    "the definition or a sample of \"" + relation
                            + "\" has changed since this transaction's first read",
                    "Start the transaction again.");
        }
    }

    private final class Checked extends ForwardingNamespace {
        private final Catalog catalog;
        private final boolean readsSamples;
        private final Map<Long, Table.Stored> named = new HashMap<>();

        Checked(Namespace names, Catalog catalog, boolean readsSamples) {
            super(names);
            this.readsSamples = readsSamples;
            this.catalog = catalog;
        }

        @Override
        public Optional<Table> table(Name name) {
            return super.table(name)
                    .map(table -> table instanceof Table.Stored stored
                            ? named.computeIfAbsent(stored.id(), _ -> check(stored))
                            : table);
        }

        /** A table that has lost its last sample would be read from the source, which is ahead of the block's watermark. */
        private Table.Stored check(Table.Stored table) {
            if (readsSamples && first != null) {
                requireSame(table.name(), hasSample(catalog, table) || !hasSample(first, table));
            }
            return asFirstRead(table);
        }

        @Override
        public Optional<ViewDescriptor> view(Name name) {
            Optional<ViewDescriptor> view = super.view(name);
            if (view.isPresent() && first != null) {
                requireSame(
                        name.name(),
                        first.table(name.name()).isEmpty()
                                && first.views().named(name.name()).stream().allMatch(view.get()::equals));
            }
            return view;
        }
    }
}
