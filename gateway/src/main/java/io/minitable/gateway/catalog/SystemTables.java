package io.minitable.gateway.catalog;

import io.minitable.sql.syntax.Name;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** All the system tables. */
final class SystemTables {
    static final List<SystemTable> ALL = Stream.of(
                    PgRelations.TABLES,
                    PgTypes.TABLES,
                    PgServer.TABLES,
                    SessionTables.TABLES,
                    List.of(SettingsTable.TABLE),
                    AbsentTables.TABLES,
                    InformationSchema.TABLES,
                    ClusterTables.TABLES)
            .flatMap(List::stream)
            .toList();

    static final Map<Name, SystemTable> BY_NAME =
            ALL.stream().collect(Collectors.toUnmodifiableMap(SystemTable::name, table -> table));

    private SystemTables() {}
}
