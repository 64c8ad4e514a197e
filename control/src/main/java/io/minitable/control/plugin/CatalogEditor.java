package io.minitable.control.plugin;

import io.minitable.protocol.BackupJob;
import io.minitable.protocol.ScheduleChange;
import io.minitable.protocol.TableDescriptor;
import io.minitable.rpc.cluster.Catalog;
import java.util.List;

/** The catalog, while a command is being applied. */
public interface CatalogEditor {
    /** With the changes made so far. */
    Catalog catalog();

    /** Adds the table, or replaces the one with its name. The catalog's version rises unless nothing differs. */
    void put(TableDescriptor table);

    /** Makes a new version that changes nothing else. */
    void touch();

    /** Lists each in the place of an earlier change of its schedule. */
    void listScheduleChanges(List<ScheduleChange> changes);

    /** Replaces the list of the backups that schedules have taken. */
    void listScheduledBackups(List<BackupJob> backups);

    /** The version that the next change will make. */
    long nextVersion();

    /** An id that nothing in the cluster has had. */
    long nextId();
}
