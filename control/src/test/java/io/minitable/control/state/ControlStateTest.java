package io.minitable.control.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.ClockState;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.ControlResult;
import io.minitable.protocol.KeySpan;
import io.minitable.protocol.NodeDescription;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.protocol.TabletEntry;
import io.minitable.protocol.VersionState;
import io.minitable.rpc.Messages;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ControlStateTest {
    private static final NodeRef NODE =
            NodeRef.newBuilder().setId(7).setName("t1").setAddress("t1").build();
    private static final ByteString MIDDLE = Key.of(50L).toByteString();

    private final ControlState state = new ControlState();
    private long tableId;
    private TabletDescriptor whole;

    @BeforeEach
    void createStartedTable() throws Exception {
        TableSchema schema = TableSchema.of(List.of(Column.of("id", ColumnType.BIGINT)), "id");
        ControlCommand.ChangeCatalog.Builder create =
                ControlCommand.ChangeCatalog.newBuilder().setRequestId(1);
        create.getChangeBuilder().getCreateTableBuilder().setName("docs").setSchema(Messages.of(schema));
        create.addTabletsBuilder().addNodes(NODE);
        create.addShardsBuilder();
        tableId = apply(ControlCommand.newBuilder().setChangeCatalog(create)).getId();
        whole = tablets().getFirst();
        report(whole);
    }

    @Test
    void onlyABlockPutsASuccessorInPlace() throws InvalidProtocolBufferException {
        ControlCommand.Builder swap = ControlCommand.newBuilder().setFormatVersion(ControlState.FORMAT_VERSION);
        swap.getChangeCatalogBuilder()
                .getChangeBuilder()
                .setTruncateTable("docs")
                .setSuccessorId(7);

        assertThat(new ControlState().apply(swap.build()).getFailure().getMessage())
                .contains("only by a transaction block");
    }

    @Test
    void anUpgradeListsTheClientsThatTheOldVersionNeverDid() throws Exception {
        ControlState upgraded = new ControlState();

        var _ = upgraded.decide(ControlCommand.newBuilder()
                .setFormatVersion(ControlState.FORMAT_VERSION)
                .setRaiseClusterVersion(VersionState.newBuilder().setActive(5))
                .build());

        assertThat(upgraded.javaClients()).containsExactly(ControlState.UNKNOWN_CLIENTS);
    }

    @Test
    void aChildThatNeverReportsIsKnownFromItsParentsReport() throws Exception {
        long childId = planSplit();
        assertThat(planSplit()).isEqualTo(childId);

        report(left());

        assertThat(tablets()).extracting(TabletDescriptor::getTabletId).containsExactly(whole.getTabletId(), childId);
        assertThat(tablets().getLast().getKeys()).isEqualTo(right(childId).getKeys());
    }

    @Test
    void aChangeThatMeantAnEarlierTableOfTheNameIsRefused() throws Exception {
        apply(ControlCommand.newBuilder()
                .setRaiseClusterVersion(VersionState.newBuilder().setActive(5).setRequired(5)));
        ControlCommand.ChangeCatalog.Builder truncate = ControlCommand.ChangeCatalog.newBuilder();
        truncate.getChangeBuilder()
                .setTruncateTable("docs")
                .getMeantTableBuilder()
                .setName("docs")
                .setId(tableId);

        ControlResult first = apply(ControlCommand.newBuilder().setChangeCatalog(truncate.setRequestId(2)));
        ControlResult second = apply(ControlCommand.newBuilder().setChangeCatalog(truncate.setRequestId(3)));

        assertThat(Messages.error(second.getFailure()).state()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
        assertThat(state.catalog().requireTable("docs").id()).isEqualTo(first.getId());
    }

    @Test
    void anIdOfALostHistoryNeverPassesForThatOfADroppedTable() throws Exception {
        apply(ControlCommand.newBuilder()
                .setTakeOver(ControlCommand.TakeOver.newBuilder()
                        .setClock(ClockState.newBuilder().setEpoch(1))
                        .setKeepsAnnals(true)));
        long lostId = state.nextId() + 500;
        long lostVersion = state.catalog().version() + 500;

        for (byte key = 1; key <= 20; key++) {
            apply(ControlCommand.newBuilder()
                    .setEntropy(1_000)
                    .setPlanSplit(ControlCommand.PlanSplit.newBuilder()
                            .setTabletId(whole.getTabletId())
                            .setKey(Key.of((long) key).toByteString())));
        }
        ControlCommand.ChangeCatalog.Builder drop = ControlCommand.ChangeCatalog.newBuilder();
        drop.getChangeBuilder().setDropTable("docs");
        apply(ControlCommand.newBuilder().setChangeCatalog(drop));

        long ownVersion = state.catalog().version();
        for (int i = 0; i < 20; i++) {
            ControlCommand.ChangeCatalog.Builder role = ControlCommand.ChangeCatalog.newBuilder();
            role.getChangeBuilder().getCreateRoleBuilder().setName("role" + i);
            apply(ControlCommand.newBuilder().setEntropy(1_000).setChangeCatalog(role));
        }
        ControlState fromSnapshot = new ControlState();
        fromSnapshot.restore(state.save());

        for (ControlState each : List.of(state, fromSnapshot)) {
            assertThat(each.hasEnded(lostId)).as("the lost table has ended").isFalse();
            assertThat(each.isForgottenTable(lostId)).isTrue();
            assertThat(each.hasEnded(tableId)).isTrue();
            assertThat(each.accountsFor(lostVersion)).isFalse();
            assertThat(each.accountsFor(ownVersion)).isTrue();
        }
    }

    @Test
    void aKeyKeepsItsChildsIdThoughAnotherSplitIsPlannedMeanwhile() throws Exception {
        long childId = planSplit();
        apply(ControlCommand.newBuilder()
                .setPlanSplit(ControlCommand.PlanSplit.newBuilder()
                        .setTabletId(whole.getTabletId())
                        .setKey(MIDDLE.concat(MIDDLE))));
        assertThat(planSplit()).isEqualTo(childId);
    }

    @Test
    void aChildDoesNotInheritTheIndexOfItsParentsMembers() throws Exception {
        planSplit();
        report(whole.toBuilder().setMembersIndex(45).build());
        report(left());
        assertThat(tablets().getLast().getMembersIndex()).isZero();
    }

    @Test
    void aLateReportDoesNotUndoASplit() throws Exception {
        long childId = planSplit();
        report(right(childId), left());

        report(whole);

        assertThat(tablets()).containsExactly(left(), right(childId));
    }

    @Test
    void aDroppedTableIsKeptUntilItsSealedRangesCoverEveryKey() throws Exception {
        long childId = planSplit();
        ControlCommand.ChangeCatalog.Builder drop =
                ControlCommand.ChangeCatalog.newBuilder().setRequestId(2);
        drop.getChangeBuilder().setDropTable("docs");
        apply(ControlCommand.newBuilder().setChangeCatalog(drop));

        report(left().toBuilder().setSealed(true).setVersion(3).build());
        assertThat(state.directory().table(tableId)).isPresent();

        report(right(childId).toBuilder().setSealed(true).setVersion(3).build());
        assertThat(state.directory().table(tableId)).isEmpty();
        assertThat(state.directory().tablets()).isEmpty();
    }

    @Test
    void aForcedSurvivorThatMissedASplitTakesTheChildsKeysBackForGood() throws Exception {
        long childId = planSplit();
        report(left(), right(childId));

        long successorId = apply(ControlCommand.newBuilder()
                        .setForceTablet(ControlCommand.ForceTablet.newBuilder()
                                .setRequestId(2)
                                .setTabletId(whole.getTabletId())
                                .setSurvivor(ControlCommand.Survivor.newBuilder()
                                        .setNode(NODE)
                                        .setTablet(whole))))
                .getId();
        TabletDescriptor forced =
                whole.toBuilder().setTabletId(successorId).setVersion(1_003).build();
        report(forced);
        report(left().toBuilder().setVersion(1_000_000).build(), right(childId), right(childId + 100));

        assertThat(tablets()).containsExactly(forced);
        assertThat(state.catalog().table(tableId).orElseThrow().descriptor().getAbandonedTabletIdsList())
                .containsExactlyInAnyOrder(whole.getTabletId(), childId);
    }

    @Test
    void aForceInALogOfFormat1KeepsTheTabletsId() throws Exception {
        long childId = planSplit();
        report(left(), right(childId));
        TabletDescriptor forced = whole.toBuilder().setVersion(1_003).build();

        apply(ControlCommand.newBuilder()
                .setForceTablet(ControlCommand.ForceTablet.newBuilder()
                        .setRequestId(2)
                        .setTabletId(whole.getTabletId())
                        .setReclaimed(whole)));
        report(forced);
        report(left(), right(childId), right(childId + 100));

        assertThat(tablets()).containsExactly(forced);
    }

    @Test
    void aTabletThatIsReplacedByAnEmptyOneIsAbandonedWithTheChildrenThatItMayHave() throws Exception {
        long childId = planSplit();

        apply(ControlCommand.newBuilder()
                .setForceTablet(ControlCommand.ForceTablet.newBuilder()
                        .setTabletId(whole.getTabletId())
                        .setEmptyOn(ControlCommand.NodeSet.newBuilder().addNodes(NODE))));

        assertThat(state.catalog().table(tableId).orElseThrow().descriptor().getAbandonedTabletIdsList())
                .containsExactlyInAnyOrder(whole.getTabletId(), childId);
    }

    @Test
    void aSnapshotRestoresEverythingAndOneOfAnotherFormatIsRefused() throws Exception {
        planSplit();
        apply(ControlCommand.newBuilder()
                .setRegisterNode(NodeDescription.newBuilder().setNode(NODE)));
        apply(ControlCommand.newBuilder().setRaiseCeilingMicros(99));
        ControlState restored = new ControlState();

        restored.restore(state.save());

        assertThat(restored.save()).isEqualTo(state.save());
        assertThat(restored.resultOf(1).orElseThrow().getId()).isEqualTo(tableId);
        assertThat(restored.directory().tablet(whole.getTabletId())).isPresent();
        assertThatThrownBy(() -> restored.restore(
                        state.save().toBuilder().setFormatVersion(2).build()))
                .hasMessageContaining("format 2");
    }

    private TabletDescriptor left() {
        return whole.toBuilder()
                .setVersion(2)
                .setKeys(KeySpan.newBuilder().setEnd(MIDDLE))
                .build();
    }

    private TabletDescriptor right(long childId) {
        return left().toBuilder()
                .setTabletId(childId)
                .setKeys(KeySpan.newBuilder().setStart(MIDDLE))
                .build();
    }

    private long planSplit() throws InvalidProtocolBufferException {
        return apply(ControlCommand.newBuilder()
                        .setPlanSplit(ControlCommand.PlanSplit.newBuilder()
                                .setTabletId(whole.getTabletId())
                                .setKey(MIDDLE)))
                .getId();
    }

    private void report(TabletDescriptor... tablets) throws InvalidProtocolBufferException {
        apply(ControlCommand.newBuilder()
                .setRecordTablets(ControlCommand.RecordTablets.newBuilder().addAllTablets(List.of(tablets))));
    }

    private List<TabletDescriptor> tablets() {
        return state.directory().table(tableId).orElseThrow().tablets().stream()
                .map(TabletEntry::getTablet)
                .toList();
    }

    private ControlResult apply(ControlCommand.Builder command) throws InvalidProtocolBufferException {
        return state.apply(command.setFormatVersion(ControlState.FORMAT_VERSION).build());
    }
}
