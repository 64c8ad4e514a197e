package io.minitable.gateway.backup;

import com.google.common.collect.Lists;
import io.minitable.control.ControlClient;
import io.minitable.control.state.Restores;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.login.Users;
import io.minitable.protocol.BackupManifest;
import io.minitable.protocol.BackupTable;
import io.minitable.protocol.BackupTask;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.CreateTable;
import io.minitable.protocol.Empty;
import io.minitable.protocol.FinishRestore;
import io.minitable.protocol.SqlRole;
import io.minitable.protocol.TableDescriptor;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.Futures;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.syntax.Name;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One restore. Any tablet server may load any part, and loading one twice does no harm. */
final class Restore {
    private static final int PARTS_A_SERVER = 4;
    private static final int TABLES_AT_ONCE = 16;

    /** Long enough for every node to hear that the clock has leapt. */
    private static final Duration CLOCK_PAUSE = Duration.ofSeconds(2);

    private final Job job;
    private final Cluster cluster;
    private final ControlClient controllers;
    private final String namePrefix = Restores.STAGING_PREFIX + "%08x_".formatted((int) TabletServers.randomId());

    /** A table in the backup, and the name that it has here until it is whole. */
    private record Source(TableDescriptor saved, BackupTable data, String stagingName) {}

    Restore(Job job, Cluster cluster, ControlClient controllers) {
        this.job = job;
        this.cluster = cluster;
        this.controllers = controllers;
    }

    Backups.Summary run(Optional<String> table, Set<String> keptRoles) {
        BackupManifest manifest = job.servers()
                .runOnAny(BackupTask.newBuilder().setReadManifest(Empty.getDefaultInstance()), job.cancellation())
                .getManifest();
        List<Source> all = IntStream.range(0, manifest.getTablesCount())
                .mapToObj(i -> new Source(manifest.getCatalog().getTables(i), manifest.getTables(i), namePrefix + i))
                .toList();
        List<Source> sources = table.map(name -> List.of(named(all, name))).orElse(all);
        Catalog catalog = job.cancellation().await(cluster.refreshCatalog());
        CatalogState definitions = table.isEmpty()
                ? withoutRolesOf(catalog, keptRoles, manifest.getCatalog())
                : CatalogState.newBuilder()
                        .addTables(sources.getFirst().saved())
                        .build();
        FinishRestore.Builder finish =
                FinishRestore.newBuilder().setDefinitions(definitions).setWhole(table.isEmpty());
        Restores.requireRoom(catalog, finish);
        dropLeftovers(catalog, finish.getWhole(), sources);
        job.start(
                manifest.getTimestamp(),
                sources.stream().mapToLong(each -> each.data().getPartsCount()).sum());
        try {
            List<TableDescriptor> staged = create(sources, manifest.getTimestamp());
            load(manifest.getId(), sources, staged);
            staged.forEach(each -> finish.addTableIds(each.getId()));
            change(Stream.of(finish.build()).map(controllers::finishRestore));
        } catch (MinitableException failure) {
            job.tidy("tables named " + namePrefix + "* may be left", this::dropOwnTables);
            throw failure;
        }
        return job.summary(sources.size());
    }

    private void dropOwnTables(Cancellation cancellation) {
        var _ = cancellation.await(Futures.all(cancellation.await(cluster.refreshCatalog()).tables().stream()
                .filter(table -> table.name().startsWith(namePrefix))
                .map(this::dropIfExists)
                .toList()));
    }

    /** Another restore may have dropped it first. */
    private CompletableFuture<String> dropIfExists(Catalog.Table table) {
        return controllers
                .dropTable(table.name())
                .exceptionallyCompose(
                        failure -> MinitableException.from(failure).is(SqlState.UNDEFINED_TABLE)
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
    private CatalogState withoutRolesOf(Catalog catalog, Set<String> keptRoles, CatalogState saved) {
        Set<String> present = new HashSet<>(keptRoles);
        catalog.state().getRolesList().forEach(role -> present.add(role.getName()));
        CatalogState.Builder rest = saved.toBuilder().clearRoles();
        for (SqlRole role : saved.getRolesList()) {
            if (present.contains(role.getName())) {
                job.notice("role \"" + role.getName() + "\" already exists, and stays as it is");
            } else {
                rest.addRoles(Users.withNewId(role));
            }
        }
        return rest.build();
    }

    /** Those of a restore whose gateway died. If that restore is still running, it fails. */
    private void dropLeftovers(Catalog catalog, boolean whole, List<Source> sources) {
        for (Catalog.Table table : catalog.tables()) {
            String target = table.descriptor().getRestoringAs();
            if (Restores.isUnfinished(table) && (whole || find(sources, target).isPresent())) {
                job.notice("dropping " + table.name() + ", an unfinished restore of \"" + target + "\"");
                var _ = job.cancellation().await(dropIfExists(table));
            }
        }
    }

    private List<TableDescriptor> create(List<Source> sources, long timestamp) {
        boolean isClockBehind = cluster.clock().lowerBoundMicros() <= timestamp;
        for (List<Source> some : Lists.partition(sources, TABLES_AT_ONCE)) {
            change(some.stream()
                    .map(source -> controllers.beginRestore(
                            CreateTable.newBuilder()
                                    .setName(source.stagingName())
                                    .setRestoringAs(source.saved().getName())
                                    .setSchema(source.saved().getSchema())
                                    .addAllTabletSplitKeys(Boundaries.ofTablets(
                                            source.data(), job.servers().count()))
                                    .addAllShardSplitKeys(Boundaries.ofShards(source.data()))
                                    .build(),
                            timestamp)));
        }
        while (isClockBehind && !sources.isEmpty()) {
            isClockBehind = cluster.clock().lowerBoundMicros() <= timestamp;
            job.cancellation().pause(CLOCK_PAUSE);
        }
        return sources.stream()
                .map(source ->
                        cluster.catalog().requireTable(source.stagingName()).descriptor())
                .toList();
    }

    /** Once begun, the changes are not cancelled: they could outlast the cleaning up. */
    private void change(Stream<CompletableFuture<String>> changes) {
        job.cancellation().check();
        var _ = Futures.await(Futures.all(changes.toList()));
    }

    private void load(long backupId, List<Source> sources, List<TableDescriptor> staged) {
        List<BackupTask.LoadPart> parts = new ArrayList<>();
        for (int i = 0; i < sources.size(); i++) {
            BackupTask.LoadPart.Builder load = BackupTask.LoadPart.newBuilder().setTable(staged.get(i));
            sources.get(i)
                    .data()
                    .getPartsList()
                    .forEach(part -> parts.add(load.setPart(part).build()));
        }
        // Neighbours share a tablet, and would queue for it.
        Collections.shuffle(parts);
        Queue<BackupTask.LoadPart> waiting = new ConcurrentLinkedQueue<>(parts);
        job.runAll(
                IntStream.range(0, PARTS_A_SERVER * job.servers().count())
                        .<Consumer<Cancellation>>mapToObj(lane -> cancellation -> {
                            for (BackupTask.LoadPart part = waiting.poll(); part != null; part = waiting.poll()) {
                                BackupTask.Builder task = BackupTask.newBuilder()
                                        .setBackupId(backupId)
                                        .setLoadPart(part);
                                var _ = job.servers().runFrom(lane, task, cancellation);
                                job.count(part.getPart());
                                job.countStep();
                            }
                        })
                        .toList(),
                "parts");
    }
}
