package io.minitable.control.state;

import com.google.common.collect.Streams;
import io.minitable.core.SqlState;
import io.minitable.protocol.AlterTable;
import io.minitable.protocol.CatalogChange;
import io.minitable.protocol.DropViews;
import io.minitable.protocol.Issuer;
import io.minitable.protocol.Owner;
import io.minitable.protocol.Rename;
import io.minitable.protocol.SchemaDescriptor;
import io.minitable.protocol.SqlRole;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.TemporaryName;
import java.util.List;
import java.util.Optional;

/**
 * What a user who is no admin may do to tables and views: make them, if that was granted or they are temporary, and change their own. A
 * gateway asks first, and the controllers again, since a name may have passed to another's table meanwhile.
 */
public record Ownership(Catalog catalog, Owner user) {
    public static Owner ownerFor(SqlRole role) {
        return Owner.newBuilder()
                .setName(role.getName())
                .setRoleId(role.getId())
                .build();
    }

    static Owner ownerFor(Issuer issuer) {
        return Owner.newBuilder()
                .setName(issuer.getName())
                .setRoleId(issuer.getRoleId())
                .build();
    }

    public void requireMayCreate(String name) {
        if (!TemporaryName.is(name)
                && catalog.state().getRolesList().stream()
                        .noneMatch(role -> role.getMayCreate() && ownerFor(role).equals(user))) {
            throw SqlState.INSUFFICIENT_PRIVILEGE.error(
                    "permission denied for schema public",
                    "Make a TEMPORARY table, or have an admin GRANT CREATE ON SCHEMA public to you.");
        }
    }

    /** A name that means nothing passes. So does a temporary view: anybody may make one, and it must not stop an owner's CASCADE. */
    public void requireOwned(String name) {
        Optional<Owner> owner = catalog.table(name)
                .map(table -> table.descriptor().getOwner())
                .or(() -> catalog.views()
                        .named(name)
                        .filter(_ -> !TemporaryName.is(name))
                        .map(ViewDescriptor::getOwner));
        if (!owner.orElse(user).equals(user)) {
            throw SqlState.INSUFFICIENT_PRIVILEGE.error(
                    "permission denied: must be owner of \"" + name + "\"",
                    "It needs its owner, or a user of the kind admin.");
        }
    }

    void require(CatalogChange change) {
        catalog.table(change.getSuccessorId()).ifPresent(successor -> {
            requireOwned(successor.name());
            catalog.table(successor.descriptor().getSucceedsId())
                    .ifPresent(old ->
                            requireOwnedHistory(old, successor.descriptor().getSchema()));
        });
        switch (change.getChangeCase()) {
            case CREATE_TABLE -> requireMayCreate(change.getCreateTable().getName());
            case DROP_TABLE -> requireOwned(change.getDropTable());
            case TRUNCATE_TABLE -> requireOwned(change.getTruncateTable());
            case DROP_TABLE_AND_VIEWS -> requireOwnedWithReaders(List.of(change.getDropTableAndViews()));
            case RENAME, CREATE_LIKE -> {
                Rename names = change.hasRename() ? change.getRename() : change.getCreateLike();
                requireOwned(names.getName());
                requireMayCreate(names.getNewName());
            }
            case ALTER_TABLE -> {
                AlterTable alter = change.getAlterTable();
                requireOwned(alter.getTable());
                catalog.table(alter.getTable()).ifPresent(table -> requireOwnedHistory(table, alter.getAfter()));
                alter.getCascadingColumnsList()
                        .forEach(column ->
                                requireOwnedWithReaders(catalog.views().readersOf(alter.getTable(), column)));
            }
            case CREATE_VIEW -> {
                String name = change.getCreateView().getView().getName();
                requireMayCreate(name);
                if (change.getCreateView().getReplace()) {
                    requireOwned(name);
                }
                requireOwnedOverloads(change.getCreateView().getView());
            }
            case DROP_VIEWS -> {
                DropViews drop = change.getDropViews();
                drop.getNamesList().forEach(this::requireOwned);
                requireOwnedWithReaders(drop.getCascade() ? drop.getNamesList() : List.of());
            }
            default -> throw SqlState.INSUFFICIENT_PRIVILEGE.error("permission denied: the change needs an admin");
        }
    }

    /** A history loses, for all its times, each column that its source drops or leaves out of its samples. */
    private void requireOwnedHistory(Catalog.Table source, SchemaDescriptor after) {
        boolean losesColumn = Streams.zip(
                        source.descriptor().getSchema().getColumnsList().stream(),
                        after.getColumnsList().stream(),
                        (old, next) -> !old.getDropped()
                                && (next.getDropped() || (next.getUnsampled() && !old.getUnsampled())))
                .anyMatch(isLost -> isLost);
        if (losesColumn) {
            catalog.historyOf(source.name()).ifPresent(history -> requireOwned(history.name()));
        }
    }

    /** A new function may take calls from others of its name and number of parameters, which is as good as replacing those. */
    private void requireOwnedOverloads(ViewDescriptor made) {
        if (made.hasFunction() && catalog.views().named(made.getName()).isEmpty()) {
            catalog.views().overloadedBy(made).forEach(old -> requireOwned(old.getName()));
        }
    }

    private void requireOwnedWithReaders(List<String> names) {
        catalog.views().withReaders(names).forEach(this::requireOwned);
    }
}
