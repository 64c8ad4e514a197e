package io.minitable.gateway.catalog;

import static io.minitable.gateway.statement.Rows.row;

import io.minitable.core.Collation;
import io.minitable.core.ColumnType;
import io.minitable.gateway.statement.Rows;
import io.minitable.gateway.statement.Schema;
import io.minitable.types.value.PgType;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The standard's description of schemas, tables, columns and keys. */
final class InformationSchema {
    private static final int MAX_TEXT_BYTES = 1 << 30;
    private static final int MAX_CHARACTER_BYTES = 4;
    private static final String CONSTRAINT = """
      constraint_catalog name, constraint_schema name, constraint_name name, table_catalog name, table_schema name,
      table_name name,""";

    static final List<SystemTable> TABLES = List.of(
            table(
                    "schemata",
                    "catalog_name name, schema_name name, schema_owner name=minitable",
                    view -> Rows.map(
                            view.schemas(), schema -> row(view.session().database(), schema.sqlName()))),
            table(
                    "tables",
                    """
          table_catalog name, table_schema name, table_name name, table_type varchar, is_insertable_into varchar,
          is_typed varchar=NO, self_referencing_column_name name, reference_generation varchar,
          user_defined_type_catalog name, user_defined_type_schema name, user_defined_type_name name, commit_action varchar""",
                    view -> Rows.map(
                            view.listed(),
                            each -> row(
                                    view.session().database(),
                                    each.schema().sqlName(),
                                    each.name(),
                                    each.isStored() ? "BASE TABLE" : "VIEW",
                                    yesOrNo(each.isStored())))),
            table(
                    "views",
                    """
          table_catalog name, table_schema name, table_name name, view_definition varchar, check_option varchar=NONE,
          is_updatable varchar=NO, is_insertable_into varchar=NO, is_trigger_updatable varchar=NO,
          is_trigger_deletable varchar=NO, is_trigger_insertable_into varchar=NO""",
                    view -> Rows.map(
                            view.listed().stream()
                                    .filter(each -> !each.isStored())
                                    .toList(),
                            each -> row(
                                    view.session().database(), each.schema().sqlName(), each.name(), each.viewSql()))),
            table(
                    "columns",
                    """
          table_catalog name, table_schema name, table_name name, column_name name, ordinal_position int4,
          column_default varchar, is_nullable varchar, data_type varchar, character_maximum_length int4,
          numeric_precision int4, numeric_precision_radix int4, numeric_scale int4, datetime_precision int4,
          udt_name name, udt_catalog name, character_octet_length int4, dtd_identifier name, is_updatable varchar,
          is_generated varchar, generation_expression varchar, collation_name name,
          udt_schema name=pg_catalog, interval_type varchar, interval_precision int4, character_set_catalog name,
          character_set_schema name, character_set_name name, collation_catalog name, collation_schema name,
          domain_catalog name, domain_schema name, domain_name name, scope_catalog name,
          scope_schema name, scope_name name, maximum_cardinality int4, is_self_referencing varchar=NO,
          is_identity varchar=NO, identity_generation varchar, identity_start varchar, identity_increment varchar,
          identity_maximum varchar, identity_minimum varchar, identity_cycle varchar=NO""",
                    view -> SessionView.rowsFor(
                            view.listed(),
                            (each, rows) ->
                                    rows.addAll(Rows.map(each.attributes(), column -> column(view, each, column))))),
            table(
                    "table_constraints",
                    CONSTRAINT
                            + "constraint_type varchar=PRIMARY KEY, is_deferrable varchar=NO, initially_deferred varchar=NO, enforced varchar=YES",
                    view -> Rows.map(view.keyed(), each -> constraint(view, each))),
            table(
                    "key_column_usage",
                    CONSTRAINT + "column_name name, ordinal_position int4, position_in_unique_constraint int4",
                    InformationSchema::keyColumns),
            table(
                    "constraint_column_usage",
                    CONSTRAINT + "column_name name, ordinal_position int4",
                    InformationSchema::keyColumns),
            table(
                    "character_sets",
                    """
          default_collate_catalog name, character_set_catalog name, character_set_schema name, character_set_name name=UTF8,
          character_repertoire name=UCS, form_of_use name=UTF8, default_collate_schema name, default_collate_name name""",
                    view -> List.<@Nullable Object[]>of(row(view.session().database()))));

    private InformationSchema() {}

    private static SystemTable table(
            String name, String columns, Function<SessionView, List<@Nullable Object[]>> rows) {
        return SystemTable.of(Schema.INFORMATION_SCHEMA.sqlName(), name, columns, rows);
    }

    private static @Nullable Object[] column(SessionView view, Listed table, Listed.Attribute column) {
        PgType type = column.type();
        ColumnType stored = Objects.requireNonNullElse(column.stored(), ColumnType.TEXT);
        List<@Nullable Integer> number = switch (type) {
            case INT2, INT4, INT8 -> Arrays.asList(type.lengthBytes() * Byte.SIZE, 2, 0);
            case FLOAT4 -> Arrays.asList(Float.PRECISION, 2, null);
            case FLOAT8 -> Arrays.asList(Double.PRECISION, 2, null);
            case NUMERIC ->
                column.stored() == null
                        ? Arrays.asList(null, 10, null)
                        : Arrays.asList(stored.precision(), 10, stored.scale());
            default -> Arrays.asList(null, null, null);
        };
        Integer timeDigits = switch (type) {
            case DATE -> 0;
            case TIMESTAMP, TIMESTAMPTZ -> 6;
            default -> null;
        };
        return row(
                view.session().database(),
                table.schema().sqlName(),
                table.name(),
                column.name(),
                (int) column.number(),
                column.isGenerated() ? null : column.defaultSql(),
                yesOrNo(!column.notNull()),
                type.isArray() ? "ARRAY" : type.sqlName(),
                (type == PgType.VARCHAR || type == PgType.BPCHAR) && stored.precision() > 0 ? stored.precision() : null,
                number.get(0),
                number.get(1),
                number.get(2),
                timeDigits,
                type.catalogName(),
                view.session().database(),
                octetLength(column),
                Short.toString(column.number()),
                yesOrNo(table.isStored()),
                column.isGenerated() ? "ALWAYS" : "NEVER",
                column.isGenerated() ? column.defaultSql() : null,
                column.collation() == Collation.DEFAULT
                        ? null
                        : column.collation().sqlName());
    }

    private static @Nullable Integer octetLength(Listed.Attribute column) {
        return switch (column.type()) {
            case TEXT, VARCHAR, BPCHAR ->
                column.modifier() < 0 ? MAX_TEXT_BYTES : MAX_CHARACTER_BYTES * (column.modifier() - Integer.BYTES);
            default -> null;
        };
    }

    private static List<@Nullable Object[]> keyColumns(SessionView view) {
        return SessionView.rowsFor(view.stored(), (table, rows) -> {
            int position = 0;
            for (Listed.Attribute column : table.keyAttributes()) {
                rows.add(constraint(view, table, column.name(), ++position));
            }
        });
    }

    private static @Nullable Object[] constraint(SessionView view, Listed table, Object... more) {
        String database = view.session().database();
        String schema = table.schema().sqlName();
        return Stream.concat(
                        Stream.of(database, schema, table.keyName(), database, schema, table.name()), Stream.of(more))
                .toArray();
    }

    private static String yesOrNo(boolean truth) {
        return truth ? "YES" : "NO";
    }
}
