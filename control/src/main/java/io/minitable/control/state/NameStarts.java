package io.minitable.control.state;

import io.minitable.core.Gate;
import io.minitable.protocol.CatalogChange;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.rpc.cluster.TemporaryName;

/**
 * Gives tables and views their starts: the timestamps from which their names mean them. A command that names anything is dated after all
 * earlier ones, so a name's start only rises, even if it passes to another table or has no meaning for a while.
 */
record NameStarts(CatalogStore store) {
    /** The command with its timestamp. That lies ahead of the clock if an earlier commit's still does. */
    ControlCommand.ChangeCatalog dated(ControlCommand.ChangeCatalog command) {
        if (store.replaysOldCommand() || !mayName(command.getChange())) {
            return command;
        }
        return command.toBuilder()
                .setProposedMicros(
                        Math.max(command.getProposedMicros(), store.catalog().startMicros() + 1))
                .build();
    }

    private static boolean mayName(CatalogChange change) {
        return switch (change.getChangeCase()) {
            case BLOCK, CREATE_TABLE, TRUNCATE_TABLE, DROP_TABLE, RENAME, ALTER_TABLE, CREATE_VIEW, FINISH_RESTORE ->
                true;
            default -> false;
        };
    }

    /** Only its own session can name a temporary table, and so nobody has to wait for one. */
    TableDescriptor.Builder started(TableDescriptor.Builder table, long micros) {
        return store.replaysOldCommand()
                ? table
                : table.setRenamedMicros(TemporaryName.is(table.getName()) ? 0 : micros);
    }

    ViewDescriptor.Builder started(ViewDescriptor.Builder view, long micros) {
        return view.hasFunction() || !areKept(view.getName()) ? view : view.setStartMicros(micros);
    }

    /** The table under a new name. Those who have opened it by the old one can write to it no more. */
    TableDescriptor.Builder renamed(TableDescriptor table, String newName, long micros) {
        TableDescriptor.Builder renamed =
                started(table.toBuilder().setName(newName).setRenamedMicros(micros), micros);
        return areKept(table.getName()) ? renamed.setRenamedVersion(store.nextVersion()) : renamed;
    }

    private boolean areKept(String name) {
        return !TemporaryName.is(name)
                && Gate.NAME_INTERVALS.isOpenAt(store.catalog().clusterVersion());
    }
}
