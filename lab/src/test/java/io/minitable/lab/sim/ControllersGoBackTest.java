package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.control.state.Restores;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Expiry;
import io.minitable.core.Key;
import io.minitable.core.Micros;
import io.minitable.core.TableSchema;
import io.minitable.protocol.BackupCommand;
import io.minitable.protocol.BackupJob;
import io.minitable.protocol.BackupSchedule;
import io.minitable.protocol.CreateTable;
import io.minitable.protocol.FinishRestore;
import io.minitable.protocol.NodeRole;
import io.minitable.rpc.Messages;
import io.minitable.simulation.World;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The controllers and gateways are copied after one step of a story, and go back there at its end. The other nodes return one by one,
 * while a gateway carries out whatever the controllers think is due. No row or backup that was there at the end may go.
 */
class ControllersGoBackTest {
    private static final String BY_HAND = "/backups/monday";
    private static final String SHELF = "/backups/shelf";
    private static final String STAGED = Restores.STAGING_PREFIX + 1;
    private static final String TABLE = "pages";
    private static final Expiry RULE = new Expiry(1, 0, Duration.ofDays(1), Duration.ofSeconds(1));
    private static final TableSchema SCHEMA = TableSchema.of(
            List.of(Column.of("id", ColumnType.BIGINT), Column.of("fetched", ColumnType.TIMESTAMPTZ)), "id");

    private SimulatedCluster cluster;
    private ModelJobs jobs;
    private BackupJob job;
    private long tableId;
    private long rows;

    enum Step {
        BEGIN_BACKUP,
        END_BACKUP,
        BEGIN_DROP,
        END_DROP,
        REUSE_LOCATION,
        SCHEDULE,
        AWAIT_VERIFICATION,
        AWAIT_EXPIRY,
        LENGTHEN_KEEP,
        MAYBE_UNSCHEDULE,
        BEGIN_RESTORE,
        STAGE_TABLE,
        LOAD_ROWS,
        COMMIT_RESTORE,
        FINISH_RESTORE,
        END_RESTORE,
        SET_TTL,
        RESET_TTL
    }

    static Stream<Arguments> copies() {
        return LongStream.range(0, Long.getLong("rollbacks.seeds", 1))
                .boxed()
                .flatMap(round -> Stream.of(Step.values())
                        .map(step -> Arguments.of(
                                step,
                                round * Step.values().length
                                        + List.of(Step.values()).indexOf(step))));
    }

    @ParameterizedTest
    @MethodSource("copies")
    void nothingLiveIsRemoved(Step copiedAfter, long seed) {
        cluster = new SimulatedCluster(new World(seed), Map.of("controller.balance", "off"), 3, 1);
        cluster.awaitHealthy();
        jobs = new ModelJobs(cluster);
        Map<SimulatedNode, SimulatedNode.Backup> copies = new LinkedHashMap<>();
        for (Step step : Step.values()) {
            take(step);
            cluster.world().runFor(Duration.ofMillis(cluster.world().random().nextInt(300)));
            if (step == copiedAfter) {
                copies.putAll(copyControllersAndGateways());
            }
        }
        Map<String, Long> backups = Map.copyOf(jobs.stored);
        List<Long> keeps = jobs.keeps();

        goBack(copies);

        assertThat(jobs.stored).as("the backups").containsAllEntriesOf(backups);
        assertAllRows();
        assertThat(jobs.keeps()).as("the schedules' keeps").isEqualTo(keeps);
    }

    @Test
    void theBackupsThatAScheduleHasTakenSinceStillExpire() {
        cluster = new SimulatedCluster(new World(1), Map.of("controller.balance", "off"), 3, 1);
        cluster.awaitHealthy();
        jobs = new ModelJobs(cluster);
        schedule(6);
        Map<SimulatedNode, SimulatedNode.Backup> copies = copyControllersAndGateways();
        jobs.serveSeconds(10);
        Map<String, Long> forgotten = Map.copyOf(jobs.stored);

        goBack(copies);
        jobs.serveUntil(BackupJob.Kind.DROP);
        jobs.serveSeconds(30);

        assertThat(jobs.stored.values())
                .as("the forgotten backups, long after their time")
                .doesNotContainAnyElementsOf(forgotten.values());
    }

    private Map<SimulatedNode, SimulatedNode.Backup> copyControllersAndGateways() {
        Map<SimulatedNode, SimulatedNode.Backup> copies = new LinkedHashMap<>();
        Stream.of(cluster.nodes(NodeRole.CONTROLLER), cluster.nodes(NodeRole.GATEWAY), List.of(cluster.operator()))
                .flatMap(List::stream)
                .forEach(node -> copies.put(node, node.backUp()));
        return copies;
    }

    private void take(Step step) {
        switch (step) {
            case BEGIN_BACKUP -> job = jobs.begin(BackupJob.Kind.BACKUP, BY_HAND);
            case BEGIN_DROP -> job = jobs.begin(BackupJob.Kind.DROP, BY_HAND);
            case END_BACKUP, END_DROP -> jobs.carryOut(job);
            case REUSE_LOCATION -> jobs.carryOut(jobs.begin(BackupJob.Kind.BACKUP, BY_HAND));
            case SCHEDULE -> schedule(6);
            case AWAIT_VERIFICATION -> jobs.serveUntil(BackupJob.Kind.VERIFY);
            case AWAIT_EXPIRY -> jobs.serveUntil(BackupJob.Kind.DROP);
            case LENGTHEN_KEEP -> schedule(3_600);
            case MAYBE_UNSCHEDULE -> {
                if (cluster.world().random().nextBoolean()) {
                    jobs.command(BackupCommand.newBuilder().setUnschedule(SHELF));
                }
            }
            case BEGIN_RESTORE -> job = jobs.begin(BackupJob.Kind.RESTORE, BY_HAND);
            case STAGE_TABLE -> stage();
            case LOAD_ROWS -> {
                job = jobs.save(job.toBuilder().addStagedTableIds(tableId));
                write(null);
            }
            case COMMIT_RESTORE -> job = jobs.save(job.toBuilder().setCommitting(true));
            case FINISH_RESTORE -> finishRestore();
            case END_RESTORE -> {
                jobs.save(job.toBuilder().setEnded(true));
                write(null);
            }
            case SET_TTL -> alter(SCHEMA.withExpiry(RULE));
            case RESET_TTL -> {
                alter(SCHEMA);
                write(Instant.EPOCH);
            }
        }
    }

    private void schedule(long keepSeconds) {
        jobs.command(BackupCommand.newBuilder()
                .setSchedule(BackupSchedule.newBuilder()
                        .setLocation(SHELF)
                        .setEveryMicros(3 * Micros.PER_SECOND)
                        .setFullEveryMicros(6 * Micros.PER_SECOND)
                        .setKeepMicros(keepSeconds * Micros.PER_SECOND)));
    }

    private void stage() {
        CreateTable.Builder table =
                CreateTable.newBuilder().setName(STAGED).setRestoringAs(TABLE).setSchema(Messages.of(SCHEMA));
        cluster.world().await(cluster.control().beginRestore(table.build(), 0));
        tableId = cluster.catalog().requireTable(STAGED).id();
    }

    private void finishRestore() {
        FinishRestore.Builder finish = FinishRestore.newBuilder().addTableIds(tableId);
        finish.getDefinitionsBuilder().addTablesBuilder().setName(TABLE).setSchema(Messages.of(SCHEMA));
        cluster.world().await(cluster.control().finishRestore(finish.build()));
    }

    private void alter(TableSchema after) {
        cluster.world().await(cluster.control().alterTable(cluster.catalog().requireTable(TABLE), after, List.of()));
    }

    private Table open() {
        return MinitableClient.on(cluster.operator().process(), SimulatedCluster.CONTROLLERS, ClientOptions.DEFAULTS)
                .table(cluster.catalog().table(tableId).orElseThrow());
    }

    private void write(Instant fetched) {
        cluster.world().await(open().put(Arrays.asList(rows++, fetched)));
    }

    private void goBack(Map<SimulatedNode, SimulatedNode.Backup> copies) {
        cluster.nodes().forEach(SimulatedNode::crash);
        copies.forEach(SimulatedNode::restore);
        jobs.serveSeconds(15);
        if (cluster.world().random().nextBoolean()) {
            // As the cancel of a restore would.
            jobs.dropStagedTables();
        }
        List<SimulatedNode> others = new ArrayList<>(cluster.nodes());
        others.removeAll(copies.keySet());
        Collections.shuffle(others, cluster.world().random());
        for (SimulatedNode node : others) {
            node.revive();
            jobs.serveSeconds(cluster.world().random().nextInt(5));
        }
        jobs.serveSeconds(15);
    }

    private void assertAllRows() {
        assertThat(cluster.catalog().liveOrKept(tableId))
                .as("the restored table")
                .isPresent();
        if (cluster.catalog().keptTable(tableId).isPresent()) {
            cluster.world().await(cluster.control().recoverTable(tableId, TABLE));
            jobs.serveSeconds(5);
        }
        Table table = open();
        assertThat(table.name()).isEqualTo(TABLE);
        assertThat(LongStream.range(0, rows))
                .allMatch(id -> cluster.world().await(table.get(Key.of(id))).isPresent());
    }
}
