package io.minitable.control.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.protocol.CatalogChange;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.ControlResult;
import io.minitable.protocol.EditRole;
import io.minitable.protocol.Issuer;
import io.minitable.protocol.SqlRole;
import io.minitable.rpc.Messages;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RoleChangesTest {
    private static final Issuer ADA =
            Issuer.newBuilder().setName("ada").setRoleId(7).build();

    private final ControlState state = new ControlState();

    @BeforeEach
    void createAdminAndRevoke() throws Exception {
        apply(CatalogChange.newBuilder()
                .setCreateRole(SqlRole.newBuilder().setName("ada").setId(7).setKind(SqlRole.Kind.ADMIN)));
        apply(CatalogChange.newBuilder().setEditRole(edit().setRevoke(SqlRole.Kind.ADMIN)));
    }

    private static EditRole.Builder edit() {
        return EditRole.newBuilder().setName("ada");
    }

    private String apply(CatalogChange.Builder change) throws Exception {
        ControlResult result = state.apply(ControlCommand.newBuilder()
                .setFormatVersion(ControlState.FORMAT_VERSION)
                .setChangeCatalog(ControlCommand.ChangeCatalog.newBuilder().setChange(change))
                .build());
        return result.hasFailure() ? Messages.error(result.getFailure()).state().code() : "done";
    }

    private SqlRole ada() {
        return state.catalog().state().getRoles(0);
    }

    @Test
    void aNewPasswordLeavesTheKindAlone() throws Exception {
        apply(CatalogChange.newBuilder().setIssuer(ADA).setEditRole(edit().setScramVerifier("new")));

        assertThat(ada().getScramVerifier()).isEqualTo("new");
        assertThat(ada().getKind()).isEqualTo(SqlRole.Kind.ANALYST);
    }

    @Test
    void aGrantThatItsUserSentAsAnAdminIsRefused() throws Exception {
        assertThat(apply(CatalogChange.newBuilder()
                        .setIssuer(ADA.toBuilder().setKind(SqlRole.Kind.ADMIN))
                        .setEditRole(edit().setGrant(SqlRole.Kind.ADMIN))))
                .isEqualTo("42501");
    }

    @Test
    void aDroppedUserCannotSetThePasswordOfItsSuccessor() throws Exception {
        apply(CatalogChange.newBuilder().setDropRole("ada"));
        apply(CatalogChange.newBuilder()
                .setCreateRole(SqlRole.newBuilder().setName("ada").setId(8)));

        assertThat(apply(CatalogChange.newBuilder().setIssuer(ADA).setEditRole(edit().setScramVerifier("new"))))
                .isEqualTo("28000");
    }
}
