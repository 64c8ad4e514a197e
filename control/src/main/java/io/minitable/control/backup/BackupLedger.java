package io.minitable.control.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.minitable.control.plugin.CatalogEditor;
import io.minitable.control.plugin.PluginState;
import io.minitable.core.Gate;
import io.minitable.protocol.BackupJob;
import io.minitable.protocol.BackupRecords;
import io.minitable.protocol.BackupSchedule;
import io.minitable.rpc.KnownFields;
import io.minitable.rpc.cluster.Catalog;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The replicated records. It stores what it is given, and keeps the schedules and their backups in step with the catalog's lists. */
final class BackupLedger implements PluginState {
    private final Map<Long, BackupJob> jobs = new LinkedHashMap<>();
    private final Map<Long, BackupJob> running = new LinkedHashMap<>();
    private final Map<String, BackupSchedule> schedules = new TreeMap<>();
    private ByteString untaken = ByteString.EMPTY;

    @Override
    public ByteString apply(ByteString command, CatalogEditor catalog) throws InvalidProtocolBufferException {
        BackupRecords change = KnownFields.parse(BackupRecords.parser(), command);
        if (change.getForCatalog()) {
            catalog.listScheduleChanges(Schedules.changesIn(change, catalog.nextVersion()));
        }
        make(change);
        if (Gate.SCHEDULED_BACKUPS.isOpenAt(catalog.catalog().clusterVersion())) {
            catalog.listScheduledBackups(Schedules.backupsToList(this));
        }
        return ByteString.EMPTY;
    }

    /** The two differ only after a recall. */
    @Override
    public void catalogChanged(Catalog catalog) {
        catalog.state().getScheduleChangesList().forEach(change -> make(Schedules.follow(this, change)));
        make(BackupRecords.newBuilder()
                .addAllJobs(catalog.state().getScheduledBackupsList().stream()
                        .filter(listed -> !jobs.containsKey(listed.getId()))
                        .toList())
                .build());
    }

    /** Messages that are written one after another parse as one. */
    private void make(BackupRecords change) {
        apply(change);
        untaken = untaken.concat(change.toByteString());
    }

    /** It is called after each command. */
    @Override
    public ByteString takeChanges() {
        ByteString taken = untaken;
        untaken = ByteString.EMPTY;
        return taken;
    }

    @Override
    public void store(ByteString changes) throws InvalidProtocolBufferException {
        apply(KnownFields.parse(BackupRecords.parser(), changes));
    }

    @Override
    public Supplier<ByteString> snapshot() {
        return BackupRecords.newBuilder()
                .addAllJobs(jobs.values())
                .addAllSchedules(schedules.values())
                .build()::toByteString;
    }

    @Override
    public void restore(ByteString snapshot) throws InvalidProtocolBufferException {
        jobs.clear();
        running.clear();
        schedules.clear();
        store(snapshot);
    }

    void apply(BackupRecords change) {
        boolean hasRecalled = false;
        for (BackupJob job : change.getJobsList()) {
            hasRecalled |= jobs.put(job.getId(), job) == null && job.getEnded();
            running.compute(job.getId(), (_, _) -> job.getEnded() ? null : job);
        }
        if (hasRecalled) {
            List<BackupJob> all = jobs();
            jobs.clear();
            all.stream()
                    .sorted(Comparator.comparingLong(job -> job.getMarks().getStartedAt()))
                    .forEach(job -> jobs.put(job.getId(), job));
        }
        change.getRemovedJobIdsList().forEach(jobs::remove);
        change.getSchedulesList().forEach(schedule -> schedules.put(schedule.getLocation(), schedule));
        change.getRemovedSchedulesList().forEach(schedules::remove);
    }

    /** In the order in which they began. */
    List<BackupJob> jobs() {
        return List.copyOf(jobs.values());
    }

    List<BackupJob> running() {
        return List.copyOf(running.values());
    }

    Optional<BackupJob> job(long id) {
        return Optional.ofNullable(jobs.get(id));
    }

    /** The last to begin of those that match. */
    Optional<BackupJob> latest(Predicate<BackupJob> which) {
        return jobs.values().stream().filter(which).reduce((_, later) -> later);
    }

    List<BackupSchedule> schedules() {
        return List.copyOf(schedules.values());
    }

    Optional<BackupSchedule> schedule(String location) {
        return Optional.ofNullable(schedules.get(location));
    }
}
