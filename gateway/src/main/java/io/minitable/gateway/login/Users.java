package io.minitable.gateway.login;

import io.minitable.gateway.statement.Services;
import io.minitable.protocol.SqlRole;
import io.minitable.rpc.cluster.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The users in a catalog, and the admin that every cluster starts with. */
public final class Users {
    public static final String BUILT_IN = "minitable";

    private Users() {}

    public static List<SqlRole> all(Catalog catalog) {
        List<SqlRole> users = new ArrayList<>(catalog.state().getRolesList());
        if (users.stream().noneMatch(user -> user.getName().equals(BUILT_IN))) {
            users.addFirst(SqlRole.newBuilder()
                    .setName(BUILT_IN)
                    .setKind(SqlRole.Kind.ADMIN)
                    .build());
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
