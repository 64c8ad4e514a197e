package io.minitable.gateway.backup;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.minitable.control.ControlClient;
import io.minitable.control.state.Ownership;
import io.minitable.control.state.Restores;
import io.minitable.core.ClusterVersion;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.login.Users;
import io.minitable.protocol.BackupJob;
import io.minitable.protocol.BackupManifest;
import io.minitable.protocol.BackupRange;
import io.minitable.protocol.BackupTable;
import io.minitable.protocol.BackupTask;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.CreateTable;
import io.minitable.protocol.FinishRestore;
import io.minitable.protocol.KeySpan;
import io.minitable.protocol.Owner;
import io.minitable.protocol.SqlRole;
import io.minitable.protocol.TableDescriptor;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.Futures;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.KeptTimes;
import io.minitable.rpc.cluster.Versions;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.syntax.Name;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A restore. Its record has the ids of the tables that it fills, so the next run goes on with those, or finds them in service. */
final class Restore implements Work {
    private static final int TABLES_AT_ONCE = 16;
    private static final int MAX_FRESH_STARTS = 4;

    /** Long enough for every node to hear that the clock has leapt. */
    private static final Duration CLOCK_PAUSE = Duration.ofSeconds(2);

    private final Run run;
    private final TabletServers servers;
    private final StoredBackup backup;
    private final Cluster cluster;
    private final ControlClient controllers;
    private final RowCounter counter;
    private final String namePrefix;

    /** A table in the backup, and the name that it has here until it is whole. */
    private record Source(TableDescriptor saved, BackupTable data, String stagingName) {
        /** A copy is made to look at old rows, which its table's expiry would delete. */
        Source copiedAs(String name) {
            TableDescriptor.Builder copy = saved.toBuilder().setName(name);
            copy.getSchemaBuilder().clearExpiry();
            if (saved.hasHistory()) {
                copy.getHistoryBuilder().clearFormerSource();
            }
            return new Source(copy.build(), data, stagingName);
        }

        /** A history that comes back by itself is stopped, since its source's name may mean another table now. */
        Source alone(ClusterVersion version) {
            TableDescriptor.Builder alone = saved.toBuilder();
            if (saved.hasHistory()) {
                var _ = KeptTimes.stop(alone.getHistoryBuilder(), version);
            }
            return new Source(alone.build(), data, stagingName);
        }
    }

    Restore(Run run, TabletServers servers, Cluster cluster, ControlClient controllers, RowCounter counter) {
        this.run = run;
        this.servers = servers;
        this.backup = new StoredBackup(run, servers);
        this.cluster = cluster;
        this.controllers = controllers;
        this.counter = counter;
        this.namePrefix =
                Restores.STAGING_PREFIX + "%08x_".formatted((int) run.job().getId());
    }

    @Override
    public void carryOut() {
        try {
            restore(backup.identify());
        } catch (MinitableException failure) {
            // The last step may have been made without an answer, by an earlier run, or in a forgotten history.
            if (!isInService()) {
                throw failure;
            }
        }
    }

    private boolean isInService() {
        List<Long> ids = run.job().getStagedTableIdsList();
        if (ids.isEmpty()) {
            return false;
        }
        Catalog catalog = run.tenure().await(cluster.refreshCatalog().exceptionally(unreachable -> {
            throw SqlState.OUTCOME_UNKNOWN.error(
                    "the restore may or may not have been finished", "Look for its tables.");
        }));
        return ids.stream()
                .flatMap(id -> catalog.table(id).stream())
                .anyMatch(table -> table.descriptor().getRestoringAs().isEmpty());
    }

    private void restore(BackupManifest manifest) {
        BackupJob job = run.job();
        List<Source> sources = sourcesIn(manifest);
        List<BackupTable> data = sources.stream().map(Source::data).toList();
        if (isInService()) {
            backup.sumUp(data);
            return;
        }
        Catalog catalog = run.cancellation().await(cluster.refreshCatalog());
        ClusterVersion needed = Versions.active(manifest.getCatalog().getClusterVersion());
        if (!catalog.clusterVersion().isAtLeast(needed)) {
            // Its rows may be encoded in ways that this cluster's nodes cannot read.
            throw catalog.clusterVersion().refusalOf("the backup", needed);
        }
        CatalogState saved = job.hasTable()
                ? CatalogState.newBuilder()
                        .addTables(sources.getFirst().saved())
                        .addAllViews(manifest.getCatalog().getViewsList())
                        .build()
                : withoutRolesOf(catalog, job.getKeptRolesList(), manifest.getCatalog());
        CatalogState.Builder definitions = withPresentOwners(saved, catalog, manifest.getCatalog()).toBuilder();
        var functions = new FunctionsOfDefaults(definitions.build());
        if (job.hasTable()) {
            definitions.clearViews().addAllViews(functions.missingFrom(catalog));
        }
        FinishRestore.Builder finish =
                FinishRestore.newBuilder().setDefinitions(definitions).setWhole(!job.hasTable());
        Restores.requireRoom(catalog, finish);
        if (job.getRuns() == 1) {
            dropLeftovers(catalog, finish.getWhole(), sources);
        }
        if (job.getStagedTableIdsCount() == 0) {
            List<Long> ids = create(sources, manifest.getTimestamp());
            run.save(next -> next.addAllStagedTableIds(ids));
        }
        // From here on the staged tables' defaults keep others from taking these names.
        functions.compareWith(run.cancellation().await(cluster.refreshCatalog()), run::notice);
        finish.addAllTableIds(run.job().getStagedTableIdsList());
        while (true) {
            if (!run.job().getCommitting()) {
                backup.read(manifest, sharesOf(sources));
                backup.sumUp(data);
            }
            try {
                finish(sources, functions, finish);
                if (job.hasTable()) {
                    definitions
                            .getViewsList()
                            .forEach(function ->
                                    run.notice("function " + function.getName() + " was restored too, for a default"));
                }
                return;
            } catch (MinitableException failure) {
                if (!failure.is(SqlState.SERIALIZATION_FAILURE) || run.job().getFreshStarts() == MAX_FRESH_STARTS) {
                    throw failure;
                }
                run.notice("the rows were loaded again: " + failure.getMessage());
                run.save(next -> next.setFreshStarts(next.getFreshStarts() + 1)
                        .clearCommitting()
                        .clearStepsDone()
                        .clearProgress());
            }
        }
    }

    /** Fails with 40001 if loaded rows may be gone again, as after a force, or if tablet servers went back in time. */
    private void finish(List<Source> sources, FunctionsOfDefaults functions, FinishRestore.Builder finish) {
        Cancellation cancellation = run.job().getCommitting() ? run.tenure() : run.cancellation();
        Catalog catalog = cancellation.await(cluster.refreshCatalog().exceptionally(_ -> cluster.catalog()));
        // Before cluster version 5 the controllers take a function that was under way as the tables were staged.
        functions.compareWith(catalog, run::notice);
        for (int i = 0; i < sources.size(); i++) {
            Catalog.Table staged = staged(catalog, sources, i);
            long saved = sources.get(i).data().getRangesList().stream()
                    .mapToLong(BackupRange::getRows)
                    .sum();
            if (saved > 0 && counter.count(staged, cancellation) < saved) {
                throw SqlState.SERIALIZATION_FAILURE.error(
                        "table \"" + sources.get(i).saved().getName() + "\" lost rows while it was being restored",
                        "Restore it again.");
            }

            finish.getDefinitionsBuilder()
                    .getTablesBuilder(i)
                    .clearAbandonedTabletIds()
                    .addAllAbandonedTabletIds(staged.descriptor().getAbandonedTabletIdsList());
        }
        cancellation.check();
        run.save(next -> next.setCommitting(true));
        var _ = run.tenure().await(controllers.finishRestore(finish.build()));
    }

    private Catalog.Table staged(Catalog catalog, List<Source> sources, int number) {
        return catalog.table(run.job().getStagedTableIds(number))
                .filter(Restores::isUnfinished)
                .orElseThrow(
                        () -> Restores.disturbed(sources.get(number).saved().getName()));
    }

    private List<Source> sourcesIn(BackupManifest manifest) {
        BackupJob job = run.job();
        List<Source> all = IntStream.range(0, manifest.getTablesCount())
                .mapToObj(i -> new Source(manifest.getCatalog().getTables(i), manifest.getTables(i), namePrefix + i))
                .toList();
        if (!job.hasTable()) {
            return all;
        }
        Source only = named(all, job.getTable()).alone(cluster.version());
        if (!job.hasNewName()) {
            return List.of(only);
        }
        if (only.saved().getSchema().hasExpiry()) {
            run.notice("table \"" + job.getNewName() + "\" has no ttl, so its rows do not expire until you set one");
        }
        return List.of(only.copiedAs(job.getNewName()));
    }

    @Override
    public void cleanUp() {
        var _ = run.tenure()
                .await(Futures.all(run.tenure().await(cluster.refreshCatalog()).tables().stream()
                        .filter(table ->
                                Restores.isUnfinished(table) && table.name().startsWith(namePrefix))
                        .map(this::dropIfExists)
                        .toList()));
    }

    /** Another restore may have dropped it first, or the controllers may have recalled that it is in service. */
    private CompletableFuture<String> dropIfExists(Catalog.Table table) {
        return controllers
                .meaning(table)
                .dropTable(table.name())
                .exceptionallyCompose(failure -> Stream.of(SqlState.UNDEFINED_TABLE, SqlState.SERIALIZATION_FAILURE)
                                .anyMatch(MinitableException.from(failure)::is)
                        ? CompletableFuture.completedFuture("")
                        : CompletableFuture.failedFuture(failure));
    }

    /** The text names the table either exactly or as SQL would write it. */
    private static Source named(List<Source> all, String text) {
        return find(all, text)
                .or(() -> Optional.of(Parser.parseName(text))
                        .filter(name -> name.schema() == null || name.schema().equals("public"))
                        .map(Name::name)
                        .flatMap(name -> find(all, name)))
                .orElseThrow(() -> SqlState.UNDEFINED_TABLE.error("the backup has no table \"" + text + "\""));
    }

    private static Optional<Source> find(List<Source> all, String name) {
        return all.stream().filter(each -> each.saved().getName().equals(name)).findAny();
    }

    /** To replace a role could lock out the operator who is restoring. */
    private CatalogState withoutRolesOf(Catalog catalog, List<String> keptRoles, CatalogState saved) {
        Set<String> present = new HashSet<>(keptRoles);
        catalog.state().getRolesList().forEach(role -> present.add(role.getName()));
        CatalogState.Builder rest = saved.toBuilder().clearRoles();
        for (SqlRole role : saved.getRolesList()) {
            if (present.contains(role.getName())) {
                run.notice("role \"" + role.getName() + "\" already exists, and stays as it is");
            } else {
                rest.addRoles(Users.withNewId(role));
            }
        }
        return rest.build();
    }

    /** What a saved role owned goes to the role that now has its name. */
    private static CatalogState withPresentOwners(CatalogState definitions, Catalog catalog, CatalogState saved) {
        CatalogState.Builder rest = definitions.toBuilder();
        Map<String, Owner> byName = new HashMap<>();
        Iterables.concat(catalog.state().getRolesList(), rest.getRolesList())
                .forEach(role -> byName.put(role.getName(), Ownership.ownerFor(role)));
        Map<Owner, Owner> heirs = new HashMap<>();
        saved.getRolesList().stream()
                .map(Ownership::ownerFor)
                .forEach(owner -> heirs.put(owner, byName.getOrDefault(owner.getName(), owner)));
        rest.getTablesBuilderList()
                .forEach(table ->
                        Optional.ofNullable(heirs.get(table.getOwner())).ifPresent(table::setOwner));
        rest.getViewsBuilderList()
                .forEach(view -> Optional.ofNullable(heirs.get(view.getOwner())).ifPresent(view::setOwner));
        return rest.build();
    }

    /** Those of a restore that could not clean up. One that is still running gives way to this one, and fails. */
    private void dropLeftovers(Catalog catalog, boolean whole, List<Source> sources) {
        for (Catalog.Table table : catalog.tables()) {
            String target = table.descriptor().getRestoringAs();
            if (Restores.isUnfinished(table) && (whole || find(sources, target).isPresent())) {
                run.notice("dropping " + table.name() + ", an unfinished restore of \"" + target + "\"");
                var _ = run.cancellation().await(dropIfExists(table));
            }
        }
    }

    /** Gives the ids of the tables to fill, of which an earlier run may have made some. */
    private List<Long> create(List<Source> sources, long timestamp) {
        boolean isClockBehind = cluster.clock().lowerBoundMicros() <= timestamp;
        int serverCount = servers.count(run.cancellation());
        for (List<Source> some : Lists.partition(sources, TABLES_AT_ONCE)) {
            run.cancellation().check();
            // Once begun, the changes are not cancelled: they could outlast the cleaning up.
            var _ = Futures.await(Futures.all(some.stream()
                    .filter(source ->
                            cluster.catalog().table(source.stagingName()).isEmpty())
                    .map(source -> controllers.beginRestore(
                            CreateTable.newBuilder()
                                    .setName(source.stagingName())
                                    .setRestoringAs(source.saved().getName())
                                    .setSchema(source.saved().getSchema())
                                    .addAllTabletSplitKeys(Boundaries.ofTablets(source.data(), serverCount))
                                    .addAllShardSplitKeys(Boundaries.ofShards(source.data()))
                                    .addAllPinnedTabletKeys(
                                            Boundaries.bounded(source.data().getPinnedTabletKeysList()))
                                    .addAllPinnedShardKeys(
                                            Boundaries.bounded(source.data().getPinnedShardKeysList()))
                                    .build(),
                            timestamp))
                    .toList()));
        }
        while (isClockBehind && !sources.isEmpty()) {
            isClockBehind = cluster.clock().lowerBoundMicros() <= timestamp;
            run.cancellation().pause(CLOCK_PAUSE);
        }
        return sources.stream()
                .map(source ->
                        cluster.catalog().requireTable(source.stagingName()).id())
                .toList();
    }

    private List<BackupTask.ReadRange> sharesOf(List<Source> sources) {

        List<BackupTask.ReadRange> shares = new ArrayList<>();
        for (int i = 0; i < sources.size(); i++) {
            Source source = sources.get(i);
            TableDescriptor staged = staged(cluster.catalog(), sources, i).descriptor();
            for (BackupRange range : source.data().getRangesList()) {
                BackupTask.ReadRange.Builder share =
                        BackupTask.ReadRange.newBuilder().setRange(range).setTable(staged);
                ByteString start = range.getKeys().getStart();
                for (ByteString end : Iterables.concat(
                        range.getCutsList(), List.of(range.getKeys().getEnd()))) {
                    shares.add(
                            share.setKeys(KeySpan.newBuilder().setStart(start).setEnd(end))
                                    .build());
                    start = end;
                }
            }
        }
        return shares;
    }
}
