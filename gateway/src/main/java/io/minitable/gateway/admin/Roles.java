package io.minitable.gateway.admin;

import io.minitable.control.ControlClient;
import io.minitable.control.state.RoleChanges;
import io.minitable.core.SqlState;
import io.minitable.gateway.login.ScramVerifier;
import io.minitable.gateway.login.Users;
import io.minitable.gateway.settings.SessionSettings;
import io.minitable.gateway.statement.Privilege;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.protocol.EditRole;
import io.minitable.protocol.Issuer;
import io.minitable.protocol.SqlRole;
import io.minitable.sql.syntax.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** Users. Each is an analyst, a writer or an admin, which SQL writes as membership in a role of that name. */
final class Roles {
    private static final String KINDS = "The kinds of user are analyst, writer and admin.";

    private final StatementContext context;

    Roles(StatementContext context) {
        this.context = context;
    }

    void create(Statement.CreateRole create) {
        if (create.role().equals(Users.BUILT_IN) || find(create.role()).isPresent()) {
            throw SqlState.DUPLICATE_OBJECT.error(
                    "role \"" + create.role() + "\" already exists", KINDS + " Give the user a name of its own.");
        }
        SqlRole role = RoleChanges.edited(
                SqlRole.newBuilder().setName(create.role()).build(),
                editFor(create.options()).build());
        context.awaitChange(controllers(SqlRole.Kind.ADMIN).createRole(Users.withNewId(role)));
    }

    /** Anyone may change their own password. */
    void alter(Statement.AlterRole alter) {
        Statement.RoleOptions options = alter.options();
        boolean ownPassword = alter.role().equals(context.session().user())
                && options.flags().isEmpty()
                && options.memberOf().isEmpty()
                && options.connectionLimit() == null;
        context.session().requireMayChange(ownPassword ? Privilege.ANALYST : Privilege.ADMIN, "ALTER ROLE");
        edit(alter.role(), editFor(options), ownPassword ? SqlRole.Kind.ANALYST : SqlRole.Kind.ADMIN);
    }

    void set(Statement.SetRoleSetting set) {
        EditRole.Builder edit = EditRole.newBuilder();
        String name = SessionSettings.spelling(set.name().toLowerCase(Locale.ROOT));
        if (set.value() != null) {
            edit.putSettings(name, SessionSettings.shown(name, set.value()));
        } else if (name.equals("all")) {
            edit.setResetAllSettings(true);
        } else {
            edit.addResetSettings(name);
        }
        edit(set.role(), edit, SqlRole.Kind.ADMIN);
    }

    void drop(Statement.DropRole drop) {
        if (drop.roles().contains(Users.BUILT_IN)
                || drop.roles().contains(context.session().user())) {
            throw new SqlState("55006").error("neither the current user nor " + Users.BUILT_IN + " can be dropped");
        }
        for (String name : drop.roles()) {
            context.awaitChange(
                    controllers(SqlRole.Kind.ADMIN).dropRole(name), SqlState.UNDEFINED_OBJECT, drop.ifExists());
        }
    }

    /** A grant only raises, and a revocation leaves an analyst. */
    void grant(Statement.GrantRole grant) {
        SqlRole.Kind kind = kind(grant.role());
        if (grant.revoke() && kind == SqlRole.Kind.ANALYST) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error("every user may read", "DROP ROLE removes a user.");
        }
        EditRole.Builder edit = EditRole.newBuilder();
        edit(grant.member(), grant.revoke() ? edit.setRevoke(kind) : edit.setGrant(kind), SqlRole.Kind.ADMIN);
    }

    void grant(Statement.GrantCreate grant) {
        grant.members()
                .forEach(member ->
                        edit(member, EditRole.newBuilder().setMayCreate(!grant.revoke()), SqlRole.Kind.ADMIN));
    }

    private void edit(String name, EditRole.Builder edit, SqlRole.Kind needed) {
        if (name.equals(Users.BUILT_IN)) {
            if (RoleChanges.edited(Users.FIRST_ADMIN, edit.build()).getKind() != SqlRole.Kind.ADMIN) {
                throw SqlState.INSUFFICIENT_PRIVILEGE.error(Users.BUILT_IN + " must stay an admin");
            }
            edit.setIfAbsent(Users.FIRST_ADMIN);
        }
        context.awaitChange(controllers(needed).editRole(edit.setName(name).build()));
    }

    /** The controllers check the user's right again, which only the built-in admin cannot lose. */
    ControlClient controllers(SqlRole.Kind needed) {
        ControlClient controllers = context.services().controllers().commands();
        SqlRole user = context.session().role().get();
        return user.getName().equals(Users.BUILT_IN)
                ? controllers
                : controllers.onBehalfOf(Issuer.newBuilder()
                        .setName(user.getName())
                        .setRoleId(user.getId())
                        .setKind(needed)
                        .build());
    }

    private static EditRole.Builder editFor(Statement.RoleOptions options) {
        EditRole.Builder edit = EditRole.newBuilder();
        if (options.password() != null) {
            edit.setScramVerifier(ScramVerifier.forPassword(options.password()).encode());
        }
        Long limit = options.connectionLimit();
        if (limit != null) {
            if (limit < -1 || limit > Integer.MAX_VALUE) {
                throw SqlState.INVALID_PARAMETER_VALUE.error(
                        "invalid connection limit: " + limit, "Write -1 for none.");
            }
            edit.setConnectionLimit(limit.intValue());
        }
        List<SqlRole.Kind> kinds = new ArrayList<>();
        for (String flag : options.flags()) {
            switch (flag) {
                case "login", "inherit", "nocreatedb", "nocreaterole", "noreplication", "nobypassrls" -> {}
                case "superuser" -> kinds.add(SqlRole.Kind.ADMIN);
                case "nosuperuser" -> edit.setRevoke(SqlRole.Kind.ADMIN);
                default -> kinds.add(kind(flag));
            }
        }
        options.memberOf().forEach(name -> kinds.add(kind(name)));
        if (options.flags().containsAll(List.of("superuser", "nosuperuser"))) {
            throw SqlState.SYNTAX_ERROR.error("conflicting or redundant options");
        }
        kinds.stream().max(Comparator.naturalOrder()).ifPresent(edit::setKind);
        return edit;
    }

    private static SqlRole.Kind kind(String name) {
        return find(name)
                .orElseThrow(
                        () -> SqlState.FEATURE_NOT_SUPPORTED.error("\"" + name + "\" is not a kind of user", KINDS));
    }

    private static Optional<SqlRole.Kind> find(String kindName) {
        return Stream.of(Privilege.values())
                .filter(kind -> kind.roleName().equals(kindName))
                .findFirst()
                .map(kind -> SqlRole.Kind.valueOf(kind.name()));
    }
}
