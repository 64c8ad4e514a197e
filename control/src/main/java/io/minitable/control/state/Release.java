package io.minitable.control.state;

import io.minitable.protocol.CatalogState;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.ShardDescriptor;
import io.minitable.protocol.TableDescriptor;

/**
 * Whose rules a command of the log is applied by. Ids are not in the log: each command takes the next ones. So a command
 * has to do just what it did for its writer, or all that was made later gets the id, and the data, of something else.
 * The list is closed: since 0.4 the log holds outcomes, so the present rules may change freely.
 */
enum Release {
    FIRST,
    SECOND,
    THIRD,
    PRESENT;

    static Release of(ControlCommand command) {
        if (command.getFormatVersion() == ControlState.FORMAT_VERSION) {
            return PRESENT;
        }
        if (command.getFormatVersion() == 2) {
            return THIRD;
        }
        ControlState.requireFormat(command.getFormatVersion(), 1);
        return command.getEntropy() == 0 ? FIRST : SECOND;
    }

    /** Commands compare shards whole, and are refused by the catalog's size, so a later field could change their outcome. */
    void clearLaterFields(CatalogState.Builder catalog) {
        if (compareTo(THIRD) < 0) {
            catalog.clearRemovedVersion();
            catalog.getTablesBuilderList().forEach(this::clearLaterFields);
        }
        if (this == FIRST) {
            catalog.clearRolesVersion();
        }
    }

    void clearLaterFields(TableDescriptor.Builder table) {
        if (compareTo(THIRD) < 0) {
            table.clearSamplesVersion().clearRecovery();
        }
        if (this == FIRST) {
            table.clearAlteredVersion().getShardsBuilderList().forEach(ShardDescriptor.Builder::clearPinned);
        }
    }

    /** What counts against the catalog's limit. */
    int sizeOf(CatalogState catalog) {
        CatalogState.Builder counted = catalog.toBuilder().clearChanges().clearForgottenChanges();
        return (this == FIRST ? counted.clearNextId() : counted).build().getSerializedSize();
    }
}
