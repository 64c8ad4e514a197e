package io.minitable.control.state;

import static io.minitable.protocol.SqlRole.Kind.ADMIN;
import static io.minitable.protocol.SqlRole.Kind.ANALYST;
import static io.minitable.protocol.SqlRole.Kind.WRITER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.InvalidProtocolBufferException;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Generation;
import io.minitable.core.TableSchema;
import io.minitable.protocol.AddColumn;
import io.minitable.protocol.AlterSettings;
import io.minitable.protocol.CatalogChange;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.ClockState;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.CreateView;
import io.minitable.protocol.DropViews;
import io.minitable.protocol.EditRole;
import io.minitable.protocol.ForgottenChange;
import io.minitable.protocol.Rename;
import io.minitable.protocol.SampleOfTable;
import io.minitable.protocol.SqlRole;
import io.minitable.protocol.VersionState;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Controllers go back to a copy, and users change their catalog before a node reminds them of the lost one. */
class ChangesInBothHistoriesTest {
    private final Random random = new Random(1);
    private final ControlState lost = new ControlState();
    private final ControlState restored = new ControlState();

    @BeforeEach
    void shareAPast() throws Exception {
        apply(lost, takeOver(1, 0));
        createTable("docs");
        change(lost, CatalogChange.newBuilder().setCreateSample(sample("1%")));
        createRole(lost, "ann", ADMIN);
        createRole(lost, "bob", ANALYST);
        createView(lost, "recent", "docs", "first");
        createView(lost, "old", "docs", "first");
        restored.restore(lost.save());
    }

    private void createTable(String name) throws InvalidProtocolBufferException {
        ControlCommand.ChangeCatalog.Builder create = ControlCommand.ChangeCatalog.newBuilder();
        create.getChangeBuilder()
                .getCreateTableBuilder()
                .setName(name)
                .setSchema(Messages.of(TableSchema.of(List.of(Column.of("id", ColumnType.BIGINT)), "id")));
        create.addTabletsBuilder();
        create.addShardsBuilder();
        apply(lost, ControlCommand.newBuilder().setChangeCatalog(create));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aForgottenTableIsKeptUnderItsLatestName(boolean latestFirst) throws Exception {
        createTable("staging");
        CatalogState earlier = lost.catalog().state();
        change(
                lost,
                CatalogChange.newBuilder()
                        .setRename(Rename.newBuilder().setName("staging").setNewName("live")));
        apply(restored, takeOver(2, 1L << 50));

        List<CatalogState> catalogs = List.of(earlier, lost.catalog().state());
        for (CatalogState remembered : latestFirst ? catalogs.reversed() : catalogs) {
            recall(remembered);
        }

        assertThat(restored.catalog().state().getKeptTablesList())
                .extracting(kept -> kept.getTable().getName())
                .containsExactly("live");
    }

    @Test
    void aForgottenUpgradeIsRecalled() throws Exception {
        apply(
                lost,
                ControlCommand.newBuilder()
                        .setRaiseClusterVersion(VersionState.newBuilder().setActive(900)));

        apply(
                restored,
                ControlCommand.newBuilder()
                        .setRecallCatalog(ControlCommand.RecallCatalog.newBuilder()
                                .setCatalog(lost.catalog().state())));

        assertThat(restored.catalog().clusterVersion()).hasToString("0.900");
        assertThat(restored.catalog().state().getClusterVersion().getRequired()).isEqualTo(900);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachKeepsWhatItDidToRoles(boolean restarted) throws Exception {
        edit(lost, "ann", EditRole.newBuilder().setRevoke(ADMIN).putSettings("a", "lost"));
        change(lost, CatalogChange.newBuilder().setDropRole("bob"));
        for (int i = 0; i < 40; i++) {
            edit(lost, "ann", EditRole.newBuilder().setConnectionLimit(i));
        }
        if (restarted) {
            apply(restored, takeOver(2, 1L << 50));
        }
        edit(restored, "ann", EditRole.newBuilder().setScramVerifier("new").putSettings("b", "restored"));
        edit(restored, "bob", EditRole.newBuilder().setScramVerifier("new"));
        createRole(restored, "eve", WRITER);

        recall(lost.catalog().state());

        assertThat(roles())
                .extracting(SqlRole::getName, SqlRole::getKind)
                .containsExactly(tuple("ann", ANALYST), tuple("eve", WRITER));
        SqlRole ann = roles().getFirst();
        assertThat(ann.getScramVerifier()).isEqualTo("new");
        assertThat(ann.getConnectionLimit()).isEqualTo(39);
        assertThat(ann.getSettingsMap()).containsOnlyKeys("a", "b");
    }

    @Test
    void eachKeepsWhatItDidToSettings() throws Exception {
        change(
                lost,
                CatalogChange.newBuilder()
                        .setAlterSettings(AlterSettings.newBuilder()
                                .putSet("a", "lost")
                                .putSet("b", "lost")
                                .putSet("c", "lost")));
        change(
                restored,
                CatalogChange.newBuilder()
                        .setAlterSettings(AlterSettings.newBuilder()
                                .putSet("b", "restored")
                                .addReset("c")));

        recall(lost.catalog().state());

        assertThat(restored.catalog().state().getSettingsMap()).isEqualTo(Map.of("a", "lost", "b", "restored"));
    }

    @Test
    void aRevokeThatFoundNothingHoldsAgainstAForgottenGrant() throws Exception {
        edit(lost, "bob", EditRole.newBuilder().setGrant(WRITER));
        edit(restored, "bob", EditRole.newBuilder().setRevoke(WRITER));

        recall(lost.catalog().state());

        assertThat(roles()).extracting(SqlRole::getKind).containsExactly(ADMIN, ANALYST);
    }

    @Test
    void aRoleThatWasDroppedSinceStaysDropped() throws Exception {
        change(restored, CatalogChange.newBuilder().setDropRole("ann"));
        for (int i = 0; i < 40; i++) {
            edit(lost, "ann", EditRole.newBuilder().setConnectionLimit(i));
        }

        recall(lost.catalog().state());

        assertThat(roles()).extracting(SqlRole::getName).containsExactly("bob");
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "3000, false", "3000, true"})
    void theLatestOfTheLostCatalogsCountsInWhateverOrderTheyCome(int changesBetween, boolean latestFirst)
            throws Exception {
        edit(lost, "bob", EditRole.newBuilder().setGrant(ADMIN));
        CatalogState earlier = lost.catalog().state();
        edit(lost, "bob", EditRole.newBuilder().setRevoke(ADMIN));
        for (int i = 0; i < changesBetween; i++) {
            edit(lost, "ann", EditRole.newBuilder().setConnectionLimit(i));
        }
        List<CatalogState> catalogs = List.of(earlier, lost.catalog().state());
        apply(restored, takeOver(2, 1L << 50));

        for (CatalogState remembered : latestFirst ? catalogs.reversed() : catalogs) {
            recall(remembered);
        }

        assertThat(roles()).isEqualTo(lost.catalog().state().getRolesList());
        assertThat(restored.catalog().state().getSerializedSize()).isLessThan(60_000);
    }

    @Test
    void aRightStaysAwayHoweverLongTheLostHistoryWas() throws Exception {
        edit(lost, "ann", EditRole.newBuilder().setRevoke(ADMIN));
        for (int i = 0; i < 3_000; i++) {
            edit(lost, "bob", EditRole.newBuilder().setConnectionLimit(i));
        }
        apply(restored, takeOver(2, 1L << 50));
        createRole(restored, "eve", WRITER);

        recall(lost.catalog().state());

        assertThat(roles().getFirst().getKind()).as("the revoked right").isEqualTo(ANALYST);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachKeepsWhatItDidAfterThousandsOfOtherChanges(boolean restarted) throws Exception {
        edit(lost, "ann", EditRole.newBuilder().setRevoke(ADMIN).setScramVerifier("lost"));
        createView(lost, "recent", "docs", "second");
        change(lost, CatalogChange.newBuilder().setDropSample(sample("1%")));
        for (int i = 0; i < 1_500; i++) {
            createRole(lost, "user" + i, ANALYST);
        }
        if (restarted) {
            apply(restored, takeOver(2, 1L << 50));
        }
        edit(restored, "bob", EditRole.newBuilder().setGrant(WRITER));
        createView(restored, "ours", "docs", "first");

        recall(lost.catalog().state());

        assertThat(roles()).hasSize(1_502);
        assertThat(roles().subList(0, 2))
                .extracting(SqlRole::getKind, SqlRole::getScramVerifier)
                .containsExactly(tuple(ANALYST, "lost"), tuple(WRITER, ""));
        assertThat(restored.catalog().views().all())
                .extracting(ViewDescriptor::getName, ViewDescriptor::getSql)
                .containsExactly(tuple("old", "first"), tuple("ours", "first"), tuple("recent", "second"));
        assertThat(restored.catalog().requireTable("docs").descriptor().getSampleRatesList())
                .isEmpty();
        assertThat(listed()).isEmpty();
    }

    /** The lost catalog no longer shows whether it knew of the controllers' change, which has the lower version. */
    @Test
    void aChangeThatCannotBePlacedOverwritesNothingAndIsListedUntilItIsDiscarded() throws Exception {
        edit(restored, "bob", EditRole.newBuilder().setRevoke(WRITER).setScramVerifier("ours"));
        for (int i = 0; i < 3_000; i++) {
            edit(lost, "bob", EditRole.newBuilder().setGrant(ADMIN).setScramVerifier("secret" + i));
        }

        recall(lost.catalog().state());

        assertThat(roles().getLast().getScramVerifier()).isEqualTo("ours");
        assertThat(roles().getLast().getKind()).isEqualTo(ANALYST);
        assertThat(listed()).extracting(ForgottenChange::getName).contains("password of role bob");
        assertThat(listed().toString()).doesNotContain("secret");

        apply(
                restored,
                ControlCommand.newBuilder()
                        .setDiscardTable(ControlCommand.DiscardTable.newBuilder()
                                .setTableId(listed().getFirst().getId())));
        assertThat(listed()).isEmpty();
    }

    @Test
    void theCatalogOfAReleaseWithoutListsGivesNoRightBack() throws Exception {
        edit(lost, "ann", EditRole.newBuilder().setRevoke(ADMIN));
        for (int i = 0; i < 40; i++) {
            edit(lost, "bob", EditRole.newBuilder().setConnectionLimit(i));
        }
        apply(restored, takeOver(2, 1L << 50));
        createRole(restored, "eve", WRITER);

        recall(lost.catalog().state().toBuilder().clearChanges().build());

        assertThat(roles())
                .extracting(SqlRole::getName, SqlRole::getKind)
                .containsExactly(tuple("ann", ANALYST), tuple("bob", ANALYST), tuple("eve", WRITER));
    }

    @Test
    void rolesThatComeAndGoDoNotGrowTheCatalogForEver() throws Exception {
        for (int i = 0; i < 4_000; i++) {
            createRole(lost, "user" + i, ANALYST);
            change(lost, CatalogChange.newBuilder().setDropRole("user" + i));
        }

        assertThat(lost.catalog().state().getSerializedSize()).isLessThan(100_000);
    }

    @Test
    void eachKeepsWhatItDidToRates() throws Exception {
        change(lost, CatalogChange.newBuilder().setDropSample(sample("1%")));
        change(lost, CatalogChange.newBuilder().setCreateSample(sample("2%")));
        change(restored, CatalogChange.newBuilder().setCreateSample(sample("10%")));

        recall(lost.catalog().state());

        assertThat(restored.catalog().requireTable("docs").descriptor().getSampleRatesList())
                .containsExactly("2%", "10%");
    }

    @Test
    void aForgottenSampleBySiteComesBackWithItsColumnThoughOneOfTheSameRateWasDropped() throws Exception {
        Column site = Column.of("site", ColumnType.BIGINT).generatedAs(new Generation("id / 4", List.of("id")));
        change(
                lost,
                CatalogChange.newBuilder()
                        .setAddColumn(AddColumn.newBuilder().setTable("docs").setColumn(Messages.of(site))));
        change(lost, CatalogChange.newBuilder().setCreateSample(sample("1%").addBy("site")));
        change(restored, CatalogChange.newBuilder().setDropSample(sample("1%")));

        recall(lost.catalog().state());

        Catalog.Table docs = restored.catalog().requireTable("docs");
        assertThat(docs.samples())
                .extracting(sample -> sample.describe(docs.schema()))
                .containsExactly("1% by site");
        assertThat(Messages.extents(docs.descriptor().getBandsList()))
                .containsExactly(docs.samples().getFirst().hashes());
    }

    @Test
    void andToViewsWhichFollowTheirTable() throws Exception {
        createView(lost, "recent", "docs", "second");
        dropView(lost, "old");
        createView(lost, "theirs", "recent", "first");
        createView(restored, "ours", "docs", "first");
        createView(restored, "over_recent", "recent", "first");
        change(
                lost,
                CatalogChange.newBuilder()
                        .setRename(Rename.newBuilder().setName("docs").setNewName("pages")));

        recall(lost.catalog().state());

        assertThat(restored.catalog().views().all())
                .extracting(
                        ViewDescriptor::getName,
                        ViewDescriptor::getSql,
                        view -> view.getSources(0).getName())
                .containsExactly(
                        tuple("ours", "first", "pages"),
                        tuple("over_recent", "first", "recent"),
                        tuple("recent", "second", "pages"),
                        tuple("theirs", "first", "recent"));
        assertThat(restored.catalog().views().all())
                .extracting(ViewDescriptor::getOrdinal)
                .doesNotHaveDuplicates();
    }

    @Test
    void viewsThatWouldReadEachOtherOrOneThatWasDroppedAreLeftOut() throws Exception {
        createView(lost, "recent", "old", "second");
        createView(restored, "old", "recent", "second");
        createView(restored, "over_old", "old", "first");
        createView(restored, "ours", "docs", "first");

        recall(lost.catalog().state());

        assertThat(restored.catalog().views().all())
                .extracting(ViewDescriptor::getName)
                .containsExactly("ours");
        assertThat(listed())
                .extracting(ForgottenChange::getName)
                .containsExactlyInAnyOrder("view old", "view over_old", "view recent");
        assertThat(listed()).anyMatch(entry -> entry.getDetail().endsWith("it was second"));
    }

    private List<ForgottenChange> listed() {
        return restored.catalog().state().getForgottenChangesList();
    }

    private List<SqlRole> roles() {
        return restored.catalog().state().getRolesList();
    }

    private void recall(CatalogState remembered) throws InvalidProtocolBufferException {
        apply(
                restored,
                ControlCommand.newBuilder()
                        .setRecallCatalog(ControlCommand.RecallCatalog.newBuilder()
                                .setCatalog(remembered)
                                .setFollowsKeptTables(true)));
    }

    private static ControlCommand.Builder takeOver(long epoch, long skipTo) {
        return ControlCommand.newBuilder()
                .setTakeOver(ControlCommand.TakeOver.newBuilder()
                        .setClock(ClockState.newBuilder().setEpoch(epoch))
                        .setSkipTo(skipTo)
                        .setListsChanges(true)
                        .setKeepsAnnals(true));
    }

    private static SampleOfTable.Builder sample(String rate) {
        return SampleOfTable.newBuilder().setTable("docs").setRate(rate);
    }

    private void createRole(ControlState state, String name, SqlRole.Kind kind) throws InvalidProtocolBufferException {
        SqlRole.Builder role = SqlRole.newBuilder().setName(name).setKind(kind).setId(random.nextLong());
        change(state, CatalogChange.newBuilder().setCreateRole(role));
    }

    private void edit(ControlState state, String name, EditRole.Builder edit) throws InvalidProtocolBufferException {
        change(state, CatalogChange.newBuilder().setEditRole(edit.setName(name)));
    }

    private void createView(ControlState state, String name, String source, String sql)
            throws InvalidProtocolBufferException {
        CreateView.Builder create = CreateView.newBuilder().setReplace(true);
        ViewDescriptor.Builder view = create.getViewBuilder().setName(name).setSql(sql);
        view.addColumnsBuilder().setName("id");
        view.addSourcesBuilder().setName(source).addColumns("id");
        change(state, CatalogChange.newBuilder().setCreateView(create));
    }

    private void dropView(ControlState state, String name) throws InvalidProtocolBufferException {
        change(
                state,
                CatalogChange.newBuilder().setDropViews(DropViews.newBuilder().addNames(name)));
    }

    private void change(ControlState state, CatalogChange.Builder change) throws InvalidProtocolBufferException {
        apply(
                state,
                ControlCommand.newBuilder()
                        .setChangeCatalog(
                                ControlCommand.ChangeCatalog.newBuilder().setChange(change)));
    }

    private void apply(ControlState state, ControlCommand.Builder command) throws InvalidProtocolBufferException {
        command.setFormatVersion(ControlState.FORMAT_VERSION).setEntropy(random.nextLong());
        assertThat(state.apply(command.build()).getFailure().getMessage()).isEmpty();
    }
}
