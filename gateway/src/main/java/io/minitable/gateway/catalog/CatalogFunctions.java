package io.minitable.gateway.catalog;

import io.minitable.gateway.statement.Plan;
import io.minitable.gateway.statement.Rows;
import io.minitable.sql.bind.Routine;
import io.minitable.sql.function.Typing;
import io.minitable.sql.parse.Keywords;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The functions that describe an object, given its OID. They are SQL, so they can be called for each row. */
final class CatalogFunctions {
    private static final String OBJECT = " FROM pg_catalog.minitable_objects o WHERE o.oid = $1::oid AND o.part = ";
    private static final String NO_TEXT = "NULL::text";
    private static final String FORMAT_TYPE = """
      (SELECT CASE WHEN $2 IS NULL OR $2 < 4 THEN t.typsqlname ELSE rtrim(t.typsqlname, '[]') || '(' || CASE
        WHEN $1 IN (1700, 1231) THEN (($2 - 4) / 65536)::text || ',' || (($2 - 4) % 65536)::text
        ELSE ($2 - 4)::text END || CASE WHEN t.typsqlname LIKE '%]' THEN ')[]' ELSE ')' END END
       FROM pg_catalog.pg_type t WHERE t.oid = $1)""";

    private static final Map<String, List<Routine>> BY_NAME = new HashMap<>();

    static {
        define("format_type", "text", FORMAT_TYPE, "oid int4");
        define(
                "regtypeout",
                "text",
                "coalesce((SELECT t.typsqlname FROM pg_catalog.pg_type t WHERE t.oid = $1::oid), $1::oid::text)",
                "regtype");
        define("regclassout", "text", "coalesce((SELECT o.name" + OBJECT + "0), $1::oid::text)", "regclass");
        define(
                "regnamespaceout",
                "text",
                "(SELECT n.nspname::text FROM pg_catalog.pg_namespace n WHERE n.oid = $1::oid)",
                "regnamespace");
        define(
                "regprocout",
                "text",
                "coalesce((SELECT p.proname::text FROM pg_catalog.pg_proc p WHERE p.oid = $1::oid), '-')",
                "regproc");
        define(
                Typing.OBJECT_NAMES,
                "_text",
                "CASE WHEN $1 IS NOT NULL THEN ARRAY(SELECT o.id::text FROM unnest($1) WITH ORDINALITY o (id, place) ORDER BY o.place) END",
                "_regclass",
                "_regtype",
                "_regnamespace",
                "_regproc");
        define("regclassin" + Routine.FOR_EACH_ROW + " to_regclass" + Routine.FOR_EACH_ROW, "regclass", """
        (SELECT min(c.oid) FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
         WHERE parse_ident($1) = ARRAY[n.nspname::text, c.relname::text]
            OR (parse_ident($1) = ARRAY[c.relname::text] AND n.nspname = ANY (current_schemas(true))))""", "text");
        define("pg_table_is_visible", "bool", "(SELECT o.visible" + OBJECT + "0)", "oid");
        define("pg_get_indexdef", "text", "(SELECT o.definition" + OBJECT + "0)", "oid");
        define("pg_get_indexdef", "text", "(SELECT o.definition" + OBJECT + "$2)", "oid int4 bool");
        define("pg_get_constraintdef", "text", "(SELECT o.definition" + OBJECT + "0)", "oid", "oid bool");
        define("pg_get_userbyid", "name", "(SELECT r.rolname FROM pg_catalog.pg_roles r WHERE r.oid = $1)", "oid");
        define("pg_partition_ancestors", "regclass", "$1", "regclass");
        define("pg_get_expr", "text", "$1", "text oid", "text oid bool");
        define("pg_encoding_to_char", "name", "'UTF8'::name", "int4");
        define("pg_type_is_visible pg_function_is_visible pg_collation_is_visible", "bool", "true", "oid");
        define("pg_relation_is_publishable pg_is_other_temp_schema", "bool", "false", "oid");
        define("obj_description shobj_description", "text", NO_TEXT, "oid", "oid name");
        define("col_description", "text", NO_TEXT, "oid int4");
        define("pg_get_serial_sequence", "text", NO_TEXT, "text text");
        define("pg_get_viewdef", "text", "(SELECT o.definition" + OBJECT + "0)", "regclass", "regclass bool");
        define("pg_get_triggerdef pg_get_ruledef", "text", NO_TEXT, "oid", "oid bool");
        define("pg_get_partkeydef pg_get_statisticsobjdef_columns pg_tablespace_location", "text", NO_TEXT, "oid");
        define(
                "pg_get_function_result",
                "text",
                "(SELECT format_type(f.prorettype, NULL) FROM pg_catalog.pg_proc f WHERE f.oid = $1)",
                "oid");
        define("pg_get_function_arguments", "text", """
        (SELECT coalesce(string_agg(ltrim(a.name || ' ' || t.typsqlname), ', ' ORDER BY a.place), '')
         FROM pg_catalog.pg_proc f, unnest(f.proargnames, f.proargtypes) WITH ORDINALITY a (name, type, place), pg_catalog.pg_type t
         WHERE f.oid = $1 AND t.oid = a.type)""", "oid");
        define(
                "has_schema_privilege has_database_privilege",
                "bool",
                "upper($2) <> 'CREATE' OR current_setting('is_superuser') = 'on'" + orMayCreate("current_user"),
                "oid text",
                "text text");
        define(
                "has_schema_privilege has_database_privilege",
                "bool",
                "upper($3) <> 'CREATE' OR " + kindOf("$1") + " = 'admin'" + orMayCreate("$1"),
                "name oid text",
                "name text text");
        define(
                "has_table_privilege has_any_column_privilege",
                "bool",
                "upper($3) = 'SELECT' OR " + kindOf("$1") + " <> 'analyst'" + orOwns("$1", "$2"),
                "name oid text",
                "name text text");
        define(
                "has_table_privilege has_any_column_privilege",
                "bool",
                "upper($2) = 'SELECT' OR " + kindOf("current_user") + " <> 'analyst'" + orOwns("current_user", "$1"),
                "oid text",
                "text text");
        define("pg_table_size pg_relation_size pg_total_relation_size", "int8", """
        (SELECT sum(t.bytes)::int8 FROM minitable.tablets t JOIN pg_catalog.pg_class c ON c.relname = t.table_name
         WHERE c.oid = $1::oid AND c.relkind = 'r')""", "regclass");
        define("pg_database_size", "int8", "(SELECT sum(t.bytes)::int8 FROM minitable.tablets t)", "name", "oid");
        define("pg_size_pretty", "text", """
        CASE WHEN abs($1) < 10240 THEN $1::text || ' bytes'
          WHEN abs($1) < 10485248 THEN (($1 + 512) / 1024)::text || ' kB'
          WHEN abs($1) < 10736893952 THEN (($1 + 524288) / 1048576)::text || ' MB'
          WHEN abs($1) < 10994579406848 THEN (($1 + 536870912) / 1073741824)::text || ' GB'
          ELSE (($1 + 549755813888) / 1099511627776)::text || ' TB' END""", "int8");
        define("pg_has_role", "bool", hasRole("current_user", "$1"), "name text");
        define("pg_has_role", "bool", hasRole("$1", "$2"), "name name text");
        define("pg_has_role", "bool", hasRole("current_user", "pg_get_userbyid($1)"), "oid text");
        define(
                "current_setting" + Routine.FOR_EACH_ROW,
                "text",
                "(SELECT s.setting FROM pg_catalog.pg_settings s WHERE lower(s.name) = lower($1))",
                "text");
        defineTypeMeasures();
        BY_NAME.put(
                "pg_available_extensions",
                List.of(new Routine.ComputedRows(
                        List.of(), Plan.textFields("name", "default_version", "comment"), arguments -> List.of())));
        BY_NAME.put(
                "pg_get_keywords",
                List.of(new Routine.ComputedRows(
                        List.of(),
                        Plan.textFields("word", "catcode", "catdesc"),
                        arguments -> Rows.map(Keywords.reserved(), word -> Rows.row(word, "R", "reserved")))));
    }

    private CatalogFunctions() {}

    static List<Routine> named(String name) {
        return BY_NAME.getOrDefault(name, List.of());
    }

    /** The helpers of information_schema, which take a type's OID and its modifier. */
    private static void defineTypeMeasures() {
        String length = "CASE WHEN $1 IN (1042, 1043) AND $2 <> -1 THEN $2 - 4 END";
        Map.of(
                        "_pg_char_max_length",
                        length,
                        "_pg_char_octet_length",
                        "CASE WHEN $1 IN (25, 1042, 1043) THEN coalesce(4 * " + length + ", 1073741824) END",
                        "_pg_numeric_precision",
                        """
        CASE $1::int8 WHEN 21 THEN 16 WHEN 23 THEN 32 WHEN 20 THEN 64 WHEN 700 THEN 24 WHEN 701 THEN 53
          WHEN 1700 THEN (nullif($2, -1) - 4) / 65536 END""",
                        "_pg_numeric_precision_radix",
                        "CASE WHEN $1 IN (20, 21, 23, 700, 701) THEN 2 WHEN $1 = 1700 THEN 10 END",
                        "_pg_numeric_scale",
                        "CASE WHEN $1 IN (20, 21, 23) THEN 0 WHEN $1 = 1700 THEN (nullif($2, -1) - 4) % 65536 END",
                        "_pg_datetime_precision",
                        "CASE WHEN $1 = 1082 THEN 0 WHEN $1 IN (1083, 1114, 1184, 1186) THEN 6 END")
                .forEach((name, body) -> define(name, "int4", body, "oid int4"));
    }

    /** An admin has every role, and any other user only their own and that of their kind. */
    private static String hasRole(String user, String role) {
        return role + " IN (" + user + ", " + kindOf(user) + "::name) OR " + kindOf(user) + " = 'admin'";
    }

    private static String orMayCreate(String user) {
        return " OR " + user + "::text || '=UC/minitable' IN (SELECT unnest(n.nspacl) FROM pg_catalog.pg_namespace n)";
    }

    /** The table is given by its name or its OID. */
    private static String orOwns(String user, String table) {
        return " OR (%s::text, %s::text) IN (SELECT r.rolname::text, unnest(ARRAY[c.oid::text, c.relname::text, 'public.' || c.relname])"
                        .formatted(user, table)
                + " FROM pg_catalog.pg_class c JOIN pg_catalog.pg_roles r ON r.oid = c.relowner)";
    }

    private static String kindOf(String user) {
        return "(SELECT u.kind FROM minitable.users u WHERE u.name = " + user + ")";
    }

    /** Names, and the types of each signature, have spaces between them. */
    private static void define(String names, String result, String body, String... signatures) {
        for (String name : names.split(" ", -1)) {
            for (String signature : signatures) {
                List<SqlType> parameters = Stream.of(signature.split(" ", -1))
                        .map(CatalogFunctions::type)
                        .toList();
                BY_NAME.computeIfAbsent(name, _ -> new ArrayList<>())
                        .add(new Routine.Inlined(parameters, type(result), body));
            }
        }
    }

    private static SqlType type(String catalogName) {
        return SqlType.of(PgType.ofCatalogName(catalogName).orElseThrow());
    }
}
