package io.minitable.gateway.catalog;

import io.minitable.core.SqlState;
import io.minitable.gateway.statement.Schema;
import io.minitable.sql.bind.Routine;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.syntax.Name;
import io.minitable.sql.syntax.TypeName;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** The functions that turn the name of a table, type or schema into its OID, as casts to {@code regclass} do. */
final class ObjectNames {
    private ObjectNames() {}

    static List<Routine> named(String name, SessionView view) {
        Function<String, Optional<Long>> tables = text -> table(Parser.parseName(text), view);
        Function<String, Optional<Long>> schemas =
                text -> Schema.named(Parser.parseName(text).name()).map(Schema::oid);
        return switch (name) {
            case "regclassin" -> required(PgType.REGCLASS, tables, "relation", SqlState.UNDEFINED_TABLE);
            case "regtypein" -> required(PgType.REGTYPE, ObjectNames::type, "type", SqlState.UNDEFINED_OBJECT);
            case "regnamespacein" -> required(PgType.REGNAMESPACE, schemas, "schema", new SqlState("3F000"));
            case "regprocin" ->
                required(PgType.REGPROC, ObjectNames::function, "function", SqlState.UNDEFINED_FUNCTION);
            case "to_regclass" -> optional(PgType.REGCLASS, tables);
            case "to_regtype" -> optional(PgType.REGTYPE, ObjectNames::type);
            case "to_regnamespace" -> optional(PgType.REGNAMESPACE, schemas);
            default -> List.of();
        };
    }

    private static List<Routine> required(
            PgType type, Function<String, Optional<Long>> find, String what, SqlState missing) {
        return optional(
                type,
                text -> Optional.of(
                        text.matches("[0-9]{1,10}")
                                ? Long.parseLong(text)
                                : find.apply(text)
                                        .orElseThrow(() -> missing.error(what + " \"" + text + "\" does not exist"))));
    }

    private static List<Routine> optional(PgType type, Function<String, Optional<Long>> find) {
        return List.of(new Routine.Computed(
                List.of(SqlType.TEXT),
                SqlType.of(type),
                arguments -> arguments.getFirst() instanceof String text
                        ? find.apply(text).orElse(null)
                        : null));
    }

    private static Optional<Long> table(Name name, SessionView view) {
        for (Schema schema : view.session().searchPath().schemasFor(name)) {
            for (Listed table : view.listed()) {
                if (table.schema() == schema && table.name().equals(name.name())) {
                    return Optional.of(table.oid());
                }
                if (table.schema() == schema
                        && table.hasKey()
                        && table.keyName().equals(name.name())) {
                    return Optional.of(table.indexOid());
                }
            }
        }
        return Optional.empty();
    }

    private static Optional<Long> type(String text) {
        TypeName name = Parser.parseType(text);
        return PgType.ofCatalogName((name.array() ? "_" : "") + name.name()).map(type -> (long) type.oid());
    }

    private static Optional<Long> function(String text) {
        return PgTypes.function(Parser.parseName(text).name());
    }
}
