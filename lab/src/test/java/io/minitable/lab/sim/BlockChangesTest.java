package io.minitable.lab.sim;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.client.ClientOptions;
import io.minitable.client.CommitAttempt;
import io.minitable.client.CommitResult;
import io.minitable.client.MinitableClient;
import io.minitable.client.RestartCommitException;
import io.minitable.client.Row;
import io.minitable.client.Table;
import io.minitable.client.TableWrite;
import io.minitable.client.Write;
import io.minitable.control.ControlClient;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.Micros;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.BlockChange;
import io.minitable.protocol.CommitRequest;
import io.minitable.protocol.FenceTabletRequest;
import io.minitable.protocol.GroupBatch;
import io.minitable.protocol.InspectReplicaRequest;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.OperationRequest;
import io.minitable.protocol.PinRequest;
import io.minitable.protocol.PinStep;
import io.minitable.protocol.SealTabletRequest;
import io.minitable.protocol.TabletListing;
import io.minitable.protocol.TabletRoute;
import io.minitable.protocol.WriteRequest;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.CommitHome;
import io.minitable.rpc.cluster.TemporaryName;
import io.minitable.rpc.methods.TabletMethods;
import io.minitable.simulation.VirtualNetwork.Packet;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A block's definitions take effect with its rows, or not at all. The block here reloads {@code report}, makes and fills {@code made}, and
 * updates {@code ledger}. Each table has a row in each of two tablets, whose value is 1 before the block and 2 after it.
 */
class BlockChangesTest {
    private static final List<Long> KEYS = List.of(0L, Workload.KEYS - 1L);
    private static final String NEW_REPORT = new TemporaryName(1, 1, "report").toString();
    private static final String NEW_MADE = new TemporaryName(1, 1, "made").toString();

    private final SampleScene scene = new SampleScene(1, Map.of("controller.repair_after", "5min"), "100%");
    private final List<SimulatedNode> controllers = scene.cluster.nodes(NodeRole.CONTROLLER);
    private final SimulatedNode gateway = scene.cluster.node("g1");
    private final ControlClient control = new ControlClient(gateway.process(), gateway.agent());
    private final MinitableClient reader = clientOn(scene.cluster.operator());
    private final Catalog.Table report = filled("report");
    private final Catalog.Table ledger = filled("ledger");
    private final BlockChange block = block();

    /** The first message of each step of the commit. */
    enum Step {
        STAGE(packet -> packet.message() instanceof WriteRequest write && write.hasStage()),
        FENCE(packet -> packet.message() instanceof FenceTabletRequest),
        HOLD(packet ->
                packet.message() instanceof CommitRequest step && step.getStep().hasHold()),
        DECIDE(packet -> packet.message() instanceof OperationRequest request
                && request.getChangeCatalog().hasBlock()),
        LOG(packet -> SimulatedCluster.CONTROLLERS.contains(packet.from())
                && packet.message() instanceof GroupBatch batch
                && batch.getRaft().toString(ISO_8859_1).contains("made")),
        TELL(packet ->
                packet.message() instanceof CommitRequest step && step.getStep().hasTell()),
        SEAL(packet -> packet.message() instanceof SealTabletRequest);

        @SuppressWarnings("ImmutableEnumChecker") // The predicates have no state.
        final Predicate<Packet> message;

        Step(Predicate<Packet> message) {
            this.message = message;
        }
    }

    @Test
    void allRowsGetTheTimestampAtWhichTheNamesChange() {
        long passed = watermarkOf(report);

        long timestamp = scene.world.await(commit());

        assertThat(assertAllOrNone()).isTrue();
        assertThat(Stream.of("report", "made", "ledger").flatMap(name -> rows(name).stream()))
                .extracting(Row::commitTimestamp)
                .containsOnly(timestamp);
        assertThat(timestamp).isGreaterThan(passed);
        assertThat(catalog().requireTable("report").descriptor().getRenamedMicros())
                .as("the first watermark at which the name can be read")
                .isEqualTo(timestamp);
    }

    @ParameterizedTest
    @EnumSource
    void aDeadGatewayIsNotNeeded(Step step) {
        var _ = commitUntil(step);

        gateway.crash();
        scene.network.loseHeld();
        scene.stopHolding();

        boolean isCommitted = assertAllOrNone();
        if (step != Step.LOG) {
            assertThat(isCommitted).isEqualTo(step.compareTo(Step.LOG) > 0);
        }
    }

    static Stream<Arguments> stepsAndRoles() {
        return Arrays.stream(Step.values())
                .flatMap(step -> Stream.of(NodeRole.CONTROLLER, NodeRole.TABLET).map(role -> Arguments.of(step, role)));
    }

    @ParameterizedTest
    @MethodSource("stepsAndRoles")
    void aCommitOutlivesARestartOfAllLeaders(Step step, NodeRole role) {
        CompletableFuture<Long> commit = commitUntil(step);

        scene.cluster.nodes(role).forEach(SimulatedNode::restart);
        scene.network.loseHeld();
        scene.stopHolding();

        assertThat(scene.world.await(commit)).isPositive();
        assertThat(assertAllOrNone()).isTrue();
    }

    @Test
    void nobodyReadsTheOldTableOnceTheOtherRowsShow() {
        Table old = reader.table(report);
        var _ = rows("report");
        var _ = commitUntil(Step.SEAL);
        scene.runSeconds(1);
        assertThat(values("ledger")).containsOnly(2L);

        CompletableFuture<Optional<Row>> read = old.get(Key.of(0L));
        assertThatThrownBy(() -> scene.world.await(pin(report))).hasMessageContaining("cannot be read until");
        scene.runSeconds(1);
        scene.network.release();

        assertFails(read, SqlState.UNDEFINED_TABLE);
    }

    @Test
    void theOldTableIsReadAndWrittenWhileTheRowsAreStaged() {
        CompletableFuture<Long> commit = commitUntil(Step.STAGE);

        long written =
                scene.world.await(reader.table(report).put(List.of(5L, 1L))).commitTimestamp();
        assertThat(values("report")).containsOnly(1L);
        scene.network.release();

        assertThat(scene.world.await(commit)).isGreaterThan(written);
    }

    @Test
    void aNameThatIsTakenAtTheLastMomentUndoesTheEarlierSteps() {
        CompletableFuture<Long> commit = commitUntil(Step.FENCE);
        scene.world.await(scene.cluster.control().createTable("made", Workload.SCHEMA, List.of(), List.of()));
        scene.network.release();

        assertFails(commit, SqlState.DUPLICATE_TABLE);
        scene.world.await(scene.cluster.control().dropTable("made"));
        assertThat(assertAllOrNone()).isFalse();
    }

    @Test
    void aTableThatIsAlteredAtTheLastMomentFailsTheCommit() {
        CompletableFuture<Long> commit = commitUntil(Step.DECIDE);
        scene.world.await(scene.cluster.control().addColumn("report", Column.of("extra", ColumnType.BIGINT)));
        scene.network.release();

        assertFails(commit, SqlState.SERIALIZATION_FAILURE);
        assertThat(values("ledger")).containsOnly(1L);
        assertThat(catalog().hasRelation("made")).isFalse();
    }

    /** As another gateway does that takes this one for dead. */
    @ParameterizedTest
    @EnumSource(names = {"FENCE", "HOLD", "DECIDE", "LOG"})
    void aDropOfAHiddenTableLeavesNoHalf(Step step) {
        CompletableFuture<Long> commit = commitUntil(step);
        CompletableFuture<String> drop = scene.cluster.control().dropTable(NEW_MADE);
        scene.world.runFor(Duration.ofMillis(100));
        scene.network.release();

        boolean isCommitted = assertAllOrNone();
        assertThat(commit.isCompletedExceptionally()).isEqualTo(!isCommitted);
        assertThat(drop.isCompletedExceptionally()).isEqualTo(isCommitted);
    }

    @Test
    void aDecisionThatComesAfterAPartHasGivenUpIsRefusedAndTheRowsAreStagedAgain() {
        CompletableFuture<Long> commit = commitUntil(Step.DECIDE);
        scene.runSeconds(2);
        assertThat(values("ledger")).containsOnly(1L);

        scene.network.release();

        assertThat(scene.world.await(commit)).isPositive();
        assertThat(assertAllOrNone()).isTrue();
    }

    @Test
    void aPartThatIsAwayLongAfterTheDeadlineStillGetsTheOutcome() {
        commitAndKeepFromTheLedger();

        scene.runSeconds(150);
        scene.network.loseHeld();
        scene.stopHolding();

        assertThat(assertAllOrNone()).isTrue();
    }

    @Test
    void controllersThatGoBackRecallTheOutcomeWithTheDefinitions() {
        scene.runSeconds(2);
        List<SimulatedNode.Backup> copies =
                controllers.stream().map(SimulatedNode::backUp).toList();
        commitAndKeepFromTheLedger();

        controllers.forEach(SimulatedNode::crash);
        controllers.forEach(node -> node.restore(copies.get(controllers.indexOf(node))));
        scene.network.loseHeld();
        scene.stopHolding();

        assertThat(assertAllOrNone()).isTrue();
    }

    @ParameterizedTest
    @EnumSource(names = {"HOLD", "DECIDE", "TELL"})
    void aForceThatLosesNothingLeavesAllOrNone(Step step) {
        List<SimulatedNode> servers = ledgerServers();
        var _ = commitUntil(step);
        scene.runSeconds(1);
        gateway.crash();
        scene.world.await(scene.cluster.control().drainNode(gateway.name()));
        servers.subList(0, 2).forEach(SimulatedNode::crash);
        scene.runSeconds(10);

        forceLedger();
        servers.forEach(SimulatedNode::revive);
        scene.network.loseHeld();

        assertThat(assertAllOrNone()).isEqualTo(step == Step.TELL);
        assertThat(scene.cluster.lostWrites()).isEmpty();
    }

    @Test
    void aForceThatLosesAPartSaysSoAndTheRestOfTheBlockEnds() {
        List<SimulatedNode> servers = ledgerServers();
        servers.getLast().stop();
        scene.runSeconds(3);
        long timestamp = scene.world.await(commit());
        servers.subList(0, 2).forEach(SimulatedNode::crash);
        servers.getLast().revive();
        scene.runSeconds(10);

        String notice = forceLedger();
        servers.forEach(SimulatedNode::revive);

        assertThat(Instant.parse(notice.replaceAll(".*writes after (\\S+) may.*", "$1")))
                .isBefore(Micros.toInstant(timestamp));
        scene.runUntil(() -> scene.cluster.operator().agent().catalog().state().getCommitsCount() == 0);
        assertThat(scene.cluster.lostWrites())
                .anyMatch(loss ->
                        loss.getTableId() == ledger.id() && loss.getFrom() < timestamp && timestamp <= loss.getTo());
        assertThat(values("ledger")).containsExactly(1L, 2L);
        assertThat(values("report")).containsOnly(2L);
        assertThat(values("made")).containsOnly(2L);
    }

    private TabletRoute firstOfLedger() {
        return scene.cluster.tablets().stream()
                .map(TabletListing::getRoute)
                .filter(route -> route.getTableId() == ledger.id())
                .findFirst()
                .orElseThrow();
    }

    private List<SimulatedNode> ledgerServers() {
        return SampleScene.names(firstOfLedger().getReplicasList()).stream()
                .map(scene.cluster::node)
                .toList();
    }

    private String forceLedger() {
        return scene.world.await(
                scene.cluster.control().forceTablet(firstOfLedger().getTabletId(), false));
    }

    @Test
    void aTableThatABlockEmptiesIsNotReadAtAnEarlierWatermark() {
        long passed = watermarkOf(report);
        BlockChange.Builder truncation = BlockChange.newBuilder().addErasedIds(report.id());
        truncation.addStepsBuilder().setTruncateTable("report");

        scene.world.await(control.changeBlock(truncation.build()));

        assertThat(catalog().requireTable("report").descriptor().getRenamedMicros())
                .isGreaterThan(passed);
    }

    @Test
    void aBlockWithoutRowsIsOneCommand() {
        scene.world.await(scene.cluster.control().createTable("made", Workload.SCHEMA, List.of(), List.of()));
        assertFails(control.changeBlock(block), SqlState.DUPLICATE_TABLE);
        assertThat(values("report")).containsOnly(1L);

        scene.world.await(scene.cluster.control().dropTable("made"));
        scene.world.await(control.changeBlock(block));

        assertThat(rows("report")).isEmpty();
        assertThat(rows("made")).isEmpty();
    }

    @Test
    void aTableThatCannotBeFencedStopsNoReadOrWriteOfTheOthers() {
        long stuck = scene.tablet(0).getRoute().getTabletId();
        scene.network.hold(
                packet -> packet.message() instanceof InspectReplicaRequest asked && asked.getTabletId() == stuck);
        BlockChange.Builder both = block.toBuilder().addErasedIds(scene.table().id());
        both.addStepsBuilder().setDropTable(SampleScene.TABLE);
        CompletableFuture<String> change = control.changeBlock(both.build());
        scene.runSeconds(2);

        assertThat(values("report")).containsOnly(1L);
        scene.world.await(reader.table(report).put(List.of(7L, 7L)));
        assertThat(change).isNotDone();
        assertFails(change, SqlState.OUTCOME_UNKNOWN);
    }

    @Test
    void aBlockErasesNoTableThatWasNotFenced() {
        BlockChange.Builder more = block.toBuilder();
        more.addStepsBuilder().setDropTable("ledger");

        assertFails(control.changeBlock(more.build()), SqlState.SERIALIZATION_FAILURE);
        assertThat(assertAllOrNone()).isFalse();
    }

    /** The other tables take the commit, and the gateway dies. The ledger's parts neither hear of it nor can ask. */
    private void commitAndKeepFromTheLedger() {
        var _ = commitUntil(Step.TELL);
        Predicate<Packet> toLedger =
                packet -> packet.message() instanceof CommitRequest step && step.getTableId() == ledger.id();
        gateway.crash();
        scene.network.loseHeld();
        scene.network.hold(toLedger.or(packet -> packet.method().name().equals("control.abort_commit")));
        scene.runSeconds(5);
        assertThat(values("made")).containsOnly(2L);
    }

    /** Also checks that nothing of the commit is left, and that every table takes writes and has a fresh sample. Says whether it was all. */
    private boolean assertAllOrNone() {
        scene.runSeconds(20);
        boolean isCommitted = catalog().hasRelation("made");
        List<String> names = isCommitted ? List.of("report", "ledger", "made") : List.of("report", "ledger");
        for (String name : names) {
            assertThat(values(name)).as(name).hasSameSizeAs(KEYS).containsOnly(isCommitted ? 2L : 1L);
            scene.world.await(reader.table(catalog().requireTable(name)).put(List.of(7L, 7L)));
        }
        gateway.revive();
        scene.workload.awaitFresh("report");
        scene.workload.awaitFresh("ledger");
        scene.runUntil(() -> scene.cluster.operator().agent().catalog().state().getCommitsCount() == 0);
        return isCommitted;
    }

    private Catalog.Table filled(String name) {
        scene.workload.createTable(name, 2, 1, "100%");
        Catalog.Table table = catalog().requireTable(name);
        KEYS.forEach(key -> scene.world.await(reader.table(table).put(List.of(key, 1L))));
        return table;
    }

    private BlockChange block() {
        scene.world.await(control.meaning(report).createLike("report", NEW_REPORT));
        scene.world.await(scene.workload.beginTable(NEW_MADE, 2, 1));
        BlockChange.Builder change = BlockChange.newBuilder()
                .addMeantTables(ControlClient.meant(report))
                .addErasedIds(report.id());
        change.addStepsBuilder()
                .setTruncateTable("report")
                .setSuccessorId(catalog().requireTable(NEW_REPORT).id());
        change.addStepsBuilder().getRenameBuilder().setName(NEW_MADE).setNewName("made");
        return change.build();
    }

    private CompletableFuture<Long> commitUntil(Step step) {
        scene.network.hold(step.message);
        CompletableFuture<Long> commit = commit();
        scene.runUntil(() -> scene.network.heldCount() > 0);
        return commit;
    }

    private CompletableFuture<Long> commit() {
        MinitableClient client = clientOn(gateway);
        List<TableWrite> writes = new ArrayList<>();
        for (String name : List.of("ledger", NEW_REPORT, NEW_MADE)) {
            Table table = scene.world.await(client.tableAsync(name));
            KEYS.forEach(key -> writes.add(new TableWrite(
                    table, Write.put(Key.of(key), table.schema().valueOf(List.of(key, 2L))))));
        }
        return commit(client.beginCommit(), writes, control.homeOf(block));
    }

    private static CompletableFuture<Long> commit(CommitAttempt attempt, List<TableWrite> writes, CommitHome home) {
        return attempt.commit(writes, home)
                .thenApply(result -> ((CommitResult.Committed) result).timestamp())
                .exceptionallyCompose(failure -> MinitableException.from(failure) instanceof RestartCommitException
                        ? commit(attempt.next(), writes, home)
                        : CompletableFuture.failedFuture(failure));
    }

    /** Asks each server for a pin of the table's first tablet, which only its leader can give. */
    private CompletableFuture<?> pin(Catalog.Table table) {
        long tabletId = scene.cluster.tablets().stream()
                .filter(tablet -> tablet.getRoute().getTableId() == table.id())
                .findFirst()
                .orElseThrow()
                .getRoute()
                .getTabletId();
        PinStep.Builder step = PinStep.newBuilder().setPinId(1);
        step.getHoldAndFixBuilder();
        PinRequest request = PinRequest.newBuilder()
                .setTableId(table.id())
                .setTabletId(tabletId)
                .setStep(step)
                .build();
        return CompletableFuture.allOf(scene.cluster.nodes(NodeRole.TABLET).stream()
                .map(node ->
                        gateway.process().rpc().call(node.name(), TabletMethods.PIN, request, Duration.ofSeconds(1)))
                .toArray(CompletableFuture<?>[]::new));
    }

    private static MinitableClient clientOn(SimulatedNode node) {
        return MinitableClient.on(node.process(), SimulatedCluster.CONTROLLERS, ClientOptions.DEFAULTS);
    }

    private Catalog catalog() {
        return scene.cluster.catalog();
    }

    private long watermarkOf(Catalog.Table table) {
        return scene.world
                .await(new Analyst(scene.cluster, gateway, scene.workload.history()).readWatermark(table.id()))
                .watermark(table.id());
    }

    private List<Row> rows(String name) {
        return scene
                .world
                .await(reader.table(catalog().requireTable(name))
                        .getAll(KEYS.stream().map(Key::of).toList()))
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private List<Object> values(String name) {
        return rows(name).stream().map(row -> row.values().get(1)).toList();
    }

    private void assertFails(CompletableFuture<?> call, SqlState state) {
        assertThatThrownBy(() -> scene.world.await(call))
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        error -> assertThat(error.state()).isEqualTo(state));
    }
}
