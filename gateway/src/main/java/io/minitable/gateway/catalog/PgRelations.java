package io.minitable.gateway.catalog;

import static io.minitable.gateway.statement.Rows.row;

import io.minitable.core.Collation;
import io.minitable.gateway.statement.Rows;
import io.minitable.gateway.statement.Schema;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The part of pg_catalog that describes tables, their columns and their keys. */
final class PgRelations {
    static final long HEAP_METHOD = 2;
    static final long BTREE_METHOD = 403;

    static final List<SystemTable> TABLES = List.of(
            table(
                    "pg_class",
                    """
          oid oid, relname name, relnamespace oid, relkind char, relam oid, relnatts int2, relhasindex bool, reloptions _text,
          relowner oid, relpersistence char, reltype oid=0, reloftype oid=0, relfilenode oid=0, reltablespace oid=0, relpages int4=0,
          reltuples float4=-1, relallvisible int4=0, reltoastrelid oid=0, relisshared bool=f,
          relchecks int2=0, relhasrules bool=f, relhastriggers bool=f, relhassubclass bool=f, relrowsecurity bool=f,
          relforcerowsecurity bool=f, relispopulated bool=t, relreplident char=d, relispartition bool=f, relacl _text,
                    relpartbound text""",
                    view -> SessionView.rowsFor(
                            view.listed(),
                            (Listed table, List<@Nullable Object[]> rows) ->
                                    addClasses(table, PgServer.oidOf(table.owner(), view), rows))),
            table("pg_attribute", """
          attrelid oid, attname name, atttypid oid, attlen int2, attnum int2, atttypmod int4, attnotnull bool,
          atthasdef bool, attstorage char, attgenerated char, attcollation oid, attstattarget int4=-1, attndims int4=0, attcompression char=,
          atthasmissing bool=f, attidentity char=, attisdropped bool=f, attislocal bool=t,
          attinhcount int4=0, attacl _text, attoptions _text, attfdwoptions _text""", view -> SessionView.rowsFor(view.listed(), PgRelations::addAttributes)),
            table(
                    "pg_attrdef",
                    "adrelid oid, adnum int2, adbin text, oid oid=0",
                    view -> SessionView.rowsFor(view.stored(), PgRelations::addDefaults)),
            table("pg_index", """
          indexrelid oid, indrelid oid, indnatts int2, indnkeyatts int2, indkey int2vector, indoption int2vector,
          indclass oidvector, indcollation oidvector, indisunique bool=t, indnullsnotdistinct bool=f,
          indisprimary bool=t, indisexclusion bool=f, indimmediate bool=t, indisclustered bool=f, indisvalid bool=t,
          indcheckxmin bool=f, indisready bool=t, indislive bool=t, indisreplident bool=f, indexprs text, indpred text""", view -> Rows.map(view.keyed(), PgRelations::index)),
            table(
                    "pg_constraint",
                    """
          oid oid, conname name, conrelid oid, conindid oid, conkey _int2, connamespace oid=2200, contype char=p,
          condeferrable bool=f, condeferred bool=f, convalidated bool=t, contypid oid=0, conparentid oid=0,
          confrelid oid=0, confupdtype char=, confdeltype char=, confmatchtype char=, conislocal bool=t,
          coninhcount int4=0, connoinherit bool=t, confkey _int2, conbin text""",
                    view -> Rows.map(
                            view.keyed(),
                            each -> row(
                                    each.constraintOid(),
                                    each.keyName(),
                                    each.oid(),
                                    each.indexOid(),
                                    each.keyNumbers()))),
            table(
                    "pg_tables",
                    """
          schemaname name, tablename name, tableowner name=minitable, tablespace name, hasindexes bool,
          hasrules bool=f, hastriggers bool=f, rowsecurity bool=f""",
                    view -> Rows.map(
                            view.stored(),
                            each -> row(each.schema().sqlName(), each.name(), each.owner(), null, each.hasKey()))),
            // Rows are not counted, so the count is unknown.
            table(
                    "pg_stat_user_tables",
                    "relid oid, schemaname name, relname name, n_live_tup int8",
                    view -> Rows.map(
                            view.stored(), each -> row(each.oid(), each.schema().sqlName(), each.name()))),
            table(
                    "pg_views",
                    "schemaname name, viewname name, viewowner name=minitable, definition text",
                    view -> Rows.map(
                            view.listed().stream()
                                    .filter(each -> !each.isStored())
                                    .toList(),
                            each -> row(each.schema().sqlName(), each.name(), each.owner(), each.viewSql()))),
            table(
                    "pg_indexes",
                    "schemaname name, tablename name, indexname name, tablespace name, indexdef text",
                    view -> Rows.map(
                            view.keyed(),
                            each -> row(
                                    each.schema().sqlName(),
                                    each.name(),
                                    each.keyName(),
                                    null,
                                    each.indexDefinition()))),
            // Not PostgreSQL's: the functions of a row's OID look their answers up here. A part is a column of an
            // index.
            table(
                    "minitable_objects",
                    "oid oid, part int4, name text, visible bool, definition text",
                    PgRelations::objects));

    private PgRelations() {}

    static SystemTable table(String name, String columns, Function<SessionView, List<@Nullable Object[]>> rows) {
        return SystemTable.of(Schema.PG_CATALOG.sqlName(), name, columns, rows);
    }

    private static void addClasses(Listed table, long owner, List<@Nullable Object[]> rows) {
        String persistence = table.schema() == Schema.PG_TEMP ? "t" : "p";
        boolean stored = table.isStored();
        long schema = table.schema().oid();
        rows.add(row(
                table.oid(),
                table.name(),
                schema,
                stored ? "r" : "v",
                stored ? HEAP_METHOD : 0,
                (short) table.attributes().size(),
                table.hasKey(),
                table.options().isEmpty() ? null : table.options(),
                owner,
                persistence));
        if (table.hasKey()) {
            rows.add(row(
                    table.indexOid(),
                    table.keyName(),
                    schema,
                    "i",
                    BTREE_METHOD,
                    (short) table.key().size(),
                    false,
                    null,
                    owner,
                    persistence));
        }
    }

    private static void addAttributes(Listed table, List<@Nullable Object[]> rows) {
        table.attributes()
                .forEach(column ->
                        rows.add(attribute(table.oid(), column.number(), column, column.defaultSql() != null)));
        short number = 0;
        for (Listed.Attribute column : table.keyAttributes()) {
            rows.add(attribute(table.indexOid(), ++number, column, false));
        }
    }

    private static @Nullable Object[] attribute(long owner, short number, Listed.Attribute column, boolean hasDefault) {
        PgType type = column.type();
        return row(
                owner,
                column.name(),
                (long) type.oid(),
                (short) type.lengthBytes(),
                number,
                column.modifier(),
                column.notNull(),
                hasDefault,
                "p",
                column.isGenerated() ? "s" : "",
                column.collation() == Collation.DEFAULT
                        ? 0L
                        : column.collation().oid());
    }

    private static void addDefaults(Listed table, List<@Nullable Object[]> rows) {
        table.attributes().stream()
                .filter(column -> column.defaultSql() != null)
                .forEach(column -> rows.add(row(table.oid(), column.number(), column.defaultSql())));
    }

    private static @Nullable Object[] index(Listed table) {
        short count = (short) table.key().size();
        List<Long> noOids = Collections.nCopies(count, 0L);
        return row(
                table.indexOid(),
                table.oid(),
                count,
                count,
                table.keyNumbers(),
                Collections.nCopies(count, (short) 0),
                noOids,
                noOids);
    }

    private static List<@Nullable Object[]> objects(SessionView view) {
        List<Schema> visible = view.session().searchPath().visible();
        List<@Nullable Object[]> rows = new ArrayList<>();
        view.listed().forEach(table -> addObjects(table, visible.contains(table.schema()), rows));
        return rows;
    }

    private static void addObjects(Listed table, boolean visible, List<@Nullable Object[]> rows) {
        String prefix = visible ? "" : table.schema().sqlName() + ".";
        rows.add(row(table.oid(), 0, prefix + Listed.quote(table.name()), visible, table.viewSql()));
        if (table.hasKey()) {
            rows.add(
                    row(table.indexOid(), 0, prefix + Listed.quote(table.keyName()), visible, table.indexDefinition()));
            rows.add(row(table.constraintOid(), 0, null, null, table.keyDefinition()));
            int part = 0;
            for (Listed.Attribute column : table.keyAttributes()) {
                rows.add(row(table.indexOid(), ++part, null, null, Listed.quote(column.name())));
            }
        }
    }
}
