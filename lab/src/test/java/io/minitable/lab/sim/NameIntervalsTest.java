package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.client.ClientOptions;
import io.minitable.client.CommitAttempt;
import io.minitable.client.CommitResult;
import io.minitable.client.MinitableClient;
import io.minitable.client.Row;
import io.minitable.client.Table;
import io.minitable.client.TableWrite;
import io.minitable.client.Write;
import io.minitable.client.WriteResult;
import io.minitable.control.ControlClient;
import io.minitable.control.clock.NodeClock;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.BlockChange;
import io.minitable.protocol.CommitRequest;
import io.minitable.protocol.MeantViews;
import io.minitable.protocol.SweepRequest;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.protocol.WriteRequest;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Views;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A name has its meaning for an interval of the rows' own timestamps. The blocks here write to {@code log}, whose sample dates them ahead. */
class NameIntervalsTest {
    private final SampleScene scene = new SampleScene(1, Map.of(), "100%");
    private final SimulatedNode gateway = scene.cluster.node("g1");
    private final SimulatedNode other = scene.cluster.node("g2");
    private final ControlClient control = new ControlClient(gateway.process(), gateway.agent());
    private final MinitableClient client = clientOn(gateway);
    private final Catalog.Table log = created("log");
    private final Catalog.Table queue = created("queue");

    @Test
    void everyReadByNameMatchesTheReplay() {
        var migrations = new Migrations(scene.cluster, scene.workload, () -> false);
        scene.runSeconds(40);
        migrations.finish();
        scene.finish();

        assertThat(scene.workload.history().counts())
                .containsKeys("simulation.reads of names that had ended")
                .hasEntrySatisfying(
                        "simulation.migrations made", made -> assertThat(made).isGreaterThan(30))
                .hasEntrySatisfying(
                        "simulation.reads compared of " + Migrations.VIEW,
                        reads -> assertThat(reads).isGreaterThan(100));
    }

    @Test
    void aNameThatABlockHasFreedStartsAgainOnlyAfterThatBlock() {
        BlockChange.Builder drop = BlockChange.newBuilder().addErasedIds(queue.id());
        drop.addStepsBuilder().setDropTable("queue");
        CompletableFuture<Long> commit = commitUntil(drop, catalog -> !catalog.hasRelation("queue"));
        var _ = control.createView(view("queue", 1), false);
        long timestamp = scene.world.await(commit);
        scene.runUntil(() -> other.agent().catalog().hasRelation("queue"));

        assertThat(viewNamed("queue").getStartMicros()).isGreaterThan(timestamp);
    }

    @Test
    void aColumnThatIsAddedWithRowsStartsWithThem() {
        BlockChange.Builder addition = BlockChange.newBuilder();
        addition.addStepsBuilder()
                .setAlterTable(ControlClient.alteration(
                        queue, queue.schema().withColumn(Column.of("extra", ColumnType.BIGINT))));

        long timestamp = scene.world.await(commit(addition, List.of(log)));

        assertThat(scene.cluster.catalog().requireTable("queue").startMicros()).isEqualTo(timestamp);
    }

    @Test
    void aProgramIsToldOfATableOnlyOnceItsStartHasCome() {
        BlockChange.Builder truncation = BlockChange.newBuilder().addErasedIds(queue.id());
        truncation.addStepsBuilder().setTruncateTable("queue");
        CompletableFuture<Long> commit =
                commitUntil(truncation, catalog -> catalog.table(queue.id()).isEmpty());

        Table emptied = scene.world.await(clientOn(other).tableAsync("queue"));
        long toldAt = other.agent().clock().upperBoundMicros();
        long written = scene.world.await(emptied.put(List.of(1L, 1L))).commitTimestamp();

        assertThat(scene.world.await(commit)).isLessThanOrEqualTo(toldAt).isLessThan(written);
    }

    /** A gateway that has no clock cannot wait. */
    @Test
    void aWriteLiesAboveAStartThatTheTabletsClockHasNotReached() {
        long start = gateway.agent().clock().upperBoundMicros() + 50_000;
        var _ = scene.world.await(client.table(queue).put(List.of(1L, 1L)));
        scene.world.await(client.awaitStart(start, new NodeClock(gateway.process())));

        assertThat(scene.world.await(client.table(queue).put(List.of(1L, 2L))).commitTimestamp())
                .isGreaterThan(start);
    }

    @Test
    void aWriteThatIsUnderWayDoesNotLandAfterARename() {
        var _ = scene.world.await(client.table(queue).put(List.of(1L, 1L)));
        scene.network.hold(packet -> packet.message() instanceof WriteRequest);
        CompletableFuture<WriteResult> late = client.table(queue).put(List.of(2L, 1L));
        scene.runUntil(() -> scene.network.heldCount() > 0);

        scene.world.await(control.rename("queue", "archive"));
        scene.network.release();

        assertFails(late, SqlState.UNDEFINED_TABLE);
        assertThat(keysOf("archive")).containsExactly(Key.of(1L));
    }

    @Test
    void norDoesALargeDeleteGoOn() {
        var _ = scene.world.await(client.table(queue).put(List.of(1L, 1L)));
        scene.world.await(control.rename("queue", "archive"));
        scene.runSeconds(1);
        SweepRequest.Builder everything = SweepRequest.newBuilder().setKeys(Messages.of(KeyRange.ALL));
        everything.getWriteBuilder().setClientId(1).setSequence(1);

        assertFails(client.table(queue).sweep(everything.build()), SqlState.UNDEFINED_TABLE);
        assertThat(keysOf("archive")).containsExactly(Key.of(1L));
    }

    @Test
    void aCommitThatIsHeldEndsBeforeARenameDoes() {
        assertWaitsForAHeldCommit(() -> control.rename("queue", "archive"));
    }

    @Test
    void soDoesItBeforeABlocksRename() {
        assertWaitsForAHeldCommit(() -> control.changeBlock(archiving().build()));
    }

    private static BlockChange.Builder archiving() {
        BlockChange.Builder block = BlockChange.newBuilder();
        block.addStepsBuilder().getRenameBuilder().setName("queue").setNewName("archive");
        return block;
    }

    private void assertWaitsForAHeldCommit(Supplier<CompletableFuture<String>> renaming) {
        scene.network.hold(packet ->
                packet.message() instanceof CommitRequest step && step.getStep().hasDecide());
        CommitAttempt attempt = client.beginCommit();
        var _ = scene.world.await(attempt.stage(List.of(put(log), put(queue))));
        CompletableFuture<CommitResult> commit = attempt.commit(List.of());
        scene.runUntil(() -> scene.network.heldCount() > 0);

        CompletableFuture<String> rename = renaming.get();
        scene.world.runFor(Duration.ofMillis(800));
        assertThat(rename).isNotDone();
        scene.network.release();
        scene.world.await(rename);

        boolean isCommitted = scene.world.await(commit.handle((_, failure) -> failure == null));
        assertThat(keysOf("archive")).hasSize(isCommitted ? 1 : 0);
    }

    @Test
    void aBlocksOwnRowsOutlastTheFenceOfItsRename() {
        long _ = scene.world.await(commit(archiving(), List.of(log, queue)));

        assertThat(keysOf("archive")).containsExactly(Key.of(0L));
    }

    @Test
    void aRenamedTableIsReadAgainOnlyOnceEveryGatewayKnows() {
        keepCatalogFromTheOther();
        var _ = control.rename("queue", "archive");
        scene.runUntil(() -> gateway.agent().catalog().hasRelation("archive"));

        var _ = scene.world.await(clientOn(other).table(queue).get(Key.of(0L)));

        assertThat(isOtherMisled()).isFalse();
    }

    @Test
    void theRowsOfABlockThatReplacesAViewShowOnlyOnceEveryGatewayKnows() {
        scene.world.await(control.createView(view("recent", 1), false));
        keepCatalogFromTheOther();
        var _ = commitUntil(replacement(), catalog -> catalog.state().getCommitsCount() > 0);

        assertThat(scene.world.await(clientOn(other).table(log).get(Key.of(0L))))
                .isPresent();
        assertThat(isOtherMisled()).isFalse();
    }

    @Test
    void aViewThatARivalReplacesAtTheLastMomentIsLeftAlone() {
        scene.world.await(control.createView(view("recent", 1), false));
        BlockChange.Builder block =
                replacement().setMeantViews(MeantViews.newBuilder().addViews(Views.identityOf(viewNamed("recent"))));
        scene.world.await(control.createView(view("recent", 3), true));

        assertFails(control.changeBlock(block.build()), SqlState.SERIALIZATION_FAILURE);
        assertThat(viewNamed("recent").getCreatedMicros()).isEqualTo(3);
    }

    @Test
    void soIsOneThatTheBlockNeverSaw() {
        scene.world.await(control.createView(view("recent", 3), false));

        assertFails(
                control.changeBlock(replacement()
                        .setMeantViews(MeantViews.getDefaultInstance())
                        .build()),
                SqlState.SERIALIZATION_FAILURE);
    }

    /** It hears of no catalog, from the controllers or from the tablet servers. */
    private void keepCatalogFromTheOther() {
        scene.network.hold(packet ->
                packet.to().equals(other.name()) && packet.method().name().contains("catalog"));
    }

    /** Whether it would begin a statement under an older catalog than the first gateway's. */
    private boolean isOtherMisled() {
        return other.agent().catalogVouchedFor().isDone()
                && other.agent().catalog().version() < gateway.agent().catalog().version();
    }

    private static BlockChange.Builder replacement() {
        BlockChange.Builder block = BlockChange.newBuilder();
        block.addStepsBuilder()
                .getCreateViewBuilder()
                .setView(view("recent", 2))
                .setReplace(true);
        return block;
    }

    private static ViewDescriptor view(String name, long createdMicros) {
        return ViewDescriptor.newBuilder()
                .setName(name)
                .setCreatedMicros(createdMicros)
                .build();
    }

    private ViewDescriptor viewNamed(String name) {
        return scene.cluster.catalog().views().named(name).orElseThrow();
    }

    private CompletableFuture<Long> commitUntil(BlockChange.Builder block, Predicate<Catalog> isDecided) {
        CompletableFuture<Long> commit = commit(block, List.of(log));
        scene.runUntil(() -> isDecided.test(gateway.agent().catalog()));
        return commit;
    }

    /** Makes a single attempt. */
    private CompletableFuture<Long> commit(BlockChange.Builder block, List<Catalog.Table> written) {
        return client.beginCommit()
                .commit(written.stream().map(this::put).toList(), control.homeOf(block.build()))
                .thenApply(result -> ((CommitResult.Committed) result).timestamp());
    }

    private TableWrite put(Catalog.Table table) {
        return new TableWrite(
                client.table(table), Write.put(Key.of(0L), table.schema().valueOf(List.of(0L, 1L))));
    }

    private List<Key> keysOf(String name) {
        return scene
                .world
                .await(client.table(scene.cluster.catalog().requireTable(name)).scanPage(KeyRange.ALL, Workload.KEYS))
                .rows()
                .stream()
                .map(Row::key)
                .toList();
    }

    private Catalog.Table created(String name) {
        scene.workload.createTable(name, 1, 1, "100%");
        return scene.cluster.catalog().requireTable(name);
    }

    private static MinitableClient clientOn(SimulatedNode node) {
        return MinitableClient.on(node.process(), SimulatedCluster.CONTROLLERS, ClientOptions.DEFAULTS);
    }

    private void assertFails(CompletableFuture<?> call, SqlState state) {
        assertThatThrownBy(() -> scene.world.await(call))
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        error -> assertThat(error.state()).isEqualTo(state));
    }
}
