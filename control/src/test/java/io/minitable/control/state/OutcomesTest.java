package io.minitable.control.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.protocol.CatalogChange;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.ControlResult;
import io.minitable.protocol.NodeDescription;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.RecentChanges;
import io.minitable.protocol.SqlRole;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class OutcomesTest {
    private final ControlState draft = new ControlState();
    private final ControlState replica = new ControlState();
    private long entropy;

    @Test
    void anOutcomeHasNoEffectIfTheOneBeforeItNeverReachedTheLog() throws IOException {
        var _ = decide(createRole("lost"));

        ControlResult result = store(decide(createRole("next")));

        assertThat(result.getOutOfTurn()).isTrue();
        assertThat(replica.save()).isEqualTo(new ControlState().save());
    }

    @Test
    void aChangeToALargeCatalogLogsOnlyWhatDiffers() throws IOException {
        for (int number = 0; number < 200; number++) {
            var _ = store(decide(createRole(number + "x".repeat(50))));
        }

        List<ControlCommand> entries = decide(createRole("5 in the middle"));
        var _ = store(entries);

        assertThat(entries.getFirst().getSerializedSize())
                .isLessThan(draft.catalog().state().getSerializedSize() / 20);
        assertThat(replica.save()).isEqualTo(draft.save());
    }

    @Test
    void aPatchTurnsAnyCatalogIntoAnyOther() throws IOException {
        Random random = new Random(1);
        for (int round = 0; round < 2_000; round++) {
            CatalogState before = randomCatalog(random);
            CatalogState after = randomCatalog(random);

            assertThat(Patches.apply(Patches.between(before, after), before.toBuilder())
                            .build())
                    .isEqualTo(after);
        }
    }

    /** With a field of each kind: a number, an optional one, a message, a list and a map. */
    private static CatalogState randomCatalog(Random random) {
        CatalogState.Builder catalog = CatalogState.newBuilder().setVersion(random.nextInt(2));
        random.ints(random.nextInt(5), 0, 2).forEach(catalog::addRecalledVersions);
        random.ints(random.nextInt(4), 0, 3).forEach(key -> catalog.putSettings("k" + key, "v" + random.nextInt(2)));
        if (random.nextBoolean()) {
            RecentChanges.Builder changes = catalog.getChangesBuilder();
            random.ints(random.nextInt(2), 0, 2).forEach(changes::setUnlistedThrough);
        }
        return catalog.build();
    }

    @Test
    void theOldestRequestsAreForgottenAlike() throws IOException {
        for (int id = 1; id <= 4_100; id++) {
            var _ = store(decide(ControlCommand.newBuilder().setWithdrawRequestId(id)));
        }

        assertThat(replica.resultOf(1)).isEmpty();
        assertThat(replica.save()).isEqualTo(draft.save());
    }

    @Test
    void aLargeOutcomeTakesEffectWithItsLastPieceEvenAcrossASnapshot() throws IOException {
        List<ControlCommand> entries = decide(registerHugeNode());
        assertThat(entries).hasSize(3);

        var _ = store(entries.subList(0, 2));
        assertThat(replica.nodes().all()).isEmpty();
        ControlState restarted = new ControlState();
        restarted.restore(replica.save());
        var _ = restarted.apply(entries.getLast());

        assertThat(restarted.nodes().all()).hasSize(1);
        assertThat(restarted.save().equals(draft.save())).isTrue();
    }

    @Test
    void theNextLeaderDropsAnUnfinishedOutcome() throws IOException {
        var _ = store(decide(registerHugeNode()).subList(0, 1));
        draft.restore(replica.save());

        var _ = store(decide(createRole("after")));

        assertThat(replica.nodes().all()).isEmpty();
        assertThat(replica.catalog().state().getRolesList()).hasSize(1);
        assertThat(replica.save()).isEqualTo(draft.save());
    }

    private static ControlCommand.Builder registerHugeNode() {
        return ControlCommand.newBuilder()
                .setRegisterNode(NodeDescription.newBuilder()
                        .setNode(NodeRef.newBuilder().setId(1))
                        .setHost("h".repeat(17 << 20)));
    }

    private static ControlCommand.Builder createRole(String name) {
        return ControlCommand.newBuilder()
                .setChangeCatalog(ControlCommand.ChangeCatalog.newBuilder()
                        .setChange(CatalogChange.newBuilder()
                                .setCreateRole(SqlRole.newBuilder().setName(name))));
    }

    private List<ControlCommand> decide(ControlCommand.Builder command) throws IOException {
        return draft.decide(command.setFormatVersion(ControlState.FORMAT_VERSION)
                .setEntropy(++entropy)
                .build());
    }

    private ControlResult store(List<ControlCommand> entries) throws IOException {
        ControlResult result = ControlResult.getDefaultInstance();
        for (ControlCommand entry : entries) {
            result = replica.apply(entry);
        }
        return result;
    }
}
