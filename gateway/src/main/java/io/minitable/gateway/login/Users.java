package io.minitable.gateway.login;

import io.minitable.gateway.statement.Services;
import io.minitable.protocol.SqlRole;
import io.minitable.rpc.cluster.Catalog;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The users in a catalog, and the admin that every cluster starts with. */
public final class Users {
    public static final String BUILT_IN = "minitable";

    /** As it is until the catalog has a role of its name. */
    public static final SqlRole FIRST_ADMIN =
            SqlRole.newBuilder().setName(BUILT_IN).setKind(SqlRole.Kind.ADMIN).build();

    private static final SecureRandom IDS = new SecureRandom();

    private Users() {}

    /** The role as a new user, which no open session can be. */
    public static SqlRole withNewId(SqlRole role) {
        return role.getName().equals(BUILT_IN)
                ? role
                : role.toBuilder().setId(IDS.nextLong(1, Long.MAX_VALUE)).build();
    }

    public static List<SqlRole> all(Catalog catalog) {
        List<SqlRole> users = new ArrayList<>(catalog.state().getRolesList());
        if (users.stream().noneMatch(user -> user.getName().equals(BUILT_IN))) {
            users.addFirst(FIRST_ADMIN);
        }
        return users;
    }

    public static boolean hasPassword(SqlRole user, Services services) {
        return !user.getScramVerifier().isEmpty()
                || (user.getName().equals(BUILT_IN) && services.hasAdminPasswordFile());
    }

    public static Optional<SqlRole> find(Catalog catalog, String name) {
        for (SqlRole user : all(catalog)) {
            if (user.getName().equals(name)) {
                return Optional.of(user);
            }
        }
        return Optional.empty();
    }
}
