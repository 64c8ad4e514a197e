package io.minitable.gateway.catalog;

import static io.minitable.gateway.catalog.PgRelations.table;
import static io.minitable.gateway.statement.Rows.row;

import io.minitable.core.Collation;
import io.minitable.gateway.statement.Rows;
import io.minitable.gateway.statement.Schema;
import io.minitable.gateway.statement.TableOids;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.types.value.PgType;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The part of pg_catalog that describes types, and the functions that read them. Drivers know an array by those. */
final class PgTypes {
    private static final long SQL_LANGUAGE = 14;
    private static final long FIRST_FUNCTION_OID = 9_000;
    private static final long INTERNAL_LANGUAGE = 12;

    private static final List<String> FUNCTIONS = Stream.of(PgType.values())
            .flatMap(type -> Stream.of(functionPrefix(type) + "in", functionPrefix(type) + "recv"))
            .distinct()
            .toList();

    static final List<SystemTable> TABLES = List.of(
            table("pg_type", """
          oid oid, typname name, typlen int2, typcategory char, typelem oid, typarray oid, typinput regproc,
          typreceive regproc, typsqlname text, typdelim char, typalign char, typnamespace oid=11, typowner oid=10, typbyval bool=f,
          typtype char=b, typispreferred bool=f, typisdefined bool=t, typrelid oid=0, typnotnull bool=f,
          typbasetype oid=0, typtypmod int4=-1, typndims int4=0, typcollation oid=0, typstorage char=p,
          typdefault text, typacl _text""", view -> Rows.map(List.of(PgType.values()), PgTypes::type)),
            table("pg_proc", """
          oid oid, proname name, pronamespace oid=11, proowner oid=10, prolang oid=12, prokind char=f,
          proretset bool=f, prosecdef bool=f, provolatile char=i, prorettype oid, pronargs int2, pronargdefaults int2=0,
          provariadic oid=0, proargtypes oidvector, proallargtypes _oid, proargmodes _char, proargnames _text,
          prosrc text, proacl _text""", PgTypes::functions),
            table(
                    "pg_collation",
                    """
          oid oid, collname name, collnamespace oid=11, collowner oid=10, collprovider char=c, collisdeterministic bool=t,
          collencoding int4=-1, collcollate text, collctype text, colllocale text, collicurules text, collversion text""",
                    view -> Rows.map(List.of(Collation.values()), each -> row(each.oid(), each.sqlName()))),
            table(
                    "pg_language",
                    "oid oid, lanname name, lanowner oid=10, lanispl bool=f, lanpltrusted bool=f, lanacl _text",
                    view -> List.<@Nullable Object[]>of(row(INTERNAL_LANGUAGE, "internal"), row(SQL_LANGUAGE, "sql"))));

    private PgTypes() {}

    static Optional<Long> function(String name) {
        return FUNCTIONS.contains(name) ? Optional.of(oidOf(name)) : Optional.empty();
    }

    private static List<@Nullable Object[]> functions(SessionView view) {
        List<@Nullable Object[]> rows = Rows.map(FUNCTIONS, name -> row(oidOf(name), name));
        view.catalog().views().all().stream()
                .filter(ViewDescriptor::hasFunction)
                .forEach(defined -> {
                    ViewDescriptor.Function function = defined.getFunction();
                    rows.add(row(
                            TableOids.of(defined),
                            function.getName(),
                            Schema.PUBLIC.oid(),
                            PgServer.oidOf(Listed.nameOf(defined.getOwner(), view.catalog()), view),
                            SQL_LANGUAGE,
                            "f",
                            false,
                            false,
                            "v",
                            (long) function.getResultTypeOid(),
                            (short) function.getParametersCount(),
                            (short) 0,
                            0L,
                            function.getParametersList().stream()
                                    .map(each -> (long) each.getTypeOid())
                                    .toList(),
                            null,
                            null,
                            function.getParametersList().stream()
                                    .map(ViewDescriptor.Column::getName)
                                    .toList(),
                            defined.getSql()));
                });
        return rows;
    }

    private static long oidOf(String function) {
        return FIRST_FUNCTION_OID + FUNCTIONS.indexOf(function);
    }

    private static String functionPrefix(PgType type) {
        return switch (type) {
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL, NUMERIC, UUID, JSON, JSONB, VOID, INET, CIDR ->
                type.catalogName() + "_";
            default -> type.isArray() && !type.isVector() ? "array_" : type.catalogName();
        };
    }

    private static @Nullable Object[] type(PgType type) {
        return row(
                (long) type.oid(),
                type.catalogName(),
                (short) type.lengthBytes(),
                category(type),
                type.isArray() ? (long) type.element().oid() : 0,
                type.hasArray() ? (long) type.array().oid() : 0,
                oidOf(functionPrefix(type) + "in"),
                oidOf(functionPrefix(type) + "recv"),
                type.sqlName(),
                ",",
                alignment(type));
    }

    private static String alignment(PgType type) {
        return switch (type) {
            case BOOL, CHAR, NAME, UNKNOWN, UUID -> "c";
            case INT2 -> "s";
            case INT8, FLOAT8, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> "d";
            default -> type.isArray() && alignment(type.element()).equals("d") ? "d" : "i";
        };
    }

    private static String category(PgType type) {
        return switch (type) {
            case BOOL -> "B";
            case INT2, INT4, INT8, FLOAT4, FLOAT8, NUMERIC, OID, REGPROC, REGCLASS, REGTYPE, REGNAMESPACE -> "N";
            case TEXT, VARCHAR, BPCHAR, NAME -> "S";
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> "D";
            case INTERVAL -> "T";
            case INET, CIDR -> "I";
            default -> type.isArray() ? "A" : "U";
        };
    }
}
