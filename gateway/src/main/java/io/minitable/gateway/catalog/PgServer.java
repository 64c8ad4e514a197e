package io.minitable.gateway.catalog;

import static io.minitable.gateway.catalog.PgRelations.table;
import static io.minitable.gateway.statement.Rows.row;

import io.minitable.gateway.login.Users;
import io.minitable.gateway.settings.KnownSettings;
import io.minitable.gateway.settings.StartupSettings;
import io.minitable.gateway.statement.OpenSessions.OpenSession;
import io.minitable.gateway.statement.Rows;
import io.minitable.gateway.statement.SessionState;
import io.minitable.protocol.SqlRole;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.value.PgType;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The part of pg_catalog that describes types, schemas, databases, users, sessions and settings. */
final class PgServer {
    private static final long FIRST_DATABASE_OID = 5;
    private static final long BUILT_IN_USER_OID = 10;
    private static final long FIRST_USER_OID = 1L << 31;

    static final List<SystemTable> TABLES = List.of(
            table("pg_type", """
          oid oid, typname name, typlen int2, typcategory char, typelem oid, typarray oid, typinput regproc,
          typsqlname text, typdelim char, typnamespace oid=11, typowner oid=10, typbyval bool=f, typtype char=b, typispreferred bool=f,
          typisdefined bool=t, typrelid oid=0, typnotnull bool=f, typbasetype oid=0, typtypmod int4=-1,
          typndims int4=0, typcollation oid=0, typstorage char=p, typdefault text, typacl _text""", view -> Rows.map(List.of(PgType.values()), PgServer::type)),
            table(
                    "pg_namespace",
                    "oid oid, nspname name, nspowner oid=10, nspacl _text",
                    view -> Rows.map(List.of(Schema.values()), schema -> row(schema.oid(), schema.sqlName()))),
            table(
                    "pg_am",
                    "oid oid, amname name, amtype char",
                    view -> List.of(
                            row(PgRelations.HEAP_METHOD, "heap", "t"), row(PgRelations.BTREE_METHOD, "btree", "i"))),
            table(
                    "pg_tablespace",
                    "oid oid, spcname name, spcowner oid=10, spcacl _text, spcoptions _text",
                    view -> List.<@Nullable Object[]>of(row(1663L, "pg_default"))),
            table("pg_database", """
          oid oid, datname name, datdba oid=10, encoding int4=6, datlocprovider char=c, datistemplate bool=f,
          datallowconn bool=t, datconnlimit int4=-1, dattablespace oid=1663, datcollate text=C.UTF-8,
          datctype text=C.UTF-8, daticulocale text, datacl _text""", PgServer::databases),
            table("pg_roles", """
          oid oid, rolname name, rolsuper bool, rolinherit bool=t, rolcreaterole bool=f, rolcreatedb bool=f,
          rolcanlogin bool=t, rolreplication bool=f, rolconnlimit int4=-1, rolpassword text=********,
          rolvaliduntil timestamptz, rolbypassrls bool=f, rolconfig _text""", PgServer::users),
            table(
                    "pg_user",
                    "usesysid oid, usename name, usesuper bool, usecreatedb bool=f, userepl bool=f",
                    PgServer::users),
            table(
                    "pg_stat_activity",
                    "pid int4, datname name, usename name, application_name text, backend_start timestamptz, state text",
                    view -> Rows.map(view.services().sessions().all(), session -> activity(session, view.session()))),
            table(
                    "pg_settings",
                    "name text, setting text, unit text, category text, short_desc text, context text=user, vartype text=string",
                    view -> Rows.map(
                            KnownSettings.all(),
                            known -> row(known.name(), view.session().settings().get(known.name())))));

    private PgServer() {}

    private static @Nullable Object[] activity(OpenSession session, SessionState asker) {
        SessionState state = session.state();
        String doing = switch (state.transaction().status()) {
            case NO_BLOCK -> "idle";
            case FAILED -> "idle in transaction (aborted)";
            default -> "idle in transaction";
        };
        return row(
                state.processId(),
                state.database(),
                state.user(),
                session.application(),
                session.start(),
                !session.isControlledBy(asker) ? null : session.work().isRunning() ? "active" : doing);
    }

    private static @Nullable Object[] type(PgType type) {
        return row(
                (long) type.oid(),
                type.catalogName(),
                (short) type.lengthBytes(),
                category(type),
                type.isArray() ? (long) type.element().oid() : 0,
                type.hasArray() ? (long) type.array().oid() : 0,
                type.isArray() && !type.isVector() ? ObjectNames.ARRAY_IN : 0,
                type.sqlName(),
                ",");
    }

    private static String category(PgType type) {
        return switch (type) {
            case BOOL -> "B";
            case INT2, INT4, INT8, FLOAT4, FLOAT8, NUMERIC, OID, REGPROC, REGCLASS, REGTYPE, REGNAMESPACE -> "N";
            case TEXT, VARCHAR, BPCHAR, NAME -> "S";
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> "D";
            case INTERVAL -> "T";
            default -> type.isArray() ? "A" : "U";
        };
    }

    /** Each rate of a sample is listed as a database, so that a tool can offer it. */
    private static List<@Nullable Object[]> databases(SessionView view) {
        Set<String> names =
                new TreeSet<>(List.of(StartupSettings.DATABASE, view.session().database()));
        for (Catalog.Table each : view.catalog().tables()) {
            each.descriptor()
                    .getSampleRatesList()
                    .forEach(rate -> names.add(StartupSettings.DATABASE + "@" + rate.replace("%", "pct")));
        }
        AtomicLong oids = new AtomicLong(FIRST_DATABASE_OID);
        return Rows.map(names, name -> row(oids.getAndIncrement(), name));
    }

    private static List<@Nullable Object[]> users(SessionView view) {
        AtomicLong oids = new AtomicLong(FIRST_USER_OID);
        return Rows.map(
                Users.all(view.catalog()),
                user -> row(
                        user.getName().equals(Users.BUILT_IN) ? BUILT_IN_USER_OID : oids.getAndIncrement(),
                        user.getName(),
                        user.getKind() == SqlRole.Kind.ADMIN));
    }
}
