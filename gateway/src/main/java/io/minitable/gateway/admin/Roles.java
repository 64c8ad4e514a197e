package io.minitable.gateway.admin;

import io.minitable.control.ControlClient;
import io.minitable.core.SqlState;
import io.minitable.gateway.login.ScramVerifier;
import io.minitable.gateway.login.Users;
import io.minitable.gateway.settings.SessionSettings;
import io.minitable.gateway.statement.Privilege;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.protocol.SqlRole;
import io.minitable.sql.syntax.Statement;
import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** Users. Each is an analyst, a writer or an admin, which SQL writes as membership in a role of that name. */
final class Roles {
    private static final String KINDS = "The kinds of user are analyst, writer and admin.";
    private static final int MAX_SETTINGS = 32;

    private final StatementContext context;
    private final ControlClient controllers;

    Roles(StatementContext context) {
        this.context = context;
        this.controllers = context.services().controllers().commands();
    }

    void create(Statement.CreateRole create) {
        if (create.role().equals(Users.BUILT_IN) || find(create.role()).isPresent()) {
            throw SqlState.DUPLICATE_OBJECT.error(
                    "role \"" + create.role() + "\" already exists", KINDS + " Give the user a name of its own.");
        }
        context.awaitChange(controllers.createRole(
                with(SqlRole.newBuilder().setName(create.role()).build(), create.options())));
    }

    /** Anyone may change their own password. */
    void alter(Statement.AlterRole alter) {
        Statement.RoleOptions options = alter.options();
        boolean ownPassword = alter.role().equals(context.session().user())
                && options.flags().isEmpty()
                && options.memberOf().isEmpty()
                && options.connectionLimit() == null;
        context.session().requireMayChange(ownPassword ? Privilege.ANALYST : Privilege.ADMIN, "ALTER ROLE");
        replace(with(existing(alter.role()), options));
    }

    void set(Statement.SetRoleSetting set) {
        SqlRole.Builder role = existing(set.role()).toBuilder();
        String name = SessionSettings.spelling(set.name().toLowerCase(Locale.ROOT));
        if (set.value() != null) {
            role.putSettings(name, SessionSettings.shown(name, set.value()));
        } else if (name.equals("all")) {
            role.clearSettings();
        } else {
            role.removeSettings(name);
        }
        if (role.getSettingsCount() > MAX_SETTINGS) {
            throw SqlState.LIMIT_EXCEEDED.error("a role can hold at most " + MAX_SETTINGS + " settings");
        }
        replace(role.build());
    }

    void drop(Statement.DropRole drop) {
        if (drop.roles().contains(Users.BUILT_IN)
                || drop.roles().contains(context.session().user())) {
            throw new SqlState("55006").error("neither the current user nor " + Users.BUILT_IN + " can be dropped");
        }
        drop.roles()
                .forEach(name ->
                        context.awaitChange(controllers.dropRole(name), SqlState.UNDEFINED_OBJECT, drop.ifExists()));
    }

    /** A grant only raises, and a revocation leaves an analyst. */
    void grant(Statement.GrantRole grant) {
        SqlRole role = existing(grant.member());
        SqlRole.Kind kind = kind(grant.role());
        if (grant.revoke() && kind == SqlRole.Kind.ANALYST) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error("every user may read", "DROP ROLE removes a user.");
        }
        boolean hasKind = role.getKind().compareTo(kind) >= 0;
        if (grant.revoke() == hasKind) {
            replace(role.toBuilder()
                    .setKind(grant.revoke() ? SqlRole.Kind.ANALYST : kind)
                    .build());
        }
    }

    private void replace(SqlRole role) {
        boolean builtIn = role.getName().equals(Users.BUILT_IN);
        if (builtIn && role.getKind() != SqlRole.Kind.ADMIN) {
            throw SqlState.INSUFFICIENT_PRIVILEGE.error(Users.BUILT_IN + " must stay an admin");
        }
        boolean stored = context.newestCatalog().state().getRolesList().stream()
                .anyMatch(each -> each.getName().equals(role.getName()));
        context.awaitChange(builtIn && !stored ? controllers.createRole(role) : controllers.alterRole(role));
    }

    private SqlRole existing(String name) {
        return Users.find(context.newestCatalog(), name)
                .orElseThrow(() -> SqlState.UNDEFINED_OBJECT.error("role \"" + name + "\" does not exist"));
    }

    private static SqlRole with(SqlRole role, Statement.RoleOptions options) {
        SqlRole.Builder changed = role.toBuilder();
        if (options.password() != null) {
            changed.setScramVerifier(
                    ScramVerifier.forPassword(options.password()).encode());
        }
        Long limit = options.connectionLimit();
        if (limit != null && limit == -1) {
            changed.clearConnectionLimit();
        } else if (limit != null) {
            if (limit < 0 || limit > Integer.MAX_VALUE) {
                throw SqlState.INVALID_PARAMETER_VALUE.error(
                        "invalid connection limit: " + limit, "Write -1 for none.");
            }
            changed.setConnectionLimit(limit.intValue());
        }
        for (String flag : options.flags()) {
            switch (flag) {
                case "login", "inherit", "nocreatedb", "nocreaterole", "noreplication", "nobypassrls" -> {}
                case "superuser" -> changed.setKind(SqlRole.Kind.ADMIN);
                case "nosuperuser" ->
                    changed.setKind(role.getKind() == SqlRole.Kind.ADMIN ? SqlRole.Kind.ANALYST : role.getKind());
                default -> changed.setKind(kind(flag));
            }
        }
        options.memberOf().stream()
                .map(Roles::kind)
                .max(Comparator.naturalOrder())
                .ifPresent(changed::setKind);
        return changed.build();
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
