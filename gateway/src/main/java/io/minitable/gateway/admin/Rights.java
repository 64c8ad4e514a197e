package io.minitable.gateway.admin;

import io.minitable.control.ControlClient;
import io.minitable.control.state.Ownership;
import io.minitable.gateway.statement.Privilege;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.protocol.Issuer;
import io.minitable.protocol.SqlRole;

/** What one statement's user may do to tables and views: anything as an admin, and otherwise what {@link Ownership} allows. */
final class Rights {
    private final StatementContext context;
    private final boolean isAdmin;

    Rights(StatementContext context) {
        this.context = context;
        this.isAdmin = context.session().privilege() == Privilege.ADMIN;
    }

    /** The kind of user as which the statement acts. */
    Privilege used() {
        return isAdmin ? Privilege.ADMIN : Privilege.ANALYST;
    }

    ControlClient controllers() {
        ControlClient controllers = context.services().controllers().commands();
        SqlRole user = context.session().role().get();
        return isAdmin
                ? controllers
                : controllers.onBehalfOf(Issuer.newBuilder()
                        .setName(user.getName())
                        .setRoleId(user.getId())
                        .setAsOwner(true)
                        .build());
    }

    void requireMayCreate(String name) {
        if (!isAdmin) {
            new Ownership(
                            context.services().cluster().catalog(),
                            context.session().asOwner())
                    .requireMayCreate(name);
        }
    }

    /** Gives back the name. */
    String requireOwned(String name) {
        if (!isAdmin) {
            new Ownership(context.newestCatalog(), context.session().asOwner()).requireOwned(name);
        }
        return name;
    }
}
