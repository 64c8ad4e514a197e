package io.minitable.gateway.catalog;

import static io.minitable.gateway.catalog.PgRelations.table;
import static io.minitable.gateway.statement.Rows.row;

import io.minitable.core.Sample;
import io.minitable.gateway.login.Users;
import io.minitable.gateway.settings.KnownSettings;
import io.minitable.gateway.settings.Setting;
import io.minitable.gateway.settings.StartupSettings;
import io.minitable.gateway.statement.Rows;
import io.minitable.gateway.statement.Schema;
import io.minitable.protocol.SqlRole;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.types.time.Regions;
import io.minitable.types.value.Interval;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TimeZone;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The part of pg_catalog that describes schemas, databases, users, settings and time zones. */
final class PgServer {
    private static final long FIRST_DATABASE_OID = 5;
    private static final long BUILT_IN_USER_OID = 10;
    private static final long FIRST_USER_OID = 1L << 31;
    private static final DateTimeFormatter OFFSET = DateTimeFormatter.ofPattern("x", Locale.US);

    static final List<SystemTable> TABLES = List.of(
            table(
                    "pg_namespace",
                    "oid oid, nspname name, nspacl _text, nspowner oid=10",
                    view -> Rows.map(
                            view.schemas(),
                            schema -> row(
                                    schema.oid(), schema.sqlName(), schema == Schema.PUBLIC ? creators(view) : null))),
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
          oid oid, rolname name, rolsuper bool, rolconfig _text, rolconnlimit int4, rolinherit bool=t,
          rolcreaterole bool=f, rolcreatedb bool=f, rolcanlogin bool=t, rolreplication bool=f,
          rolpassword text=********, rolvaliduntil timestamptz, rolbypassrls bool=f""", PgServer::users),
            table(
                    "pg_db_role_setting",
                    "setrole oid, setconfig _text, setdatabase oid=0",
                    view -> users(view).stream()
                            .filter(user -> user[3] != null)
                            .map(user -> row(user[0], user[3]))
                            .toList()),
            table(
                    "pg_user",
                    "usesysid oid, usename name, usesuper bool, useconfig _text, useconnlimit int4, usecreatedb bool=f, userepl bool=f",
                    PgServer::users),
            table(
                    "pg_timezone_names",
                    "name text, abbrev text, utc_offset interval, is_dst bool",
                    view -> Rows.map(
                            Regions.names(),
                            name -> zone(name, view.session().transaction().start()))),
            table(
                    "pg_settings",
                    """
          name text, setting text, boot_val text, source text, unit text, category text, short_desc text,
          context text=user, vartype text=string""",
                    view -> Rows.map(
                            KnownSettings.all(),
                            known -> setting(known, view.session().settings().get(known.name())))));

    private PgServer() {}

    private static @Nullable Object[] setting(Setting known, String value) {
        return row(known.name(), value, known.fallback(), value.equals(known.fallback()) ? "default" : "session");
    }

    private static @Nullable Object[] zone(String name, Instant now) {
        ZonedDateTime there = now.atZone(Regions.named(name));
        return row(
                name,
                abbreviation(name, there),
                new Interval(0, 0, TimeUnit.SECONDS.toMicros(there.getOffset().getTotalSeconds())),
                Regions.isSummer(name, now));
    }

    /** Only the JDK has abbreviations. Where its rules are outdated, so is the abbreviation. */
    private static String abbreviation(String name, ZonedDateTime there) {
        TimeZone known = TimeZone.getTimeZone(name);
        long millis = there.toInstant().toEpochMilli();
        return known.getOffset(millis)
                        == TimeUnit.SECONDS.toMillis(there.getOffset().getTotalSeconds())
                ? known.getDisplayName(known.getOffset(millis) != known.getRawOffset(), TimeZone.SHORT, Locale.US)
                : OFFSET.format(there);
    }

    /** Each rate of a sample is listed as a database, so that a tool can offer it. */
    private static List<@Nullable Object[]> databases(SessionView view) {
        Set<String> names =
                new TreeSet<>(List.of(StartupSettings.DATABASE, view.session().database()));
        for (Catalog.Table each : view.catalog().tables()) {
            for (Sample sample : each.samples()) {
                names.addAll(StartupSettings.AUTOMATIC_DATABASES);
                names.add(StartupSettings.DATABASE + "@"
                        + sample.rate().toString().replace("%", "pct"));
            }
        }
        AtomicLong oids = new AtomicLong(FIRST_DATABASE_OID);
        return Rows.map(names, name -> row(oids.getAndIncrement(), name));
    }

    private static List<@Nullable Object[]> users(SessionView view) {

        return Rows.map(
                Users.all(view.catalog()),
                user -> row(
                        oidOf(user.getName(), view),
                        user.getName(),
                        user.getKind() == SqlRole.Kind.ADMIN,
                        config(user),
                        user.hasConnectionLimit() ? user.getConnectionLimit() : -1));
    }

    private static @Nullable List<String> creators(SessionView view) {
        List<String> grants = Users.all(view.catalog()).stream()
                .filter(SqlRole::getMayCreate)
                .map(user -> user.getName() + "=UC/" + Users.BUILT_IN)
                .toList();
        return grants.isEmpty() ? null : grants;
    }

    static long oidOf(String user, SessionView view) {
        return user.equals(Users.BUILT_IN)
                ? BUILT_IN_USER_OID
                : FIRST_USER_OID
                        + Users.all(view.catalog()).stream()
                                .map(SqlRole::getName)
                                .filter(name -> !name.equals(Users.BUILT_IN))
                                .takeWhile(name -> !name.equals(user))
                                .count();
    }

    private static @Nullable List<String> config(SqlRole user) {
        return user.getSettingsCount() == 0
                ? null
                : user.getSettingsMap().entrySet().stream()
                        .map(setting -> setting.getKey() + "=" + setting.getValue())
                        .sorted()
                        .toList();
    }
}
